/* pipeline p BLOCKS ROUNDS: each of OMP_NUM_THREADS stages mixes blocks of 32 KiB from the queue before it into its own. */
#include <omp.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { WORDS = 4096, SLOTS = 8 };

static struct queue {
    uint64_t slots[SLOTS][WORDS];
    pthread_mutex_t lock;
    pthread_cond_t changed;
    int filled;
} __attribute__((aligned(4096))) queues[64];
static int stages, blocks, rounds;

static void await_other_than(struct queue *q, int filled) {
    pthread_mutex_lock(&q->lock);
    while (q->filled == filled) pthread_cond_wait(&q->changed, &q->lock);
    pthread_mutex_unlock(&q->lock);
}

static void add(struct queue *q, int more) {
    pthread_mutex_lock(&q->lock);
    q->filled += more;
    pthread_cond_signal(&q->changed);
    pthread_mutex_unlock(&q->lock);
}

static void *stage(void *argument) {
    long me = (long)argument;
    struct queue *in = me ? &queues[me - 1] : NULL, *out = &queues[me];
    uint64_t x = me;
    for (int block = 0; block < blocks; block++) {
        if (in) await_other_than(in, 0);
        await_other_than(out, SLOTS);
        for (int i = 0; i < WORDS; i++) {
            x += in ? in->slots[block % SLOTS][i] : (uint64_t)i;
            for (int n = rounds; n--;) x = (x ^ x >> 29) * 0x9e3779b97f4a7c15 + 1;
            out->slots[block % SLOTS][i] = x;
        }
        if (in) add(in, -1);
        if (me < stages - 1) add(out, 1);
    }
    return (void *)x;
}

int main(int count, char **arguments) {
    pthread_t threads[64];
    void *last;
    stages = omp_get_max_threads(), blocks = atoi(arguments[2]), rounds = atoi(arguments[3]);
    double began = omp_get_wtime();
    for (long n = 0; n < stages; n++) pthread_create(&threads[n], NULL, stage, (void *)n);
    for (int n = 0; n < stages; n++) pthread_join(threads[n], &last);
    printf("p %d %d: %.2f %p\n", blocks, rounds, omp_get_wtime() - began, last);
}
