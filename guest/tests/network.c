/* How the network is described: /proc/net, and netlink. */
#include "check.h"
#include "text.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/un.h>

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>

static struct sockaddr_in address = {AF_INET};

static long inode_of(int fd) {
    struct stat st;
    OK(fstat(fd, &st));
    return st.st_ino;
}

static int new_listener(void) {
    int fd = OK(socket(AF_INET, SOCK_STREAM, 0));
    address.sin_addr.s_addr = htonl(INADDR_LOOPBACK), address.sin_port = 0;
    OK(bind(fd, (void *)&address, sizeof address));
    OK(listen(fd, 9));
    OK(getsockname(fd, (void *)&address, &(socklen_t){sizeof address}));
    return fd;
}

/* Connects to the last listener from another CPU, and sends five bytes. */
static int new_client(void) {
    on_cpu(1);
    int fd = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(connect(fd, (void *)&address, sizeof address));
    CHECK_EQ(write(fd, "hello", 5), 5);
    on_cpu(2);
    return fd;
}

CHIP_CASE(tcp_table_follows_a_connection) {
    char want[128];
    struct sockaddr_in peer;
    int listener = new_listener(), client = new_client(), port = ntohs(address.sin_port);
    sprintf(want, "0100007F:%04X 00000000:0000 0A 00000000:00000001 00:00000000 00000000 %5d        0 %ld ", port, getuid(), inode_of(listener));
    CHECK(strstr(contents("/proc/net/tcp"), want));
    OK(accept(listener, (void *)&peer, &(socklen_t){sizeof peer}));
    sprintf(want, "0100007F:%04X 0100007F:%04X 01 00000000:00000005 ", port, ntohs(peer.sin_port));
    CHECK(strstr(contents("/proc/self/net/tcp"), want));
    OK(shutdown(client, SHUT_WR));
    sprintf(want, "0100007F:%04X 0100007F:%04X 08 ", port, ntohs(peer.sin_port));
    CHECK(strstr(contents("/proc/thread-self/net/tcp"), want));
}

CHIP_CASE(unix_table_has_names) {
    char want[64];
    int fd = OK(socket(AF_UNIX, SOCK_STREAM, 0));
    OK(bind(fd, (void *)&(struct sockaddr_un){AF_UNIX, "here"}, sizeof(struct sockaddr_un)));
    OK(listen(fd, 1));
    on_cpu(1);
    sprintf(want, " 00010000 0001 01 %5ld here\n", inode_of(fd));
    CHECK(strstr(contents("/proc/net/unix"), want));
}

static int unsent(int fd) {
    int size;
    OK(ioctl(fd, TIOCOUTQ, &size));
    return size;
}

static const int unix_kinds[] = {SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET};

/* The overhead of a buffer differs between releases of Linux. */
CASE(send_queue_has_what_is_unread) {
    char bytes[1000] = {0};
    for (int i = 0, ends[2]; i < 3; i++) {
        OK(socketpair(AF_UNIX, unix_kinds[i], 0, ends));
        CHECK_EQ(unsent(ends[0]), 0);
        CHECK_EQ(write(ends[0], bytes, 1000), 1000);
        on_cpu(i + 1);
        CHECK(unsent(ends[0]) > 2048 && unsent(ends[0]) <= 2560);
        CHECK_EQ(unsent(ends[1]), 0);
        CHECK_EQ(read(ends[1], bytes, 1000), 1000);
        CHECK_EQ(unsent(ends[0]), 0);
    }
    struct sockaddr_un name = {AF_UNIX, "receiver"};
    int receiver = OK(socket(AF_UNIX, SOCK_DGRAM, 0));
    OK(bind(receiver, (void *)&name, sizeof name));
    on_cpu(0);
    int sender = OK(socket(AF_UNIX, SOCK_DGRAM, 0));
    OK(sendto(sender, bytes, 1000, 0, (void *)&name, sizeof name));
    CHECK(unsent(sender) > 2048);
    OK(close(receiver));
    CHECK_EQ(unsent(sender), 0);
}

static void receives(int fd, int flags, int size, const char *want, int offset_after) {
    char got[16] = {0};
    int offset;
    CHECK_EQ(recv(fd, got, size, flags), strlen(want));
    CHECK(!strcmp(got, want));
    OK(getsockopt(fd, SOL_SOCKET, SO_PEEK_OFF, &offset, &(socklen_t){sizeof offset}));
    CHECK_EQ(offset, offset_after);
}

CASE(peeks_go_on_from_their_offset) {
    for (int i = 0, ends[2]; i < 3; i++) {
        int stream = unix_kinds[i] == SOCK_STREAM;
        OK(socketpair(AF_UNIX, unix_kinds[i], 0, ends));
        OK(write(ends[0], "abcde", 5)), OK(write(ends[0], "fgh", 3));
        on_cpu(i + 1);
        receives(ends[1], MSG_PEEK, 2, "ab", -1);
        OK(setsockopt(ends[1], SOL_SOCKET, SO_PEEK_OFF, &(int){1}, sizeof(int)));
        receives(ends[1], MSG_PEEK, 2, "bc", 3);
        receives(ends[1], MSG_PEEK, 3, stream ? "def" : "de", stream ? 6 : 5);
        receives(ends[1], MSG_PEEK, 9, stream ? "gh" : "fgh", 8);
        CHECK_ERR(recv(ends[1], &(char){0}, 1, MSG_PEEK | MSG_DONTWAIT), EAGAIN);
        receives(ends[1], 0, 4, "abcd", stream ? 4 : 3);
        receives(ends[1], 0, 9, stream ? "efgh" : "fgh", 0);
    }
}

/* One pair goes along with a process, and the other is drawn after it by use. */
CHIP_CASE(unix_table_has_a_moving_socket_once) {
    int ends[4];
    char want[4][32], byte = 0;
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends)), OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends + 2));
    for (int i = 0; i < 4; i++) sprintf(want[i], " 03 %5ld\n", inode_of(ends[i]));
    int parent = getpid(), mover = OK(fork());
    for (int cpu = 0; !mover; cpu++) {
        if (getppid() != parent) _exit(0);
        on_cpu(cpu % 4);
        for (int i = 0; i < 4; i++) OK(write(ends[2], &byte, 1)), OK(read(ends[3], &byte, 1));
    }
    OK(close(ends[0])), OK(close(ends[1]));
    for (int round = 0; round < 100; round++) {
        const char *table = contents("/proc/net/unix");
        for (int i = 0; i < 4; i++) {
            const char *row = strstr(table, want[i]);
            CHECK(row && !strstr(row + 1, want[i]));
        }
    }
    OK(kill(mover, SIGKILL)), OK(waitpid(mover, NULL, 0));
    CHECK(!strstr(contents("/proc/net/unix"), want[0]));
}

CHIP_CASE(traffic_is_counted) {
    long before = field(contents("/proc/net/dev"), "lo:");
    new_listener(), new_client();
    CHECK_EQ(field(contents("/proc/net/dev"), "lo:"), before + 5);
    CHECK_EQ(atol(contents("/sys/class/net/lo/statistics/tx_bytes")), before + 5);
}

static int netlink;

static void ask(int protocol, int type, int flags, const void *body, size_t size) {
    struct { struct nlmsghdr header; char body[128]; } request = {{NLMSG_LENGTH(size), type, NLM_F_REQUEST | flags}};
    memcpy(request.body, body, size);
    netlink = OK(socket(AF_NETLINK, SOCK_RAW, protocol));
    OK(send(netlink, &request, request.header.nlmsg_len, 0));
}

static struct nlmsghdr *next_message(void) {
    static struct nlmsghdr buffer[2048], *at;
    static int left;
    if (at) at = NLMSG_NEXT(at, left);
    if (!at || !NLMSG_OK(at, left)) left = OK(recv(netlink, at = buffer, sizeof buffer, 0));
    return at;
}

CASE(link_is_found_by_its_index) {
    ask(NETLINK_ROUTE, RTM_GETLINK, 0, &(struct ifinfomsg){.ifi_index = 1}, sizeof(struct ifinfomsg));
    struct nlmsghdr *m = next_message();
    CHECK(m->nlmsg_type == RTM_NEWLINK && !(m->nlmsg_flags & NLM_F_MULTI));
    ask(NETLINK_ROUTE, RTM_GETLINK, 0, &(struct ifinfomsg){.ifi_index = 1 << 30}, sizeof(struct ifinfomsg));
    m = next_message();
    CHECK(m->nlmsg_type == NLMSG_ERROR && *(int *)NLMSG_DATA(m) == -ENODEV);
}

CHIP_CASE(long_dump_has_every_listener) {
    long missing = 0;
    for (int i = 0; i < 120; i++) on_cpu(i / 40), missing += inode_of(new_listener());
    struct inet_diag_req_v2 request = {.sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP, .idiag_states = 1 << TCP_LISTEN};
    ask(NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, &request, sizeof request);
    for (struct nlmsghdr *m; (m = next_message())->nlmsg_type != NLMSG_DONE;) {
        struct inet_diag_msg *found = NLMSG_DATA(m);
        CHECK(found->idiag_state == TCP_LISTEN && found->idiag_wqueue == 9 && found->id.idiag_src[0] == htonl(INADDR_LOOPBACK));
        missing -= found->idiag_inode;
    }
    CHECK_EQ(missing, 0);
}
