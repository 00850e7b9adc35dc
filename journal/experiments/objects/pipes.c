/* pipes WRITE_SIZE READ_SIZE MEGABYTES: a pipe that is made on CPU 0, written on CPU 1 and read on CPU 2. A fourth argument may be "socket" or "threaded". */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static char buffer[1 << 18];

static void on_cpu(int cpu) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(cpu, &set);
    sched_setaffinity(0, sizeof set, &set);
}

static void *rest(void *unused) { return pause(), unused; }

int main(int argc, char **argv) {
    long write_size = atol(argv[1]), read_size = atol(argv[2]), total = atol(argv[3]) << 20, done = 0;
    int ends[2], kind = argc > 4 ? *argv[4] : 'p';
    struct timespec start, end;
    on_cpu(0);
    if (kind == 's' ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends)) return 1;
    if (!fork()) {
        on_cpu(1);
        for (unsigned long x = 1; done < total; done += write(ends[1], buffer, write_size))
            for (long n = 0; n < write_size; n += 8) *(unsigned long *)(buffer + n) = x = x * 6364136223846793005 + 1;
        return 0;
    }
    close(ends[1]);
    on_cpu(2);
    if (kind == 't') pthread_create(&(pthread_t){0}, NULL, rest, NULL);
    clock_gettime(CLOCK_MONOTONIC, &start);
    for (long count; (count = read(ends[0], buffer, read_size)) > 0;) done += count;
    clock_gettime(CLOCK_MONOTONIC, &end);
    printf("%s %ld %ld: %.1f MB/s\n", argc > 4 ? argv[4] : "pipe", write_size, read_size, done / (1e6 * (end.tv_sec - start.tv_sec) + 1e-3 * (end.tv_nsec - start.tv_nsec)));
    return done < total;
}
