/* Unix sockets, and TCP and UDP on loopback, with the two ends on different CPUs. */
#include "check.h"

#include "../rookery.h"
#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/time.h>
#include <sys/un.h>

static int pair[2];
static char buffer[1 << 20];

struct address {
    union {
        struct sockaddr any;
        struct sockaddr_un un;
        struct sockaddr_in in;
        struct sockaddr_in6 in6;
    };
    socklen_t size;
};

/* named gives a unix address. A leading @ makes it abstract, and private to this test. */
static struct address named(const char *path) {
    struct address a = {.un.sun_family = AF_UNIX};
    a.size = 2 + sprintf(a.un.sun_path, *path == '@' ? "%s%d" : "%s", path, getpid());
    if (*path == '@') a.un.sun_path[0] = 0;
    return a;
}

static struct address loopback(int family, int port) {
    if (family == AF_INET6)
        return (struct address){.in6 = {AF_INET6, port, 0, IN6ADDR_LOOPBACK_INIT, 0}, .size = sizeof(struct sockaddr_in6)};
    return (struct address){.in = {AF_INET, port, {htonl(INADDR_LOOPBACK)}, {0}}, .size = sizeof(struct sockaddr_in)};
}

static struct address name_of(int fd) {
    struct address a = {.size = sizeof a.un};
    OK(getsockname(fd, &a.any, &a.size));
    return a;
}

static int same(struct address a, struct address b) { return a.size == b.size && !memcmp(&a, &b, a.size); }

static int bound(int type, struct address a) {
    int fd = OK(socket(a.any.sa_family, type, 0));
    OK(bind(fd, &a.any, a.size));
    return fd;
}

static int listener(int type, struct address a) {
    int fd = bound(type, a);
    OK(listen(fd, 8));
    return fd;
}

static int dial(int type, struct address a) {
    int fd = OK(socket(a.any.sa_family, type, 0));
    return connect(fd, &a.any, a.size) ? -1 : fd;
}

static int option(int fd, int level, int name) {
    int value;
    OK(getsockopt(fd, level, name, &value, &(socklen_t){sizeof value}));
    return value;
}

static int await(int fd, int events, int timeout) {
    struct pollfd p = {fd, events, 0};
    OK(poll(&p, 1, timeout));
    return p.revents;
}

static void send_fd(int socket, int fd) {
    union { struct cmsghdr header; char space[CMSG_SPACE(sizeof fd)]; } control = {{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}};
    memcpy(CMSG_DATA(&control.header), &fd, sizeof fd);
    struct msghdr m = {.msg_iov = &(struct iovec){"f", 1}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    CHECK_EQ(sendmsg(socket, &m, 0), 1);
}

static int receive_fd(int socket, int flags) {
    int fd;
    union { struct cmsghdr header; char space[CMSG_SPACE(sizeof fd)]; } control;
    struct msghdr m = {.msg_iov = &(struct iovec){buffer, 9}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    CHECK_EQ(recvmsg(socket, &m, flags), 1);
    CHECK(m.msg_controllen == sizeof control && control.header.cmsg_type == SCM_RIGHTS && !(m.msg_flags & MSG_CTRUNC));
    memcpy(&fd, CMSG_DATA(&control.header), sizeof fd);
    return fd;
}

/* A client on one CPU sends a megabyte to a server on a second, through a listener made on a third. */
static void converse(struct address at) {
    int server = listener(SOCK_STREAM, at);
    at = name_of(server);
    pid_t client = CHILD(1, {
        int fd = OK(dial(SOCK_STREAM, at));
        struct address peer = {.size = sizeof peer.un}, own = name_of(fd);
        OK(getpeername(fd, &peer.any, &peer.size));
        CHECK(same(peer, at));
        CHECK_ERR(connect(fd, &at.any, at.size), EISCONN);
        for (int i = 0; i < COUNT(buffer); i++) buffer[i] = i % 251;
        CHECK_EQ(send(fd, buffer, sizeof buffer, 0), sizeof buffer);
        OK(shutdown(fd, SHUT_WR));
        CHECK_EQ(recv(fd, &peer, sizeof peer, MSG_WAITALL), sizeof peer);
        CHECK(same(peer, own));
        CHECK_EQ(read(fd, buffer, 1), 0);
    });
    on_cpu(2);
    struct address from = {.size = sizeof from.un};
    int fd = OK(accept(server, &from.any, &from.size));
    CHECK(same(name_of(fd), at));
    CHECK_EQ(recv(fd, buffer, sizeof buffer, MSG_WAITALL), sizeof buffer);
    for (int i = 0; i < COUNT(buffer); i++) CHECK_EQ((unsigned char)buffer[i], i % 251);
    CHECK_EQ(read(fd, buffer, 1), 0);
    CHECK_EQ(write(fd, &from, sizeof from), sizeof from);
    close(fd);
    EXITS(client, 0);
    close(server);
    CHECK_ERR(dial(SOCK_STREAM, at), ECONNREFUSED);
}

CASE(stream_by_path) { converse(named("socket")); }
CASE(stream_by_abstract_name) { converse(named("@rookery")); }
CASE(tcp) { converse(loopback(AF_INET, 0)); }

CASE(tcp6) {
    struct address a = loopback(AF_INET6, 0);
    if (bind(socket(AF_INET6, SOCK_STREAM, 0), &a.any, a.size) == 0) converse(a); /* some hosts have no IPv6 */
}

CASE(names_are_taken_once) {
    struct address all[] = {named("socket"), named("@taken"), loopback(AF_INET, 0)};
    struct stat st;
    for (int i = 0; i < COUNT(all); i++) {
        int first = bound(SOCK_STREAM, all[i]);
        struct address a = name_of(first);
        on_cpu(i + 1);
        int second = OK(socket(a.any.sa_family, SOCK_STREAM, 0));
        CHECK_ERR(bind(second, &a.any, a.size), EADDRINUSE);
        CHECK_ERR(dial(SOCK_STREAM, a), ECONNREFUSED);
        close(first);
        if (i == 0) {
            OK(stat("socket", &st));
            CHECK(S_ISSOCK(st.st_mode));
            CHECK_ERR(open("socket", O_RDWR), ENXIO);
            OK(unlink("socket"));
            CHECK_ERR(dial(SOCK_STREAM, a), ENOENT);
        }
        OK(bind(second, &a.any, a.size));
    }
}

CASE(stream_flags_and_shutdown) {
    int queued;
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    on_cpu(1);
    CHECK_ERR(recv(pair[0], buffer, 9, MSG_DONTWAIT), EAGAIN);
    CHECK_EQ(write(pair[1], "ab", 2) + write(pair[1], "cd", 2), 4);
    CHECK_EQ(recv(pair[0], buffer, 3, MSG_PEEK), 3);
    OK(ioctl(pair[0], FIONREAD, &queued));
    CHECK_EQ(queued, 4);
    OK(shutdown(pair[1], SHUT_WR));
    CHECK_EQ(await(pair[0], POLLIN | POLLOUT | POLLRDHUP, 0), POLLIN | POLLOUT | POLLRDHUP);
    CHECK_ERR(send(pair[1], "x", 1, MSG_NOSIGNAL), EPIPE);
    CHECK_EQ(recv(pair[0], buffer, 9, MSG_WAITALL), 4);
    CHECK_STR(buffer, "abcd");
    CHECK_EQ(write(pair[0], "unread", 6), 6);
    close(pair[1]);
    CHECK(await(pair[0], 0, 0) & POLLHUP);
    CHECK_ERR(read(pair[0], buffer, 1), ECONNRESET);
    CHECK_EQ(read(pair[0], buffer, 1), 0);
    DIES(CHILD(2, OK(write(pair[0], "x", 1))), SIGPIPE);
}

CASE(messages_keep_their_bounds) {
    int types[] = {SOCK_DGRAM, SOCK_SEQPACKET};
    for (int i = 0; i < 2; i++) {
        OK(socketpair(AF_UNIX, types[i], 0, pair));
        EXITS(CHILD(1, CHECK_EQ(write(pair[1], "one", 3) + send(pair[1], "", 0, 0) + write(pair[1], buffer, 100000), 100003)), 0);
        struct msghdr m = {.msg_iov = &(struct iovec){buffer, 2}, .msg_iovlen = 1};
        CHECK_EQ(recvmsg(pair[0], &m, 0), 2);
        CHECK_EQ(m.msg_flags, MSG_TRUNC);
        CHECK_EQ(read(pair[0], buffer, 9), 0);
        CHECK_EQ(recv(pair[0], buffer, 1, MSG_PEEK | MSG_TRUNC), 100000);
        CHECK_EQ(read(pair[0], buffer, sizeof buffer), 100000);
        CHECK_ERR(send(pair[0], buffer, sizeof buffer, 0), EMSGSIZE);
    }
}

static void exchange_datagrams(struct address server_at, struct address client_at) {
    int server = bound(SOCK_DGRAM, server_at);
    server_at = name_of(server);
    pid_t client = CHILD(1, {
        int fd = bound(SOCK_DGRAM, client_at);
        struct address own = name_of(fd);
        CHECK_EQ(sendto(fd, &own, sizeof own, 0, &server_at.any, server_at.size), sizeof own);
        OK(connect(fd, &server_at.any, server_at.size));
        CHECK_EQ(read(fd, buffer, 9), 4);
        CHECK_EQ(write(fd, "bye", 3), 3);
    });
    struct address from = {.size = sizeof from.un}, claimed;
    CHECK_EQ(recvfrom(server, &claimed, sizeof claimed, 0, &from.any, &from.size), sizeof claimed);
    CHECK(same(from, claimed));
    CHECK_EQ(sendto(server, "pong", 4, 0, &from.any, from.size), 4);
    CHECK_EQ(read(server, buffer, 9), 3);
    EXITS(client, 0);
}

CASE(unix_datagrams) { exchange_datagrams(named("server"), named("@client")); }
CASE(udp) { exchange_datagrams(loopback(AF_INET, 0), loopback(AF_INET, 0)); }

CASE(udp_to_nobody) {
    int gone = bound(SOCK_DGRAM, loopback(AF_INET, 0));
    int fd = OK(dial(SOCK_DGRAM, name_of(gone)));
    close(gone);
    CHECK_EQ(write(fd, "x", 1), 1);
    CHECK_ERR(read(fd, buffer, 1), ECONNREFUSED);
}

CASE(tcp_without_blocking) {
    int server = listener(SOCK_STREAM | SOCK_NONBLOCK, loopback(AF_INET, 0));
    struct address at = name_of(server);
    CHECK_ERR(accept(server, NULL, NULL), EAGAIN);
    on_cpu(1);
    int client = OK(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    CHECK_ERR(read(client, buffer, 1), ENOTCONN);
    CHECK_ERR(connect(client, &at.any, at.size), EINPROGRESS);
    CHECK_EQ(await(client, POLLOUT, -1), POLLOUT);
    CHECK_EQ(option(client, SOL_SOCKET, SO_ERROR), 0);
    CHECK_EQ(await(server, POLLIN, -1), POLLIN);
    int fd = OK(accept4(server, NULL, NULL, SOCK_CLOEXEC));
    long sent = 0, received = 0;
    for (long n; (n = write(client, buffer, sizeof buffer)) > 0;) sent += n;
    CHECK_EQ(errno, EAGAIN);
    while (received < sent) received += OK(read(fd, buffer, sizeof buffer));
    CHECK_EQ(await(client, POLLOUT, -1), POLLOUT);
    CHECK_EQ(write(client, "unread", 6), 6);
    await(fd, POLLIN, -1);
    close(fd);
    await(client, POLLIN, -1);
    CHECK_ERR(read(client, buffer, 1), ECONNRESET);
    CHECK_ERR(send(client, "x", 1, MSG_NOSIGNAL), EPIPE);
}

CASE(options_and_timeouts) {
    struct ucred peer;
    int server = listener(SOCK_SEQPACKET, named("socket"));
    struct timeval limit = {0, 20000};
    OK(setsockopt(server, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit));
    CHECK_ERR(accept(server, NULL, NULL), EAGAIN);
    CHECK_ERR(dial(SOCK_STREAM, named("socket")), EPROTOTYPE);
    pid_t client = CHILD(1, OK(dial(SOCK_SEQPACKET, named("socket"))));
    EXITS(client, 0);
    int fd = OK(accept(server, NULL, NULL));
    OK(getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}));
    CHECK_EQ(peer.pid, client);
    CHECK_EQ(option(fd, SOL_SOCKET, SO_TYPE), SOCK_SEQPACKET);
    CHECK_EQ(option(server, SOL_SOCKET, SO_ACCEPTCONN), 1);
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    OK(setsockopt(pair[0], SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit));
    CHECK_ERR(read(pair[0], buffer, 1), EAGAIN);
    fd = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int)));
    CHECK_EQ(option(fd, IPPROTO_TCP, TCP_NODELAY), 1);
    CHECK_ERR(setsockopt(fd, SOL_SOCKET, 9999, &(int){1}, sizeof(int)), ENOPROTOOPT);
    CHECK_ERR(listen(OK(open(".", O_RDONLY)), 1), ENOTSOCK);
}

CASE(loopback_is_listed) {
    struct ifaddrs *a;
    OK(getifaddrs(&a));
    while (a && !(a->ifa_addr && a->ifa_addr->sa_family == AF_INET && !strcmp(a->ifa_name, "lo"))) a = a->ifa_next;
    CHECK(a && ((struct sockaddr_in *)a->ifa_addr)->sin_addr.s_addr == htonl(INADDR_LOOPBACK));
    CHECK_STR(if_indextoname(if_nametoindex("lo"), buffer), "lo");
    CHECK_EQ(if_nametoindex("none"), 0);
}

CASE(splice_between_streams_loses_nothing) {
    int ends[2];
    long sent = 0, received = 0;
    OK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair));
    on_cpu(1);
    OK(pipe2(ends, O_NONBLOCK));
    on_cpu(2);
    do sent += OK(write(ends[1], buffer, 4096)); while (splice(ends[0], NULL, pair[1], NULL, 4096, 0) > 0);
    CHECK_EQ(errno, EAGAIN);
    do {
        for (long n; (n = read(ends[0], buffer, sizeof buffer)) > 0;) received += n;
    } while (splice(pair[0], NULL, ends[1], NULL, sizeof buffer, SPLICE_F_NONBLOCK) > 0);
    CHECK_EQ(received, sent);
}

/* The destination's reader goes away while the splice waits for its source. */
static void splice_to_nobody(int from[2]) {
    int to[2];
    signal(SIGPIPE, SIG_IGN);
    on_cpu(1);
    OK(pipe(to));
    pid_t splicer = CHILD(2, close(to[0]); CHECK_ERR(splice(from[0], NULL, to[1], NULL, 3, 0), EPIPE));
    sleep_ms(200);
    close(to[0]);
    CHECK_EQ(write(from[1], "abcde", 5), 5);
    EXITS(splicer, 0);
    CHECK(read(from[0], buffer, 9) == 5 && !memcmp(buffer, "abcde", 5));
}

CASE(a_failed_splice_leaves_its_bytes_in_a_pipe) {
    OK(pipe(pair));
    splice_to_nobody(pair);
}

/* On Linux this splice keeps the pipe locked, so the close never returns. */
CHIP_CASE(a_failed_splice_leaves_its_bytes_in_a_socket) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    splice_to_nobody(pair);
}

/* The reader comes while the first three bytes are on their way to a destination that will refuse them. */
CHIP_CASE(no_reader_overtakes_a_splice_that_fails) {
    int to[2];
    signal(SIGPIPE, SIG_IGN);
    on_cpu(1);
    OK(pipe(to));
    on_cpu(0);
    OK(pipe(pair));
    pid_t splicer = CHILD(2, close(to[0]); close(pair[1]); CHECK(splice(pair[0], NULL, to[1], NULL, 3, 0) <= 0));
    sleep_ms(100);
    close(to[0]);
    CHECK_EQ(write(pair[1], "abcde", 5), 5);
    close(pair[1]);
    CHECK(read(pair[0], buffer, 9) == 5 && !memcmp(buffer, "abcde", 5));
    EXITS(splicer, 0);
}

CASE(a_splice_to_a_full_device_leaves_its_bytes) {
    int ends[2], full = OK(open("/dev/full", O_WRONLY));
    OK(pipe2(ends, O_NONBLOCK));
    CHECK_EQ(write(ends[1], "abcde", 5), 5);
    CHECK_EQ(splice(ends[0], NULL, full, NULL, 3, 0), -1);
    CHECK(read(ends[0], buffer, 9) == 5 && !memcmp(buffer, "abcde", 5));
}

/* For a job's stdin, which no case has. It prints what is left after a splice that failed. */
HELPER(splice_stdin_in_vain) {
    CHECK_ERR(splice(0, NULL, OK(open("/dev/full", O_WRONLY)), NULL, 3, 0), ENOSPC);
    return write(1, buffer, OK(read(0, buffer, 9))) < 0;
}

/* Not every host allows this. */
CHIP_CASE(a_socket_can_listen_after_its_connect_has_failed) {
    struct address nobody = name_of(bound(SOCK_STREAM, loopback(AF_INET, 0))), any = loopback(AF_INET, 0);
    for (int binds = 0; binds < 2; binds++) {
        on_cpu(1);
        int fd = OK(socket(AF_INET, SOCK_STREAM, 0));
        CHECK_ERR(connect(fd, &nobody.any, nobody.size), ECONNREFUSED);
        if (binds) OK(bind(fd, &any.any, any.size));
        OK(listen(fd, 1));
        on_cpu(2);
        CHECK_EQ(write(OK(dial(SOCK_STREAM, loopback(AF_INET, name_of(fd).in.sin_port))), "x", 1), 1);
        CHECK_EQ(read(OK(accept(fd, NULL, NULL)), buffer, 9), 1);
    }
}

CASE(descriptors_travel) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    EXITS(CHILD(1, {
        int ends[2];
        OK(pipe(ends));
        CHECK_EQ(write(ends[1], "hello", 5), 5);
        send_fd(pair[1], ends[0]);
        int file = OK(open("file", O_CREAT | O_RDWR, 0600));
        CHECK_EQ(write(file, "abc", 3), 3);
        send_fd(pair[1], file);
    }), 0);
    on_cpu(2);
    int end = receive_fd(pair[0], MSG_CMSG_CLOEXEC), file = receive_fd(pair[0], 0);
    CHECK_EQ(fcntl(end, F_GETFD), FD_CLOEXEC);
    CHECK_EQ(read(end, buffer, 9), 5);
    CHECK_EQ(read(end, buffer, 9), 0);
    CHECK_EQ(lseek(file, 0, SEEK_CUR), 3);
}

CASE(descriptors_that_nobody_takes_are_closed) {
    for (int by_close = 0; by_close < 2; by_close++) {
        int ends[2];
        OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
        on_cpu(1 + by_close);
        OK(pipe(ends));
        send_fd(pair[1], ends[1]);
        close(ends[1]);
        CHECK_EQ(await(ends[0], POLLIN, 0), 0);
        OK(by_close ? close(pair[0]) : read(pair[0], buffer, 1));
        CHECK_EQ(read(ends[0], buffer, 1), 0);
    }
}

CHIP_CASE(revoke_reaches_a_queued_descriptor) {
    int root = OK(open("file", O_CREAT | O_RDWR, 0600));
    on_cpu(1);
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, pair));
    on_cpu(2);
    int child = OK(cap_derive(root, CAP_READ));
    send_fd(pair[1], child);
    close(child);
    OK(cap_revoke(root));
    on_cpu(3);
    CHECK_ERR(read(receive_fd(pair[0], 0), buffer, 1), EKEYREVOKED);
}

CHIP_CASE(revoke_wakes_a_blocked_receiver) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    int child = OK(cap_derive(pair[0], CAP_READ));
    CHECK_ERR(send(child, "x", 1, 0), EBADF);
    pid_t receiver = CHILD(1, CHECK_ERR(recv(child, buffer, 1, 0), EKEYREVOKED));
    sleep_ms(30);
    OK(cap_revoke(pair[0]));
    CHECK_EQ(write(pair[1], "x", 1), 1);
    EXITS(receiver, 0);
    CHECK_EQ(read(pair[0], buffer, 1), 1);
}

static void *accept_with_a_full_table(void *server) {
    on_cpu(1);
    CHECK_ERR(accept((long)server, NULL, NULL), EMFILE);
    return NULL;
}

CASE(accept_with_no_descriptor_leaves_the_connection) {
    on_cpu(0);
    int server = listener(SOCK_STREAM | SOCK_NONBLOCK, named("full")), client = OK(dial(SOCK_STREAM, named("full"))), last = -1;
    CHECK_EQ(write(client, "x", 1), 1);
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){32, 32}));
    for (int fd; (fd = dup(client)) >= 0;) last = fd;
    CHECK_ERR(accept(99, NULL, NULL), EBADF);
    CHECK_ERR(accept(server, NULL, NULL), EMFILE);
    join_thread(start_thread(accept_with_a_full_table, server));
    OK(close(last));
    CHECK_EQ(accept(server, NULL, NULL), last);
    CHECK_EQ(read(last, buffer, 9), 1);
}

static void *accept_or_find_no_descriptor(void *server) {
    on_cpu(1);
    long fd = accept4((long)server, NULL, NULL, SOCK_NONBLOCK);
    CHECK(fd >= 0 || errno == EMFILE);
    return (void *)fd;
}

/* Whether the waiter has set its descriptor aside in time or not, the connection must not be lost. */
CASE(accept_keeps_the_connection_if_the_table_fills_meanwhile) {
    on_cpu(2);
    int server = listener(SOCK_STREAM, named("fills")), go[2];
    on_cpu(0);
    OK(pipe(go));
    pid_t clients = CHILD(3, {
        CHECK_EQ(read(go[0], buffer, 1), 1);
        CHECK_EQ(write(OK(dial(SOCK_STREAM, named("fills"))), "1", 1), 1);
        CHECK_EQ(write(OK(dial(SOCK_STREAM, named("fills"))), "2", 1), 1);
    });
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){32, 32}));
    int last = OK(dup(go[0]));
    pthread_t waiter = start_thread(accept_or_find_no_descriptor, server);
    sleep_ms(100);
    while (dup(go[0]) >= 0) continue;
    CHECK_EQ(write(go[1], "x", 1), 1);
    EXITS(clients, 0);
    int fd = join_thread(waiter);
    if (fd < 0) {
        OK(close(last));
        fd = OK(accept(server, NULL, NULL));
        CHECK_EQ(OK(fcntl(fd, F_GETFL)) & O_NONBLOCK, 0);
    }
    CHECK_EQ(read(fd, buffer, 9), 1);
    CHECK_EQ(buffer[0], '1');
    OK(close(fd));
    CHECK_EQ(read(OK(accept(server, NULL, NULL)), buffer, 9), 1);
    CHECK_EQ(buffer[0], '2');
}

CASE(accept_sets_its_descriptor_aside_while_it_waits) {
    on_cpu(2);
    int server = listener(SOCK_STREAM, named("aside")), client = OK(socket(AF_UNIX, SOCK_STREAM, 0));
    on_cpu(0);
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){32, 32}));
    int lowest = OK(dup(server));
    OK(close(lowest));
    pthread_t waiter = start_thread(accept_or_find_no_descriptor, server);
    /* Looking takes the lowest descriptor too, so the waiter may get the next instead. */
    int aside = -1;
    for (int tries = 0; aside < 0; tries++) {
        CHECK(tries < 2000);
        sleep_ms(5);
        for (int fd = lowest; fd <= lowest + 1; fd++) {
            int given = OK(fcntl(server, F_DUPFD, fd));
            OK(close(given));
            if (given != fd) aside = fd;
        }
    }
    CHECK_ERR(dup2(server, aside), EBUSY);
    CHECK_ERR(close(aside), EBADF);
    EXITS(CHILD(3, CHECK_EQ(dup2(server, aside), aside)), 0);
    while (dup(server) >= 0) continue;
    struct address a = named("aside");
    OK(connect(client, &a.any, a.size));
    CHECK_EQ(join_thread(waiter), aside);
}

CASE(a_failed_accept_frees_its_descriptor) {
    int server = listener(SOCK_STREAM | SOCK_NONBLOCK, named("idle"));
    CHECK_ERR(accept(server, NULL, NULL), EAGAIN);
    CHECK_EQ(dup(server), server + 1);
}

CASE(udp_gathers_what_is_sent_with_msg_more) {
    int receiver = bound(SOCK_DGRAM, loopback(AF_INET, 0));
    struct address to = name_of(receiver);
    on_cpu(1);
    int sender = OK(socket(AF_INET, SOCK_DGRAM, 0));
    CHECK_EQ(sendto(sender, "ab", 2, MSG_MORE, &to.any, to.size), 2);
    CHECK_EQ(send(sender, "c", 1, MSG_MORE), 1);
    CHECK_ERR(recv(receiver, buffer, 9, MSG_DONTWAIT), EAGAIN);
    CHECK_EQ(write(sender, "d", 1), 1);
    CHECK_EQ(recv(receiver, buffer, 9, 0), 4);
    CHECK_STR(buffer, "abcd");
    CHECK_EQ(sendto(sender, buffer, 40000, MSG_MORE, &to.any, to.size), 40000);
    CHECK_ERR(send(sender, buffer, 40000, 0), EMSGSIZE);
    CHECK_EQ(sendto(sender, "e", 1, 0, &to.any, to.size), 1);
    CHECK_EQ(recv(receiver, buffer, 9, 0), 1);
    CHECK_EQ(sendto(sender, "f", 1, MSG_MORE, &to.any, to.size), 1);
}

CASE(tcp_holds_back_what_is_corked) {
    int server = listener(SOCK_STREAM, loopback(AF_INET, 0));
    on_cpu(1);
    int sender = OK(dial(SOCK_STREAM, name_of(server))), receiver = OK(accept(server, NULL, NULL));
    int64_t began = now_ns();
    CHECK_EQ(send(sender, "a", 1, MSG_MORE), 1);
    CHECK_EQ(read(receiver, buffer, 9), 1);
    CHECK(now_ns() - began >= 150000000);
    CHECK(send(sender, "b", 1, MSG_MORE) == 1 && send(sender, "c", 1, 0) == 1);
    CHECK_EQ(recv(receiver, buffer, 2, MSG_WAITALL), 2);
    CHECK_STR(buffer, "bc");
    OK(setsockopt(sender, IPPROTO_TCP, TCP_CORK, &(int){1}, sizeof(int)));
    CHECK_EQ(write(sender, "de", 2), 2);
    OK(close(sender));
    CHECK_EQ(recv(receiver, buffer, 9, MSG_WAITALL), 2);
    CHECK_STR(buffer, "de");
}

CASE(a_bad_buffer_is_found_only_when_there_is_data) {
    char *bad = private_memory(2 * PAGE) + PAGE;
    OK(mprotect(bad, PAGE, PROT_NONE));
    for (int type = SOCK_STREAM; type <= SOCK_DGRAM; type++) {
        OK(socketpair(AF_UNIX, type, 0, pair));
        on_cpu(type);
        CHECK_ERR(recv(pair[0], bad, 1, MSG_DONTWAIT), EAGAIN);
        pid_t writer = CHILD(3, for (int i = 0; i < 3; i++) {
            sleep_ms(10);
            CHECK_EQ(write(pair[1], "xy", 2), 2);
        });
        CHECK_ERR(read(pair[0], bad, 1), EFAULT);
        CHECK_ERR(recv(pair[0], bad, 1, 0), EFAULT);
        if (type == SOCK_DGRAM) CHECK_ERR(recv(pair[0], bad - 1, 2, 0), EFAULT);
        EXITS(writer, 0);
        /* A stream has kept its bytes, and the datagrams are lost. */
        CHECK_EQ(recv(pair[0], buffer, 9, MSG_DONTWAIT), type == SOCK_STREAM ? 6 : -1);
        OK(shutdown(pair[0], SHUT_RD));
        CHECK_EQ(read(pair[0], bad, 1), 0);
    }
}

CASE(a_datagram_socket_is_writable_while_its_peer_has_room) {
    int receiver = bound(SOCK_DGRAM, named("slow"));
    on_cpu(1);
    int sender = OK(dial(SOCK_DGRAM | SOCK_NONBLOCK, named("slow")));
    on_cpu(2);
    CHECK_EQ(await(sender, POLLOUT, 0), POLLOUT);
    while (send(sender, buffer, 8000, 0) > 0) continue;
    CHECK_EQ(await(sender, POLLIN | POLLOUT, 5), 0);
    pid_t reader = CHILD(3, sleep_ms(20); while (recv(receiver, buffer, 1, MSG_DONTWAIT) > 0) continue);
    CHECK_EQ(await(sender, POLLIN | POLLOUT, -1), POLLOUT);
    CHECK_EQ(send(sender, buffer, 1, 0), 1);
    EXITS(reader, 0);
}

CASE(peeking_shows_descriptors) {
    int ends[2];
    OK(pipe2(ends, O_NONBLOCK));
    on_cpu(1);
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    send_fd(pair[0], ends[1]);
    OK(close(ends[1]));
    on_cpu(2);
    int peeked = receive_fd(pair[1], MSG_PEEK);
    OK(close(receive_fd(pair[1], 0)));
    CHECK_ERR(read(ends[0], buffer, 1), EAGAIN);
    OK(close(peeked));
    CHECK_EQ(read(ends[0], buffer, 1), 0);
}

CASE(a_short_peek_shows_the_descriptors_of_a_later_message) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    CHECK_EQ(write(pair[0], "abcd", 4), 4);
    send_fd(pair[0], OK(open("/dev/null", O_RDONLY)));
    union { struct cmsghdr header; char space[CMSG_SPACE(sizeof(int))]; } control;
    struct msghdr m = {.msg_iov = &(struct iovec){buffer, 2}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    CHECK_EQ(recvmsg(pair[1], &m, MSG_PEEK), 2);
    CHECK_EQ(m.msg_controllen, sizeof control);
    CHECK_EQ(recvmsg(pair[1], &m, 0), 2);
    CHECK_EQ(m.msg_controllen, 0);
}

CASE(recvmmsg_stops_after_its_timeout) {
    struct iovec into = {buffer, 9};
    struct mmsghdr messages[2] = {{.msg_hdr = {.msg_iov = &into, .msg_iovlen = 1}}, {.msg_hdr = {.msg_iov = &into, .msg_iovlen = 1}}};
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, pair));
    for (int i = 0; i < 3; i++) CHECK_EQ(write(pair[1], "x", 1), 1);
    CHECK_ERR(recvmmsg(pair[0], messages, 2, 0, &(struct timespec){0, -1}), EINVAL);
    CHECK_EQ(recvmmsg(pair[0], messages, 2, 0, &(struct timespec){0, 0}), 1);
    CHECK_EQ(recvmmsg(pair[0], messages, 2, 0, &(struct timespec){1000, 0}), 2);
}

CASE(listeners_that_share_a_port_share_the_connections) {
    struct address at = loopback(AF_INET, 0);
    int servers[3], taken[2] = {0, 0};
    for (int i = 0; i < COUNT(servers); i++) {
        on_cpu(i);
        servers[i] = OK(socket(AF_INET, SOCK_STREAM, 0));
        OK(setsockopt(servers[i], SOL_SOCKET, SO_REUSEPORT, &(int){1}, sizeof(int)));
        OK(bind(servers[i], &at.any, at.size));
        at = name_of(servers[i]);
    }
    OK(listen(servers[0], 8) | listen(servers[1], 8)); /* and the last takes none */
    for (int i = 0; !taken[0] || !taken[1]; i++) {
        CHECK(i < 40);
        int client = OK(dial(SOCK_STREAM, at));
        struct pollfd ready[] = {{servers[0], POLLIN, 0}, {servers[1], POLLIN, 0}};
        CHECK_EQ(poll(ready, 2, -1), 1);
        int which = ready[1].revents != 0;
        OK(close(OK(accept(servers[which], NULL, NULL))) | close(client));
        taken[which]++;
    }
}

/* ring makes pairs on three CPUs, and leaves each one's reading end in the inbox of the next. The first also holds a pipe open. */
static int ring(int pairs[3][2]) {
    int ends[2];
    OK(pipe2(ends, O_NONBLOCK));
    for (int i = 0; i < 3; i++) {
        on_cpu(i);
        OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pairs[i]));
    }
    for (int i = 0; i < 3; i++) send_fd(pairs[(i + 1) % 3][1], pairs[i][0]);
    send_fd(pairs[0][1], ends[1]);
    for (int i = 0; i < 3; i++) OK(close(pairs[i][1]) | (i ? close(pairs[i][0]) : close(ends[1])));
    return ends[0];
}

CASE(sockets_that_only_hold_each_other_are_closed) {
    int pairs[3][2], held_open = ring(pairs);
    OK(close(pairs[0][0]));
    /* Linux looks when a unix socket is closed. */
    for (int tries = 0; await(held_open, POLLIN, 50) != POLLHUP; tries++) {
        CHECK(tries < 200);
        OK(close(OK(socket(AF_UNIX, SOCK_STREAM, 0))));
    }
}

CASE(sockets_that_can_still_be_reached_keep_their_descriptors) {
    int pairs[3][2], held_open = ring(pairs), fd = pairs[0][0];
    /* The one descriptor goes round the ring, by peeking, while collections come and go. */
    for (int i = 0; i < 30; i++) {
        int next = receive_fd(fd, MSG_PEEK | MSG_DONTWAIT);
        OK(close(fd));
        on_cpu(i);
        sleep_ms(10);
        fd = next;
    }
    CHECK_EQ(await(held_open, POLLIN, 0), 0);
    for (int i = 0; i < 3; i++) fd = receive_fd(fd, MSG_DONTWAIT);
}

static int dial_without_waiting(struct address a) {
    int fd = OK(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    CHECK_ERR(connect(fd, &a.any, a.size), EINPROGRESS);
    return fd;
}

CASE(a_tcp_client_past_the_backlog_goes_on_trying) {
    int server = bound(SOCK_STREAM, loopback(AF_INET, 0));
    OK(listen(server, 1));
    struct address a = name_of(server), peer = {.size = sizeof peer.in};
    on_cpu(1);
    OK(dial(SOCK_STREAM, a)), OK(dial(SOCK_STREAM, a));
    sleep_ms(20);
    int late = dial_without_waiting(a);
    CHECK_EQ(await(late, POLLIN | POLLOUT, 20), 0);
    CHECK_ERR(connect(late, &a.any, a.size), EALREADY);
    CHECK_ERR(write(late, "x", 1), EAGAIN);
    CHECK_ERR(read(late, buffer, 1), EAGAIN);
    CHECK_ERR(getpeername(late, &peer.any, &peer.size), ENOTCONN);
    OK(close(dial_without_waiting(a)));
    OK(accept(server, NULL, NULL));
    CHECK_EQ(await(late, POLLOUT, -1), POLLOUT);
    OK(connect(late, &a.any, a.size));
    CHECK_ERR(connect(late, &a.any, a.size), EISCONN);
    sleep_ms(20);
    int refused = dial_without_waiting(a);
    OK(close(server));
    CHECK(await(refused, POLLOUT, -1) & POLLERR);
    CHECK_EQ(option(refused, SOL_SOCKET, SO_ERROR), ECONNREFUSED);
}

CASE(a_splice_takes_only_what_fits) {
    int from[2], to[2], queued;
    OK(pipe(from));
    on_cpu(1);
    OK(pipe(to));
    OK(fcntl(to[1], F_SETPIPE_SZ, 2 * PAGE));
    CHECK_EQ(write(from[1], buffer, 8 * PAGE), 8 * PAGE);
    CHECK_EQ(splice(from[0], NULL, to[1], NULL, 8 * PAGE, 0), 2 * PAGE);
    CHECK_ERR(splice(from[0], NULL, to[1], NULL, 8 * PAGE, SPLICE_F_NONBLOCK), EAGAIN);
    OK(ioctl(from[0], FIONREAD, &queued));
    CHECK_EQ(queued, 6 * PAGE);
}

static void carries_its_header(int family, int level, int hops, int want_hops, int hops_message, int class, int want_class) {
    int receiver = bound(SOCK_DGRAM, loopback(family, 0));
    OK(setsockopt(receiver, level, want_hops, &(int){1}, sizeof(int)));
    OK(setsockopt(receiver, level, want_class, &(int){1}, sizeof(int)));
    on_cpu(1);
    int sender = OK(dial(SOCK_DGRAM, name_of(receiver)));
    CHECK_ERR(setsockopt(sender, level, hops, &(int){256}, sizeof(int)), EINVAL);
    OK(setsockopt(sender, level, hops, &(int){9}, sizeof(int)));
    OK(setsockopt(sender, level, class, &(int){32}, sizeof(int)));
    struct { struct { size_t cmsg_len; int cmsg_level, cmsg_type; } header; int value; } control[2] = {{{CMSG_LEN(sizeof(int)), level, hops_message}, 256}};
    struct msghdr m = {.msg_iov = &(struct iovec){buffer, 1}, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof *control};
    CHECK_ERR(sendmsg(sender, &m, 0), EINVAL);
    control[0].value = 5;
    OK(sendmsg(sender, &m, 0));
    OK(write(sender, "x", 1));
    for (int want = 5; want <= 9; want += 4) {
        m.msg_controllen = sizeof control;
        OK(recvmsg(receiver, &m, 0));
        CHECK(m.msg_controllen == sizeof control && control[0].header.cmsg_level == level);
        CHECK(control[0].header.cmsg_type == hops_message && control[0].value == want);
        CHECK(control[1].header.cmsg_type == class && (uint8_t)control[1].value == 32);
        CHECK_EQ(control[1].header.cmsg_len, CMSG_LEN(family == AF_INET ? 1 : sizeof(int)));
    }
    OK(write(sender, "x", 1));
    m.msg_controllen = CMSG_LEN(3);
    OK(recvmsg(receiver, &m, 0));
    CHECK(m.msg_flags == MSG_CTRUNC && m.msg_controllen == CMSG_LEN(3) && control[0].header.cmsg_len == CMSG_LEN(3));
}

CASE(a_datagram_carries_its_hop_limit_and_class) {
    carries_its_header(AF_INET, IPPROTO_IP, IP_TTL, IP_RECVTTL, IP_TTL, IP_TOS, IP_RECVTOS);
    on_cpu(0);
    carries_its_header(AF_INET6, IPPROTO_IPV6, IPV6_UNICAST_HOPS, IPV6_RECVHOPLIMIT, IPV6_HOPLIMIT, IPV6_TCLASS, IPV6_RECVTCLASS);
}

static volatile sig_atomic_t urgent_signals;
static void count_urgent(int signal) { urgent_signals += signal == SIGURG; }

static void urgent_data(struct address at) {
    int server = listener(SOCK_STREAM, at), out = OK(dial(SOCK_STREAM, name_of(server))), in = OK(accept(server, NULL, NULL)), before = urgent_signals;
    struct msghdr m = {.msg_iov = &(struct iovec){buffer, 9}, .msg_iovlen = 1};
    signal(SIGURG, count_urgent);
    OK(fcntl(in, F_SETOWN, getpid()));
    on_cpu(1);
    CHECK_EQ(send(out, "ab!", 3, MSG_OOB), 3);
    CHECK_EQ(send(out, "cd", 2, 0), 2);
    while (urgent_signals == before) usleep(1000);
    CHECK_EQ(await(in, POLLPRI, -1), POLLPRI);
    CHECK_EQ(sockatmark(in), 0);
    CHECK_EQ(recv(in, buffer, 9, MSG_WAITALL), 2);
    CHECK_EQ(sockatmark(in), 1);
    CHECK_EQ(recv(in, buffer, 1, MSG_OOB | MSG_PEEK), 1);
    CHECK_EQ(recvmsg(in, &m, MSG_OOB), 1);
    CHECK(buffer[0] == '!' && m.msg_flags == MSG_OOB);
    CHECK_ERR(recv(in, buffer, 1, MSG_OOB), EINVAL);
    CHECK_EQ(await(in, POLLPRI, 0), 0);
    CHECK_EQ(recv(in, buffer, 1, MSG_PEEK), 1);
    CHECK_EQ(buffer[0], 'c');
    CHECK_EQ(read(in, buffer, 9), 2);
    CHECK_EQ(sockatmark(in), 0);

    signal(SIGURG, SIG_IGN);
    OK(setsockopt(in, SOL_SOCKET, SO_OOBINLINE, &(int){1}, sizeof(int)));
    CHECK_EQ(send(out, "e?", 2, MSG_OOB), 2);
    CHECK_EQ(await(in, POLLPRI, -1), POLLPRI);
    CHECK_ERR(recv(in, buffer, 1, MSG_OOB), EINVAL);
    CHECK_EQ(read(in, buffer, 9), 1);
    CHECK_EQ(read(in, buffer, 9), 1);
    CHECK_EQ(buffer[0], '?');
    on_cpu(0);
}

CASE(tcp_has_urgent_data) { urgent_data(loopback(AF_INET, 0)); }

/* Linux has this only if it was built with CONFIG_AF_UNIX_OOB. The answers were checked on one that was. */
CHIP_CASE(unix_streams_have_urgent_data) {
    urgent_data(named("@urgent"));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    CHECK_EQ(send(pair[0], "a!", 2, MSG_OOB), 2);
    CHECK_EQ(recv(pair[1], buffer, 1, MSG_OOB), 1);
    CHECK_EQ(send(pair[0], "b", 1, MSG_OOB), 1);
    CHECK_EQ(send(pair[0], "c!", 2, MSG_OOB), 2);
    CHECK_EQ(read(pair[1], buffer, 9), 3);
    CHECK(!memcmp(buffer, "abc", 3));
}

/* tcp_pair connects pair[0] to pair[1], which is accepted on another CPU. */
static void tcp_pair(void) {
    int server = listener(SOCK_STREAM, loopback(AF_INET, 0));
    pair[0] = OK(dial(SOCK_STREAM, name_of(server)));
    on_cpu(1);
    pair[1] = OK(accept(server, NULL, NULL));
    close(server);
}

CASE(shutdown_stops_a_udp_reader) {
    int fd = bound(SOCK_DGRAM, loopback(AF_INET, 0));
    CHECK_ERR(shutdown(fd, SHUT_RD), ENOTCONN);
    CHECK(await(fd, POLLIN, 0) & POLLIN);
    CHECK_EQ(recv(fd, buffer, 1, 0), 0);
    CHECK_ERR(recv(fd, buffer, 1, MSG_DONTWAIT), EAGAIN);
}

CASE(tcp_that_is_shut_both_ways_resets_a_sender) {
    tcp_pair();
    OK(shutdown(pair[1], SHUT_RDWR));
    CHECK_EQ(write(pair[0], "x", 1), 1);
    CHECK(await(pair[0], 0, 20000) & POLLHUP);
    CHECK_EQ(read(pair[0], buffer, 1), 0);
    CHECK_ERR(send(pair[0], "x", 1, MSG_NOSIGNAL), EPIPE);
    CHECK_ERR(getpeername(pair[0], (struct sockaddr *)buffer, &(socklen_t){99}), ENOTCONN);
    CHECK_ERR(shutdown(pair[0], SHUT_WR), ENOTCONN);
}

CASE(a_connection_that_nobody_accepts_is_reset) {
    struct address places[] = {loopback(AF_INET, 0), named("socket")};
    for (int i = 0; i < COUNT(places); i++) {
        int server = listener(SOCK_STREAM, places[i]);
        on_cpu(i + 1);
        int fd = OK(dial(SOCK_STREAM, name_of(server)));
        await(server, POLLIN, -1);
        close(server);
        CHECK_ERR(read(fd, buffer, 1), ECONNRESET);
    }
}

CASE(tcp_peeks_for_all_and_discards) {
    tcp_pair();
    CHECK_EQ(write(pair[0], "abc", 3), 3);
    pid_t writer = CHILD(2, sleep_ms(100); CHECK_EQ(write(pair[0], "def", 3), 3));
    CHECK_EQ(recv(pair[1], buffer, 6, MSG_PEEK | MSG_WAITALL), 6);
    CHECK_EQ(syscall(SYS_recvfrom, pair[1], NULL, 4, MSG_TRUNC | MSG_WAITALL, NULL, NULL), 4);
    CHECK_EQ(read(pair[1], buffer, 9), 2);
    CHECK_EQ(*buffer, 'e');
    EXITS(writer, 0);
}

CASE(only_one_listens_of_those_that_reuse_an_address) {
    struct address at = loopback(AF_INET, 0);
    int fds[3];
    for (int i = 0; i < COUNT(fds); i++) {
        on_cpu(i);
        fds[i] = OK(socket(AF_INET, SOCK_STREAM, 0));
        OK(setsockopt(fds[i], SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)));
    }
    OK(bind(fds[0], &at.any, at.size));
    at = name_of(fds[0]);
    OK(bind(fds[1], &at.any, at.size));
    OK(listen(fds[0], 1));
    CHECK_ERR(listen(fds[1], 1), EADDRINUSE);
    CHECK_ERR(bind(fds[2], &at.any, at.size), EADDRINUSE);
    OK(dial(SOCK_STREAM, at));
    OK(accept(fds[0], NULL, NULL));
}

static const struct sockaddr nobody = {AF_UNSPEC};

CASE(tcp_is_dissolved_and_connects_anew) {
    int server = listener(SOCK_STREAM, loopback(AF_INET, 0));
    struct address at = name_of(server);
    on_cpu(1);
    int fd = OK(dial(SOCK_STREAM, at)), first = OK(accept(server, NULL, NULL));
    CHECK_EQ(write(first, "old", 3), 3);
    await(fd, POLLIN, -1);
    OK(connect(fd, &nobody, sizeof nobody));
    CHECK_ERR(read(first, buffer, 9), ECONNRESET);
    CHECK_ERR(read(fd, buffer, 9), ECONNRESET);
    CHECK_ERR(read(fd, buffer, 9), ENOTCONN);
    OK(connect(fd, &at.any, at.size));
    close(first);
    CHECK_EQ(write(OK(accept(server, NULL, NULL)), "n", 1), 1);
    CHECK_EQ(read(fd, buffer, 9), 1);
    OK(connect(server, &nobody, sizeof nobody));
    CHECK_ERR(accept(server, NULL, NULL), EINVAL);
}

CASE(udp_that_is_dissolved_gives_up_a_port_that_it_did_not_name) {
    int fd = OK(dial(SOCK_DGRAM, name_of(bound(SOCK_DGRAM, loopback(AF_INET, 0)))));
    OK(connect(fd, &nobody, sizeof nobody));
    CHECK_EQ(name_of(fd).in.sin_port, 0);
    struct address any = loopback(AF_INET, 0);
    OK(bind(fd, &any.any, any.size));
}

CASE(a_port_is_reused_once_its_listener_is_shut) {
    int server = bound(SOCK_STREAM, loopback(AF_INET, 0)), heir = OK(socket(AF_INET, SOCK_STREAM, 0)), late = OK(socket(AF_INET, SOCK_STREAM, 0));
    struct address at = name_of(server);
    on_cpu(1);
    for (int i = 0; i < 3; i++) OK(setsockopt((int[]){server, heir, late}[i], SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)));
    OK(bind(heir, &at.any, at.size));
    OK(listen(server, 1));
    CHECK_ERR(listen(heir, 1), EADDRINUSE);
    OK(shutdown(server, SHUT_RDWR));
    OK(bind(late, &at.any, at.size));
    OK(listen(heir, 1));
}

/* How much Linux takes depends on the host's settings. */
CHIP_CASE(tcp_takes_a_large_write_that_nobody_reads) {
    tcp_pair();
    CHECK_EQ(write(pair[0], buffer, sizeof buffer), sizeof buffer);
    CHECK_EQ(recv(pair[1], buffer, sizeof buffer, MSG_WAITALL), sizeof buffer);
    OK(setsockopt(pair[0], SOL_SOCKET, SO_SNDBUF, &(int){200000}, sizeof(int)));
    CHECK_EQ(send(pair[0], buffer, 400000, MSG_DONTWAIT), 400000);
}

/* A write that a reset cuts short returns its count, and leaves the error for the next call. */
CASE(a_reset_outlasts_the_write_that_it_cuts_short) {
    const size_t size = 16 << 20;
    char *much = calloc(size, 1);
    for (int i = 0; i < 2; i++) {
        tcp_pair();
        pid_t closer = CHILD(1, await(pair[1], POLLIN, -1));
        close(pair[1]);
        CHECK((i ? send(pair[0], much, size, 0) : write(pair[0], much, size)) > 0);
        CHECK_ERR(read(pair[0], buffer, 1), ECONNRESET);
        EXITS(closer, 0);
    }
}

/* How much Linux takes depends on its settings. */
CHIP_CASE(many_connections_take_large_writes_that_nobody_reads) {
    enum { MUCH = 1 << 20 };
    char *much = private_memory(MUCH);
    int server = bound(SOCK_STREAM, loopback(AF_INET, 0));
    OK(listen(server, 64));
    for (int i = 0; i < 24; i++) CHECK_EQ(send(OK(dial(SOCK_STREAM, name_of(server))), much, MUCH, MSG_DONTWAIT), MUCH);
}

CASE(writev_of_no_bytes_does_not_reach_the_socket) {
    struct iovec none = {buffer, 0};
    int types[] = {SOCK_DGRAM, SOCK_SEQPACKET, SOCK_STREAM};
    for (int i = 0; i < COUNT(types); i++) {
        OK(socketpair(AF_UNIX, types[i] | SOCK_NONBLOCK, 0, pair));
        CHECK_EQ(writev(pair[0], &none, 1), 0), CHECK_EQ(writev(pair[0], &none, 0), 0);
        CHECK_ERR(read(pair[1], buffer, 1), EAGAIN);
        CHECK_EQ(write(pair[0], buffer, 0), 0);
        CHECK_EQ(read(pair[1], buffer, 1), types[i] == SOCK_STREAM ? -1 : 0);
        close(pair[1]);
        CHECK_EQ(writev(pair[0], &none, 1), 0); /* and no SIGPIPE */
    }
    CHECK_ERR(writev(OK(open(".", O_RDONLY)), &none, 1), EBADF);
}

static void receive_no_bytes(void) {
    struct msghdr message = {.msg_iov = &(struct iovec){buffer, 0}, .msg_iovlen = 1};
    CHECK_ERR(recvmsg(pair[0], &message, MSG_DONTWAIT), EAGAIN);
    CHECK_ERR(recv(pair[0], buffer, 0, MSG_DONTWAIT | MSG_PEEK), EAGAIN);
    CHECK_EQ(read(pair[0], buffer, 0), 0);
    pid_t child = CHILD(1, sleep_ms(20), CHECK_EQ(write(pair[1], "x", 1), 1));
    CHECK_EQ(recvmsg(pair[0], &message, 0), 0);
    CHECK_EQ(recv(pair[0], buffer, 2, MSG_DONTWAIT), 1);
    EXITS(child, 0);
    close(pair[1]);
    CHECK_EQ(recvmsg(pair[0], &message, 0), 0);
}

CASE(a_receive_of_no_bytes_waits_for_some) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    receive_no_bytes();
    tcp_pair();
    receive_no_bytes();
}

static void overlook(int signal) {}

CASE(a_receive_of_no_bytes_from_tcp_succeeds_however_its_wait_ends) {
    tcp_pair();
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = overlook, .sa_flags = SA_RESTART}, NULL));
    OK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL));
    CHECK_EQ(recv(pair[0], buffer, 0, 0), 0);
    OK(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL));
    OK(setsockopt(pair[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 10000}, sizeof(struct timeval)));
    CHECK_EQ(recv(pair[0], buffer, 0, 0), 0);
}

/* As unix_streams_have_urgent_data, this was checked on a Linux that has CONFIG_AF_UNIX_OOB. */
CHIP_CASE(a_receive_of_no_bytes_passes_over_an_urgent_one_of_a_unix_socket) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    CHECK_EQ(send(pair[1], "!", 1, MSG_OOB), 1);
    CHECK_EQ(send(pair[1], "x", 1, 0), 1);
    CHECK_EQ(recv(pair[0], buffer, 0, 0), 0);
    CHECK_ERR(recv(pair[0], buffer, 1, MSG_OOB), EINVAL);
    CHECK_EQ(recv(pair[0], buffer, 2, 0), 1);
}

CASE(options_read_back_as_they_took_effect) {
    const struct { int kind, level, name, given, kept; } options[] = {
        {SOCK_STREAM, SOL_SOCKET, SO_RCVBUF, 1, 2304}, {SOCK_STREAM, SOL_SOCKET, SO_RCVBUF, 2048, 4096},
        {SOCK_STREAM, IPPROTO_IP, IP_TOS, 0x117, 0x14}, {SOCK_DGRAM, IPPROTO_IP, IP_TOS, 0x117, 0x17},
        {SOCK_STREAM, IPPROTO_TCP, TCP_MAXSEG, 7, -EINVAL},
        {SOCK_DGRAM, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, -1, 1}, {SOCK_STREAM, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, 2, -ENOPROTOOPT},
    };
    for (typeof(*options) *o = options; o < options + COUNT(options); o++) {
        int fd = OK(socket(o->level == IPPROTO_IPV6 ? AF_INET6 : AF_INET, o->kind, 0)), kept;
        if (setsockopt(fd, o->level, o->name, &o->given, sizeof kept)) kept = -errno;
        else OK(getsockopt(fd, o->level, o->name, &kept, &(socklen_t){sizeof kept}));
        CHECK_EQ(kept, o->kept);
    }
}
