/* A thread on each of four kernels computes, writes one range and polls a flag. Then the first unmaps the range. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/mman.h>

enum { THREADS = 4, PAGE = 4096 };

static volatile char *range;
static atomic_int come;
static volatile int released __attribute__((aligned(PAGE)));

static void work(long me) {
    cpu_set_t set = {0};
    CPU_SET(me, &set);
    sched_setaffinity(0, sizeof set, &set);
    volatile unsigned long table[512], x = me + 1;
    for (int i = 0; i < 10000; i++) table[(x = x * 6364136223846793005 + 1) >> 55] = i;
    if (me > 0) range[(me - 1) * PAGE] = table[0];
}

static void *follow(void *me) {
    work((long)me);
    come++;
    while (!released) {}
    return NULL;
}

int main(void) {
    pthread_t threads[THREADS];
    work(0);
    range = mmap(NULL, 3 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (long n = 1; n < THREADS; n++) pthread_create(&threads[n], NULL, follow, (void *)n);
    while (come < THREADS - 1) {}
    munmap((void *)range, 3 * PAGE);
    released = 1;
    for (long n = 1; n < THREADS; n++) pthread_join(threads[n], NULL);
    puts("ok");
}
