/* ptrace, with tracer and tracee on different kernels, and the calls that reach into another process's memory. */
#include "check.h"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

#define CALL (SIGTRAP | 0x80)
#define EVENT(name) (SIGTRAP | PTRACE_EVENT_##name << 8)
#define STOPS(tid, why) CHECK_EQ(next_status(tid), (why) << 8 | 0x7f)
#define TRACE(request, tid, data) OK(ptrace(PTRACE_##request, tid, 0L, (long)(data)))

/* TRACEE is a CHILD that has stopped before its statements, and has these options. */
#define TRACEE(options, ...) ({ \
    pid_t tracee_ = CHILD(1, TRACE(TRACEME, 0, 0); raise(SIGSTOP); __VA_ARGS__); \
    STOPS(tracee_, SIGSTOP); \
    TRACE(SETOPTIONS, tracee_, PTRACE_O_TRACESYSGOOD | (options)); \
    tracee_; })

static int next_status(pid_t tid) {
    int status;
    CHECK_EQ(waitpid(tid, &status, __WALL), tid);
    return status;
}

static long message(pid_t tid) {
    long value;
    TRACE(GETEVENTMSG, tid, &value);
    return value;
}

static struct __ptrace_syscall_info call_info(pid_t tid) {
    struct __ptrace_syscall_info info;
    OK(ptrace(PTRACE_GET_SYSCALL_INFO, tid, sizeof info, &info));
    return info;
}

static struct __ptrace_syscall_info next_call(pid_t tid, int end) {
    TRACE(SYSCALL, tid, 0);
    STOPS(tid, CALL);
    CHECK_EQ(call_info(tid).op, end);
    return call_info(tid);
}

static struct __ptrace_syscall_info run_to_call(pid_t tid, unsigned long number) {
    while (next_call(tid, PTRACE_SYSCALL_INFO_ENTRY).entry.nr != number) next_call(tid, PTRACE_SYSCALL_INFO_EXIT);
    return call_info(tid);
}

static int status_has(pid_t pid, const char *line) {
    char text[4096] = "", path[40];
    sprintf(path, "/proc/%d/status", pid);
    int fd = OK(open(path, O_RDONLY));
    OK(read(fd, text, sizeof text - 1));
    close(fd);
    return strstr(text, line) != NULL;
}

static volatile long word;
static void note(int signal) { word = signal; }

CASE(every_call_is_seen_once_while_both_move) {
    pid_t child = TRACEE(0, for (int i = 0; i < 20; i++) on_cpu(i), close(1000 + i));
    for (int i = 0; i < 20; i++) {
        CHECK_EQ(run_to_call(child, SYS_close).entry.args[0], 1000 + i);
        on_cpu(3 * i);
        struct __ptrace_syscall_info end = next_call(child, PTRACE_SYSCALL_INFO_EXIT);
        CHECK(end.exit.is_error && end.exit.rval == -EBADF);
    }
    TRACE(CONT, child, 0);
    EXITS(child, 0);
    CHECK_ERR(wait(NULL), ECHILD);
}

CASE(signals_are_dropped_changed_or_passed) {
    pid_t child = TRACEE(0, signal(SIGUSR2, note); raise(SIGTERM); kill(getpid(), SIGWINCH); CHECK_EQ(word, SIGUSR2); *(volatile int *)word = 0);
    TRACE(CONT, child, 0);
    STOPS(child, SIGTERM);
    TRACE(CONT, child, 0);
    STOPS(child, SIGWINCH);
    TRACE(CONT, child, SIGUSR2);
    siginfo_t info;
    OK(waitid(P_PID, child, &info, WEXITED));
    CHECK(info.si_code == CLD_TRAPPED && info.si_status == SIGSEGV);
    TRACE(GETSIGINFO, child, &info);
    CHECK_EQ(info.si_addr, SIGUSR2);
    CHECK_ERR(ptrace(PTRACE_CONT, child, 0L, 65L), EIO);
    TRACE(CONT, child, SIGSEGV);
    DIES(child, SIGSEGV);
}

CASE(forbidden_pages_are_read_and_written) {
    int fd = OK(open("file", O_RDWR | O_CREAT, 0600));
    long got = 3, *written = private_memory(PAGE), *shared = shared_memory(PAGE);
    OK(write(fd, &got, 8));
    *written = 1, *shared = 4;
    long *pages[] = {mmap(0, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), written, private_memory(PAGE),
                     mmap(0, 2 * PAGE, PROT_NONE, MAP_PRIVATE, fd, 0), shared};
    OK(mprotect(written, PAGE, PROT_NONE));
    OK(mprotect(shared, PAGE, PROT_NONE));
    OK(mprotect(pages[2], PAGE, PROT_WRITE));
    pid_t child = TRACEE(0, on_cpu(2); *pages[2] = 2; raise(SIGSTOP);
        for (int i = 0; i < 4; i++) {
            if (i != 2) CHECK_ERR(write(fd, pages[i], 8), EFAULT);
            OK(mprotect(pages[i], PAGE, PROT_READ));
            CHECK(pages[i][0] == 10 + i && pages[i][1] == i);
        });
    TRACE(CONT, child, 0);
    STOPS(child, SIGSTOP);
    char path[32];
    sprintf(path, "/proc/%d/mem", child);
    int mem = OK(open(path, O_RDWR));
    for (int i = 0; i < COUNT(pages); i++) {
        struct iovec here = {&got, 8}, there = {pages[i], 8};
        CHECK_EQ(ptrace(PTRACE_PEEKDATA, child, pages[i], 0L), i);
        CHECK_EQ(pread(mem, &got, 8, (long)pages[i]), 8);
        CHECK_EQ(got, i);
        CHECK_ERR(process_vm_readv(child, &here, 1, &there, 1, 0), EFAULT);
        CHECK_EQ(ptrace(PTRACE_POKEDATA, child, pages[i], 10L + i), pages[i] == shared ? -1 : 0);
        CHECK_EQ(pwrite(mem, &got, 8, (long)(pages[i] + 1)), pages[i] == shared ? -1 : 8);
    }
    CHECK_ERR(ptrace(PTRACE_PEEKDATA, child, (char *)pages[3] + PAGE, 0L), EIO);
    TRACE(DETACH, child, 0);
    EXITS(child, 0);
    CHECK(pread(fd, &got, 8, 0) == 8 && got == 3);
}

enum { POKES = 40 };
static volatile long *poked, pokes_done;

static void *poke_each_page(void *unused) {
    on_cpu(0);
    int mem = OK(open("/proc/self/mem", O_RDWR));
    for (long i = 1; i <= POKES; i++) {
        CHECK_EQ(pwrite(mem, &i, 8, (long)poked + (i - 1) / 2 * PAGE), 8);
        __atomic_store_n(&pokes_done, i, __ATOMIC_SEQ_CST);
    }
    return NULL;
}

static void *try_rights(void *zero) {
    on_cpu(2);
    for (long done, turn = 0; (done = __atomic_load_n(&pokes_done, __ATOMIC_SEQ_CST)) < POKES; turn++) {
        char *page = (char *)poked + done / 2 * PAGE;
        CHECK_ERR(read((long)zero, page + 8, 8), EFAULT);
        if (done < POKES / 2 || turn % 2) continue;
        OK(mprotect(page, PAGE, PROT_READ | PROT_WRITE));
        CHECK_EQ(read((long)zero, page + 8, 8), 8);
        OK(mprotect(page, PAGE, PROT_READ));
    }
    return NULL;
}

/* Each page is poked twice: before it has ever been written, and after. */
CASE(forced_writes_change_no_rights) {
    int zero = OK(open("/dev/zero", O_RDONLY));
    poked = mmap(0, POKES / 2 * PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    on_cpu(1);
    pthread_t poker = start_thread(poke_each_page, 0);
    join_thread(start_thread(try_rights, zero));
    join_thread(poker);
    for (int i = 0; i < POKES / 2; i++) CHECK_EQ(poked[i * PAGE / 8], 2 * i + 2);
}

CASE(memory_is_read_and_written) {
    volatile long *guarded = private_memory(2 * PAGE);
    *guarded = 5;
    OK(mprotect((void *)guarded, PAGE, PROT_READ));
    OK(munmap((char *)guarded + PAGE, PAGE));
    pid_t child = TRACEE(0, _exit(*guarded + word));
    CHECK_EQ(ptrace(PTRACE_PEEKDATA, child, guarded, 0L), 5);
    OK(ptrace(PTRACE_POKEDATA, child, guarded, 40L));
    CHECK_ERR(ptrace(PTRACE_PEEKDATA, child, 8L, 0L), EIO);
    static long got[PAGE];
    struct iovec here[] = {{got, 3}, {(char *)got + 3, sizeof got - 3}}, there = {(void *)guarded, 2 * PAGE};
    CHECK_EQ(process_vm_readv(child, here, 2, &there, 1, 0), PAGE);
    CHECK_EQ(*got, 40);
    CHECK_ERR(process_vm_writev(child, here, 2, &there, 1, 0), EFAULT);
    there = (struct iovec){(void *)&word, 8};
    CHECK_EQ(process_vm_writev(child, here, 2, &there, 1, 0), 8);
    TRACE(DETACH, child, 0);
    EXITS(child, 80);
    CHECK_ERR(process_vm_readv(child, here, 2, &there, 1, 0), ESRCH);
}

static void *hop(void *cpu) { return on_cpu((long)cpu), NULL; }

CASE(children_and_threads_are_followed) {
    pid_t child = TRACEE(PTRACE_O_TRACEFORK | PTRACE_O_TRACECLONE | PTRACE_O_TRACEVFORK | PTRACE_O_TRACEVFORKDONE | PTRACE_O_TRACEEXIT, {
        block(SIGCHLD);
        EXITS(CHILD(2, _exit(7)), 7);
        join_thread(start_thread(hop, 3));
        if (!vfork()) _exit(9);
    });
    const int events[][2] = {{EVENT(FORK), 7 << 8}, {EVENT(CLONE), 0}, {EVENT(VFORK), 9 << 8}};
    TRACE(CONT, child, 0);
    for (int i = 0; i < COUNT(events); i++) {
        STOPS(child, events[i][0]);
        pid_t made = message(child);
        STOPS(made, SIGSTOP);
        TRACE(CONT, child, 0), TRACE(CONT, made, 0);
        STOPS(made, EVENT(EXIT));
        CHECK_EQ(message(made), events[i][1]);
        TRACE(CONT, made, 0);
        CHECK_EQ(next_status(made), events[i][1]);
    }
    STOPS(child, EVENT(VFORK_DONE));
    TRACE(DETACH, child, 0);
    EXITS(child, 0);
}

HELPER(three) { return 3; }
static void *replace(void *cpu) { hop(cpu), exec_helper("three"); }

CASE(exec_traps) {
    pid_t child = TRACEE(0, exec_helper("three"));
    TRACE(CONT, child, 0);
    STOPS(child, SIGTRAP);
    TRACE(CONT, child, 0);
    EXITS(child, 3);
}

CASE(exec_by_a_far_thread_takes_the_first_id) {
    pid_t child = TRACEE(PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC, join_thread(start_thread(replace, 2)));
    TRACE(CONT, child, 0);
    STOPS(child, EVENT(CLONE));
    pid_t thread = message(child);
    TRACE(CONT, child, 0);
    STOPS(thread, SIGSTOP);
    run_to_call(thread, SYS_execve);
    TRACE(SYSCALL, thread, 0);
    STOPS(child, EVENT(EXEC));
    CHECK_EQ(message(child), thread);
    CHECK_EQ(next_call(child, PTRACE_SYSCALL_INFO_EXIT).exit.rval, 0);
    TRACE(CONT, child, 0);
    EXITS(child, 3);
    CHECK_ERR(waitpid(-1, NULL, __WALL), ECHILD);
}

CASE(a_process_on_the_move_is_attached) {
    pid_t child = CHILD(1, for (int i = 0; word < 10; i++) on_cpu(i));
    char tracer[40];
    sprintf(tracer, "TracerPid:\t%d\n", getpid());
    CHECK_ERR(ptrace(PTRACE_CONT, child, 0L, 0L), ESRCH);
    CHECK_ERR(ptrace(PTRACE_ATTACH, getpid(), 0L, 0L), EPERM);
    for (long i = 1; i <= 10; i++) {
        TRACE(ATTACH, child, 0);
        CHECK_ERR(ptrace(PTRACE_ATTACH, child, 0L, 0L), EPERM);
        STOPS(child, SIGSTOP);
        CHECK(status_has(child, tracer) && status_has(child, "t (tracing stop)"));
        OK(ptrace(PTRACE_POKEDATA, child, &word, i));
        TRACE(DETACH, child, 0);
    }
    EXITS(child, 0);
}

/* Whichever wins, the child is traced. */
CASE(an_attach_races_traceme) {
    for (int i = 0; i < 6; i++) {
        struct timespec at;
        OK(clock_gettime(CLOCK_MONOTONIC, &at));
        at.tv_nsec += 5000000 << i;
        at.tv_sec += at.tv_nsec / 1000000000, at.tv_nsec %= 1000000000;
        pid_t child = CHILD(1, clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL); ptrace(PTRACE_TRACEME, 0, 0L, 0L); raise(SIGUSR1));
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL);
        CHECK(ptrace(PTRACE_SEIZE, child, 0L, 0L) == 0 || errno == EPERM);
        STOPS(child, SIGUSR1);
        TRACE(CONT, child, 0);
        EXITS(child, 0);
    }
}

CASE(an_interrupted_call_goes_on) {
    int ends[2];
    OK(pipe(ends));
    pid_t child = CHILD(1, char byte; _exit(read(ends[0], &byte, 1)));
    TRACE(SEIZE, child, 0);
    AWAIT(status_has(child, "S (sleeping)"));
    CHECK_ERR(ptrace(PTRACE_PEEKDATA, child, &word, 0L), ESRCH);
    TRACE(INTERRUPT, child, 0);
    STOPS(child, EVENT(STOP));
    TRACE(CONT, child, 0);
    OK(write(ends[1], "x", 1));
    EXITS(child, 1);
}

CASE(a_stopped_process_is_listened_to) {
    pid_t child = CHILD(1, for (;;) pause());
    TRACE(SEIZE, child, 0);
    OK(kill(child, SIGSTOP));
    STOPS(child, SIGSTOP);
    TRACE(CONT, child, SIGSTOP);
    STOPS(child, SIGSTOP | PTRACE_EVENT_STOP << 8);
    TRACE(LISTEN, child, 0);
    OK(kill(child, SIGCONT));
    STOPS(child, EVENT(STOP));
    TRACE(CONT, child, 0);
    STOPS(child, SIGCONT);
    OK(kill(child, SIGKILL));
    DIES(child, SIGKILL);
}

ROOT_CASE(a_tracer_that_ends_frees_or_kills) {
    for (int kills = 0; kills < 2; kills++) {
        pid_t child = CHILD(1, AWAIT(word));
        EXITS(CHILD(2, {
            TRACE(SEIZE, child, kills * PTRACE_O_EXITKILL), TRACE(INTERRUPT, child, 0);
            STOPS(child, EVENT(STOP));
            OK(ptrace(PTRACE_POKEDATA, child, &word, 1L));
        }), 0);
        CHECK_EQ(wait_status(child), kills * SIGKILL);
    }
}

ROOT_CASE(another_user_is_refused) {
    struct iovec span = {(void *)&word, 8};
    EXITS(CHILD(1, {
        OK(setuid(1000));
        CHECK_ERR(ptrace(PTRACE_ATTACH, getppid(), 0L, 0L), EPERM);
        CHECK_ERR(process_vm_readv(getppid(), &span, 1, &span, 1, 0), EPERM);
    }), 0);
}

static int change_what_is_shared(void *replaced) {
    on_cpu(2);
    word = OK(open("made", O_CREAT | O_RDWR | O_CLOEXEC, 0600));
    umask(0123);
    OK(chdir("below"));
    if (replaced) exec_helper("three");
    return 3;
}

/* LeakSanitizer's tracer is such a process. */
CASE(a_process_shares_descriptors_and_directory) {
    for (long replaced = 0; replaced < 2; replaced++) {
        OK(mkdir("below", 0700));
        EXITS(OK(clone(change_what_is_shared, (char *)private_memory(64 * PAGE) + 64 * PAGE, CLONE_VM | CLONE_FS | CLONE_FILES | SIGCHLD, (void *)replaced)), 3);
        CHECK_EQ(umask(022), 0123);
        OK(unlink("../made"));
        CHECK_EQ(write(word, "x", 1), 1);
    }
}

CASE(pending_signals_are_peeked_at) {
    pid_t child = TRACEE(0, block(SIGUSR1), block(SIGUSR2), block(SIGRTMIN); raise(SIGUSR1), raise(SIGRTMIN), kill(getpid(), SIGUSR2), raise(SIGSTOP));
    TRACE(CONT, child, 0);
    STOPS(child, SIGSTOP);
    siginfo_t got[3];
    CHECK_EQ(ptrace(PTRACE_PEEKSIGINFO, child, &(struct __ptrace_peeksiginfo_args){1, 0, 3}, got), 1);
    CHECK_EQ(got->si_signo, SIGRTMIN);
    CHECK_EQ(ptrace(PTRACE_PEEKSIGINFO, child, &(struct __ptrace_peeksiginfo_args){0, PTRACE_PEEKSIGINFO_SHARED, 3}, got), 1);
    CHECK_EQ(got->si_signo, SIGUSR2);
    TRACE(CONT, child, 0);
    EXITS(child, 0);
}

CHIP_CASE(bad_requests_leave_a_tracee_stopped) {
    pid_t child = TRACEE(0, pause());
    struct iovec *set = private_memory(4 * PAGE);
    const long values[] = {0, 1, 2, 8, 0x901, -1, LONG_MIN, 1L << 47, (long)set};
    for (long request = PTRACE_PEEKTEXT; request < 0x4220; request = request == PTRACE_POKEUSER ? PTRACE_SETOPTIONS : request + 1)
        for (int i = 0; i < COUNT(values) * COUNT(values); i++) {
            *set = (struct iovec){set + 1, values[(i + request) % COUNT(values)]};
            syscall(SYS_ptrace, request, child, values[i % COUNT(values)], values[i / COUNT(values)]);
        }
    CHECK(status_has(child, "t (tracing stop)"));
    TRACE(KILL, child, 0);
    DIES(child, SIGKILL);
}

#ifdef __riscv
CHIP_CASE(registers_change_a_call) {
    enum { A0 = 10, A7 = 17 };
    pid_t child = TRACEE(0, CHECK_EQ(close(1000), 77); CHECK_EQ(close(1000), getpid()); CHECK_ERR(close(1000), EIO));
    long x[40];
    struct iovec set = {x, sizeof x};
    for (int i = 0; i < 3; i++) {
        run_to_call(child, SYS_close);
        if (i == 2) next_call(child, PTRACE_SYSCALL_INFO_EXIT);
        OK(ptrace(PTRACE_GETREGSET, child, NT_PRSTATUS, &set));
        CHECK(set.iov_len == 256 && x[A7] == SYS_close && x[A0] == (i == 2 ? -EBADF : 1000));
        x[A0] = i ? -EIO : 77, x[A7] = i ? SYS_getpid : -1;
        OK(ptrace(PTRACE_SETREGSET, child, NT_PRSTATUS, &set));
        if (i < 2) next_call(child, PTRACE_SYSCALL_INFO_EXIT);
    }
    CHECK_ERR(ptrace(PTRACE_SINGLESTEP, child, 0L, 0L), EIO);
    TRACE(CONT, child, 0);
    EXITS(child, 0);
}
#endif
