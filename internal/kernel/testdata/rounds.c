/* Threads fill heaps on one kernel, and then work in rounds, of which each is too short to repay a move. They must come to use
 * all three kernels, and fail by running out of rounds. */
#include "../../../guest/base.h"

enum { THREADS = 3, HEAP = 3 << 20, ROUNDS = 60 };

static pthread_barrier_t barrier;
static struct { volatile int cpu; } __attribute__((aligned(PAGE))) reports[THREADS];
static char heaps[THREADS][HEAP];
static cpu_set_t all;

static void *work(void *argument) {
    long me = (long)argument;
    for (long at = 0; at < HEAP; at += PAGE) ((volatile char *)heaps[me])[at] = 1;
    CHECK(sched_setaffinity(0, sizeof all, &all) == 0);
    for (int round = 0;; round++) {
        CHECK(round < ROUNDS);
        for (volatile int n = 0; n < 1000000; n++) {}
        reports[me].cpu = sched_getcpu();
        if (pthread_barrier_wait(&barrier) && (1 << reports[0].cpu | 1 << reports[1].cpu | 1 << reports[2].cpu) == 7) {
            puts("ok");
            exit(0);
        }
    }
}

int main(void) {
    cpu_set_t here = {0};
    CPU_SET(sched_getcpu(), &here);
    CHECK(sched_getaffinity(0, sizeof all, &all) == 0 && sched_setaffinity(0, sizeof here, &here) == 0);
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (long n = 0; n < THREADS; n++) start_thread(work, n);
    pause();
}
