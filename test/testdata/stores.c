/* Stores through mappings what takes no more room than they had, where writes over files are refused. It must get no SIGBUS. */
#include "../../guest/base.h"

enum { mib = 1 << 20 };

static char *mapped(const char *name, long size) {
    int file = open(name, O_RDWR | O_CREAT, 0600);
    OK(ftruncate(file, size));
    return memset(mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), 1, size);
}

static void fill_with_noise(void *at, long bytes) {
    unsigned long seed = 1, *words = at;
    for (long i = 0; i < bytes / 8; i++) seed ^= seed << 13, seed ^= seed >> 7, words[i] = seed ^= seed << 17;
}

int main(int argc, char **argv) {
    const long size = 60 * mib;
    volatile char *counter = mapped("/tmp/counter", 4096);
    char *pages = mapped("/tmp/file", size);
    memset(pages, 2, size);
    if (!strcmp(argv[1], "heap")) { /* which leaves no room for a checkpoint */
        sleep(2); /* the case is only harder if the file has been saved by then */
        fill_with_noise(mmap(0, 25 * mib, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 25 * mib);
        for (int pass = 3; pass <= 4; pass++) memset(pages, pass, size);
    } else if (OK(fork()) == 0) { /* another file swells until it is refused */
        fill_with_noise(pages, size);
        _exit(0);
    } else
        OK(wait(0));
    for (int i = 0; i < 200; i++) ++*counter, OK(msync((void *)counter, 4096, MS_SYNC));
    return 0;
}
