/* The jobs of promise_test.go. Each argument is a step, and sizes are in KiB. */
#include "../../../guest/base.h"

static struct { long *words, count; } pieces[64];
static int held;

static long *fill(long kib) {
    long *words = private_memory(kib << 10);
    for (long i = 0; i < kib << 7; i += PAGE / 8) words[i] = i + 1;
    return words;
}

/* It stores too, so that the pages follow a move. */
static void check(void) {
    for (int p = 0; p < held; p++)
        for (long i = 0; i < pieces[p].count; i += PAGE / 8) CHECK_EQ(pieces[p].words[i], i + 1), pieces[p].words[i + 1]++;
}

/* A move may be refused, where the hosts have changed. */
static void try_move(int cpu) {
    cpu_set_t set = {0};
    CPU_SET(cpu, &set);
    if (sched_setaffinity(0, sizeof set, &set) != 0) CHECK_EQ(errno, EAGAIN);
}

static void write_file(long kib) {
    static char block[PAGE] = {1};
    int fd = OK(open("/dev/shm", O_TMPFILE | O_WRONLY, 0600));
    for (long at = 0; at < kib << 10; at += PAGE) CHECK_EQ(write(fd, block, PAGE), PAGE);
    close(fd);
}

static void read_at_once(long kib) {
    char *memory = private_memory(kib << 10);
    int fd = OK(open("/dev/zero", O_RDONLY));
    CHECK_EQ(read(fd, memory, kib << 10), kib << 10);
    OK(munmap(memory, kib << 10)), close(fd);
}

static void hog(void) {
    pid_t child = OK(fork());
    while (child == 0) fill(256);
    DIES(child, SIGKILL);
}

/* Six workers compute for a while. It checks whether any of them has been on a CPU from the first that is foreign. */
static void spread(int foreign, int may) {
    for (int i = 0; i < 6; i++)
        if (OK(fork()) == 0) {
            int strayed = 0;
            for (volatile long n = 0; n < 1500000; n++)
                if (n % 100000 == 0) strayed |= sched_getcpu() >= foreign;
            _exit(strayed);
        }
    int any = 0;
    for (int status; wait(&status) > 0;) any |= status != 0;
    CHECK_EQ(any, may);
}

static void say_ok(int) { write(1, "ok\n", 3), _exit(0); }

int main(int argc, char **argv) {
    find_cpus();
    for (int i = 1; i < argc; i++) {
        long n;
        if (sscanf(argv[i], "pin %ld", &n) == 1) AWAIT((try_move(n), sched_getcpu() == n));
        else if (sscanf(argv[i], "move %ld", &n) == 1) try_move(n), check();
        else if (sscanf(argv[i], "sleep %ld", &n) == 1) sleep_ms(n);
        else if (sscanf(argv[i], "take %ld", &n) == 1) pieces[held].words = fill(n), pieces[held++].count = n << 7;
        else if (!strcmp(argv[i], "free")) check(), held--, OK(munmap(pieces[held].words, pieces[held].count * 8));
        else if (sscanf(argv[i], "fork %ld", &n) == 1) EXITS(CHILD(sched_getcpu(), fill(n); sleep_ms(100)), 0);
        else if (sscanf(argv[i], "write %ld", &n) == 1) write_file(n);
        else if (sscanf(argv[i], "read %ld", &n) == 1) read_at_once(n);
        else if (sscanf(argv[i], "stay below %ld", &n) == 1) spread(n, 0);
        else if (sscanf(argv[i], "spread to %ld", &n) == 1) spread(n, 1);
        else if (!strcmp(argv[i], "hog")) hog();
        else if (!strcmp(argv[i], "handle")) signal(SIGINT, say_ok), signal(SIGTERM, say_ok);
        else if (sscanf(argv[i], "post %ld", &n) == 1) OK(mkdir((char[]){'/', 't', 'm', 'p', '/', 'a' + n, 0}, 0700));
        else if (sscanf(argv[i], "await %ld", &n) == 1)
            while (access((char[]){'/', 't', 'm', 'p', '/', 'a' + n, 0}, F_OK) != 0) sleep_ms(500);
        else FAIL("no such step: %s", argv[i]);
    }
    check();
    puts("ok");
}
