/* The arguments of grind's calls. Each kind has a letter, and few values, so that threads meet on them. */

enum { DESCRIPTORS = 20, PLAY_PAGES = 24, BUFFER_PAGES = 80 };

static int wild;
static char *play;    /* is mapped, unmapped and protected at random */
static char *buffers; /* is left alone */
static pid_t threads[4];

static long below(long n) { return draw() % n; }

#define ONE_OF(...) ({ const long values_[] = {__VA_ARGS__}; values_[below(COUNT(values_))]; })

static long edge(void) {
    long power = 1L << below(64);
    return ONE_OF(0, -1, 1, PAGE - 1, INT_MAX, INT_MIN, UINT_MAX, LONG_MAX, LONG_MIN, -PAGE, LONG_MAX - PAGE + 1, power, power - 1, -power, draw());
}

static long or_edge(long value) { return below(30) ? value : below(3) ? edge() : ONE_OF(value - 1, value + 1, value | (PAGE - 1), value | 1L << 32); }
static long play_address(void) { return (long)play + below(PLAY_PAGES) * PAGE; }
static long descriptor(void) { return below(DESCRIPTORS); }
static long size(void) { return ONE_OF(0, 1, 8, 8, 16, 100, 128, PAGE, PAGE + 1, 3 * PAGE, below(300), below(70000), below(300000)); }
static long offset(void) { return ONE_OF(0, 0, 0, PAGE, 2 * PAGE, below(3 * PAGE), below(1 << 20), below(8) ? 0 : edge()); }
static long buffer(void) { return below(4) ? (long)buffers + below(4) * 1024 : play_address() + ONE_OF(0, 0, 8, PAGE - 4); }
static long bits(long mask) { return draw() & draw() & mask; }

/* Structures are built in a ring of the thread's own. */
static long keep(const void *value, size_t length) {
    static __thread long ring[64][32], next;
    return (long)memcpy(ring[next++ % COUNT(ring)], value, length);
}

#define KEEP(type, ...) keep(&(type){__VA_ARGS__}, sizeof(type))
#define WORDS(...) ({ long words_[] = {__VA_ARGS__}; keep(words_, sizeof words_); })

/* A name that is safe to change or remove. */
static long name(void) {
    static const char *names[] = {"a", "a", "b", "b", "c", "d", "d", "e", "d/a", "d/d", "d/e", "e/d", "d/d/d", "d/../a", "a/", "d/.", ".", ""};
    return (long)names[below(COUNT(names))];
}

static long any_path(void) {
    static const char *paths[] = {"/dev/zero", "/dev/null", "/dev/full", "/dev/urandom", "/dev/ptmx", "/dev/tty", "/proc/self/maps", "/proc/self/stat",
                                  "/proc/self/status", "/proc/self/cmdline", "/proc/self/task", "/proc/self/fd", "/proc/self/cwd/a",
                                  "/proc/self/mem", "/proc/thread-self/comm", "/proc/meminfo"};
    char path[32];
    sprintf(path, "/proc/self/fd/%ld", descriptor());
    return below(4) ? name() : below(2) ? keep(path, sizeof path) : (long)paths[below(COUNT(paths))];
}

static long socket_address(void) {
    if (below(2)) return KEEP(struct sockaddr_in, AF_INET, htons(7000 + below(3)), {htonl(ONE_OF(INADDR_LOOPBACK, INADDR_LOOPBACK, 0))});
    if (below(4) == 0) return KEEP(struct sockaddr_in6, AF_INET6, htons(7000 + below(3)), 0, IN6ADDR_LOOPBACK_INIT);
    return below(2) ? KEEP(struct sockaddr_un, AF_UNIX, {'a' + below(3)}) : KEEP(struct sockaddr_un, ONE_OF(AF_UNIX, AF_UNIX, AF_UNSPEC), {0, below(3)});
}

static long vector(void) { return WORDS(buffer(), or_edge(size()), or_edge(buffer()), size(), buffer(), size()); }
static long duration(void) { return WORDS(or_edge(0), or_edge(below(3000000)), or_edge(0), or_edge(below(30000000))); }

static long message(void) {
    long rights = WORDS(or_edge(CMSG_LEN(4 + 4 * below(2))), SOL_SOCKET | ONE_OF(SCM_RIGHTS, SCM_RIGHTS, SCM_CREDENTIALS) << 32, descriptor() | descriptor() << 32);
    return WORDS(below(3) ? 0 : socket_address(), or_edge(ONE_OF(16, 28)), vector(), or_edge(below(4)), below(2) ? rights : 0, or_edge(ONE_OF(0, 24, 24, 64)), 0, 0);
}

static long harmless_signal(void) { return ONE_OF(0, SIGUSR1, SIGUSR2, SIGCHLD, SIGCONT, SIGIO, SIGALRM, SIGPIPE, SIGWINCH, SIGRTMIN + 2, SIGRTMIN + 3); }

static long of_kind(char kind) {
    switch (kind) {
    case '0': return 0;
    case 'i': return below(5);
    case 'j': return below(70);
    case 'x': return below(2) ? 0 : bits(ONE_OF(7, 0xff, 0x1f00, 0xfffff));
    case 'f': return descriptor();
    case 'd': return below(5) ? AT_FDCWD : descriptor();
    case 'N': return name();
    case 'p': return any_path();
    case 'b': return buffer();
    case 'n': case 'C': return size();
    case 'o': case 'O': return offset();
    case 'q': return below(2) ? 0 : WORDS(offset());
    case 'A': return play_address();
    case 'L': return (1 + below(4)) * PAGE - below(2);
    case 'r': return ONE_OF(0, 1, 3, 3, 3, 5, 7, 2);
    case 'M': return ONE_OF(MAP_SHARED, MAP_PRIVATE) | ONE_OF(0, 0, MAP_ANONYMOUS) | ONE_OF(MAP_FIXED, MAP_FIXED, MAP_FIXED, MAP_FIXED_NOREPLACE, 0) | bits(MAP_POPULATE | MAP_NORESERVE);
    case 'g': return below(3) * PAGE;
    case 'F': return ONE_OF(O_RDWR, O_RDWR, O_RDONLY, O_WRONLY) | ONE_OF(0, O_CREAT) | bits(O_EXCL | O_TRUNC | O_APPEND | O_NONBLOCK | O_CLOEXEC) | ONE_OF(0, 0, 0, 0, 0, O_PATH, O_DIRECTORY, O_TMPFILE, O_NOFOLLOW);
    case 'm': return ONE_OF(0, 0, S_IFIFO, S_IFSOCK, S_IFREG, S_IFCHR) | 0700;
    case 'v': return vector();
    case 'h': return message();
    case 's': return socket_address();
    case 'z': return ONE_OF(16, 16, 28, 4, 2, sizeof(struct sockaddr_un));
    case 'Z': return WORDS(or_edge(ONE_OF(0, 4, 16, 128)));
    case 'y': return bits(MSG_PEEK | MSG_DONTWAIT | MSG_WAITALL | MSG_TRUNC | MSG_NOSIGNAL | MSG_CMSG_CLOEXEC) | ONE_OF(0, MSG_DONTWAIT);
    case 't': return duration();
    case 'w': return WORDS(or_edge(below(3)), or_edge(below(DESCRIPTORS)), or_edge(below(2 * PAGE)), or_edge(0), or_edge(0), 0, 0, 0);
    case 'k': return WORDS(below(3) | below(3) << 16, or_edge(below(20)), or_edge(below(20) - 4), 0);
    case 'e': return WORDS(bits(EPOLLET | EPOLLONESHOT | EPOLLRDHUP) | below(8), draw());
    case 'l': return WORDS(descriptor() | below(8) << 32, descriptor() | 5L << 32, (or_edge(descriptor()) & UINT_MAX) | 1L << 32, 0);
    case 'S': return WORDS(draw() & draw() & 0xfffff & ~(1 << (SIGSEGV - 1) | 1 << (SIGBUS - 1) | 1 << (SIGILL - 1) | 1 << (SIGTRAP - 1)));
    case '8': return 8;
    case 'u': return play_address() + below(2) * 4;
    case 'U': return ONE_OF(FUTEX_WAIT, FUTEX_WAKE, FUTEX_REQUEUE, FUTEX_CMP_REQUEUE, FUTEX_WAKE_OP, FUTEX_WAIT_BITSET, FUTEX_WAKE_BITSET) | bits(FUTEX_PRIVATE_FLAG);
    case 'c': return ONE_OF(F_DUPFD, F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_SETPIPE_SZ, F_GETPIPE_SZ, F_ADD_SEALS, F_GET_SEALS, F_DUPFD_CLOEXEC);
    case 'K': return ONE_OF(F_GETLK, F_SETLK, F_SETLKW, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW);
    case 'I': return ONE_OF(FIONREAD, FIONBIO, FIOCLEX, TCGETS, TCSETS, TCSETSF, TCSETSW, TCFLSH, TCXONC, TIOCGWINSZ, TIOCSWINSZ, TIOCSCTTY, TIOCNOTTY, TIOCGPGRP,
                            TIOCGPTN, TIOCSPTLCK, TIOCGPTPEER, TIOCOUTQ, TIOCGSID, TIOCPKT);
    case 'P': return getpid();
    case 'T': return threads[below(COUNT(threads))];
    case 'G': return harmless_signal();
    case 'W': return ONE_OF(-1, 0);
    case 'Q': return WORDS(harmless_signal(), (uint32_t)SI_QUEUE, draw(), draw());
    }
    FAIL("no kind of argument is called %c", kind);
}

/* A capital is never replaced by just anything, unless the gang is wild and it names nobody. */
static long argument(char kind) {
    int tame = kind >= 'A' && kind <= 'Z' && (!wild || strchr("PTGNW", kind));
    return tame ? of_kind(kind) : or_edge(of_kind(kind));
}
