/* The figures that /proc adds up over all kernels. Some cases time them, so they need a chip without faults. */
#include "check.h"
#include "text.h"

#include <sys/sysinfo.h>

#define MIB (1L << 20)

CASE(sleeps_and_forks_are_counted) {
    long own = field(contents("/proc/self/status"), "\nvoluntary_ctxt_switches:");
    long all = field(contents("/proc/stat"), "ctxt"), forks = field(contents("/proc/stat"), "processes");
    for (int i = 0; i < 5; i++) sleep_ms(5), EXITS(CHILD(i, ), 0);
    CHECK(field(contents("/proc/self/status"), "\nvoluntary_ctxt_switches:") - own >= 5);
    CHECK(field(contents("/proc/stat"), "ctxt") - all >= 5);
    CHECK(field(contents("/proc/stat"), "processes") - forks >= 5);
}

CHIP_CASE(children_and_the_last_pid_are_listed) {
    char want[32];
    pid_t child = CHILD(1, pause());
    sprintf(want, "%d ", child);
    CHECK_STR(contents("/proc/thread-self/children"), want);
    CHECK_EQ(atoi(strrchr(contents("/proc/loadavg"), ' ')), child);
    CHECK_EQ(field(contents("/proc/self/fdinfo/%d", (int)OK(syscall(SYS_pidfd_open, child, 0))), "Pid:"), child);
    OK(kill(child, SIGKILL));
    DIES(child, SIGKILL);
}

CHIP_CASE(times_of_a_core_add_up_to_the_uptime) {
    long user, nicely, system, idle, stolen;
    on_cpu(0);
    EXITS(CHILD(0, OK(nice(5)); while (clock() < 35000) for (volatile int i = 0; i < 100000; i++) {}), 0);
    long before = atof(contents("/proc/uptime")) * 100;
    sleep_ms(1);
    CHECK_EQ(sscanf(strstr(contents("/proc/stat"), "cpu0"), "cpu0 %ld %ld %ld %ld 0 0 0 %ld", &user, &nicely, &system, &idle, &stolen), 5);
    long sum = user + nicely + system + idle + stolen, after = atof(contents("/proc/uptime")) * 100;
    CHECK_EQ(nicely, 3);
    CHECK(before - 5 <= sum && sum <= after + 1);
}

CHIP_CASE(meminfo_tells_files_from_anonymous_memory) {
    long files = field(contents("/proc/meminfo"), "\nCached:"), anonymous = field(contents("/proc/meminfo"), "AnonPages:");
    long faults = field(contents("/proc/vmstat"), "pgfault");
    long *p = private_memory(8 * MIB);
    for (long i = 0; i < MIB; i += PAGE / 8) p[i] = i + 1;
    CHECK_EQ(write(OK(memfd_create("", 0)), p, 4 * MIB), 4 * MIB);
    CHECK_EQ((field(contents("/proc/meminfo"), "\nCached:") - files + 512) / 1024, 4);
    CHECK_EQ((field(contents("/proc/meminfo"), "AnonPages:") - anonymous + 512) / 1024, 8);
    struct sysinfo info;
    OK(sysinfo(&info));
    CHECK_EQ(info.sharedram / 1024, field(contents("/proc/meminfo"), "Shmem:"));
    CHECK(field(contents("/proc/vmstat"), "pgfault") - faults >= 8 * MIB / PAGE);
}
