/* Bad input: a guest may hurt itself, and nobody else. */
#include "check.h"

#include <poll.h>
#include <sys/resource.h>
#include <sys/uio.h>

static const long wild[] = {16, 1L << 46, LONG_MIN, -4096, -1};

CASE(wild_pointer_in_a_call_gets_efault) {
    int ends[2], file = OK(open("file", O_RDWR | O_CREAT, 0600));
    OK(pipe(ends));
    CHECK(write(ends[1], "abc", 3) == 3 && pwrite(file, "abc", 3, 0) == 3);
    on_cpu(1);
    for (int n = 0; n < COUNT(wild); n++) {
        long p = wild[n];
        CHECK_ERR(syscall(SYS_read, ends[0], p, 3), EFAULT);
        CHECK_ERR(syscall(SYS_read, file, p, 3), EFAULT);
        CHECK_ERR(syscall(SYS_write, file, p, 3), EFAULT);
        CHECK_ERR(syscall(SYS_writev, file, p, 1), EFAULT);
        CHECK_ERR(syscall(SYS_openat, AT_FDCWD, p, O_RDONLY), EFAULT);
        CHECK_ERR(syscall(SYS_fstat, file, p), EFAULT);
        CHECK_ERR(syscall(SYS_pipe2, p, 0), EFAULT);
        CHECK_ERR(syscall(SYS_getcwd, p, 4000), EFAULT);
        CHECK_ERR(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, p), EFAULT);
        CHECK_ERR(syscall(SYS_rt_sigaction, SIGUSR1, p, NULL, 8), EFAULT);
        CHECK_ERR(syscall(SYS_ppoll, p, 1, NULL, NULL, 8), EFAULT);
        CHECK_ERR(syscall(SYS_execve, p, NULL, NULL), EFAULT);
    }
    char text[4] = "";
    CHECK_EQ(read(ends[0], text, 3), 3);
    CHECK_STR(text, "abc");
}

CASE(call_respects_protection) {
    char *p = OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    CHECK_ERR(syscall(SYS_uname, p), EFAULT);
    CHECK_EQ(p[0], 0);
    p = memset(private_memory(2 * PAGE), 'x', 2 * PAGE);
    CHECK_ERR(open(p, O_RDONLY), ENAMETOOLONG);
    OK(munmap(p + PAGE, PAGE));
    CHECK_ERR(open(p + PAGE - 10, O_RDONLY), EFAULT);
}

CASE(wild_pointer_in_an_instruction_gets_sigsegv) {
    for (int n = 0; n < COUNT(wild); n++) {
        DIES(CHILD(n, *(volatile char *)wild[n]), SIGSEGV);
        DIES(CHILD(n, *(volatile long *)wild[n] = 1), SIGSEGV);
        DIES(CHILD(n, ((void (*)(void))wild[n])()), SIGSEGV);
    }
}

CASE(unknown_call_gets_enosys) {
    CHECK_ERR(syscall(3000), ENOSYS);
    CHECK_ERR(syscall(-1), ENOSYS);
}

CASE(empty_affinity_is_refused) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CHECK_ERR(sched_setaffinity(0, sizeof set, &set), EINVAL);
    CPU_SET(1023, &set);
    CHECK_ERR(sched_setaffinity(0, sizeof set, &set), EINVAL);
}

#ifdef __riscv
CASE(signal_without_a_stack_is_fatal) {
    signal(SIGSEGV, exit);
    DIES(CHILD(1, asm volatile("li sp, 16; sd zero, 0(sp)")), SIGSEGV);
}

/* Linux does the same, and qemu-user 7.2 does not. */
CHIP_CASE(return_from_a_wild_signal_frame_is_fatal) {
    DIES(CHILD(1, asm volatile("li sp, 16; li a7, %0; ecall" ::"i"(SYS_rt_sigreturn))), SIGSEGV);
}

/* The cases below would do harm to a real machine, so they run on the chip alone. */

/* Shows that every CPU still runs programs. */
static void check_machine(void) {
    for (int n = 0; n < cpus; n++) EXITS(CHILD(n, *(char *)private_memory(PAGE) = 1), 0);
}

static long hostile_argument(char *memory) {
    static const long edges[] = {0, -1, 1, PAGE, PAGE - 1, INT_MAX, INT_MIN, UINT_MAX, LONG_MAX, LONG_MIN, -PAGE, 1L << 38, AT_FDCWD};
    static const char *paths[] = {"", ".", "a", "b", "a/b", "a/../a/", "/dev/zero", "/proc/self/fd/3", "/proc/self/maps"};
    switch (random() % 8) {
    case 0: case 1: return edges[random() % COUNT(edges)];
    case 2: case 3: return random() % 10;
    case 4: return 1L << random() % 64;
    case 5: return (long)paths[random() % COUNT(paths)];
    case 6: return (long)memory + random() % 5 * PAGE;
    default: return (long)memory + random() % (4 * PAGE);
    }
}

/* Calls that would end the fuzzer at once, or reach out of it, as they rightly do. */
static int is_spared(long call) {
    static const long spared[] = {SYS_exit, SYS_exit_group, SYS_kill, SYS_tkill, SYS_tgkill, SYS_rt_sigqueueinfo, SYS_rt_tgsigqueueinfo,
                                  SYS_clone, SYS_rt_sigreturn, SYS_setpgid, SYS_prlimit64, SYS_sched_setaffinity};
    for (int n = 0; n < COUNT(spared); n++)
        if (call == spared[n]) return 1;
    return 0;
}

static void interrupt(int signal) { (void)signal; }

static void fuzz(unsigned seed) {
    int ends[2];
    long *memory = private_memory(4 * PAGE), a[6];
    srandom(seed);
    for (int fd = 0; fd < 3; fd++) close(fd);
    CHECK(open("a", O_RDWR | O_CREAT, 0600) | 1);
    CHECK(open(".", O_RDONLY) | memfd_create("m", 0) | pipe(ends) | 1);
    for (int n = 0; n < 4 * PAGE / 8; n++) memory[n] = hostile_argument((char *)memory);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = interrupt}, NULL);
    for (int round = 0; round < 1000; round++) {
        long call = random() % 20 ? random() % 295 : random() % 2 ? 4096 + random() % 3 : 424 + random() % 30;
        for (int n = 0; n < 6; n++) a[n] = hostile_argument((char *)memory);
        if (round % 100 == 0) on_cpu(seed + round / 100);
        if (call == SYS_process_vm_writev) a[0] = getpid();
        if (call == SYS_ptrace) a[0] = a[0] ?: -1, a[1] = getpid(); /* PTRACE_TRACEME would stop it for good */
        if (!is_spared(call)) syscall(call, a[0], a[1], a[2], a[3], a[4], a[5]);
    }
}

/* FUZZ_SEED and FUZZ_COUNT choose other seeds. A signal frees a fuzzer that has blocked. */
CHIP_CASE(random_calls) {
    int first = atoi(getenv("FUZZ_SEED") ?: "1"), count = atoi(getenv("FUZZ_COUNT") ?: "30");
    signal(SIGUSR1, SIG_IGN);
    for (int seed = first; seed < first + count; seed++) {
        printf("seed %d\n", seed);
        OK(mkdir("play", 0700));
        pid_t pid = CHILD(seed, OK(chdir("play")); fuzz(seed));
        for (int waited = 0; OK(waitpid(pid, NULL, WNOHANG)) == 0; waited++) {
            kill(pid, waited < 100 ? SIGUSR1 : SIGKILL);
            sleep_ms(2);
        }
        OK(nftw("play", remove_entry, 8, FTW_DEPTH | FTW_PHYS)); /* its files may fill a kernel's memory */
    }
    check_machine();
}

CHIP_CASE(random_instructions) {
    uint32_t *code = OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (int round = 0; round < 200; round++) {
        for (int n = 0; n < PAGE / 4; n++) code[n] = random() ^ random() << 16;
        wait_status(CHILD(round, alarm(1); ((void (*)(void))code)()));
    }
    check_machine();
}

/* Gives a child a little time, since it may loop or block for good. */
static void let_run(pid_t pid) {
    for (int waited = 0; OK(waitpid(pid, NULL, WNOHANG)) == 0; waited++) {
        if (waited > 5) kill(pid, SIGKILL);
        sleep_ms(2);
    }
}

static int fuzz_rounds(void) {
    srandom(atoi(getenv("FUZZ_SEED") ?: "1"));
    return 10 * atoi(getenv("FUZZ_COUNT") ?: "30");
}

/* The words that are spoilt are those of the ELF header and the table of segments. */
CHIP_CASE(damaged_programs) {
    static long program[3 * PAGE / 8], copy[COUNT(program)];
    CHECK_EQ(read(OK(open(self, O_RDONLY)), program, sizeof program), sizeof program);
    for (int round = fuzz_rounds(); round > 0; round--) {
        memcpy(copy, program, sizeof copy);
        for (int n = random() % 4; n >= 0; n--) copy[2 + random() % 50] = hostile_argument((char *)0x10000) + (random() % 2 ? 0 : copy[random() % 50]);
        int fd = OK(open("damaged", O_WRONLY | O_CREAT | O_TRUNC, 0700));
        OK(write(fd, copy, random() % 8 ? sizeof copy : random() % sizeof copy));
        if (random() % 2) OK(ftruncate(fd, 1L << (16 + random() % 22)));
        OK(close(fd));
        let_run(CHILD(round, close_range(0, ~0U, 0); execl("damaged", "damaged", "--list", NULL)));
    }
    check_machine();
}

static void spoil_frame(int signal, siginfo_t *info, void *frame) {
    for (int n = random() % 40; n >= 0; n--) ((long *)frame)[random() % (sizeof(ucontext_t) / 8)] = hostile_argument(frame);
    (void)signal, (void)info;
}

/* These are the calls that random_calls spares, and a return from a signal whose frame has been written over. */
CHIP_CASE(random_clones_and_signal_frames) {
    long *memory = private_memory(5 * PAGE);
    for (int round = fuzz_rounds(); round > 0; round--) {
        const long sharing = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
        long flags = (random() & (CLONE_SETTLS | CLONE_PARENT_SETTID | CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID)) |
                     (random() % 2 ? sharing : random() & (CLONE_VM | CLONE_VFORK | 0xff));
        for (int n = 0; n < 16; n++) memory[n] = random() % 3 ? hostile_argument((char *)memory) : 0;
        pid_t pid = CHILD(round, {
            OK(setsid());
            close_range(0, ~0U, 0);
            sigaltstack((stack_t *)memory, NULL);
            syscall(SYS_set_robust_list, memory, 24);
            sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = spoil_frame, .sa_flags = SA_SIGINFO | (round % 8 ? 0 : SA_ONSTACK)}, NULL);
            if (round % 3 == 0) syscall(SYS_clone, flags, memory[1], memory[2], memory[3], memory[4]);
            if (round % 3 == 1) memory[0] = flags & ~0xff, syscall(SYS_clone3, memory, 64 + round % 4 * 8);
            on_cpu(round + 1);
            raise(SIGUSR1);
        });
        let_run(pid);
        kill(-pid, SIGKILL);
    }
    check_machine();
}

/* One function for each way to touch memory, at the least and the greatest offset from its argument. */
#define TOUCH(name, ...) __attribute__((noinline)) static void name(long at) { asm volatile(__VA_ARGS__ ::"r"(at) : "t0", "ft0", "memory"); }
TOUCH(load_low, "ld t0, -2048(%0)")
TOUCH(load_high, "lbu t0, 2047(%0)")
TOUCH(store_low, "sd zero, -2048(%0)")
TOUCH(store_high, "sw zero, 2047(%0)")
TOUCH(load_float, "fld ft0, 2047(%0)")
TOUCH(store_float, "fsd ft0, -2048(%0)")
TOUCH(swap, "amoswap.d t0, zero, (%0)")
TOUCH(reserve, "lr.d t0, (%0); sc.d t0, t0, (%0)")

static int faults(void (*touch)(long), long at) {
    if (sigsetjmp(fault_exit, 0)) return 1;
    touch(at);
    return 0;
}

/* Translated code reaches guest memory by the host's own addresses. No sum may wrap round into the guest, or lead out of it. */
CHIP_CASE(translated_code_stays_in_its_address_space) {
    void (*touches[])(long) = {load_low, load_high, store_low, store_high, load_float, store_float, swap, reserve};
    long mine = (long)private_memory(4 * PAGE) + 2 * PAGE;
    escape_from_faults();
    for (int n = 0; n < COUNT(touches); n++)
        for (int bit = 37; bit < 64; bit++) {
            for (int again = 0; again < 20000; again++) touches[n](mine);
            unsigned long far = 1UL << bit;
            unsigned long wild[] = {mine + 3 * far, mine - 3 * far, -far, 3 * far - 8, 3 * far, -8 * bit, 0x7fUL << 40 | far, 0xcUL << 40 | far};
            for (int i = 0; i < COUNT(wild); i++)
                if (!faults(touches[n], wild[i])) FAIL("touch %d reached %#lx", n, wild[i]);
        }
}

static void check_zeros(const char *p, long size) {
    for (long at = 0; at < size; at++) CHECK_EQ(p[at], 0);
}

CHIP_CASE(new_memory_holds_nothing_of_others) {
    enum { SIZE = 256 * PAGE };
    for (int round = 0; round < 16; round++) {
        int fd = OK(memfd_create("m", 0));
        EXITS(CHILD(round, {
            memset(shared_memory(SIZE), 's', SIZE);
            CHECK_EQ(write(fd, memset(private_memory(SIZE), 's', SIZE), SIZE), SIZE);
            OK(ftruncate(fd, 1));
        }), 0);
        on_cpu(round + round % 2);
        check_zeros(private_memory(SIZE), SIZE);
        check_zeros(shared_memory(SIZE), SIZE);
        char *file = OK(mmap(NULL, SIZE, PROT_READ, round % 4 < 2 ? MAP_SHARED : MAP_PRIVATE, fd, 0));
        check_zeros(file + 1, PAGE - 1);
        OK(ftruncate(fd, SIZE));
        check_zeros(file + 1, SIZE - 1);
    }
}

CHIP_CASE(fork_bomb_meets_eagain) {
    atomic_int *refusal = shared_memory(PAGE);
    pid_t bomb = OK(fork());
    if (bomb == 0) {
        OK(setpgid(0, 0));
        while (!*refusal && fork() >= 0) {}
        atomic_compare_exchange_strong(refusal, &(int){0}, errno);
        for (;;) pause();
    }
    AWAIT(*refusal);
    CHECK(*refusal == EAGAIN || *refusal == ENOMEM);
    OK(kill(-bomb, SIGKILL));
    DIES(bomb, SIGKILL);
    AWAIT(kill(-bomb, SIGKILL) == -1);
    check_machine();
}

/* The harness gives each kernel little memory. */
CHIP_CASE(memory_hog_is_refused_or_killed) {
    char *kept = memset(private_memory(64 * PAGE), 7, 64 * PAGE);
    int status = wait_status(CHILD(1, for (char *p; (p = malloc(1 << 20));) for (int at = 0; at < 1 << 20; at += PAGE) ((volatile char *)p)[at] = 1));
    CHECK(status == 0 || (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL));
    CHECK(kept[0] == 7 && kept[63 * PAGE] == 7);
    check_machine();
}
#endif
