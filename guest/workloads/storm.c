/* The threads of one process map, touch and unmap, with no say in where they run or where their memory lies.
 *
 *     storm SEED SCALE private|traded|together
 *
 * It prints how many regions they unmapped. It needs nothing of Rookery's, so it also runs under qemu-user. */
#include "workload.h"

enum { THREADS = 16, KEPT = 8 };

typedef volatile uint64_t *region; /* each page begins with the region's key, plus its number */

static long pages_of(uint64_t key) { return 1 + key % 4; }

/* How many hashes a thread computes for each region. With few, the threads stay on one kernel, and share nothing across kernels. */
static long thinking;

static region make(void) {
    uint64_t key = draw();
    for (long n = 0; n < thinking; n++) key = hash(key, n);
    region r = private_memory(pages_of(key) * PAGE);
    for (long n = 0; n < pages_of(key); n++) {
        CHECK_EQ(r[n * PAGE / 8], 0);
        r[n * PAGE / 8] = key + n;
    }
    r[1] = hash(key, (uint64_t)r);
    return r;
}

static void check(region r) {
    CHECK_EQ(r[1], hash(r[0], (uint64_t)r));
    for (long n = 1; n < pages_of(r[0]); n++) CHECK_EQ(r[n * PAGE / 8], r[0] + n);
}

/* Returns how many regions it has unmapped: none, or one. */
static int discard(region r) {
    if (!r) return 0;
    check(r);
    OK(munmap((void *)r, pages_of(r[0]) * PAGE));
    return 1;
}

static region _Atomic slots[THREADS];
static pthread_barrier_t barrier;

/* A thread keeps its last few regions, so one that is given out twice is found. */
static long work_privately(long me, long regions) {
    region kept[KEPT] = {0};
    long unmapped = 0;
    for (long n = 0; n < regions + KEPT; n++) {
        unmapped += discard(kept[n % KEPT]);
        kept[n % KEPT] = n < regions ? make() : NULL;
    }
    return unmapped;
}

/* A thread leaves each region for another to unmap, as a producer does for a consumer. */
static long trade(long me, long regions) {
    long unmapped = 0;
    for (long n = 0; n < regions; n++) unmapped += discard(atomic_exchange(&slots[draw() % THREADS], make()));
    pthread_barrier_wait(&barrier);
    return unmapped + discard(slots[me]);
}

/* All threads read each region before its maker unmaps it. */
static long work_together(long me, long regions) {
    long unmapped = 0;
    for (long n = 0; n < regions; n++) {
        slots[me] = make();
        pthread_barrier_wait(&barrier);
        for (int other = 0; other < THREADS; other++) check(slots[other]);
        pthread_barrier_wait(&barrier);
        unmapped += discard(slots[me]);
    }
    return unmapped;
}

static const struct variant {
    const char *name;
    long (*work)(long me, long regions);
    long regions, thinking; /* for each thread, and for each region */
} variants[] = {{"private", work_privately, 10000, 0}, {"traded", trade, 2000, 20000}, {"together", work_together, 500, 20000}}, *variant;

static void *run(void *me) {
    stream = 1 + (long)me;
    return (void *)variant->work((long)me, scaled(variant->regions));
}

int main(int argc, char **argv) {
    pthread_t threads[THREADS];
    long unmapped = 0;
    set_up(argc, argv);
    CHECK_EQ(argc, 4);
    for (variant = variants; strcmp(variant->name, argv[3]);) CHECK(++variant < variants + COUNT(variants));
    thinking = variant->thinking;
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (long n = 0; n < THREADS; n++) threads[n] = start_thread(run, n);
    for (long n = 0; n < THREADS; n++) unmapped += join_thread(threads[n]);
    CHECK_EQ(unmapped, THREADS * scaled(variant->regions));
    printf("%ld\n", unmapped);
}
