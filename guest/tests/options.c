/* The socket options whose effects random calls cannot see: see test/testdata/odd. */
#include "check.h"

#include <arpa/inet.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/time.h>

#define SET(fd, level, name, value) OK(setsockopt(fd, level, name, &(int){value}, sizeof(int)))

static struct sockaddr_in at = {AF_INET, 0, {0}, {0}};

static int bound(int type, in_addr_t address) {
    int s = OK(socket(AF_INET, type, 0));
    at.sin_addr.s_addr = htonl(address);
    OK(bind(s, (void *)&at, sizeof at));
    OK(getsockname(s, (void *)&at, &(socklen_t){sizeof at}));
    return s;
}

static struct sockaddr_in from;

/* Receives a message, and gives the body of one of its control messages. */
static void *control_of(int fd, int level, int type) {
    static struct cmsghdr control[16];
    static char data[PAGE];
    struct msghdr m = {&from, sizeof from, &(struct iovec){data, sizeof data}, 1, control, sizeof control, 0};
    OK(recvmsg(fd, &m, 0));
    for (struct cmsghdr *c = CMSG_FIRSTHDR(&m); c; c = CMSG_NXTHDR(&m, c))
        if (c->cmsg_level == level && c->cmsg_type == type) return CMSG_DATA(c);
    FAIL("the message has no control message %d", type);
}

CASE(a_server_can_answer_from_the_address_that_was_asked) {
    int server = bound(SOCK_DGRAM, INADDR_LOOPBACK + 1);
    SET(server, IPPROTO_IP, IP_PKTINFO, 1);
    on_cpu(1);
    union { struct cmsghdr header; char room[CMSG_SPACE(sizeof(struct in_pktinfo))]; } c = {{CMSG_LEN(sizeof(struct in_pktinfo)), IPPROTO_IP, IP_PKTINFO}};
    memcpy(CMSG_DATA(&c.header), &(struct in_pktinfo){.ipi_spec_dst = {htonl(INADDR_LOOPBACK + 2)}}, sizeof(struct in_pktinfo));
    OK(sendmsg(OK(socket(AF_INET, SOCK_DGRAM, 0)), &(struct msghdr){&at, sizeof at, &(struct iovec){"x", 1}, 1, &c, sizeof c, 0}, 0));
    struct in_pktinfo *info = control_of(server, IPPROTO_IP, IP_PKTINFO);
    CHECK_EQ(ntohl(info->ipi_addr.s_addr), INADDR_LOOPBACK + 1);
    CHECK_EQ(ntohl(from.sin_addr.s_addr), INADDR_LOOPBACK + 2);
}

CASE(a_datagram_has_the_date_on_which_it_came) {
    int pair[2];
    struct timeval before, after;
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, pair));
    SET(pair[0], SOL_SOCKET, SO_TIMESTAMP, 1);
    OK(gettimeofday(&before, NULL));
    OK(write(pair[1], "x", 1));
    OK(gettimeofday(&after, NULL));
    sleep_ms(5);
    struct timeval *stamp = control_of(pair[0], SOL_SOCKET, SCM_TIMESTAMP);
    CHECK(!timercmp(stamp, &before, <) && !timercmp(stamp, &after, >));
}

CASE(netlink_tells_that_an_answer_is_for_no_group) {
    int s = OK(socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE));
    SET(s, SOL_NETLINK, NETLINK_PKTINFO, 1);
    struct { struct nlmsghdr header; struct ifaddrmsg body; } request = {{sizeof request, RTM_GETADDR, NLM_F_REQUEST | NLM_F_DUMP, 0, 0}, {0}};
    OK(write(s, &request, sizeof request));
    CHECK_EQ(((struct nl_pktinfo *)control_of(s, SOL_NETLINK, NETLINK_PKTINFO))->group, 0);
}

CASE(a_read_waits_for_the_low_water_mark) {
    int pair[2];
    char text[8];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    SET(pair[0], SOL_SOCKET, SO_RCVLOWAT, 4);
    OK(write(pair[1], "ab", 2));
    pid_t reader = CHILD(1, CHECK_EQ(read(pair[0], text, sizeof text), 5));
    sleep_ms(20);
    OK(write(pair[1], "cde", 3));
    EXITS(reader, 0);
}

CASE(a_connection_tells_its_state) {
    int listener = bound(SOCK_STREAM, INADDR_LOOPBACK), s = OK(socket(AF_INET, SOCK_STREAM, 0)), mtu;
    struct tcp_info info;
    char name[16] = "";
    OK(listen(listener, 7));
    CHECK_ERR(getsockopt(s, IPPROTO_IP, IP_MTU, &mtu, &(socklen_t){sizeof mtu}), ENOTCONN);
    OK(connect(s, (void *)&at, sizeof at));
    OK(getsockopt(s, IPPROTO_IP, IP_MTU, &mtu, &(socklen_t){sizeof mtu}));
    CHECK_EQ(mtu, 65535);
    OK(getsockopt(s, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}));
    CHECK(info.tcpi_state == TCP_ESTABLISHED && info.tcpi_snd_mss > 0 && info.tcpi_total_retrans == 0);
    OK(getsockopt(listener, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}));
    CHECK(info.tcpi_state == TCP_LISTEN && info.tcpi_sacked == 7);
    OK(setsockopt(s, IPPROTO_TCP, TCP_CONGESTION, "reno", 4));
    OK(getsockopt(s, IPPROTO_TCP, TCP_CONGESTION, name, &(socklen_t){sizeof name}));
    CHECK_STR(name, "reno");
}

ROOT_CASE(a_peer_has_its_groups) {
    gid_t groups[2];
    int pair[2];
    socklen_t size = 4;
    OK(syscall(SYS_setgroups, 2, (gid_t[]){7, 9}));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    CHECK_ERR(getsockopt(pair[0], SOL_SOCKET, SO_PEERGROUPS, groups, &size), ERANGE);
    CHECK_EQ(size, sizeof groups);
    OK(getsockopt(pair[0], SOL_SOCKET, SO_PEERGROUPS, groups, &size));
    CHECK(groups[0] == 7 && groups[1] == 9);
}
