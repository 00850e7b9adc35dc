/* Makes a tmpfs on ./root its root, with ./data in it read-only, and prints data/file from there. */
#include "../../guest/base.h"

#include <linux/openat2.h>
#include <sys/mount.h>

static void set(const char *path, const char *format, int id) { OK(dprintf(OK(open(path, O_WRONLY)), format, id)); }

int main(void) {
    struct open_how in_root = {.resolve = RESOLVE_IN_ROOT};
    OK(syscall(SYS_openat2, OK(open("data", O_PATH)), "/file", &in_root, sizeof in_root));
    int uid = geteuid(), gid = getegid();
    OK(unshare(CLONE_NEWUSER | CLONE_NEWNS));
    set("/proc/self/setgroups", "deny", 0);
    set("/proc/self/uid_map", "0 %d 1", uid);
    set("/proc/self/gid_map", "0 %d 1", gid);
    OK(mount("scratch", "root", "tmpfs", 0, NULL));
    OK(mkdir("root/data", 0755));
    OK(mount("data", "root/data", NULL, MS_BIND, NULL));
    OK(mount(NULL, "root/data", NULL, MS_BIND | MS_REMOUNT | MS_RDONLY, NULL));
    OK(chdir("root"));
    OK(syscall(SYS_pivot_root, ".", "."));
    OK(umount2(".", MNT_DETACH));
    CHECK_ERR(access("/usr/bin/sh", F_OK), ENOENT);
    CHECK_ERR(unlink("/data/file"), EROFS);
    char text[16];
    OK(write(1, text, OK(read(OK(open("/../data/file", O_RDONLY)), text, sizeof text))));
}
