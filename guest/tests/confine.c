/* What a program can bind itself to: openat2, seccomp, restartable sequences and policies of memory. */
#include "check.h"

#include <linux/filter.h>
#include <linux/mempolicy.h>
#include <linux/openat2.h>
#include <linux/rseq.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>

static int open_how(int dir, const char *path, long flags, long resolve) {
    return syscall(SYS_openat2, dir, path, &(struct open_how){flags, flags & O_CREAT ? 0600 : 0, resolve}, sizeof(struct open_how));
}

CASE(openat2_confines_a_walk) {
    OK(mkdir("top", 0700)), OK(mkdir("top/sub", 0700)), OK(symlink("/sub", "top/absolute")), OK(symlink("../..", "top/sub/up"));
    int top = OK(open("top", O_PATH));
    OK(open_how(top, "sub/./file", O_CREAT, RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV));
    const char *escapes[] = {"..", "/sub", "absolute/file", "sub/up/sub/file", "./sub/../../sub"};
    for (int i = 0; i < COUNT(escapes); i++) {
        int fd;
        while ((fd = open_how(top, escapes[i], 0, RESOLVE_BENEATH)) < 0 && errno == EAGAIN) {} /* any rename on a host causes that */
        CHECK(fd < 0 && errno == EXDEV);
        while ((fd = open_how(top, escapes[i], 0, RESOLVE_IN_ROOT)) < 0) CHECK_EQ(errno, EAGAIN);
    }
    CHECK_ERR(open_how(top, "sub/up", 0, RESOLVE_NO_SYMLINKS), ELOOP);
    OK(open_how(top, "sub/up", O_PATH | O_NOFOLLOW, RESOLVE_NO_SYMLINKS));
    CHECK_ERR(open_how(top, "/proc/self/cwd", 0, RESOLVE_NO_MAGICLINKS), ELOOP);
    OK(open_how(top, "/proc/self/status", 0, RESOLVE_NO_MAGICLINKS));
    CHECK_ERR(open_how(top, "/proc", 0, RESOLVE_NO_XDEV), EXDEV);
    CHECK_ERR(open_how(top, ".", 0, RESOLVE_BENEATH | RESOLVE_IN_ROOT), EINVAL);
    CHECK_ERR(open_how(top, ".", O_PATH | O_RDWR, 0), EINVAL);
    CHECK_ERR(syscall(SYS_openat2, top, ".", (long[4]){[3] = 1}, 32), E2BIG);
}

/* Has a filter return the verdict for close(fd), which has a quick path. */
static long judge_close(int fd, unsigned verdict, int flags) {
    struct sock_filter code[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),  BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_close, 0, 4),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 16), BPF_STMT(BPF_ALU | BPF_NEG, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, -fd, 0, 1),
        BPF_STMT(BPF_RET, verdict),             BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    OK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &(struct sock_fprog){COUNT(code), code});
}

static siginfo_t trapped;
static void note_trap(int signal, siginfo_t *info, void *context) { (void)signal, (void)context, trapped = *info; }
HELPER(closes) { return close(1) ? errno : 0; }

/* The instruction is jumped over. */
static int is_admitted(unsigned short op, unsigned k) {
    const struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
    struct sock_filter code[] = {BPF_STMT(BPF_ST, 4), BPF_STMT(BPF_JMP | BPF_JA, 1), BPF_STMT(op, k), allow, allow, allow, allow, allow};
    return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){COUNT(code), code}) == 0;
}

CASE(filters_have_only_the_instructions_of_linux) {
    static const unsigned char admitted[] = {0x00, 0x01, 0x02, 0x03, 0x04, 0x05, 0x06, 0x07, 0x0c, 0x14, 0x15, 0x16, 0x1c, 0x1d, 0x20, 0x24, 0x25, 0x2c, 0x2d, 0x34, 0x35,
                                             0x3c, 0x3d, 0x44, 0x45, 0x4c, 0x4d, 0x54, 0x5c, 0x60, 0x61, 0x64, 0x6c, 0x74, 0x7c, 0x80, 0x81, 0x84, 0x87, 0xa4, 0xac};
    int wrong = 0;
    OK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    for (int op = 0; op < 0x200; op++)
        if (is_admitted(op, 4) != (op < 0x100 && memchr(admitted, op, sizeof admitted))) wrong++, printf("%#x ", op);
    CHECK_EQ(wrong, 0);
    CHECK(!is_admitted(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + 1));
    CHECK(!is_admitted(BPF_ALU | BPF_DIV, 0));
}

CASE(filters_are_obeyed_everywhere) {
    struct sock_filter beyond[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 64), BPF_STMT(BPF_RET, 0)};
    OK(judge_close(1, SECCOMP_RET_ERRNO | EDOM, 0)), OK(judge_close(1, SECCOMP_RET_LOG, 0));
    CHECK_ERR(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){2, beyond}), EINVAL);
    OK(judge_close(50, SECCOMP_RET_TRAP | 7, 0)), OK(judge_close(51, SECCOMP_RET_KILL_PROCESS, 0)), OK(judge_close(52, SECCOMP_RET_TRACE | 9, 0));
    on_cpu(1);
    CHECK_ERR(close(1), EDOM);
    CHECK_ERR(close(52), ENOSYS);
    OK(sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = note_trap, .sa_flags = SA_SIGINFO}, NULL));
    close(50);
    CHECK(trapped.si_syscall == SYS_close && trapped.si_errno == 7);
    DIES(CHILD(2, close(51)), SIGSYS);
    EXITS(CHILD(3, exec_helper("closes")), EDOM);
    pid_t child = CHILD(4, OK(ptrace(PTRACE_TRACEME)); raise(SIGSTOP); CHECK_ERR(close(52), EBADF));
    wait_status(child);
    OK(ptrace(PTRACE_SETOPTIONS, child, 0L, (long)PTRACE_O_TRACESECCOMP)), OK(ptrace(PTRACE_CONT, child, 0L, 0L));
    CHECK_EQ(wait_status(child) >> 16, PTRACE_EVENT_SECCOMP);
    OK(ptrace(PTRACE_CONT, child, 0L, 0L));
    EXITS(child, 0);
}

CHIP_CASE(strict_mode_kills) { DIES(CHILD(1, OK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT)); OK(write(1, "", 0)); close(9)), SIGKILL); }

static atomic_int stage;

static void *close_later(void *diverges) {
    on_cpu(2);
    if (diverges) OK(judge_close(60, SECCOMP_RET_LOG, 0));
    stage = gettid();
    AWAIT(!stage);
    return (void *)(long)(close(61 + !!diverges) ? errno : 0);
}

CASE(a_filter_reaches_all_threads_or_none) {
    for (int diverges = 0; diverges < 2; diverges++) {
        pthread_t thread = start_thread(close_later, diverges);
        AWAIT(stage);
        CHECK_EQ(judge_close(61 + diverges, SECCOMP_RET_ERRNO | EDOM, SECCOMP_FILTER_FLAG_TSYNC), diverges * stage);
        stage = 0;
        CHECK_EQ(join_thread(thread), diverges ? EBADF : EDOM);
        CHECK_ERR(close(61 + diverges), diverges ? EBADF : EDOM);
    }
}

CHIP_CASE(memory_has_one_node) {
    long nodes = 2;
    int mode;
    char *page = private_memory(PAGE);
    CHECK_ERR(syscall(SYS_set_mempolicy, MPOL_BIND, &nodes, 64), EINVAL);
    nodes = 3;
    OK(syscall(SYS_set_mempolicy, MPOL_INTERLEAVE, &nodes, 64));
    EXITS(CHILD(1, OK(syscall(SYS_get_mempolicy, &mode, &nodes, 64, 0, 0)); CHECK(mode == MPOL_INTERLEAVE && nodes == 1)), 0);
    OK(syscall(SYS_mbind, page, PAGE, MPOL_BIND, &nodes, 64, MPOL_MF_MOVE));
    OK(syscall(SYS_get_mempolicy, &mode, 0, 0, page, MPOL_F_ADDR | MPOL_F_NODE));
    CHECK_EQ(mode, 0);
    OK(munmap(page, PAGE));
    CHECK_ERR(syscall(SYS_mbind, page, PAGE, MPOL_BIND, &nodes, 64, 0), EFAULT);
}

#ifdef __riscv
static __thread volatile struct rseq area;
static int enrol(int flags, int signature) { return syscall(SYS_rseq, &area, sizeof area, flags, signature); }

/* Spins in a critical section, which only an abort can end. */
static void *await_abort(void *unused) {
    OK(enrol(0, 0x53053053));
    CHECK_ERR(enrol(0, 0x53053053), EBUSY);
    CHECK_ERR(enrol(RSEQ_FLAG_UNREGISTER, 1), EPERM);
    __asm__ volatile(".pushsection .data\n .balign 32\n 3: .quad 0, 1f, 4f - 1f, 2f\n .popsection\n"
                     "lla t0, 3b\n sd t0, 8(%0)\n 1: sw %2, (%1)\n j 1b\n 4: .word 0x53053053\n 2:" ::"r"(&area), "r"(&stage), "r"(gettid()) : "t0", "memory");
    unsigned cpu;
    OK(syscall(SYS_getcpu, &cpu, 0, 0));
    CHECK(!area.rseq_cs && area.cpu_id == cpu);
    OK(enrol(RSEQ_FLAG_UNREGISTER, 0x53053053));
    CHECK_EQ((int)area.cpu_id, -1);
    stage = 0;
    return unused;
}

static void *await_abort_on(void *cpu) { return on_cpu((long)cpu), await_abort(NULL); }

CHIP_CASE(a_sequence_is_aborted) {
    on_cpu(0);
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = note_trap, .sa_flags = SA_SIGINFO}, NULL));
    enum { PREEMPTED, SIGNALLED, MOVED };
    for (int cause = PREEMPTED; cause <= MOVED; cause++) {
        pthread_t thread = start_thread(await_abort_on, cause);
        for (; pthread_tryjoin_np(thread, NULL); sleep_ms(1)) {
            if (stage && cause == SIGNALLED) pthread_kill(thread, SIGUSR1);
            if (stage && cause == MOVED) pthread_setaffinity_np(thread, sizeof(cpu_set_t), &(cpu_set_t){{1 << 3 % cpus}});
        }
    }
}

CHIP_CASE(counters_are_forbidden) {
    DIES(CHILD(1, __asm__ volatile("rdcycle t0" ::: "t0")), SIGILL);
    DIES(CHILD(1, __asm__ volatile("rdinstret t0" ::: "t0")), SIGILL);
    EXITS(CHILD(1, __asm__ volatile("rdtime t0" ::: "t0")), 0);
}
#endif
