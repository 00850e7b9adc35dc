// Calls whose effect must be in force on every kernel by the time that anybody can know of them. Each case writes a byte
// to its output when all is in place, and TestEffectsComeFirst then breaks the link between HOME and AWAY for a while.
#include "../../../guest/tests/check.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>

enum { CALLER, HOME, AWAY, THIRD };

static int work[2], done[2], ready[2];
static atomic_int handled;
static __thread char byte;

static void count(int signal) { handled++; }
static void put(int fd) { CHECK_EQ(write(fd, "x", 1), 1); }
static void get(int fd) { CHECK_EQ(TEMP_FAILURE_RETRY(read(fd, &byte, 1)), 1); }
static void break_link(void) { sleep_ms(20), put(1), sleep_ms(20); }

static void *idle(void *unused) {
    for (;;) pause();
    return NULL;
}

// Forks a process whose home stays at HOME, with a thread there that blocks every signal.
static pid_t fork_anchored(void) {
    sigset_t all, old;
    on_cpu(AWAY);
    OK(pipe(work)), OK(pipe(done)), OK(pipe(ready));
    on_cpu(HOME);
    pid_t pid = OK(fork());
    if (pid) {
        close(done[1]), on_cpu(CALLER);
        return pid;
    }
    OK(setpgid(0, 0));
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, &old);
    start_thread(idle, 0);
    sigprocmask(SIG_SETMASK, &old, NULL);
    return 0;
}

// Answers a piece of work, unless a handler has run. The first piece only fetches all that it needs.
__attribute__((noreturn)) static void *worker(void *blocked) {
    on_cpu(AWAY);
    if (blocked) block((long)blocked);
    for (;;) {
        get(work[0]);
        if (handled) _exit(0);
        put(done[1]);
    }
}

static void check_no_work_after(pid_t pid, int (*send)(pid_t, int), int signal) {
    put(work[1]), get(done[0]);
    break_link();
    OK(send(pid, signal));
    put(work[1]);
    if (signal == SIGSTOP) OK(waitpid(pid, NULL, WUNTRACED)), OK(kill(pid, SIGKILL));
    CHECK_EQ(read(done[0], &byte, 1), 0);
    wait_status(pid);
}

static void signal_worker(int (*send)(pid_t, int), int number) {
    pid_t pid = fork_anchored();
    if (!pid) signal(SIGUSR1, count), worker(NULL);
    check_no_work_after(pid, send, number);
}

CASE(killed) { signal_worker(kill, SIGKILL); }
CASE(terminated) { signal_worker(kill, SIGTERM); }
CASE(stopped) { signal_worker(kill, SIGSTOP); }
CASE(handler_runs) { signal_worker(kill, SIGUSR1); }
CASE(group_is_signalled) { signal_worker(killpg, SIGUSR1); }

// The worker is not the thread to take the signal.
static void terminate_sibling(int (*send)(pid_t, int), int cpu) {
    pid_t pid = fork_anchored();
    if (!pid) on_cpu(cpu), put(ready[1]), start_thread(worker, SIGTERM), idle(NULL);
    get(ready[0]);
    check_no_work_after(pid, send, SIGTERM);
}

static int kill_first_thread(pid_t pid, int signal) { return tgkill(pid, pid, signal); }

CASE(sibling_is_terminated) { terminate_sibling(kill, THIRD); }
CASE(sibling_is_terminated_alone) { terminate_sibling(kill_first_thread, HOME); }

static void *hop(void *unused) {
    on_cpu(HOME), on_cpu(AWAY), put(ready[1]);
    for (;;) on_cpu(HOME), on_cpu(AWAY);
    return NULL;
}

// The only thread that does not block the signal goes to and fro, and in some rounds the link breaks under it.
CASE(sibling_of_a_traveller_is_terminated) {
    on_cpu(THIRD);
    OK(pipe(ready));
    for (int round = 0; round < 16; round++) {
        pid_t pid = OK(fork());
        if (!pid) {
            start_thread(hop, 0), block(SIGTERM), get(ready[0]);
            usleep(round * 170), break_link();
            kill(getpid(), SIGTERM);
            FAIL("it runs on");
        }
        DIES(pid, SIGTERM);
        sleep_ms(1000);
    }
}

static void *idle_at_third(void *unused) {
    on_cpu(THIRD), put(ready[1]);
    return idle(NULL);
}

// Leaves SIGTERM unblocked for a while, when none is pending.
static void *unblocker(void *unused) {
    on_cpu(AWAY);
    for (int round = 0;; round++) { // the first only fetches all that it needs
        sigset_t set = block(SIGTERM);
        put(ready[1]), get(work[0]);
        sigprocmask(SIG_UNBLOCK, &set, NULL);
        sleep_ms(round * 350);
    }
    return NULL;
}

static pid_t send_aside(pid_t pid, int signal) {
    pid_t sender = OK(fork());
    if (!sender) _exit(kill(pid, signal));
    return sender;
}

// AWAY is asked about the first signal when that has been taken, and THIRD answers when the second is pending.
CASE(blocked_signal_does_not_kill) {
    on_cpu(CALLER);
    OK(pipe(work)), OK(pipe(done)), OK(pipe(ready));
    on_cpu(HOME);
    pid_t pid = OK(fork());
    if (!pid) {
        sigset_t set = block(SIGTERM);
        block(SIGUSR2), start_thread(idle_at_third, 0), start_thread(unblocker, 0);
        put(work[1]), get(done[0]), sigwaitinfo(&set, NULL), put(work[1]);
        idle(NULL);
    }
    on_cpu(CALLER);
    for (int i = 0; i < 3; i++) get(ready[0]);
    sleep_ms(20), CHECK_EQ(write(1, "2", 1), 1), sleep_ms(20);
    pid_t sender = send_aside(pid, SIGTERM);
    sleep_ms(50), put(done[1]), sleep_ms(150);
    pid_t nudger = send_aside(pid, SIGUSR2); // so that AWAY asks at once for what it has missed
    get(ready[0]);
    OK(kill(pid, SIGTERM));
    EXITS(sender, 0);
    EXITS(nudger, 0);
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

static void *quitter(void *signal) {
    on_cpu(AWAY);
    put(ready[1]), get(work[0]);
    if (signal) raise((long)signal);
    _exit(3);
}

static pid_t join_quitter(int cpu, int signal) {
    pid_t pid = fork_anchored();
    if (!pid) on_cpu(cpu), join_thread(start_thread(quitter, signal)), put(done[1]), _exit(0);
    get(ready[0]);
    break_link();
    put(work[1]);
    CHECK_EQ(read(done[0], &byte, 1), 0);
    return pid;
}

CASE(exit_is_not_joined) { EXITS(join_quitter(AWAY, 0), 3); }
CASE(exit_is_not_joined_from_afar) { EXITS(join_quitter(THIRD, 0), 3); }
CASE(crash_is_not_joined) { DIES(join_quitter(AWAY, SIGABRT), SIGABRT); }

static pid_t doomed;

static void *watcher(void *unused) {
    on_cpu(AWAY);
    put(ready[1]);
    while (tgkill(getpid(), doomed, 0) == 0) sleep_ms(1);
    put(done[1]);
    return NULL;
}

static void *bystander(void *unused) {
    on_cpu(THIRD);
    doomed = gettid();
    start_thread(watcher, 0);
    return idle(NULL);
}

CASE(killed_thread_is_not_missed) {
    pid_t pid = fork_anchored();
    if (!pid) on_cpu(AWAY), start_thread(bystander, 0), idle(NULL);
    get(ready[0]);
    break_link();
    OK(kill(pid, SIGKILL));
    CHECK_EQ(read(done[0], &byte, 1), 0);
    DIES(pid, SIGKILL);
}

static pthread_barrier_t together;

static void handle_once(int signal) { OK(sigaction(signal, &(struct sigaction){.sa_handler = count, .sa_flags = SA_RESETHAND}, NULL)); }

static void *raiser(void *cpu) {
    on_cpu((long)cpu);
    for (;;) {
        pthread_barrier_wait(&together);
        sigaction(SIGWINCH, NULL, &(struct sigaction){0}); // this kernel now has a copy
        pthread_barrier_wait(&together);
        raise(SIGWINCH);
        pthread_barrier_wait(&together);
    }
    return NULL;
}

CASE(one_shot_handler_runs_once) {
    pthread_barrier_init(&together, NULL, 4);
    for (int cpu = 1; cpu <= 3; cpu++) start_thread(raiser, cpu);
    for (int round = 0; round < 20; round++) {
        handled = 0;
        handle_once(SIGWINCH);
        for (int step = 0; step < 3; step++) pthread_barrier_wait(&together);
        CHECK_EQ(handled, 1);
    }
}

static void *late_raiser(void *unused) {
    on_cpu(AWAY);
    for (int round = 0; round < 2; round++) { // the first only fetches all that it needs
        sigaction(SIGWINCH, NULL, &(struct sigaction){0});
        put(ready[1]), get(work[0]);
        raise(round ? SIGWINCH : SIGURG);
    }
    return NULL;
}

CASE(one_shot_handler_undoes_no_sigaction) {
    pid_t pid = fork_anchored();
    if (!pid) {
        signal(SIGURG, count), handle_once(SIGWINCH);
        pthread_t thread = start_thread(late_raiser, 0);
        get(ready[0]), put(work[1]), get(ready[0]);
        put(done[1]), sleep_ms(35);
        signal(SIGWINCH, count);
        join_thread(thread);
        CHECK(signal(SIGWINCH, SIG_DFL) == count);
        _exit(0);
    }
    get(done[0]);
    break_link();
    put(work[1]);
    EXITS(pid, 0);
}

// The owner's pid is made on one kernel, its home is on a second, and what it watches is on a third.
static void check_signal_of(void (*open_ends)(int[2]), int signal_number, void (*cause)(int[2])) {
    int ends[2];
    on_cpu(AWAY);
    open_ends(ends);
    on_cpu(THIRD);
    pid_t pid = OK(fork());
    if (pid) {
        EXITS(pid, 0);
        return;
    }
    on_cpu(HOME);
    signal(SIGIO, SIG_IGN), signal(signal_number, count);
    OK(fcntl(ends[0], F_SETOWN, getpid()));
    OK(fcntl(ends[0], F_SETFL, O_ASYNC));
    for (int round = 1; round <= 5; round++) {
        cause(ends);
        CHECK_EQ(handled, round);
    }
    _exit(0);
}

static void open_pipe(int ends[2]) { OK(pipe(ends)); }
static void open_sockets(int ends[2]) { OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends)); }
static void write_byte(int ends[2]) { put(ends[1]); }
static void send_urgent(int ends[2]) { OK(send(ends[1], "x", 1, MSG_OOB)); }

CASE(sigio_of_a_pipe) { check_signal_of(open_pipe, SIGIO, write_byte); }
CASE(sigio_of_a_socket) { check_signal_of(open_sockets, SIGIO, write_byte); }
CASE(sigurg) { check_signal_of(open_sockets, SIGURG, send_urgent); }

// The signal follows the thread's trail, and the answer to the call comes straight.
static void check_timer_ends(int deleted) {
    signal(SIGUSR1, count);
    start_thread(idle, 0);
    for (int cpu = 1; cpu <= 5; cpu++) on_cpu(cpu);
    for (int round = 0; round < 10; round++) {
        timer_t timer;
        struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, ._sigev_un._tid = gettid()};
        OK(timer_create(CLOCK_MONOTONIC, &event, &timer));
        OK(timer_settime(timer, 0, &(struct itimerspec){{0, 500000}, {0, 500000}}, NULL));
        usleep(round * 200);
        OK(deleted ? timer_delete(timer) : timer_settime(timer, 0, &(struct itimerspec){0}, NULL));
        int before = handled;
        sleep_ms(20);
        CHECK_EQ(handled, before);
    }
}

CASE(deleted_timer_is_silent) { check_timer_ends(1); }
CASE(disarmed_timer_is_silent) { check_timer_ends(0); }

static int replaced;

static void *call_at_each_delay(void *call) {
    on_cpu(HOME);
    for (int round = 0;; round++) {
        get(work[0]);
        usleep(round * 150);
        ((void (*)(void))call)();
        put(done[1]);
    }
    return NULL;
}

// The link breaks at another point of the call in each round, and the call's socket is then replaced and closed.
static void replace_in_mid_call(void (*call)(void)) {
    on_cpu(CALLER);
    OK(pipe(work)), OK(pipe(done));
    start_thread(call_at_each_delay, (long)call);
    on_cpu(AWAY);
    for (int round = 0; round < 30; round++) {
        int ends[2], new = OK(socket(AF_UNIX, SOCK_DGRAM, 0));
        OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends));
        for (int i = 0; i < 8; i++) OK(send(ends[1], "", 0, 0));
        replaced = ends[0];
        put(work[1]), usleep(5000), put(1), sleep_ms(50);
        OK(dup2(new, replaced));
        get(done[0]), sleep_ms(1000);
        CHECK_EQ(poll(&(struct pollfd){new, 0, 0}, 1, 0), 0);
        OK(close(new)), OK(close(ends[0])), OK(close(ends[1]));
    }
}

static void bind_to_a_path(void) {
    OK(bind(replaced, (struct sockaddr *)&(struct sockaddr_un){AF_UNIX, "s"}, sizeof(struct sockaddr_un)));
    OK(unlink("s"));
}

static void receive_batch(void) { CHECK(recvmmsg(replaced, (struct mmsghdr[8]){0}, 8, MSG_DONTWAIT, NULL) > 0 || errno == EAGAIN); }

CASE(bind_makes_its_node_once) { replace_in_mid_call(bind_to_a_path); }
CASE(batch_that_is_cut_short_leaves_no_error) { replace_in_mid_call(receive_batch); }

static void *signal_first_thread(void *unused) {
    on_cpu(CALLER);
    sleep_ms(2000); // until the link is whole again
    OK(tgkill(getpid(), getpid(), SIGUSR1));
    return NULL;
}

HELPER(wander) {
    for (cpus = 0; cpus <= THIRD; cpus++) cpu_ids[cpus] = cpus;
    signal(SIGUSR1, count), alarm(20);
    pthread_t thread = start_thread(signal_first_thread, 0);
    on_cpu(AWAY), on_cpu(THIRD);
    join_thread(thread);
    return handled != 1;
}

static void *take_over(void *unused) {
    get(ready[0]), break_link();
    execl(self, self, "wander", NULL);
    FAIL("exec: %m");
}

// The first thread has passed through AWAY, which hears of its end only when the one that has taken its id has passed through too.
CASE(heir_of_the_first_thread_is_found) {
    on_cpu(CALLER);
    pid_t pid = OK(fork());
    if (!pid) {
        OK(pipe(ready));
        start_thread(take_over, 0);
        on_cpu(AWAY), on_cpu(HOME), put(ready[1]), idle(NULL);
    }
    EXITS(pid, 0);
}

// Makes a directory at HOME, which AWAY can then find and search without a word to HOME.
static void make_far_directory(void) {
    on_cpu(HOME), OK(mkdir("far", 0710));
    on_cpu(AWAY), OK(access("far/.", F_OK));
}

static void check_far_directory(int at, const char *path) {
    struct stat st;
    OK(fstatat(at, path, &st, 0));
    CHECK_EQ(st.st_mode, S_IFDIR | 0710);
}

CASE(directory_is_held_when_chdir_returns) {
    int top = OK(open(".", O_PATH));
    make_far_directory(), break_link();
    OK(chdir("far"));
    on_cpu(THIRD), OK(unlinkat(top, "far", AT_REMOVEDIR));
    check_far_directory(AT_FDCWD, ".");
}

CASE(directory_is_held_when_open_returns) {
    make_far_directory(), break_link();
    int far = OK(open("far", O_RDONLY));
    on_cpu(THIRD), OK(rmdir("far"));
    check_far_directory(far, ".");
}

// Only the directory that is being left keeps "far" alive.
CASE(removed_parent_is_held_before_its_child_is_left) {
    make_far_directory();
    on_cpu(THIRD), OK(mkdir("far/near", 0700));
    int top = OK(open(".", O_PATH));
    OK(chdir("far/near")), OK(unlinkat(top, "far/near", AT_REMOVEDIR)), OK(unlinkat(top, "far", AT_REMOVEDIR));
    on_cpu(AWAY), break_link();
    OK(chdir(".."));
    on_cpu(THIRD), sleep_ms(20);
    OK(chdir(".."));
}

static pid_t victim;

static void *idle_as_victim(void *unused) {
    on_cpu(AWAY), victim = gettid(), put(ready[1]);
    return idle(NULL);
}

CASE(tgkill_is_fatal_where_the_actions_are_not_known) {
    pid_t pid = CHILD(HOME, {
        OK(pipe(ready)), start_thread(idle_as_victim, 0), get(ready[0]);
        sleep_ms(20), signal(SIGUSR1, SIG_IGN); // which takes them from AWAY
        OK(tgkill(getpid(), victim, SIGTERM));
    });
    DIES(pid, SIGTERM);
}

// The orphan's home is HOME, and its parent ends at CALLER.
CASE(orphan_has_its_signal_when_wait_returns) {
    int told[2];
    on_cpu(AWAY), OK(pipe(work)), OK(pipe(done)), OK(pipe(ready));
    on_cpu(CALLER), OK(pipe(told));
    pid_t parent = CHILD(CALLER, {
        CHILD(HOME, OK(prctl(PR_SET_PDEATHSIG, SIGKILL)), start_thread(worker, 0), get(ready[0]), umask(1), idle(NULL)); // which takes its attributes from AWAY
        close(done[1]), get(told[0]);
    });
    close(done[1]), put(work[1]), get(done[0]), put(ready[1]);
    break_link();
    put(told[1]);
    EXITS(parent, 0);
    put(work[1]);
    CHECK_EQ(read(done[0], &byte, 1), 0);
}

// The signal goes from the pipe's kernel to the one that made the owner's pid.
CASE(sigio_of_a_last_close_comes_before_wait_returns) {
    on_cpu(AWAY), OK(pipe(work)), OK(pipe(ready));
    on_cpu(HOME);
    pid_t owner = CHILD(CALLER, {
        signal(SIGIO, count);
        pid_t child = CHILD(THIRD, get(ready[0]));
        close(work[1]), OK(fcntl(work[0], F_SETOWN, getpid())), OK(fcntl(work[0], F_SETFL, O_ASYNC));
        sleep_ms(100), break_link();
        put(ready[1]);
        EXITS(child, 0);
        CHECK_EQ(handled, 1);
    });
    close(work[1]), on_cpu(CALLER);
    EXITS(owner, 0);
}

static void compute_for(long milliseconds) {
    struct timespec now;
    do {
        for (volatile int i = 0; i < 10000; i++) {}
        OK(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now));
    } while (now.tv_sec * 1000 + now.tv_nsec / 1000000 < milliseconds);
}

// The signal goes from AWAY by way of HOME, which made the owner's pid, and the answer to the call comes straight.
CASE(disarmed_timer_on_the_clock_of_another_process_is_silent) {
    on_cpu(AWAY), OK(pipe(work)), OK(pipe(done));
    pid_t watched = CHILD(AWAY, get(work[0]), compute_for(3), put(done[1]), idle(NULL));
    clockid_t clock;
    CHECK_EQ(clock_getcpuclockid(watched, &clock), 0);
    on_cpu(HOME);
    EXITS(CHILD(THIRD, {
        timer_t timer;
        signal(SIGUSR1, count);
        OK(timer_create(clock, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1}, &timer));
        OK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000000}, NULL));
        break_link(), put(work[1]), get(done[0]);
        OK(timer_settime(timer, 0, &(struct itimerspec){0}, NULL));
        int before = handled;
        sleep_ms(1500);
        CHECK_EQ(handled, before);
        OK(timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL)); // which is due at once
        AWAIT(handled > before);
    }), 0);
    OK(kill(watched, SIGKILL));
    DIES(watched, SIGKILL);
}
