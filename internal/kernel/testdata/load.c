/* The load averages rise towards the load, on whichever kernel that is, and fall after it. */
#include "../../../guest/base.h"

#include <sys/sysinfo.h>

static double average(void) {
    double one, five;
    struct sysinfo info;
    FILE *f = fopen("/proc/loadavg", "r");
    CHECK_EQ(fscanf(f, "%lf %lf", &one, &five), 2);
    fclose(f);
    OK(sysinfo(&info));
    CHECK(five <= one && abs((int)(info.loads[0] * 100 >> SI_LOAD_SHIFT) - (int)(one * 100)) <= 9);
    return one;
}

int main(void) {
    find_cpus();
    on_cpu(0);
    CHECK(average() < 0.1);
    pid_t pid = CHILD(1, for (;;) sched_yield());
    sleep_ms(11000);
    double risen = average();
    CHECK(risen > 0.14 && risen < 0.4);
    OK(kill(pid, SIGKILL));
    sleep_ms(11000);
    CHECK(average() > 0.05 && average() < risen);
}
