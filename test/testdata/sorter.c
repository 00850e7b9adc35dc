// Sorts the same numbers again and again, and prints a checksum each time.
//
//   sorter 1      once
//   sorter 0      until stdin ends
//   sorter copy   the same, from a copy of the program that it writes
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { COUNT = 20000 };

static int compare(const void *a, const void *b) { return strcmp(a, b); }

int main(int argc, char **argv) {
    static char words[COUNT][12];
    if (!strcmp(argv[1], "copy")) {
        int from = open("/proc/self/exe", O_RDONLY), to = open("/tmp/sorter", O_WRONLY | O_CREAT, 0700);
        for (int n; (n = read(from, words, sizeof words)) > 0;)
            if (write(to, words, n) != n) return 1;
        close(to);
        return execl("/tmp/sorter", "sorter", "0", NULL);
    }
    do {
        unsigned long sum = 0;
        srand(1);
        for (int i = 0; i < COUNT; i++) sprintf(words[i], "%d", rand());
        qsort(words, COUNT, sizeof *words, compare);
        for (int i = 0; i < COUNT; i++) sum = sum * 31 + atol(words[i]);
        dprintf(1, "%lu\n", sum);
    } while (!atoi(argv[1]) && !poll(&(struct pollfd){0, POLLIN}, 1, 0));
}
