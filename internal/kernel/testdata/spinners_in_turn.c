/* Threads that work alone are spread. When they begin to take turns, and spin between those, all keep their cores busy and
 * nothing is gained, so they are gathered within a second of the simulator's clock. */
#include "../../../guest/base.h"

enum { THREADS = 3 };

static struct { volatile int cpu; } __attribute__((aligned(PAGE))) reports[THREADS];
static struct { volatile long on, whose; } __attribute__((aligned(PAGE))) turns;

static void *work(void *argument) {
    for (long me = (long)argument;;) {
        /* It counts, as OpenMP's barriers do, and so never naps. */
        for (long spins = 0; turns.on && turns.whose != me; spins++) __asm__ volatile("" : "+r"(spins));
        for (volatile int n = 0; n < 50000; n++) {}
        int cpu = sched_getcpu();
        if (reports[me].cpu != cpu) reports[me].cpu = cpu;
        if (turns.on) turns.whose = (me + 1) % THREADS;
    }
    return NULL;
}

static int kernels_used(void) { return __builtin_popcount(1 << reports[0].cpu | 1 << reports[1].cpu | 1 << reports[2].cpu); }

int main(void) {
    for (long n = 0; n < THREADS; n++) start_thread(work, n);
    while (kernels_used() < THREADS) sleep_ms(10);
    turns.on = 1;
    for (int naps = 0; kernels_used() > 1; naps++) {
        CHECK(naps < 100);
        sleep_ms(10);
    }
    puts("ok");
}
