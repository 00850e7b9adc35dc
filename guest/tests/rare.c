/* Calls that few programs but builds and their tests use. */
#include "check.h"

#include <sys/prctl.h>
#include <sys/uio.h>
#include <sys/xattr.h>

/* Not every file system of a host has them. */
CHIP_CASE(extended_attributes_are_seen_from_every_cpu) {
    char value[64];
    on_cpu(0);
    int fd = OK(creat("f", 0644));
    OK(symlink("f", "link"));
    on_cpu(1);
    CHECK_ERR(getxattr("f", "user.a", value, sizeof value), ENODATA);
    EXITS(CHILD(2, OK(setxattr("link", "user.a", "one", 3, XATTR_CREATE)); OK(fsetxattr(fd, "trusted.b", "", 0, 0))), 0);
    CHECK_EQ(getxattr("f", "user.a", NULL, 0), 3);
    CHECK_ERR(getxattr("f", "user.a", value, 2), ERANGE);
    CHECK(fgetxattr(fd, "user.a", value, sizeof value) == 3 && !memcmp(value, "one", 3));
    CHECK(listxattr("f", value, sizeof value) == 17 && !memcmp(value, "user.a\0trusted.b", 17));
    CHECK_ERR(setxattr("f", "user.a", "", 0, XATTR_CREATE), EEXIST);
    CHECK_ERR(setxattr("f", "user.c", "", 0, XATTR_REPLACE), ENODATA);
    CHECK_ERR(setxattr("f", "other.c", "", 0, 0), EOPNOTSUPP);
    CHECK_ERR(lsetxattr("link", "user.a", "", 0, 0), EPERM);
    EXITS(CHILD(3, OK(removexattr("f", "user.a"))), 0);
    CHECK_ERR(getxattr("f", "user.a", value, sizeof value), ENODATA);
}

/* Only root may. */
CHIP_CASE(no_path_leads_out_of_a_new_root) {
    char path[PATH_MAX];
    OK(mkdir("root", 0755));
    OK(mkdir("root/d", 0755));
    OK(symlink("/d", "root/link"));
    EXITS(CHILD(1, {
        OK(chroot("root"));
        OK(syscall(SYS_getcwd, path, sizeof path));
        CHECK(!strncmp(path, "(unreachable)/", 14));
        EXITS(CHILD(2, OK(chdir("/../../link")); CHECK_STR(getcwd(path, sizeof path), "/d"); OK(creat("../../f", 0644))), 0);
        CHECK_ERR(access("/tmp", F_OK), ENOENT);
    }), 0);
    OK(access("root/f", F_OK));
}

CASE(tee_copies_and_vmsplice_moves) {
    int a[2], b[2];
    char got[8] = "";
    on_cpu(0);
    OK(pipe(a));
    on_cpu(1);
    OK(pipe(b));
    CHECK_ERR(tee(a[0], b[1], 8, SPLICE_F_NONBLOCK), EAGAIN);
    CHECK_ERR(tee(a[0], a[1], 8, 0), EINVAL);
    pid_t pid = CHILD(2, CHECK_EQ(tee(a[0], b[1], 3, 0), 3));
    CHECK_EQ(vmsplice(a[1], (struct iovec[]){{"abc", 3}}, 1, 0), 3);
    EXITS(pid, 0);
    CHECK_EQ(vmsplice(a[1], (struct iovec[]){{"d", 1}, {"e", 1}}, 2, 0), 2);
    CHECK_EQ(vmsplice(b[0], &(struct iovec){got, 7}, 1, 0), 3);
    CHECK_STR(got, "abc");
    CHECK_EQ(read(a[0], got, 7), 5);
    CHECK_STR(got, "abcde");
}
