/* Drawing arguments, and printing calls. Each function that draws also prints what it has drawn.
 * C leaves the order of operands open, so no expression may draw twice, except as the arguments of CALL. */
#include "../../../guest/base.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/uio.h>

#ifndef __riscv /* To pin a process on the host would only make it wait for a core. */
#define on_cpu(n) ((void)(n))
#endif

#define MOST_FDS 100

/* ---- The transcript ---- */

static char lines[1 << 18];
static int printed;

__attribute__((format(printf, 1, 2))) static void say(const char *format, ...) {
    va_list args;
    va_start(args, format);
    printed += vsnprintf(lines + printed, sizeof lines - printed, format, args);
    va_end(args);
    CHECK(printed < (int)sizeof lines);
}

static void say_bytes(const void *bytes, long count) {
    const unsigned char *b = bytes;
    unsigned sum = 0;
    say(" \"");
    for (long i = 0; i < count; i++) {
        if (i < 64) say(b[i] >= ' ' && b[i] < 0x7f ? "%c" : "\\x%02x", b[i]);
        sum = sum * 31 + b[i];
    }
    say(count > 64 ? "\"...%x" : "\"", sum);
}

static void flush_lines(void) {
    CHECK_EQ(write(1, lines, printed), printed);
    printed = 0;
}

/* A signal that a call has caused is a part of its answer. */
static volatile sig_atomic_t caught;

static void note_signal(int signal) { caught |= 1 << signal; }

static void end_line(void) {
    for (int signal = 1; signal < 31; signal++)
        if (caught >> signal & 1) say(" SIG%s", sigabbrev_np(signal));
    if (caught = 0, printed > 0 && lines[printed - 1] != '\n') say("\n");
}

static long say_result(long result) {
    if (result == -1) say(" = %s", strerrorname_np(errno));
    else say(" = %ld", result);
    return result;
}

static void (*before_call)(void);

static void limit_descriptors(rlim_t most) {
    struct rlimit limit;
    OK(getrlimit(RLIMIT_NOFILE, &limit));
    limit.rlim_cur = most < limit.rlim_max ? most : limit.rlim_max;
    OK(setrlimit(RLIMIT_NOFILE, &limit));
}

/* Linux holds all the descriptors that a user's programs have in flight against the sender's limit. That says nothing of this story. */
static long make_call(long number, const long *x) {
    if (before_call) before_call();
    for (;; sleep_ms(1)) {
        if (number == SYS_sendmsg) limit_descriptors(RLIM_INFINITY);
        long result = syscall(number, x[0], x[1], x[2], x[3], x[4], x[5]), error = errno;
        if (number == SYS_sendmsg) limit_descriptors(MOST_FDS);
        if (result != -1 || error != ETOOMANYREFS) return errno = error, result;
    }
}

/* CALL(name, arguments...) makes a call and prints its result. QUIET leaves that to its caller. */
#define QUIET(name, ...) QUIET_(SYS_##name, #name, __VA_ARGS__, 0, 0, 0, 0, 0)
#define QUIET_(number, name, a, b, c, d, e, f, ...) ({ \
    long x_[6]; \
    say("%s%s", printed && lines[printed - 1] != '\n' ? "; " : "", name); \
    x_[0] = (long)(a), x_[1] = (long)(b), x_[2] = (long)(c), x_[3] = (long)(d), x_[4] = (long)(e), x_[5] = (long)(f); \
    make_call(number, x_); })
#define CALL(...) say_result(QUIET(__VA_ARGS__))

/* ---- Numbers ---- */

static uint64_t generator;

static long below(long bound) {
    uint64_t z = generator += 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9, z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return (z ^ z >> 31) % bound;
}

/* So many arguments of this step come before the odd one. */
static int odd_in;

static int odd(void) { return odd_in-- == 0; }

static void say_nth(const char *names, int n) {
    while (n-- > 0) names = strchr(names, ',') + 2;
    say(" %.*s", (int)strcspn(names, ","), names);
}

static long one_of(const char *names, const long *values, int count) {
    int n = below(count);
    say_nth(names, n);
    return values[n];
}

static long some_of(const char *names, const long *values, int count) {
    long bits = 0;
    for (int n = 0; n < count; n++)
        if (below(count + 1) == 0) say_nth(names, n), bits |= values[n];
    return bits;
}

#define ONE(...) one_of(#__VA_ARGS__, (long[]){__VA_ARGS__}, COUNT(((long[]){__VA_ARGS__})))
#define SOME(...) some_of(#__VA_ARGS__, (long[]){__VA_ARGS__}, COUNT(((long[]){__VA_ARGS__})))
/* OR(usual, odd values...) */
#define OR(usual, ...) (odd() ? one_of(#__VA_ARGS__, (long[]){__VA_ARGS__}, COUNT(((long[]){__VA_ARGS__}))) : (long)(usual))
#define BOTH(a, b) ({ long first_ = (a); first_ | (b); })
#define TEXT(...) ({ const char *texts_[] = {__VA_ARGS__}, *text_ = texts_[below(COUNT(texts_))]; say_bytes(text_, strlen(text_)); text_; })

#define SIZE OR(ONE(1, 2, 7, 8, 24, 100, 4096, 5000), 0)
#define OFFSET OR(ONE(0, 0, 1, 100, 4095, 4096, 5000, 20000), -1, -4096, LONG_MIN)

/* ---- Memory ---- */

#define ROOM (4 * PAGE)
#define READ_ONLY 0x10000000L
#define UNMAPPED (READ_ONLY + ROOM)
#define KERNEL (-8 * PAGE)

static char data[ROOM], got[ROOM];

#define SOURCE(pointer) OR(pointer, UNMAPPED, KERNEL)
#define TARGET(pointer) OR(pointer, UNMAPPED, KERNEL, READ_ONLY)

static long show_got(long count) {
    if (count > 0) say_bytes(got, count < ROOM ? count : ROOM);
    return count;
}

static struct iovec vector[3];

/* Cuts the front of a buffer into pieces. */
static struct iovec *pieces(char *of) {
    for (int i = 0; i < COUNT(vector); of += vector[i++].iov_len) vector[i] = (struct iovec){of, ONE(0, 1, 8, 8, 300)};
    if (odd()) vector[0].iov_len = ONE(-1L, LONG_MIN);
    return vector;
}

#define PIECES OR(ONE(1, 2, 3), 0, -1, 1025)

/* ---- Descriptors ---- */

enum {
    FILE_ = 1, MEMFD = 2, DIRECTORY = 4, PLACE = 8, PIPE = 0x10, DEVICE = 0x20, COUNTER = 0x40, EPOLL = 0x80,
    MASTER = 0x100, SLAVE = 0x200, SOCKET = 0x400, FRESH = 0x800, REGULAR = FILE_ | MEMFD, ANY = 0x7ff,
};

static struct descriptor {
    int kind;
    const char *name;
} descriptors[MOST_FDS];

static int keep(int fd, int kind, const char *name) {
    if (fd >= 0) descriptors[fd] = (struct descriptor){kind, name};
    return fd;
}

static int last_fd;

/* Draws one of some kinds, or -1 if none is open. */
static int fd_of(int kinds) {
    int fitting[MOST_FDS], count = 0;
    for (int fd = 0; fd < MOST_FDS; fd++)
        if (descriptors[fd].kind & kinds) fitting[count++] = fd;
    last_fd = count ? fitting[below(count)] : -1;
    say(" %d<%s>", last_fd, count ? descriptors[last_fd].name : "");
    return last_fd;
}

/* Its odd choice is any descriptor that is not of the kinds left out, or none. */
static int fd_but(int kinds, int left_out) {
    if (!odd()) return fd_of(kinds);
    return below(8) ? fd_of(ANY & ~left_out) : (last_fd = ONE(-1, MOST_FDS - 1, MOST_FDS, INT_MAX));
}

/* Linux moves a terminal's bytes in the background, which only terminals.h waits for. */
#define TERMINAL (MASTER | SLAVE)
#define FD(kinds) fd_but(kinds, 0)
#define IO(kinds) fd_but(kinds, TERMINAL)

static int kind_of(long fd) { return fd >= 0 && fd < MOST_FDS ? descriptors[fd].kind : 0; }

static void sometimes_move(void) {
    long cpu = below(8 * 8);
    if (cpu < 8) on_cpu(cpu);
}

static int master, slave;
static char self[PATH_MAX];
static long story; /* its seed */

#define KEEP(call, kind, name) (sometimes_move(), keep(OK(call), kind, name))

static void open_one_of_each(void) {
    int ends[2];
    OK(write(KEEP(open("file", O_RDWR | O_CREAT, 0644), FILE_, "file"), data, 6000));
    KEEP(open("file", O_RDONLY), FILE_, "file read-only");
    KEEP(open("file", O_WRONLY | O_APPEND), FILE_, "file to append");
    KEEP(open("empty", O_RDWR | O_CREAT, 0644), FILE_, "empty");
    OK(write(KEEP(memfd_create("memory", MFD_ALLOW_SEALING), MEMFD, "memfd"), data, 9000));
    OK(mkdir("dir", 0755));
    OK(symlink("file", "link"));
    OK(mkfifo("fifo", 0644));
    KEEP(open("dir", O_RDONLY), DIRECTORY, "directory");
    KEEP(open("file", O_PATH), PLACE, "O_PATH of file");
    KEEP(open("dir", O_PATH), PLACE, "O_PATH of directory");
    KEEP(open("link", O_PATH | O_NOFOLLOW), PLACE, "O_PATH of link");
    KEEP(open("fifo", O_RDWR | O_NONBLOCK), PIPE, "fifo");
    OK(pipe2(ends, O_NONBLOCK));
    keep(ends[0], PIPE, "pipe to read"), keep(ends[1], PIPE, "pipe to write");
    KEEP(open("/dev/null", O_RDWR), DEVICE, "null");
    KEEP(open("/dev/zero", O_RDWR), DEVICE, "zero");
    KEEP(open("/dev/full", O_RDWR), DEVICE, "full");
    KEEP(eventfd(1, EFD_NONBLOCK), COUNTER, "eventfd");
    KEEP(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK), COUNTER, "timerfd");
    KEEP(signalfd(-1, &(sigset_t){0}, SFD_NONBLOCK), COUNTER, "signalfd");
    KEEP(epoll_create1(0), EPOLL, "epoll");
    OK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends));
    keep(ends[0], SOCKET, "unix stream pair"), keep(ends[1], SOCKET, "unix stream pair");
    master = KEEP(posix_openpt(O_RDWR | O_NOCTTY | O_NONBLOCK), MASTER, "master");
    OK(unlockpt(master));
    slave = KEEP(ioctl(master, TIOCGPTPEER, O_RDWR | O_NOCTTY | O_NONBLOCK), SLAVE, "slave");
}

static void begin_story(long seed) {
    generator = story = seed, generator = below(LONG_MAX);
    for (int i = 0; i < ROOM; i++) data[i] = 'a' + (i + i / 26) % 26;
    OK(mmap((void *)READ_ONLY, ROOM, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0));
    sigset_t none = {0};
    OK(sigprocmask(SIG_SETMASK, &none, NULL));
    signal(SIGPIPE, note_signal), signal(SIGXFSZ, note_signal);
    open_one_of_each();
}
