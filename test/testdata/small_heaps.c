/* small_heaps: on one CPU, many processes hold a few MiB each that do not compress. Then far more than the disk holds goes through that kernel's log. */
#include "../../guest/base.h"

#define MIB (1L << 20)
enum { PROCESSES = 16, HEAP = 8, STREAM = 300 };

static unsigned long block[MIB / 8];

static void scramble(unsigned long *words, long bytes, unsigned long seed) {
    for (long i = 0; i < bytes / 8; i++) words[i] = seed = (seed ^ seed >> 29) * 0x9e3779b97f4a7c15 + i;
}

static void hold(int ready, unsigned long seed) {
    scramble((unsigned long *)private_memory(HEAP * MIB), HEAP * MIB, seed);
    OK(write(ready, "", 1));
    for (;;) pause();
}

int main(void) {
    int ready[2], stream[2];
    pid_t holders[PROCESSES];
    find_cpus();
    on_cpu(1), OK(pipe(ready));
    for (int i = 0; i < PROCESSES; i++) holders[i] = CHILD(2, hold(ready[1], i + 1)), OK(read(ready[0], block, 1));
    OK(pipe(stream)), scramble(block, MIB, PROCESSES + 1); /* messages are compressed too */
    pid_t reader = CHILD(2, close(stream[1]); while (OK(read(stream[0], block, MIB))));
    for (int i = 0; i < STREAM; i++) CHECK_EQ(write(stream[1], block, MIB), MIB);
    close(stream[1]), EXITS(reader, 0);
    for (int i = 0; i < PROCESSES; i++) kill(holders[i], SIGKILL), DIES(holders[i], SIGKILL);
    puts("ok");
}
