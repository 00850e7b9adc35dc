/* acts ROUNDS [ACT...]: eight processes, and then eight pinned threads, each move once and then repeat each act. None of these is in bursty.c.
 * It prints "begin NAME" and "end COUNT" around each, and waits for a line, so that the chip's counters can be read. */
#include "../../../guest/base.h"
#include "../../../guest/rookery.h"
#include <dirent.h>
#include <linux/futex.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/times.h>

enum { ACTORS = 8, RW = PROT_READ | PROT_WRITE };
static struct { pthread_barrier_t gate; int words[ACTORS][1024]; } *board;
static pid_t sleeper, ignorer;
static int common;
static __thread int me, file, memory, pair[2], ends[2], events, poller, timer, line;
static __thread long count;
static __thread char name[32], other[32], *old;

static void nothing(int signal) {}
static char *unique(char *to) { return sprintf(to, "d/%lx", (++count * ACTORS + me) * 0x9e3779b97f4a7c15), to; }
static void pass(int to, int from) { uint64_t word = 1; OK(write(to, &word, 8)), OK(read(from, &word, 8)); }
static void touch(char *p) { *(volatile char *)OK(p) = 1, OK(munmap(p, PAGE)); }
static void wait_for(pid_t child) { child ? OK(waitpid(child, NULL, 0)) : _exit(0); }

#define ACTS(X) \
    X(none, ) \
    X(kill_ignored, OK(kill(ignorer, SIGUSR2))) \
    X(kill_handled, OK(kill(sleeper, SIGUSR1))) \
    X(kill_0, OK(kill(sleeper, 0))) \
    X(kill_self, OK(kill(getpid(), SIGUSR1))) \
    X(raise, raise(SIGUSR1)) \
    X(sigaction, signal(SIGHUP, count++ % 2 ? nothing : SIG_DFL)) \
    X(ignore, signal(SIGPIPE, SIG_IGN)) \
    X(alarm, alarm(100), alarm(0)) \
    X(getppid, getppid()) \
    X(getrusage, OK(getrusage(RUSAGE_SELF, &(struct rusage){}))) \
    X(fork, wait_for(OK(fork()))) \
    X(thread, join_thread(start_thread((void *(*)(void *))getpid, 0))) \
    X(brk, syscall(SYS_brk, 0)) \
    X(map_shared, touch(mmap(0, PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0))) \
    X(map_memfd, touch(mmap(0, PAGE, RW, MAP_SHARED, memory, 0))) \
    X(map_file, touch(mmap(0, PAGE, RW, MAP_PRIVATE, file, 0))) \
    X(map_common, touch(mmap(0, PAGE, RW, MAP_PRIVATE, common, 0))) \
    X(map_fixed, *(char *)OK(mmap(old, PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0)) = 1) \
    X(new_memfd, int fd = OK(memfd_create("", 0)); OK(ftruncate(fd, PAGE)); touch(mmap(0, PAGE, RW, MAP_SHARED, fd, 0)); close(fd)) \
    X(pwrite_file, OK(pwrite(file, "x", 1, 0))) \
    X(fstat_file, OK(fstat(file, &(struct stat){}))) \
    X(derive_file, int fd = OK(cap_derive(file, CAP_READ)); OK(cap_revoke(file)); close(fd)) \
    X(pread_common, OK(pread(common, name, 1, 0))) \
    X(fstat_common, OK(fstat(common, &(struct stat){}))) \
    X(dup_common, close(OK(dup(common)))) \
    X(derive_common, int fd = OK(cap_derive(common, CAP_READ | CAP_DERIVE)), child = OK(cap_derive(fd, CAP_READ)); OK(cap_revoke(fd)); close(child); close(fd)) \
    X(flock, OK(flock(file, LOCK_EX)), OK(flock(file, LOCK_UN))) \
    X(own_pipe, pass(ends[1], ends[0])) \
    X(own_socket, pass(pair[1], pair[0])) \
    X(epoll, eventfd_t got; eventfd_write(events, 1); OK(epoll_wait(poller, &(struct epoll_event){}, 1, -1)); eventfd_read(events, &got)) \
    X(timerfd, OK(timerfd_settime(timer, 0, &(struct itimerspec){.it_value.tv_sec = 100}, NULL))) \
    X(call_server, pass(line, line)) \
    X(send_server, OK(send(line, name, 8, 0)), OK(recv(line, name, 8, 0))) \
    X(futex_wake, syscall(SYS_futex, board->words[me], FUTEX_WAKE, 1)) \
    X(futex_private, syscall(SYS_futex, &me, FUTEX_WAKE_PRIVATE, 1)) \
    X(create, close(OK(creat(unique(name), 0600))), OK(unlink(name))) \
    X(mkdir, OK(mkdir(unique(name), 0700)), OK(rmdir(name))) \
    X(symlink, OK(symlink("x", unique(name))), OK(unlink(name))) \
    X(link, close(OK(creat(unique(name), 0600))), OK(link(name, unique(other))), OK(unlink(name)), OK(unlink(other))) \
    X(replace, close(OK(creat(unique(name), 0600))), sprintf(other, "d/kept%d", me), OK(rename(name, other))) \
    X(stat_missing, access(unique(name), F_OK)) \
    X(open_common, close(OK(open("common", O_RDONLY)))) \
    X(append_common, int fd = OK(open("log", O_WRONLY | O_APPEND)); OK(write(fd, "x", 1)); close(fd)) \
    X(dev_null, int fd = OK(open("/dev/null", O_WRONLY)); OK(write(fd, "x", 1)); close(fd)) \
    X(yield, sched_yield()) \
    X(hop, on_cpu(1 + me + count++ % 2 * ACTORS))
#define DEFINE(act, ...) static void act##_act(void) { __VA_ARGS__; }
#define LIST(act, ...) {#act, act##_act},
ACTS(DEFINE)
static const struct { const char *name; void (*run)(void); } acts[] = {ACTS(LIST)};

static long rounds;
static int wanted[sizeof acts / sizeof *acts], lines[ACTORS][2];

static void *act(void *number) {
    me = (long)number;
    on_cpu(1 + me);
    sprintf(name, "own%d", me);
    file = OK(open(name, O_RDWR | O_CREAT, 0600)), memory = OK(memfd_create("", 0));
    OK(ftruncate(file, PAGE)), OK(ftruncate(memory, PAGE)), OK(pipe(ends)), OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    events = OK(eventfd(0, 0)), poller = OK(epoll_create1(0)), timer = OK(timerfd_create(CLOCK_MONOTONIC, 0));
    OK(epoll_ctl(poller, EPOLL_CTL_ADD, events, &(struct epoll_event){EPOLLIN}));
    old = private_memory(PAGE), line = lines[me][0];
    on_cpu(1 + ACTORS + me);
    for (int n = 0; n < sizeof acts / sizeof *acts; n++)
        if (wanted[n]) {
            pthread_barrier_wait(&board->gate);
            for (long round = 0; round < rounds; round++) acts[n].run();
            pthread_barrier_wait(&board->gate);
        }
    pthread_barrier_wait(&board->gate);
    sprintf(name, "own%d", me), OK(unlink(name));
    return NULL;
}

static void conduct(const char *kind) {
    for (int n = 0; n < sizeof acts / sizeof *acts; n++)
        if (wanted[n]) {
            dprintf(1, "begin %s-%s\n", acts[n].name, kind), getchar();
            pthread_barrier_wait(&board->gate), pthread_barrier_wait(&board->gate);
            dprintf(1, "end %ld\n", rounds * ACTORS), getchar();
        }
    pthread_barrier_wait(&board->gate);
}

static void serve(void) {
    struct epoll_event e;
    poller = OK(epoll_create1(0));
    for (int n = 0; n < ACTORS; n++) OK(epoll_ctl(poller, EPOLL_CTL_ADD, lines[n][1], &(struct epoll_event){EPOLLIN, {.fd = lines[n][1]}}));
    for (;;) OK(epoll_wait(poller, &e, 1, -1)), pass(e.data.fd, e.data.fd);
}

int main(int argc, char **argv) {
    char folder[] = "/tmp/acts-XXXXXX";
    pthread_barrierattr_t shared;
    pthread_t threads[ACTORS];
    pid_t server;
    rounds = atol(argv[1]);
    for (int n = 0; n < sizeof acts / sizeof *acts; n++)
        for (int arg = 1; arg < argc; arg++) wanted[n] |= argc == 2 || !strcmp(argv[arg], acts[n].name);
    find_cpus(), on_cpu(0), signal(SIGUSR1, nothing), signal(SIGUSR2, SIG_IGN);
    OK(chdir(mkdtemp(folder))), OK(mkdir("d", 0700)), close(OK(creat("log", 0600)));
    OK(ftruncate(common = OK(open("common", O_RDWR | O_CREAT, 0600)), PAGE));
    board = shared_memory(sizeof *board);
    pthread_barrierattr_init(&shared), pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&board->gate, &shared, ACTORS + 1);
    for (int n = 0; n < ACTORS; n++) OK(socketpair(AF_UNIX, SOCK_STREAM, 0, lines[n]));
    if (!(sleeper = fork()) || !(ignorer = fork())) for (;;) pause();
    if (!(server = fork())) serve();
    for (long n = 0; n < ACTORS; n++) if (!fork()) act((void *)n), _exit(0);
    conduct("process");
    for (long n = 0; n < ACTORS; n++) wait(NULL);
    for (long n = 0; n < ACTORS; n++) threads[n] = start_thread(act, n);
    conduct("thread");
    for (long n = 0; n < ACTORS; n++) join_thread(threads[n]);
    kill(sleeper, SIGKILL), kill(ignorer, SIGKILL), kill(server, SIGKILL);
}
