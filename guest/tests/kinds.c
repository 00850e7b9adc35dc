/* What each kind of open file makes of the calls that are meant for another kind, and of their rarer arguments. */
#include "check.h"

#include <arpa/inet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <termio.h>

static char buffer[3 * PAGE];
static int ends[2];

CASE(only_what_is_stored_can_be_synced) {
    int file = OK(open("f", O_CREAT | O_WRONLY, 0600)), folder = OK(open(".", O_RDONLY)), null = OK(open("/dev/null", O_RDWR));
    OK(fsync(file));
    OK(fsync(folder));
    CHECK_ERR(fdatasync(null), EINVAL);
    CHECK_ERR(fsync(OK(open("/proc/self/stat", O_RDONLY))), EINVAL);
    OK(sync_file_range(file, 0, 1, SYNC_FILE_RANGE_WRITE));
    CHECK_ERR(sync_file_range(null, 0, 1, 0), ESPIPE);
    CHECK_ERR(sync_file_range(file, -1, 1, 0), EINVAL);
    CHECK_ERR(sync_file_range(file, 0, -1, 0), EINVAL);
    CHECK_ERR(sync_file_range(file, 0, 1, 8), EINVAL);
}

CASE(only_a_readable_file_can_be_read_ahead) {
    CHECK_ERR(readahead(OK(open("f", O_CREAT | O_WRONLY, 0600)), 0, 1), EBADF);
    OK(readahead(OK(open("f", O_RDONLY)), 0, 1));
    CHECK_ERR(readahead(OK(open(".", O_RDONLY)), 0, 1), EINVAL);
    CHECK_ERR(readahead(OK(open("/dev/zero", O_RDONLY)), 0, 1), EINVAL);
}

CASE(copy_into_a_folder_says_that_it_is_one) {
    int file = OK(open("f", O_CREAT | O_RDONLY, 0600));
    CHECK_ERR(copy_file_range(file, NULL, OK(open(".", O_RDONLY)), NULL, 1, 0), EISDIR);
    CHECK_ERR(copy_file_range(file, NULL, OK(open("f", O_RDONLY)), NULL, 1, 0), EBADF);
}

CASE(zeros_can_be_spliced) {
    int zero = OK(open("/dev/zero", O_RDONLY));
    OK(pipe(ends));
    memset(buffer, 1, sizeof buffer);
    CHECK_EQ(splice(zero, NULL, ends[1], NULL, 5000, 0), 5000);
    CHECK_EQ(sendfile(ends[1], zero, NULL, 7), 7);
    CHECK_EQ(read(ends[0], buffer, sizeof buffer), 5007);
    CHECK(buffer[0] == 0 && buffer[5006] == 0);
    CHECK_ERR(splice(zero, NULL, ends[1], NULL, 1, 0x100), EINVAL);
    CHECK_EQ(splice(-1, NULL, -1, NULL, 0, 0), 0);
}

CASE(pipe_of_packets_keeps_their_bounds) {
    OK(pipe2(ends, O_DIRECT));
    CHECK(!(fcntl(ends[0], F_GETFL) & O_DIRECT) && fcntl(ends[1], F_GETFL) & O_DIRECT);
    EXITS(CHILD(1, {
        CHECK_EQ(write(ends[1], "one", 3), 3);
        CHECK_EQ(write(ends[1], "second", 6), 6);
        CHECK_EQ(write(ends[1], buffer, PAGE + 1), PAGE + 1);
    }), 0);
    CHECK_EQ(read(ends[0], buffer, 100), 3);
    CHECK_EQ(read(ends[0], buffer, 2), 2);
    CHECK_EQ(read(ends[0], buffer, sizeof buffer), PAGE);
    CHECK_EQ(read(ends[0], buffer, sizeof buffer), 1);

    OK(fcntl(ends[1], F_SETFL, O_DIRECT | O_NONBLOCK));
    int room = OK(fcntl(ends[1], F_GETPIPE_SZ)) / PAGE;
    for (int i = 0; i < room; i++) CHECK_EQ(write(ends[1], "x", 1), 1);
    CHECK_ERR(write(ends[1], "x", 1), EAGAIN);
    CHECK_ERR(fcntl(ends[1], F_SETPIPE_SZ, PAGE), EBUSY);
    CHECK_ERR(fcntl(ends[1], F_SETPIPE_SZ, 0x80000001), EINVAL);
}

CASE(sockets_describe_the_loopback_interface) {
    int s = OK(socket(AF_INET, SOCK_DGRAM, 0));
    struct ifreq all[64], one = {.ifr_name = "lo"};
    struct ifconf list = {sizeof all, {.ifcu_req = all}};
    OK(ioctl(s, SIOCGIFCONF, &list));
    CHECK(list.ifc_len >= (int)sizeof one);
    CHECK_STR(all[0].ifr_name, "lo");
    CHECK_EQ(((struct sockaddr_in *)&all[0].ifr_addr)->sin_addr.s_addr, htonl(INADDR_LOOPBACK));
    OK(ioctl(s, SIOCGIFFLAGS, &one));
    CHECK_EQ(one.ifr_flags, IFF_UP | IFF_LOOPBACK | IFF_RUNNING);
    OK(ioctl(s, SIOCGIFNETMASK, &one));
    CHECK_EQ(((struct sockaddr_in *)&one.ifr_netmask)->sin_addr.s_addr, htonl(0xff000000));
    OK(ioctl(s, SIOCGIFHWADDR, &one));
    CHECK_EQ(one.ifr_hwaddr.sa_family, ARPHRD_LOOPBACK);
    OK(ioctl(s, SIOCGIFMTU, &one));
    CHECK_EQ(one.ifr_mtu, 65536);
    CHECK_ERR(ioctl(s, SIOCSIFFLAGS, NULL), EFAULT);
    CHECK_ERR(ioctl(s, SIOCGIFMTU, &(struct ifreq){.ifr_name = "nothing"}), ENODEV);
}

CASE(sockets_refuse_with_linuxs_reason) {
    int tcp = OK(socket(AF_INET, SOCK_STREAM, 0)), listener = OK(socket(AF_INET, SOCK_STREAM, 0)), value = 1;
    struct sockaddr_in address;
    socklen_t size = sizeof address;
    OK(listen(listener, 1));
    OK(getsockname(listener, (struct sockaddr *)&address, &size));
    OK(connect(tcp, (struct sockaddr *)&address, size));
    CHECK_ERR(recv(tcp, buffer, 1, MSG_OOB), EINVAL);
    OK(ioctl(tcp, SIOCATMARK, &value));
    CHECK_EQ(value, 0);
    CHECK_ERR(getsockopt(tcp, IPPROTO_UDP, 1, &value, &size), EOPNOTSUPP);
    CHECK_ERR(setsockopt(tcp, IPPROTO_UDP, 1, &value, sizeof value), ENOPROTOOPT);
    CHECK_ERR(recvmsg(tcp, &(struct msghdr){.msg_name = &address, .msg_namelen = -1}, MSG_DONTWAIT), EINVAL);
    CHECK_ERR(read(OK(socket(AF_UNIX, SOCK_STREAM, 0)), buffer, 1), EINVAL);
    CHECK_ERR(socket(AF_INET, SOCK_RAW, 0), EPROTONOSUPPORT);
    CHECK_ERR(socket(AF_INET, 11, 0), EINVAL);
}

CASE(terminal_has_the_narrow_modes_too) {
    int master = OK(posix_openpt(O_RDWR | O_NOCTTY));
    struct termios before, after;
    struct termio narrow;
    OK(tcgetattr(master, &before));
    OK(ioctl(master, TCGETA, &narrow));
    CHECK(narrow.c_lflag == (uint16_t)before.c_lflag && narrow.c_cc[VINTR] == before.c_cc[VINTR]);
    narrow.c_lflag &= ~ECHO;
    OK(ioctl(master, TCSETAW, &narrow));
    OK(tcgetattr(master, &after));
    CHECK(after.c_lflag == (before.c_lflag & ~ECHO) && after.c_cc[VSUSP] == before.c_cc[VSUSP]);
}

static struct stat made(const char *path, int is_folder) {
    struct stat st;
    is_folder ? OK(mkdir(path, 0700)) : OK(close(OK(creat(path, 0600))));
    OK(stat(path, &st));
    return st;
}

CASE(set_group_id_folder_passes_its_group_on) {
    gid_t group = geteuid() == 0 ? 42 : getegid();
    made("shared", 1);
    CHECK_EQ(made("shared/early", 0).st_gid, getegid());
    OK(close(OK(creat("shared/unseen", 0600))));
    OK(chown("shared", -1, group));
    OK(chmod("shared", 02770));
    EXITS(CHILD(1, {
        struct stat file = made("shared/file", 0), folder = made("shared/folder", 1);
        CHECK(file.st_gid == group && !(file.st_mode & S_ISGID));
        CHECK(folder.st_gid == group && folder.st_mode & S_ISGID);
        OK(fstat(OK(open("shared", O_TMPFILE | O_RDWR, 0600)), &file));
        CHECK_EQ(file.st_gid, group);
    }), 0);
    CHECK_EQ(made("shared/folder/deeper", 0).st_gid, group);
    OK(chmod("shared", 0770));
    EXITS(CHILD(2, CHECK(!(made("shared/late", 1).st_mode & S_ISGID))), 0);
    CHECK_EQ(made("shared/later", 0).st_gid, getegid());
}

/* The change comes while names are being made and removed on several kernels. */
CASE(busy_folder_passes_its_new_group_on_at_once) {
    gid_t group = geteuid() == 0 ? 42 : getegid();
    atomic_int *count = shared_memory(PAGE), *changed = count + 100;
    pid_t makers[6];
    OK(chown(".", -1, group));
    for (int i = 0; i < COUNT(makers); i++) makers[i] = CHILD(i + 1, {
        for (int serial = 0, late = 0; late < 20; serial++) {
            int after = *changed;
            sprintf(buffer, "%d.%d", i, serial);
            gid_t got = made(buffer, 0).st_gid;
            OK(unlink(buffer));
            if (after) CHECK_EQ(got, group);
            late += after;
            if (serial == 30) ++*count;
        }
    });
    AWAIT(*count == COUNT(makers));
    OK(chmod(".", 02700));
    *changed = 1;
    for (int i = 0; i < COUNT(makers); i++) EXITS(makers[i], 0);
}
