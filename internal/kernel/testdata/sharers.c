/* Threads that work alone are spread. When they begin to share a table they are gathered, though no page of it is hot.
 * It fails by never getting that far. */
#include "../../../guest/base.h"

enum { THREADS = 3, PAGES = 32 };

static struct { volatile int cpu; } __attribute__((aligned(PAGE))) reports[THREADS];
static struct { volatile int on; } __attribute__((aligned(PAGE))) sharing;
static volatile long table[PAGES][PAGE / sizeof(long)];

static void *work(void *me) {
    for (unsigned long x = (long)me;;) {
        for (volatile int n = 0; n < 1000; n++) x = x * 6364136223846793005 + 1442695040888963407;
        if (sharing.on) table[(x >> 40) % PAGES][(long)me]++;
        int cpu = sched_getcpu();
        if (reports[(long)me].cpu != cpu) reports[(long)me].cpu = cpu;
    }
    return NULL;
}

static void await_kernels(int wanted) {
    for (int used = 0; __builtin_popcount(used) != wanted;) {
        sleep_ms(10);
        used = 0;
        for (int n = 0; n < THREADS; n++) used |= 1 << reports[n].cpu;
    }
}

int main(void) {
    for (long n = 0; n < THREADS; n++) start_thread(work, n);
    await_kernels(THREADS);
    sharing.on = 1;
    await_kernels(1);
    for (int n = 0; n < 3; n++) {
        sleep_ms(10);
        CHECK(reports[0].cpu == reports[1].cpu && reports[1].cpu == reports[2].cpu);
    }
    puts("ok");
}
