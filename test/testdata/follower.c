// follower FILE KERNEL BY SIZE: follows a file of the letter x through one mapping, while the host makes it SIZE bytes long.
// BY says how it learns of the length: by "fstat", or by the "link" that the host makes afterwards. Each is named by the length before.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(atoi(argv[2]), &set);
    long last = atol(argv[4]), size = 0;
    int fd = open(argv[1], O_RDONLY), by_link = !strcmp(argv[3], "link");
    volatile char *bytes = mmap(0, last, PROT_READ, MAP_SHARED, fd, 0);
    if (sched_setaffinity(0, sizeof set, &set) || bytes == MAP_FAILED) err(1, "setting up");
    puts("mapped");
    fflush(stdout);
    for (; size < last; usleep(200)) {
        struct stat st;
        char link[32], text[32] = "";
        snprintf(link, sizeof link, "%ld", size);
        if (by_link ? readlink(link, text, sizeof text - 1) < 0 : fstat(fd, &st)) continue;
        size = by_link ? atol(text) : st.st_size;
        if (bytes[size - 1] != 'x') errx(1, "byte %ld is %d", size - 1, bytes[size - 1]);
    }
    return 0;
}
