// Each case has the chip keep records, or pages, for a guest that holds little itself.
#include "../../guest/base.h"

#include <sys/resource.h>

#define MIB (1L << 20)
static char block[MIB];

static int create(const char *path) { return OK(open(path, O_RDWR | O_CREAT | O_TRUNC, 0700)); }

static void fill(int fd, long mib) {
    while (mib-- > 0) CHECK_EQ(write(fd, block, MIB), MIB);
}

// One load through an executable mapping of a stored file.
static void program(void) {
    int fd = create("/tmp/program");
    memset(block, 7, MIB);
    fill(fd, 500);
    volatile char *code = mmap(NULL, 500 * MIB, PROT_READ | PROT_EXEC, MAP_PRIVATE, fd, 0);
    CHECK_EQ(code[MIB], 7);
}

// Many open directories that have each been read a little. One is then read to its end.
static void listings(void) {
    enum { OPEN = 4000 };
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){2 * OPEN, 2 * OPEN}));
    static int fds[OPEN];
    for (int i = 0; i < OPEN; i++) fds[i] = OK(open("/proc/self/fd", O_RDONLY));
    for (int i = 0; i < OPEN; i++) CHECK_EQ(syscall(SYS_getdents64, fds[i], block, 48), 48); // the dots
    long names = 0;
    for (long size; (size = OK(syscall(SYS_getdents64, fds[OPEN - 1], block, 4096))) > 0;) names += size / 24;
    CHECK_EQ(names, OPEN + 3);
}

// A load from each page of a sparse file, away from its home.
static void holes(void) {
    const long size = 3072 * MIB;
    on_cpu(0);
    int fd = create("/tmp/holes");
    OK(ftruncate(fd, size));
    CHECK_EQ(pwrite(fd, "x", 1, 5 * PAGE), 1);
    on_cpu(1);
    char *bytes = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    bytes[7 * PAGE] = 1;
    long sum = 0;
    for (long at = 0; at < size; at += PAGE) sum += ((volatile char *)bytes)[at];
    CHECK_EQ(sum, 'x' + 1);
    on_cpu(0);
    CHECK_EQ(pwrite(fd, "y", 1, 5 * PAGE), 1);
    on_cpu(1);
    CHECK_EQ(bytes[5 * PAGE] + bytes[7 * PAGE], 'y' + 1);
}

// More zeros than memory, in a file of which a little was reserved.
static void zeros(void) {
    int fd = create("/tmp/zeros");
    OK(fallocate(fd, 0, 0, PAGE));
    fill(fd, 300);
}

// More zeros than memory, which are stored through mappings of what was reserved.
static void mapped_zeros(void) {
    on_cpu(0);
    int fd = create("/tmp/zeros");
    for (long at = 0; at < 300 * MIB; at += 20 * MIB) {
        OK(fallocate(fd, 0, at, 20 * MIB));
        OK(munmap(memset(OK(mmap(NULL, 20 * MIB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, at)), 0, 20 * MIB), 20 * MIB));
    }
}

// In a volume of 10 MiB, at the working folder.
static void quota(void) {
    int first = create("1"), second = create("2"), third = create("3");
    OK(fallocate(first, FALLOC_FL_KEEP_SIZE, 0, 4 * MIB));
    OK(fallocate(second, FALLOC_FL_KEEP_SIZE, 0, 4 * MIB));
    CHECK_ERR(fallocate(third, FALLOC_FL_KEEP_SIZE, 0, 4 * MIB), ENOSPC);
    fill(first, 4); // which has been paid for
    OK(ftruncate(second, 0));
    OK(fallocate(third, FALLOC_FL_KEEP_SIZE, 0, 4 * MIB));
    OK(fallocate(third, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, MIB, 3 * MIB));
    OK(fallocate(second, FALLOC_FL_KEEP_SIZE, 0, 4 * MIB));
    OK(unlink("2"));
}

// Each of some processes takes so many MiB and ends at once.
static void brief(long mib, int processes) {
    atomic_int *full = shared_memory(PAGE);
    for (int i = 0; i < processes; i++) CHILD(i, memset(private_memory(mib * MIB), 1, mib * MIB); for (++*full; *full < processes;) continue);
    int status;
    CHECK(wait(&status) > 0);
    if (WIFSIGNALED(status)) *full = processes;
    exit(WIFSIGNALED(status) ? 128 + WTERMSIG(status) : 0);
}

static void spawns(void) {
    puts("ready"), fflush(stdout);
    for (;;) {
        pid_t child = vfork();
        if (child == 0) execl("/proc/self/exe", "records", "nothing", NULL), _exit(1);
        EXITS(child, 0);
    }
}

int main(int argc, char **argv) {
    find_cpus();
    if (!strcmp(argv[1], "nothing")) return 0;
    if (!strcmp(argv[1], "brief") && argc == 4) brief(atol(argv[2]), atoi(argv[3]));
    struct { const char *name; void (*run)(void); } cases[] = {
        {"program", program}, {"listings", listings}, {"holes", holes}, {"zeros", zeros}, {"quota", quota}, {"spawns", spawns},
        {"mapped-zeros", mapped_zeros}};
    for (int i = 0; i < COUNT(cases); i++)
        if (!strcmp(argv[1], cases[i].name)) return cases[i].run(), 0;
    FAIL("no case is named %s", argv[1]);
}
