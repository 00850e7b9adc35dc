/* Ways to hold memory that a limit must weigh rightly. The argument names one. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MIB = 1 << 20, PAGE = 4096 };

static void on_cpu(long cpu) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(cpu, &set);
    if (sched_setaffinity(0, sizeof set, &set)) exit(2);
}

static char *take(long mib, int flags) { return memset(mmap(0, mib * MIB, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0), 1, mib * MIB); }

static void scan(volatile char *table, long mib) {
    for (long i = 0; i < mib * MIB; i += PAGE)
        if (table[i] != 1) _exit(3);
}

static void *take_part(void *cpu) {
    on_cpu((long)cpu), take(4, MAP_PRIVATE);
    for (;;) pause();
    return 0;
}

/* Succeeds if a process with 4 MiB on each of three kernels is killed, and not one with 6 MiB. */
static int spread(void) {
    int ready[2], status;
    char byte;
    if (pipe(ready)) return 2;
    pid_t small = fork();
    if (!small) {
        take(6, MAP_PRIVATE);
        if (write(ready[1], "", 1) != 1) _exit(2);
        for (;;) pause();
    }
    if (read(ready[0], &byte, 1) != 1) return 2;
    pid_t large = fork();
    if (!large) {
        pthread_t thread;
        for (long cpu = 1; cpu <= 3; cpu++) pthread_create(&thread, 0, take_part, (void *)cpu);
        for (;;) pause();
    }
    pid_t first = wait(&status);
    kill(first == small ? large : small, SIGKILL), wait(0);
    return first != large || status != SIGKILL;
}

/* A fork on another kernel fills 10 MiB of shared memory, and lives on while its parent reads them through a read-only mapping. */
static int consumer(void) {
    char byte, *table = mmap(0, 10 * MIB, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    int filled[2], scanned[2], status;
    if (pipe(filled) || pipe(scanned)) return 2;
    if (!fork()) {
        on_cpu(1), mprotect(table, 10 * MIB, PROT_READ | PROT_WRITE), memset(table, 1, 10 * MIB);
        _exit(close(scanned[1]) || write(filled[1], "", 1) != 1 || read(scanned[0], &byte, 1) != 1);
    }
    if (close(filled[1]) || read(filled[0], &byte, 1) != 1) return 2;
    scan(table, 10);
    return write(scanned[1], "", 1) != 1 || wait(&status) < 0 || status;
}

int main(int argc, char **argv) {
    on_cpu(0);
    if (argc != 2) return 2;
    if (!strcmp(argv[1], "spread")) return spread();
    if (!strcmp(argv[1], "consumer")) return consumer();
    return 2;
}
