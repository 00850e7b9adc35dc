/* The clocks agree with each other. */
#include "check.h"
#include "text.h"

#include <sys/resource.h>
#include <sys/sysinfo.h>

static long read_clock(clockid_t id) {
    struct timespec t;
    OK(clock_gettime(id, &t));
    return t.tv_sec * 1000000000 + t.tv_nsec;
}

static void work(long rounds) {
    for (long i = 0; i < rounds; i++) __asm__ volatile("");
}

/* Linux's clocks may be slewed against each other, hence the tenth. */
#define CHECK_COVERS(elapsed, cpu) ((elapsed) >= (cpu) - (cpu) / 10 ? (void)0 : FAIL("%ld ns of CPU time took %ld ns", cpu, elapsed))

CASE(work_takes_at_least_its_cpu_time) {
    clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_MONOTONIC_RAW, CLOCK_BOOTTIME};
    for (long rounds = 100; rounds <= 1000000; rounds *= 10)
        for (int i = 0; i < 40; i++) {
            long elapsed = read_clock(clocks[i % 4]), cpu = read_clock(CLOCK_THREAD_CPUTIME_ID);
            work(rounds);
            if (i % 10 == 9) on_cpu(i);
            cpu = read_clock(CLOCK_THREAD_CPUTIME_ID) - cpu;
            elapsed = read_clock(clocks[i % 4]) - elapsed;
            CHECK(cpu > 0);
            CHECK_COVERS(elapsed, cpu);
        }
}

CASE(child_takes_at_least_its_cpu_time) {
    for (int i = 0; i < 4; i++) {
        struct rusage usage;
        long elapsed = read_clock(CLOCK_MONOTONIC);
        OK(wait4(CHILD(i, work(5000000)), NULL, 0, &usage));
        elapsed = read_clock(CLOCK_MONOTONIC) - elapsed;
        long cpu = (usage.ru_utime.tv_sec * 1000000 + usage.ru_utime.tv_usec) * 1000;
        CHECK_COVERS(elapsed, cpu);
    }
}

CHIP_CASE(uptime_counts_from_the_start_of_the_chip) {
    const long second = 1000000000;
    struct sysinfo info;
    long before = read_clock(CLOCK_MONOTONIC) / second, up = atol(contents("/proc/uptime")), started;
    OK(sysinfo(&info));
    long date = time(NULL), after = read_clock(CLOCK_BOOTTIME) / second + 1, since_boot = date - field(contents("/proc/stat"), "btime");
    CHECK(before >= 0 && after < 24 * 3600);
    CHECK(before <= up && up <= after && before <= info.uptime && info.uptime <= after && before <= since_boot && since_boot <= after);
    CHECK_EQ(sscanf(strrchr(contents("/proc/self/stat"), ')'), ") %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %*u %*u %*d %*d %*d %*d %*d %*d %ld", &started), 1);
    CHECK(started >= 0 && started / 100 <= after);
}

CASE(coarse_and_raw_clocks_have_no_timers) {
    timer_t timer;
    CHECK_EQ(clock_nanosleep(CLOCK_MONOTONIC_COARSE, 0, &(struct timespec){0, 1}, NULL), EOPNOTSUPP);
    CHECK_ERR(timer_create(CLOCK_MONOTONIC_RAW, NULL, &timer), EOPNOTSUPP);
}

#ifdef __riscv
CHIP_CASE(time_counter_is_the_monotonic_clock) {
    long before = read_clock(CLOCK_MONOTONIC), counter;
    work(10000);
    __asm__ volatile("rdtime %0" : "=r"(counter));
    CHECK(before < counter && counter < read_clock(CLOCK_MONOTONIC));
}
#endif
