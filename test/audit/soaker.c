// The guest of soak.py. It prints a sum of the end of its own program, and of each file that it is given, from a child on another kernel.
// "@FILE" writes a file instead. "-" waits for a line of input: the files before it are opened and mapped first, and read only then.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static struct { unsigned char *bytes; long size; } files[64];
static int count;

static void map(const char *path, long most) {
    struct stat st;
    int file = open(path, O_RDONLY);
    unsigned char *bytes = file < 0 || fstat(file, &st) ? MAP_FAILED : mmap(0, st.st_size, PROT_READ, MAP_PRIVATE, file, 0);
    if (bytes == MAP_FAILED) err(3, "%s", path);
    files[count].size = st.st_size < most ? st.st_size : most;
    files[count].bytes = bytes + st.st_size - files[count].size;
    count++;
    close(file);
}

int main(int argc, char **argv) {
    static char block[20000];
    map("/proc/self/exe", 64);
    for (int i = 1; i < argc; i++) {
        if (argv[i][0] == '@') {
            int file = open(argv[i] + 1, O_WRONLY | O_CREAT | O_TRUNC, 0600);
            if (write(file, block, sizeof block) != sizeof block || close(file)) err(3, "%s", argv[i]);
        } else if (strcmp(argv[i], "-")) {
            map(argv[i], 1 << 30);
        } else {
            puts("waiting"), fflush(stdout), getchar();
        }
    }
    int status;
    if (fork()) return wait(&status) < 0 || status ? 4 : 0;
    cpu_set_t cpus = {0};
    CPU_SET((sched_getcpu() + 1 + getpid() % 2) % sysconf(_SC_NPROCESSORS_CONF), &cpus);
    sched_setaffinity(0, sizeof cpus, &cpus);
    for (int i = 0; i < count; i++) {
        unsigned a = 1, b = 0; // Adler's
        for (long at = 0; at < files[i].size; at++) a = (a + files[i].bytes[at]) % 65521, b = (b + a) % 65521;
        printf("%u\n", b << 16 | a);
    }
}
