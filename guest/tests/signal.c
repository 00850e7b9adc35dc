/* Signals: delivery, masks, queues, stacks and interrupted calls, between CPUs. */
#include "check.h"

#include <fenv.h>
#include <poll.h>
#include <setjmp.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <ucontext.h>

static atomic_int handled, handled_by;
static siginfo_t last;
static sigset_t mask_in_handler;
static char *volatile stack_in_handler;

static void record(int signal, siginfo_t *info, void *context) {
    (void)signal, (void)context;
    last = *info;
    stack_in_handler = __builtin_frame_address(0);
    sigprocmask(SIG_BLOCK, NULL, &mask_in_handler);
    handled_by = gettid();
    handled++;
}

static void handle(int signal, void (*handler)(int, siginfo_t *, void *), int flags) {
    OK(sigaction(signal, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO | flags}, NULL));
}

static sigset_t mask(int how, int signal) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, signal);
    CHECK_EQ(pthread_sigmask(how, &set, NULL), 0);
    return set;
}

CASE(signal_to_oneself_is_handled_before_kill_returns) {
    handle(SIGUSR1, record, 0);
    on_cpu(1);
    OK(kill(getpid(), SIGUSR1));
    CHECK_EQ(handled, 1);
    CHECK(last.si_signo == SIGUSR1 && last.si_code == SI_USER && last.si_pid == getpid());
    CHECK(sigismember(&mask_in_handler, SIGUSR1));
    raise(SIGUSR1);
    CHECK_EQ(handled, 2);
    CHECK_EQ(last.si_code, SI_TKILL);
}

CASE(bad_arguments) {
    CHECK_ERR(sigaction(SIGKILL, &(struct sigaction){.sa_handler = SIG_IGN}, NULL), EINVAL);
    CHECK_ERR(kill(getpid(), 65), EINVAL);
    CHECK_ERR(kill(0x3ffffff0, 0), ESRCH);
    CHECK_ERR(tgkill(getpid(), 0x3ffffff0, 0), ESRCH);
    CHECK_ERR(syscall(SYS_rt_sigprocmask, 9, &mask_in_handler, NULL, 8), EINVAL);
    CHECK_ERR(syscall(SYS_rt_sigprocmask, SIG_BLOCK, &mask_in_handler, NULL, 4), EINVAL);
    CHECK_ERR(sigaltstack(&(stack_t){.ss_sp = &last, .ss_size = 16}, NULL), ENOMEM);
}

CASE(default_actions) {
    int fatal[] = {SIGHUP, SIGTERM, SIGUSR1, SIGALRM, SIGRTMIN + 1}, harmless[] = {SIGCHLD, SIGURG, SIGWINCH, SIGCONT};
    for (int n = 0; n < COUNT(fatal); n++) {
        signal(fatal[n], SIG_DFL);
        pid_t pid = CHILD(n + 1, pause());
        OK(kill(pid, fatal[n]));
        DIES(pid, fatal[n]);
    }
    for (int n = 0; n < COUNT(harmless); n++) raise(harmless[n]);
    DIES(CHILD(1, abort()), SIGABRT);
}

CASE(spinning_process_is_killed) {
    atomic_int *running = shared_memory(PAGE);
    on_cpu(0);
    pid_t pid = CHILD(1, *running = 1; for (;;) {});
    AWAIT(*running);
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

CASE(blocked_signals_merge_and_travel) {
    sigset_t pending;
    handle(SIGUSR1, record, 0);
    mask(SIG_BLOCK, SIGUSR1);
    EXITS(CHILD(1, for (int n = 0; n < 3; n++) OK(kill(getppid(), SIGUSR1))), 0);
    on_cpu(2);
    OK(sigpending(&pending));
    CHECK(sigismember(&pending, SIGUSR1) && !handled);
    EXITS(CHILD(3, OK(sigpending(&pending)); CHECK(!sigismember(&pending, SIGUSR1))), 0);
    mask(SIG_UNBLOCK, SIGUSR1);
    CHECK_EQ(handled, 1);
}

CASE(ignoring_discards_what_is_pending) {
    mask(SIG_BLOCK, SIGUSR1);
    raise(SIGUSR1);
    signal(SIGUSR1, SIG_IGN);
    signal(SIGUSR1, SIG_DFL);
    mask(SIG_UNBLOCK, SIGUSR1);
}

CASE(realtime_signals_queue_in_order) {
    sigset_t set = mask(SIG_BLOCK, SIGRTMIN);
    pid_t pid = CHILD(1, for (int n = 0; n < 20; n++) OK(sigqueue(getppid(), SIGRTMIN, (union sigval){.sival_int = n})));
    for (int n = 0; n < 20; n++) {
        on_cpu(n / 4);
        CHECK_EQ(sigwaitinfo(&set, &last), SIGRTMIN);
        CHECK(last.si_value.sival_int == n && last.si_pid == pid && last.si_code == SI_QUEUE);
    }
    CHECK_ERR(sigtimedwait(&set, &last, &(struct timespec){0, 1000000}), EAGAIN);
    EXITS(pid, 0);
}

CASE(resethand_and_nodefer) {
    struct sigaction now;
    handle(SIGUSR1, record, SA_RESETHAND | SA_NODEFER);
    raise(SIGUSR1);
    CHECK(handled && !sigismember(&mask_in_handler, SIGUSR1));
    OK(sigaction(SIGUSR1, NULL, &now));
    CHECK_EQ(now.sa_handler, SIG_DFL);
}

CASE(sigsuspend_restores_the_mask) {
    sigset_t none, after;
    sigemptyset(&none);
    handle(SIGUSR1, record, SA_RESTART);
    mask(SIG_BLOCK, SIGUSR1);
    pid_t pid = CHILD(1, sleep_ms(10); OK(kill(getppid(), SIGUSR1)));
    CHECK_ERR(sigsuspend(&none), EINTR);
    CHECK_EQ(handled, 1);
    sigprocmask(SIG_BLOCK, NULL, &after);
    CHECK(sigismember(&after, SIGUSR1));
    raise(SIGUSR1);
    CHECK_ERR(ppoll(NULL, 0, NULL, &none), EINTR);
    CHECK_EQ(handled, 2);
    EXITS(pid, 0);
}

/* Starts a process that signals its parent until it is killed. */
static pid_t pester(void) {
    pid_t parent = getpid();
    return CHILD(1, while (kill(parent, SIGUSR1) == 0) sleep_ms(2));
}

static void stop(pid_t pid) {
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

CASE(blocked_calls_are_interrupted) {
    int ends[2];
    struct timespec left;
    OK(pipe(ends));
    handle(SIGUSR1, record, 0);
    on_cpu(2);
    pid_t pid = pester();
    CHECK_ERR(read(ends[0], &left, 1), EINTR);
    CHECK_ERR(waitpid(pid, NULL, 0), EINTR);
    CHECK_ERR(pause(), EINTR);
    CHECK_ERR(nanosleep(&(struct timespec){1000, 0}, &left), EINTR);
    CHECK(left.tv_sec > 800 && left.tv_sec <= 1000);
    stop(pid);
}

CASE(restart_hides_the_interruption) {
    int ends[2];
    char byte;
    OK(pipe(ends));
    handle(SIGUSR1, record, SA_RESTART);
    pid_t pid = pester(), writer = CHILD(2, sleep_ms(50); OK(write(ends[1], "x", 1)); sleep_ms(50));
    CHECK_EQ(read(ends[0], &byte, 1), 1);
    CHECK_EQ(waitpid(writer, NULL, 0), writer);
    CHECK_ERR(nanosleep(&(struct timespec){1000, 0}, NULL), EINTR);
    stop(pid);
}

CASE(alternate_stack) {
    stack_t stack = {.ss_sp = private_memory(16 * PAGE), .ss_size = 16 * PAGE}, now;
    OK(sigaltstack(NULL, &now));
    CHECK_EQ(now.ss_flags, SS_DISABLE);
    OK(sigaltstack(&stack, NULL));
    on_cpu(1);
    for (int flags = 0; flags <= SA_ONSTACK; flags += SA_ONSTACK) {
        handle(SIGUSR1, record, flags);
        raise(SIGUSR1);
        CHECK_EQ((size_t)(stack_in_handler - (char *)stack.ss_sp) < stack.ss_size, flags != 0);
    }
}

static void repair(int signal, siginfo_t *info, void *context) {
    (void)signal, (void)context;
    OK(mprotect((void *)((long)info->si_addr & -PAGE), PAGE, PROT_READ | PROT_WRITE));
    handled++;
}

CASE(faulting_instruction_runs_again) {
    volatile char *p = OK(mmap(NULL, 4 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    handle(SIGSEGV, repair, 0);
    for (int n = 0; n < 4; n++) p[n * PAGE] = n + 1;
    for (int n = 0; n < 4; n++) CHECK_EQ(p[n * PAGE], n + 1);
    CHECK_EQ(handled, 4);
}

CASE(blocked_fault_is_fatal) {
    handle(SIGSEGV, record, 0);
    DIES(CHILD(1, mask(SIG_BLOCK, SIGSEGV); *(volatile char *)stack_in_handler = 1), SIGSEGV);
}

static void disturb_floats(int signal, siginfo_t *info, void *context) {
    static volatile double x = 3;
    fesetround(FE_UPWARD);
    for (int n = 0; n < 10; n++) x = x / 7 + n;
    record(signal, info, context);
}

static double long_sum(void) {
    static volatile double step = 0.1;
    double sum = 0;
    for (int n = 1; n < 20000; n++) sum += step / n;
    return sum;
}

CASE(handler_leaves_a_computation_alone) {
    double want = long_sum();
    handle(SIGUSR1, disturb_floats, 0);
    pid_t pid = pester();
    while (handled < 20) CHECK(long_sum() == want);
    stop(pid);
}

static atomic_int receiver_tid;

static void *receiver(void *cpu) {
    on_cpu((long)cpu);
    mask(SIG_UNBLOCK, SIGUSR1);
    receiver_tid = gettid();
    while (handled < 2) {}
    return NULL;
}

CASE(signal_finds_the_thread_that_takes_it) {
    mask(SIG_BLOCK, SIGUSR1);
    on_cpu(0);
    pthread_t thread = start_thread(receiver, 1);
    AWAIT(receiver_tid);
    handle(SIGUSR1, record, 0); /* after the thread has left: its kernel must learn of the handler */
    OK(kill(getpid(), SIGUSR1));
    AWAIT(handled == 1);
    CHECK_EQ(handled_by, receiver_tid);
    EXITS(CHILD(2, OK(tgkill(getppid(), receiver_tid, SIGUSR1))), 0);
    join_thread(thread);
    CHECK_EQ(handled_by, receiver_tid);
}

static void *sleep_for_ever(void *unused) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, NULL);
    for (;;) pause();
    return unused;
}

/* A second thread holds the process where it is, so that the caller goes to the CPU alone. */
static void go_alone_to(int cpu) {
    start_thread(sleep_for_ever, 0);
    on_cpu(cpu);
}

CASE(raised_kill_and_stop_act_before_raise_returns) {
    int status;
    pid_t pid = CHILD(1, go_alone_to(2); raise(SIGKILL); mkdir("survived", 0700));
    DIES(pid, SIGKILL);
    CHECK_ERR(access("survived", F_OK), ENOENT);
    pid = CHILD(1, go_alone_to(2); raise(SIGSTOP); _exit(7));
    CHECK_EQ(waitpid(pid, &status, WUNTRACED), pid);
    CHECK(WIFSTOPPED(status));
    OK(kill(pid, SIGCONT));
    EXITS(pid, 7);
}

static void *take_any_signal(void *unused) {
    for (;;) pause();
    return unused;
}

CASE(first_thread_is_preferred_after_a_journey) {
    handle(SIGUSR1, record, 0);
    on_cpu(1);
    start_thread(take_any_signal, 0);
    on_cpu(2);
    on_cpu(1);
    pid_t pid = getpid();
    EXITS(CHILD(3, sleep_ms(20); OK(kill(pid, SIGUSR1))), 0);
    AWAIT(handled);
    CHECK_EQ(handled_by, pid);
}

CASE(ignored_signal_does_not_cut_a_write_short) {
    static char bytes[200000];
    int ends[2];
    OK(pipe(ends));
    pid_t pid = CHILD(1, go_alone_to(2); CHECK_EQ(write(ends[1], bytes, sizeof bytes), sizeof bytes));
    OK(close(ends[1]));
    OK(poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, -1));
    OK(kill(pid, SIGCHLD));
    sleep_ms(20);
    while (OK(read(ends[0], bytes, sizeof bytes))) {}
    EXITS(pid, 0);
}

static void *pause_on(void *cpu) {
    on_cpu((long)cpu);
    receiver_tid = gettid();
    for (;;) pause();
    return NULL;
}

CASE(first_thread_is_preferred_to_one_at_the_home) {
    handle(SIGUSR1, record, 0);
    on_cpu(1);
    start_thread(pause_on, 1);
    AWAIT(receiver_tid);
    on_cpu(2);
    for (int round = 1; round <= 5; round++) {
        EXITS(CHILD(0, OK(kill(getppid(), SIGUSR1))), 0);
        AWAIT(handled == round);
        CHECK_EQ(handled_by, getpid());
        sleep_ms(5);
    }
}

static void hold_until_the_second(int signal, siginfo_t *info, void *context) {
    static atomic_int begun;
    if (begun++ % 2 == 0) AWAIT(handled % 2);
    record(signal, info, context);
}

/* Both are pending while the first thread would take either. In its handler it blocks the second. */
CASE(signal_that_the_first_thread_comes_to_block_goes_to_another) {
    handle(SIGRTMIN, hold_until_the_second, SA_RESTART);
    on_cpu(1);
    start_thread(pause_on, 1);
    AWAIT(receiver_tid);
    on_cpu(2);
    for (int round = 1; round <= 5; round++) {
        EXITS(CHILD(1, OK(kill(getppid(), SIGRTMIN)); OK(kill(getppid(), SIGRTMIN))), 0);
        AWAIT(handled == 2 * round);
    }
}

static int stream[2];
static unsigned long_message[1 << 18];

enum { BY_WRITE, BY_SEND, BY_SENDFILE, WAYS };

static void *write_long_message(void *way) {
    int size = sizeof long_message, file = OK(open("message", O_RDONLY));
    on_cpu(2);
    switch ((long)way) {
    case BY_WRITE: CHECK_EQ(write(stream[1], long_message, size), size); break;
    case BY_SEND: CHECK_EQ(send(stream[1], long_message, size, 0), size); break;
    case BY_SENDFILE: CHECK_EQ(sendfile(stream[1], file, NULL, size), size);
    }
    return NULL;
}

CASE(signal_that_another_thread_takes_does_not_cut_a_write_short) {
    static unsigned got[COUNT(long_message)];
    for (int n = 0; n < COUNT(long_message); n += 100) long_message[n] = n;
    CHECK_EQ(write(OK(creat("message", 0600)), long_message, sizeof long_message), sizeof long_message);
    handle(SIGUSR1, record, 0);
    on_cpu(1);
    for (int way = 0; way < WAYS; way++) {
        OK(way == BY_WRITE ? pipe(stream) : socketpair(AF_UNIX, SOCK_STREAM, 0, stream));
        pthread_t writer = start_thread(write_long_message, way);
        for (size_t done = 0, signalled = 0; done < sizeof got;) {
            OK(poll(&(struct pollfd){stream[0], POLLIN, 0}, 1, -1));
            if (done >= signalled) signalled += 200000, OK(kill(getpid(), SIGUSR1)), sleep_ms(10);
            done += OK(read(stream[0], (char *)got + done, sizeof got - done));
        }
        join_thread(writer);
        CHECK_EQ(handled_by, getpid());
        CHECK(!memcmp(got, long_message, sizeof got));
    }
}

static void *receive_two_bytes(void *unused) {
    char got[3] = "";
    on_cpu(2);
    CHECK_EQ(recv(stream[0], got, 2, MSG_WAITALL), 2);
    CHECK_STR(got, "ab");
    return unused;
}

CASE(signal_that_another_thread_takes_does_not_cut_a_receive_short) {
    handle(SIGUSR1, record, 0);
    on_cpu(1);
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, stream));
    pthread_t reader = start_thread(receive_two_bytes, 0);
    CHECK_EQ(write(stream[1], "a", 1), 1);
    AWAIT(poll(&(struct pollfd){stream[0], POLLIN, 0}, 1, 0) == 0);
    OK(kill(getpid(), SIGUSR1));
    sleep_ms(20);
    CHECK_EQ(write(stream[1], "b", 1), 1);
    join_thread(reader);
}

static volatile long *steps;

static void *count_steps(void *cpu) {
    for (on_cpu((long)cpu);; usleep(50)) ++*steps;
    return NULL;
}

static atomic_int named_thread, taker;

static void note_taker(int signal) { (void)signal, taker = gettid(); }

static void *be_named(void *cpu) {
    sigset_t second;
    sigemptyset(&second);
    sigaddset(&second, SIGUSR2);
    OK(sigprocmask(SIG_BLOCK, &second, NULL));
    on_cpu((long)cpu);
    for (named_thread = gettid();;) pause();
    return NULL;
}

CASE(first_thread_can_be_signalled_until_it_is_reaped) {
    on_cpu(0);
    pid_t child = CHILD(1, on_cpu(2));
    OK(waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT));
    on_cpu(3);
    OK(tgkill(child, child, SIGTERM));
    OK(syscall(SYS_tkill, child, 0));
    CHECK_ERR(tgkill(getpid(), child, 0), ESRCH);
    EXITS(child, 0);
    CHECK_ERR(tgkill(child, child, 0), ESRCH);
}

static int first_thread_has_ended(pid_t pid) {
    char path[32], state = 0;
    snprintf(path, sizeof path, "/proc/%d/stat", pid);
    FILE *stat = fopen(path, "r");
    CHECK(stat && fscanf(stat, "%*d %*s %c", &state) == 1);
    fclose(stat);
    return state == 'Z';
}

static void tune(pid_t pid) {
    cpu_set_t cpus;
    OK(sched_getaffinity(pid, sizeof cpus, &cpus));
    OK(sched_setaffinity(pid, sizeof cpus, &cpus));
    OK(sched_getscheduler(pid));
}

CASE(first_thread_can_be_tuned_until_it_is_reaped) {
    on_cpu(0);
    pid_t child = CHILD(1, start_thread(pause_on, 2); syscall(SYS_exit, 0));
    AWAIT(first_thread_has_ended(child));
    tune(child);
    OK(kill(child, SIGKILL));
    OK(waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT));
    on_cpu(3);
    tune(child);
    CHECK_EQ(waitpid(child, NULL, 0), child);
    CHECK_ERR(sched_getaffinity(child, sizeof(cpu_set_t), &(cpu_set_t){0}), ESRCH);
}

CASE(id_of_a_thread_names_its_process) {
    signal(SIGUSR1, note_taker);
    signal(SIGUSR2, note_taker);
    on_cpu(1);
    start_thread(be_named, 2);
    AWAIT(named_thread);
    EXITS(CHILD(3, OK(kill(named_thread, 0)); CHECK_EQ(getpgid(named_thread), getpgrp()); OK(sigqueue(named_thread, SIGUSR1, (union sigval){0}))), 0);
    AWAIT(taker);
    CHECK_EQ(taker, named_thread);
    OK(kill(named_thread, SIGUSR2));
    AWAIT(taker == getpid());
    DIES(CHILD(3, named_thread = 0; start_thread(be_named, 4); AWAIT(named_thread); OK(kill(named_thread, SIGKILL)); pause()), SIGKILL);
}

static void *hold_a_signal(void *cpu) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, SIGUSR1);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    on_cpu((long)cpu);
    raise(SIGUSR1);
    named_thread = gettid();
    AWAIT(taker);
    OK(sigpending(&set));
    CHECK(!sigismember(&set, SIGUSR1));
    return NULL;
}

CASE(ignoring_a_signal_discards_it_in_every_thread) {
    on_cpu(1);
    pthread_t holder = start_thread(hold_a_signal, 2);
    AWAIT(named_thread);
    signal(SIGUSR1, SIG_IGN);
    taker = 1;
    join_thread(holder);
}

/* Not for the reference, whose other processes should be left in peace. */
CHIP_CASE(signal_to_all_reaches_processes_on_the_move) {
    pid_t movers[6];
    signal(SIGURG, note_taker);
    for (int i = 0; i < COUNT(movers); i++) movers[i] = CHILD(i, for (int n = i; !taker && n < 100; n++) on_cpu(n); AWAIT(taker));
    sleep_ms(2);
    OK(kill(-1, SIGURG));
    for (int i = 0; i < COUNT(movers); i++) EXITS(movers[i], 0);
}

/* The child's home is the parent's kernel, so the news has a shorter way than the stop has. */
CASE(no_thread_runs_once_the_parent_has_heard_of_a_stop) {
    int status;
    steps = shared_memory(PAGE);
    on_cpu(1);
    pid_t pid = CHILD(1, start_thread(count_steps, 2); for (;;) pause());
    for (int round = 0; round < 20; round++) {
        for (long was = *steps; *steps == was;) sleep_ms(2);
        sleep_ms(2);
        OK(kill(pid, SIGSTOP));
        CHECK_EQ(waitpid(pid, &status, WUNTRACED), pid);
        CHECK(WIFSTOPPED(status));
        long stopped_at = *steps;
        sleep_ms(5);
        CHECK_EQ(*steps, stopped_at);
        OK(kill(pid, SIGCONT));
    }
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

static int appended;

static void *append(void *cpu) {
    on_cpu((long)cpu);
    for (;;) CHECK_EQ(write(appended, "x", 1), 1);
    return NULL;
}

static long appended_size(void) {
    struct stat st;
    OK(fstat(appended, &st));
    return st.st_size;
}

/* The file is homed on a third CPU, so the child is nearly always in the middle of a write. */
CASE(no_call_takes_effect_once_the_parent_has_heard_of_a_stop) {
    int status;
    on_cpu(0);
    appended = OK(open("file", O_WRONLY | O_CREAT | O_APPEND, 0600));
    for (int threads = 1; threads <= 2; threads++) {
        pid_t pid = CHILD(1, if (threads == 2) start_thread(append, 2); append((void *)1));
        on_cpu(1);
        for (int round = 0; round < 15; round++) {
            for (long was = appended_size(); appended_size() < was + 2;) sleep_ms(1);
            OK(kill(pid, SIGSTOP));
            CHECK(waitpid(pid, &status, WUNTRACED) == pid && WIFSTOPPED(status));
            long stopped_at = appended_size();
            sleep_ms(5);
            CHECK_EQ(appended_size(), stopped_at);
            OK(kill(pid, SIGCONT));
        }
        OK(kill(pid, SIGKILL));
        DIES(pid, SIGKILL);
    }
}

static void *end_at_once(void *cpu) { return on_cpu((long)cpu), NULL; }

CASE(stop_is_told_while_threads_come_and_go) {
    int status;
    pid_t pid = CHILD(1, for (long n = 0;; n++) join_thread(start_thread(end_at_once, n)));
    for (int round = 0; round < 30; round++) {
        usleep(round * 50);
        OK(kill(pid, SIGSTOP));
        CHECK(waitpid(pid, &status, WUNTRACED) == pid && WIFSTOPPED(status));
        OK(kill(pid, SIGCONT));
    }
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

/* The thread that takes the first signal has not yet stopped the process when the second comes. */
CASE(continue_cancels_a_stop_that_is_under_way) {
    int asks[2], answers[2];
    char byte;
    OK(pipe(asks));
    OK(pipe(answers));
    on_cpu(1);
    pid_t pid = CHILD(1, signal(SIGTSTP, SIG_DFL); OK(setpgid(0, 0)); go_alone_to(2);
                      while (read(asks[0], &byte, 1) == 1) CHECK_EQ(write(answers[1], &byte, 1), 1));
    for (int round = 0; round < 40; round++) {
        CHECK_EQ(write(asks[1], "x", 1), 1);
        CHECK_EQ(read(answers[0], &byte, 1), 1);
        OK(kill(pid, SIGTSTP));
        usleep(round * round * 5);
        OK(kill(pid, SIGCONT));
    }
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

#ifdef __riscv
static void skip_instruction(int signal, siginfo_t *info, void *context) {
    unsigned long *registers = ((ucontext_t *)context)->uc_mcontext.__gregs;
    CHECK_EQ(info->si_addr, registers[REG_PC]);
    registers[REG_PC] += 4;
    registers[REG_A0] = signal;
}

CASE(handler_edits_the_context_of_a_trap) {
    handle(SIGILL, skip_instruction, 0);
    handle(SIGTRAP, skip_instruction, 0);
    register long a0 asm("a0");
    asm volatile("li a0, 0; .word 0xc0001073" : "=r"(a0)); /* unimp */
    CHECK_EQ(a0, SIGILL);
    asm volatile("li a0, 0; .word 0x00100073" : "=r"(a0)); /* ebreak */
    CHECK_EQ(a0, SIGTRAP);
}
#endif
