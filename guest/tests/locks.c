/* flock, and record locks of processes and of open files. */
#include "check.h"

#include <mqueue.h>
#include <pty.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

static int open_file(void) { return OK(open("f", O_RDWR | O_CREAT, 0644)); }

static int lock(int fd, int command, int type, off_t start, off_t length) {
    return fcntl(fd, command, &(struct flock){.l_type = type, .l_start = start, .l_len = length});
}

static struct flock blocker(int fd, off_t start) {
    struct flock l = {.l_type = F_WRLCK, .l_start = start, .l_len = 1};
    OK(fcntl(fd, F_GETLK, &l));
    return l;
}

CASE(flock_belongs_to_the_open_file) {
    int fd = open_file(), copy = OK(dup(fd));
    OK(flock(fd, LOCK_EX));
    OK(close(fd));
    EXITS(CHILD(1, CHECK_ERR(flock(open_file(), LOCK_SH | LOCK_NB), EWOULDBLOCK); OK(flock(copy, LOCK_SH))), 0);
    EXITS(CHILD(2, OK(flock(open_file(), LOCK_SH | LOCK_NB)); OK(lock(open_file(), F_SETLK, F_WRLCK, 0, 0))), 0);
    OK(close(copy));
    EXITS(CHILD(3, OK(flock(open_file(), LOCK_EX | LOCK_NB))), 0);
}

CASE(ranges_split_and_join) {
    int fd = open_file();
    pid_t owner = getpid();
    OK(lock(fd, F_SETLK, F_WRLCK, 10, 10));
    OK(lock(fd, F_SETLK, F_WRLCK, 20, 0));
    OK(lock(fd, F_SETLK, F_RDLCK, 40, -10));
    OK(lock(fd, F_SETLK, F_UNLCK, 50, 1));
    EXITS(CHILD(1, {
        CHECK_EQ(blocker(fd, 9).l_type, F_UNLCK);
        CHECK(blocker(fd, 15).l_start == 10 && blocker(fd, 15).l_len == 20 && blocker(fd, 15).l_pid == owner);
        CHECK_EQ(blocker(fd, 30).l_type, F_RDLCK);
        CHECK(blocker(fd, 99).l_start == 51 && blocker(fd, 99).l_len == 0);
        OK(lock(fd, F_SETLK, F_RDLCK, 30, 10));
        OK(lock(fd, F_SETLK, F_WRLCK, 50, 1));
        CHECK_ERR(lock(fd, F_SETLK, F_RDLCK, 30, 11), EAGAIN);
    }), 0);
    CHECK_ERR(lock(fd, F_SETLK, F_WRLCK, 5, -6), EINVAL);
    CHECK_ERR(lock(OK(open("f", O_RDONLY)), F_SETLK, F_WRLCK, 0, 1), EBADF);
}

CASE(any_close_drops_a_process_locks_but_not_a_file_locks) {
    int fd = open_file();
    OK(lock(fd, F_SETLK, F_WRLCK, 0, 1));
    OK(lock(fd, F_OFD_SETLK, F_WRLCK, 1, 1));
    on_cpu(1);
    OK(close(open_file()));
    EXITS(CHILD(2, CHECK_EQ(blocker(fd, 0).l_type, F_UNLCK); CHECK_EQ(blocker(fd, 1).l_pid, -1)), 0);
}

CASE(locks_exclude) {
    enum { WORKERS = 6, TURNS = 30 };
    for (int way = 0; way < 2; way++) {
        pid_t workers[WORKERS];
        OK(ftruncate(open_file(), 0));
        for (int w = 0; w < WORKERS; w++)
            workers[w] = CHILD(w, for (int i = 0; i < TURNS; i++) {
                int fd = open_file(), count = 0;
                OK(way ? flock(fd, LOCK_EX) : lock(fd, F_SETLKW, F_WRLCK, 0, 0));
                OK(pread(fd, &count, sizeof count, 0));
                count++;
                OK(pwrite(fd, &count, sizeof count, 0));
                OK(close(fd));
            });
        for (int w = 0; w < WORKERS; w++) EXITS(workers[w], 0);
        int count;
        OK(read(open_file(), &count, sizeof count));
        CHECK_EQ(count, WORKERS * TURNS);
    }
}

static void ignore(int signal) { (void)signal; }

CASE(signal_ends_a_wait_and_death_frees_a_lock) {
    int fd = open_file();
    pid_t holder = CHILD(1, OK(lock(fd, F_SETLK, F_WRLCK, 0, 0)); pause());
    AWAIT(blocker(fd, 0).l_type != F_UNLCK);
    on_cpu(2);
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL));
    ualarm(20000, 20000);
    CHECK_ERR(lock(fd, F_SETLKW, F_WRLCK, 0, 0), EINTR);
    ualarm(0, 0);
    OK(kill(holder, SIGKILL));
    OK(TEMP_FAILURE_RETRY(lock(fd, F_SETLKW, F_WRLCK, 0, 0)));
    DIES(holder, SIGKILL);
}

static struct flock first_blocker(int fd) {
    struct flock l = {.l_type = F_WRLCK};
    OK(fcntl(fd, F_GETLK, &l));
    return l;
}

/* Owners stand in the order in which they came, and each one's locks in the order of the file. */
CASE(test_names_the_first_owners_lowest_lock) {
    int fd = open_file(), other = open_file();
    OK(lock(fd, F_SETLK, F_WRLCK, 30, 5));
    OK(lock(other, F_OFD_SETLK, F_WRLCK, 0, 5));
    OK(lock(fd, F_SETLK, F_RDLCK, 10, 10));
    EXITS(CHILD(1, CHECK(first_blocker(fd).l_start == 10 && first_blocker(fd).l_len == 10)), 0);
    OK(lock(fd, F_SETLK, F_WRLCK, 10, 2));
    EXITS(CHILD(2, CHECK(first_blocker(fd).l_type == F_WRLCK && first_blocker(fd).l_len == 2)), 0);
    OK(lock(fd, F_SETLK, F_UNLCK, 0, 0));
    OK(lock(fd, F_SETLK, F_WRLCK, 30, 5));
    EXITS(CHILD(3, CHECK_EQ(first_blocker(fd).l_start, 0)), 0);
}

/* Each process locks a file that it has made, and then asks for the next one's. It gives how many were refused. */
static int refusals_in_a_line(int count, int closed) {
    atomic_int *ready = shared_memory(PAGE);
    pid_t processes[count];
    for (int i = 0; i < count; i++)
        processes[i] = CHILD(i, {
            OK(lock(OK(open((char[]){'a' + i, 0}, O_RDWR | O_CREAT, 0644)), F_SETLK, F_WRLCK, 0, 0));
            ++*ready;
            AWAIT(*ready == count);
            if (i == count - 1 && !closed) sleep_ms(200);
            else if (lock(OK(open((char[]){'a' + (i + 1) % count, 0}, O_RDWR)), F_SETLKW, F_WRLCK, 0, 0)) _exit(errno);
        });
    int refused = 0;
    for (int i = 0; i < count; i++) {
        int status = wait_status(processes[i]);
        CHECK(status == 0 || status == EDEADLK << 8);
        refused += status != 0;
    }
    return refused;
}

CASE(one_wait_of_a_circle_is_refused) {
    alarm(50);
    for (int count = 2; count <= 6; count++) CHECK_EQ(refusals_in_a_line(count, 1), 1);
}

CASE(no_wait_of_a_chain_is_refused) { CHECK_EQ(refusals_in_a_line(5, 0), 0); }

CASE(circle_is_found_though_its_waits_are_often_restarted) {
    alarm(20);
    atomic_int *ready = shared_memory(PAGE);
    int fd = open_file();
    pid_t processes[2];
    for (int i = 0; i < 2; i++)
        processes[i] = CHILD(i + 1, {
            OK(lock(fd, F_SETLK, F_WRLCK, i, 1));
            OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, NULL));
            ualarm(5000, 5000);
            ++*ready;
            AWAIT(*ready == 2);
            if (lock(fd, F_SETLKW, F_WRLCK, 1 - i, 1)) _exit(errno);
        });
    CHECK_EQ(wait_status(processes[0]) + wait_status(processes[1]), EDEADLK << 8);
}

CASE(circle_is_found_after_the_lock_has_changed_hands) {
    alarm(20);
    atomic_int *ready = shared_memory(PAGE);
    int fd = open_file(), other = OK(open("g", O_RDWR | O_CREAT, 0644));
    OK(lock(fd, F_SETLK, F_WRLCK, 0, 1));
    pid_t processes[2];
    for (int i = 0; i < 2; i++)
        processes[i] = CHILD(i + 1, {
            OK(lock(other, F_SETLK, F_WRLCK, i, 1));
            ++*ready;
            if (lock(fd, F_SETLKW, F_WRLCK, 0, 1) || lock(other, F_SETLKW, F_WRLCK, 1 - i, 1)) _exit(errno);
        });
    AWAIT(*ready == 2);
    usleep(50000); /* for both to wait, though any order must do */
    OK(close(fd));
    CHECK_EQ(wait_status(processes[0]) + wait_status(processes[1]), EDEADLK << 8);
}

CASE(no_waiter_is_forgotten_when_others_give_up) {
    alarm(50);
    pid_t processes[8];
    for (int i = 0; i < 8; i++)
        processes[i] = CHILD(i % 4, {
            int fd = open_file(), set = i % 3 ? F_SETLKW : F_OFD_SETLKW;
            OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL));
            if (i % 2) ualarm(700, 700);
            for (int round = 0; round < 12; round++) {
                if (lock(fd, set, (i + round) % 4 ? F_WRLCK : F_RDLCK, round % 2, 1 + i / 4)) {
                    CHECK_EQ(errno, EINTR);
                    continue;
                }
                usleep(300);
                while (lock(fd, set, F_UNLCK, 0, 0)) CHECK_EQ(errno, EINTR);
            }
        });
    for (int i = 0; i < 8; i++) EXITS(processes[i], 0);
}

/* first and second are opens of one stream. */
static void check_stream_locks(int first, int second) {
    struct flock all = {.l_type = F_WRLCK, .l_whence = SEEK_END}, found = {.l_type = F_WRLCK};
    OK(fcntl(first, F_SETLKW, &all));
    EXITS(CHILD(1, {
        CHECK_ERR(fcntl(first, F_SETLK, &all), EAGAIN);
        OK(fcntl(second, F_GETLK, &found));
        CHECK_EQ(found.l_pid, getppid());
    }), 0);
    pid_t waiter = CHILD(2, OK(fcntl(first, F_SETLKW, &all)));
    OK(close(OK(dup(second))));
    EXITS(waiter, 0);
    OK(flock(first, LOCK_EX));
    if (first != second) CHECK_ERR(flock(second, LOCK_SH | LOCK_NB), EWOULDBLOCK);
    OK(close(first));
    if (first != second) OK(flock(second, LOCK_SH | LOCK_NB));
}

CASE(pipes_sockets_and_terminals_can_be_locked) {
    int ends[2];
    OK(pipe(ends));
    check_stream_locks(ends[1], ends[0]);
    OK(mkfifo("fifo", 0600));
    check_stream_locks(OK(open("fifo", O_RDWR)), OK(open("fifo", O_RDWR)));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    check_stream_locks(ends[0], ends[0]);
    OK(openpty(&ends[0], &ends[1], NULL, NULL, NULL));
    check_stream_locks(ends[1], OK(open(ptsname(ends[0]), O_RDWR | O_NOCTTY)));
}

CHIP_CASE(output_of_a_job_can_be_locked) {
    int out = OK(dup(1));
    check_stream_locks(out, out);
}

static int open_kind(int kind, const char *queue) {
    switch (kind) {
    case 0: return eventfd(0, 0);
    case 1: return epoll_create1(0);
    case 2: return timerfd_create(CLOCK_MONOTONIC, 0);
    case 3: return signalfd(-1, &(sigset_t){0}, 0);
    case 4: return inotify_init();
    case 5: return posix_openpt(O_RDWR | O_NOCTTY);
    case 6: return syscall(SYS_pidfd_open, getpid(), 0);
    }
    return mq_open(queue, O_RDWR | O_CREAT, 0600, NULL);
}

/* Other programs of the machine share some of these inodes, so it waits for each lock that it must get. */
CASE(files_with_no_name_share_the_locks_of_their_inode) {
    char queue[32];
    sprintf(queue, "/locks%d", getpid());
    for (int kind = 0; kind < 8; kind++) {
        on_cpu(1);
        int one = OK(open_kind(kind, queue));
        on_cpu(2);
        int other = OK(open_kind(kind < 5 ? 0 : kind, queue));
        OK(flock(one, LOCK_EX));
        CHECK_ERR(flock(other, LOCK_SH | LOCK_NB), EWOULDBLOCK);
        pid_t killed = CHILD(0, flock(other, LOCK_EX));
        sleep_ms(10);
        OK(kill(killed, SIGKILL));
        DIES(killed, SIGKILL);
        OK(close(one));
        OK(flock(other, LOCK_EX));
        OK(lock(other, F_SETLKW, F_WRLCK, 0, 1));
        EXITS(CHILD(1, CHECK_EQ(blocker(other, 0).l_pid, getppid())), 0);
        OK(close(other));
    }
    OK(mq_unlink(queue));
}
