/* One batch of threads fights over a single page, which only a trial shows, and is gathered. The next batch works alone. It must
 * not have to wait until the debt of the first has been worked off. */
#include "../../../guest/base.h"

enum { THREADS = 3, MOST_WAITED_MS = 150 };

static struct { volatile int cpu; } __attribute__((aligned(PAGE))) reports[THREADS];
static struct { volatile int on; } __attribute__((aligned(PAGE))) fighting, stopping;
static volatile long counts[PAGE / sizeof(long)] __attribute__((aligned(PAGE)));

static void *work(void *me) {
    while (!stopping.on) {
        for (volatile int n = 0; n < 5000; n++) {}
        if (fighting.on) counts[(long)me]++;
        int cpu = sched_getcpu();
        if (reports[(long)me].cpu != cpu) reports[(long)me].cpu = cpu;
    }
    return NULL;
}

static int together(void) { return reports[0].cpu == reports[1].cpu && reports[1].cpu == reports[2].cpu; }

int main(void) {
    pthread_t threads[THREADS];
    for (volatile int n = 0; n < 100000; n++) {} /* until it has been placed */
    for (int n = 0; n < THREADS; n++) reports[n].cpu = sched_getcpu();
    fighting.on = 1;
    for (long n = 0; n < THREADS; n++) threads[n] = start_thread(work, n);
    AWAIT(!together());
    AWAIT(together());
    stopping.on = 1;
    for (int n = 0; n < THREADS; n++) join_thread(threads[n]);
    sleep_ms(2000); /* which earns nothing */

    for (int n = 0; n < THREADS; n++) reports[n].cpu = sched_getcpu();
    fighting.on = stopping.on = 0;
    int64_t began = now_ns();
    for (long n = 0; n < THREADS; n++) start_thread(work, n);
    AWAIT(!together());
    CHECK(now_ns() - began < MOST_WAITED_MS * 1000000L);
    puts("ok");
}
