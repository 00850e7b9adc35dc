/* Waits for children of every sort. Each change of a child is awaited with WNOWAIT, so the next call finds it complete. */

static struct child {
    pid_t pid;
    int pidfd;
    enum { RUNNING, STOPPED, ENDED } state;
} children[64];
static int child_count;

static void await_child(struct child *c, int options) { waitid(P_PID, c->pid, &(siginfo_t){0}, options | WNOWAIT | __WALL); }

static int number_of(pid_t pid) {
    for (int n = 0; n < child_count; n++)
        if (children[n].pid == pid) return n + 1;
    return pid > 0 ? -1 : pid;
}

static void exit_with_seven(int) { _exit(7); }

static void make_child(void) {
    say("clone");
    signal(SIGUSR1, SIG_IGN), signal(SIGUSR2, exit_with_seven);
    long flags = ONE(SIGCHLD, SIGCHLD, SIGCHLD, SIGUSR1, 0), cpu = below(8), pid = OK(syscall(SYS_clone, flags, 0, 0, 0, 0));
    if (pid == 0)
        for (on_cpu(cpu);;) pause();
    children[child_count++] = (struct child){pid, OK(syscall(SYS_pidfd_open, pid, 0)), RUNNING};
}

static struct child *some_child(void) {
    long n = below(child_count);
    say(" child %ld", n + 1);
    return &children[n];
}

static void change_child(void) {
    say("kill");
    struct child *c = some_child();
    if (c->state == ENDED) return;
    long signal = c->state == STOPPED ? ONE(SIGCONT, SIGCONT, SIGKILL) : ONE(SIGSTOP, SIGSTOP, SIGUSR2, SIGTERM, SIGKILL);
    OK(kill(c->pid, signal));
    c->state = signal == SIGSTOP ? STOPPED : signal == SIGCONT ? RUNNING : ENDED;
    await_child(c, (int[]){WCONTINUED, WSTOPPED, WEXITED}[c->state]);
}

static void say_child(long result) {
    if (result == -1) say_result(result);
    else say(" = child %d", number_of(result));
}

/* The pid of a child that has been reaped may be another program's by now, which is still no child. */
#define WAIT_OPTIONS (WNOHANG | OR(SOME(WSTOPPED, WCONTINUED, __WALL, __WCLONE, __WNOTHREAD), 0x100))

static void wait_by_id(void) {
    siginfo_t info;
    long usage;
    long kind = OR(ONE(P_ALL, P_PID, P_PGID, P_PIDFD), 9, -1), id = kind == P_ALL ? 0 : kind == P_PIDFD ? OR(some_child()->pidfd, 0, -1, MOST_FDS) : OR(kind == P_PGID && below(2) ? 0 : some_child()->pid, 0, -1);
    memset(&info, 0x55, sizeof info);
    CALL(waitid, kind, id, TARGET(&info), BOTH(WAIT_OPTIONS, ONE(WEXITED, WEXITED, WEXITED | WNOWAIT, 0)), usage = OR(0, UNMAPPED));
    if (!usage) say(" signal %x code %x child %d status %x rest %x", info.si_signo, info.si_code, number_of(info.si_pid), info.si_status, (int)info.si_utime);
}

static void wait_step(void) {
    int status = -7;
    struct rusage usage;
    struct child *c;
    switch (child_count < 2 ? 0 : below(16)) {
    case 0 ... 1: make_child(); break;
    case 2 ... 6: change_child(); break;
    case 7: say("setpgid"), c = some_child();
        if (c->state != ENDED) say_result(setpgid(c->pid, below(2) ? 0 : getpid()));
        break;
    case 8 ... 11: say_child(QUIET(wait4, OR(below(2) ? ONE(-1, 0) : ({ long sign = ONE(1, -1); sign * some_child()->pid; }), INT_MIN, INT_MAX), TARGET(&status), OR(WAIT_OPTIONS, WNOHANG | WEXITED, WNOHANG | WNOWAIT), TARGET(&usage)));
        say(" status %x", status);
        break;
    default: wait_by_id();
    }
}

static void end_children(void) {
    for (int n = 0; n < child_count; n++)
        if (children[n].state != ENDED) OK(kill(children[n].pid, SIGKILL));
    while (waitpid(-1, NULL, __WALL) > 0) {}
}
