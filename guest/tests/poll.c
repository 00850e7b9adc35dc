/* poll, select and epoll, over pipes that were made on different CPUs. */
#include "check.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/select.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>

enum { PIPES = 4 };
static int in[PIPES], out[PIPES];

/* Pipe n is made on CPU n, and the caller ends on CPU 0. */
static void make_pipes(void) {
    for (int n = PIPES - 1, ends[2]; n >= 0; n--) {
        on_cpu(n);
        OK(pipe2(ends, O_NONBLOCK));
        in[n] = ends[0], out[n] = ends[1];
    }
}

static void put(int n) { CHECK_EQ(write(out[n], "x", 1), 1); }
static void take(int n) { CHECK_EQ(read(in[n], &(char){0}, 1), 1); }

/* polled polls all the pipes, and gives a bit for each that is readable. */
static int polled(int timeout) {
    struct pollfd fds[PIPES];
    for (int n = 0; n < PIPES; n++) fds[n] = (struct pollfd){in[n], POLLIN, -1};
    int count = OK(poll(fds, PIPES, timeout)), bits = 0;
    for (int n = 0; n < PIPES; n++) bits |= (fds[n].revents != 0) << n;
    CHECK_EQ(count, __builtin_popcount(bits));
    return bits;
}

CASE(poll_sees_every_write_that_has_returned) {
    make_pipes();
    CHECK_EQ(polled(0), 0);
    EXITS(CHILD(5, put(1); put(3)), 0);
    CHECK_EQ(polled(0), 0xa);
    put(0);
    CHECK_EQ(polled(-1), 0xb);
}

CASE(poll_waits_for_any) {
    make_pipes();
    for (int n = 0; n < PIPES; n++) {
        pid_t writer = CHILD(n + 1, sleep_ms(5); put(n));
        CHECK_EQ(polled(-1), 1 << n);
        take(n);
        EXITS(writer, 0);
    }
}

CASE(poll_times_out) {
    make_pipes();
    int64_t start = now_ns();
    CHECK_EQ(polled(20), 0);
    CHECK_EQ(poll(NULL, 0, 10), 0);
    CHECK(now_ns() - start >= 30000000);
}

CASE(poll_reports_ends_and_errors) {
    make_pipes();
    int file = OK(open("f", O_RDWR | O_CREAT, 0644));
    OK(close(out[1]));
    OK(close(in[2]));
    struct pollfd fds[] = {{in[1], 0, 0}, {out[2], POLLOUT, 0}, {-1, POLLIN, 1}, {99, POLLIN, 0},
                           {file, POLLIN | POLLOUT, 0}, {out[3], POLLIN | POLLWRNORM, 0}};
    int want[] = {POLLHUP, POLLOUT | POLLERR, 0, POLLNVAL, POLLIN | POLLOUT, POLLWRNORM};
    CHECK_EQ(poll(fds, COUNT(fds), -1), 5);
    for (int i = 0; i < COUNT(fds); i++) CHECK_EQ(fds[i].revents, want[i]);
    CHECK_ERR(syscall(SYS_ppoll, 16, 1, NULL, NULL, 0), EFAULT);
    CHECK_ERR(syscall(SYS_ppoll, fds, 1 << 30, NULL, NULL, 0), EINVAL);
    CHECK_ERR(ppoll(fds, 1, &(struct timespec){0, -1}, NULL), EINVAL);
}

static volatile sig_atomic_t handled;
static void count_signal(int signal) { (void)signal, handled++; }

CASE(waits_swap_the_signal_mask) {
    sigset_t blocked, none;
    struct epoll_event event;
    make_pipes();
    int epoll = OK(epoll_create1(0));
    sigemptyset(&none);
    sigemptyset(&blocked);
    sigaddset(&blocked, SIGUSR1);
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count_signal, .sa_flags = SA_RESTART}, NULL));
    OK(sigprocmask(SIG_BLOCK, &blocked, NULL));
    OK(raise(SIGUSR1));
    CHECK_ERR(ppoll(&(struct pollfd){in[1], POLLIN, 0}, 1, NULL, &none), EINTR);
    OK(raise(SIGUSR1));
    CHECK_EQ(handled, 1);
    CHECK_ERR(pselect(0, NULL, NULL, NULL, NULL, &none), EINTR);
    pid_t sender = CHILD(2, sleep_ms(5); OK(kill(getppid(), SIGUSR1)));
    on_cpu(1);
    CHECK_ERR(epoll_pwait(epoll, &event, 1, -1, &none), EINTR);
    CHECK_EQ(handled, 3);
    EXITS(sender, 0);
}

CASE(select_fills_its_sets) {
    fd_set readers, writers;
    make_pipes();
    OK(dup2(in[2], 70));
    pid_t writer = CHILD(1, sleep_ms(5); put(2));
    FD_ZERO(&readers);
    FD_SET(in[1], &readers);
    FD_SET(70, &readers);
    CHECK_EQ(select(71, &readers, NULL, NULL, NULL), 1);
    CHECK(FD_ISSET(70, &readers) && !FD_ISSET(in[1], &readers));
    FD_ZERO(&writers);
    FD_SET(out[3], &writers);
    CHECK_EQ(select(71, &readers, &writers, NULL, NULL), 2);
    take(2);
    struct timeval timeout = {0, 10000};
    CHECK_EQ(select(71, &readers, NULL, NULL, &timeout), 0);
    CHECK(!FD_ISSET(70, &readers) && timeout.tv_usec == 0);
    FD_SET(60, &readers);
    CHECK_ERR(select(71, &readers, NULL, NULL, NULL), EBADF);
    EXITS(writer, 0);
}

static int control(int epoll, int command, int fd, unsigned events, int tag) {
    return epoll_ctl(epoll, command, fd, &(struct epoll_event){events, {.u64 = tag}});
}

static int epoll_of_pipes(unsigned flags) {
    make_pipes();
    int epoll = OK(epoll_create1(EPOLL_CLOEXEC));
    for (int n = 0; n < PIPES; n++) OK(control(epoll, EPOLL_CTL_ADD, in[n], EPOLLIN | flags, n));
    return epoll;
}

/* collected gives a bit for the tag of each event. */
static int collected(int epoll, int most, int timeout) {
    struct epoll_event events[PIPES];
    int bits = 0;
    for (int i = OK(epoll_wait(epoll, events, most, timeout)); i-- > 0;) bits |= 1 << events[i].data.u64;
    return bits;
}

CASE(epoll_level) {
    int epoll = epoll_of_pipes(0);
    CHECK_EQ(collected(epoll, PIPES, 5), 0);
    EXITS(CHILD(5, put(0); put(2)), 0);
    CHECK_EQ(collected(epoll, PIPES, 0), 0x5);
    CHECK_EQ(collected(epoll, 1, 0) | collected(epoll, 1, 0), 0x5); /* they take turns */
    take(2);
    CHECK_EQ(collected(epoll, PIPES, -1), 0x1);
}

CASE(epoll_edge) {
    int epoll = epoll_of_pipes(EPOLLET);
    for (int n = 0; n < PIPES; n++) {
        put(n), put(n);
        CHECK_EQ(collected(epoll, PIPES, -1), 1 << n);
        take(n);
        CHECK_EQ(collected(epoll, PIPES, 0), 0);
        put(n);
        CHECK_EQ(collected(epoll, PIPES, 0), 1 << n);
        OK(close(out[n]));
        CHECK_EQ(collected(epoll, PIPES, 0), 1 << n);
    }
}

CASE(epoll_edge_of_room_to_write) {
    static char block[PAGE];
    make_pipes();
    int epoll = OK(epoll_create1(0));
    OK(control(epoll, EPOLL_CTL_ADD, out[1], EPOLLOUT | EPOLLET, 1));
    CHECK_EQ(collected(epoll, 1, 0), 2);
    while (write(out[1], block, PAGE) > 0) {}
    CHECK_EQ(collected(epoll, 1, 0), 0);
    while (read(in[1], block, PAGE) > 0) {}
    CHECK_EQ(collected(epoll, 1, 0), 2);
}

CASE(epoll_one_shot) {
    int epoll = epoll_of_pipes(EPOLLONESHOT);
    put(1);
    CHECK_EQ(collected(epoll, PIPES, -1), 2);
    put(1);
    CHECK_EQ(collected(epoll, PIPES, 0), 0);
    OK(control(epoll, EPOLL_CTL_MOD, in[1], EPOLLIN | EPOLLONESHOT, 7));
    CHECK_EQ(collected(epoll, PIPES, 0), 1 << 7);
}

CASE(closed_files_take_no_room_in_an_epoll) {
    int epoll = epoll_of_pipes(EPOLLONESHOT);
    put(1);
    CHECK_EQ(collected(epoll, PIPES, -1), 2);
    for (int i = 0; i < 20; i++) {
        on_cpu(i / 3);
        int inner = OK(epoll_create1(0));
        OK(control(inner, EPOLL_CTL_ADD, in[1], EPOLLIN, 0));
        OK(control(epoll, EPOLL_CTL_ADD, inner, EPOLLIN | EPOLLONESHOT, 5));
        CHECK_EQ(collected(epoll, PIPES, -1), 1 << 5);
        OK(close(inner));
    }
    OK(control(epoll, EPOLL_CTL_MOD, in[1], EPOLLIN, 7));
    CHECK_EQ(collected(epoll, PIPES, 0), 1 << 7);
}

CASE(epoll_refuses) {
    struct epoll_event event;
    int epoll = epoll_of_pipes(0), file = OK(open("f", O_RDWR | O_CREAT, 0644));
    CHECK_ERR(control(epoll, EPOLL_CTL_ADD, in[1], EPOLLIN, 0), EEXIST);
    CHECK_ERR(control(epoll, EPOLL_CTL_MOD, out[1], EPOLLIN, 0), ENOENT);
    CHECK_ERR(control(epoll, EPOLL_CTL_DEL, out[1], 0, 0), ENOENT);
    CHECK_ERR(control(epoll, EPOLL_CTL_ADD, file, EPOLLIN, 0), EPERM);
    CHECK_ERR(control(epoll, EPOLL_CTL_ADD, epoll, EPOLLIN, 0), EINVAL);
    CHECK_ERR(control(epoll, EPOLL_CTL_ADD, 99, EPOLLIN, 0), EBADF);
    CHECK_ERR(control(in[0], EPOLL_CTL_ADD, in[1], EPOLLIN, 0), EINVAL);
    CHECK_ERR(epoll_wait(in[0], &event, 1, 0), EINVAL);
    CHECK_ERR(epoll_wait(epoll, &event, 0, 0), EINVAL);
}

CASE(epoll_forgets_a_file_at_its_last_close) {
    int epoll = epoll_of_pipes(0), twin = OK(dup(in[1]));
    put(1), put(2);
    OK(control(epoll, EPOLL_CTL_DEL, in[2], 0, 0));
    OK(close(in[1]));
    CHECK_EQ(collected(epoll, PIPES, 0), 2);
    OK(close(twin));
    CHECK_EQ(collected(epoll, PIPES, 0), 0);
}

CASE(epoll_wakes_for_a_file_added_meanwhile) {
    int epoll = epoll_of_pipes(0);
    pid_t adder = CHILD(2, sleep_ms(5); OK(control(epoll, EPOLL_CTL_ADD, out[3], EPOLLOUT, 6)));
    on_cpu(1);
    CHECK_EQ(collected(epoll, PIPES, -1), 1 << 6);
    EXITS(adder, 0);
}

CASE(epoll_within_poll_and_epoll) {
    int inner = epoll_of_pipes(0);
    on_cpu(1);
    int outer = OK(epoll_create1(0));
    OK(control(outer, EPOLL_CTL_ADD, inner, EPOLLIN, 5));
    CHECK_ERR(control(inner, EPOLL_CTL_ADD, outer, EPOLLIN, 0), ELOOP);
    CHECK_EQ(collected(outer, 1, 0), 0);
    pid_t writer = CHILD(2, sleep_ms(5); put(3));
    CHECK_EQ(poll(&(struct pollfd){outer, POLLIN, 0}, 1, -1), 1);
    CHECK_EQ(collected(outer, 1, 0), 1 << 5);
    CHECK_EQ(collected(inner, 1, 0), 1 << 3);
    EXITS(writer, 0);
}

/* This is how Go's runtime uses epoll: any thread may wait, and reads until EAGAIN after an edge. */
enum { BYTES = 200 };
static int shared_epoll, finished;
static atomic_int received;

static void *drain_edges(void *cpu) {
    on_cpu((long)cpu);
    for (;;) {
        int bits = collected(shared_epoll, 2, -1);
        if (bits >> PIPES) return NULL;
        for (int n = 0; n < PIPES; n++)
            while (bits >> n & 1 && read(in[n], &(char){0}, 1) == 1)
                if (++received == BYTES) OK(eventfd_write(finished, 1));
    }
}

CASE(epoll_loses_no_edge_among_threads) {
    shared_epoll = epoll_of_pipes(EPOLLET);
    finished = OK(eventfd(0, 0));
    OK(control(shared_epoll, EPOLL_CTL_ADD, finished, EPOLLIN, PIPES));
    pthread_t threads[] = {start_thread(drain_edges, 0), start_thread(drain_edges, 1), start_thread(drain_edges, 5)};
    for (int i = 0; i < BYTES; i++) put(i * 7 % PIPES);
    for (int i = 0; i < COUNT(threads); i++) join_thread(threads[i]);
}

static void wait_exclusively(atomic_int *woken) {
    int epoll = OK(epoll_create1(0));
    struct epoll_event event = {.events = EPOLLIN | EPOLLEXCLUSIVE | EPOLLONESHOT};
    CHECK_ERR(epoll_ctl(epoll, EPOLL_CTL_ADD, in[1], &event), EINVAL);
    event.events = EPOLLIN | EPOLLEXCLUSIVE;
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, in[1], &event));
    OK(close(out[1]));
    atomic_fetch_add(&woken[1], 1);
    while (OK(epoll_wait(epoll, &event, 1, -1)) && !(event.events & EPOLLHUP)) {
        atomic_fetch_add(woken, 1);
        while (atomic_load(woken)) sleep_ms(1);
    }
}

/* A waiter that is not asleep yet may see the event too, so there are several tries, each after a longer pause. */
CASE(an_event_wakes_one_exclusive_waiter_and_a_hang_up_all) {
    make_pipes();
    atomic_int *woken = shared_memory(PAGE);
    pid_t waiters[4];
    for (int i = 0; i < COUNT(waiters); i++) waiters[i] = CHILD(i, wait_exclusively(woken));
    AWAIT(woken[1] == COUNT(waiters));
    for (int pause = 20, count = 0; count != 1; pause *= 2) {
        CHECK(pause < 3000);
        sleep_ms(pause);
        put(1);
        AWAIT(*woken);
        sleep_ms(100);
        take(1);
        count = atomic_exchange(woken, 0);
    }
    OK(close(out[1]));
    for (int i = 0; i < COUNT(waiters); i++) {
        int status;
        while (!OK(waitpid(waiters[i], &status, WNOHANG))) {
            *woken = 0; /* for one that was slow to count itself */
            sleep_ms(1);
        }
        CHECK_EQ(status, 0);
    }
}

CASE(events_timers_and_signals_are_awaited_before_a_bad_buffer_is_found) {
    void *bad = private_memory(PAGE);
    OK(mprotect(bad, PAGE, PROT_NONE));
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, SIGUSR1);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    int fds[] = {OK(eventfd(0, EFD_NONBLOCK)), OK(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK)), OK(signalfd(-1, &set, SFD_NONBLOCK))};
    on_cpu(1);
    for (int i = 0; i < COUNT(fds); i++) CHECK_ERR(read(fds[i], bad, 128), EAGAIN);
    OK(eventfd_write(fds[0], 1) | timerfd_settime(fds[1], 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL) | kill(getpid(), SIGUSR1));
    for (int i = 0; i < COUNT(fds); i++) {
        CHECK_EQ(poll(&(struct pollfd){fds[i], POLLIN, 0}, 1, -1), 1);
        CHECK_ERR(read(fds[i], bad, 128), EFAULT);
        CHECK_ERR(read(fds[i], bad, 128), EAGAIN);
    }
}

CASE(an_epoll_within_an_epoll_has_edges) {
    int inner = epoll_of_pipes(0);
    on_cpu(1);
    int outer = OK(epoll_create1(0));
    OK(control(outer, EPOLL_CTL_ADD, inner, EPOLLIN | EPOLLET, 5));
    put(2);
    CHECK_EQ(collected(outer, 1, -1), 1 << 5);
    CHECK_EQ(collected(outer, 1, 5), 0);
    pid_t writer = CHILD(2, sleep_ms(5); put(3));
    CHECK_EQ(collected(outer, 1, -1), 1 << 5);
    EXITS(writer, 0);
    CHECK_EQ(collected(outer, 1, 0), 0);
    put(3);
    CHECK_EQ(poll(&(struct pollfd){inner, POLLIN, 0}, 1, 0), 1);
    CHECK_EQ(collected(outer, 1, 0), 1 << 5);
    CHECK_EQ(collected(inner, 4, 0), 0xc);
}

static int signals_ready(int fd, int timeout) { return OK(poll(&(struct pollfd){fd, POLLIN, 0}, 1, timeout)); }

static void *await_own_signal(void *fd) {
    on_cpu(2);
    CHECK_EQ(signals_ready((long)fd, 10000), 1);
    return NULL;
}

CASE(a_signalfd_shows_the_signals_of_whoever_polls) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, SIGUSR1);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    on_cpu(0);
    int fd = OK(signalfd(-1, &set, 0));
    pid_t child = CHILD(1, CHECK_EQ(signals_ready(fd, 10000), 1));
    sleep_ms(5);
    OK(kill(child, SIGUSR1));
    EXITS(child, 0);
    pthread_t thread = start_thread(await_own_signal, fd);
    sleep_ms(5);
    CHECK_EQ(pthread_kill(thread, SIGUSR1), 0);
    CHECK_EQ(signals_ready(fd, 0), 0);
    join_thread(thread);
    OK(kill(getpid(), SIGUSR1));
    EXITS(CHILD(3, CHECK_EQ(signals_ready(fd, 0), 0)), 0);
    CHECK_EQ(signals_ready(fd, 0), 1);
}

CASE(an_edge_triggered_signalfd_fires_once_for_each_signal) {
    sigset_t set;
    struct epoll_event event = {EPOLLIN | EPOLLET, {0}};
    sigemptyset(&set), sigaddset(&set, SIGUSR1), sigaddset(&set, SIGUSR2);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    int fd = OK(signalfd(-1, &set, 0)), epoll = OK(epoll_create1(0));
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &event));
    for (int round = 0; round < 3; round++) {
        on_cpu(round);
        OK(kill(getpid(), SIGUSR1));
        CHECK_EQ(epoll_wait(epoll, &event, 1, -1), 1);
        CHECK_EQ(epoll_wait(epoll, &event, 1, 5), 0);
        OK(raise(SIGUSR2));
        CHECK_EQ(epoll_wait(epoll, &event, 1, -1), 1);
        CHECK_EQ(epoll_wait(epoll, &event, 1, 5), 0);
        for (int left = 1; left >= 0; left--) {
            OK(read(fd, &(struct signalfd_siginfo){0}, sizeof(struct signalfd_siginfo)));
            CHECK_EQ(epoll_wait(epoll, &event, 1, 0), 0);
        }
    }
}
