/* Fills the disk with a file that is larger than the chip's memory, and reads it back through a mapping. */
#include "../../guest/base.h"

static uint64_t block[1 << 17];

static uint64_t next(uint64_t *x) { return *x = *x * 6364136223846793005 + 1442695040888963407; }

int main(void) {
    find_cpus();
    on_cpu(0);
    int fd = OK(open("/tmp/large", O_RDWR | O_CREAT, 0600));
    long blocks = 0;
    for (uint64_t x = 1;; blocks++) {
        for (int i = 0; i < COUNT(block); i++) block[i] = next(&x);
        if (write(fd, block, sizeof block) != sizeof block) break;
    }
    printf("%ld MiB\n", blocks);
    uint64_t *words = OK(mmap(NULL, blocks * sizeof block, PROT_READ, MAP_SHARED, fd, 0)), x = 1;
    for (long i = 0; i < blocks * COUNT(block); i++) CHECK(words[i] == next(&x));
}
