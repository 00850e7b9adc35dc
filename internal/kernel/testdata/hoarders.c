/* Calls that would keep more than a quarter of a small core's memory while they wait. Each kind must be refused, and
 * leave room for ordinary calls afterwards. */
#include "../../../guest/base.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/inotify.h>
#include <sys/resource.h>

enum { ENTRIES = 20000, LARGE = 1 << 20, THREADS = 24 };

static void *shared;
static int quiet[2];
static atomic_int refused;

static void note(long result, int refusal) {
    CHECK(result >= 0 || errno == refusal || errno == ETIMEDOUT);
    refused += result < 0 && errno == refusal;
}

static void *poll_all(void *unused) {
    note(poll(shared, ENTRIES, 500), ENOMEM);
    return unused;
}

static void *send_large(void *queue) {
    note(syscall(SYS_mq_timedsend, queue, shared, LARGE, 0, &(struct timespec){time(NULL) + 2, 0}), ENOMEM);
    return NULL;
}

static void crowd(void *(*body)(void *), long argument) {
    pthread_t threads[THREADS];
    for (int i = 0; i < THREADS; i++) threads[i] = start_thread(body, argument);
    for (int i = 0; i < THREADS; i++) join_thread(threads[i]);
}

static void nest_epolls(int items, int timeout) {
    struct epoll_event event = {.events = EPOLLIN};
    int inner = OK(epoll_create1(0));
    for (int i = 0; i < items; i++) OK(epoll_ctl(inner, EPOLL_CTL_ADD, OK(dup(quiet[0])), &event));
    for (int level = 0; level < 3; level++) {
        int outer = OK(epoll_create1(0));
        for (int i = 0; i < 8; i++) OK(epoll_ctl(outer, EPOLL_CTL_ADD, OK(dup(inner)), &event));
        inner = outer;
    }
    note(epoll_wait(inner, &event, 1, timeout), ENOMEM);
}

static void lock_ranges(void) {
    for (int file = 0; file < 400 && !refused; file++)
        for (int fd = OK(memfd_create("locked", 0)), i = 0; i < 400; i++)
            note(fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 2 * i, .l_len = 1}), ENOLCK);
}

static void watch_files(void) {
    for (int instance = 0; instance < 100 && !refused; instance++)
        for (int fd = OK(inotify_init1(0)), i = 0; i < 400; i++) {
            char name[20];
            sprintf(name, "/tmp/%d", i);
            if (instance == 0) OK(mkdir(name, 0700));
            note(inotify_add_watch(fd, name, IN_CREATE), ENOSPC);
        }
}

int main(int argc, char **argv) {
    find_cpus();
    on_cpu(0);
    OK(pipe(quiet));
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){ENTRIES, ENTRIES}));
    struct pollfd *entries = shared = private_memory(LARGE);
    for (int i = 0; i < ENTRIES; i++) entries[i] = (struct pollfd){quiet[0], POLLIN, 0};
    if (!strcmp(argv[1], "poll")) crowd(poll_all, 0);
    if (!strcmp(argv[1], "epoll")) nest_epolls(300, 500);
    if (!strcmp(argv[1], "glance")) nest_epolls(1100, 0); /* which keeps little, but would take long */
    if (!strcmp(argv[1], "locks")) lock_ranges();
    if (!strcmp(argv[1], "watches")) watch_files();
    if (!strcmp(argv[1], "queue")) {
        long queue = OK(syscall(SYS_mq_open, "full", O_CREAT | O_RDWR, 0600, (long[8]){0, 1, LARGE}));
        OK(syscall(SYS_mq_unlink, "full"));
        OK(syscall(SYS_mq_timedsend, queue, shared, 1, 0, NULL));
        crowd(send_large, queue);
    }
    CHECK(refused);
    CHECK_EQ(poll(entries, 100, 1), 0);
}
