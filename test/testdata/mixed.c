// Work with a known profile: leaf has no loop, and has 60% of the instructions. With Zba, sum loses a part of its own.
// With an argument, it shows how far four threads on one core get while one that has a core to itself does its work.
#include "../../guest/base.h"

enum { ROUNDS = 200000 };

// A call is 300 multiplications and a return.
__attribute__((naked)) void leaf(void) { __asm__(".rept 300; mulw t0, t0, t1; .endr; ret"); }

// And this is 200 loads, with the loop's own few.
__attribute__((noinline)) void loads(void) {
    for (int i = 0; i < ROUNDS; i++) {
        __asm__ volatile(".rept 196; ld t0, 0(sp); .endr" ::: "t0");
        leaf();
    }
}

__attribute__((noipa)) long sum(const long *a, const unsigned *index) {
    long total = 0;
    for (int i = 0; i < 1000; i++) total += a[index[i]];
    return total;
}

static struct { volatile long laps; char apart[PAGE]; } runners[4];
static pthread_barrier_t ready;

static void lap(void) {
    long n = 500000;
    __asm__ volatile("1: addi %0, %0, -1; bnez %0, 1b" : "+r"(n));
}

static void *run(void *id) {
    pthread_barrier_wait(&ready);
    for (;;) lap(), runners[(long)id].laps++;
}

int main(int argc, char **argv) {
    static long a[1];
    static unsigned index[1000];
    if (argc == 1) {
        loads();
    } else if (!strcmp(argv[1], "sum")) {
        for (int i = 0; i < 10000; i++) sum(a, index);
    } else {
        find_cpus();
        on_cpu(1);
        pthread_barrier_init(&ready, 0, 1 + COUNT(runners));
        for (int id = 0; id < COUNT(runners); id++) start_thread(run, id);
        on_cpu(2);
        pthread_barrier_wait(&ready);
        for (int i = 0; i < 400; i++) lap();
        for (int id = 0; id < COUNT(runners); id++) printf("%ld\n", runners[id].laps);
    }
}
