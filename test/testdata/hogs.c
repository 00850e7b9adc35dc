/* hogs NAME: takes one resource without end, on CPU 1. It must be refused or killed while the host still has room, and then
 * the chip must work as before. `hogs` alone lists the names. TestHogs runs it, and weighs the instances. */
#include "../../guest/base.h"
#include "../../guest/rookery.h"

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>

static char block[65536], program[PATH_MAX];

static char *name_for(long n) {
    static char name[256];
    sprintf(name, "%0200ld", n);
    return name;
}

static char *vast(int protection) {
    static char *memory;
    return memory ?: (memory = OK(mmap(NULL, 60L << 30, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)));
}

static int one_file(void) {
    static int fd;
    return fd ?: (fd = OK(open("file", O_RDWR | O_CREAT, 0600)));
}

static int fill(int fd) {
    fcntl(fd, F_SETFL, O_NONBLOCK);
    while (write(fd, block, sizeof block) > 0) {}
    return errno == EAGAIN;
}

static void *sleep_forever(void *unused) {
    for (;;) pause();
    return unused;
}

/* Each takes its n-th piece, and returns whether it got it. */

static int empty_files(long n) { return mknod(name_for(n), S_IFREG | 0600, 0) == 0; }
static int folders(long n) { return mkdir(name_for(n), 0700) == 0; }
static int deep_folders(long n) { return mkdir(name_for(n), 0700) == 0 && chdir(name_for(n)) == 0; }
static int symbolic_links(long n) { return symlink(memset(block, 'x', 4000), name_for(n)) == 0; }
static int hard_links(long n) { return one_file() && link("file", name_for(n)) == 0; }
static int scattered_file(long n) { return pwrite(one_file(), "x", 1, n << 24) == 1; }
static int locks(long n) { return fcntl(one_file(), F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 2 * n, .l_len = 1}) == 0; }
static int descriptors(long) { return open(".", O_RDONLY) >= 0; }
static int mappings(long n) { return mprotect(vast(PROT_NONE) + 2 * n * PAGE, PAGE, PROT_READ) == 0; }
static int shared_mappings(long) { return mmap(NULL, PAGE, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0) != MAP_FAILED; }
static int pages_only_read(long n) { return n < 15 << 20 && ((volatile char *)vast(PROT_READ))[n * PAGE] == 0; }
static int timers(long) { return timer_create(CLOCK_MONOTONIC, NULL, &(timer_t){0}) == 0; }
static int zombies(long) { return (vfork() ?: (_exit(0), 0)) > 0; }

static int scattered_pages(long n) {
    char *p = mmap((char *)(1L << 40) + (n << 24), PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
    return p != MAP_FAILED && (*p = 1);
}

static int threads(long) {
    static char stack[PAGE] __attribute__((aligned(16)));
    return clone((int (*)(void *))(void *)sleep_forever, stack + PAGE, CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM, NULL) > 0;
}

static int wide_forks(long n) {
    for (int i = 0; n == 0 && i < 20000; i++) mappings(i), descriptors(i);
    return (fork() ?: (long)sleep_forever(NULL)) > 0;
}

static int queued_signals(long n) {
    if (n == 0) sigprocmask(SIG_BLOCK, &(sigset_t){{-1UL}}, NULL);
    return sigqueue(getpid(), SIGRTMAX, (union sigval){0}) == 0;
}

static int full_pipes(long) {
    int ends[2];
    return pipe(ends) == 0 && (fcntl(ends[1], F_SETPIPE_SZ, 1 << 20), fill(ends[1]));
}

static int full_sockets(long) {
    int ends[2];
    return socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && fill(ends[0]) && fill(ends[1]);
}

static int empty_datagrams(long n) {
    static int ends[2];
    return (n > 0 || socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends) == 0) && send(ends[0], "", 0, 0) == 0;
}

static int connections(long n) {
    struct sockaddr_un name = {AF_UNIX};
    int fd = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0);
    sprintf(name.sun_path, "%ld", n / 100);
    if (n % 100 == 0) return bind(fd, (void *)&name, sizeof name) == 0 && listen(fd, INT_MAX) == 0;
    return connect(fd, (void *)&name, sizeof name) == 0 && fill(fd) && close(fd) == 0;
}

/* Each socket is kept only by the next, in which it travels. */
static int sockets_in_flight(long) {
    static int last;
    int ends[2];
    union { struct cmsghdr head; char room[CMSG_SPACE(sizeof last)]; } control = {{CMSG_LEN(sizeof last), SOL_SOCKET, SCM_RIGHTS}};
    struct msghdr message = {.msg_iov = &(struct iovec){block, 1000}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    memcpy(CMSG_DATA(&control.head), &last, sizeof last);
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) < 0 || sendmsg(ends[0], &message, 0) < 0) return 0;
    close(ends[0]), close(last);
    return (last = ends[1]);
}

static int watches(long n) {
    static int pipes[500][2], epoll;
    if (n < COUNT(pipes) && pipe(pipes[n]) < 0) return 0;
    if (n % COUNT(pipes) == 0) epoll = epoll_create1(0);
    return epoll_ctl(epoll, EPOLL_CTL_ADD, pipes[n % COUNT(pipes)][0], &(struct epoll_event){EPOLLIN}) == 0;
}

static int terminals(long) {
    int fd = posix_openpt(O_RDWR);
    return fd >= 0 && unlockpt(fd) == 0 && fill(open(ptsname(fd), O_RDWR | O_NOCTTY));
}

static int open_proc_files(long n) {
    for (int i = 0; n == 0 && i < 20000; i++) mappings(i);
    return read(open("/proc/self/maps", O_RDONLY), block, 1) == 1;
}

/* These take nothing that lasts, so they are never refused. They stop by themselves. */

static int capabilities_closed(long n) {
    static int last;
    int next = cap_derive(last ?: one_file(), CAP_READ | CAP_DERIVE);
    if (last) close(last);
    return (last = next) > 0 && n < 3000000;
}

static int names_not_there(long n) {
    if (n == 0) on_cpu(2);
    return access(name_for(n), F_OK) < 0 && n < 30000;
}

static int new_code(long n) {
    static uint32_t *code;
    if (!code) code = OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (int i = 0; i < 1000; i++) code[i] = 0x00050513 | (n >> i % 2 * 11 & 0x7ff) << 20; /* addi a0, a0, ... */
    code[1000] = 0x00008067;                                                                /* ret */
    __builtin___clear_cache((char *)code, (char *)code + PAGE);
    for (int i = 0; i < 100; i++) ((void (*)(void))code)();
    return n < 20000;
}

static int huge_calls(long) {
    char *memory = vast(PROT_READ);
    struct iovec all[1024];
    for (int i = 0; i < COUNT(all); i++) all[i] = (struct iovec){memory, 1 << 20};
    int ends[2], zero = OK(open("/dev/zero", O_RDWR));
    OK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends));
    syscall(SYS_writev, zero, all, COUNT(all)), syscall(SYS_writev, ends[0], all, COUNT(all));
    syscall(SYS_sendmsg, ends[0], &(struct msghdr){.msg_control = memory, .msg_controllen = INT_MAX}, 0);
    syscall(SYS_setsockopt, ends[0], SOL_SOCKET, SO_SNDBUF, memory, INT_MAX);
    syscall(SYS_mincore, memory, 60L << 30, memory), syscall(SYS_getdents64, open(".", O_RDONLY), memory, INT_MAX);
    syscall(SYS_ppoll, memory, INT_MAX, &(struct timespec){0}, NULL, 8), syscall(SYS_pselect6, INT_MAX, memory, 0, 0, &(struct timespec){0}, NULL);
    syscall(SYS_sched_setaffinity, 0, INT_MAX, memory), syscall(SYS_setgroups, INT_MAX, memory), syscall(SYS_getrandom, memory, INT_MAX, 0);
    syscall(SYS_epoll_pwait, epoll_create1(0), memory, INT_MAX / 16, 0, NULL, 8), syscall(SYS_dup3, zero, (1 << 20) - 1, 0);
    syscall(SYS_ftruncate, one_file(), 1L << 50), syscall(SYS_fallocate, one_file(), 0, 0, 1L << 50);
    char **words = private_memory(8 << 20);
    for (int i = 0; i < 1000000; i++) words[i] = memset(block, 'x', i ? 0 : sizeof block - 1);
    execv(program, words);
    return 0;
}

static const struct { const char *name; int (*take)(long n); } hogs[] = {
#define H(name) {#name, name}
    H(empty_files), H(folders), H(deep_folders), H(symbolic_links), H(hard_links), H(scattered_file), H(locks), H(descriptors), H(mappings),
    H(shared_mappings), H(pages_only_read), H(timers), H(zombies), H(scattered_pages), H(threads), H(wide_forks), H(queued_signals), H(full_pipes),
    H(full_sockets), H(empty_datagrams), H(connections), H(sockets_in_flight), H(watches), H(terminals), H(open_proc_files),
    H(capabilities_closed), H(names_not_there), H(new_code), H(huge_calls),
};

static void take_all(int (*take)(long)) {
    long n = 0;
    OK(setpgid(0, 0));
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){1 << 20, 1 << 20});
    while (take(n)) n++;
    dprintf(1, "stopped at %ld: %m\n", n);
}

int main(int argc, char **argv) {
    find_cpus();
    CHECK(realpath(argv[0], program));
    for (int n = 0; n < COUNT(hogs); n++) {
        if (argc < 2) puts(hogs[n].name);
        if (argc < 2 || strcmp(argv[1], hogs[n].name)) continue;
        on_cpu(0);
        pid_t hog = CHILD(1, OK(mkdir("/tmp/hog", 0700)); OK(chdir("/tmp/hog")); take_all(hogs[n].take));
        int status = wait_status(hog);
        CHECK(status == 0 || (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL));
        AWAIT(kill(-hog, SIGKILL) == -1);
        for (int cpu = 0; cpu < cpus; cpu += 2) EXITS(CHILD(cpu, *(char *)private_memory(PAGE) = 1), 0);
    }
}
