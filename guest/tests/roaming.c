/* Pipes, unix connections, eventfds and the memfds of threads that are used from one CPU after another. On a chip they follow their users. */
#include "check.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/un.h>
#include "../rookery.h"

enum { OFTEN = 14, CPUS = 3 };

static int ends[2];

static int events_of(int fd) {
    struct pollfd p = {fd, POLLIN, 0};
    OK(poll(&p, 1, 0));
    return p.revents;
}

/* Polls from a CPU for long enough that the file goes there. */
static void draw_to(int cpu, int fd) { EXITS(CHILD(cpu, for (int n = 0; n < OFTEN; n++) events_of(fd)), 0); }

/* Connects ends[1] to a new listener, which it returns. */
static int call_listener(void) {
    struct sockaddr_un address = {AF_UNIX};
    socklen_t size = sizeof address;
    int listener = OK(socket(AF_UNIX, SOCK_STREAM, 0));
    OK(bind(listener, (void *)&address, sizeof(sa_family_t)));
    OK(getsockname(listener, (void *)&address, &size));
    OK(listen(listener, 1));
    ends[1] = OK(socket(AF_UNIX, SOCK_STREAM, 0));
    OK(connect(ends[1], (void *)&address, size));
    return listener;
}

enum { PIPE, PAIR, ACCEPTED };

static void make_ends(int kind) {
    on_cpu(0);
    if (kind == ACCEPTED) {
        int listener = call_listener();
        ends[0] = OK(accept(listener, NULL, NULL));
        OK(close(listener));
    } else {
        OK(kind == PAIR ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends));
    }
}

#define EACH_KIND(...) for (int kind = PIPE; kind <= ACCEPTED; kind++) { make_ends(kind); __VA_ARGS__; close(ends[0]), close(ends[1]); }

static void put(const char *text) { CHECK_EQ(write(ends[1], text, strlen(text)), strlen(text)); }

static const char *take(void) {
    static char got[16];
    memset(got, 0, sizeof got);
    OK(read(ends[0], got, sizeof got - 1));
    return got;
}

CASE(bytes_go_along) {
    EACH_KIND(put("a"); draw_to(1, ends[0]); put("b"); draw_to(2, ends[0]); put("c"); draw_to(0, ends[0]); CHECK_STR(take(), "abc"))
}

CASE(close_has_had_its_effect_when_it_returns) {
    signal(SIGPIPE, SIG_IGN);
    EACH_KIND(draw_to(1, ends[0]); OK(close(ends[1])); CHECK(events_of(ends[0]) & POLLHUP); draw_to(2, ends[0]); CHECK_STR(take(), ""))
    EACH_KIND(draw_to(1, ends[0]); OK(close(ends[0])); CHECK_ERR(write(ends[1], "a", 1), EPIPE))
}

CASE(end_can_be_given_a_name_anywhere) {
    struct sockaddr_un address = {AF_UNIX, "name"}, peer = {0};
    make_ends(PAIR);
    draw_to(1, ends[0]);
    OK(bind(ends[0], (void *)&address, sizeof address));
    OK(getpeername(ends[1], (void *)&peer, &(socklen_t){sizeof peer}));
    CHECK_STR(peer.sun_path, "name");
    CHECK_ERR(connect(OK(socket(AF_UNIX, SOCK_DGRAM, 0)), (void *)&address, sizeof address), EPROTOTYPE);
    CHECK_ERR(connect(OK(socket(AF_UNIX, SOCK_STREAM, 0)), (void *)&address, sizeof address), ECONNREFUSED);
}

CASE(connection_that_nobody_accepts_is_reset) {
    on_cpu(0);
    int listener = call_listener();
    draw_to(1, ends[1]);
    OK(close(listener));
    CHECK_ERR(read(ends[1], &(char){0}, 1), ECONNRESET);
}

CASE(no_count_is_lost) {
    enum { ROUNDS = 4 };
    on_cpu(0);
    int counter = OK(eventfd(0, 0));
    pid_t children[CPUS];
    for (int c = 0; c < CPUS; c++)
        children[c] = CHILD(c, for (int n = 0; n < ROUNDS * OFTEN; n++) {
            if (n % OFTEN == 0) on_cpu((c + n / OFTEN) % CPUS), usleep(3000 * c);
            OK(eventfd_write(counter, 1));
        });
    for (int c = 0; c < CPUS; c++) EXITS(children[c], 0);
    eventfd_t sum;
    OK(eventfd_read(counter, &sum));
    CHECK_EQ(sum, CPUS * ROUNDS * OFTEN);
}

/* The poll waits for CPU 2's answer about the other file, and meanwhile writes draw this one away. */
CASE(what_is_ready_stays_so) {
    on_cpu(2);
    int other = OK(socket(AF_UNIX, SOCK_DGRAM, 0)); /* which never moves */
    for (int round = 0; round < 4; round++) {
        on_cpu(0);
        int counter = OK(eventfd(1, 0));
        pid_t writer = CHILD(1, for (int n = 0; n < 2 * OFTEN; n++) OK(eventfd_write(counter, 1)));
        pid_t rival = CHILD(1, for (int n = 0; n < 2 * OFTEN; n++) OK(eventfd_write(counter, 1)));
        for (int n = 0; n < OFTEN; n++) {
            struct pollfd both[] = {{counter, POLLIN, 0}, {other, POLLIN, 0}};
            CHECK_EQ(poll(both, 2, 0), 1);
        }
        EXITS(writer, 0), EXITS(rival, 0);
    }
}

CASE(blocked_calls_are_woken) {
    EACH_KIND(pid_t reader = CHILD(2, CHECK_STR(take(), "a")); usleep(20000); draw_to(1, ends[0]); put("a"); EXITS(reader, 0))
    EACH_KIND(pid_t poller = CHILD(2, CHECK_EQ(poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, -1), 1));
               usleep(20000); draw_to(1, ends[0]); put("a"); EXITS(poller, 0))
}

static void do_nothing(int signal) {}

CASE(interrupted_read_takes_nothing) {
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = do_nothing}, NULL));
    EACH_KIND(draw_to(1, ends[0]);
               EXITS(CHILD(2, char c; ualarm(30000, 30000); CHECK_ERR(read(ends[0], &c, 1), EINTR); ualarm(0, 0)), 0);
               put("a"); CHECK_STR(take(), "a"))
}

CASE(epoll_keeps_its_files_and_edges) {
    on_cpu(0);
    int counter = OK(eventfd(1, 0)), epoll = OK(epoll_create1(0));
    struct epoll_event e = {EPOLLIN | EPOLLET};
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, counter, &e));
    for (int cpu = 1; cpu <= CPUS; cpu++) {
        CHECK_EQ(epoll_wait(epoll, &e, 1, 0), 1);
        on_cpu(cpu % CPUS);
        for (int n = 0; n < OFTEN; n++) events_of(counter);
        CHECK_EQ(epoll_wait(epoll, &e, 1, 0), 0);
        OK(eventfd_write(counter, 1));
    }
    OK(epoll_ctl(epoll, EPOLL_CTL_DEL, counter, NULL));
}

CASE(own_files_go_with_the_process) {
    EACH_KIND(int copy = OK(dup(ends[1])), timer = OK(timerfd_create(CLOCK_MONOTONIC, 0)); uint64_t expiries;
               OK(timerfd_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 20000000}, NULL));
               put("a"); on_cpu(1); put("b"); OK(close(ends[1])); on_cpu(2); CHECK_STR(take(), "ab");
               CHECK_EQ(read(timer, &expiries, sizeof expiries), sizeof expiries); CHECK_EQ(expiries, 1);
               CHECK_EQ(events_of(ends[0]), 0); OK(close(copy)); CHECK_STR(take(), ""); OK(close(timer)))
}

CASE(reopened_end_keeps_the_pipe_open) {
    char path[32];
    make_ends(PIPE);
    draw_to(1, ends[0]);
    sprintf(path, "/proc/self/fd/%d", ends[1]);
    int again = OK(open(path, O_WRONLY));
    OK(close(ends[1]));
    ends[1] = again;
    draw_to(2, ends[0]);
    put("a");
    CHECK_STR(take(), "a");
    OK(close(again));
    CHECK_STR(take(), "");
}

CASE(locks_stay_in_force) {
    EACH_KIND(draw_to(1, ends[0]); OK(lockf(ends[1], F_TLOCK, 0)); draw_to(2, ends[0]);
               EXITS(CHILD(2, CHECK_ERR(lockf(ends[1], F_TLOCK, 0), EAGAIN)), 0); OK(close(OK(dup(ends[1]))));
               EXITS(CHILD(2, OK(lockf(ends[1], F_TLOCK, 0))), 0))
}

static union { struct cmsghdr header; char room[CMSG_SPACE(sizeof(int))]; } control;
static struct msghdr message = {.msg_iov = &(struct iovec){(char[1]){}, 1}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};

static void pass(int through, int fd) {
    control.header = (struct cmsghdr){CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS};
    memcpy(CMSG_DATA(&control.header), &fd, sizeof fd);
    CHECK_EQ(sendmsg(through, &message, 0), 1);
}

CASE(descriptors_in_flight_go_along) {
    make_ends(PAIR);
    int counter = OK(eventfd(7, 0));
    eventfd_t count;
    pass(ends[1], counter);
    OK(close(counter));
    draw_to(1, ends[0]), draw_to(2, ends[0]);
    CHECK_EQ(recvmsg(ends[0], &message, 0), 1);
    memcpy(&counter, CMSG_DATA(&control.header), sizeof counter);
    OK(eventfd_read(counter, &count));
    CHECK_EQ(count, 7);
}

/* A socket that waits in its own queue is garbage only once it has no descriptor either. */
CHIP_CASE(ring_is_collected_where_it_has_gone) {
    int witness[2];
    make_ends(PAIR);
    OK(pipe(witness));
    pass(ends[1], ends[0]), pass(ends[1], witness[1]);
    OK(close(witness[1]));
    draw_to(1, ends[0]);
    CHECK_EQ(poll(&(struct pollfd){witness[0], POLLIN, 0}, 1, 400), 0);
    OK(close(ends[0])), OK(close(ends[1]));
    CHECK_EQ(read(witness[0], &(char){0}, 1), 0);
}

static void *rest(void *unused) { return pause(), unused; }

static int make_memory_file(void) {
    on_cpu(0);
    start_thread(rest, 0);
    int file = OK(memfd_create("roaming", 0));
    CHECK_EQ(write(file, "\0", 1), 1);
    return file;
}

static char first_byte(int file) {
    char byte;
    CHECK_EQ(pread(file, &byte, 1, 0), 1);
    return byte;
}

static void count_on(int cpu, int file) {
    on_cpu(cpu);
    for (int n = 0; n < 5; n++) CHECK_EQ(pwrite(file, &(char){first_byte(file) + 1}, 1, 0), 1);
}

CASE(memory_file_keeps_its_bytes_offset_and_number) {
    int file = make_memory_file();
    struct stat before, after;
    OK(fstat(file, &before));
    count_on(1, file), count_on(2, file), count_on(0, file), count_on(1, file);
    OK(fstat(file, &after));
    CHECK_EQ(first_byte(file), 20);
    CHECK_EQ(lseek(file, 0, SEEK_CUR), 1);
    CHECK_EQ(after.st_ino, before.st_ino);
}

CASE(mapping_of_a_memory_file_shows_later_writes) {
    int file = make_memory_file();
    count_on(1, file), on_cpu(2);
    volatile char *shown = OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    count_on(2, file), ++*shown, count_on(0, file);
    OK(close(file));
    CHECK_EQ(*shown, 16);
}

CASE(memory_file_keeps_what_mappings_did_once_they_are_gone) {
    int file = make_memory_file();
    for (int cpu = 1; cpu <= CPUS; cpu++) {
        volatile char *first = OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
        on_cpu(cpu % CPUS);
        volatile char *second = OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
        OK(munmap((void *)first, PAGE));
        OK(madvise((void *)second, PAGE, MADV_REMOVE));
        count_on(cpu % CPUS, file), ++*second;
        OK(munmap((void *)second, PAGE));
        count_on((cpu + 1) % CPUS, file);
        CHECK_EQ(first_byte(file), 11);
    }
}

CHIP_CASE(revoke_reaches_what_was_derived_on_the_way) {
    int file = make_memory_file();
    for (int cpu = 1; cpu <= CPUS; cpu++) {
        int child = OK(cap_derive(file, CAP_READ | CAP_MAP));
        volatile char *shown = OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, child, 0));
        count_on(cpu % CPUS, file);
        CHECK_EQ(*shown, 10 * cpu - 5);
        OK(cap_revoke(file));
        CHECK_ERR(read(child, &(char){0}, 1), EKEYREVOKED);
        OK(munmap((void *)shown, PAGE)), OK(close(child));
        count_on(cpu % CPUS, file);
    }
}

static void watch(int epoll, int command, int fd, int events) { OK(epoll_ctl(epoll, command, fd, &(struct epoll_event){events, {.fd = fd}})); }

static int only_ready(int epoll) {
    struct epoll_event events[2] = {{.data.fd = -1}};
    CHECK(OK(epoll_wait(epoll, events, 2, 0)) < 2);
    return events[0].data.fd;
}

/* The pipe is in one epoll or in two, and the first may be in the second. */
static void *hop_with_epolls(void *unused) {
    for (int shape = 0; shape < 3; shape++) {
        int epoll = OK(epoll_create1(0)), second = OK(epoll_create1(0));
        make_ends(shape);
        watch(epoll, EPOLL_CTL_ADD, ends[0], EPOLLIN | EPOLLET);
        int inner = (int[]){-1, ends[0], epoll}[shape];
        if (inner >= 0) watch(second, EPOLL_CTL_ADD, inner, EPOLLIN);
        for (int cpu = 1; cpu < 5; cpu += 2) {
            put("a");
            on_cpu(cpu % CPUS);
            CHECK_EQ(only_ready(second), inner);
            CHECK_EQ(only_ready(epoll), ends[0]);
            on_cpu((cpu + 1) % CPUS);
            CHECK_EQ(only_ready(epoll), -1);
            CHECK_STR(take(), "a");
        }
        watch(epoll, EPOLL_CTL_DEL, ends[0], 0);
        close(epoll), close(second), close(ends[0]), close(ends[1]);
    }
    return unused;
}

CASE(epolls_keep_their_files_and_edges_as_their_user_moves) {
    hop_with_epolls(NULL);
    join_thread(start_thread(hop_with_epolls, 0));
}

/* The mapper knows only the file's home, which must pass the call on. */
CASE(memfd_that_has_left_home_is_mapped_from_elsewhere) {
    on_cpu(0);
    start_thread(rest, 0);
    int file = OK(memfd_create("m", 0));
    pid_t mapper = CHILD(2, {
        raise(SIGSTOP);
        char *page = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        CHECK(page != MAP_FAILED);
        for (int i = 0; i < 3; i++) EXITS(CHILD(i, CHECK_EQ((*page)++, 'a' + i)), 0);
    });
    CHECK_EQ(waitpid(mapper, NULL, WUNTRACED), mapper);
    CHECK_EQ(write(file, "a", 1), 1);
    on_cpu(1);
    OK(kill(mapper, SIGCONT));
    EXITS(mapper, 0);
    char path[32];
    sprintf(path, "/proc/self/fd/%d", file);
    int other = OK(open(path, O_RDWR));
    OK(flock(file, LOCK_EX));
    OK(close(file)); /* which frees the lock, unless a reference has been left somewhere */
    OK(flock(other, LOCK_EX | LOCK_NB));
}
