/* Processes of several users, some under tight limits, race with random calls on the same few names, descriptors and
 * pids. Any result will do. Then all are killed, and each must end. The arguments are a seed, and the milliseconds to go on for. */
#include "../../../guest/base.h"
#include "../../../guest/rookery.h"

#include <linux/capability.h>
#include <linux/futex.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/shm.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

enum { BRAWLERS = 8, KNOWN = 12, FIRST_FD = 3, FDS = 10, MOST_BIRTHS = 120, AREA = 8, LONG = 300000 };

static struct { atomic_int pids[KNOWN], births; atomic_uint words[2]; } *common;
static char *area, buffer[LONG];
static int queue, semaphores, segment;
static __thread uint64_t state;

static unsigned below(unsigned limit) {
    state = state * 6364136223846793005 + 1442695040888963407;
    return (state >> 33) % limit;
}

/* TRY is for a call whose result the compiler insists on. */
#define TRY(call) ({ long result = (long)(call); result; })

static int fd(void) { return FIRST_FD + below(FDS); }
static pid_t pid(void) { return common->pids[below(KNOWN)] ?: getpid(); }
static char *page(void) { return area + below(AREA - 1) * PAGE; }
static size_t size(void) { return below(16) ? 1 + below(5000) : LONG; }

static const char *name(void) {
    static const char *const names[] = {"a", "b", "d", "e", "d/a", "d/b", "d/e", "e/a", "d/e/a", "."};
    return names[below(COUNT(names))];
}

static void keep(int made) {
    if (made >= FIRST_FD + FDS) dup2(made, fd()), close(made);
}

static void *brawl(void *seed);

static void spawn(void) {
    pthread_t thread;
    void *seed = (void *)(long)below(INT_MAX);
    if (common->births++ >= MOST_BIRTHS) return;
    if (below(2)) pthread_create(&thread, NULL, brawl, seed);
    else if (below(4) == 0 && vfork() == 0) execl("/guest", "guest", NULL), _exit(0);
    else if (syscall(SYS_clone, SIGCHLD | (below(8) ? 0 : CLONE_PARENT), 0, 0, 0, 0) == 0) brawl(seed);
}

static void become(uid_t uid) {
    struct __user_cap_data_struct kept[2] = {{1 << CAP_SETUID, 1 << CAP_SETUID, 0}};
    syscall(SYS_setresuid, uid, uid, uid);
    syscall(SYS_capset, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, 0}, kept);
}

static void limit(void) {
    static const struct { int resource; rlim_t tight; } limits[] = {
        {RLIMIT_NOFILE, 14}, {RLIMIT_FSIZE, 3000}, {RLIMIT_NPROC, 5}, {RLIMIT_STACK, 256 << 10},
        {RLIMIT_AS, 64 << 20}, {RLIMIT_DATA, 32 << 20}, {RLIMIT_CORE, 20000}, {RLIMIT_SIGPENDING, 2},
    };
    struct rlimit now;
    int which = below(COUNT(limits));
    pid_t whose = pid();
    if (prlimit(whose, limits[which].resource, NULL, &now)) return;
    now.rlim_cur = below(2) ? limits[which].tight : now.rlim_max;
    prlimit(whose, limits[which].resource, &now, NULL);
}

static void look_into(void) {
    static const char *const files[] = {"status", "stat", "statm", "maps", "smaps", "fd", "fd/4", "fdinfo/5", "cmdline", "limits", "task", "cwd/a"};
    char path[64];
    sprintf(path, "/proc/%d/%s", pid(), files[below(COUNT(files))]);
    int opened = open(path, O_RDONLY | O_NONBLOCK);
    if (read(opened, buffer, PAGE) < 0) syscall(SYS_getdents64, opened, buffer, PAGE);
    if (below(4)) close(opened); else keep(opened);
}

static void pass_descriptor(int receives) {
    int passed = fd();
    union { struct cmsghdr head; char room[CMSG_SPACE(sizeof passed)]; } c = {{CMSG_LEN(sizeof passed), SOL_SOCKET, SCM_RIGHTS}};
    struct msghdr m = {.msg_iov = &(struct iovec){buffer, 1}, .msg_iovlen = 1, .msg_control = &c, .msg_controllen = sizeof c};
    memcpy(CMSG_DATA(&c.head), &passed, sizeof passed);
    if (receives) recvmsg(fd(), &m, 0); else sendmsg(fd(), &m, 0);
}

static void on_processes(void) {
    static const int signals[] = {SIGUSR1, SIGUSR1, SIGUSR2, SIGCONT, SIGCONT, SIGCONT, SIGSTOP, 40, SIGTERM, SIGKILL, SIGQUIT};
    int signal = signals[below(below(4) ? 6 : COUNT(signals))];
    cpu_set_t set = {{1 << below(cpus)}};
    siginfo_t info;
    switch (below(16)) {
    case 0: case 1: spawn(); break;
    case 2: kill(below(3) ? pid() : -pid(), signal); break;
    case 3: syscall(SYS_tkill, pid(), signal); break;
    case 4: case 5: sched_setaffinity(below(2) ? 0 : pid(), sizeof set, &set); break;
    case 6: if (below(4)) setpgid(below(2) ? 0 : pid(), pid()); else setsid(); break;
    case 7: waitid(below(2) ? P_ALL : P_PIDFD, fd(), &info, WEXITED | WSTOPPED | WCONTINUED); break;
    case 8: become(1000 + below(2)); break;
    case 9: case 10: limit(); break;
    case 11: case 12: look_into(); break;
    case 13: keep(below(2) ? syscall(SYS_pidfd_open, pid(), 0) : syscall(SYS_pidfd_getfd, fd(), fd(), 0)); break;
    case 14: syscall(SYS_kcmp, pid(), pid(), below(3), fd(), fd()); break;
    case 15:
        if (below(3)) break;
        spawn();
        if (below(4) == 0) execl("/guest", "guest", NULL);
        syscall(below(2) ? SYS_exit : SYS_exit_group, 0);
    }
}

static void on_names(void) {
    static const int opens[] = {O_RDONLY, O_RDWR, O_RDWR | O_CREAT, O_WRONLY | O_CREAT | O_TRUNC, O_RDWR | O_CREAT | O_EXCL, O_PATH};
    static const mode_t modes[] = {0777, 0777, 0777, 01777, 0755, 02777};
    switch (below(14)) {
    case 0: case 1: case 2: keep(open(name(), opens[below(COUNT(opens))], 0666)); break;
    case 3: mkdir(name(), 0777); break;
    case 4: remove(name()); break;
    case 5: renameat2(AT_FDCWD, name(), AT_FDCWD, name(), below(3)); break;
    case 6: TRY(below(2) ? link(name(), name()) : linkat(fd(), "", AT_FDCWD, name(), AT_EMPTY_PATH)); break;
    case 7: TRY(below(2) ? symlink(name(), name()) : mkfifo(name(), 0666)); break;
    case 8: case 9: chmod(name(), modes[below(COUNT(modes))]); break;
    case 10: TRY(chown(name(), 1000 + below(2), -1)); break;
    case 11: TRY(truncate(name(), size())); break;
    case 12: access(name(), R_OK); break;
    case 13: inotify_add_watch(fd(), name(), IN_ALL_EVENTS); break;
    }
}

static void make_descriptor(void) {
    int pair[2] = {-1, -1};
    sigset_t set = {{1 << (SIGUSR2 - 1)}};
    switch (below(8)) {
    case 0: TRY(pipe(pair)); break;
    case 1: case 2: socketpair(AF_UNIX, below(2) ? SOCK_STREAM : SOCK_DGRAM, 0, pair); break;
    case 3: pair[0] = epoll_create1(0); break;
    case 4: pair[0] = signalfd(-1, &set, 0); break;
    case 5: pair[0] = inotify_init1(0); break;
    case 6: pair[0] = below(2) ? memfd_create("m", 0) : open("/dev/zero", O_RDWR); break;
    case 7: pair[0] = posix_openpt(O_RDWR), unlockpt(pair[0]), pair[1] = ioctl(pair[0], TIOCGPTPEER, O_RDWR); break;
    }
    keep(pair[0]), keep(pair[1]);
}

static void on_descriptors(void) {
    struct epoll_event event = {.events = EPOLLIN | (below(2) ? EPOLLET : 0)};
    struct flock lock = {.l_type = below(3), .l_start = below(4), .l_len = 1 + below(3)};
    int one = fd();
    switch (below(20)) {
    case 0: case 1: make_descriptor(); break;
    case 2: if (below(2)) close(one); else dup2(one, fd()); break;
    case 3: case 4: TRY(read(one, below(4) ? buffer : page(), below(2) ? PAGE : 1)); break;
    case 5: case 6: TRY(write(one, buffer, size())); break;
    case 7: if (below(2)) sendfile(one, fd(), NULL, size()); else splice(one, NULL, fd(), NULL, size(), 0); break;
    case 8: case 9: keep(cap_derive(one, cap_rights(one))); break;
    case 10: cap_revoke(one); break;
    case 11: pass_descriptor(0); break;
    case 12: pass_descriptor(1); break;
    case 13: epoll_ctl(one, 1 + below(3), fd(), &event); break;
    case 14: epoll_wait(one, &event, 1, -1); break;
    case 15: poll((struct pollfd[]){{one, POLLIN, 0}, {fd(), POLLIN, 0}}, 2, -1); break;
    case 16: fcntl(one, below(2) ? F_SETLKW : F_OFD_SETLKW, &lock); break;
    case 17: if (below(2)) flock(one, 1 << below(4)); else fcntl(one, F_SETLEASE, below(3)); break;
    case 18: if (below(2)) TRY(ftruncate(one, size())); else fallocate(one, below(2) * 3, 0, size()); break;
    case 19: if (below(2)) tcsetpgrp(one, pid()); else ioctl(one, TIOCSCTTY, 0); break;
    }
}

static void on_memory(void) {
    static const int advice[] = {MADV_DONTNEED, MADV_REMOVE, MADV_POPULATE_READ, MADV_POPULATE_WRITE};
    static const int futex_ops[] = {FUTEX_LOCK_PI, FUTEX_UNLOCK_PI, FUTEX_UNLOCK_PI, FUTEX_WAIT, FUTEX_WAKE};
    struct { long type; char text[8]; } message = {1, ""};
    switch (below(8)) {
    case 0: mmap(page(), 2 * PAGE, PROT_READ | PROT_WRITE, MAP_FIXED | (below(2) ? MAP_SHARED : MAP_PRIVATE), fd(), 0); break;
    case 1: if (below(2)) shmat(segment, page(), SHM_REMAP); else mprotect(page(), PAGE, below(4)); break;
    case 2: case 3: madvise(page(), 2 * PAGE, advice[below(COUNT(advice))]); break;
    case 4: case 5: syscall(SYS_futex, &common->words[below(2)], futex_ops[below(COUNT(futex_ops))], 1, &(struct timespec){0, 1000000}); break;
    case 6: semop(semaphores, &(struct sembuf){0, below(2) ? 1 : -1, below(2) * SEM_UNDO}, 1); break;
    case 7: if (below(2)) msgsnd(queue, &message, 8, 0); else msgrcv(queue, &message, 8, 0, 0); break;
    }
}

static void *brawl(void *seed) {
    static void (*const kinds[])(void) = {on_processes, on_processes, on_names, on_names, on_descriptors, on_descriptors, on_descriptors, on_memory};
    state = (long)seed;
    common->pids[below(KNOWN)] = gettid();
    for (;; usleep(below(200))) kinds[below(COUNT(kinds))]();
    return NULL;
}

static void wake(int signal) { (void)signal; }

int main(int argc, char **argv) {
    if (argc < 3) return 0;
    find_cpus();
    state = atol(argv[1]);
    common = shared_memory(sizeof *common), area = private_memory(AREA * PAGE);
    queue = OK(msgget(IPC_PRIVATE, 0666)), semaphores = OK(semget(IPC_PRIVATE, 1, 0666)), segment = OK(shmget(IPC_PRIVATE, PAGE, 0666));
    umask(0);
    OK(mkdir("/tmp/ring", 0777)), OK(chdir("/tmp/ring")), OK(prctl(PR_SET_CHILD_SUBREAPER, 1));
    for (int signal = 0, woken[] = {SIGUSR1, SIGPIPE, SIGXFSZ, SIGIO, SIGHUP}; signal < COUNT(woken); signal++)
        OK(sigaction(woken[signal], &(struct sigaction){.sa_handler = wake}, NULL));
    OK(sigprocmask(SIG_BLOCK, &(sigset_t){{1 << (SIGUSR2 - 1)}}, NULL));
    for (int i = 0; i < FDS; i++) make_descriptor();
    for (int64_t end = now_ns() + atol(argv[2]) * 1000000, round = 0; now_ns() < end; round++, sleep_ms(2)) {
        void *seed = (void *)(long)below(INT_MAX);
        if ((round < BRAWLERS || round % 8 == 0) && fork() == 0) {
            setpgid(0, 0), prctl(PR_SET_KEEPCAPS, 1);
            if (round % 3) become(1000 + round % 2);
            brawl(seed);
        }
        kill(-1, round % 4 ? SIGUSR1 : SIGCONT); /* so that most waits end */
    }
    kill(-1, SIGKILL);
    while (waitpid(-1, NULL, __WALL) > 0 || errno == EINTR) {}
    OK(msgctl(queue, IPC_RMID, NULL)), OK(semctl(semaphores, 0, IPC_RMID)), OK(shmctl(segment, IPC_RMID, NULL));
    for (int i = 0; i < 30; i++) chmod(name(), 0700); /* nothing is left that these would wait for */
    puts("ok");
}
