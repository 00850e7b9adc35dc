/* The three failures that a multikernel must avoid at scale, for docs/tutorial.md. Each thread is pinned to a core.
 *
 *     failures unmap    a thread on each core maps a page, writes it and unmaps it, again and again
 *     failures hot      ten threads each count in a word of their own, all on one page
 *     failures revoke   one thread lends a page to eight, and takes it back while they move from core to core
 */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#include "../rookery.h"

enum { PAGE = 4096, UNMAPS = 200, WRITERS = 10, COUNTS = 5000000, HOLDERS = 8, REVOKES = 100 };

static long cores;
static pthread_barrier_t gate;

static void need(int ok, const char *what) {
    if (!ok) perror(what), exit(1);
}

static void move_to(long core) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(core % cores, &set);
    need(sched_setaffinity(0, sizeof set, &set) == 0, "sched_setaffinity");
}

static void run_threads(long count, void *(*work)(void *)) {
    pthread_t threads[count];
    pthread_barrier_init(&gate, NULL, count);
    for (long n = 0; n < count; n++) need(pthread_create(&threads[n], NULL, work, (void *)n) == 0, "pthread_create");
    for (long n = 0; n < count; n++) pthread_join(threads[n], NULL);
}

/* One page in 50 is written on the next core, whose kernel must then give it up. */
static void *unmap(void *number) {
    long me = (long)number;
    move_to(me);
    for (int n = 0; n < UNMAPS; n++) {
        if (n % 50 == 0) pthread_barrier_wait(&gate);
        volatile char *page = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        need(page != MAP_FAILED, "mmap");
        if (n % 50 == 49) move_to(me + 1);
        *page = 1;
        if (n % 50 == 49) move_to(me);
        need(munmap((void *)page, PAGE) == 0, "munmap");
    }
    return NULL;
}

static volatile long counters[WRITERS] __attribute__((aligned(PAGE)));

static void *count(void *number) {
    long me = (long)number;
    move_to(me);
    pthread_barrier_wait(&gate);
    for (int n = 0; n < COUNTS; n++) counters[me]++;
    return NULL;
}

static volatile char *lent;
static __thread sigjmp_buf refused;

static void on_fault(int number) { siglongjmp(refused, number); }

static int can_read(void) {
    if (sigsetjmp(refused, 1)) return 0;
    return *lent, 1;
}

static void lend_and_revoke(void) {
    int file = memfd_create("page", 0);
    need(file >= 0 && ftruncate(file, PAGE) == 0, "memfd_create");
    for (int round = 0; round < REVOKES; round++) {
        int loan = cap_derive(file, CAP_READ | CAP_MAP);
        lent = mmap(NULL, PAGE, PROT_READ, MAP_SHARED, loan, 0);
        need(lent != MAP_FAILED, "mmap");
        pthread_barrier_wait(&gate);
        pthread_barrier_wait(&gate);
        need(cap_revoke(file) == 0, "cap_revoke");
        pthread_barrier_wait(&gate);
        pthread_barrier_wait(&gate);
        munmap((void *)lent, PAGE);
        close(loan);
    }
}

static void hold_and_move(long core) {
    for (int round = 0; round < REVOKES; round++) {
        pthread_barrier_wait(&gate);
        need(can_read(), "a read before the revoke");
        pthread_barrier_wait(&gate);
        move_to(core += HOLDERS + 1); /* which races with the revoke */
        can_read();
        pthread_barrier_wait(&gate);
        need(!can_read(), "a read after the revoke has not failed");
        pthread_barrier_wait(&gate);
    }
}

static void *revoke_or_hold(void *number) {
    long me = (long)number;
    move_to(me);
    if (me == 0) lend_and_revoke();
    else hold_and_move(me);
    return NULL;
}

int main(int argc, char **argv) {
    cores = sysconf(_SC_NPROCESSORS_ONLN);
    move_to(0);
    signal(SIGSEGV, on_fault);
    if (argc == 2 && strcmp(argv[1], "unmap") == 0) run_threads(cores, unmap);
    else if (argc == 2 && strcmp(argv[1], "hot") == 0) run_threads(WRITERS, count);
    else if (argc == 2 && strcmp(argv[1], "revoke") == 0) run_threads(1 + HOLDERS, revoke_or_hold);
    else return fputs("usage: failures unmap|hot|revoke\n", stderr), 2;
}
