/* Calls on the two sides of a pseudo-terminal.
 *
 * Linux moves bytes between them in the background. A read or a poll that finds nothing waits for that. So the master is read
 * until it has nothing after each step, and the slave before each key. */
#include <termios.h>

#define TTY fd_but(TERMINAL, EPOLL)

static void drain(int fd, const char *name) {
    long size = 0, count;
    int packets = 0;
    ioctl(fd, TIOCGPKT, &packets);
    /* Outside canonical mode, a read of nothing may be all that there is. In it, that is an end of file, and more may follow. */
    for (int ends = 0; ends < 50 && (count = read(fd, got + size, ROOM - size)) >= 0; ends += count == 0) {
        if (packets && !got[size]) memmove(got + size, got + size + 1, --count); /* how the output is cut into packets is chance */
        size += count;
    }
    if (size > 0) say(" %s has", name), show_got(size);
}

static int ended; /* by one of the last keys */

static void await_keys(void) {
    poll(&(struct pollfd){slave, POLLIN, 0}, 1, 0);
    ioctl(slave, FIONREAD, &(int){0}); /* if the poll has seen a first line, this waits for the rest */
}

static void type_keys(void) {
    static const char keys[] = "aab Z\t\n\n\r\177\177\025\027\026\022\004\001\xc3\xa9\xff";
    char typed[12];
    long count = 1 + below(sizeof typed);
    for (int i = 0; i < count; i++) typed[i] = keys[below(sizeof keys - 1)];
    drain(slave, "slave");
    ended = memchr(typed, CEOF, count) != NULL;
    say_bytes(typed, count);
    CALL(write, master, SOURCE(typed), OR(count, 0));
    await_keys();
}

static void press(const char *key) {
    drain(slave, "slave");
    CALL(write, master, key, 1);
    await_keys();
}

/* Linux's own struct termios is the front of the C library's. */
static void change_modes(void) {
    struct termios t = {0};
    if (ended) drain(slave, "slave"); /* Linux would show an end of file as a zero outside canonical mode */
    if (syscall(SYS_ioctl, master, TCGETS, &t)) return;
    t.c_iflag ^= SOME(ICRNL, INLCR, IGNCR, ISTRIP, IUTF8, IUCLC, PARMRK, IXANY, IXON);
    t.c_oflag ^= SOME(OPOST, ONLCR, OCRNL, ONOCR, ONLRET, OLCUC, XTABS);
    t.c_lflag ^= SOME(ICANON, ICANON, ECHO, ECHOE, ECHOK, ECHOKE, ECHOCTL, ECHONL, ECHOPRT, IEXTEN);
    t.c_cflag ^= SOME(CSTOPB, CREAD, PARENB, CS6, CLOCAL, B50);
    t.c_cc[VMIN] = ONE(0, 1, 1, 3), t.c_cc[VTIME] = ONE(0, 0, 1), t.c_cc[VEOL] = ONE(0, 0, 'Z');
    CALL(ioctl, TTY, ONE(TCSETS, TCSETSW, TCSETSF), SOURCE(&t));
}

/* The echo of keys that come while the output is stopped is left out: Linux shows it only with whatever comes next. */
static void stop_and_start(void) {
    below(2) ? press("\023") : (void)CALL(ioctl, slave, TCXONC, TCOOFF);
    drain(master, "master");
    CALL(write, slave, "1", 1);
    CALL(ioctl, slave, TCXONC, TCOON);
    CALL(write, slave, "2", 1);
    drain(master, "master");
    press("\021");
}

static void hang_up(void) {
    int *side = below(2) ? &master : &slave;
    if (master < 0 || slave < 0) return;
    say(side == &master ? "close master" : "close slave");
    OK(close(*side));
    keep(*side, 0, NULL), *side = -1;
}

static void terminal_step(void) {
    int number = -7;
    struct pollfd p = {0};
    /* With no slave open, nothing can wait for a key. */
    switch (slave < 0 ? 10 + below(10) : below(25)) {
    case 0 ... 4: type_keys(); break;
    case 5 ... 6: CALL(write, slave, SOURCE(TEXT("ab\n", "\ta\r", "a\bb", "\r\n\r", "\xc3\xa9\t")), OR(3, 0)); break;
    case 7 ... 9: show_got(CALL(read, slave, got, OR(ONE(1, 2, 100), 0))); break;
    case 10 ... 11: change_modes(); break;
    case 12: if (CALL(ioctl, TTY, ONE(TCGETS, TCGETA, TIOCGWINSZ), TARGET(memset(got, 0, 36))) == 0) show_got(36); break;
    case 13: CALL(ioctl, TTY, TIOCSWINSZ, SOURCE(data + below(26))); break;
    case 14 ... 15: CALL(ioctl, fd_but(TERMINAL, SOCKET | EPOLL), ONE(FIONREAD, TIOCOUTQ, TIOCGETD, TIOCGEXCL, TIOCGPKT, TIOCGPTLCK, TIOCGPGRP, TIOCGSID, TIOCGSOFTCAR), TARGET(&number)), say(" %d", number); break;
    case 16: CALL(ioctl, TTY, TCFLSH, OR(ONE(TCIFLUSH, TCOFLUSH, TCIOFLUSH), 3, -1)); break;
    case 17: CALL(ioctl, TTY, ONE(TCSBRK, TIOCEXCL, TIOCNXCL, TIOCNOTTY, TIOCSBRK, TIOCCBRK), 1); break;
    case 18: CALL(ioctl, TTY, ONE(TIOCSPTLCK, TIOCSETD, TIOCSPGRP, TIOCSSOFTCAR), SOURCE(&(int){0})); break;
    case 20: number = ONE(0, 1), CALL(ioctl, TTY, TIOCPKT, SOURCE(&number)); break;
    case 21: below(2) ? stop_and_start() : (void)CALL(ioctl, slave, TCXONC, OR(ONE(TCIOFF, TCION), 4)); break;
    case 22: press(TEXT("\003", "\034")); break;
    case 23: close(CALL(ioctl, TTY, TIOCGPTPEER, O_RDWR | O_NOCTTY)); break;
    case 24: if (below(4) == 0) hang_up(); break;
    case 19: p.fd = fd_of(TERMINAL), p.events = POLLIN | POLLOUT | POLLPRI;
        CALL(ppoll, &p, 1, &(struct timespec){0}, 0, 8), say(" %x", p.revents);
    }
    drain(master, "master");
}
