/* Programs with races, and one without. Each that has a bug exits with 3 if that has shown. usage: seeded MODE ROUNDS */
#include "../../../guest/base.h"

#include <dirent.h>
#include <poll.h>
#include <sys/auxv.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/msg.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/timerfd.h>

static long rounds;
static volatile long counter;
static volatile int locked, wants[2], turn;

static void increment(int) { counter++; }

/* As GCC's c11-atomic-exec-4.c does. */
static void increment_and_yield(int) { counter++, sched_yield(); }

static void test_then_set(int) {
    while (locked) {}
    locked = 1, counter++, locked = 0;
}

#define PETERSON(name, fence) \
    static void name(int self) { \
        wants[self] = 1, fence, turn = !self, fence; \
        while (wants[!self] && turn != self) {} \
        fence, counter++, fence, wants[self] = 0; \
    }
PETERSON(peterson, (void)0)
PETERSON(fenced_peterson, __sync_synchronize())

static void sound(int) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static int spin;
    static long added, swapped, by_mutex;
    __atomic_fetch_add(&added, 1, __ATOMIC_RELAXED);
    for (long old = swapped; !__atomic_compare_exchange_n(&swapped, &old, old + 1, 1, __ATOMIC_RELAXED, __ATOMIC_RELAXED);) {}
    pthread_mutex_lock(&mutex), by_mutex++, pthread_mutex_unlock(&mutex);
    while (__atomic_exchange_n(&spin, 1, __ATOMIC_ACQUIRE)) {}
    if (++counter == 2 * rounds) CHECK(added == counter && swapped == counter && by_mutex == counter);
    __atomic_store_n(&spin, 0, __ATOMIC_RELEASE);
}

static void (*body)(int);

/* Or else one could do all its rounds while the other waits for a page. */
static void meet(volatile long *count) {
    for (__atomic_fetch_add(count, 1, __ATOMIC_RELAXED); *count < 2;) {}
}

static long arrivals;

static void *repeat(void *self) {
    meet(&arrivals);
    for (long i = 0; i < rounds; i++) body((long)self);
    return NULL;
}

static int race(void) {
    pthread_t threads[2];
    for (long i = 0; i < 2; i++) CHECK(!pthread_create(threads + i, NULL, repeat, (void *)i));
    for (int i = 0; i < 2; i++) pthread_join(threads[i], NULL);
    return counter == 2 * rounds ? 0 : 3;
}

static int race_with_no_barrier(void) { return arrivals = 2, race(); }

static void *look(void *) { return (void *)counter; }

static int use_before_setting(void) {
    pthread_t thread;
    void *seen;
    CHECK(!pthread_create(&thread, NULL, look, NULL));
    counter = 1;
    return pthread_join(thread, &seen), seen ? 0 : 3;
}

static int race_of_processes(void) {
    volatile long *shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pid_t child = OK(fork());
    meet(shared + 1);
    for (long i = 0; i < rounds; i++) ++*shared;
    if (!child) _exit(0);
    OK(wait(NULL));
    return *shared == 2 * rounds ? 0 : 3;
}

/* ---- A program whose output shows any difference between two runs ---- */

static volatile unsigned long trail;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static int ends[2], epoll;

__attribute__((noinline)) void mark(unsigned long value) { trail = trail * 1000003 + value; }

static struct timespec after(clockid_t clock, long ns) {
    struct timespec time;
    OK(clock_gettime(clock, &time));
    time.tv_sec += (time.tv_nsec + ns) / 1000000000, time.tv_nsec = (time.tv_nsec + ns) % 1000000000;
    return time;
}

static void mark_signal(int signal) { mark(signal); }

static const char *locked_file = "/tmp/seeded";

static void do_something(long self, unsigned long choice) {
    char byte = self;
    struct timespec time;
    struct stat file;
    int fd, status;
    switch (choice % 13) {
    case 0: mark(usleep(choice % 300)); break;
    case 1:
        time = after(CLOCK_REALTIME, choice % 50000);
        pthread_mutex_lock(&mutex), mark(pthread_cond_timedwait(&changed, &mutex, &time)), pthread_mutex_unlock(&mutex);
        break;
    case 2: pthread_cond_signal(&changed); break;
    case 3: mark(write(ends[1], &byte, 1)); break;
    case 4:
        time = (struct timespec){0, choice % 90000};
        mark(ppoll(&(struct pollfd){ends[0], POLLIN}, 1, &time, NULL)), mark(read(ends[0], &byte, 1)), mark(byte);
        break;
    case 5:
        if (!(fd = OK(fork()))) _exit(trail & 127);
        mark(TEMP_FAILURE_RETRY(waitpid(fd, &status, 0)) == fd), mark(status);
        break;
    case 6: /* a file that another kernel keeps, and its lock */
        fd = OK(open(locked_file, O_RDWR | O_CREAT, 0600));
        OK(TEMP_FAILURE_RETRY(flock(fd, LOCK_EX)));
        mark(pread(fd, &status, 1, 0) >= 0), mark(pwrite(fd, &byte, 1, 0)), OK(fstat(fd, &file)), OK(flock(fd, LOCK_UN)), close(fd);
        mark(file.st_mtim.tv_nsec);
        CHECK(labs(after(CLOCK_REALTIME, 0).tv_sec - file.st_mtime) <= 1);
        break;
    case 7: mark(after(CLOCK_MONOTONIC, 0).tv_nsec), mark(after(CLOCK_PROCESS_CPUTIME_ID, 0).tv_nsec), mark(sched_getcpu()); break;
    case 8: printf("%ld %lx\n", self, trail), fflush(stdout); break;
    case 9: mark(sched_setaffinity(0, sizeof(long), (cpu_set_t *)&(long){1})); break;
    case 10: {
        struct epoll_event event = {};
        unsigned long expiries = 0;
        if (epoll_wait(epoll, &event, 1, 1) == 1) mark(read(event.data.fd, &expiries, sizeof expiries)), mark(expiries);
        break;
    }
    default:
        for (unsigned long i = choice % 3000; i > 0; i--) mark(self);
    }
}

static void *wander(void *self) {
    for (long i = 0; i < rounds; i++) {
        unsigned long choice;
        OK(getrandom(&choice, sizeof choice, 0));
        do_something((long)self, choice);
    }
    return NULL;
}

static int medley(void) {
    enum { THREADS = 4 };
    pthread_t threads[THREADS];
    int timer = OK(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK));
    OK(pipe2(ends, O_NONBLOCK));
    OK(epoll_ctl(epoll = OK(epoll_create1(0)), EPOLL_CTL_ADD, timer, &(struct epoll_event){EPOLLIN, {.fd = timer}}));
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = mark_signal, .sa_flags = SA_RESTART}, NULL));
    OK(sigaction(SIGPROF, &(struct sigaction){.sa_handler = mark_signal, .sa_flags = SA_RESTART}, NULL));
    mark(*(unsigned long *)getauxval(AT_RANDOM)), mark((long)malloc(1 << 20)), mark(time(NULL));
    for (long i = 0; i < THREADS; i++) CHECK(!pthread_create(threads + i, NULL, wander, (void *)i));
    OK(timerfd_settime(timer, 0, &(struct itimerspec){{0, 700000}, {0, 700000}}, NULL));
    OK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 450}, {0, 450}}, NULL));
    OK(setitimer(ITIMER_PROF, &(struct itimerval){{0, 200}, {0, 200}}, NULL));
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    printf("%lx\n", trail);
    return 0;
}

/* This one runs under `rookery riscv64`, where /tmp is the host's, and so everybody's. */
static int failing_medley(void) { return locked_file = "seeded", !medley(); }

/* ---- One thread waits for stdin while another computes ---- */

static void *read_input(void *) {
    char byte;
    OK(read(0, &byte, 1));
    turn = 1;
    return NULL;
}

static int await_input(void) {
    pthread_t reader;
    CHECK(!pthread_create(&reader, NULL, read_input, NULL));
    usleep(1000), puts("waiting"), fflush(stdout);
    while (!turn) usleep(10000);
    return 0;
}

/* ---- A signal from outside ---- */

static void note_signal(int) { turn = 1; }

static int await_signal(void) {
    signal(SIGUSR1, note_signal), puts("waiting"), fflush(stdout);
    while (!turn) usleep(10000);
    return 0;
}

/* Prints all that a chip numbers as it goes, and checks that the ways to a number agree. */
static int print_numbers(void) {
    char folder[64], link[64] = "", want[64];
    struct stat file, end;
    int ends[2];
    sprintf(folder, "/tmp/%d", getpid());
    if (mkdir(folder, 0700) || chdir(folder) || fstat(creat("file", 0600), &file) || pipe(ends) || fstat(ends[0], &end)) return 2;
    DIR *listing = opendir(".");
    for (struct dirent *e; (e = readdir(listing));)
        if (!strcmp(e->d_name, "file") && e->d_ino != file.st_ino) return 4;
    sprintf(want, "/proc/%d/fd/%d", getpid(), ends[0]);
    if (readlink(want, link, sizeof link - 1) < 0 || (sprintf(want, "pipe:[%lu]", end.st_ino), strcmp(link, want))) return 5;
    if (unlink("file") || rmdir(folder) || stat("/job", &end) || getppid() != 1 || getsid(0) != getpid()) return 6;
    pid_t child = fork();
    if (!child) raise(SIGTERM);
    printf("%d %d %d %lu %s %lu %lu\n", getpid(), child, wait(NULL), file.st_ino, link, end.st_dev, end.st_ino);
    return 0;
}

/* Fails if a stream has the number of a file in /dev, as it does on a young chip, or if a FIFO has two. */
static int compare_numbers(void) {
    struct stat file;
    for (int fd = 0; fd < 3; fd++) {
        OK(fstat(fd, &file));
        DIR *listing = opendir("/dev");
        for (struct dirent *e; (e = readdir(listing));) CHECK(e->d_ino != file.st_ino);
    }
    OK(mkfifo("/tmp/fifo", 0600)), OK(stat("/tmp/fifo", &file));
    DIR *listing = opendir("/tmp");
    for (struct dirent *e; (e = readdir(listing));) CHECK(strcmp(e->d_name, "fifo") || e->d_ino == file.st_ino);
    int ends[2];
    OK(pipe(ends));
    for (int named = 0; named < 2; named++) {
        int fd = named ? OK(open("/tmp/fifo", O_RDWR)) : ends[0];
        char locks[256] = "", number[32];
        OK(flock(fd, LOCK_EX)), OK(fstat(fd, &file)), OK(read(OK(open("/proc/locks", O_RDONLY)), locks, sizeof locks - 1));
        sprintf(number, ":%lu ", file.st_ino);
        CHECK(strstr(locks, number));
        OK(close(fd));
    }
    return unlink("/tmp/fifo");
}

static int read_load(void) { return read(open("/proc/loadavg", O_RDONLY), &(char){0}, 1) != 1; }

/* Asks for any address of the family that ROUNDS gives. */
static int read_address(void) {
    struct sockaddr address = {.sa_family = rounds};
    int fd = OK(socket(rounds, SOCK_DGRAM, 0));
    OK(bind(fd, &address, rounds == AF_UNIX ? sizeof address.sa_family : sizeof address));
    return getsockname(fd, &address, &(socklen_t){sizeof address});
}

static int read_identifier(void) { return msgctl(OK(msgget(IPC_PRIVATE, 0600)), IPC_RMID, NULL); }

static int read_terminal(void) { return !ptsname(OK(posix_openpt(O_RDWR | O_NOCTTY))); }

int main(int, char **argv) {
    static const struct { const char *name; void (*body)(int); int (*whole)(void); } modes[] = {
        {"increment", increment, race}, {"yield", increment_and_yield, race}, {"lock", test_then_set, race}, {"peterson", peterson, race},
        {"fenced", fenced_peterson, race}, {"sound", sound, race}, {"processes", NULL, race_of_processes}, {"medley", NULL, medley},
        {"failing", NULL, failing_medley}, {"input", NULL, await_input}, {"signal", NULL, await_signal},
        {"numbers", NULL, print_numbers}, {"load", NULL, read_load}, {"address", NULL, read_address},
        {"identifier", NULL, read_identifier}, {"terminal", NULL, read_terminal}, {"apart", NULL, compare_numbers},
        {"hasty", peterson, race_with_no_barrier}, {"early", NULL, use_before_setting},
    };
    rounds = atol(argv[2]);
    for (size_t i = 0; i < sizeof modes / sizeof *modes; i++)
        if (!strcmp(argv[1], modes[i].name)) return body = modes[i].body, modes[i].whole();
    return 2;
}
