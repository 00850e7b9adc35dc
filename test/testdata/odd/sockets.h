/* Calls on the sockets of one family and type, which have few names to choose from, and so often meet. */
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stddef.h>
#include <sys/un.h>

static int family, type, first_port;

static union address {
    struct sockaddr_un local;
    struct sockaddr_in v4;
    struct sockaddr_in6 v6;
    struct sockaddr_storage any;
} address;
static socklen_t address_size;

/* A TCP port that has had a connection stays taken for a time. */
static int port, port_of[MOST_FDS], connected_at[3];

static int is_tcp(void) { return family != AF_UNIX && type == SOCK_STREAM; }

/* Without TCP_NODELAY, what has arrived would depend on a timer. */
static int keep_socket(int fd) {
    if (fd >= 0 && is_tcp()) OK(setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int)));
    return keep(fd, SOCKET, family == AF_UNIX ? type == SOCK_STREAM ? "unix stream" : type == SOCK_DGRAM ? "unix datagram" : "unix packet"
                            : family == AF_INET ? is_tcp() ? "tcp" : "udp" : is_tcp() ? "tcp6" : "udp6");
}

/* Once a socket has been used, its name and what a second connection does depend on the release of Linux, and on timers. */
static int fresh(int fd) {
    if (fd >= 0) descriptors[fd].kind |= FRESH, port_of[fd] = -1;
    return fd;
}

static int use(int fd) {
    if (kind_of(fd) & SOCKET) descriptors[fd].kind = SOCKET;
    return fd;
}

static int new_socket(void) { return sometimes_move(), fresh(keep_socket(OK(socket(family, type | SOCK_NONBLOCK, 0)))); }

static void name_address(int n) {
    memset(&address, 0, sizeof address);
    address.any.ss_family = family, address.v4.sin_port = htons(first_port + n);
    if (family == AF_UNIX) address_size = offsetof(struct sockaddr_un, sun_path) + sprintf(address.local.sun_path, "%cs%d", n % 2 ? 0 : '_', n);
    if (family == AF_INET) address.v4.sin_addr.s_addr = htonl(INADDR_LOOPBACK), address_size = sizeof address.v4;
    if (family == AF_INET6) address.v6.sin6_addr = in6addr_loopback, address_size = sizeof address.v6;
}

static void *some_address(void) {
    name_address(port = ONE(0, 0, 1, 1, 2));
    if (odd()) address.any.ss_family = ONE(AF_UNSPEC, 99);
    address_size = OR(address_size, 0, 1, 3, -1, sizeof address + 1);
    return (void *)SOURCE(&address);
}

static void begin_sockets(void) {
    for (int fd = 0; fd < MOST_FDS; fd++)
        if (kind_of(fd) == SOCKET) OK(close(fd)), keep(fd, 0, NULL);
    /* A port rests after a connection, so each story has its own. */
    first_port = 2000 + story % 9000 * 3;
    family = ONE(AF_UNIX, AF_UNIX, AF_INET, AF_INET6);
    type = family == AF_UNIX ? ONE(SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET) : ONE(SOCK_STREAM, SOCK_DGRAM);
    int server = new_socket(), client = new_socket();
    name_address(0);
    OK(bind(server, (void *)&address, address_size));
    if (type != SOCK_DGRAM) OK(listen(server, 50));
    port_of[server] = 0, connected_at[0] = 1;
    CHECK(connect(use(client), (void *)&address, address_size) == 0 || errno == EINPROGRESS);
    if (type != SOCK_DGRAM) keep_socket(OK(accept4(server, NULL, NULL, SOCK_NONBLOCK)));
    new_socket();
    end_line();
}

static union address told;
static socklen_t told_size;

static socklen_t *room_for_address(void) {
    memset(&told, 0, sizeof told);
    told_size = OR(sizeof told, 0, 2, -1);
    return (socklen_t *)SOURCE(&told_size);
}

/* Leaves out the ports and the names that the kernel has chosen. */
static void show_address(long result) {
    if (result < 0) return;
    if (family != AF_UNIX && ntohs(told.v4.sin_port) > first_port + 2) told.v4.sin_port = 0xffff;
    if (family == AF_UNIX && told_size == 8 && told.local.sun_path[0] == 0) memset(told.local.sun_path, 0, 6);
    say(" from %d", told_size), say_bytes(&told, told_size < sizeof told ? told_size : 0);
}

#define SEND_FLAGS OR(SOME(MSG_NOSIGNAL, MSG_DONTWAIT), MSG_EOR, MSG_PEEK, MSG_TRUNC, MSG_CONFIRM, MSG_DONTROUTE)
#define RECEIVE_FLAGS OR(SOME(MSG_PEEK, MSG_TRUNC, MSG_DONTWAIT, MSG_WAITALL), MSG_OOB, MSG_ERRQUEUE, MSG_NOSIGNAL)
#define SOCK fd_but(SOCKET, 0)

#define UNUSED (is_tcp() ? fd_but(FRESH, SOCKET) : SOCK)
/* Releases of Linux differ in whether an empty packet counts as unread at a close. */
#define MESSAGE_SIZE (SIZE ?: type == SOCK_SEQPACKET)
#define SENDER (family == AF_UNIX ? use(fd_but(SOCKET, TERMINAL)) : fd_but(SOCKET, TERMINAL))

/* Releases of Linux differ in what they find wrong first with a unix message that is for nobody. */
static long say_sent(long result, void *to) {
    int error = errno;
    if (result < 0 && family == AF_UNIX && !to && getpeername(last_fd, (void *)got, &(socklen_t){0}) < 0 && errno == ENOTCONN) return say(" fails"), result;
    return errno = error, say_result(result);
}

static void bind_something(void) {
    void *at = some_address();
    if (is_tcp() && connected_at[port]) return;
    if (CALL(bind, fd_but(FRESH, SOCKET), at, address_size) == 0) port_of[last_fd] = port;
}

static void connect_something(void) {
    void *to = some_address();
    int fd = type == SOCK_DGRAM ? SOCK : fd_but(FRESH, is_tcp() ? SOCKET : 0);
    if (is_tcp() && kind_of(fd) & SOCKET) {
        if (port_of[fd] == port) return; /* it would meet itself */
        connected_at[port] = connected_at[port_of[fd] < 0 ? port : port_of[fd]] = 1;
    }
    if (family == AF_UNIX && type == SOCK_DGRAM && poll(&(struct pollfd){fd, POLLIN, 0}, 1, 0)) return; /* its peer might be reset */
    CALL(connect, use(fd), to, address_size);
}

static void send_message(void) {
    union { struct cmsghdr header; char room[64]; } control = {.header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
    struct msghdr m = {0};
    if (below(3) == 0) m.msg_name = some_address(), m.msg_namelen = address_size;
    m.msg_iov = (void *)SOURCE(pieces(data)), m.msg_iovlen = OR(ONE(1, 2, 3), 0, 1025);
    if (type == SOCK_SEQPACKET) vector->iov_len = vector->iov_len ?: 1, m.msg_iovlen = m.msg_iovlen ?: 1;
    if (below(3) == 0 && family != AF_UNIX) {
        *(int *)CMSG_DATA(&control.header) = 1, m.msg_control = &control, m.msg_controllen = CMSG_SPACE(sizeof(int));
    } else if (below(3) == 0 && family == AF_UNIX) {
        *(int *)CMSG_DATA(&control.header) = OR(fd_of(REGULAR | PLACE), -1, MOST_FDS - 1);
        control.header.cmsg_len = OR(control.header.cmsg_len, 0, 15, 16, 200), control.header.cmsg_type = OR(SCM_RIGHTS, 999);
        m.msg_control = (void *)SOURCE(&control), m.msg_controllen = OR(CMSG_SPACE(sizeof(int)), 0, 8, CMSG_LEN(sizeof(int)));
    }
    say_sent(QUIET(sendmsg, SENDER, SOURCE(&m), SEND_FLAGS), m.msg_namelen && type == SOCK_DGRAM && !m.msg_control ? m.msg_name : NULL);
}

static void receive_message(void) {
    struct cmsghdr control[16];
    struct msghdr m = {.msg_name = memset(&told, 0, sizeof told), .msg_control = control};
    m.msg_namelen = OR(sizeof told, 0, 2, -1), m.msg_controllen = OR(sizeof control, 0, 15, 16, 20);
    m.msg_iov = (void *)SOURCE(pieces(memset(got, 0, ROOM))), m.msg_iovlen = OR(ONE(1, 2, 3), 0, 1025);
    long count = show_got(CALL(recvmsg, SOCK, SOURCE(&m), RECEIVE_FLAGS));
    if (count < 0 || (count == 0 && type != SOCK_DGRAM)) return;
    told_size = m.msg_namelen, show_address(0), say(" flags %x control %ld", m.msg_flags, (long)m.msg_controllen);
    for (struct cmsghdr *c = CMSG_FIRSTHDR(&m); c; c = CMSG_NXTHDR(&m, c)) {
        say(" [%d %d %ld]", c->cmsg_level, c->cmsg_type, (long)c->cmsg_len);
        if (c->cmsg_level != SOL_SOCKET) say_bytes(CMSG_DATA(c), c->cmsg_len - CMSG_LEN(0));
        else if (c->cmsg_type == SCM_RIGHTS) OK(close(*(int *)CMSG_DATA(c)));
    }
}

static void move_several(void) {
    struct mmsghdr m[3] = {0};
    struct iovec parts[COUNT(m)];
    int sends = below(2);
    for (int i = 0; i < COUNT(m); i++) parts[i] = (struct iovec){sends ? data : got, ONE(1, 8, 300)}, m[i].msg_hdr = (struct msghdr){.msg_iov = &parts[i], .msg_iovlen = 1};
    m[2].msg_hdr.msg_iovlen = OR(1, 1025);
    if (sends) say_sent(QUIET(sendmmsg, SENDER, SOURCE(m), OR(ONE(1, 3), 0), MSG_NOSIGNAL), NULL);
    else CALL(recvmmsg, SOCK, m, ONE(1, 3), SOME(MSG_WAITFORONE, MSG_TRUNC), OR(0, UNMAPPED));
    say(" lengths %d %d %d", m[0].msg_len, m[1].msg_len, m[2].msg_len);
}

static void use_option(void) {
    long level, name;
    int value[8] = {0};
    say("option");
    switch (family == AF_UNIX ? 0 : below(4)) {
    case 0: level = SOL_SOCKET, name = family == AF_UNIX && below(3) == 0 ? ONE(SO_PASSCRED)
        : ONE(SO_REUSEADDR, SO_KEEPALIVE, SO_BROADCAST, SO_OOBINLINE, SO_RCVLOWAT, SO_SNDLOWAT, SO_ERROR, SO_ERROR, SO_TYPE, SO_ACCEPTCONN, SO_DOMAIN, SO_PROTOCOL, SO_LINGER, SO_RCVTIMEO, SO_TIMESTAMP, SO_TIMESTAMPNS, SO_SNDBUFFORCE, SO_MARK); break;
    case 1: level = IPPROTO_IP, name = ONE(IP_TTL, IP_TOS, IP_RECVERR, IP_RECVERR, IP_RECVTTL, IP_PKTINFO, IP_MTU_DISCOVER, IP_FREEBIND); break;
    case 2: level = IPPROTO_IPV6, name = ONE(IPV6_UNICAST_HOPS, IPV6_TCLASS, IPV6_RECVERR, IPV6_RECVERR, IPV6_RECVHOPLIMIT, IPV6_RECVPKTINFO, IPV6_MTU_DISCOVER); break;
    default: level = IPPROTO_TCP, name = ONE(TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_KEEPCNT, TCP_USER_TIMEOUT, TCP_SYNCNT, TCP_NOTSENT_LOWAT);
    }
    level = OR(level, 9999), name = OR(name, 9999);
    int whole = level != SOL_SOCKET ? sizeof(int) : name == SO_LINGER ? sizeof(struct linger) : name == SO_RCVTIMEO ? sizeof(struct timeval) : sizeof(int);
    if (below(2)) {
        socklen_t size = level == SOL_SOCKET ? OR(whole, 0, 2, sizeof value, -1) : OR(whole, 0, 2, sizeof value);
        if (CALL(getsockopt, SOCK, level, name, TARGET(value), SOURCE(&size)) == 0) say_bytes(value, size);
    } else {
        /* A low mark of what is unsent would hold writes back until an acknowledgement. */
        value[0] = level == IPPROTO_TCP && name == TCP_NOTSENT_LOWAT ? 1 << 20 : level == IPPROTO_TCP && name == TCP_USER_TIMEOUT ? OR(0, -1) : OR(ONE(0, 1, 1), -1, -2, 5, 256);
        if (level == SOL_SOCKET && name == SO_PASSCRED && type != SOCK_STREAM) return (void)CALL(setsockopt, fd_of(FRESH), level, name, value, whole); /* or its earlier datagrams would get a name */
        if (is_tcp() && level == SOL_SOCKET && name == SO_RCVLOWAT && value[0] < 0) value[0] = 5; /* Linux has a bound by its settings */
        if (is_tcp() && level == SOL_SOCKET && (name == SO_TIMESTAMP || name == SO_TIMESTAMPNS)) value[0] = 0; /* it begins to stamp a little later */
        CALL(setsockopt, SOCK, level, name, SOURCE(value), OR(whole, 0, 1, 3, sizeof value, -1));
    }
}

static void socket_step(void) {
    struct pollfd p = {0};
    int number = -7, ends[2];
    long count;
    switch (below(38)) {
    case 0: case 32 ... 33: fresh(keep_socket(CALL(socket, OR(family, -1, 0, 999), type | SOCK_NONBLOCK | OR(0, 0x100), OR(0, -1, 250, 99999)))); break;
    case 1 ... 2: bind_something(); break;
    case 34 ... 35: move_several(); break;
    case 36: if (CALL(socketpair, family, type | SOCK_NONBLOCK | OR(0, 0x100), OR(0, 250), TARGET(ends)) == 0) keep_socket(ends[0]), keep_socket(ends[1]); break;
    case 37: if (type == SOCK_DGRAM && family != AF_INET6) say_sent(QUIET(sendto, SENDER, data, 1, MSG_OOB, 0, 0), NULL); break;
    case 3: CALL(listen, UNUSED, ONE(50, -1)); break;
    case 4 ... 6: connect_something(); break;
    case 7 ... 8: show_address(keep_socket(CALL(accept4, SOCK, TARGET(&told), room_for_address(), SOCK_NONBLOCK | OR(0, 1)))); break;
    case 9: show_address(CALL(getsockname, family == AF_UNIX ? fd_but(FRESH, SOCKET) : UNUSED, TARGET(&told), room_for_address())); break;
    case 10: show_address(CALL(getpeername, SOCK, TARGET(&told), room_for_address())); break;
    case 11: CALL(shutdown, use(SOCK), OR(ONE(SHUT_RD, SHUT_WR, SHUT_RDWR), 3, -1)); break;
    case 12 ... 13: say_sent(QUIET(sendto, SENDER, SOURCE(data), MESSAGE_SIZE, SEND_FLAGS, 0, 0), NULL); break;
    case 14 ... 15: count = QUIET(sendto, SENDER, data, MESSAGE_SIZE, SEND_FLAGS, some_address(), address_size), say_sent(count, address_size ? &address : NULL); break;
    case 16 ... 17: send_message(); break;
    case 18 ... 19: show_address(show_got(CALL(recvfrom, SOCK, TARGET(memset(got, 0, ROOM)), SIZE, RECEIVE_FLAGS, &told, room_for_address()))); break;
    case 20 ... 22: receive_message(); break;
    case 23: below(2) ? show_got(CALL(read, fd_of(SOCKET), got, SIZE)) : say_sent(QUIET(write, SENDER, data, MESSAGE_SIZE), NULL); break;
    case 24 ... 27: use_option(); break;
    case 28: CALL(ioctl, fd_of(SOCKET), family == AF_UNIX && type == SOCK_STREAM ? FIONREAD : ONE(FIONREAD, SIOCATMARK), type == SOCK_DGRAM ? (long)&number : TARGET(&number)), say(" %d", number); break;
    case 29: if (CALL(close, fd_of(SOCKET)) == 0) keep(last_fd, 0, NULL), new_socket(); break;
    default: p.fd = fd_of(SOCKET), p.events = POLLIN | POLLOUT | POLLPRI | POLLRDHUP;
        CALL(ppoll, &p, 1, &(struct timespec){0}, 0, 8), say(" %x", p.revents);
    }
}
