/* commands kept|shared|visiting [ABOUT]: leaves up to 80 small processes, each with a command of 5 MB. Those that are kept have run it
 * themselves, and given up its pages. Those that are shared have then forked.
 * Those that are visiting have it from their parent, and make a call on another kernel. With ABOUT it must make just about so many. */
#include "../../guest/base.h"

#include <sys/prctl.h>
#include <sys/resource.h>

static char word[65536], program[PATH_MAX];
static int about;

static void exec_long(char *role) {
    char *words[80] = {program, role};
    for (int i = 2; i < COUNT(words) - 1; i++) words[i] = memset(word, 'x', sizeof word - 1);
    OK(setrlimit(RLIMIT_STACK, &(struct rlimit){64 << 20, 64 << 20}));
    OK(execv(program, words));
}

static void rest(void) {
    syscall(SYS_close_range, 0, ~0U, 0);
    for (;;) pause();
}

static void keep(void) { exec_long("forget"); }

static void share(void) { exec_long("share"); }

static void visit(void) { on_cpu(1), syscall(SYS_faccessat, AT_FDCWD, "none", 0), rest(); }

/* Starts one child after another, until one is refused or killed. */
static void breed(void (*run)(void)) {
    pid_t children[80];
    int count = 0;
    while (count < COUNT(children) && waitpid(-1, NULL, WNOHANG) <= 0) {
        int ends[2];
        OK(pipe(ends));
        pid_t child = fork();
        if (child == 0) run();
        if (child < 0) break;
        children[count++] = child;
        close(ends[1]), syscall(SYS_read, ends[0], word, 1), close(ends[0]);
    }
    if (about && abs(count - about) <= 1) puts("ok");
    else printf("it made %d processes\n", count);
    while (count > 0) kill(children[--count], SIGKILL);
}

int main(int argc, char **argv) {
    about = argc == 3 ? atoi(argv[2]) : 0;
    find_cpus();
    CHECK(realpath(argv[0], program));
    if (strcmp(argv[1], "kept") == 0) breed(keep);
    if (strcmp(argv[1], "shared") == 0) breed(share);
    if (strcmp(argv[1], "visiting") == 0) exec_long("breed");
    if (strcmp(argv[1], "breed") == 0) on_cpu(0), breed(visit);
    int shares = strcmp(argv[1], "share") == 0;
    if (!shares && strcmp(argv[1], "forget") != 0) return 0;
    madvise((char *)((long)argv[3] & -PAGE), 75 * sizeof word, MADV_DONTNEED);
    if (shares && fork() == 0) prctl(PR_SET_PDEATHSIG, SIGKILL);
    rest();
}
