/* inotify, F_NOTIFY and leases: being told what others do to a file. */
#include "check.h"

#include <poll.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

static int notify;
static uint32_t cookie;

static int watch(const char *path, uint32_t mask) {
    if (!notify) notify = OK(inotify_init1(IN_NONBLOCK));
    return OK(inotify_add_watch(notify, path, mask));
}

static struct inotify_event *next_event(void) {
    static char queue[4096] __attribute__((aligned(8)));
    static long at, end;
    if (at == end) at = 0, end = read(notify, queue, sizeof queue);
    if (end < 0) return end = 0, NULL;
    struct inotify_event *e = (struct inotify_event *)(queue + at);
    at += sizeof *e + e->len;
    return e;
}

/* A call has been told of when it returns, so nothing waits. */
#define TOLD(number, what, called) ({ \
    struct inotify_event *e = next_event(); \
    CHECK(e); \
    CHECK_EQ(e->mask, what); \
    CHECK_EQ(e->wd, number); \
    CHECK_STR(e->len ? e->name : "", called); \
    cookie = e->cookie; })

static void touch(const char *path) { OK(close(OK(creat(path, 0644)))); }

CASE(directory_hears_of_its_files_from_every_cpu) {
    on_cpu(0);
    int wd = watch(".", IN_ALL_EVENTS);
    EXITS(CHILD(1, int fd = OK(creat("f", 0644)); OK(write(fd, "a", 1)); OK(write(fd, "b", 1)); OK(fchmod(fd, 0600))), 0);
    TOLD(wd, IN_CREATE, "f"), TOLD(wd, IN_OPEN, "f"), TOLD(wd, IN_MODIFY, "f"), TOLD(wd, IN_ATTRIB, "f"), TOLD(wd, IN_CLOSE_WRITE, "f");
    EXITS(CHILD(2, int fd = OK(open("f", O_RDONLY)); on_cpu(3); OK(read(fd, &(char){0}, 1))), 0);
    TOLD(wd, IN_OPEN, "f"), TOLD(wd, IN_ACCESS, "f"), TOLD(wd, IN_CLOSE_NOWRITE, "f");
    EXITS(CHILD(3, OK(rename("f", "g")); OK(mkdir("d", 0755)); OK(rmdir("d")); OK(symlink("g", "s")); OK(link("g", "h")); OK(unlink("g"))), 0);
    uint32_t from = TOLD(wd, IN_MOVED_FROM, "f");
    CHECK(from != 0 && TOLD(wd, IN_MOVED_TO, "g") == from);
    TOLD(wd, IN_CREATE | IN_ISDIR, "d"), TOLD(wd, IN_DELETE | IN_ISDIR, "d"), TOLD(wd, IN_CREATE, "s"), TOLD(wd, IN_CREATE, "h"), TOLD(wd, IN_DELETE, "g");
    OK(bind(OK(socket(AF_UNIX, SOCK_STREAM, 0)), (struct sockaddr *)&(struct sockaddr_un){AF_UNIX, "u"}, sizeof(struct sockaddr_un)));
    OK(truncate("h", 0));
    TOLD(wd, IN_CREATE, "u"), TOLD(wd, IN_MODIFY, "h");
    OK(inotify_rm_watch(notify, wd));
    touch("later");
    TOLD(wd, IN_IGNORED, "");
    CHECK(!next_event());
    CHECK_ERR(inotify_rm_watch(notify, wd), EINVAL);
}

CASE(moves_to_one_name_are_merged_whatever_their_cookies) {
    touch("a"), touch("b"), touch("c");
    int wd = watch(".", IN_MOVED_TO);
    OK(rename("a", "f")), OK(rename("b", "f")), OK(rename("c", "g"));
    TOLD(wd, IN_MOVED_TO, "f"), TOLD(wd, IN_MOVED_TO, "g");
    CHECK(!next_event());
}

CASE(file_is_watched_until_its_last_name_and_open_have_gone) {
    EXITS(CHILD(1, touch("f")), 0);
    on_cpu(2);
    int fd = OK(open("f", O_WRONLY)), wd = watch("f", IN_ALL_EVENTS);
    CHECK_EQ(watch("f", IN_MASK_ADD | IN_OPEN), wd);
    CHECK_ERR(inotify_add_watch(notify, "f", IN_OPEN | IN_ONLYDIR), ENOTDIR);
    CHECK_ERR(inotify_add_watch(fd, "f", IN_OPEN), EINVAL);
    EXITS(CHILD(3, OK(rename("f", "g")); OK(unlink("g"))), 0);
    TOLD(wd, IN_MOVE_SELF, ""), TOLD(wd, IN_ATTRIB, "");
    CHECK(!next_event());
    on_cpu(0);
    OK(close(fd));
    TOLD(wd, IN_CLOSE_WRITE, ""), TOLD(wd, IN_DELETE_SELF, ""), TOLD(wd, IN_IGNORED, "");
}

CASE(open_file_is_told_of_under_its_new_name) {
    OK(mkdir("d", 0755));
    int fd = OK(creat("f", 0644)), wd = watch("d", IN_MODIFY | IN_EXCL_UNLINK);
    EXITS(CHILD(1, OK(rename("f", "d/g"))), 0);
    OK(write(fd, "a", 1));
    TOLD(wd, IN_MODIFY, "g");
    OK(unlink("d/g"));
    OK(write(fd, "a", 1));
    CHECK(!next_event());
}

CASE(reader_waits_and_a_watch_for_once_ends) {
    int wd = watch(".", IN_CREATE | IN_ONESHOT), unread;
    pid_t pid = CHILD(1, sleep_ms(10); touch("a"); touch("b"));
    CHECK_EQ(poll(&(struct pollfd){notify, POLLIN}, 1, -1), 1);
    EXITS(pid, 0);
    OK(ioctl(notify, FIONREAD, &unread));
    CHECK_EQ(unread, 48);
    CHECK_ERR(read(notify, (char[16]){0}, 16), EINVAL);
    TOLD(wd, IN_CREATE, "a"), TOLD(wd, IN_IGNORED, "");
}

CASE(changes_of_a_name_are_told_in_their_order) {
    enum { turns = 10 };
    int wd = watch(".", IN_CREATE | IN_DELETE);
    pid_t maker = CHILD(1, for (int i = 0; i < turns; i++) while (mknod("f", S_IFREG | 0644, 0) < 0) sched_yield());
    EXITS(CHILD(2, for (int i = 0; i < turns; i++) while (unlink("f") < 0) sched_yield()), 0);
    EXITS(maker, 0);
    for (int i = 0; i < turns; i++) TOLD(wd, IN_CREATE, "f"), TOLD(wd, IN_DELETE, "f");
}

CASE(fifo_is_told_of_as_a_file_is) {
    on_cpu(0);
    OK(mkfifo("p", 0644));
    int wd = watch(".", IN_OPEN | IN_CLOSE | IN_DELETE), own = watch("p", IN_ACCESS | IN_MODIFY | IN_DELETE_SELF);
    int in = OK(open("p", O_RDONLY | O_NONBLOCK));
    TOLD(wd, IN_OPEN, "p");
    EXITS(CHILD(1, OK(write(OK(open("p", O_WRONLY)), "ab", 2))), 0);
    TOLD(wd, IN_OPEN, "p"), TOLD(own, IN_MODIFY, ""), TOLD(wd, IN_CLOSE_WRITE, "p");
    on_cpu(2);
    CHECK_EQ(read(in, (char[2]){0}, 2), 2);
    TOLD(own, IN_ACCESS, "");
    OK(unlink("p"));
    TOLD(wd, IN_DELETE, "p");
    CHECK(!next_event());
    OK(close(in));
    TOLD(wd, IN_CLOSE_NOWRITE, "p"), TOLD(own, IN_DELETE_SELF, "");
}

/* So it is on recent Linux. */
CHIP_CASE(directory_is_not_told_of_what_passes_through_a_fifo) {
    OK(mkfifo("p", 0644));
    int fd = OK(open("p", O_RDWR));
    watch(".", IN_ALL_EVENTS);
    OK(write(fd, "a", 1));
    OK(read(fd, &(char){0}, 1));
    CHECK(!next_event());
}

HELPER(wait_for_input) { return read(0, &(char){0}, 1) != 0; }

static void copy_self(const char *path) {
    static char bytes[1 << 16];
    int from = OK(open(self, O_RDONLY)), to = OK(creat(path, 0755));
    for (long count; (count = OK(read(from, bytes, sizeof bytes))) > 0;) CHECK_EQ(write(to, bytes, count), count);
    OK(close(from)), OK(close(to));
}

static void await_event(void) { CHECK_EQ(poll(&(struct pollfd){notify, POLLIN}, 1, 20000), 1); }

CASE(exec_opens_and_reads_its_program_and_exit_closes_it) {
    int input[2], started[2];
    copy_self("program");
    OK(pipe2(input, O_CLOEXEC)), OK(pipe2(started, O_CLOEXEC));
    int wd = watch(".", IN_ALL_EVENTS);
    pid_t pid = CHILD(1, OK(dup2(input[0], 0)); OK(execl("./program", "program", "wait_for_input", NULL)));
    OK(close(started[1]));
    CHECK_EQ(read(started[0], &(char){0}, 1), 0);
    TOLD(wd, IN_OPEN, "program"), TOLD(wd, IN_ACCESS, "program");
    CHECK(!next_event());
    OK(close(input[1]));
    EXITS(pid, 0);
    await_event();
    TOLD(wd, IN_CLOSE_NOWRITE, "program");
}

static sigset_t signals;

static void block_signals(void) {
    sigaddset(&signals, SIGIO);
    OK(sigprocmask(SIG_BLOCK, &signals, NULL));
}

static int signalled(void) { return sigtimedwait(&signals, NULL, &(struct timespec){0}) == SIGIO; }

CASE(directory_signals_its_owner) {
    block_signals();
    int dir = OK(open(".", O_RDONLY));
    OK(fcntl(dir, F_NOTIFY, DN_CREATE));
    on_cpu(2);
    EXITS(CHILD(1, touch("a")), 0);
    CHECK(signalled());
    touch("b");
    CHECK(!signalled());
    OK(fcntl(dir, F_NOTIFY, DN_RENAME | DN_MULTISHOT));
    OK(rename("a", "c"));
    CHECK(signalled());
    OK(close(dir));
    OK(rename("c", "a"));
    CHECK(!signalled());
}

CASE(lease_holds_an_open_up_until_it_is_given_back) {
    atomic_int *opened = shared_memory(PAGE);
    block_signals();
    on_cpu(0);
    touch("f");
    int fd = OK(open("f", O_RDONLY));
    OK(fcntl(fd, F_SETLEASE, F_WRLCK));
    CHECK_EQ(fcntl(fd, F_GETLEASE), F_WRLCK);
    on_cpu(3);
    pid_t pid = CHILD(1, OK(open("f", O_RDONLY)); *opened = 1; OK(open("f", O_WRONLY)); *opened = 2);
    for (int stage = 0; stage < 2; stage++) {
        CHECK_EQ(sigwaitinfo(&signals, NULL), SIGIO);
        sleep_ms(20);
        CHECK_EQ(*opened, stage);
        CHECK_EQ(fcntl(fd, F_GETLEASE), stage ? F_UNLCK : F_RDLCK);
        OK(fcntl(fd, F_SETLEASE, stage ? F_UNLCK : F_RDLCK));
    }
    EXITS(pid, 0);
    OK(fcntl(fd, F_SETLEASE, F_RDLCK));
    EXITS(CHILD(2, CHECK_ERR(open("f", O_WRONLY | O_NONBLOCK), EAGAIN)), 0);
    OK(close(fd));
    OK(open("f", O_WRONLY | O_NONBLOCK));
}

CASE(lease_is_refused_while_another_cpu_has_the_file_open) {
    on_cpu(0);
    touch("f");
    atomic_int *stage = shared_memory(PAGE);
    pid_t pid = CHILD(1, OK(open("f", O_RDONLY)); *stage = 1; AWAIT(*stage == 2); OK(open("f", O_WRONLY)); *stage = 3; AWAIT(*stage == 4));
    int fd = OK(open("f", O_RDONLY));
    AWAIT(*stage == 1);
    CHECK_ERR(fcntl(fd, F_SETLEASE, F_WRLCK), EAGAIN);
    *stage = 2;
    AWAIT(*stage == 3);
    CHECK_ERR(fcntl(fd, F_SETLEASE, F_RDLCK), EAGAIN);
    *stage = 4;
    EXITS(pid, 0);
    OK(fcntl(fd, F_SETLEASE, F_WRLCK));
}

/* So it is since Linux 6.10. */
CHIP_CASE(descriptor_that_only_names_a_file_is_not_told_of) {
    touch("f");
    watch("f", IN_ALL_EVENTS);
    OK(close(OK(open("f", O_PATH))));
    CHECK(!next_event());
}

CASE(file_that_is_removed_as_it_is_renamed_is_told_of) {
    for (int round = 0; round < 6; round++) {
        touch("f");
        int wd = watch("f", IN_DELETE_SELF);
        pid_t pid = CHILD(1, while (unlink("g") < 0) {});
        EXITS(CHILD(2, OK(rename("f", "g"))), 0);
        EXITS(pid, 0);
        TOLD(wd, IN_DELETE_SELF, ""), TOLD(wd, IN_IGNORED, "");
    }
}
