/* Things that name a process or a thread as their owner: pidfds, signal-driven files and priority-inheriting locks. */
#include "check.h"

#include <linux/futex.h>
#include <linux/sched.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

static int ends[2];

static long clone3(struct clone_args args) { return syscall(SYS_clone3, &args, sizeof args); }

CASE(clone_gives_a_pidfd_that_the_child_lacks) {
    int pidfd = -1, next = OK(dup(0));
    siginfo_t info;
    OK(close(next));
    pid_t pid = OK(clone3((struct clone_args){.flags = CLONE_PIDFD, .pidfd = (long)&pidfd, .exit_signal = SIGCHLD}));
    if (pid == 0) {
        on_cpu(1);
        _exit(fcntl(next, F_GETFD) == -1 ? 7 : 1);
    }
    CHECK(pidfd == next && fcntl(pidfd, F_GETFD) == FD_CLOEXEC);
    CHECK_EQ(poll(&(struct pollfd){pidfd, POLLIN, 0}, 1, -1), 1);
    OK(waitid(P_PIDFD, pidfd, &info, WEXITED));
    CHECK(info.si_pid == pid && info.si_status == 7);
}

CASE(clone_makes_no_child_if_it_cannot_give_the_pidfd) {
    int pidfd;
    CHECK_ERR(clone3((struct clone_args){.flags = CLONE_PIDFD, .pidfd = 8, .exit_signal = SIGCHLD}), EFAULT);
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 100}));
    CHECK_ERR(clone3((struct clone_args){.flags = CLONE_PIDFD, .pidfd = (long)&pidfd, .exit_signal = SIGCHLD}), EMFILE);
    CHECK_ERR(wait(NULL), ECHILD);
}

CASE(clone3_checks_its_arguments) {
    static uint64_t longer[40] = {[39] = 1};
    CHECK_ERR(syscall(SYS_clone3, longer, sizeof longer), E2BIG);
    CHECK_ERR(clone3((struct clone_args){.stack = (long)longer}), EINVAL);
    CHECK_ERR(clone3((struct clone_args){.stack_size = 64}), EINVAL);
    CHECK_ERR(clone3((struct clone_args){.set_tid_size = 1}), EINVAL);
}

CASE(nonblocking_pidfd_does_not_wait) {
    siginfo_t info;
    pid_t pid = CHILD(1, pause());
    int pidfd = OK(syscall(SYS_pidfd_open, pid, O_NONBLOCK));
    CHECK_ERR(waitid(P_PIDFD, pidfd, &info, WEXITED), EAGAIN);
    OK(waitid(P_PIDFD, pidfd, &info, WEXITED | WNOHANG));
    OK(kill(pid, SIGKILL));
    CHECK_EQ(poll(&(struct pollfd){pidfd, POLLIN, 0}, 1, -1), 1);
    OK(waitid(P_PIDFD, pidfd, &info, WEXITED));
    CHECK_EQ(info.si_pid, pid);
}

static atomic_int other_tid;

static void *idle_elsewhere(void *cpu) {
    on_cpu((long)cpu);
    other_tid = gettid();
    for (;;) pause();
    return NULL;
}

CASE(queued_signals_are_limited) {
    on_cpu(0);
    block(SIGRTMIN);
    start_thread(idle_elsewhere, 1);
    AWAIT(other_tid);
    OK(setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, 0}));
    CHECK_ERR(tgkill(getpid(), other_tid, SIGRTMIN), EAGAIN);
    CHECK_ERR(sigqueue(getpid(), SIGRTMIN, (union sigval){0}), EAGAIN);
    OK(kill(getpid(), SIGRTMIN));
}

CASE(owner_is_told_which_file_is_ready) {
    siginfo_t info;
    sigset_t set = block(SIGRTMIN);
    OK(pipe(ends));
    OK(fcntl(ends[0], F_SETOWN_EX, &(struct f_owner_ex){F_OWNER_TID, gettid()}));
    OK(fcntl(ends[0], F_SETSIG, SIGRTMIN));
    OK(fcntl(ends[0], F_SETFL, O_ASYNC));
    CHECK(fcntl(ends[0], F_GETFL) & O_ASYNC && fcntl(ends[0], F_GETSIG) == SIGRTMIN && fcntl(ends[0], F_GETOWN) == gettid());
    for (int cpu = 1; cpu < 3; cpu++) {
        EXITS(CHILD(cpu, CHECK_EQ(write(ends[1], "x", 1), 1)), 0);
        CHECK_EQ(sigwaitinfo(&set, &info), SIGRTMIN);
        CHECK(info.si_code == POLL_IN && info.si_fd == ends[0] && info.si_band & POLLIN);
    }
    OK(fcntl(ends[0], F_SETFL, 0));
    CHECK_EQ(write(ends[1], "x", 1), 1);
    CHECK_ERR(sigtimedwait(&set, NULL, &(struct timespec){0, 20000000}), EAGAIN);
    CHECK_ERR(fcntl(ends[0], F_SETOWN, 0x3ffffff0), ESRCH);
    CHECK_ERR(fcntl(ends[0], F_SETSIG, 65), EINVAL);
}

CASE(group_that_owns_a_socket_gets_sigio) {
    sigset_t set = block(SIGIO);
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    pid_t pid = CHILD(1, CHECK_EQ(sigwaitinfo(&set, NULL), SIGIO));
    OK(setpgid(pid, pid));
    OK(fcntl(ends[0], F_SETOWN, -pid));
    CHECK_EQ(fcntl(ends[0], F_GETOWN), -pid);
    OK(ioctl(ends[0], FIOASYNC, &(int){1}));
    CHECK_EQ(write(ends[1], "x", 1), 1);
    EXITS(pid, 0);
}

static struct {
    pthread_mutex_t mutex;
    long total;
} *counter;

static void make_counter(int robustness) {
    pthread_mutexattr_t kind;
    counter = shared_memory(PAGE);
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
    pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&kind, robustness);
    CHECK_EQ(pthread_mutex_init(&counter->mutex, &kind), 0);
}

static void *count(void *cpu) {
    on_cpu((long)cpu);
    for (int i = 0; i < 100; i++) {
        CHECK_EQ(pthread_mutex_lock(&counter->mutex), 0);
        long seen = counter->total;
        if (i % 8 == 0) sleep_ms(1);
        counter->total = seen + 1;
        CHECK_EQ(pthread_mutex_unlock(&counter->mutex), 0);
    }
    return NULL;
}

CASE(inheriting_mutex_excludes) {
    make_counter(PTHREAD_MUTEX_STALLED);
    pid_t pid = CHILD(3, count((void *)3));
    pthread_t threads[] = {start_thread(count, 0), start_thread(count, 1), start_thread(count, 2)};
    for (int i = 0; i < COUNT(threads); i++) join_thread(threads[i]);
    EXITS(pid, 0);
    CHECK_EQ(counter->total, 400);
}

CASE(inheriting_mutex_tells_of_its_owners_death) {
    make_counter(PTHREAD_MUTEX_ROBUST);
    pid_t pid = CHILD(1, {
        CHECK_EQ(pthread_mutex_lock(&counter->mutex), 0);
        counter->total = 1;
        sleep_ms(30);
    });
    AWAIT(*(volatile long *)&counter->total);
    CHECK_EQ(pthread_mutex_lock(&counter->mutex), EOWNERDEAD);
    EXITS(pid, 0);
}

static long futex(atomic_int *word, int op, struct timespec *deadline) { return syscall(SYS_futex, word, op, 0, deadline); }

static void ignore(int signal) { (void)signal; }

CASE(owned_futex_knows_its_owner_and_outlasts_signals) {
    atomic_int *word = shared_memory(PAGE);
    OK(futex(word, FUTEX_LOCK_PI, NULL));
    CHECK_EQ(*word, gettid());
    CHECK_ERR(futex(word, FUTEX_LOCK_PI, NULL), EDEADLK);
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore}, NULL));
    pid_t pid = CHILD(1, {
        CHECK_ERR(futex(word, FUTEX_UNLOCK_PI, NULL), EPERM);
        CHECK_ERR(futex(word, FUTEX_TRYLOCK_PI, NULL), EAGAIN);
        CHECK_ERR(futex(word, FUTEX_LOCK_PI, &(struct timespec){1, 0}), ETIMEDOUT);
        word[1] = 1;
        OK(futex(word, FUTEX_LOCK_PI, NULL));
        CHECK_EQ(*word & FUTEX_TID_MASK, gettid());
    });
    AWAIT(word[1]);
    sleep_ms(20);
    OK(kill(pid, SIGUSR1));
    sleep_ms(20);
    OK(futex(word, FUTEX_UNLOCK_PI, NULL));
    EXITS(pid, 0);
    *word = 0x3ffffff0;
    CHECK_ERR(futex(word, FUTEX_LOCK_PI, NULL), ESRCH);
}
