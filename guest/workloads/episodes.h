/* The things that a process does in the customer's day. Each episode checks its own answers, and
 * gives the number of state changes that it made. */
#include "../rookery.h"

enum { FOLDERS = 256, REGION = 2 * PAGE };

/* A lane is a thread with its share of the day. */
struct lane {
    double share;
    int cpu;                       /* or -1, to be left to the balancer */
    uint64_t *_Atomic *mailbox;    /* shared with a lane on another kernel, if the process is wide */
    int root;
    int64_t due;                   /* of the calls now being made; 0 when running flat out */
    uint64_t one_in;               /* how many calls there are for each that is timed */
};

static const char *program;

#define CALL(name, call) OK(TIMED(name, lane->one_in, lane->due, call))
#define RARE_CALL(name, call) OK(TIMED(name, lane->one_in / 16 + 1, lane->due, call))

/* At times a lane leaves its region for its neighbour to unmap, and takes the one left before. */
static int memory_episode(struct lane *lane) {
    uint64_t *p = CALL("mmap", mmap(NULL, REGION, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    int trades = lane->mailbox && draw() % 8 == 0;
    CHECK_EQ(*(volatile uint64_t *)p, 0);
    *p = (uint64_t)p ^ seed;
    if (trades && !(p = atomic_exchange(lane->mailbox, p))) return 1;
    CALL(trades ? "mprotect traded" : "mprotect", mprotect(p, REGION, PROT_READ));
    CHECK_EQ(*p, (uint64_t)p ^ seed);
    CALL(trades ? "munmap traded" : "munmap", munmap(p, REGION));
    return 3;
}

static int capability_episode(struct lane *lane) {
    uint64_t got;
    int fd = CALL(lane->mailbox ? "derive wide" : "derive", cap_derive(lane->root, CAP_READ));
    CHECK(pread(fd, &got, sizeof got, 0) == sizeof got && got == seed);
    CALL(lane->mailbox ? "revoke wide" : "revoke", cap_revoke(lane->root));
    CHECK_ERR(pread(fd, &got, sizeof got, 0), EKEYREVOKED);
    CALL(lane->mailbox ? "close wide" : "close", close(fd));
    return 3;
}

/* All processes share the folders. */
static int file_episode(struct lane *lane) {
    char from[64], to[64];
    uint64_t name = draw();
    int folder = draw() % FOLDERS;
    sprintf(from, "%d/%lx.new", folder, name);
    sprintf(to, "%d/%lx", folder, name);
    OK(close(RARE_CALL("create", open(from, O_WRONLY | O_CREAT | O_EXCL, 0600))));
    RARE_CALL("rename", rename(from, to));
    RARE_CALL("unlink", unlink(to));
    return 4;
}

/* The wait includes the child's exec and exit. */
static int process_episode(struct lane *lane) {
    char code[8];
    int status, want = draw() % 100;
    sprintf(code, "%d", want);
    pid_t pid = RARE_CALL("fork", fork() ?: (execl(program, program, code, NULL), FAIL("exec: %m"), 0));
    RARE_CALL("exec, exit, wait", waitpid(pid, &status, 0));
    CHECK_EQ(status, want << 8);
    return 4;
}
