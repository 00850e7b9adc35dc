// mapper FILE: shows the first three bytes of a mapping on kernel 0, waits for input, and shows them on kernel 1.
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

static int move_to(int kernel) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(kernel, &set);
    return sched_setaffinity(0, sizeof set, &set);
}

int main(int argc, char **argv) {
    if (move_to(0)) return 1;
    char key, *bytes = mmap(0, 3, PROT_READ, MAP_PRIVATE, open(argv[1], O_RDONLY), 0);
    return write(1, bytes, 3) != 3 || read(0, &key, 1) != 1 || move_to(1) || write(1, bytes, 3) != 3;
}
