/* Pipes, FIFOs, pidfd, signalfd, eventfd and timerfd, with the two ends on different CPUs. */
#include "check.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

static int ends[2];
static char buffer[1 << 20];

static int ready(int fd) {
    struct pollfd p = {fd, POLLIN | POLLOUT, 0};
    OK(poll(&p, 1, 0));
    return p.revents;
}

static void ignore(int signal) { (void)signal; }

CASE(pipe_carries_a_long_write_in_order) {
    OK(pipe(ends));
    pid_t writer = CHILD(1, {
        for (int i = 0; i < COUNT(buffer); i++) buffer[i] = i % 251;
        CHECK_EQ(write(ends[1], buffer, sizeof buffer), sizeof buffer);
    });
    close(ends[1]);
    on_cpu(2);
    long total = 0;
    for (long n; (n = OK(read(ends[0], buffer, 10007))) > 0; total += n)
        for (int i = 0; i < n; i++) CHECK_EQ((unsigned char)buffer[i], (total + i) % 251);
    CHECK_EQ(total, sizeof buffer);
    EXITS(writer, 0);
}

CASE(pipe_keeps_small_writes_whole) {
    OK(pipe(ends));
    for (int w = 1; w <= 4; w++) CHILD(w, {
        memset(buffer, w, PIPE_BUF - 3);
        for (int i = 0; i < 40; i++) CHECK_EQ(write(ends[1], buffer, PIPE_BUF - 3), PIPE_BUF - 3);
    });
    close(ends[1]);
    long total = 0;
    for (long n; (n = OK(read(ends[0], buffer + total, 1000))) > 0;) total += n;
    CHECK_EQ(total, 160 * (PIPE_BUF - 3));
    for (long i = 0; i < total; i++) CHECK_EQ(buffer[i], buffer[i - i % (PIPE_BUF - 3)]);
}

CASE(pipe_without_blocking) {
    OK(pipe2(ends, O_NONBLOCK | O_CLOEXEC));
    on_cpu(1);
    CHECK_EQ(fcntl(ends[0], F_GETFD), FD_CLOEXEC);
    CHECK_ERR(read(ends[0], buffer, 1), EAGAIN);
    CHECK_EQ(read(ends[0], buffer, 0), 0);
    CHECK_EQ(ready(ends[0]), 0);
    CHECK_EQ(ready(ends[1]), POLLOUT);
    int size = OK(fcntl(ends[1], F_GETPIPE_SZ)), queued;
    CHECK_EQ(write(ends[1], buffer, sizeof buffer), size);
    CHECK_ERR(write(ends[1], buffer, 1), EAGAIN);
    CHECK_EQ(ready(ends[0]), POLLIN);
    CHECK_EQ(ready(ends[1]), 0);
    OK(ioctl(ends[0], FIONREAD, &queued));
    CHECK_EQ(queued, size);
    CHECK_ERR(fcntl(ends[1], F_SETPIPE_SZ, 4096), EBUSY);
    CHECK_EQ(fcntl(ends[1], F_SETPIPE_SZ, 100000), 131072);
    CHECK_EQ(write(ends[1], buffer, sizeof buffer), 131072 - size);
    close(ends[1]);
    CHECK_EQ(ready(ends[0]), POLLIN | POLLHUP);
}

CASE(pipe_refuses_what_it_is_not_for) {
    struct stat a, b;
    CHECK_ERR(pipe2(ends, O_APPEND), EINVAL);
    CHECK_ERR(syscall(SYS_pipe2, 16, 0), EFAULT);
    OK(pipe(ends));
    CHECK_ERR(read(ends[1], buffer, 1), EBADF);
    CHECK_ERR(write(ends[0], buffer, 1), EBADF);
    CHECK_ERR(lseek(ends[0], 0, SEEK_SET), ESPIPE);
    CHECK_ERR(pread(ends[0], buffer, 1, 0), ESPIPE);
    CHECK(!isatty(ends[0]));
    OK(fstat(ends[0], &a));
    OK(fstat(ends[1], &b));
    CHECK(S_ISFIFO(a.st_mode) && a.st_ino == b.st_ino);
    CHECK_EQ(write(ends[1], "x", 1), 1);
    CHECK_ERR(syscall(SYS_read, ends[0], 16, 1), EFAULT);
    CHECK_EQ(read(ends[0], buffer, 9), 1);
}

CASE(pipe_with_no_reader) {
    OK(pipe(ends));
    pid_t blocked = CHILD(1, close(ends[0]); for (;;) OK(write(ends[1], buffer, sizeof buffer)));
    sleep_ms(30);
    close(ends[0]);
    DIES(blocked, SIGPIPE);
    signal(SIGPIPE, SIG_IGN);
    CHECK_ERR(write(ends[1], "x", 1), EPIPE);
    CHECK(ready(ends[1]) & POLLERR);
}

CASE(partly_done_write_gets_sigpipe) {
    for (int handled = 0; handled < 2; handled++) {
        OK(pipe(ends));
        CHECK_EQ(write(ends[1], buffer, PAGE), PAGE);
        int room = OK(fcntl(ends[1], F_GETPIPE_SZ)) - PAGE, unread;
        pid_t writer = CHILD(1, {
            close(ends[0]);
            signal(SIGPIPE, handled ? ignore : SIG_DFL);
            CHECK_EQ(write(ends[1], private_memory(2 * room), 2 * room), room);
        });
        AWAIT(OK(ioctl(ends[0], FIONREAD, &unread)) == 0 && unread == room + PAGE);
        close(ends[0]);
        if (handled) EXITS(writer, 0);
        else DIES(writer, SIGPIPE);
    }
}

CASE(interrupted_reader_loses_nothing) {
    OK(pipe(ends));
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore}, NULL);
    pid_t reader = CHILD(1, for (int want = 0; want < 200; want++) {
        int got;
        CHECK_EQ(TEMP_FAILURE_RETRY(read(ends[0], &got, sizeof got)), sizeof got);
        CHECK_EQ(got, want);
    });
    for (int i = 0; i < 200; i++) {
        kill(reader, SIGUSR1);
        CHECK_EQ(write(ends[1], &i, sizeof i), sizeof i);
    }
    EXITS(reader, 0);
}

CASE(killed_reader_takes_nothing) {
    OK(pipe(ends));
    pid_t reader = CHILD(1, OK(read(ends[0], buffer, 1)));
    sleep_ms(30);
    kill(reader, SIGKILL);
    DIES(reader, SIGKILL);
    CHECK_EQ(write(ends[1], "x", 1), 1);
    CHECK_EQ(read(ends[0], buffer, 1), 1);
}

/* As make does: a token is taken for each job, and given back after it. */
CASE(jobserver_keeps_its_tokens) {
    atomic_int *running = shared_memory(PAGE);
    pid_t makes[6];
    OK(mkfifo("tokens", 0600));
    int fd = OK(open("tokens", O_RDWR | O_NONBLOCK));
    CHECK_EQ(write(fd, "++", 2), 2);
    for (int i = 0; i < COUNT(makes); i++) makes[i] = CHILD(i, {
        int in = OK(open("tokens", O_RDONLY | (i % 2 ? O_NONBLOCK : 0))), out = OK(open("tokens", O_WRONLY));
        for (int job = 0; job < 10; job++) {
            while (read(in, buffer, 1) != 1) OK(poll(&(struct pollfd){in, POLLIN, 0}, 1, -1));
            CHECK(++*running <= 2);
            --*running;
            CHECK_EQ(write(out, buffer, 1), 1);
        }
    });
    for (int i = 0; i < COUNT(makes); i++) EXITS(makes[i], 0);
    CHECK_EQ(read(fd, buffer, 9), 2);
}

CASE(fifo_open_waits_for_the_other_end) {
    OK(mkfifo("fifo", 0600));
    CHECK_ERR(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
    for (int writer_first = 0; writer_first < 2; writer_first++) {
        pid_t writer = CHILD(1, sleep_ms(writer_first ? 0 : 30); CHECK_EQ(write(OK(open("fifo", O_WRONLY)), "hi", 2), 2));
        sleep_ms(writer_first ? 30 : 0);
        int fd = OK(open("fifo", O_RDONLY));
        EXITS(writer, 0);
        CHECK_EQ(read(fd, buffer, 9), 2);
        CHECK_EQ(read(fd, buffer, 9), 0);
        close(fd);
    }
}

CASE(fifo_forgets_when_closed) {
    struct stat by_name, by_fd;
    OK(mkfifo("fifo", 0600));
    on_cpu(1);
    int fd = OK(open("fifo", O_RDWR));
    CHECK_EQ(write(fd, "x", 1), 1);
    OK(stat("fifo", &by_name));
    OK(fstat(fd, &by_fd));
    CHECK(by_name.st_ino == by_fd.st_ino && by_name.st_mode == by_fd.st_mode);
    close(fd);
    fd = OK(open("fifo", O_RDONLY | O_NONBLOCK));
    CHECK_EQ(ready(fd), 0); /* no hang-up before there has been a writer */
    CHECK_EQ(read(fd, buffer, 1), 0);
    close(OK(open("fifo", O_WRONLY)));
    CHECK_EQ(ready(fd), POLLHUP);
}

CASE(interrupted_fifo_open_leaves_no_end) {
    OK(mkfifo("fifo", 0600));
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL);
    on_cpu(1);
    ualarm(20000, 20000);
    CHECK_ERR(open("fifo", O_RDONLY), EINTR);
    ualarm(0, 0);
    CHECK_ERR(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
}

CASE(edge_for_each_write) {
    OK(pipe(ends));
    on_cpu(1);
    int epoll = OK(epoll_create1(0));
    struct epoll_event event = {.events = EPOLLIN | EPOLLET};
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &event));
    for (int i = 0; i < 3; i++) {
        CHECK_EQ(epoll_wait(epoll, &event, 1, 0), 0);
        CHECK_EQ(write(ends[1], "x", 1), 1);
        CHECK_EQ(epoll_wait(epoll, &event, 1, 0), 1);
    }
}

CASE(pidfd_follows_a_process_to_its_end) {
    siginfo_t info;
    pid_t child = CHILD(1, for (;;) pause());
    on_cpu(2);
    int fd = OK(syscall(SYS_pidfd_open, child, 0));
    CHECK_EQ(ready(fd), 0);
    OK(syscall(SYS_pidfd_send_signal, fd, SIGTERM, NULL, 0));
    CHECK_EQ(poll(&(struct pollfd){fd, POLLIN, 0}, 1, -1), 1);
    OK(waitid(P_PIDFD, fd, &info, WEXITED));
    CHECK(info.si_pid == child && info.si_status == SIGTERM);
    CHECK_ERR(syscall(SYS_pidfd_send_signal, fd, 0, NULL, 0), ESRCH);
}

CASE(signalfd_gives_blocked_signals) {
    struct signalfd_siginfo info;
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, SIGCHLD);
    sigprocmask(SIG_BLOCK, &set, NULL);
    int fd = OK(signalfd(-1, &set, 0));
    for (int polls = 0; polls < 2; polls++) {
        on_cpu(1 + polls);
        CHECK_EQ(ready(fd), 0);
        pid_t child = CHILD(3, sleep_ms(20); _exit(7));
        if (polls) CHECK_EQ(poll(&(struct pollfd){fd, POLLIN, 0}, 1, -1), 1);
        CHECK_EQ(read(fd, &info, sizeof info), sizeof info);
        CHECK(info.ssi_signo == SIGCHLD && (pid_t)info.ssi_pid == child && info.ssi_status == 7);
        EXITS(child, 7);
    }
    OK(fcntl(fd, F_SETFL, O_NONBLOCK));
    CHECK_ERR(read(fd, &info, sizeof info), EAGAIN);
}

CASE(eventfd_counts) {
    eventfd_t value;
    int fd = OK(eventfd(3, 0));
    OK(eventfd_write(fd, 4));
    OK(eventfd_read(fd, &value));
    CHECK_EQ(value, 7);
    pid_t writer = CHILD(1, sleep_ms(20); OK(eventfd_write(fd, 5)));
    on_cpu(2);
    OK(eventfd_read(fd, &value));
    CHECK_EQ(value, 5);
    EXITS(writer, 0);
    CHECK_ERR(read(fd, buffer, 7), EINVAL);
    CHECK_ERR(eventfd_write(fd, -1), EINVAL);

    fd = OK(eventfd(0, EFD_SEMAPHORE | EFD_NONBLOCK));
    CHECK_EQ(ready(fd), POLLOUT);
    CHECK_ERR(eventfd_read(fd, &value), EAGAIN);
    OK(eventfd_write(fd, -2));
    CHECK_EQ(ready(fd), POLLIN);
    CHECK_ERR(eventfd_write(fd, 1), EAGAIN);
    OK(eventfd_read(fd, &value));
    CHECK_EQ(value, 1);
}

CASE(timerfd_counts_expiries) {
    uint64_t count;
    struct itimerspec was;
    int fd = OK(timerfd_create(CLOCK_MONOTONIC, 0));
    on_cpu(1);
    int64_t start = now_ns();
    OK(timerfd_settime(fd, 0, &(struct itimerspec){{0, 5000000}, {0, 20000000}}, NULL));
    CHECK_EQ(poll(&(struct pollfd){fd, POLLIN, 0}, 1, -1), 1);
    CHECK(now_ns() - start >= 20000000);
    sleep_ms(20);
    CHECK_EQ(read(fd, &count, 8), 8);
    CHECK(count >= 5);
    CHECK_EQ(read(fd, &count, 8), 8);
    OK(timerfd_settime(fd, 0, &(struct itimerspec){{0, 0}, {1000, 0}}, &was));
    CHECK_EQ(was.it_interval.tv_nsec, 5000000);
    OK(timerfd_gettime(fd, &was));
    CHECK(was.it_value.tv_sec > 900 && was.it_value.tv_sec <= 1000);
    CHECK_EQ(ready(fd), 0);
    OK(timerfd_settime(fd, TFD_TIMER_ABSTIME, &(struct itimerspec){{0, 0}, {start / 1000000000, start % 1000000000}}, NULL));
    CHECK_EQ(read(fd, &count, 8), 8);
    CHECK_EQ(count, 1);
    CHECK_ERR(write(fd, &count, 8), EINVAL);
    CHECK_ERR(timerfd_gettime(OK(eventfd(0, 0)), &was), EINVAL);
}

static char *bad_buffer(void) {
    char *bad = private_memory(PAGE);
    OK(mprotect(bad, PAGE, PROT_NONE));
    return bad;
}

CASE(pipe_read_finds_a_bad_buffer_only_when_it_has_a_byte) {
    char *bad = bad_buffer();
    OK(pipe2(ends, O_NONBLOCK));
    CHECK_ERR(read(ends[0], bad, 1), EAGAIN);
    OK(fcntl(ends[0], F_SETFL, 0));
    on_cpu(2);
    pid_t writer = CHILD(1, sleep_ms(30); CHECK_EQ(write(ends[1], "x", 1), 1));
    CHECK_ERR(read(ends[0], bad, 1), EFAULT);
    CHECK_EQ(ready(ends[0]), POLLIN);
    CHECK_EQ(read(ends[0], buffer, 9), 1);
    EXITS(writer, 0);

    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL));
    ualarm(20000, 20000);
    CHECK_ERR(read(ends[0], bad, 1), EINTR);
    signal(SIGALRM, SIG_IGN);
    ualarm(0, 0);

    writer = CHILD(1, sleep_ms(30));
    OK(close(ends[1]));
    CHECK_EQ(read(ends[0], bad, 1), 0);
    EXITS(writer, 0);
}

static void *mend_and_write(void *bad) {
    on_cpu(1);
    sleep_ms(30);
    OK(mprotect(bad, PAGE, PROT_READ | PROT_WRITE));
    CHECK_EQ(write(ends[1], "xy", 2), 2);
    return NULL;
}

CASE(pipe_read_uses_a_buffer_that_was_mended_while_it_waited) {
    char *bad = bad_buffer();
    OK(pipe(ends));
    pthread_t mender = start_thread(mend_and_write, (long)bad);
    CHECK_EQ(read(ends[0], bad, 9), 2);
    CHECK_STR(bad, "xy");
    join_thread(mender);
}

/* The first page of two is always good. The second is taken away while a call waits, and then five bytes are sent. */
static char *doomed;

static void *spoil_and_write(void *with_descriptor) {
    on_cpu(1);
    sleep_ms(50);
    OK(mprotect(doomed, PAGE, PROT_READ));
    union { struct cmsghdr header; char room[CMSG_SPACE(sizeof(int))]; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
    struct msghdr m = {.msg_iov = &(struct iovec){"hello", 5}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    CHECK_EQ(with_descriptor ? sendmsg(ends[1], &m, 0) : write(ends[1], "hello", 5), 5);
    return NULL;
}

static pthread_t spoil_soon(int cpu, long with_descriptor) {
    doomed = (char *)private_memory(2 * PAGE) + PAGE;
    on_cpu(cpu);
    return start_thread(spoil_and_write, with_descriptor);
}

CASE(read_keeps_what_it_cannot_store_in_a_buffer_that_went_while_it_waited) {
    for (int i = 0; i < 12; i++) {
        int kind = i % 3, good = i / 3 % 2 * 2;
        on_cpu(0);
        OK(kind ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends));
        pthread_t spoiler = spoil_soon(i / 6 * 2, 0);
        long got = kind == 2 ? recv(ends[0], doomed - good, 9, 0) : read(ends[0], doomed - good, 9);
        CHECK(got < 0 ? errno == EFAULT : got == good && !memcmp(doomed - good, "hello", got));
        join_thread(spoiler);
        OK(close(ends[1]));
        char rest[9] = {0};
        OK(read(ends[0], rest, 8));
        CHECK_STR(rest, &"hello"[got < 0 ? 0 : got]);
    }
}

CASE(read_that_fails_late_keeps_a_packet_whole) {
    OK(pipe2(ends, O_DIRECT));
    pthread_t spoiler = spoil_soon(2, 0);
    CHECK_ERR(read(ends[0], doomed, 9), EFAULT);
    join_thread(spoiler);
    CHECK_EQ(write(ends[1], "x", 1), 1);
    CHECK_EQ(read(ends[0], buffer, 9), 5);
    CHECK_EQ(read(ends[0], buffer, 9), 1);
}

CASE(recv_that_fails_late_keeps_the_descriptors) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    pthread_t spoiler = spoil_soon(2, 1);
    CHECK_ERR(recv(ends[0], doomed, 9, 0), EFAULT);
    join_thread(spoiler);
    long control[8];
    struct msghdr m = {.msg_iov = &(struct iovec){buffer, 9}, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    CHECK_EQ(recvmsg(ends[0], &m, MSG_DONTWAIT), 5);
    CHECK_EQ(m.msg_controllen, CMSG_SPACE(sizeof(int)));
}

CASE(epoll_wait_that_fails_late_keeps_its_event) {
    for (int i = 0; i < 2; i++) {
        on_cpu(0);
        OK(pipe(ends));
        int epoll = OK(epoll_create1(0));
        struct epoll_event event = {EPOLLIN | (i ? EPOLLET : EPOLLONESHOT)};
        OK(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &event));
        pthread_t spoiler = spoil_soon(2, 0);
        CHECK_ERR(epoll_wait(epoll, (void *)doomed, 1, -1), EFAULT);
        join_thread(spoiler);
        CHECK_EQ(epoll_wait(epoll, &event, 1, 0), 1);
        CHECK_EQ(epoll_wait(epoll, &event, 1, 0), 0);
    }
}

static void *flicker(void *unused) {
    on_cpu(1);
    for (char *page; (page = __atomic_load_n(&doomed, __ATOMIC_SEQ_CST)); usleep(100)) {
        OK(mprotect(page, PAGE, PROT_READ));
        usleep(100);
        OK(mprotect(page, PAGE, PROT_READ | PROT_WRITE));
    }
    return unused;
}

CASE(offset_moves_only_by_what_was_stored) {
    int file = OK(open("file", O_RDWR | O_CREAT, 0600)), folder = OK(open(".", O_RDONLY));
    CHECK_EQ(write(file, buffer, 400000), 400000);
    on_cpu(2);
    doomed = private_memory(400000);
    pthread_t other = start_thread(flicker, 0);
    for (int i = 0; i < 90; i++) {
        int fd = i % 2 ? file : folder;
        OK(lseek(fd, 0, SEEK_SET));
        long got = fd == file ? read(fd, doomed, i % 30 == 1 ? 400000 : 9) : syscall(SYS_getdents64, fd, doomed, PAGE);
        CHECK(got > 0 || (got < 0 && errno == EFAULT));
        if (fd == file) CHECK_EQ(lseek(fd, 0, SEEK_CUR), got < 0 ? 0 : got);
        else if (got < 0) CHECK(syscall(SYS_getdents64, fd, buffer, PAGE) > 0);
    }
    __atomic_store_n(&doomed, NULL, __ATOMIC_SEQ_CST);
    join_thread(other);
}

static void *flicker_quickly(void *unused) {
    on_cpu(1);
    for (char *page; (page = __atomic_load_n(&doomed, __ATOMIC_SEQ_CST)); usleep(rand() % 20))
        OK(mprotect(page, PAGE, PROT_READ | rand() % 2 * PROT_WRITE));
    return unused;
}

CASE(read_into_a_page_that_comes_and_goes_takes_all_or_nothing) {
    on_cpu(0);
    int file = OK(open("file", O_RDWR | O_CREAT, 0600));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    CHECK_EQ(write(file, buffer, 8), 8);
    CHECK_EQ(write(ends[1], buffer, 8), 8);
    doomed = private_memory(PAGE);
    pthread_t other = start_thread(flicker_quickly, 0);
    on_cpu(1);
    for (int i = 0; i < 400; i++) {
        long got = i % 2 ? pread(file, doomed, 8, 0) : recv(ends[0], doomed, 8, MSG_PEEK);
        if (got != 8) CHECK_EQ(got < 0 ? -errno : got, -EFAULT);
    }
    __atomic_store_n(&doomed, NULL, __ATOMIC_SEQ_CST);
    join_thread(other);
}

static void *read_doomed(void *with_recv) {
    on_cpu(1);
    return (void *)(with_recv ? recv(ends[0], doomed, 2, 0) : read(ends[0], doomed, 2));
}

/* Each first reader loses its buffer while it waits: to a sibling, or because its file is cut short. */
CASE(second_reader_does_not_overtake_a_read_that_fails_late) {
    for (int i = 0; i < 12; i++) {
        int kind = i % 3, cut = i / 3 % 2, file = OK(open("file", O_RDWR | O_CREAT, 0600));
        on_cpu(0);
        OK(kind ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends));
        OK(ftruncate(file, PAGE));
        doomed = cut ? OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) : private_memory(PAGE);
        pid_t first = cut ? CHILD(1, close(ends[1]); CHECK((long)read_doomed((void *)(long)(kind == 2)) <= 0)) : 0;
        pthread_t thread = cut ? 0 : start_thread(read_doomed, kind == 2);
        sleep_ms(30);
        pid_t second = CHILD(i / 6 * 2, {
            char text[9] = {0};
            OK(close(ends[1]));
            for (char *end = text; OK(read(ends[0], end, 1));) end++;
            CHECK_STR(text, "hello");
        });
        sleep_ms(30);
        OK(cut ? ftruncate(file, 0) : mprotect(doomed, PAGE, PROT_READ));
        CHECK_EQ(write(ends[1], "hello", 5), 5);
        OK(close(ends[1]));
        if (cut) EXITS(first, 0);
        else CHECK(join_thread(thread) <= 0);
        EXITS(second, 0);
    }
}

static void *read_words(void *file) {
    long words = 0;
    on_cpu(2);
    for (long got; (got = read((long)file, doomed, 8)); words += got > 0) CHECK(got == 8 || (got < 0 && errno == EFAULT));
    return (void *)words;
}

CASE(reader_that_shares_an_offset_skips_nothing_that_another_could_not_store) {
    on_cpu(0);
    long file = OK(open("file", O_RDWR | O_CREAT, 0600)), words = 0;
    CHECK_EQ(pwrite(file, buffer, 8 * 600, 0), 8 * 600);
    doomed = private_memory(PAGE);
    pthread_t other = start_thread(flicker, 0), reader = start_thread(read_words, file);
    for (; OK(read(file, buffer, 8)); usleep(100)) words++;
    CHECK_EQ(words + join_thread(reader), 600);
    __atomic_store_n(&doomed, NULL, __ATOMIC_SEQ_CST);
    join_thread(other);
}

CASE(read_that_fails_late_gives_back_through_a_descriptor_that_was_closed) {
    on_cpu(0);
    OK(mkfifo("fifo", 0600));
    ends[1] = OK(open("fifo", O_RDWR | O_NONBLOCK)), ends[0] = OK(open("fifo", O_RDONLY));
    doomed = private_memory(PAGE);
    pthread_t reader = start_thread(read_doomed, 0);
    sleep_ms(50);
    OK(mprotect(doomed, PAGE, PROT_READ)), OK(close(ends[0]));
    CHECK_EQ(write(ends[1], "hello", 5), 5);
    CHECK_EQ(join_thread(reader), -1);
    CHECK_EQ(read(ends[1], buffer, 9), 5);
}

/* Readers are killed while they have taken bytes, and while they wait for one that has. */
CASE(pipe_goes_on_when_readers_with_threads_are_killed) {
    on_cpu(0);
    OK(pipe(ends));
    for (int i = 0; i < 8; i++) {
        pid_t readers[2];
        for (int k = 0; k < 2; k++)
            readers[k] = CHILD(1 + k, for (start_thread((void *)pause, 0);;) OK(read(ends[0], buffer, 1)));
        int unread;
        CHECK_EQ(write(ends[1], buffer, 2000), 2000);
        AWAIT((OK(ioctl(ends[0], FIONREAD, &unread)), unread < 1995));
        for (int k = 0; k < 2; k++) OK(kill(readers[k], SIGKILL));
        for (int k = 0; k < 2; k++) DIES(readers[k], SIGKILL);
        CHECK_EQ(write(ends[1], "x", 1), 1);
        OK(ioctl(ends[0], FIONREAD, &unread));
        CHECK_EQ(read(ends[0], buffer, 9999), unread);
    }
}

CASE(pipe_holds_its_bytes_throughout_a_tee) {
    int copy[2], unread, *done = shared_memory(PAGE);
    on_cpu(1);
    OK(pipe(copy));
    on_cpu(0);
    OK(pipe(ends));
    CHECK_EQ(write(ends[1], "hello", 5), 5);
    OK(close(ends[1]));
    pid_t child = CHILD(1, {
        for (int i = 0; i < 100; i++) CHECK(tee(ends[0], copy[1], 5, 0) == 5 && read(copy[0], buffer, 9) == 5);
        __atomic_store_n(done, 1, __ATOMIC_SEQ_CST);
    });
    for (; !__atomic_load_n(done, __ATOMIC_SEQ_CST); usleep(100)) {
        OK(ioctl(ends[0], FIONREAD, &unread));
        CHECK_EQ(unread, 5);
        CHECK_EQ(ready(ends[0]), POLLIN | POLLHUP);
    }
    EXITS(child, 0);
}

CASE(fifo_that_is_reopened_by_descriptor_has_only_the_sides_that_are_open) {
    signal(SIGPIPE, SIG_IGN);
    OK(mkfifo("fifo", 0600));
    for (int last = 0; last < 2; last++) {
        char link[32];
        int both = OK(open("fifo", O_RDWR));
        sprintf(link, "/dev/fd/%d", both);
        on_cpu(1 + last);
        ends[0] = OK(open(link, O_RDONLY | O_NONBLOCK)), ends[1] = OK(open(link, O_WRONLY));
        OK(close(both));
        CHECK_ERR(read(ends[0], buffer, 9), EAGAIN);
        CHECK_EQ(write(ends[1], "hi", 2), 2);
        OK(close(ends[!last]));
        if (last) {
            CHECK_EQ(ready(ends[1]), POLLOUT | POLLERR);
            CHECK_ERR(write(ends[1], "x", 1), EPIPE);
        } else {
            CHECK_EQ(ready(ends[0]), POLLIN | POLLHUP);
            CHECK_EQ(read(ends[0], buffer, 9), 2);
            CHECK_EQ(read(ends[0], buffer, 9), 0);
        }
        OK(close(ends[last]));
    }
}

static int reopen(int fd, int flags) {
    char link[32];
    sprintf(link, "/dev/fd/%d", fd);
    return open(link, flags);
}

CASE(fifo_that_is_reopened_by_descriptor_is_polled_as_a_new_open) {
    OK(mkfifo("fifo", 0600));
    int both = OK(open("fifo", O_RDWR));
    on_cpu(1);
    int reader = OK(reopen(both, O_RDONLY)), writer = OK(reopen(both, O_WRONLY));
    CHECK_EQ(ready(reader), 0);
    CHECK_EQ(write(both, "x", 1), 1);
    CHECK_EQ(ready(reader), POLLIN);
    CHECK_EQ(ready(writer), POLLOUT);
    CHECK_EQ(read(reader, buffer, 9), 1);
    OK(close(both)), OK(close(writer));
    int late = OK(reopen(reader, O_RDONLY | O_NONBLOCK));
    CHECK_EQ(ready(reader), POLLHUP);
    CHECK_EQ(ready(late), 0);
    writer = OK(open("fifo", O_WRONLY));
    int during = OK(reopen(late, O_RDONLY));
    OK(close(writer));
    CHECK_EQ(ready(late), POLLHUP);
    CHECK_EQ(ready(during), POLLHUP);

    OK(pipe(ends)), OK(close(ends[1])); /* one with no name neither waits nor forgets */
    CHECK_EQ(ready(OK(reopen(ends[0], O_RDONLY))), POLLHUP);
    OK(pipe(ends)), OK(close(ends[0]));
    CHECK_EQ(ready(OK(reopen(ends[1], O_WRONLY | O_NONBLOCK))), POLLOUT | POLLERR);
}

CASE(fifo_that_is_reopened_by_descriptor_waits_for_the_other_side) {
    OK(mkfifo("fifo", 0600));
    for (int mode = O_RDONLY; mode <= O_WRONLY; mode++) {
        int both = OK(open("fifo", O_RDWR)), mine = OK(open("fifo", mode));
        OK(close(both));
        if (mode == O_WRONLY) CHECK_ERR(reopen(mine, mode | O_NONBLOCK), ENXIO);
        pid_t killed = CHILD(1, reopen(mine, mode));
        pid_t waiter = CHILD(2, OK(reopen(mine, mode)));
        sleep_ms(50);
        OK(kill(killed, SIGKILL));
        DIES(killed, SIGKILL);
        CHECK_EQ(waitpid(waiter, NULL, WNOHANG), 0);
        int other = OK(open("fifo", !mode));
        EXITS(waiter, 0);
        OK(close(other)), OK(close(mine));
    }
}

CASE(tee_and_splice_take_many_packets_and_keep_them_apart) {
    int copy[2], small[2], file = OK(open("file", O_RDWR | O_CREAT, 0600));
    OK(pipe2(ends, O_DIRECT));
    on_cpu(1);
    OK(pipe(copy)), OK(pipe(small)), OK(fcntl(small[1], F_SETPIPE_SZ, 2 * PAGE));
    for (const char *text = "abcdefghijkl"; *text; text += 2) CHECK_EQ(write(ends[1], text, 2), 2);
    CHECK_EQ(tee(ends[0], copy[1], 100, 0), 12);
    CHECK_EQ(tee(ends[0], copy[1], 3, 0), 3);
    for (int i = 0; i < 8; i++) CHECK_EQ(read(copy[0], buffer, 99), i < 7 ? 2 : 1);
    CHECK_EQ(splice(ends[0], NULL, small[1], NULL, 100, 0), 4);
    CHECK_EQ(read(small[0], buffer, 99), 2);
    CHECK_EQ(read(ends[0], buffer, 99), 2);
    CHECK_STR(buffer, "ef");
    CHECK_EQ(splice(ends[0], NULL, file, NULL, 3, 0), 3);
    CHECK_EQ(read(ends[0], buffer, 99), 1);
    CHECK_EQ(read(ends[0], buffer, 99), 2);
    CHECK_STR(buffer, "kl");
}

CHIP_CASE(recv_of_no_bytes_ends_at_an_urgent_byte) { /* Linux's answers have changed with its versions */
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    on_cpu(1);
    CHECK_EQ(send(ends[1], "!", 1, MSG_OOB), 1);
    CHECK_EQ(recv(ends[0], buffer, 0, MSG_PEEK | MSG_DONTWAIT), 0);
    CHECK_EQ(sockatmark(ends[0]), 1);
    CHECK_EQ(recv(ends[0], buffer, 0, 0), 0);
    CHECK_ERR(recv(ends[0], buffer, 1, MSG_OOB), EINVAL);
    CHECK_ERR(recv(ends[0], buffer, 0, MSG_DONTWAIT), EAGAIN);
    OK(setsockopt(ends[0], SOL_SOCKET, SO_OOBINLINE, &(int){1}, sizeof(int)));
    CHECK_EQ(send(ends[1], "!", 1, MSG_OOB), 1);
    CHECK_EQ(recv(ends[0], buffer, 0, 0), 0);
    CHECK_EQ(sockatmark(ends[0]), 0);
    CHECK_EQ(recv(ends[0], buffer, 9, 0), 1);
}
