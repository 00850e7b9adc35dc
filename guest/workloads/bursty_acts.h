/* What the threads of the bursty day do. Each act checks its answers. */
#include <spawn.h>
#include <sys/eventfd.h>
#include "../rookery.h"

enum { RW = PROT_READ | PROT_WRITE, ANONYMOUS = MAP_PRIVATE | MAP_ANONYMOUS };
enum { SPOOLS = 64, SETTINGS = 256, ARENA = 4 * PAGE, TIME_ONE_IN = 128 };

struct actor {
    long member;
    int wide, pinned, file, events;
    uint64_t secret;           /* the first word of its file */
    char *arena, *table;       /* mappings that last */
    const char *act;           /* the one in progress */
    int64_t due;               /* 0 when flat out */
    struct tally tally;
};

static char program[PATH_MAX];

#define TRY(call) (a->tally.calls++, TIMED(a->act, TIME_ONE_IN, a->due, call))
#define DO(call) ({ __auto_type done_ = TRY(call); if ((long)done_ == -1) FAIL("%s failed: %m", #call); done_; })
#define WORD(address) (*(volatile uint64_t *)(address))

static void fill_fresh(char *address, uint64_t value) {
    CHECK_EQ(WORD(address), 0);
    WORD(address) = value;
}

/* ---- Acts that concern nobody else ---- */

static void use_buffer(struct actor *a) {
    long size = PAGE << draw() % 7;
    char *p = DO(mmap(NULL, size, RW, ANONYMOUS, -1, 0));
    fill_fresh(p, a->secret);
    fill_fresh(p + size - 8, size);
    CHECK_EQ(WORD(p), a->secret);
    DO(munmap(p, size));
}

static void use_stack(struct actor *a) {
    char *p = DO(mmap(NULL, 17 * PAGE, PROT_NONE, ANONYMOUS | MAP_STACK, -1, 0));
    DO(mprotect(p + PAGE, 16 * PAGE, RW));
    fill_fresh(p + 16 * PAGE, a->secret);
    DO(munmap(p, 17 * PAGE));
}

static void grow_buffer(struct actor *a) {
    long size = PAGE * (1 + draw() % 4);
    char *p = DO(mmap(NULL, size, RW, ANONYMOUS, -1, 0));
    fill_fresh(p, a->secret);
    p = DO(mremap(p, size, 4 * size, MREMAP_MAYMOVE));
    CHECK_EQ(WORD(p), a->secret);
    fill_fresh(p + size, size);
    DO(munmap(p, 4 * size));
}

static void trim_arena(struct actor *a) {
    fill_fresh(a->arena + draw() % ARENA / 8 * 8, a->secret);
    DO(madvise(a->arena, ARENA, MADV_DONTNEED));
}

static void patch_table(struct actor *a) {
    uint64_t version = WORD(a->table) + 1;
    DO(mprotect(a->table, PAGE, RW));
    WORD(a->table) = version;
    DO(mprotect(a->table, PAGE, PROT_READ));
    CHECK_EQ(WORD(a->table), version);
}

static void derive_chain(struct actor *a) {
    uint64_t got;
    int child = DO(cap_derive(a->file, CAP_READ | CAP_DERIVE)), grandchild = DO(cap_derive(child, CAP_READ));
    CHECK(DO(read(grandchild, &got, sizeof got)) == sizeof got && got == a->secret);
    DO(cap_revoke(child));
    CHECK_ERR(TRY(read(grandchild, &got, sizeof got)), EKEYREVOKED);
    DO(close(grandchild));
    DO(close(child));
}

static void map_view(struct actor *a) {
    int view = DO(cap_derive(a->file, CAP_READ | CAP_MAP));
    char *p = DO(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, view, 0));
    DO(close(view));
    CHECK_EQ(WORD(p), a->secret);
    DO(munmap(p, PAGE));
}

static void duplicate(struct actor *a) {
    int copy = DO(fcntl(a->file, F_DUPFD_CLOEXEC, 0));
    CHECK_EQ(DO(fcntl(copy, F_GETFD)), FD_CLOEXEC);
    DO(close(copy));
}

static void use_own_pipe(struct actor *a) {
    int ends[2];
    uint64_t sent = draw(), got;
    DO(pipe2(ends, O_CLOEXEC));
    CHECK_EQ(DO(write(ends[1], &sent, sizeof sent)), sizeof sent);
    CHECK(DO(read(ends[0], &got, sizeof got)) == sizeof got && got == sent);
    DO(close(ends[0]));
    DO(close(ends[1]));
}

static void count_events(struct actor *a) {
    eventfd_t sent = 1 + draw() % 1000, got;
    DO(eventfd_write(a->events, sent));
    DO(eventfd_read(a->events, &got));
    CHECK_EQ(got, sent);
}

static void keep_record(struct actor *a) {
    uint64_t record[8] = {draw(), [7] = draw()}, got[8];
    off_t at = sizeof record * (1 + draw() % 63);
    CHECK_EQ(DO(pwrite(a->file, record, sizeof record, at)), sizeof record);
    CHECK(DO(pread(a->file, got, sizeof got, at)) == sizeof got && !memcmp(got, record, sizeof got));
}

/* ---- Acts that involve other processes, files or cores ---- */

static void ask_by_pipe(struct actor *a) {
    struct message m = {QUESTION, a->member, draw()};
    uint64_t got;
    CHECK_EQ(DO(write(team.requests[1], &m, sizeof m)), sizeof m);
    CHECK(DO(read(team.replies[a->member][0], &got, sizeof got)) == sizeof got && got == answer_to(m.value));
}

static void ask_by_signal(struct actor *a) {
    sigset_t reply;
    siginfo_t info;
    sigemptyset(&reply), sigaddset(&reply, SIGUSR1);
    DO(sigqueue(team.server, SIGRTMIN, (union sigval){.sival_int = a->member}));
    CHECK_EQ(DO(TEMP_FAILURE_RETRY(sigwaitinfo(&reply, &info))), SIGUSR1);
    CHECK_EQ(info.si_pid, team.server);
}

static void deposit(struct actor *a) {
    CHECK_EQ(TRY(pthread_mutex_lock(&team.board->lock)), 0);
    CHECK_EQ(team.board->seal, answer_to(team.board->deposits));
    team.board->seal = answer_to(++team.board->deposits);
    CHECK_EQ(TRY(pthread_mutex_unlock(&team.board->lock)), 0);
    a->tally.deposits++;
}

static void lend(struct actor *a) {
    struct loan l = {a->member};
    struct cmsghdr *rights = prepare_loan(&l);
    int lent = DO(cap_derive(a->file, CAP_READ));
    uint64_t got;
    *rights = (struct cmsghdr){.cmsg_len = CMSG_LEN(sizeof lent), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    memcpy(CMSG_DATA(rights), &lent, sizeof lent);
    CHECK_EQ(DO(sendmsg(team.loans[1], &l.header, 0)), sizeof l.member);
    DO(close(lent));
    CHECK(DO(read(team.replies[a->member][0], &got, sizeof got)) == sizeof got && got == a->secret);
    DO(cap_revoke(a->file));
}

/* A file is written in one directory and delivered to another, as mail is. All processes share both. */
static void spool_file(struct actor *a) {
    char draft[64], delivered[64];
    uint64_t name = draw();
    struct stat st;
    sprintf(draft, "tmp.%lu/%lx", name % SPOOLS, name);
    sprintf(delivered, "new.%lu/%lx", name % SPOOLS, name);
    int fd = DO(open(draft, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    CHECK_EQ(DO(write(fd, &name, sizeof name)), sizeof name);
    DO(close(fd));
    DO(rename(draft, delivered));
    DO(stat(delivered, &st));
    CHECK_EQ(st.st_size, sizeof name);
    DO(unlink(delivered));
}

static void read_setting(struct actor *a) {
    char path[32];
    uint64_t number = draw() % SETTINGS, got[2];
    sprintf(path, "etc/%lu", number);
    int fd = DO(open(path, O_RDONLY | O_CLOEXEC));
    CHECK(DO(read(fd, got, sizeof got)) == sizeof *got && *got == hash(-3, number));
    DO(close(fd));
}

static void append_to_log(struct actor *a) {
    uint64_t line[2] = {draw()};
    line[1] = answer_to(line[0]);
    CHECK_EQ(DO(write(team.log, line, sizeof line)), sizeof line);
    a->tally.log_lines++;
}

static pid_t start_helper(int threaded, char **args) {
    pid_t pid;
    if (threaded) return (errno = posix_spawn(&pid, program, NULL, NULL, args, environ)) ? -1 : pid;
    if ((pid = fork()) == 0) OK(execv(program, args));
    return pid;
}

static void run_helper(struct actor *a) {
    char code[8];
    int want = 2 + draw() % 100, status;
    sprintf(code, "%d", want);
    pid_t pid = DO(start_helper(a->wide, (char *[]){program, code, NULL}));
    CHECK_EQ(DO(waitpid(pid, &status, 0)), pid);
    CHECK(WIFEXITED(status) && WEXITSTATUS(status) == want);
}

/* A pinned thread stays where it has gone. Another may then run anywhere again. */
static void change_core(struct actor *a) {
    int cpu = draw() % cpus;
    TRY((on_cpu(cpu), 0));
    CHECK_EQ(DO(sched_getcpu()), cpu_ids[cpu]);
    TRY((a->pinned ? on_cpu(cpu) : on_any_cpu(), 0));
}

static const struct act {
    const char *name;
    void (*run)(struct actor *);
    int calls, shared;
    double weight; /* among the shared acts or the others, before the seed has its say */
} acts[] = {
    {"buffer", use_buffer, 2, 0, 22},  {"stack", use_stack, 3, 0, 10},    {"grow", grow_buffer, 3, 0, 6},
    {"trim", trim_arena, 1, 0, 8},     {"patch", patch_table, 2, 0, 10},  {"derive", derive_chain, 7, 0, 14},
    {"view", map_view, 4, 0, 6},       {"dup", duplicate, 3, 0, 8},       {"own-pipe", use_own_pipe, 5, 0, 4},
    {"event", count_events, 2, 0, 6},  {"record", keep_record, 2, 0, 6},
    {"pipe", ask_by_pipe, 2, 1, 20},   {"signal", ask_by_signal, 2, 1, 10}, {"deposit", deposit, 2, 1, 12},
    {"lend", lend, 5, 1, 10},          {"spool", spool_file, 6, 1, 10},     {"setting", read_setting, 3, 1, 16},
    {"log", append_to_log, 1, 1, 10},  {"helper", run_helper, 2, 1, 4},     {"move", change_core, 3, 1, 8},
};
