/* Fills the disk, and then, with a heap, writes over a file what compresses as well as what it had. No such write may fail. */
#include "../../guest/base.h"

#ifndef HEAP
#define HEAP 32 /* MiB */
#endif

enum { piece = 1 << 20, pieces = 60 };
static unsigned long heap[HEAP * piece / 8];
static char plain[piece];

static void *noise(size_t bytes) {
    static unsigned long seed = 1;
    for (size_t i = 0; i < bytes / 8; i++) seed ^= seed << 13, seed ^= seed >> 7, heap[i] = seed ^= seed << 17;
    return heap;
}

/* An argument says how many MiB of the heap to use. */
int main(int argc, char **argv) {
    int file = creat("/tmp/file", 0600), filler = creat("/tmp/filler", 0600);
    for (int pass = 1; pass <= 3; pass++) {
        memset(plain, pass, piece);
        for (long i = 0; i < pieces; i++) OK(pwrite(file, plain, piece, i * piece));
        if (pass == 1) {
            while (write(filler, noise(piece), piece) > 0) {}
            noise(argc > 1 ? atol(argv[1]) * piece : sizeof heap);
        }
    }
    return 0;
}
