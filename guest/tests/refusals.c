/* Calls that fail, and what they have done by then. */
#include "check.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

CASE(protect_changes_what_lies_before_a_mapping_that_refuses) {
    int fd = OK(open("file", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(fd, PAGE));
    fd = OK(open("file", O_RDONLY));
    for (int cpu = 0; cpu < 2; cpu++) {
        on_cpu(0);
        char *p = mmap(NULL, 3 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        CHECK(mmap(p + PAGE, PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, fd, 0) == p + PAGE);
        on_cpu(cpu);
        CHECK_ERR(mprotect(p, 3 * PAGE, PROT_READ | PROT_WRITE), EACCES);
        int ends[2];
        OK(pipe(ends));
        CHECK_EQ(write(ends[1], p, 1), 1);
        CHECK_EQ(read(ends[0], p, 1), 1);
        CHECK_ERR(write(ends[1], p + 2 * PAGE, 1), EFAULT);
    }
}

static int install(struct sock_filter *program, int length) {
    return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){length, program});
}

CASE(filter_may_load_only_what_it_has_stored) {
    OK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    struct sock_filter program[] = {
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 5, 1, 0),
        BPF_STMT(BPF_ST, 3),
        BPF_STMT(BPF_LD | BPF_MEM, 3),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    CHECK_ERR(install(program + 2, 2), EINVAL);
    CHECK_ERR(install(program, 4), EINVAL);
    OK(install(program + 1, 3));
}

/* getppid fails with an error that is worked out from its first two arguments. */
static void expect_of_filter(struct sock_filter step, uint32_t a, uint32_t x, uint32_t result) {
    struct sock_filter program[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getppid, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 24),
        BPF_STMT(BPF_ST, 15),
        BPF_STMT(BPF_LDX | BPF_MEM, 15),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 16),
        step,
        BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, 1),
        BPF_STMT(BPF_ALU | BPF_AND | BPF_K, 0x7ff),
        BPF_STMT(BPF_ALU | BPF_OR | BPF_K, SECCOMP_RET_ERRNO | 0x800),
        BPF_STMT(BPF_RET | BPF_A, 0),
    };
    EXITS(CHILD(0, OK(install(program, COUNT(program))); syscall(SYS_getppid, a, x); CHECK_EQ(errno, 0x800 | ((result + 1) & 0x7ff))), 0);
}

CASE(filter_computes_as_on_linux) {
    OK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    const uint32_t a = 100, xs[] = {3, 100, 130};
    for (int i = 0; i < COUNT(xs); i++) {
        const uint32_t x = xs[i], results[][2] = {
            {BPF_ADD, a + x}, {BPF_SUB, a - x}, {BPF_MUL, a * x}, {BPF_DIV, a / x}, {BPF_XOR, a ^ x}, {BPF_LSH, a << x % 32}, {BPF_RSH, a >> x % 32},
        }, tests[][2] = {{BPF_JEQ, a == x}, {BPF_JGT, a > x}, {BPF_JGE, a >= x}, {BPF_JSET, (a & x) != 0}};
        for (int j = 0; j < COUNT(results); j++) expect_of_filter((struct sock_filter)BPF_STMT(BPF_ALU | BPF_X | results[j][0], 0), a, x, results[j][1]);
        for (int j = 0; j < 2 * COUNT(tests); j++)
            expect_of_filter((struct sock_filter)BPF_JUMP(BPF_JMP | BPF_X | tests[j / 2][0], 0, j % 2, 1 - j % 2), a, x, a - ((int)tests[j / 2][1] == j % 2));
    }
}

CASE(seek_of_a_file_of_events_gives_zero) {
    sigset_t set = block(SIGUSR1);
    int files[] = {OK(eventfd(1, 0)), OK(epoll_create1(0)), OK(timerfd_create(CLOCK_MONOTONIC, 0)), OK(signalfd(-1, &set, 0)), OK(inotify_init1(0))};
    on_cpu(1);
    for (int i = 0; i < COUNT(files); i++) {
        for (int whence = SEEK_SET; whence <= SEEK_HOLE; whence++) CHECK_EQ(lseek(files[i], 5, whence), 0);
        CHECK_ERR(pread(files[i], &set, sizeof set, 0), ESPIPE);
    }
}

CASE(sendfile_fills_any_pipe_and_no_counter) {
    int file = OK(memfd_create("file", 0)), ends[2], pair[2];
    char got[32] = "";
    OK(pwrite(file, "12345678", 8, 0));
    OK(pipe(ends));
    on_cpu(1);
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    CHECK_ERR(sendfile(OK(eventfd(0, 0)), file, NULL, 8), EINVAL);
    CHECK_EQ(sendfile(ends[1], pair[0], NULL, 0), 0);
    OK(write(pair[1], "abcde", 5));
    CHECK_ERR(sendfile(file, pair[0], NULL, 3), EINVAL);
    CHECK_EQ(sendfile(ends[1], pair[0], NULL, 3), 3);
    OK(fcntl(ends[1], F_SETFL, O_APPEND));
    CHECK_EQ(sendfile(ends[1], file, NULL, 99), 8);
    CHECK_EQ(sendfile(ends[1], pair[0], NULL, 99), 2);
    OK(read(ends[0], got, sizeof got));
    CHECK_STR(got, "abc12345678de");
}
