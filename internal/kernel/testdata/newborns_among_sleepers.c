/* Programs outlast their short trial on a kernel that timers pace, and that has a long computation. One that was brief the last time stays.
 * One that runs on is sent away, and so is its next run. */
#include "../../../guest/base.h"
#include <sys/prctl.h>

enum { SLEEPERS = 32 };

static void run(char *program, char *turns, int leaves) { EXITS(CHILD(0, on_any_cpu(); execl(program, program, turns, NULL)), leaves); }

int main(int argc, char **argv) {
    for (volatile int n = argc > 1 ? atoi(argv[1]) : 0; n > 0; n--) {}
    if (argc > 1) return sched_getcpu() != 0;
    find_cpus();
    on_cpu(0);
    CHILD(0, OK(prctl(PR_SET_PDEATHSIG, SIGKILL)); for (volatile long n = 0;; n++) {});
    for (int n = 0; n < SLEEPERS; n++) CHILD(0, OK(prctl(PR_SET_PDEATHSIG, SIGKILL)); for (;;) usleep(50000));
    usleep(300000);
    run(argv[0], "50000", 1);
    for (int round = 0; round < 20; round++) run(argv[0], "50000", 0);
    run(argv[0], "5000000", 1);
    run(argv[0], "50000", 1);
    puts("ok");
}
