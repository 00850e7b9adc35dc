/* throngs WHAT N: makes many threads or processes. */
#include "../../../guest/base.h"

#include <sys/resource.h>

static atomic_int started;

static int rest(void *unused) {
    for (;;) syscall(SYS_ppoll, 0, 0, 0, 0);
    return 0;
}

static int jostle(void *unused) {
    for (started++;;) syscall(SYS_sched_yield);
    return 0;
}

static int spawn(int (*run)(void *)) {
    static char stacks[1 << 15][256] __attribute__((aligned(16)));
    static int made;
    CHECK(++made < COUNT(stacks));
    return clone(run, stacks[made], CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD, NULL);
}

static void fork_once(void) {
    int status, child = OK(fork());
    if (child == 0) _exit(0);
    CHECK(waitpid(child, &status, 0) == child && status == 0);
}

/* So many threads want the core, and one more forks. */
static void busy(long count) {
    for (int i = 0; i < count; i++) OK(spawn(jostle));
    while (started < count) sched_yield();
    fork_once();
}

/* It gets so many sleeping threads and is then refused. It stays until another job has forked beside it. */
static void leak(long most) {
    long threads = 1;
    while (spawn(rest) > 0) threads++;
    CHECK_EQ(errno, EAGAIN), CHECK_EQ(threads, most);
    OK(mkdir("/tmp/leaked", 0777));
    while (access("/tmp/forked", F_OK)) sleep_ms(50);
}

static void beside(long unused) {
    while (access("/tmp/leaked", F_OK)) sleep_ms(50);
    fork_once();
    OK(mkdir("/tmp/forked", 0777));
}

/* Threads crowd every CPU. They are refused once the chip has so many, long before any kernel has. */
static void bomb(long most) {
    int ends[2];
    long counts[2];
    OK(pipe(ends));
    int child = OK(fork());
    on_cpu(child == 0);
    long threads = 1;
    while (spawn(jostle) > 0)
        if (++threads > 1024 && threads % 16 == 0) sleep_ms(5);
    CHECK_EQ(errno, EAGAIN);
    OK(write(ends[1], &threads, sizeof threads));
    if (child == 0) rest(NULL);
    for (int i = 0; i < 2; i++) OK(read(ends[0], &counts[i], sizeof *counts));
    OK(kill(child, SIGKILL)), OK(wait(NULL));
    CHECK(counts[0] + counts[1] >= most && counts[0] < most && counts[1] < most);
}

/* So many children at once have copies of a large table of descriptors. */
static void tables(long count) {
    int ends[2];
    OK(pipe(ends));
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){10000, 10000}));
    OK(dup2(1, 9999));
    for (int i = 0; i < count; i++)
        if (OK(fork()) == 0) _exit(close(ends[1]) || read(ends[0], &(char){0}, 1));
    OK(close(ends[1]));
    while (wait(NULL) > 0) {}
}

int main(int argc, char **argv) {
    static const struct { const char *name; void (*make)(long); } ways[] = {
        {"busy", busy}, {"leak", leak}, {"beside", beside}, {"bomb", bomb}, {"tables", tables},
    };
    find_cpus(), on_cpu(0);
    for (int i = 0; i < COUNT(ways); i++)
        if (argc == 3 && !strcmp(argv[1], ways[i].name)) return ways[i].make(atol(argv[2])), puts("ok"), 0;
    FAIL("usage: throngs WHAT N");
}
