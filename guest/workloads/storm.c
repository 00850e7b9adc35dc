/* The threads of one process map, touch and unmap, with no say in where they run or where their memory lies.
 * It prints how many regions they unmapped. It needs nothing of Rookery's, so it also runs under qemu-user. */
#include "workload.h"

enum { THREADS = 16, KEPT = 8 };

/* Each thread keeps its last few regions, so one that is given out twice is found. */
static void *churn(void *me) {
    struct { volatile uint64_t *words, value; long size; } kept[KEPT] = {0};
    long unmapped = 0, regions = scaled(50000);
    stream = 1 + (long)me;
    for (long n = 0; n < regions + KEPT; n++) {
        __auto_type r = &kept[n % KEPT];
        if (n >= KEPT) {
            for (long at = 0; at < r->size; at += PAGE) CHECK_EQ(r->words[at / 8], r->value + at);
            OK(munmap((void *)r->words, r->size));
            unmapped++;
        }
        if (n >= regions) continue;
        r->size = PAGE * (1 + draw() % 4), r->value = draw(), r->words = private_memory(r->size);
        for (long at = 0; at < r->size; at += PAGE) {
            CHECK_EQ(r->words[at / 8], 0);
            r->words[at / 8] = r->value + at;
        }
    }
    return (void *)unmapped;
}

int main(int argc, char **argv) {
    pthread_t threads[THREADS];
    long unmapped = 0;
    set_up(argc, argv);
    for (long n = 0; n < THREADS; n++) threads[n] = start_thread(churn, n);
    for (long n = 0; n < THREADS; n++) unmapped += join_thread(threads[n]);
    CHECK_EQ(unmapped, THREADS * scaled(50000));
    printf("%ld\n", unmapped);
}
