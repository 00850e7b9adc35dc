/* fanout HOLDERS ROUNDS: times a revoke on CPU 0 of a mapping that so many other CPUs have used.
 * See journal/revoke.md. */
#include "../../../guest/base.h"

#include "../../../guest/rookery.h"

static int by_size(const void *a, const void *b) { return *(int64_t *)a > *(int64_t *)b ? 1 : -1; }

int main(int argc, char **argv) {
    CHECK_EQ(argc, 3);
    int holders = atoi(argv[1]), rounds = atoi(argv[2]), done[2], go[holders][2];
    int64_t waits[rounds];
    char byte = 0;
    find_cpus();
    on_cpu(0);
    int root = OK(open(argv[0], O_RDONLY));
    OK(pipe(done));
    for (int h = 0; h < holders; h++) {
        OK(pipe(go[h]));
        CHILD(1 + h, for (int round = 0; round < rounds; round++) {
            CHECK_EQ(read(go[h][0], &byte, 1), 1);
            int child = OK(cap_derive(root, CAP_READ | CAP_MAP));
            CHECK_EQ(((volatile char *)OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, child, 0)))[1], 'E');
            CHECK_EQ(write(done[1], &byte, 1), 1);
        } read(go[h][0], &byte, 1));
    }
    for (int round = 0; round < rounds; round++) {
        for (int h = 0; h < holders; h++) CHECK_EQ(write(go[h][1], &byte, 1), 1);
        for (int h = 0; h < holders; h++) CHECK_EQ(read(done[0], &byte, 1), 1);
        sleep_ms(20); /* for the chip to go quiet */
        int64_t start = now_ns();
        OK(cap_revoke(root));
        waits[round] = now_ns() - start;
    }
    for (int h = 0; h < holders; h++) CHECK_EQ(write(go[h][1], &byte, 1), 1);
    while (wait(NULL) > 0) {}
    qsort(waits, rounds, sizeof *waits, by_size);
    printf("%d holders: median %ld us, 90th percentile %ld us\n", holders, waits[rounds / 2] / 1000, waits[rounds * 9 / 10] / 1000);
}
