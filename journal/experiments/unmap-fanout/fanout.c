/* fanout HOLDERS ROUNDS: times a munmap on CPU 0 of a page that so many other CPUs have read, in a process
 * that has a thread on every CPU. See journal/unmap.md. */
#include "../../../guest/base.h"

static pthread_barrier_t gate;
static volatile char *page;
static int holders;

static void *user(void *me) {
    on_cpu((long)me);
    while ((long)me <= holders) {
        pthread_barrier_wait(&gate);
        CHECK_EQ(*page, 1);
        pthread_barrier_wait(&gate);
    }
    return NULL;
}

static int by_size(const void *a, const void *b) { return *(int64_t *)a > *(int64_t *)b ? 1 : -1; }

int main(int argc, char **argv) {
    CHECK_EQ(argc, 3);
    int rounds = atoi(argv[2]);
    int64_t waits[rounds];
    holders = atoi(argv[1]);
    find_cpus();
    on_cpu(0);
    pthread_barrier_init(&gate, NULL, holders + 1);
    for (long n = 1; n < cpus; n++) start_thread(user, n);
    page = private_memory(3 * PAGE) + PAGE;
    OK(munmap((char *)page - PAGE, 3 * PAGE));
    for (int round = 0; round < rounds; round++) {
        OK(mmap((char *)page, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
        *page = 1;
        pthread_barrier_wait(&gate);
        pthread_barrier_wait(&gate);
        sleep_ms(100); /* for the chip to go quiet */
        int64_t start = now_ns();
        OK(munmap((char *)page, PAGE));
        waits[round] = now_ns() - start;
    }
    qsort(waits, rounds, sizeof *waits, by_size);
    printf("%d holders: median %ld us, 90th percentile %ld us\n", holders, waits[rounds / 2] / 1000, waits[rounds * 9 / 10] / 1000);
}
