/* What root is refused once it has given up one capability. */
#include "check.h"

#include <linux/capability.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

enum { STRANGER = 7 };

static void give_up(int capability) {
    struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
    struct __user_cap_data_struct sets[2];
    OK(syscall(SYS_capget, &header, sets));
    sets[0].effective &= ~(1u << capability);
    OK(syscall(SYS_capset, &header, sets));
}

static void make(const char *path, mode_t mode, int owner) {
    OK(S_ISDIR(mode) ? mkdir(path, 0) : mknod(path, 0, 0));
    OK(chown(path, owner, owner));
    OK(chmod(path, mode & 07777));
}

static int bind_port(int type, int port) {
    struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    return bind(OK(socket(AF_INET, type, 0)), (void *)&address, sizeof address);
}

CHIP_CASE(low_ports_need_a_capability) {
    OK(bind_port(SOCK_STREAM, 1022));
    give_up(CAP_NET_BIND_SERVICE);
    CHECK_ERR(bind_port(SOCK_STREAM, 1023), EACCES);
    CHECK_ERR(bind_port(SOCK_DGRAM, 1), EACCES);
    OK(bind_port(SOCK_STREAM, 1024));
    OK(bind_port(SOCK_STREAM, 0));
}

CHIP_CASE(only_the_owner_sets_a_mode) {
    make("mine", 0644, 0);
    make("theirs", 0666, STRANGER);
    EXITS(CHILD(1, {
        give_up(CAP_FOWNER);
        OK(chmod("mine", 0600));
        CHECK_ERR(chmod("theirs", 0600), EPERM);
        CHECK_ERR(fchmod(OK(open("theirs", O_RDWR)), 0600), EPERM);
    }), 0);
}

CHIP_CASE(only_a_member_of_the_group_sets_its_bit) {
    struct stat st;
    make("mine", 0644, 0);
    make("theirs", 0644, STRANGER);
    give_up(CAP_FSETID);
    OK(chmod("mine", 02755));
    OK(chmod("theirs", 02755));
    OK(stat("mine", &st));
    CHECK_EQ(st.st_mode & 07777, 02755);
    OK(stat("theirs", &st));
    CHECK_EQ(st.st_mode & 07777, 0755);
}

CHIP_CASE(only_the_owner_chooses_times_but_a_writer_may_touch) {
    struct timespec chosen[2] = {{1}, {1}};
    make("mine", 0, 0);
    make("open", 0666, STRANGER);
    make("shut", 0644, STRANGER);
    EXITS(CHILD(1, {
        give_up(CAP_FOWNER);
        CHECK_ERR(utimensat(AT_FDCWD, "open", chosen, 0), EPERM);
        OK(utimensat(AT_FDCWD, "shut", NULL, 0));
        give_up(CAP_DAC_OVERRIDE);
        CHECK_ERR(utimensat(AT_FDCWD, "shut", NULL, 0), EACCES);
        OK(utimensat(AT_FDCWD, "open", NULL, 0));
        OK(utimensat(AT_FDCWD, "mine", chosen, 0));
        OK(utimensat(AT_FDCWD, "/dev/null", NULL, 0));
    }), 0);
}

CHIP_CASE(sticky_directory_keeps_the_names_of_others) {
    make("theirs", S_IFDIR | 01777, STRANGER);
    make("theirs/theirs", 0666, STRANGER);
    make("theirs/folder", S_IFDIR | 0777, STRANGER);
    make("theirs/mine", 0, 0);
    make("mine", S_IFDIR | 01777, 0);
    make("mine/theirs", 0, STRANGER);
    EXITS(CHILD(1, {
        give_up(CAP_FOWNER);
        CHECK_ERR(unlink("theirs/theirs"), EPERM);
        CHECK_ERR(rmdir("theirs/folder"), EPERM);
        CHECK_ERR(rename("theirs/theirs", "out"), EPERM);
        CHECK_ERR(rename("theirs/mine", "theirs/theirs"), EPERM);
        CHECK_ERR(renameat2(AT_FDCWD, "theirs/mine", AT_FDCWD, "theirs/theirs", RENAME_NOREPLACE), EEXIST);
        CHECK_ERR(rmdir("theirs/."), EINVAL);
        OK(rename("theirs/mine", "theirs/new"));
        OK(unlink("theirs/new"));
        OK(unlink("mine/theirs"));
    }), 0);
    give_up(CAP_DAC_OVERRIDE);
    OK(unlink("theirs/theirs"));
    OK(rmdir("theirs/folder"));
}

#define AT(path) (void *)&(struct sockaddr_un){AF_UNIX, path}, sizeof(struct sockaddr_un)

static int datagrams(void) { return OK(socket(AF_UNIX, SOCK_DGRAM, 0)); }

CHIP_CASE(modes_bind_the_paths_of_sockets) {
    make("full", S_IFDIR | 0500, 0);
    make("shut", S_IFDIR | 0600, 0);
    OK(bind(datagrams(), AT("full/s")));
    OK(bind(datagrams(), AT("shut/s")));
    OK(bind(datagrams(), AT("deaf")));
    OK(chmod("deaf", 0577));
    EXITS(CHILD(1, {
        give_up(CAP_DAC_OVERRIDE);
        give_up(CAP_DAC_READ_SEARCH);
        CHECK_ERR(bind(datagrams(), AT("full/new")), EACCES);
        CHECK_ERR(bind(datagrams(), AT("full/s")), EADDRINUSE);
        CHECK_ERR(connect(datagrams(), AT("shut/s")), EACCES);
        CHECK_ERR(connect(datagrams(), AT("deaf")), EACCES);
        CHECK_ERR(sendto(datagrams(), "x", 1, 0, AT("deaf")), EACCES);
        OK(connect(datagrams(), AT("full/s")));
        OK(sendto(datagrams(), "x", 1, 0, AT("full/s")));
        OK(bind(datagrams(), AT("new")));
    }), 0);
}
