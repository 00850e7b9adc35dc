/* Threads that write all over one table, as their maker does, are never sent away, even on trial. Once they work alone, they are. */
#include "../../../guest/base.h"

enum { THREADS = 3, PAGES = 32, WATCHED_MS = 50 };

static struct { volatile int on; } __attribute__((aligned(PAGE))) alone;
static volatile long table[PAGES][PAGE / sizeof(long)];
static int home, ended;

static void step(unsigned long *x, long me) {
    for (volatile int n = 0; n < 1000; n++) *x = *x * 6364136223846793005 + 1442695040888963407;
    if (!alone.on) table[(*x >> 40) % PAGES][me]++;
}

static void *work(void *me) {
    for (unsigned long x = (long)me; sched_getcpu() == home;) step(&x, (long)me);
    CHECK(alone.on);
    if (!__atomic_exchange_n(&ended, 1, __ATOMIC_SEQ_CST)) {
        puts("ok");
        exit(0);
    }
    return NULL;
}

static void work_for(long ms) {
    unsigned long x = 0;
    for (int64_t end = now_ns() + ms * 1000000; now_ns() < end;) step(&x, THREADS);
}

int main(void) {
    work_for(10); /* until it has been placed */
    home = sched_getcpu();
    for (long n = 0; n < THREADS; n++) start_thread(work, n);
    work_for(WATCHED_MS);
    alone.on = 1;
    pause();
}
