// Threads on several kernels map memory and race on a word, and one of them leaks.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <sys/mman.h>

static int count;
static void *volatile kept;

static void *work(void *cpu) {
    cpu_set_t set = {{1L << (long)cpu}};
    sched_setaffinity(0, sizeof set, &set);
    *(char *)mmap(NULL, 4096, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) = count++;
    if (!cpu) kept = malloc(1 << 20), kept = NULL;
    return NULL;
}

int main(void) {
    pthread_t threads[4];
    for (long i = 0; i < 4; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (int i = 0; i < 4; i++) pthread_join(threads[i], NULL);
}
