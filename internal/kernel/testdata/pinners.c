/* Kernels 2 and 3 hear nothing from kernel 0 for the first 30 s. */
#include "../../../guest/base.h"

#include <sys/time.h>

static volatile int rings;

static void ring(int signal) { rings += sched_getcpu() == 0; }

static void pin(long mask) { OK(sched_setaffinity(0, sizeof(cpu_set_t), &(cpu_set_t){{mask}})); }

int main(void) {
    int status;
    pin(1 << 0), sleep_ms(500);
    for (int i = 0; i < 8; i++)
        if (OK(fork()) == 0) pin(1 << 1 | 1 << 2 | 1 << 3), _exit(sched_getcpu() != 1);
    while (wait(&status) > 0) CHECK_EQ(status, 0);

    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ring}, NULL)); /* without SA_RESTART */
    OK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL));
    pin(1 << 3);
    CHECK(sched_getcpu() == 3 && rings > 3);
}
