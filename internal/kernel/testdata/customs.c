// Uses the instructions of customs.toml, and checks them against their routines.
#define _GNU_SOURCE
#include <assert.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "../../../guest/examples/routines.c"

#define CUSTOM(encoding, rd, rs1, rs2) ({ \
    uint64_t result = rd; \
    __asm__ volatile(".insn r " encoding ", %0, %1, %2" : "+r"(result) : "r"(rs1), "r"(rs2)); \
    result; })
#define DOT8 "0x0b, 0, 0"
#define SUBSTITUTE "0x2b, 7, 127"
#define LEFTOVER "0x0b, 1, 0"
#define COUNT_DOWN "0x0b, 2, 0"
#define PEEK "0x0b, 3, 0"

static long rounds;

// No core has both of its instructions, so it moves twice in each round.
static void *mix(void *seed) {
    uint64_t x = (uint64_t)seed, sum = 0;
    for (long round = 0; round < rounds; round++) {
        for (int i = 0; i < 200; i++) {
            uint64_t want = dot8(x, ~x * i, sum);
            assert((sum = CUSTOM(DOT8, sum, x, ~x * i)) == want && CUSTOM(LEFTOVER, 1, x, 0) == 0);
        }
        assert(sched_getcpu() >= 3);
        for (int i = 0; i < 200; i++) {
            uint64_t want = substitute(x, sum);
            assert((x = CUSTOM(SUBSTITUTE, 1, x, sum)) == want);
        }
        assert(sched_getcpu() == 2);
    }
    return NULL;
}

static sigjmp_buf refused;
static void refuse(int signal) { siglongjmp(refused, 1); }
#define REFUSED(instruction) if (!sigsetjmp(refused, 1)) { instruction; assert(!"refused"); }

static void fail(void) {
    signal(SIGILL, refuse);
    assert(CUSTOM(COUNT_DOWN, 0, 1000, 0) == 7);
    REFUSED(CUSTOM(COUNT_DOWN, 0, -1L, 0));
    REFUSED(CUSTOM(PEEK, 0, &(uint64_t){1}, 0));
    REFUSED(CUSTOM("0x7b, 0, 0", 0, 0, 0));
    assert(sched_setaffinity(0, sizeof(long), (cpu_set_t *)&(long){1}) == 0);
    REFUSED(CUSTOM(DOT8, 0, 1, 1));
}

// Each of the first's instructions waits for the one before, and none of the second's does.
#define TIMED(name, encoding) __attribute__((noinline)) void name(void) { \
    uint64_t sum = 0; \
    _Pragma("GCC unroll 10") for (int i = 0; i < 100000; i++) sum = CUSTOM(encoding, sum, 3, 5); }
TIMED(chained, DOT8)
TIMED(apart, LEFTOVER)

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "timed")) {
        chained();
        apart();
    } else if (!strcmp(argv[1], "slow")) {
        for (puts("slow"), fflush(stdout);;) CUSTOM(COUNT_DOWN, 0, 15000, 0);
    } else {
        pthread_t other;
        rounds = atol(argv[1]);
        assert(pthread_create(&other, NULL, mix, (void *)1) == 0);
        mix((void *)2);
        pthread_join(other, NULL);
        fail();
    }
    puts("ok");
}
