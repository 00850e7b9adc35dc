/* Clocks, sleeps and timers. They may be late, and must never be early. */
#include "check.h"

#include <sys/timex.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/times.h>

#define MS 1000000L

CASE(clocks_exist) {
    clockid_t clocks[] = {CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID,
                          CLOCK_MONOTONIC_RAW, CLOCK_REALTIME_COARSE, CLOCK_MONOTONIC_COARSE, CLOCK_BOOTTIME};
    struct timespec t;
    struct timeval v;
    for (int n = 0; n < COUNT(clocks); n++) {
        OK(clock_gettime(clocks[n], &t));
        CHECK(t.tv_sec >= 0 && t.tv_nsec >= 0 && t.tv_nsec < 1000 * MS);
        OK(clock_getres(clocks[n], &t));
        CHECK(t.tv_sec == 0 && t.tv_nsec > 0);
    }
    CHECK_ERR(clock_gettime(99, &t), EINVAL);
    OK(gettimeofday(&v, NULL));
    CHECK(v.tv_sec > 1700000000);
    OK(times(&(struct tms){0}));
}

CASE(clock_never_goes_back_across_cpus) {
    int64_t before = now_ns();
    for (int hop = 0; hop < 200; hop++) {
        on_cpu(hop);
        for (int n = 0; n < 50; n++) {
            int64_t now = now_ns();
            CHECK(now >= before);
            before = now;
        }
    }
}

CASE(clock_is_not_behind_one_that_was_heard_of) {
    _Atomic int64_t *stamp = shared_memory(PAGE);
    pid_t pid = CHILD(1, for (int64_t end = now_ns() + 100 * MS; (*stamp = now_ns()) < end;) {} *stamp = -1);
    on_cpu(0);
    for (int64_t heard; (heard = *stamp) >= 0;) CHECK(now_ns() >= heard);
    EXITS(pid, 0);
}

CASE(sleeps_last_long_enough) {
    int64_t start = now_ns();
    OK(nanosleep(&(struct timespec){0, 20 * MS}, NULL));
    CHECK(now_ns() - start >= 20 * MS);
    int64_t due = now_ns() + 20 * MS;
    CHECK_EQ(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){due / (1000 * MS), due % (1000 * MS)}, NULL), 0);
    CHECK(now_ns() >= due);
    CHECK_EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){1, 0}, NULL), 0);
    CHECK_ERR(nanosleep(&(struct timespec){0, 1000 * MS}, NULL), EINVAL);
    CHECK_ERR(nanosleep(&(struct timespec){-1, 0}, NULL), EINVAL);
}

CASE(endless_sleep_does_not_overflow) {
    pid_t pid = CHILD(1, nanosleep(&(struct timespec){LONG_MAX, 999999999}, NULL));
    sleep_ms(50);
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

CASE(alarm_is_replaced_and_not_inherited) {
    CHECK_EQ(alarm(1000), 0);
    on_cpu(1);
    EXITS(CHILD(2, CHECK_EQ(alarm(0), 0)), 0);
    CHECK(alarm(0) > 800);
    CHECK_EQ(alarm(0), 0);
}

CASE(alarm_stops_a_spinning_process) {
    DIES(CHILD(1, OK(setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 20000}}, NULL)); for (;;) {}), SIGALRM);
}

CASE(interval_timer_follows_the_process) {
    sigset_t set = block(SIGALRM);
    struct itimerval timer = {{0, 5000}, {0, 5000}};
    int64_t start = now_ns();
    OK(setitimer(ITIMER_REAL, &timer, NULL));
    for (int n = 0; n < 8; n++) {
        on_cpu(n);
        CHECK_EQ(sigwaitinfo(&set, NULL), SIGALRM);
    }
    CHECK(now_ns() - start >= 40 * MS);
    OK(getitimer(ITIMER_REAL, &timer));
    CHECK_EQ(timer.it_interval.tv_usec, 5000);
}

CASE(posix_timer) {
    sigset_t set = block(SIGRTMIN);
    timer_t timer;
    siginfo_t info;
    struct itimerspec left;
    OK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN, .sigev_value.sival_int = 77}, &timer));
    int64_t start = now_ns();
    OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 20 * MS}}, NULL));
    on_cpu(1);
    CHECK_EQ(sigwaitinfo(&set, &info), SIGRTMIN);
    CHECK(now_ns() - start >= 20 * MS);
    CHECK(info.si_code == SI_TIMER && info.si_value.sival_int == 77);
    OK(timer_gettime(timer, &left));
    CHECK(left.it_value.tv_sec == 0 && left.it_value.tv_nsec == 0);
    OK(timer_delete(timer));
    CHECK_ERR(timer_gettime(timer, &left), EINVAL);
}

CASE(processor_time_grows_with_work) {
    on_cpu(1);
    clock_t start = clock();
    while (clock() - start < CLOCKS_PER_SEC / 100) {}
    on_cpu(2);
    CHECK(clock() - start >= CLOCKS_PER_SEC / 100);
}

static atomic_int worked, may_end;

static void *work_then_rest(void *cpu) {
    struct timespec used;
    on_cpu((long)cpu);
    do {
        for (volatile int i = 0; i < 100000; i++) {}
        OK(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used));
    } while (used.tv_sec == 0 && used.tv_nsec < 10 * MS);
    worked = 1;
    AWAIT(may_end);
    return NULL;
}

CASE(processor_time_counts_threads_elsewhere) {
    on_cpu(0);
    pthread_t worker = start_thread(work_then_rest, 1);
    AWAIT(worked);
    CHECK(clock() >= CLOCKS_PER_SEC / 100);
    may_end = 1;
    join_thread(worker);
}

CASE(timer_on_a_threads_clock_counts_only_that_thread) {
    sigset_t set = block(SIGRTMIN);
    timer_t timer;
    OK(timer_create(CLOCK_THREAD_CPUTIME_ID, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN}, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 8 * MS}}, NULL));
    may_end = 1;
    join_thread(start_thread(work_then_rest, 1));
    CHECK_ERR(sigtimedwait(&set, NULL, &(struct timespec){0, 10 * MS}), EAGAIN);
    on_cpu(2);
    while (sigtimedwait(&set, NULL, &(struct timespec){0, 0}) != SIGRTMIN)
        for (volatile int i = 0; i < 100000; i++) {}
}

static int64_t read_clock(clockid_t clock) {
    struct timespec t;
    OK(clock_gettime(clock, &t));
    return t.tv_sec * 1000 * MS + t.tv_nsec;
}

static atomic_int *fired;

static void note_signal(int signal) { *fired = signal; }

/* The flag is in shared memory, so a kernel may take this loop for a wait on another CPU. */
static void spin_until(int wanted) {
    while (*fired != wanted) {}
    *fired = 0;
}

static void catch_in_shared_memory(int signal) {
    if (!fired) fired = shared_memory(PAGE);
    OK(sigaction(signal, &(struct sigaction){.sa_handler = note_signal}, NULL));
}

static void arm(clockid_t clock, int signal, long nanoseconds) {
    timer_t timer;
    OK(timer_create(clock, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = signal}, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, nanoseconds}}, NULL));
}

CASE(spinning_on_shared_memory_uses_processor_time) {
    catch_in_shared_memory(SIGVTALRM);
    on_cpu(1);
    OK(setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value = {0, 200000}}, NULL));
    spin_until(SIGVTALRM);
    clockid_t clocks[] = {CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID};
    for (int n = 0; n < COUNT(clocks); n++) {
        int64_t used = read_clock(clocks[n]), start = now_ns();
        arm(clocks[n], SIGVTALRM, 100 * MS);
        spin_until(SIGVTALRM);
        CHECK(read_clock(clocks[n]) - used >= 100 * MS);
        CHECK(now_ns() - start >= 95 * MS);
    }
}

CASE(processor_time_is_limited) {
    catch_in_shared_memory(SIGXCPU);
    atomic_int *warned = fired + 1;
    struct rlimit limit = {1, 2};
    pid_t pid = CHILD(1, OK(setrlimit(RLIMIT_CPU, &limit)); on_cpu(2); spin_until(SIGXCPU);
                      CHECK(clock() >= CLOCKS_PER_SEC / 2); OK(getrlimit(RLIMIT_CPU, &limit)); *warned = limit.rlim_cur; spin_until(-1));
    DIES(pid, SIGKILL);
    CHECK_EQ(*warned, 2);
}

static void *work_elsewhere(void *cpu) {
    on_cpu((long)cpu);
    worked = 1;
    for (volatile long i = 0; !may_end; i++) {}
    return NULL;
}

static atomic_int profiled;

static void note_thread(int signal) { (void)signal, profiled = gettid(); }

CASE(processor_timers_count_threads_elsewhere) {
    sigset_t set = block(SIGRTMIN);
    on_cpu(0);
    pthread_t worker = start_thread(work_elsewhere, 1);
    AWAIT(worked && clock() >= CLOCKS_PER_SEC / 50);
    sleep_ms(50);
    int64_t used = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    arm(CLOCK_PROCESS_CPUTIME_ID, SIGRTMIN, 20 * MS);
    CHECK_EQ(sigwaitinfo(&set, NULL), SIGRTMIN);
    CHECK(read_clock(CLOCK_PROCESS_CPUTIME_ID) - used >= 20 * MS);

    signal(SIGPROF, note_thread);
    OK(setitimer(ITIMER_PROF, &(struct itimerval){{0, 5000}, {0, 5000}}, NULL));
    AWAIT(profiled && profiled != gettid());
    may_end = 1;
    join_thread(worker);
}

CASE(processor_clocks_of_others) {
    clockid_t clock;
    sigset_t set = block(SIGRTMIN);
    pthread_t worker = start_thread(work_elsewhere, 1);
    CHECK_EQ(pthread_getcpuclockid(worker, &clock), 0);
    int64_t used = read_clock(clock);
    arm(clock, SIGRTMIN, 5 * MS);
    CHECK_EQ(sigwaitinfo(&set, NULL), SIGRTMIN);
    CHECK_EQ(clock_nanosleep(CLOCK_PROCESS_CPUTIME_ID, 0, &(struct timespec){0, 10 * MS}, NULL), 0);
    CHECK(read_clock(clock) - used >= 10 * MS);
    may_end = 1;
    join_thread(worker);

    pid_t pid = CHILD(2, for (;;) {});
    CHECK_EQ(clock_getcpuclockid(pid, &clock), 0);
    AWAIT(read_clock(clock) >= 5 * MS);
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
    CHECK_EQ(clock_getcpuclockid(pid, &clock), ESRCH);
}

CASE(timers_need_a_place_for_their_value) {
    int timer;
    OK(syscall(SYS_timer_create, CLOCK_REALTIME, NULL, &timer));
    CHECK_ERR(syscall(SYS_timer_gettime, -1, NULL), EINVAL);
    CHECK_ERR(syscall(SYS_timer_gettime, timer, NULL), EFAULT);
    CHECK_ERR(syscall(SYS_getitimer, ITIMER_REAL, NULL), EFAULT);
}

/* The worker counts in memory, so its registers are the same at the end of every slice. */
CASE(loop_that_only_changes_memory_shares_its_cpu) {
    shared_memory(PAGE);
    on_cpu(1);
    pthread_t worker = start_thread(work_elsewhere, 1);
    while (!worked || read_clock(CLOCK_THREAD_CPUTIME_ID) < 50 * MS) {
        for (volatile int i = 0; i < 100000; i++) {}
    }
    may_end = 1;
    join_thread(worker);
}

static void *count_overruns(void *cpu) {
    sigset_t set = block(SIGRTMIN);
    timer_t timer;
    siginfo_t info;
    on_cpu((long)cpu);
    clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID};
    for (int n = 0; n < 2 * COUNT(clocks); n++) {
        struct sigevent event = {.sigev_notify = n % 2 ? SIGEV_SIGNAL : SIGEV_THREAD_ID, .sigev_signo = SIGRTMIN, ._sigev_un._tid = gettid()};
        clockid_t clock = clocks[n / 2];
        OK(timer_create(clock, &event, &timer));
        OK(timer_settime(timer, 0, &(struct itimerspec){{0, MS}, {0, MS}}, NULL));
        for (int64_t end = read_clock(clock) + 30 * MS; read_clock(clock) < end;)
            for (volatile int i = 0; i < 100000; i++) {}
        sleep_ms(20);
        CHECK_EQ(sigwaitinfo(&set, &info), SIGRTMIN);
        CHECK_EQ(timer_getoverrun(timer), info.si_overrun);
        OK(timer_delete(timer));
        int left = 0;
        while (sigtimedwait(&set, NULL, &(struct timespec){0, 10 * MS}) == SIGRTMIN) left++;
        CHECK(info.si_overrun > 0 && left <= info.si_overrun);
    }
    return NULL;
}

CASE(timer_has_one_signal_waiting_and_counts_the_rest) {
    block(SIGRTMIN);
    on_cpu(1);
    join_thread(start_thread(count_overruns, 2));
}

static long microseconds(struct timeval t) { return t.tv_sec * 1000000 + t.tv_usec; }

static void read_until_the_timer(int zeros, long timeout_us) {
    static char block[1 << 20];
    signal(SIGPROF, SIG_DFL);
    OK(setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {0, timeout_us}}, NULL));
    for (;;) OK(read(zeros, block, sizeof block));
}

CASE(long_calls_use_system_time) {
    struct rusage used;
    int status, elsewhere = OK(open("/dev/zero", O_RDONLY));
    pid_t pid = CHILD(1, read_until_the_timer(OK(open("/dev/zero", O_RDONLY)), 100000));
    OK(wait4(pid, &status, 0, &used));
    CHECK(WIFSIGNALED(status) && WTERMSIG(status) == SIGPROF);
    CHECK(microseconds(used.ru_stime) > microseconds(used.ru_utime));
    OK(getrusage(RUSAGE_CHILDREN, &used));
    CHECK(microseconds(used.ru_stime) > 0);
    DIES(CHILD(1, read_until_the_timer(elsewhere, 4000)), SIGPROF);
}

CASE(adjtimex_reads_the_clock) {
    struct timex state = {0};
    time_t before = time(NULL);
    OK(adjtimex(&state));
    CHECK(before <= state.time.tv_sec && state.time.tv_sec <= time(NULL) + 1 && state.tick > 0);
    CHECK_ERR(clock_adjtime(CLOCK_MONOTONIC, &state), EOPNOTSUPP);
    CHECK_ERR(clock_settime(CLOCK_MONOTONIC, &(struct timespec){0}), EINVAL);
}

CASE(an_interval_is_read_back) {
    struct itimerval huge = {{1L << 33, 0}, {100, 0}}, off = {{10, 0}, {0, 0}}, old;
    OK(setitimer(ITIMER_VIRTUAL, &huge, NULL));
    OK(setitimer(ITIMER_VIRTUAL, &off, &old));
    CHECK(old.it_interval.tv_sec == 1L << 33);
    OK(getitimer(ITIMER_VIRTUAL, &old));
    CHECK(old.it_interval.tv_sec == 10);
}
