/* Edges at which the test suites of real programs have found other answers than Linux's. */
#include "check.h"
#include "text.h"

#include <arpa/inet.h>
#include <linux/errqueue.h>
#include <linux/futex.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/xattr.h>

static char *by_proc(int fd) {
    char *path;
    OK(asprintf(&path, "/proc/self/fd/%d", fd));
    return path;
}

HELPER(exit_7) { return 7; }

/* What a path of /proc allows does not depend on how often the descriptor was itself opened by one. */
CASE(calls_by_the_path_of_a_reopened_descriptor) {
    static const int modes[] = {O_RDONLY, O_WRONLY, O_RDWR, O_PATH};
    for (int i = 0; i < 2 * 4 * 3; i++) {
        int removed = i % 2, mode = modes[i / 2 % 4], depth = i / 8;
        int made = OK(open("file", O_RDWR | O_CREAT | O_TRUNC, 0600)), fd = OK(open("file", mode));
        OK(write(made, "abc", 3));
        if (removed) OK(unlink("file"));
        while (depth--) fd = OK(open(by_proc(fd), mode));
        struct stat st;
        OK(truncate(by_proc(fd), 1));
        OK(chmod(by_proc(fd), 0640));
        OK(chown(by_proc(fd), getuid(), -1));
        OK(utimensat(AT_FDCWD, by_proc(fd), (struct timespec[]){{1, 0}, {2, 0}}, 0));
        OK(access(by_proc(fd), R_OK | W_OK));
        OK(stat(by_proc(fd), &st));
        CHECK(st.st_size == 1 && (st.st_mode & 0777) == 0640 && st.st_mtime == 2);
        OK(open(by_proc(fd), (mode == O_PATH ? O_RDONLY : mode) | O_TRUNC));
        OK(fstat(made, &st));
        CHECK_EQ(st.st_size, 0);
    }
    int program = OK(open(self, O_RDONLY)), copy = OK(open("copy", O_WRONLY | O_CREAT, 0700));
    char bytes[1 << 16];
    for (ssize_t size; (size = OK(read(program, bytes, sizeof bytes)));) CHECK_EQ(write(copy, bytes, size), size);
    int named = OK(open(by_proc(copy), O_PATH));
    OK(close(copy));
    EXITS(CHILD(1, execl(by_proc(named), self, "exit_7", NULL)), 7);
}

/* ---- CPU time ---- */

static long system_us(void) {
    struct rusage used;
    OK(getrusage(RUSAGE_SELF, &used));
    return used.ru_stime.tv_sec * 1000000 + used.ru_stime.tv_usec;
}

/* Linux takes 10 us for this. The bound is lower, since a fast host discounts all CPU time. */
CHIP_CASE(making_a_text_of_proc_costs_system_time) {
    long before = system_us();
    for (int i = 0; i < 2000; i++) contents("/proc/self/status");
    CHECK(system_us() - before >= 2000 * 2);
}

CHIP_CASE(a_call_to_another_kernel_costs_system_time) {
    if (cpus == 1) return;
    on_cpu(0);
    int ready[2];
    OK(pipe(ready));
    pid_t far = CHILD(1, OK(write(ready[1], "x", 1)); pause());
    OK(read(ready[0], &(char){0}, 1));
    long before = system_us();
    for (int i = 0; i < 500; i++) OK(getpgid(far));
    CHECK(system_us() - before >= 500 * 2);
    OK(kill(far, SIGKILL));
}

/* ---- The order of epoll's events ---- */

static int ends[4][2];

/* Makes a pipe, a pair of sockets, an eventfd and another pipe, each on a CPU of its own. */
static int watch_four(int flags) {
    int epoll = OK(epoll_create1(0));
    for (int i = 0; i < 4; i++) {
        on_cpu(i);
        if (i == 1) OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends[i]));
        else if (i == 2) ends[i][0] = ends[i][1] = OK(eventfd(0, 0));
        else OK(pipe(ends[i]));
        if (i != 2) OK(write(ends[i][1], "x", 1)), OK(read(ends[i][0], &(char){0}, 1));
        OK(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[i][0], &(struct epoll_event){EPOLLIN | flags, {.u32 = '0' + i}}));
    }
    return epoll;
}

static void write_to(const char *order) {
    for (; *order; order++) OK(write(ends[*order - '0'][1], &(uint64_t){1}, 8));
}

static char *events(int epoll, int most) {
    static char order[8];
    struct epoll_event found[8];
    int count = OK(epoll_wait(epoll, found, most, 0));
    for (int i = 0; i < count; i++) order[i] = found[i].data.u32;
    order[count] = 0;
    return order;
}

CASE(epoll_reports_events_in_the_order_in_which_they_came) {
    static const char *orders[] = {"1203", "3210", "2031"};
    for (int i = 0; i < 9; i++) {
        int epoll = watch_four((int[]){0, EPOLLET, EPOLLONESHOT}[i / 3]);
        write_to(orders[i % 3]);
        write_to("0123"); /* only the first of each counts */
        CHECK_STR(events(epoll, 4), orders[i % 3]);
    }
}

CASE(epoll_puts_a_level_back_at_the_end_of_its_queue) {
    int epoll = watch_four(0);
    write_to("310");
    CHECK_STR(events(epoll, 1), "3");
    write_to("2");
    CHECK_STR(events(epoll, 2), "10");
    CHECK_STR(events(epoll, 4), "3210");
}

CASE(epoll_queues_each_edge_anew) {
    int epoll = watch_four(EPOLLET);
    write_to("012");
    CHECK_STR(events(epoll, 2), "01");
    write_to("1032");
    CHECK_STR(events(epoll, 4), "2103");
}

CASE(epoll_queues_an_end_and_a_file_that_is_added_ready) {
    int epoll = watch_four(0), full = OK(eventfd(1, 0));
    OK(close(ends[3][1]));
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, full, &(struct epoll_event){EPOLLIN, {.u32 = 'f'}}));
    OK(shutdown(ends[1][1], SHUT_WR));
    write_to("0");
    CHECK_STR(events(epoll, 4), "3f10");
}

/* ---- Holes ---- */

CASE(a_hole_over_the_end_frees_the_last_block) {
    for (long size = 6; size < 3 * PAGE; size += PAGE) {
        static char data[3 * PAGE] = "sample";
        struct stat st;
        int fd = OK(memfd_create("file", 0));
        CHECK_EQ(write(fd, data, size), size);
        OK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, size));
        CHECK_EQ(lseek(fd, 0, SEEK_DATA), size / PAGE * PAGE);
        OK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, size - 6 + PAGE));
        OK(fstat(fd, &st));
        CHECK(st.st_size == size && st.st_blocks == 0);
        CHECK_ERR(lseek(fd, 0, SEEK_DATA), ENXIO);
    }
}

/* ---- Files with no name ---- */

HELPER(exe_is) {
    CHECK_STR(link_target("/proc/self/exe"), argv[1]);
    CHECK(strstr(contents("/proc/self/maps"), argv[1]));
    if (argc > 2) OK(execl("/proc/self/exe", "tool", "exe_is", argv[1], NULL));
    return 0;
}

static void copy_self(int to) {
    static char part[1 << 16];
    int from = OK(open(self, O_RDONLY));
    for (long count; (count = OK(read(from, part, sizeof part))) > 0;) CHECK_EQ(write(to, part, count), count);
}

static void runs_under_its_name(int fd) {
    char *args[] = {"tool", "exe_is", strdup(link_target(by_proc(fd))), "again", NULL};
    EXITS(CHILD(1, OK(fexecve(fd, args, environ))), 0);
    EXITS(CHILD(2, OK(execv(by_proc(fd), args))), 0);
}

CASE(a_program_from_a_memfd_has_its_name) {
    int fd = OK(memfd_create("tool", MFD_CLOEXEC));
    copy_self(fd);
    runs_under_its_name(fd);
    runs_under_its_name(OK(open(by_proc(fd), O_RDONLY)));
    runs_under_its_name(OK(open(by_proc(fd), O_PATH)));
}

CASE(a_program_that_has_been_removed_has_its_last_name) {
    int fd = OK(open("tool", O_WRONLY | O_CREAT, 0700));
    copy_self(fd);
    OK(close(fd));
    fd = OK(open("tool", O_RDONLY));
    OK(unlink("tool"));
    runs_under_its_name(fd);
}

CASE(a_reopened_descriptor_can_be_linked_and_opened_again) {
    int file = OK(open(".", O_TMPFILE | O_RDWR, 0600));
    OK(write(file, "text", 4));
    on_cpu(1);
    int place = OK(open(by_proc(file), O_PATH)), reader = OK(open(by_proc(file), O_RDONLY));
    OK(linkat(AT_FDCWD, by_proc(place), AT_FDCWD, "a", AT_SYMLINK_FOLLOW));
    OK(linkat(AT_FDCWD, by_proc(reader), AT_FDCWD, "b", AT_SYMLINK_FOLLOW));
    CHECK_STR(contents("b"), "text");
    CHECK_ERR(read(place, &(char){0}, 1), EBADF);
    OK(write(OK(open(by_proc(OK(open(by_proc(place), O_PATH))), O_WRONLY | O_TRUNC)), "new", 3));
    CHECK_STR(OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, OK(open(by_proc(place), O_RDONLY)), 0)), "new");
}

/* ---- Small answers ---- */

CASE(connect_looks_at_its_descriptor_first) {
    struct sockaddr_un nowhere = {AF_UNIX, "nowhere"};
    CHECK_ERR(connect(-1, (void *)&nowhere, sizeof nowhere), EBADF);
}

CASE(a_socket_that_passes_credentials_is_given_a_name) {
    for (int way = 0; way < 3; way++) {
        struct sockaddr_un at = {AF_UNIX, {'0' + way}}, own;
        int type = way ? SOCK_DGRAM : SOCK_STREAM, server = OK(socket(AF_UNIX, type, 0));
        OK(bind(server, (void *)&at, sizeof at));
        if (!way) OK(listen(server, 1));
        on_cpu(way + 1);
        int client = OK(socket(AF_UNIX, type, 0));
        OK(setsockopt(client, SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int)));
        OK(way < 2 ? connect(client, (void *)&at, sizeof at) : sendto(client, "x", 1, 0, (void *)&at, sizeof at));
        socklen_t size = sizeof own;
        OK(getsockname(client, (void *)&own, &size));
        CHECK(size == 8 && own.sun_path[0] == 0);
    }
}

CASE(a_socket_names_its_protocol_in_an_attribute) {
    char text[32];
    int tcp = OK(socket(AF_INET, SOCK_STREAM, 0)), udp = OK(socket(AF_INET, SOCK_DGRAM, 0));
    CHECK_EQ(fgetxattr(tcp, "system.sockprotoname", text, sizeof text), 4);
    CHECK_STR(text, "TCP");
    OK(getxattr(by_proc(udp), "system.sockprotoname", text, sizeof text));
    CHECK_STR(text, "UDP");
    CHECK_ERR(fgetxattr(OK(eventfd(0, 0)), "system.sockprotoname", text, sizeof text), EOPNOTSUPP);
}

CASE(only_a_futex_wait_until_a_time_has_a_clock) {
    static const int others[] = {FUTEX_WAKE, FUTEX_WAKE_BITSET, FUTEX_REQUEUE, FUTEX_WAKE_OP, FUTEX_LOCK_PI, FUTEX_UNLOCK_PI};
    int word = 0;
    for (int i = 0; i < COUNT(others); i++) CHECK_ERR(syscall(SYS_futex, &word, others[i] | FUTEX_CLOCK_REALTIME, 1, 0, &word, 1), ENOSYS);
    CHECK_ERR(syscall(SYS_futex, &word, FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, 1, 0, 0, 1), EAGAIN);
}

CASE(a_short_receive_of_all_leaves_the_reset_for_the_next) {
    struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int listener = OK(socket(AF_INET, SOCK_STREAM, 0)), client = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(bind(listener, (void *)&at, sizeof at));
    OK(getsockname(listener, (void *)&at, &(socklen_t){sizeof at}));
    OK(listen(listener, 1));
    OK(connect(client, (void *)&at, sizeof at));
    int server = OK(accept(listener, NULL, NULL));
    char text[8];
    OK(write(server, "ab", 2));
    OK(setsockopt(server, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)));
    OK(close(server));
    CHECK_EQ(recv(client, text, sizeof text, MSG_WAITALL), 2);
    CHECK_ERR(recv(client, text, sizeof text, 0), ECONNRESET);
}

/* ---- The queue of errors ---- */

CASE(a_datagram_to_a_closed_port_comes_back) {
    /* The port is held, so that nobody else takes it, by a socket that takes only its own datagrams. */
    struct sockaddr_in closed = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}, to;
    int holder = OK(socket(AF_INET, SOCK_DGRAM, 0));
    OK(bind(holder, (void *)&closed, sizeof closed));
    OK(getsockname(holder, (void *)&closed, &(socklen_t){sizeof closed}));
    OK(connect(holder, (void *)&closed, sizeof closed));
    on_cpu(1);
    struct pollfd s = {OK(socket(AF_INET, SOCK_DGRAM, 0)), POLLIN, 0};
    OK(setsockopt(s.fd, IPPROTO_IP, IP_RECVERR, &(int){1}, sizeof(int)));
    OK(sendto(s.fd, "hello", 5, 0, (void *)&closed, sizeof closed));
    CHECK(poll(&s, 1, -1) == 1 && s.revents == POLLERR);
    char data[4] = "", control[256];
    CHECK_ERR(recv(s.fd, data, 1, MSG_DONTWAIT), ECONNREFUSED);
    CHECK(poll(&s, 1, 0) == 1 && s.revents == POLLERR);

    struct msghdr m = {&to, sizeof to, &(struct iovec){data, 3}, 1, control, sizeof control, 0};
    CHECK_EQ(recvmsg(s.fd, &m, MSG_ERRQUEUE), 3);
    CHECK_STR(data, "hel");
    CHECK_EQ(m.msg_flags, MSG_ERRQUEUE | MSG_TRUNC);
    CHECK(!memcmp(&to, &closed, sizeof to));
    struct cmsghdr *c = CMSG_FIRSTHDR(&m);
    CHECK(c && c->cmsg_level == IPPROTO_IP && c->cmsg_type == IP_RECVERR);
    struct sock_extended_err *e = (void *)CMSG_DATA(c);
    CHECK(e->ee_errno == ECONNREFUSED && e->ee_origin == SO_EE_ORIGIN_ICMP && e->ee_type == 3 && e->ee_code == 3);
    CHECK_EQ(((struct sockaddr_in *)SO_EE_OFFENDER(e))->sin_addr.s_addr, closed.sin_addr.s_addr);
    CHECK_ERR(recvmsg(s.fd, &m, MSG_ERRQUEUE), EAGAIN);
    CHECK_EQ(poll(&s, 1, 0), 0);
}

/* ---- Stops ---- */

/* Stops and continues a child until it has ended, since nothing says for sure when its call has begun. */
static void pester(pid_t child) {
    for (int status;;) {
        sleep_ms(20);
        OK(kill(child, SIGSTOP));
        OK(waitpid(child, &status, WUNTRACED));
        if (!WIFSTOPPED(status)) return CHECK_EQ(status, 0);
        OK(kill(child, SIGCONT));
    }
}

CASE(a_stop_ends_the_waits_that_linux_never_restarts) {
    int id = OK(semget(IPC_PRIVATE, 1, 0600)), epoll = OK(epoll_create1(0));
    sigset_t set = block(SIGUSR1);
    pester(CHILD(1, CHECK_ERR(epoll_wait(epoll, &(struct epoll_event){0}, 1, -1), EINTR)));
    pester(CHILD(2, CHECK_ERR(sigtimedwait(&set, NULL, &(struct timespec){1000, 0}), EINTR)));
    pester(CHILD(3, CHECK_ERR(semop(id, &(struct sembuf){0, -1, 0}, 1), EINTR)));
    OK(semctl(id, 0, IPC_RMID));
    pester(CHILD(1, CHECK_EQ(poll(NULL, 0, 200), 0); OK(nanosleep(&(struct timespec){0, 200000000}, NULL))));
}

/* ---- Clone children ---- */

#define CLONED(flags, ...) ({ \
    pid_t cloned_ = OK(syscall(SYS_clone, flags, 0, 0, 0, 0)); \
    if (cloned_ == 0) { on_cpu(1); __VA_ARGS__; _exit(0); } \
    cloned_; })

CASE(wait_tells_clone_children_from_others) {
    block(SIGUSR1);
    pid_t pid = CLONED(0);
    CHECK_ERR(wait(NULL), ECHILD);
    CHECK_EQ(waitpid(-1, NULL, __WCLONE), pid);
    pid = CLONED(SIGUSR1);
    CHECK_ERR(waitid(P_PID, pid, NULL, WEXITED), ECHILD);
    CHECK_EQ(waitpid(0, NULL, __WALL), pid);
    pid = CLONED(SIGCHLD);
    CHECK_ERR(waitpid(-1, NULL, __WCLONE), ECHILD);
    CHECK_EQ(waitpid(pid, NULL, __WCLONE | __WALL), pid);

    signal(SIGCHLD, SIG_IGN);
    pid = CLONED(0);
    CHECK_EQ(waitpid(pid, NULL, __WCLONE), pid);
}

HELPER(says_so_and_waits) {
    OK(write(atoi(argv[1]), "x", 1));
    return pause();
}

CASE(exec_makes_an_ordinary_child_of_a_clone_child) {
    int ready[2];
    OK(pipe(ready));
    pid_t pid = CLONED(0, OK(dup2(ready[1], 50)); exec_helper("says_so_and_waits", "50"));
    OK(read(ready[0], &(char){0}, 1));
    CHECK_ERR(waitpid(pid, NULL, __WCLONE | WNOHANG), ECHILD);
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

CASE(a_clone_childs_sibling_is_one_too) {
    pid_t first = CLONED(0, CLONED(CLONE_PARENT | SIGCHLD));
    CHECK_EQ(waitpid(first, NULL, __WCLONE), first);
    CHECK_ERR(wait(NULL), ECHILD);
    OK(waitpid(-1, NULL, __WCLONE));
}

static void *wait_for_own(void *pid) {
    on_cpu(2);
    CHECK_ERR(waitpid(-1, NULL, __WNOTHREAD), ECHILD);
    CHECK_EQ(wait(NULL), (long)pid);
    return NULL;
}

CASE(a_thread_can_wait_for_its_own_children_alone) {
    join_thread(start_thread(wait_for_own, CHILD(1)));
    pid_t pid = CHILD(1);
    CHECK_EQ(waitpid(-1, NULL, __WNOTHREAD), pid);
}

/* ---- Uptime ---- */

CASE(no_program_starts_in_the_first_second) { CHECK(atol(contents("/proc/uptime")) > 0); }
