/* One process with threads on 64 kernels maps, touches and unmaps.
 *
 * Threads work in rounds, and how many kernels touch each region is a hash that all can compute.
 * So they meet at three barriers a round, and exchange nothing for a single region. */
#include "workload.h"

enum { SLOTS = 1000, RW = PROT_READ | PROT_WRITE };

static const struct variant {
    const char *name;
    int few, all;        /* percent of regions that 4 kernels touch, and that all do */
    long regions, rounds; /* for each thread */
} variants[] = {
    {"private", 0, 0, SLOTS, 50},
    {"touched by 4", 100, 0, 100, 5},
    {"touched by all", 0, 100, 8, 5},
    {"mix", 9, 1, 500, 10},
}, *variant;

static char *areas[WIDTH];
static pthread_barrier_t barrier;

/* Regions are one page, and a page apart. Odd and even rounds use different ones. */
static volatile uint64_t *region(int owner, long round, long n) {
    return (uint64_t *)(areas[owner] + (round % 2 * SLOTS + n) * 2 * PAGE);
}

static uint64_t value(int owner, long round, long n) { return hash(round * WIDTH + owner, n); }

/* How many kernels touch a region: its owner's, and the next ones. */
static int touchers(int owner, long round, long n) {
    int percent = value(owner, round, n) % 100;
    return percent < variant->all ? width : percent < variant->all + variant->few ? (width < 4 ? width : 4) : 1;
}

static void must_hold(volatile uint64_t *p, uint64_t want) { CHECK_EQ(*p, want); }

static void must_fault(volatile uint64_t *p, uint64_t old) {
    if (!sigsetjmp(fault_exit, 0)) FAIL("read %#lx after the unmap of a page that held %#lx", *p, old);
}

static void visit_others(int me, long round, void (*visit)(volatile uint64_t *, uint64_t)) {
    for (int distance = 1; distance < (variant->all ? width : 4) && distance < width; distance++) {
        int owner = (me + width - distance) % width;
        for (long n = 0; n < variant->regions; n++)
            if (distance < touchers(owner, round, n)) visit(region(owner, round, n), value(owner, round, n));
    }
}

static void map_own(int me, long round) {
    for (long n = 0; n < variant->regions; n++) {
        volatile uint64_t *p = region(me, round, n);
        OK(mmap((void *)p, PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0));
        CHECK_EQ(*p, 0);
        *p = value(me, round, n);
        if (touchers(me, round, n) > 1) continue;
        OK(TIMED("private", 256, 0, munmap((void *)p, PAGE)));
        if (n == round) must_fault(p, 0);
    }
}

static void unmap_shared(int me, long round) {
    for (long n = 0; n < variant->regions; n++) {
        int count = touchers(me, round, n);
        if (count > 1) OK(TIMED(count > 4 ? "touched by all" : "touched by 4", 1, 0, munmap((void *)region(me, round, n), PAGE)));
    }
}

static void work(int me) {
    for (long round = 0; round < scaled(variant->rounds); round++) {
        map_own(me, round);
        if (!variant->few && !variant->all) continue;
        pthread_barrier_wait(&barrier);
        visit_others(me, round, must_hold);
        pthread_barrier_wait(&barrier);
        unmap_shared(me, round);
        pthread_barrier_wait(&barrier);
        visit_others(me, round, must_fault);
    }
}

/* Finds addresses that nothing else will take, since nothing else maps from now on. */
static void find_area(int me) {
    areas[me] = OK(mmap(NULL, 4 * SLOTS * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    pthread_barrier_wait(&barrier);
    OK(munmap(areas[me], 4 * SLOTS * PAGE));
}

int main(int argc, char **argv) {
    set_up(argc, argv);
    escape_from_faults();
    pthread_barrier_init(&barrier, NULL, width);
    start_team(width);
    run_team(find_area);
    for (variant = variants; variant < variants + COUNT(variants); variant++) {
        begin_phase(variant->name);
        run_team(work);
        end_phase(width * variant->regions * scaled(variant->rounds));
    }
}
