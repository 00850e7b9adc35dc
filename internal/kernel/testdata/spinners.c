/* Threads on one kernel that wait for each other in loops. */
#include "../../../guest/base.h"
#include <poll.h>
#include <pthread.h>

enum { ROUNDS = 300, SLICE = 2 << 20 };
enum { PLAIN, COUNTING, POLLING, WAYS };
static volatile long turn, answer, stop;
static int way;

static unsigned long instructions(void) {
    unsigned long count;
    __asm__ volatile("rdinstret %0" : "=r"(count));
    return count;
}

static void await_change(volatile long *word, long old) {
    if (way == PLAIN) while (*word == old) {}
    if (way == COUNTING) for (long left = 1L << 40; *word == old && left > 0; left--) {}
    if (way == POLLING) while (*word == old) poll(NULL, 0, 0);
}

static void *echo(void *unused) {
    for (long seen = 0; seen < ROUNDS; answer = ++seen) await_change(&turn, seen);
    return unused;
}

static void *count_until_stopped(void *unused) {
    for (long count = 0; !stop; count++) __asm__ volatile("" : "+r"(count));
    return (void *)instructions();
}

int main(void) {
    find_cpus();
    on_cpu(0);
    pthread_t other;
    for (way = 0; way < WAYS; way++) {
        turn = answer = 0;
        unsigned long began = instructions();
        CHECK_EQ(pthread_create(&other, NULL, echo, NULL), 0);
        for (long round = 0; round < ROUNDS; round++) {
            turn = round + 1;
            await_change(&answer, round);
        }
        CHECK_EQ(pthread_join(other, NULL), 0);
        CHECK(instructions() - began < 3 * SLICE);
    }
    /* A loop that only looks like a wait still gets a fair part of the core. */
    void *theirs;
    unsigned long began = instructions();
    CHECK_EQ(pthread_create(&other, NULL, count_until_stopped, NULL), 0);
    while (instructions() - began < 80 * SLICE)
        for (volatile int n = 0; n < 100000; n++) {}
    stop = 1;
    CHECK_EQ(pthread_join(other, &theirs), 0);
    CHECK((unsigned long)theirs > 20 * SLICE);
    puts("ok");
}
