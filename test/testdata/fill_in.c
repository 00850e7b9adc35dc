// Stores over a large file that compresses, beside a heap that does not, and then fills in a small mapped file as a linker does.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { MiB = 1 << 20 };
unsigned long heap[25 * MiB / 8];
static char *map(const char *name, long size, int byte) {
    int file = open(name, O_RDWR | O_CREAT, 0600);
    char *p = ftruncate(file, size) ? MAP_FAILED : mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (p == MAP_FAILED) perror(name), exit(2);
    return memset(p, byte, size);
}
int main(void) {
    char *out = map("/tmp/out", 3 * MiB, 0), *large = map("/tmp/large", 60 * MiB, 1);
    sleep(2); // for a checkpoint
    for (unsigned long i = 0, x = 1; i < sizeof heap / 8; i++) x ^= x << 13, x ^= x >> 7, heap[i] = x ^= x << 17;
    sleep(1); // for the heap to be counted
    memset(large, 2, 60 * MiB);
    for (int i = 0; i < 3; i++) memcpy(out + i * MiB, heap, 400000); // as a linker copies sections
    return 0;
}
