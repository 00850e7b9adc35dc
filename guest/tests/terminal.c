/* Pseudo-terminals and job control, with the two sides on different CPUs. */
#include "check.h"

#include <poll.h>
#include <pty.h>
#include <sys/ioctl.h>
#include <termios.h>

static int master, slave;
static char name[64], buffer[1 << 16];

static void open_terminal(void) {
    OK(openpty(&master, &slave, name, NULL, NULL));
    on_cpu(1);
}

static void type(const char *text) { CHECK_EQ(write(master, text, strlen(text)), strlen(text)); }

/* SHOWS requires that the screen gets this text next, in however many pieces. */
#define SHOWS(text) ({ \
    size_t got = 0; \
    while (got < strlen(text)) got += OK(read(master, buffer + got, strlen(text) - got)); \
    buffer[got] = 0; \
    CHECK_STR(buffer, text); })

#define READS(text) ({ buffer[OK(read(slave, buffer, 99))] = 0; CHECK_STR(buffer, text); })

static void clear_flags(tcflag_t local, int min, int time) {
    struct termios t;
    OK(tcgetattr(slave, &t));
    t.c_lflag &= ~local, t.c_cc[VMIN] = min, t.c_cc[VTIME] = time;
    OK(tcsetattr(slave, TCSANOW, &t));
}

/* take_over makes the caller the leader of a session, whose terminal this is. */
static void take_over(void) {
    close(master);
    OK(setsid());
    OK(ioctl(slave, TIOCSCTTY, 0));
}

CASE(terminal_has_a_name) {
    struct stat by_name, by_fd;
    open_terminal();
    CHECK(isatty(master) && isatty(slave));
    CHECK_STR(ttyname(slave), name);
    OK(stat(name, &by_name));
    OK(fstat(slave, &by_fd));
    CHECK(S_ISCHR(by_fd.st_mode) && by_fd.st_rdev == by_name.st_rdev);
    CHECK_EQ(write(OK(open(name, O_WRONLY | O_NOCTTY)), "a\n", 2), 2);
    SHOWS("a\r\n");
    int locked = OK(posix_openpt(O_RDWR | O_NOCTTY));
    CHECK_ERR(open(ptsname(locked), O_RDWR | O_NOCTTY), EIO);
}

CASE(lines_are_edited_and_echoed) {
    open_terminal();
    type("ax\177b\r");
    SHOWS("ax\b \bb\r\n");
    type("wrong\025one two\027\026\003\npart\004\004");
    READS("ab\n");
    READS("one \003\n");
    READS("part");
    READS("");
    type("half");
    CHECK_EQ(poll(&(struct pollfd){slave, POLLIN, 0}, 1, 20), 0);
    clear_flags(ICANON, 1, 0);
    READS("half");
}

CASE(end_of_file_is_a_zero_outside_canonical_mode) {
    struct termios canonical;
    open_terminal();
    OK(tcgetattr(slave, &canonical));
    type("a\004\004b\n\004c");
    SHOWS("ab\r\nc");
    clear_flags(ICANON, 1, 0);
    CHECK_EQ(read(slave, buffer, 5), 5);
    CHECK(!memcmp(buffer, "a\0\0b\n", 5));
    OK(tcsetattr(slave, TCSANOW, &canonical));
    CHECK_EQ(read(slave, buffer, 99), 2);
    type("d\004e");
    SHOWS("de");
    type("\177");
    SHOWS("\b \b");
    clear_flags(ICANON, 1, 0);
    OK(tcsetattr(slave, TCSANOW, &canonical));
    CHECK_EQ(read(slave, buffer, 99), 1);
}

CASE(raw_reads_follow_min_and_time) {
    open_terminal();
    clear_flags(ICANON | ECHO, 0, 0);
    READS("");
    clear_flags(0, 0, 1);
    int64_t start = now_ns();
    READS("");
    CHECK(now_ns() - start >= 90000000);
    clear_flags(0, 3, 0);
    pid_t typist = CHILD(2, type("a"); sleep_ms(20); type("bc"));
    READS("abc");
    EXITS(typist, 0);
    CHECK_EQ(poll(&(struct pollfd){master, POLLIN, 0}, 1, 0), 0);
}

CASE(long_output_arrives_whole) {
    open_terminal();
    pid_t writer = CHILD(2, memset(buffer, '\n', sizeof buffer); CHECK_EQ(write(slave, buffer, sizeof buffer), sizeof buffer));
    close(slave);
    long total = 0;
    for (long n; (n = read(master, buffer, sizeof buffer)) > 0;) total += n;
    CHECK_EQ(errno, EIO);
    CHECK_EQ(total, 2 * sizeof buffer);
    EXITS(writer, 0);
}

CASE(keys_signal_the_foreground) {
    const struct { const char *key; int signal; } keys[] = {{"\003", SIGINT}, {"\034", SIGQUIT}, {"\032", SIGTSTP}, {NULL, SIGWINCH}};
    for (int i = 0; i < COUNT(keys); i++) {
        open_terminal();
        pid_t leader = CHILD(2, {
            sigset_t all;
            sigfillset(&all);
            sigprocmask(SIG_BLOCK, &all, NULL);
            take_over();
            CHECK_EQ(tcgetpgrp(slave), getpid());
            CHECK_EQ(tcgetsid(slave), getpid());
            CHECK_EQ(write(OK(open("/dev/tty", O_WRONLY)), "$", 1), 1);
            CHECK_EQ(sigwaitinfo(&all, NULL), keys[i].signal);
        });
        SHOWS("$");
        if (keys[i].key) type(keys[i].key);
        else OK(ioctl(master, TIOCSWINSZ, &(struct winsize){30, 100, 0, 0}));
        EXITS(leader, 0);
    }
    struct winsize size;
    OK(ioctl(slave, TIOCGWINSZ, &size));
    CHECK(size.ws_row == 30 && size.ws_col == 100);
}

CASE(background_reader_is_stopped) {
    open_terminal();
    type("line\n");
    EXITS(CHILD(2, {
        int status;
        pid_t outside = getpgrp();
        take_over();
        CHECK_ERR(tcsetpgrp(slave, outside), EPERM);
        pid_t job = CHILD(3, OK(setpgid(0, 0)); READS("line\n"));
        OK(waitpid(job, &status, WUNTRACED));
        CHECK(WIFSTOPPED(status) && WSTOPSIG(status) == SIGTTIN);
        OK(tcsetpgrp(slave, job));
        OK(kill(job, SIGCONT));
        EXITS(job, 0);
        signal(SIGTTIN, SIG_IGN);
        CHECK_ERR(read(slave, buffer, 1), EIO);
        signal(SIGTTOU, SIG_IGN);
        OK(tcsetpgrp(slave, getpid()));
    }), 0);
}

CASE(orphaned_reader_in_the_background_is_refused) {
    atomic_int *refused = shared_memory(PAGE);
    open_terminal();
    EXITS(CHILD(2, {
        take_over();
        EXITS(CHILD(3, {
            pid_t parent = getpid();
            CHILD(4, OK(setpgid(0, 0)); AWAIT(getppid() != parent); CHECK_ERR(read(slave, buffer, 1), EIO); *refused = 1);
        }), 0);
        AWAIT(*refused);
    }), 0);
}

CASE(leader_is_not_stopped_with_nobody_to_continue_it) {
    open_terminal();
    pid_t leader = CHILD(2, take_over(); CHECK_EQ(write(slave, "$", 1), 1); READS("on\n"));
    SHOWS("$");
    type("\032on\n");
    EXITS(leader, 0);
}

CASE(session_gets_its_terminal_by_opening_it) {
    open_terminal();
    CHECK_ERR(tcgetpgrp(slave), ENOTTY);
    for (int round = 0; round < 2; round++) EXITS(CHILD(2, {
        OK(setsid());
        CHECK_ERR(open("/dev/tty", O_RDWR), ENXIO);
        OK(open(name, O_RDWR));
        CHECK_EQ(tcgetpgrp(OK(open("/dev/tty", O_RDWR))), getpid());
    }), 0);
}

CASE(closing_the_master_hangs_up) {
    open_terminal();
    signal(SIGHUP, SIG_DFL); /* the tests may run under nohup */
    pid_t leader = CHILD(2, take_over(); CHECK_EQ(write(slave, "$", 1), 1); for (;;) pause());
    SHOWS("$");
    close(master);
    DIES(leader, SIGHUP);
    CHECK_EQ(read(slave, buffer, 1), 0);
    CHECK_ERR(write(slave, "x", 1), EIO);
}

CASE(a_bad_buffer_is_found_only_when_there_is_input) {
    void *bad = private_memory(PAGE);
    OK(mprotect(bad, PAGE, PROT_NONE));
    open_terminal();
    OK(fcntl(master, F_SETFL, O_NONBLOCK));
    CHECK_ERR(read(master, bad, 9), EAGAIN);
    pid_t typist = CHILD(2, sleep_ms(30); type("lost\nkept\n"));
    CHECK_ERR(read(slave, bad, 9), EFAULT);
    READS("kept\n");
    EXITS(typist, 0);
}

/* The foreground hears of a hang-up when the leader ends, and no sooner. */
CASE(a_hang_up_reaches_the_foreground_through_the_leader) {
    for (int own_group = 0; own_group < 2; own_group++) {
        int told[2];
        open_terminal();
        OK(pipe(told));
        sigset_t hang_up = block(SIGHUP);
        pid_t leader = CHILD(2, {
            take_over();
            pid_t own = getpid(), job = CHILD(3, {
                CHECK_EQ(sigtimedwait(&hang_up, NULL, &(struct timespec){20, 0}), SIGHUP);
                CHECK_EQ(write(told[1], "!", 1), 1);
            });
            if (own_group) OK(setpgid(job, job));
            OK(tcsetpgrp(slave, own_group ? job : own));
            CHECK_EQ(write(slave, "$", 1), 1);
            while (sigwaitinfo(&hang_up, NULL) != SIGHUP) {}
            CHECK_EQ(poll(&(struct pollfd){told[0], POLLIN, 0}, 1, 100), 0);
        });
        close(told[1]);
        SHOWS("$");
        close(master);
        EXITS(leader, 0);
        CHECK_EQ(read(told[0], buffer, 1), 1);
    }
}

CASE(a_process_that_gives_its_terminal_up_has_no_job_control) {
    open_terminal();
    EXITS(CHILD(2, take_over(); EXITS(CHILD(3, OK(ioctl(slave, TIOCNOTTY)); CHECK_ERR(tcgetpgrp(slave), ENOTTY)), 0)), 0);
}

CASE(a_terminal_that_is_retaken_is_the_leaders_alone) {
    int go[2];
    open_terminal();
    EXITS(CHILD(2, {
        take_over();
        signal(SIGHUP, SIG_IGN);
        OK(pipe(go));
        pid_t member = CHILD(3, OK(read(go[0], buffer, 1)); CHECK_ERR(open("/dev/tty", O_RDWR), ENXIO); CHECK_ERR(tcgetpgrp(slave), ENOTTY));
        OK(ioctl(slave, TIOCNOTTY));
        OK(ioctl(slave, TIOCSCTTY, 0));
        CHECK_EQ(tcgetpgrp(slave), getpid());
        OK(write(go[1], "x", 1));
        EXITS(member, 0);
    }), 0);
}

CASE(a_leader_that_was_hung_up_takes_another_terminal) {
    EXITS(CHILD(2, {
        OK(setsid());
        signal(SIGHUP, SIG_IGN);
        for (int i = 0; i < 4; i++) {
            open_terminal();
            on_cpu(i);
            OK(i % 2 ? ioctl(slave, TIOCSCTTY, 0) : open(name, O_RDWR));
            CHECK_EQ(tcgetpgrp(OK(open("/dev/tty", O_RDWR))), getpid());
            close(master);
        }
    }), 0);
}

CASE(a_child_that_has_ended_can_be_given_a_group) {
    pid_t first = CHILD(1, {}), second = CHILD(2, for (;;) pause());
    OK(waitid(P_PID, first, &(siginfo_t){0}, WEXITED | WNOWAIT));
    OK(setpgid(first, first));
    CHECK_EQ(getpgid(first), first);
    OK(setpgid(second, first));
    CHECK_EQ(waitpid(-first, NULL, 0), first);
    OK(kill(-first, SIGKILL));
    DIES(second, SIGKILL);
}

CASE(each_mode_has_its_effect) {
    static const struct {
        tcflag_t input, output, local; /* those that differ from the default */
        const char *typed, *shown, *read;
    } scenes[] = {
        {0, XTABS, 0, "a\tb\n", "a       b\r\n", "a\tb\n"},
        {0, OLCUC, 0, "a\n", "A\r\n", "a\n"},
        {ICRNL, ONOCR, ECHOCTL, "\ra\r\n", "a\r\r\n", "\ra\r\n"},
        {IUCLC, 0, 0, "A\n", "a\r\n", "a\n"},
        {PARMRK, 0, 0, "\377\n", "\377\r\n", "\377\377\n"},
        {0, 0, 0, "a\t\177\n", "a\t\b\b\b\b\b\b\b\r\n", "a\n"},
        {0, 0, 0, "a.b\027\n", "a.b\b \b\r\n", "a.\n"},
        {0, 0, 0, "\026\n\n", "^\b^J\r\n", "\n\n"},
        {0, 0, ECHOE, "a\177\n", "a^?\r\n", "\n"},
        {0, 0, ECHOKE, "a\025\n", "a^U\r\n\r\n", "\n"},
        {0, 0, ECHOPRT, "ab\177c\n", "ab\\b/c\r\n", "ac\n"},
        {0, 0, ECHO | ECHONL, "\022\n", "\r\n", "\022\n"},
        {0, 0, ICANON, "\n", "^J", "\n"},
        {0, OPOST, 0, "\1\4\t\177.\n", "^A\t\b\b\b\b\b\b.\n", "\1"},
        {0, OPOST, 0, "\377\4\t\177.\n", "\377\t\b\b\b\b\b\b\b.\n", "\377"},
    };
    for (int i = 0; i < COUNT(scenes); i++) {
        struct termios t;
        open_terminal();
        OK(tcgetattr(slave, &t));
        t.c_iflag ^= scenes[i].input, t.c_oflag ^= scenes[i].output, t.c_lflag ^= scenes[i].local;
        OK(tcsetattr(slave, TCSANOW, &t));
        type(scenes[i].typed);
        READS(scenes[i].read);
        SHOWS(scenes[i].shown);
    }
}

CASE(echo_waits_while_output_is_stopped) {
    open_terminal();
    type("\023a\n");
    READS("a\n");
    CHECK_EQ(poll(&(struct pollfd){master, POLLIN, 0}, 1, 20), 0);
    type("\021");
    SHOWS("a\r\n");
    type("\023lost\003\t\177.");
    SHOWS("^C\t\b\b\b\b\b\b.");
}

static pthread_barrier_t both;
static struct claim { int cpu, master, slave, error; } claims[2] = {{.cpu = 1}, {.cpu = 2}};

static void *claim_terminal(void *argument) {
    struct claim *c = argument;
    on_cpu(c->cpu);
    pthread_barrier_wait(&both);
    c->error = ioctl(c->slave, TIOCSCTTY, 0) ? errno : 0;
    return NULL;
}

static void race_for_terminals(void) {
    OK(setsid());
    signal(SIGHUP, SIG_IGN);
    pthread_barrier_init(&both, NULL, 2);
    for (int i = 0; i < 2; i++) OK(openpty(&claims[i].master, &claims[i].slave, NULL, NULL, NULL));
    for (int round = 0; round < 30; round++) {
        pthread_t threads[2];
        for (int i = 0; i < 2; i++) CHECK_EQ(pthread_create(&threads[i], NULL, claim_terminal, &claims[i]), 0);
        for (int i = 0; i < 2; i++) pthread_join(threads[i], NULL);
        struct claim *winner = &claims[claims[0].error != 0], *loser = &claims[claims[0].error == 0];
        CHECK_EQ(winner->error, 0);
        CHECK_EQ(loser->error, EPERM);
        CHECK_ERR(ioctl(loser->master, TIOCGSID, &(pid_t){0}), ENOTTY);
        OK(ioctl(winner->slave, TIOCNOTTY));
    }
}

CHIP_CASE(two_threads_take_one_terminal_between_them) { EXITS(CHILD(3, race_for_terminals()), 0); }
