// The guest. Each argument is one request; "serve" takes more from stdin. Each request is answered by one line, unless it begins with "-".
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/ptrace.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>
static char ans[1 << 18], buf[1 << 18]; static int len; static volatile int got;
static void say(const char *f, ...) { va_list v; va_start(v, f); if (len < sizeof ans - 4096) len += vsnprintf(ans + len, sizeof ans - len - 2, f, v); va_end(v); }
static int all(int fd, const char *p, long n) { while (n > 0) { long w = write(fd, p, n); if (w < 0) return -1; p += w, n -= w; } return 0; }
static int move(int c) { cpu_set_t s; CPU_ZERO(&s); CPU_SET(c, &s); return sched_setaffinity(0, sizeof s, &s); }
static uint32_t crc(uint32_t c, const char *p, long n) {
    static uint32_t t[256];
    if (!t[1]) for (int i = 0; i < 256; i++) { uint32_t x = i; for (int k = 0; k < 8; k++) x = x & 1 ? x >> 1 ^ 0xedb88320 : x >> 1; t[i] = x; }
    for (c = ~c; n--;) c = t[(c ^ *p++) & 255] ^ c >> 8;
    return ~c;
}
static int sum(const char *p) { int fd = open(p, O_RDONLY); long n, t = 0; uint32_t c = 0; if (fd < 0) return -1; while ((n = read(fd, buf, sizeof buf)) > 0) c = crc(c, buf, n), t += n; close(fd); if (n < 0) return -1; say("%ld:%u", t, c); return 0; }
static void tree(const char *p, int skip) {
    struct dirent **e; int n = scandir(p, &e, 0, alphasort);
    if (n < 0) say("E%d ", errno);
    for (int i = 0; i < n; i++) {
        char q[1024], l[256] = ""; struct stat s;
        if (!strcmp(e[i]->d_name, ".") || !strcmp(e[i]->d_name, "..")) continue;
        snprintf(q, sizeof q, "%s/%s", p, e[i]->d_name);
        if (lstat(q, &s)) { say("%s,E%d ", q + skip, errno); continue; }
        say("%s,%o,", q + skip, s.st_mode);
        if (S_ISREG(s.st_mode)) { say("%ld,", s.st_mtim.tv_sec * 1000000000 + s.st_mtim.tv_nsec); if (sum(q)) say("E%d", errno); }
        if (S_ISLNK(s.st_mode)) readlink(q, l, 255), say("%s", l);
        say(" ");
        if (S_ISDIR(s.st_mode)) tree(q, skip);
    }
}
static __thread sigjmp_buf out; static void segv(int s) { siglongjmp(out, 1); } static void usr(int s) { got++; }
static volatile char *page; static volatile int stage; static int loan, far, cpus, seen[4];
static int load(void) { return sigsetjmp(out, 1) ? 0 : *page; }
static void *user(void *p) {
    char c; move(far); seen[0] = load(); seen[1] = pread(loan, &c, 1, 0) == 1; stage = 1;
    while (stage == 1) move(far = (far + 3) % cpus), load();
    seen[2] = load(); seen[3] = pread(loan, &c, 1, 0) < 0 ? errno : 0; return 0;
}
static struct sockaddr_in addr(const char *h, int port) { struct sockaddr_in a = {AF_INET, htons(port)}; inet_pton(AF_INET, h, &a.sin_addr); return a; }
static volatile long plain, *tally, enough; static long exact, rounds; static unsigned order; static int side; static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static void *racer(void *p) {
    for (long i = 0; i < rounds; i++) { plain++; __atomic_fetch_add(&exact, 1, __ATOMIC_RELAXED); if (i % 500 == 0) pthread_mutex_lock(&mutex), order = order * 31 + (long)p, pthread_mutex_unlock(&mutex); if (i % 9000 == 0) usleep(20000); }
    return 0;
}
static void *sharer(void *p) {
    for (__atomic_fetch_add(&tally[2], 1, __ATOMIC_SEQ_CST); tally[2] < rounds;) usleep(5000);
    while (tally[0] + tally[1] < enough) { for (int i = 0; i < 20000; i++) asm volatile(""); __atomic_fetch_add(&tally[side], 1, __ATOMIC_SEQ_CST); }
    return 0;
}
static void request(char *line);
#define IS(s) (!strcmp(w[0], s))
#define N(i) strtol(w[i], 0, 0)
#define T(x) do { if ((long)(x) < 0) { int e = errno; if (fd >= 0) close(fd); errno = e; return -1; } } while (0)
static int act(char **w) {
    int fd = -1; long n; struct stat s;
    if IS("serve") { char l[4096]; while (fgets(l, sizeof l, stdin)) request(l); }
    else if IS("say") say("%s", w[1]);
    else if IS("exit") exit(N(1));
    else if IS("raise") raise(N(1));
    else if IS("nap") usleep(N(1) * 1000);
    else if IS("spin") { uint64_t x = 1; for (n = N(1); n--;) x = x * 6364136223846793005, ({ asm volatile("" : "+r"(x)); }); say("%lu", x); }
    else if IS("move") { T(move(N(1))); say("%d", sched_getcpu()); }
    else if IS("clock") { struct timespec a, b; clock_gettime(CLOCK_REALTIME, &a); clock_gettime(CLOCK_MONOTONIC, &b); say("%ld%09ld %ld%09ld", a.tv_sec, a.tv_nsec, b.tv_sec, b.tv_nsec); }
    else if IS("who") { int m = umask(0); umask(m); say("%d %d %o %s %s", getpid(), getuid(), m, getcwd(buf, 999), getenv("MARK") ?: "-"); }
    else if IS("env") for (char **e = environ; *e; e++) say("%s ", *e);
    else if (IS("put") || IS("app") || IS("excl")) { T(fd = open(w[1], O_WRONLY | O_CREAT | (IS("app") ? O_APPEND : IS("excl") ? O_EXCL : 0), 0666)); T(all(fd, buf, sprintf(buf, "%s,", w[2]))); }
    else if IS("get") { T(fd = open(w[1], O_RDONLY)); T(n = read(fd, buf, sizeof buf - 9000)); buf[n] = 0; say("%s", buf); }
    else if (IS("store") || IS("load")) { T(fd = open(w[1], O_RDWR)); char *p = mmap(0, 4096, 3, MAP_SHARED, fd, 0); T(p == MAP_FAILED ? -1 : 0); uint64_t v[2] = {0};
        if IS("store") sprintf((char *)v, "%.7s,", w[2]), *(volatile uint64_t *)p = v[0]; else v[0] = *(volatile uint64_t *)p, say("%s", (char *)v); munmap(p, 4096); }
    else if IS("fill") { uint64_t x = N(3) * 2 + 1; uint32_t c = 0; T(fd = open(w[1], O_WRONLY | O_CREAT | O_TRUNC, 0666));
        for (long left = N(2); left; left -= n) { n = left < sizeof buf ? left : sizeof buf; for (int i = 0; i < n; i += 8) x ^= x << 13, x ^= x >> 7, x ^= x << 17, memcpy(buf + i, &x, 8); T(all(fd, buf, n)); c = crc(c, buf, n); }
        say("%ld:%u", N(2), c); }
    else if IS("insize") { T(fstat(0, &s)); say("%ld", s.st_size); }
    else if IS("sum") T(sum(w[1]));
    else if IS("tree") tree(w[1], strlen(w[1]) + 1);
    else if IS("stat") { T(stat(w[1], &s)); n = getxattr(w[1], "user.a", buf, 99); buf[n < 0 ? 0 : n] = 0; say("%o %d %ld %ld %ld %s", s.st_mode, s.st_uid, (long)s.st_nlink, s.st_size, s.st_mtim.tv_sec * 1000000000 + s.st_mtim.tv_nsec, buf); }
    else if IS("df") { struct statvfs v; T(statvfs(w[1], &v)); say("%ld %ld", v.f_blocks * v.f_frsize, (v.f_blocks - v.f_bfree) * v.f_frsize); }
    else if IS("mv") T(rename(w[1], w[2]));
    else if IS("ln") T(link(w[1], w[2]));
    else if IS("sym") T(symlink(w[1], w[2]));
    else if IS("rm") T(remove(w[1]));
    else if IS("mkdir") T(mkdir(w[1], 0777));
    else if IS("fifo") T(mkfifo(w[1], 0666));
    else if IS("cut") T(truncate(w[1], N(2)));
    else if IS("chmod") T(chmod(w[1], N(2)));
    else if IS("chown") T(chown(w[1], N(2), N(2)));
    else if IS("xattr") T(setxattr(w[1], "user.a", w[2], strlen(w[2]), 0));
    else if IS("date") { struct timespec t = {N(2) / 1000000000, N(2) % 1000000000}, u[2] = {t, t}; T(utimensat(AT_FDCWD, w[1], u, 0)); }
    else if IS("tmpfs") T(mount("none", w[1], "tmpfs", 0, ""));
    else if IS("remount") T(mount("none", w[1], 0, MS_REMOUNT | MS_BIND, ""));
    else if IS("kill") T(kill(N(1), N(2)));
    else if IS("trace") T(ptrace(PTRACE_SEIZE, N(1), 0, 0));
    else if IS("call") T(syscall(N(1), 0, 0, 0));
    else if IS("await") { while (!got) usleep(3000); got--; }
    else if IS("until") while (access(w[1], F_OK)) usleep(50000);
    else if IS("hog") { char *p = malloc(N(1)); for (n = 0; n < N(1); n += 4096) ((volatile char *)p)[n] = 1; }
    else if IS("forks") { for (n = 0; n < N(1); n++) { int p = fork(); if (p < 0) break; if (!p) { close(0), close(1), close(2); setsid(); move((n * 3 + 1) % N(2)); usleep(N(3) * 1000); _exit(0); } } say("%ld", n); }
    else if IS("behind") { if (fork()) exit(N(1)); }
    else if IS("count") { struct flock l = {F_WRLCK}; T(fd = open(w[1], O_RDWR | O_CREAT, 0666)); T(N(2) ? fcntl(fd, F_SETLKW, &l) : flock(fd, LOCK_EX)); T(n = read(fd, buf, 99)); buf[n] = 0; n = atol(buf) + 1; T(pwrite(fd, buf, sprintf(buf, "%09ld", n), 0)); say("%ld", n); }
    else if IS("emit") for (long i = 0; i < N(1); i++) { // count, width, nap, cpus, journal
        if (N(4) && i % 7 == 0) move(i / 7 % N(4));
        if (w[5]) { T(fd = open(w[5], O_WRONLY | O_CREAT | O_APPEND, 0666)); T(dprintf(fd, "%ld\n", i)); close(fd), fd = -1; }
        T(all(i % 5 == 4 ? 2 : 1, buf, sprintf(buf, "%0*ld\n", (int)N(2), i))); if (N(3)) usleep(N(3) * 1000); }
    else if IS("blocks") for (long i = 0; i < N(1); i++) { memset(buf, w[3][0], N(2)); buf[sprintf(buf + 1, "%05ld", i) + 1] = w[3][0]; buf[N(2) - 1] = 10; T(all(1, buf, N(2))); usleep(N(4) * 1000); }
    else if IS("cat") for (long left = N(3), i = 0; left && (n = read(0, buf, N(1) < left || left < 0 ? N(1) : left)); left -= n) { T(n); T(all(1, buf, n)); usleep(N(2) * 1000); if (w[4] && ++i % 5 == 0) move(i % N(4)); }
    else if IS("echo") { struct sockaddr_in a = addr("127.0.0.1", N(1)); T(fd = socket(AF_INET, SOCK_STREAM, 0)); T(bind(fd, (void *)&a, sizeof a)); T(listen(fd, 9)); all(1, "=listening\n", 11); signal(SIGCHLD, SIG_IGN);
        for (int c, i = 0;; i++) { T(c = accept(fd, 0, 0)); if (!fork()) { move(i * 5 % N(2)); while ((n = read(c, buf, 9000)) > 0 && !all(c, buf, n)); _exit(0); } close(c); } }
    else if IS("dial") { struct sockaddr_in a = addr(w[1], N(2)); T(fd = socket(AF_INET, SOCK_STREAM, 0)); T(connect(fd, (void *)&a, sizeof a)); signal(SIGPIPE, SIG_IGN); // rounds, last bytes
        for (long i = 1; i <= N(3); i++) { int f = open("ping", O_WRONLY | O_CREAT, 0666); dprintf(f, "%05ld", i); close(f); T(dprintf(fd, "%05ld", i)); T(n = recv(fd, buf, 5, MSG_WAITALL)); f = open("pong", O_RDONLY); memset(buf + 5, 0, 6); read(f, buf + 5, 5); close(f); say("%s ", n == 5 ? buf : "EOF"); }
        for (long i = 0; i < N(4); i++) T(all(fd, buf, sprintf(buf, "%0999ld\n", i))); }
    else if IS("revoke") { pthread_t t; far = N(2), cpus = N(3), stage = 0; signal(SIGSEGV, segv); T(fd = w[4] ? open(w[4], O_RDWR | O_CREAT, 0666) : memfd_create("m", 0)); T(write(fd, "\1", 1));
        int mid = syscall(4096, fd, 13); T(mid); T(loan = syscall(4096, mid, 5)); int more = syscall(4096, mid, 15) < 0 ? errno : 0; close(mid); page = mmap(0, 4096, 1, MAP_SHARED, loan, 0); T(page == MAP_FAILED ? -1 : 0);
        int wider = mprotect((void *)page, 4096, 3) ? errno : 0; if ((errno = pthread_create(&t, 0, user, 0))) T(-1); while (!stage) usleep(2000);
        T(N(1) == 0 ? syscall(4097, fd) : N(1) == 1 ? munmap((void *)page, 4096) : mprotect((void *)page, 4096, 0)); stage = 2; pthread_join(t, 0);
        say("%d %d %d %d %d %d %d", seen[0], seen[1], seen[2], seen[3], more, wider, (int)pread(fd, buf, 1, 0)); if (N(1) != 1) munmap((void *)page, 4096); close(loan); if (w[4]) unlink(w[4]); }
    else if IS("blocked") { int p[2], st; T(pipe(p)); int l = syscall(4096, p[0], 1), c = fork(); T(c); if (!c) move(N(1)), _exit(read(l, buf, 1) < 0 ? errno : 0); usleep(N(2) * 1000); syscall(4097, p[0]); write(p[1], "x", 1); waitpid(c, &st, 0); close(p[1]); say("%d %d", st >> 8, (int)read(p[0], buf, 1)); close(p[0]), close(l); }
    else if IS("race") { pthread_t t[4]; unsigned x; rounds = N(1); for (n = 0; n < 4; n++) pthread_create(t + n, 0, racer, (void *)n); for (n = 0; n < 4; n++) pthread_join(t[n], 0); getrandom(&x, 4, 0); say("%ld %ld %u %u %d", exact, plain, order, x, getpid()); }
    else if IS("share") { pthread_t t[16]; T(move(N(2))); T(fd = open(w[1], O_RDWR | O_CREAT, 0666)); T(ftruncate(fd, 4096)); tally = mmap(0, 4096, 3, MAP_SHARED, fd, 0); side = N(3), rounds = N(5), enough = N(6); // file, core, side, threads, all threads, work
        for (n = 0; n < N(4); n++) pthread_create(t + n, 0, sharer, 0); for (n = 0; n < N(4); n++) pthread_join(t[n], 0); say("%ld", tally[side]); }
    else if IS("start") { int st, c = fork(); T(c); if (!c) execv(w[1], w + 1), _exit(127); T(waitpid(c, &st, 0)); say("%d", st); }
    else if IS("nest") { int st, p[2], c; T(pipe(p)); T(c = fork()); // the first process of a PID namespace visits kernels, and leaves a child, which must end with it
        if (!c) { if (unshare(CLONE_NEWPID)) _exit(90); if (c = fork()) close(p[1]), waitpid(c, &st, 0), _exit(st >> 8);
            for (int i = 0; i < 6; i++) { move((i * 3 + 1) % N(1)); if (!(c = fork())) move(i * 5 % N(1)), usleep(100000), _exit(getppid() == 1 ? getpid() : 0); if (getpid() != 1 || waitpid(c, &st, 0) != c || st >> 8 != (c & 255)) _exit(91); }
            if (!fork()) move(N(1) - 1), pause(); _exit(7); }
        close(p[1]); waitpid(c, &st, 0); say("%d %d", st >> 8, (int)read(p[0], buf, 1)); close(p[0]); }
    else errno = 999, ({ T(-1); });
    return fd >= 0 ? close(fd) : 0;
}
static void request(char *line) {
    char *w[9] = {0}; int quiet = *line == '-', i = 0;
    for (char *p = strtok(strdupa(line + quiet), " \n"); p && i < 8; p = strtok(0, " \n")) w[i++] = p;
    len = 0, say("=");
    if (act(w) < 0) len = 0, say("E%d", errno); else if (quiet || IS("serve")) return;
    ans[len++] = 10; all(1, ans, len);
}
int main(int c, char **v) { signal(SIGUSR1, usr); for (int i = 1; i < c; i++) request(v[i]); }
