/* Threads on three kernels take one lock, nearly always just to read. Each keeps a count of its own inside the section, which a
 * section that was tried and undone must not move. */
#include "../../../guest/base.h"

enum { THREADS = 3, ROUNDS = 1200, WRITE_EVERY = 200 };

static struct { pthread_rwlock_t lock; volatile long first; } __attribute__((aligned(PAGE))) guarded = {PTHREAD_RWLOCK_INITIALIZER};
static struct { volatile long second; } __attribute__((aligned(PAGE))) far;
static struct { volatile long sections; } __attribute__((aligned(PAGE))) own[THREADS];
static pthread_barrier_t start;

static void *work(void *me) {
    on_cpu((long)me);
    pthread_barrier_wait(&start);
    for (long round = 1, last = 0; round <= ROUNDS; round++) {
        int writes = round % WRITE_EVERY == 0;
        CHECK_EQ(writes ? pthread_rwlock_wrlock(&guarded.lock) : pthread_rwlock_rdlock(&guarded.lock), 0);
        own[(long)me].sections++;
        if (writes) guarded.first++, far.second++;
        CHECK(guarded.first == far.second && guarded.first >= last);
        last = guarded.first;
        CHECK_EQ(pthread_rwlock_unlock(&guarded.lock), 0);
        CHECK_EQ(own[(long)me].sections, round);
        for (volatile int n = 0; n < 4000; n++) {}
    }
    return NULL;
}

int main(void) {
    pthread_t threads[THREADS];
    find_cpus();
    pthread_barrier_init(&start, NULL, THREADS);
    for (long n = 0; n < THREADS; n++) threads[n] = start_thread(work, n);
    for (long n = 0; n < THREADS; n++) join_thread(threads[n]);
    CHECK_EQ(guarded.first, THREADS * (ROUNDS / WRITE_EVERY));
    puts("ok");
}
