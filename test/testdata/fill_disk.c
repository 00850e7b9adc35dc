/* fill_disk MIB: fills /tmp with files that do not compress, from four CPUs at once, twice. Each time so much must fit. */
#include "../../guest/base.h"

#define MIB (1L << 20)

static unsigned long block[MIB / 8], back[MIB / 8];

static void make_block(unsigned long seed) {
    for (int i = 0; i < COUNT(block); i++) block[i] = seed = (seed ^ seed >> 29) * 0x9e3779b97f4a7c15 + i;
}

/* Returns how many whole MiB there was room for. */
static long fill(int fd) {
    for (long count = 0;; count++) {
        make_block(count << 8 | fd);
        for (long done = 0, n; done < MIB; done += n)
            if ((n = write(fd, (char *)block + done, MIB - done)) < 0) {
                CHECK_EQ(errno, ENOSPC);
                return count;
            }
    }
}

static long verify(int fd) {
    long count = 0;
    for (; pread(fd, back, MIB, count * MIB) == MIB; count++) make_block(count << 8 | fd), CHECK(!memcmp(block, back, MIB));
    return count;
}

/* Writer i is on CPU i, and its file is made on CPU i % homes. */
static void round_of(int writers, int homes, long least) {
    int fds[4];
    pid_t children[4];
    long all = 0;
    for (int i = 0; i < writers; i++) on_cpu(i % homes), fds[i] = OK(open("/tmp", O_RDWR | O_TMPFILE, 0600));
    for (int i = 0; i < writers; i++) children[i] = CHILD(i, fill(fds[i]));
    for (int i = 0; i < writers; i++) EXITS(children[i], 0);
    for (int i = 0; i < writers; i++) on_cpu(i % homes), all += verify(fds[i]), close(fds[i]);
    printf("%ld MiB\n", all);
    CHECK(all >= least);
}

/* A heap that is filled from another CPU goes through the log, and cannot be refused. */
static void fill_heap(void) {
    int ends[2];
    on_cpu(1), OK(pipe(ends));
    pid_t reader = CHILD(2, for (char *at = private_memory(1000 * MIB);;) at += OK(read(ends[0], at, MIB)));
    close(ends[0]), signal(SIGPIPE, SIG_IGN);
    for (long count = 0; make_block(count), write(ends[1], block, MIB) > 0;) count++;
    DIES(reader, SIGKILL);
}

int main(int argc, char **argv) {
    find_cpus();
    round_of(4, 4, atol(argv[1])), round_of(4, 1, atol(argv[1]));
    fill_heap();
    puts("ok");
}
