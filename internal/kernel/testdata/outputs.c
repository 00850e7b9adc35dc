/* outputs WHAT N: makes more of a file in the working directory than should stay in memory. */
#include "../../../guest/base.h"

#define MIB (1L << 20)

/* Each page begins with its number, from 1. The first half is written by calls, and the rest by stores from another CPU. */
static void large(long mib) {
    static long block[16 * PAGE / 8];
    long pages = mib * MIB / PAGE;
    on_cpu(0);
    int fd = OK(open("out", O_RDWR | O_CREAT, 0600));
    for (long page = 0; page < pages / 2;) {
        for (int i = 0; i < COUNT(block); i += PAGE / 8) block[i] = ++page;
        CHECK_EQ(write(fd, block, sizeof block), sizeof block);
    }
    OK(ftruncate(fd, mib * MIB));
    on_cpu(2);
    long *file = OK(mmap(NULL, mib * MIB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    for (long page = pages / 2; page < pages; page++) file[page * PAGE / 8] = page + 1;
    for (long page = 0; page < pages; page++) CHECK_EQ(file[page * PAGE / 8], page + 1);
}

/* Stores the round's number to each page of 2 MiB, four times a second. */
static void counters(long rounds) {
    int fd = OK(open("out", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(fd, 2 * MIB));
    char *file = OK(mmap(NULL, 2 * MIB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    for (long round = 1; round <= rounds; round++, sleep_ms(250))
        for (long at = 0; at < 2 * MIB; at += PAGE) file[at] = round;
}

int main(int, char **argv) {
    find_cpus();
    (strcmp(argv[1], "large") ? counters : large)(atol(argv[2]));
    puts("ok");
}
