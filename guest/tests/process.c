/* Processes: fork, vfork, wait, groups and sessions, with parent and child on different CPUs. */
#include "check.h"

#include <spawn.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/utsname.h>

CASE(child_knows_itself_and_its_parent) {
    pid_t parent = getpid(), *seen = shared_memory(PAGE);
    pid_t pid = CHILD(1, *seen = getpid(); CHECK_EQ(getppid(), parent); CHECK_EQ(gettid(), getpid()); _exit(42));
    EXITS(pid, 42);
    CHECK_EQ(*seen, pid);
    CHECK_ERR(kill(pid, 0), ESRCH);
}

CASE(wait_without_children) {
    CHECK_ERR(wait(NULL), ECHILD);
    CHECK_ERR(waitpid(getpid(), NULL, 0), ECHILD);
    CHECK_ERR(waitpid(-1, NULL, 0x100), EINVAL);
}

CASE(nohang_and_nowait) {
    atomic_int *go = shared_memory(PAGE);
    pid_t pid = CHILD(1, AWAIT(*go); _exit(0x103));
    CHECK_EQ(waitpid(pid, NULL, WNOHANG), 0);
    *go = 1;
    siginfo_t info;
    OK(waitid(P_PID, pid, &info, WEXITED | WNOWAIT));
    CHECK(info.si_pid == pid && info.si_code == CLD_EXITED && info.si_status == 3);
    OK(kill(pid, 0));
    on_cpu(2);
    CHECK_EQ(waitpid(-1, NULL, WNOHANG), pid);
}

CASE(each_of_many_children_is_reaped_once) {
    pid_t pids[100];
    for (int n = 0; n < COUNT(pids); n++) {
        if (n % 10 == 0) on_cpu(n / 10);
        pids[n] = CHILD(n, _exit(n));
    }
    for (int n = 0, status; n < COUNT(pids); n++) {
        pid_t pid = OK(wait(&status));
        CHECK_EQ(pids[WEXITSTATUS(status)], pid);
        pids[WEXITSTATUS(status)] = 0;
    }
    CHECK_ERR(wait(NULL), ECHILD);
}

static int descend(int depth) {
    if (depth > 0) EXITS(CHILD(depth, _exit(descend(depth - 1))), depth - 1);
    return depth;
}

CASE(chain_of_forks) { descend(20); }

CASE(orphan_gets_a_new_parent) {
    atomic_int *adopted = shared_memory(PAGE);
    EXITS(CHILD(1, pid_t parent = getpid(); CHILD(2, AWAIT(getppid() != parent); *adopted = 1)), 0);
    AWAIT(*adopted);
    CHECK_ERR(wait(NULL), ECHILD);
}

CASE(ignored_sigchld_leaves_no_zombie) {
    signal(SIGCHLD, SIG_IGN);
    CHILD(1, sleep_ms(10));
    CHECK_ERR(wait(NULL), ECHILD);
}

CASE(sigchld_names_the_child) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, SIGCHLD);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    pid_t pid = CHILD(1, _exit(9));
    siginfo_t info;
    CHECK_EQ(sigwaitinfo(&set, &info), SIGCHLD);
    CHECK(info.si_pid == pid && info.si_code == CLD_EXITED && info.si_status == 9);
    CHECK_EQ(waitpid(pid, NULL, WNOHANG), pid);
}

static void *only_pause(void *unused) { return pause(), unused; }

CASE(first_threads_mask_keeps_sigchld_wherever_that_is) {
    sigset_t set, pending;
    sigemptyset(&set);
    sigaddset(&set, SIGCHLD);
    on_cpu(0);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    start_thread(only_pause, 0);
    on_cpu(1);
    for (int blocked = 0; blocked < 2; blocked++) {
        OK(sigprocmask(blocked ? SIG_BLOCK : SIG_UNBLOCK, &set, NULL));
        EXITS(CHILD(2, _exit(9)), 9);
        OK(sigprocmask(SIG_BLOCK, &set, NULL));
        OK(sigpending(&pending));
        CHECK_EQ(sigismember(&pending, SIGCHLD), blocked);
    }
}

CASE(ignored_sigchld_is_not_sent_though_it_is_blocked) {
    sigset_t pending;
    signal(SIGCHLD, SIG_IGN);
    block(SIGCHLD);
    pid_t pid = CHILD(1, raise(SIGSTOP));
    CHECK_EQ(waitpid(pid, NULL, WUNTRACED), pid);
    OK(kill(pid, SIGCONT));
    CHECK_ERR(waitpid(pid, NULL, 0), ECHILD);
    OK(sigpending(&pending));
    CHECK(!sigismember(&pending, SIGCHLD));
}

CASE(vfork_shares_memory_and_holds_the_parent) {
    static volatile int written;
    pid_t pid = OK(vfork());
    if (pid == 0) {
        syscall(SYS_nanosleep, &(struct timespec){0, 10000000}, NULL);
        written = 1;
        _exit(5);
    }
    CHECK_EQ(written, 1);
    EXITS(pid, 5);
}

/* The child outlasts its parent, which only the signal can end. */
CASE(fatal_signal_ends_a_parent_held_in_vfork) {
    for (int to_thread = 0; to_thread < 2; to_thread++) {
        int born[2], release[2];
        char byte;
        OK(pipe(born));
        OK(pipe(release));
        pid_t parent = CHILD(1, {
            close(release[1]);
            if (OK(vfork()) == 0) _exit(write(born[1], "x", 1) + read(release[0], &byte, 1));
        });
        CHECK_EQ(read(born[0], &byte, 1), 1);
        OK(kill(parent, SIGWINCH));
        OK(to_thread ? tgkill(parent, parent, SIGTERM) : kill(parent, SIGTERM));
        DIES(parent, SIGTERM);
        close(release[1]);
        close(born[1]);
        CHECK_EQ(read(born[0], &byte, 1), 0);
    }
}

HELPER(leave) { return atoi(argv[1]); }

CASE(spawn_reports_success_and_failure) {
    pid_t pid;
    on_cpu(1);
    CHECK_EQ(posix_spawn(&pid, self, NULL, NULL, (char *[]){self, "leave", "7", NULL}, environ), 0);
    EXITS(pid, 7);
    CHECK_EQ(posix_spawn(&pid, "/no/such/program", NULL, NULL, (char *[]){"x", NULL}, environ), ENOENT);
}

CASE(group_is_signalled_and_awaited_as_one) {
    pid_t pids[4], outsider = CHILD(1, pause());
    for (int n = 0; n < COUNT(pids); n++) {
        pids[n] = CHILD(n + 1, pause());
        OK(setpgid(pids[n], pids[0]));
        CHECK_EQ(getpgid(pids[n]), pids[0]);
    }
    on_cpu(5);
    OK(kill(-pids[0], SIGTERM));
    for (int n = 0, status; n < COUNT(pids); n++) {
        CHECK(OK(waitpid(-pids[0], &status, 0)) != outsider);
        CHECK(WIFSIGNALED(status) && WTERMSIG(status) == SIGTERM);
    }
    CHECK_ERR(waitpid(-pids[0], NULL, 0), ECHILD);
    CHECK_ERR(kill(-pids[0], 0), ESRCH);
    OK(kill(outsider, SIGKILL));
    DIES(outsider, SIGKILL);
}

CASE(group_lasts_until_its_leader_is_waited_for) {
    siginfo_t info;
    pid_t leader = CHILD(1, OK(setpgid(0, 0)));
    OK(waitid(P_PID, leader, &info, WEXITED | WNOWAIT));
    OK(kill(-leader, SIGTERM));
    pid_t member = CHILD(2, pause());
    OK(setpgid(member, leader));
    OK(kill(-leader, SIGKILL));
    DIES(member, SIGKILL);
    EXITS(leader, 0);
    CHECK_ERR(kill(-leader, 0), ESRCH);
}

CASE(group_lasts_until_its_last_member_is_waited_for) {
    siginfo_t info;
    pid_t leader = CHILD(1, pause()), member = CHILD(2, pause()), late = CHILD(3, pause());
    OK(setpgid(leader, leader));
    OK(setpgid(member, leader));
    OK(kill(-leader, SIGKILL));
    DIES(leader, SIGKILL);
    OK(waitid(P_PID, member, &info, WEXITED | WNOWAIT));
    OK(kill(-leader, SIGTERM));
    OK(setpgid(late, leader));
    OK(kill(-leader, SIGKILL));
    DIES(late, SIGKILL);
    DIES(member, SIGKILL);
    CHECK_ERR(setpgid(0, leader), EPERM);
    CHECK_ERR(kill(-leader, 0), ESRCH);
}

CASE(group_lasts_for_a_zombie_whose_parent_has_left_it) {
    EXITS(CHILD(1, {
        siginfo_t info;
        pid_t outer = getpgrp(), group = getpid();
        OK(setpgid(0, 0));
        pid_t child = CHILD(2, {});
        OK(waitid(P_PID, child, &info, WEXITED | WNOWAIT));
        OK(setpgid(0, outer));
        OK(kill(-group, SIGTERM));
        EXITS(child, 0);
        CHECK_ERR(kill(-group, 0), ESRCH);
    }), 0);
}

static void *dirty_pages_elsewhere(void *cpu) {
    on_cpu((long)cpu);
    for (char *pages = private_memory(64 * PAGE);; sleep_ms(1)) memset(pages, 1, 64 * PAGE);
    return NULL;
}

static volatile sig_atomic_t told_to_end;
static void note_end(int signal) { told_to_end = signal; }

/* A fork of a process that spans kernels takes long enough for a signal to come in the middle. A child that
 * missed it would hold the pipe open for good. */
CASE(signal_to_a_group_reaches_a_child_that_is_being_forked) {
    for (int round = 0; round < 12; round++) {
        int ends[2], sent = round % 2 ? SIGKILL : SIGUSR1;
        OK(pipe(ends));
        pid_t leader = CHILD(0, {
            sigset_t all, none;
            sigfillset(&all), sigemptyset(&none);
            OK(setpgid(0, 0));
            signal(SIGUSR1, note_end);
            sigprocmask(SIG_SETMASK, &all, NULL);
            for (long n = 1; n < 4; n++) start_thread(dirty_pages_elsewhere, n);
            sigprocmask(SIG_SETMASK, &none, NULL);
            for (int n = 0; n < 200 && !told_to_end; n++) {
                if (OK(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)) == 0) break;
                if (n == 2) CHECK_EQ(write(ends[1], "", 1), 1);
            }
            AWAIT(told_to_end);
        });
        OK(close(ends[1]));
        CHECK_EQ(read(ends[0], &(char){0}, 1), 1);
        sleep_ms(round);
        OK(kill(-leader, sent));
        CHECK_EQ(read(ends[0], &(char){0}, 1), 0);
        wait_status(leader);
        OK(close(ends[0]));
    }
}

CASE(child_inherits_its_group) {
    pid_t leader = CHILD(1,
        OK(setpgid(0, 0));
        signal(SIGUSR1, SIG_DFL);
        pid_t group = getpid(), pid = CHILD(2, CHECK_EQ(getpgrp(), group); pause());
        signal(SIGUSR1, SIG_IGN);
        OK(kill(0, SIGUSR1));
        DIES(pid, SIGUSR1));
    EXITS(leader, 0);
}

CASE(new_session) {
    pid_t old = OK(getsid(0));
    EXITS(CHILD(1,
        CHECK_EQ(getsid(0), old);
        CHECK_EQ(setsid(), getpid());
        CHECK(getsid(0) == getpid() && getpgrp() == getpid());
        CHECK_ERR(setsid(), EPERM);
        CHECK_ERR(setpgid(0, getppid()), EPERM)), 0);
    CHECK_ERR(getpgid(0x3ffffff0), ESRCH);
}

CASE(stop_and_continue) {
    atomic_long *beats = shared_memory(PAGE);
    pid_t pid = CHILD(1, for (;; sleep_ms(1)) ++*beats);
    int status;
    AWAIT(*beats);
    OK(kill(pid, SIGSTOP));
    CHECK_EQ(waitpid(pid, &status, WUNTRACED), pid);
    CHECK(WIFSTOPPED(status) && WSTOPSIG(status) == SIGSTOP);
    long stopped_at = *beats;
    sleep_ms(30);
    CHECK_EQ(*beats, stopped_at);
    OK(kill(pid, SIGCONT));
    CHECK_EQ(waitpid(pid, &status, WCONTINUED), pid);
    CHECK(WIFCONTINUED(status));
    AWAIT(*beats > stopped_at);
    OK(kill(pid, SIGSTOP));
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

static void stop_by_default(void) {
    signal(SIGTSTP, SIG_DFL);
    signal(SIGHUP, SIG_DFL);
}

CASE(orphaned_group_is_not_stopped_from_the_keyboard) {
    int status;
    stop_by_default();
    pid_t pid = CHILD(1, OK(setsid()); raise(SIGTSTP); EXITS(CHILD(2, raise(SIGTSTP)), 0));
    CHECK(waitpid(pid, &status, WUNTRACED) == pid && status == 0);

    atomic_int *went_on = shared_memory(PAGE);
    EXITS(CHILD(1, pid = getpid(); CHILD(2, OK(setpgid(0, 0)); AWAIT(getppid() != pid); raise(SIGTSTP); *went_on = 1)), 0);
    AWAIT(*went_on);
}

static atomic_int *hangups;

static void count_hangup(int signal) { (void)signal, ++*hangups; }

/* Forks a child that stops, in a group of its own if it is to lead. It counts SIGHUP, and then SIGCONT. */
static void leave_a_stopped_child(int leads) {
    int status;
    pid_t pid = CHILD(3, if (leads) OK(setpgid(0, 0)); signal(SIGHUP, count_hangup); raise(SIGSTOP); ++*hangups);
    CHECK(waitpid(pid, &status, WUNTRACED) == pid && WIFSTOPPED(status));
}

CASE(stopped_group_is_hung_up_when_it_is_orphaned) {
    hangups = shared_memory(PAGE);
    EXITS(CHILD(1, OK(setsid()); leave_a_stopped_child(1)), 0);
    AWAIT(*hangups == 2);
    EXITS(CHILD(1, OK(setsid()); EXITS(CHILD(2, OK(setpgid(0, 0)); leave_a_stopped_child(0)), 0); AWAIT(*hangups == 4)), 0);
}

CASE(stopped_group_with_another_tie_is_left_alone) {
    hangups = shared_memory(PAGE);
    pid_t tie = CHILD(1, pause());
    OK(setpgid(tie, tie));
    EXITS(CHILD(2, OK(setpgid(0, tie)); leave_a_stopped_child(0)), 0);
    sleep_ms(20);
    CHECK_EQ(*hangups, 0);
    OK(kill(tie, SIGKILL));
    DIES(tie, SIGKILL);
    AWAIT(*hangups == 2);
}

CASE(limits_umask_and_name_are_inherited) {
    struct rlimit limit;
    char name[16];
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){20, 30}));
    CHECK_ERR(setrlimit(RLIMIT_NOFILE, &(struct rlimit){31, 30}), EINVAL);
    umask(027);
    OK(prctl(PR_SET_NAME, "rook"));
    EXITS(CHILD(1,
        OK(getrlimit(RLIMIT_NOFILE, &limit));
        CHECK(limit.rlim_cur == 20 && limit.rlim_max == 30);
        CHECK_ERR(dup2(2, 20), EBADF);
        CHECK_EQ(umask(0), 027);
        OK(prctl(PR_GET_NAME, name));
        CHECK_STR(name, "rook")), 0);
    CHECK_EQ(umask(0), 027);
}

HELPER(dumpable) { return prctl(PR_GET_DUMPABLE); }

/* timeout(1) turns core dumps off before it dies of its child's signal, and complains if it cannot. */
CASE(core_dumps_are_off_until_exec) {
    on_cpu(1);
    OK(prctl(PR_SET_DUMPABLE, 0));
    CHECK_ERR(prctl(PR_SET_DUMPABLE, 2), EINVAL);
    EXITS(CHILD(2, CHECK_EQ(prctl(PR_GET_DUMPABLE), 0); exec_helper("dumpable")), 1);
    OK(prctl(PR_SET_DUMPABLE, 1));
    CHECK_EQ(prctl(PR_GET_DUMPABLE), 1);
}

CASE(time_of_children_is_counted) {
    pid_t pid = CHILD(1, while (clock() < CLOCKS_PER_SEC / 50) {});
    struct rusage usage, total;
    CHECK_EQ(wait4(pid, NULL, 0, &usage), pid);
    OK(getrusage(RUSAGE_CHILDREN, &total));
    CHECK(usage.ru_utime.tv_sec + usage.ru_utime.tv_usec + usage.ru_stime.tv_usec > 0);
    CHECK(total.ru_utime.tv_sec + total.ru_utime.tv_usec + total.ru_stime.tv_usec > 0);
}

CASE(uname_says_linux) {
    struct utsname name;
    OK(uname(&name));
    CHECK_STR(name.sysname, "Linux");
#ifdef __riscv
    CHECK_STR(name.machine, "riscv64");
#endif
}
