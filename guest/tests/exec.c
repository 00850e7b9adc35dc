/* exec: what it passes on, what it resets, and how it fails. */
#include "check.h"

#include <elf.h>
#include <sys/auxv.h>
#include <sys/resource.h>

static void write_file(const char *path, const void *data, size_t size, mode_t mode) {
    int fd = OK(open(path, O_WRONLY | O_CREAT | O_TRUNC, mode));
    CHECK_EQ(write(fd, data, size), size);
    OK(close(fd));
}

static void write_script(const char *path, const char *interpreter, const char *argument) {
    char *text;
    int size = OK(asprintf(&text, "#!%s %s\nignored\n", interpreter, argument));
    write_file(path, text, size, 0700);
}

/* Gives a private copy of this program's bytes. */
static Elf64_Ehdr *own_bytes(size_t *size) {
    int fd = OK(open(self, O_RDONLY));
    *size = OK(lseek(fd, 0, SEEK_END));
    return OK(mmap(NULL, *size, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0));
}

#define run(path) execl(path, path, "leave", "7", NULL)

HELPER(leave) { return atoi(argv[1]); }

HELPER(arguments) {
    CHECK_EQ(argc, 4);
    CHECK_STR(argv[1], "");
    CHECK_STR(argv[2], "two words");
    CHECK_EQ(strlen(argv[3]), 100000);
    CHECK_STR(environ[0], "ONLY=this");
    CHECK(!environ[1]);
    CHECK_EQ(getauxval(AT_PAGESZ), PAGE);
    CHECK_STR((char *)getauxval(AT_EXECFN), self);
    CHECK(getauxval(AT_RANDOM) && getauxval(AT_PHDR) && getauxval(AT_ENTRY));
    return 0;
}

CASE(arguments_and_environment) {
    char *big = memset(private_memory(100001), 'x', 100000);
    EXITS(CHILD(1, OK(execle(self, "any name", "arguments", "", "two words", big, NULL, (char *[]){"ONLY=this", NULL}))), 0);
}

HELPER(inherited) {
    struct sigaction action;
    sigset_t set;
    stack_t stack;
    char text[8] = "";
    CHECK_EQ(getpid(), atoi(argv[1]));
    CHECK_EQ(read(20, text, 7), 2);
    CHECK_STR(text, "bc");
    CHECK_ERR(fcntl(21, F_GETFD), EBADF);
    OK(access("file", F_OK));
    CHECK(OK(sigaction(SIGUSR1, NULL, &action)) == 0 && action.sa_handler == SIG_DFL);
    CHECK(OK(sigaction(SIGUSR2, NULL, &action)) == 0 && action.sa_handler == SIG_IGN);
    CHECK(OK(sigpending(&set)) == 0 && sigismember(&set, SIGTERM));
    CHECK(OK(sigaltstack(NULL, &stack)) == 0 && stack.ss_flags == SS_DISABLE);
    CHECK(alarm(0) > 0);
    EXITS(atoi(argv[2]), 6);
    return 0;
}

static void exec_with_heirlooms(void) {
    char pid[16], child[16];
    sigset_t set;
    int fd = OK(open("file", O_RDONLY));
    OK(lseek(fd, 1, SEEK_SET));
    OK(dup2(fd, 20));
    OK(dup3(fd, 21, O_CLOEXEC));
    signal(SIGUSR1, exit);
    signal(SIGUSR2, SIG_IGN);
    sigemptyset(&set);
    sigaddset(&set, SIGTERM);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    OK(kill(getpid(), SIGTERM));
    OK(sigaltstack(&(stack_t){.ss_sp = private_memory(16 * PAGE), .ss_size = 16 * PAGE}, NULL));
    alarm(1000);
    sprintf(pid, "%d", getpid());
    sprintf(child, "%d", CHILD(2, _exit(6)));
    exec_helper("inherited", pid, child);
}

CASE(what_survives) {
    write_file("file", "abc", 3, 0600);
    EXITS(CHILD(1, exec_with_heirlooms()), 0);
}

HELPER(again) {
    char next[16];
    if (atoi(argv[1]) == 0) return 9;
    sprintf(next, "%d", atoi(argv[1]) - 1);
    exec_helper("again", next);
}

/* Unpinned, so that each exec may place the process anew. */
CASE(chain_of_execs) {
    pid_t pid = OK(fork());
    if (pid == 0) exec_helper("again", "30");
    EXITS(pid, 9);
}

static void *sleep_forever(void *cpu) {
    on_cpu((long)cpu);
    for (;;) pause();
    return NULL;
}

HELPER(alone) {
    CHECK(getpid() == atoi(argv[1]) && gettid() == getpid());
    return 8;
}

static void *exec_from_thread(void *cpu) {
    char pid[16];
    on_cpu((long)cpu);
    sprintf(pid, "%d", getpid());
    exec_helper("alone", pid);
}

CASE(exec_by_a_second_thread_ends_the_others) {
    EXITS(CHILD(1, start_thread(sleep_forever, 2); start_thread(exec_from_thread, 3); pause()), 8);
}

HELPER(script) {
    CHECK_STR(argv[1], "./script");
    CHECK_STR(argv[argc - 2], "leave");
    return argc;
}

CASE(script_and_script_of_a_script) {
    OK(symlink(self, "interpreter"));
    write_script("script", "./interpreter", "script");
    write_script("outer", "./script", "");
    EXITS(CHILD(1, OK(run("./script"))), 4);
    EXITS(CHILD(2, OK(run("./outer"))), 5);
}

CASE(program_written_on_one_cpu_runs_on_another) {
    size_t size;
    void *bytes = own_bytes(&size);
    on_cpu(1);
    write_file("copy", bytes, size, 0700);
    EXITS(CHILD(2, OK(run("./copy"))), 7);
    int fd = OK(open("copy", O_RDONLY | O_CLOEXEC));
    OK(unlink("copy"));
    EXITS(CHILD(3, OK(fexecve(fd, (char *[]){self, "leave", "5", NULL}, environ))), 5);
}

CASE(failure_leaves_the_caller_running) {
    write_file("plain", "text\n", 5, 0600);
    write_file("text", "text\n", 5, 0700);
    write_file("empty", "", 0, 0700);
    write_script("lost", "/no/such/interpreter", "");
    write_script("loop", "./loop", "");
    on_cpu(1);
    CHECK_ERR(run("./missing"), ENOENT);
    CHECK_ERR(run("./plain"), EACCES);
    CHECK_ERR(run("."), EACCES);
    CHECK_ERR(run("./plain/x"), ENOTDIR);
    CHECK_ERR(run("./text"), ENOEXEC);
    CHECK_ERR(run("./empty"), ENOEXEC);
    CHECK_ERR(run("./lost"), ENOENT);
    CHECK_ERR(run("./loop"), ELOOP);
    CHECK_ERR(syscall(SYS_execve, self, 16, NULL), EFAULT);
    CHECK_ERR(execl(self, self, memset(private_memory(16 << 20), 'x', (16 << 20) - 1), NULL), E2BIG);
}

CASE(foreign_or_cut_off_elf_is_refused) {
    size_t size;
    Elf64_Ehdr *header = own_bytes(&size);
    write_file("short", header, 70, 0700);
    CHECK(run("./short") == -1 && (errno == ENOEXEC || errno == EIO));
    header->e_machine = EM_VAX;
    write_file("foreign", header, size, 0700);
    CHECK_ERR(run("./foreign"), ENOEXEC);
}

/* A damaged program may fail to start, crash, hang or even work. The machine must not care. */
CASE(corrupt_elf_harms_only_itself) {
    static const uint64_t values[] = {0, 1, 0xfff, 1UL << 31, 1UL << 38, 1UL << 47, 1UL << 63, -4096UL, -1UL};
    size_t size;
    srandom(1);
    for (int round = 0; round < 100; round++) {
        Elf64_Ehdr *header = own_bytes(&size);
        long words = (header->e_phoff + header->e_phnum * sizeof(Elf64_Phdr)) / 8;
        ((uint64_t *)header)[2 + random() % (words - 2)] = values[random() % COUNT(values)];
        write_file("corrupt", header, size, 0700);
        OK(munmap(header, size));
        wait_status(CHILD(round, close(2); alarm(2); run("./corrupt")));
        OK(unlink("corrupt"));
    }
    EXITS(CHILD(1, OK(run(self))), 7);
}

HELPER(idle) { return pause(); }

/* The exec closes a pipe that is elsewhere, and so takes a while. The signal comes before that, or during it. */
CASE(stop_during_exec_is_kept) {
    on_cpu(0);
    for (int round = 0; round < 8; round++) {
        int ends[2], status;
        char byte;
        OK(pipe2(ends, O_CLOEXEC));
        pid_t pid = CHILD(1 + round / 2, if (round % 2) CHECK_EQ(write(ends[1], "x", 1), 1); exec_helper("idle"));
        OK(close(ends[1]));
        CHECK_EQ(read(ends[0], &byte, 1), round % 2);
        OK(kill(pid, SIGSTOP));
        CHECK_EQ(waitpid(pid, &status, WUNTRACED), pid);
        CHECK(WIFSTOPPED(status));
        sleep_ms(20);
        OK(kill(pid, SIGCONT));
        CHECK_EQ(waitpid(pid, &status, WCONTINUED), pid); /* so it was still stopped */
        OK(kill(pid, SIGKILL));
        DIES(pid, SIGKILL);
    }
}

HELPER(count_arguments) { return argc != atoi(argv[1]); }

/* Returns the wait status of an exec, or of an exit with its error, given so many arguments of 100 kB under a limit on the stack. */
static int exec_under(rlim_t stack, int count) {
    static char word[100000], number[16], *list[100] = {self, "count_arguments", number};
    return wait_status(CHILD(1, {
        struct rlimit limit;
        OK(getrlimit(RLIMIT_STACK, &limit));
        OK(setrlimit(RLIMIT_STACK, &(struct rlimit){stack, limit.rlim_max}));
        memset(word, 'x', sizeof word - 1), sprintf(number, "%d", count + 2);
        for (int i = 0; i < count; i++) list[3 + i] = word;
        execve(self, list, (char *[]){NULL});
        _exit(errno);
    }));
}

CASE(room_for_arguments_follows_the_limit_on_the_stack) {
    struct rlimit limit;
    CHECK_EQ(exec_under(256 << 10, 1), 0);
    CHECK_EQ(exec_under(256 << 10, 2), E2BIG << 8);
    CHECK_EQ(exec_under(8 << 20, 21), E2BIG << 8);
    OK(getrlimit(RLIMIT_STACK, &limit));
    if (limit.rlim_max < 64 << 20) return;
    CHECK_EQ(exec_under(64 << 20, 62), 0);
    CHECK_EQ(exec_under(64 << 20, 63), E2BIG << 8);
}
