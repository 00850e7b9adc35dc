/* What the test suites of strace, systemd and libuv have found. */
#include "check.h"
#include "mounting.h"

#include <arpa/inet.h>
#include <linux/magic.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/unix_diag.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/vfs.h>

static long system_of(int fd) {
    struct statfs st;
    OK(fstatfs(OK(fd), &st));
    return st.f_type;
}

static int new_master(void) {
    int master = OK(posix_openpt(O_RDWR | O_NOCTTY));
    OK(unlockpt(master));
    return master;
}

CASE(every_open_file_has_its_file_system) {
    int ends[2], master = new_master();
    OK(pipe(ends)), OK(mkfifo("fifo", 0600));
    int fifo = OK(open("fifo", O_RDWR)), counter = OK(eventfd(0, 0)), s = OK(socket(AF_INET, SOCK_DGRAM, 0));
    on_cpu(1);
    CHECK_EQ(system_of(ends[0]), PIPEFS_MAGIC);
    CHECK_EQ(system_of(fifo), system_of(open(".", O_RDONLY)));
    CHECK_EQ(system_of(s), SOCKFS_MAGIC);
    CHECK_EQ(system_of(counter), ANON_INODE_FS_MAGIC);
    CHECK_EQ(system_of(ioctl(master, TIOCGPTPEER, O_RDWR | O_NOCTTY)), DEVPTS_SUPER_MAGIC);
    CHECK_EQ(system_of(open(ptsname(master), O_PATH)), DEVPTS_SUPER_MAGIC);
    CHECK_EQ(system_of(open("/dev/pts", O_RDONLY)), DEVPTS_SUPER_MAGIC);
}

CASE(master_has_the_name_of_its_ptmx) {
    int master = new_master();
    on_cpu(1);
    CHECK(strstr(ttyname(master) ?: "", "/ptmx"));
}

CASE(empty_path_is_not_a_null_one) {
    int fd = OK(creat("file", 0600));
    struct { struct file_handle header; char room[128]; } handle = {.header.handle_bytes = 128};
    CHECK_ERR(syscall(SYS_fchownat, fd, NULL, -1, -1, AT_EMPTY_PATH), EFAULT);
    CHECK_ERR(syscall(SYS_faccessat2, fd, NULL, F_OK, AT_EMPTY_PATH), EFAULT);
    CHECK_ERR(syscall(SYS_name_to_handle_at, AT_FDCWD, NULL, &handle, &(int){0}, AT_EMPTY_PATH), EFAULT);
    CHECK_ERR(syscall(SYS_readlinkat, fd, NULL, &handle, 1), EFAULT);
    CHECK_EQ(syscall(SYS_linkat, fd, NULL, AT_FDCWD, "link", AT_EMPTY_PATH), -1);
    OK(fchownat(fd, "", -1, -1, AT_EMPTY_PATH));
}

CASE(longer_struct_is_read_only_until_it_is_wrong) {
    char *page = private_memory(2 * PAGE), *args = page + PAGE - 256;
    OK(munmap(page + PAGE, PAGE));
    CHECK_ERR(syscall(SYS_clone3, args, 512), EFAULT);
    args[255] = 1;
    CHECK_ERR(syscall(SYS_clone3, args, 512), E2BIG);
}

static char *facts_of(int fd) { return contents("/proc/self/fdinfo/%d", fd); }

CASE(fdinfo_describes_each_kind) {
    sigset_t set = block(SIGUSR1);
    int counter = OK(eventfd(26, EFD_SEMAPHORE)), signals = OK(signalfd(-1, &set, 0)), timer = OK(timerfd_create(CLOCK_MONOTONIC, 0)), master = new_master();
    OK(timerfd_settime(timer, 0, &(struct itimerspec){{5, 6}, {1000, 0}}, NULL));
    on_cpu(1);
    CHECK(strstr(facts_of(counter), "eventfd-count:               1a\n"));
    CHECK(field(facts_of(counter), "eventfd-id:") != field(facts_of(OK(eventfd(0, 0))), "eventfd-id:"));
    CHECK(strstr(facts_of(signals), "sigmask:\t0000000000000200\n"));
    CHECK(strstr(facts_of(timer), "it_interval: (5, 6)\n") && field(facts_of(timer), "it_value: (") > 500);
    CHECK_EQ(field(facts_of(master), "tty-index:"), atoi(ptsname(master) + strlen("/dev/pts/")));
}

static int option(int s, int level, int name) {
    int value = -1;
    OK(getsockopt(s, level, name, &value, &(socklen_t){sizeof value}));
    return value;
}

static int set(int s, int level, int name, int value) { return setsockopt(s, level, name, &value, sizeof value); }

CASE(sockets_have_owners_and_raw_is_datagram) {
    int pair[2], owner = 0;
    OK(socketpair(AF_UNIX, SOCK_RAW, 0, pair));
    on_cpu(1);
    CHECK_EQ(option(pair[0], SOL_SOCKET, SO_TYPE), SOCK_DGRAM);
    OK(ioctl(pair[0], FIOSETOWN, &(int){getpid()})), OK(ioctl(pair[0], SIOCGPGRP, &owner));
    CHECK(owner == getpid() && fcntl(pair[0], F_GETOWN) == owner);
    CHECK_ERR(ioctl(OK(eventfd(0, 0)), FIOGETOWN, &owner), ENOTTY);
    CHECK_ERR(getsockopt(OK(socket(AF_NETLINK, SOCK_RAW, 0)), SOL_NETLINK, NETLINK_PKTINFO, &owner, &(socklen_t){3}), EINVAL);
}

CASE(unix_socket_is_found_by_its_inode) {
    int pair[2], s = OK(socket(AF_NETLINK, SOCK_RAW, NETLINK_SOCK_DIAG));
    struct stat st;
    on_cpu(1);
    OK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pair)), OK(fstat(pair[1], &st));
    struct { struct nlmsghdr header; struct unix_diag_req body; } request = {
        {sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0}, {.sdiag_family = AF_UNIX, .udiag_ino = st.st_ino, .udiag_cookie = {-1, -1}}};
    struct { struct nlmsghdr header; struct unix_diag_msg body; } answer;
    OK(write(s, &request, sizeof request)), OK(read(s, &answer, sizeof answer));
    CHECK(answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && answer.body.udiag_ino == st.st_ino && answer.body.udiag_type == SOCK_SEQPACKET);
}

CASE(options_of_multicast_are_remembered) {
    int s = OK(socket(AF_INET, SOCK_DGRAM, 0)), stream = OK(socket(AF_INET, SOCK_STREAM, 0));
    on_cpu(1);
    CHECK(option(s, IPPROTO_IP, IP_MULTICAST_TTL) == 1 && option(s, IPPROTO_IP, IP_MULTICAST_LOOP) == 1);
    OK(set(s, IPPROTO_IP, IP_MULTICAST_TTL, 0)), OK(setsockopt(s, IPPROTO_IP, IP_MULTICAST_LOOP, "", 1));
    CHECK(option(s, IPPROTO_IP, IP_MULTICAST_TTL) == 0 && option(s, IPPROTO_IP, IP_MULTICAST_LOOP) == 0);
    OK(set(s, IPPROTO_IP, IP_MULTICAST_TTL, -1));
    CHECK_EQ(option(s, IPPROTO_IP, IP_MULTICAST_TTL), 1);
    CHECK_ERR(set(s, IPPROTO_IP, IP_MULTICAST_TTL, 256), EINVAL);
    CHECK_ERR(set(stream, IPPROTO_IP, IP_MULTICAST_TTL, 2), EINVAL);
    OK(setsockopt(s, IPPROTO_IP, IP_MULTICAST_IF, &(struct ip_mreq){.imr_interface = {htonl(INADDR_LOOPBACK)}}, sizeof(struct ip_mreq)));
    CHECK_EQ(option(s, IPPROTO_IP, IP_MULTICAST_IF), (int)htonl(INADDR_LOOPBACK));
    CHECK_ERR(set(s, IPPROTO_IP, IP_MULTICAST_IF, inet_addr("203.0.113.77")), EADDRNOTAVAIL);
}

CASE(stream_tells_its_own_address_as_a_control_message) {
    struct { struct cmsghdr header; struct in_pktinfo info; char rest[64]; } got;
    socklen_t size = sizeof got;
    int s = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(bind(s, (void *)&(struct sockaddr_in){.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}}, sizeof(struct sockaddr_in)));
    on_cpu(1);
    OK(getsockopt(s, IPPROTO_IP, IP_PKTOPTIONS, &got, &size));
    CHECK_EQ(size, 0);
    OK(set(s, IPPROTO_IP, IP_PKTINFO, 1));
    size = sizeof got;
    OK(getsockopt(s, IPPROTO_IP, IP_PKTOPTIONS, &got, &size));
    CHECK(size == CMSG_SPACE(sizeof got.info) && got.header.cmsg_type == IP_PKTINFO && got.info.ipi_addr.s_addr == htonl(INADDR_LOOPBACK));
}

CASE(loopback_is_a_virtual_device) {
    CHECK_STR(realpath("/sys/class/net/lo", NULL), "/sys/devices/virtual/net/lo");
    HOLDS("/sys/class/net/lo/uevent", "INTERFACE=lo\nIFINDEX=1\n");
}

static struct __ptrace_syscall_info next_call_stop(pid_t child) {
    struct __ptrace_syscall_info info = {0};
    while (!info.op) OK(ptrace(PTRACE_SYSCALL, child, 0, 0)), wait_status(child), OK(ptrace(PTRACE_GET_SYSCALL_INFO, child, sizeof info, &info));
    return info;
}

CASE(tracer_sees_a_sleep_resumed_by_restart_syscall) {
    enum { ERESTART_RESTARTBLOCK = 516 };
    pid_t child = CHILD(2, OK(ptrace(PTRACE_TRACEME, 0, 0, 0)), raise(SIGSTOP), syscall(SYS_nanosleep, &(struct timespec){1000, 0}, NULL));
    wait_status(child), OK(ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL));
    for (struct __ptrace_syscall_info at = {0}; at.op != PTRACE_SYSCALL_INFO_ENTRY || at.entry.nr != SYS_nanosleep;) at = next_call_stop(child);
    OK(kill(child, SIGWINCH));
    CHECK_EQ(next_call_stop(child).exit.rval, -ERESTART_RESTARTBLOCK);
    CHECK_EQ(next_call_stop(child).entry.nr, SYS_restart_syscall);
    OK(kill(child, SIGKILL));
    DIES(child, SIGKILL);
}

MOUNT_CASE(tracer_sees_a_senders_user_as_the_tracee_does) {
    pid_t child = CHILD(2, OK(ptrace(PTRACE_TRACEME, 0, 0, 0)), OK(unshare(CLONE_NEWUSER)), raise(SIGUSR1));
    CHECK_EQ(WSTOPSIG(wait_status(child)), SIGUSR1);
    siginfo_t info;
    OK(ptrace(PTRACE_GETSIGINFO, child, 0, &info)), OK(ptrace(PTRACE_DETACH, child, 0, 0));
    CHECK(info.si_pid == child && info.si_uid == 65534);
    EXITS(child, 0);
}

CASE(the_policy_for_memory_errors_is_inherited) {
    CHECK_EQ(prctl(PR_MCE_KILL_GET, 0, 0, 0, 0), PR_MCE_KILL_DEFAULT);
    OK(prctl(PR_MCE_KILL, PR_MCE_KILL_SET, PR_MCE_KILL_LATE, 0, 0));
    CHECK_ERR(prctl(PR_MCE_KILL, PR_MCE_KILL_SET, 3, 0, 0), EINVAL);
    CHECK_ERR(prctl(PR_MCE_KILL, PR_MCE_KILL_CLEAR, 1, 0, 0), EINVAL);
    CHECK_ERR(prctl(PR_MCE_KILL_GET, 1, 0, 0, 0), EINVAL);
    EXITS(CHILD(1, CHECK_EQ(prctl(PR_MCE_KILL_GET, 0, 0, 0, 0), PR_MCE_KILL_LATE)), 0);
    OK(prctl(PR_MCE_KILL, PR_MCE_KILL_CLEAR, 0, 0, 0));
    CHECK_EQ(prctl(PR_MCE_KILL_GET, 0, 0, 0, 0), PR_MCE_KILL_DEFAULT);
}

CASE(a_file_in_memory_has_no_extents) {
    const unsigned long fiemap = 0xc020660b;
    char request[32] = "";
    CHECK_ERR(ioctl(OK(memfd_create("file", 0)), fiemap, request), EOPNOTSUPP);
    CHECK_ERR(ioctl(-1, fiemap, request), EBADF);
}

CASE(a_datagram_carries_its_options_and_its_destination) {
    struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int in = OK(socket(AF_INET, SOCK_DGRAM, 0)), out = OK(socket(AF_INET, SOCK_DGRAM, 0)), wanted[] = {IP_RECVOPTS, IP_RETOPTS, IP_RECVORIGDSTADDR};
    char options[44] = "\1\1\0\7\7";
    socklen_t size = sizeof options;
    OK(bind(in, (void *)&at, sizeof at)), OK(getsockname(in, (void *)&at, &(socklen_t){sizeof at})), OK(connect(out, (void *)&at, sizeof at));
    for (int i = 0; i < 3; i++) OK(setsockopt(in, IPPROTO_IP, wanted[i], &(int){1}, sizeof(int)));
    CHECK_ERR(setsockopt(out, IPPROTO_IP, IP_OPTIONS, options, 41), EINVAL);
    CHECK_ERR(setsockopt(out, IPPROTO_IP, IP_OPTIONS, "\7\1", 2), EINVAL);
    OK(setsockopt(out, IPPROTO_IP, IP_OPTIONS, options, 5));
    OK(getsockopt(out, IPPROTO_IP, IP_OPTIONS, options, &size));
    CHECK(size == 8 && !memcmp(options, "\1\1\0\0\0\0\0", 8));
    on_cpu(1);
    for (int with = 1; with >= 0; with--) {
        struct cmsghdr control[8];
        struct msghdr m = {.msg_control = control, .msg_controllen = sizeof control};
        OK(send(out, "", 0, 0)), OK(recvmsg(in, &m, 0));
        struct cmsghdr *c = CMSG_FIRSTHDR(&m);
        if (with) {
            CHECK(c->cmsg_type == IP_RECVOPTS && c->cmsg_len == CMSG_LEN(8) && !memcmp(CMSG_DATA(c), options, 8));
            c = CMSG_NXTHDR(&m, c);
            CHECK(c->cmsg_type == IP_RETOPTS && c->cmsg_len == CMSG_LEN(0));
            c = CMSG_NXTHDR(&m, c);
        }
        CHECK(c->cmsg_type == IP_ORIGDSTADDR && c->cmsg_len == CMSG_LEN(sizeof at) && !memcmp(CMSG_DATA(c), &at, sizeof at));
        OK(setsockopt(out, IPPROTO_IP, IP_OPTIONS, NULL, 0));
    }
    OK(getsockopt(out, IPPROTO_IP, IP_OPTIONS, options, &size));
    CHECK_EQ(size, 0);
}
