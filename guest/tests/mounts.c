/* mount, umount2 and pivot_root. */
#include "check.h"
#include "mounting.h"

#include <dirent.h>
#include <linux/openat2.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/inotify.h>
#include <sys/sysmacros.h>

static char *cwd(void) { return getcwd(NULL, 0); }

static char *under_cwd(const char *name) {
    char *path;
    OK(asprintf(&path, "%s/%s", cwd(), name));
    return path;
}

static char *path_of(int fd) {
    char *path;
    OK(asprintf(&path, "/proc/self/fd/%d", fd));
    return path;
}

/* Gives a mount's line of mountinfo, from its root to its first option, or NULL. */
static char *listed(const char *root, const char *name, const char *access) {
    char *text;
    OK(asprintf(&text, " %s %s %s", root, under_cwd(name), access));
    return strstr(contents("/proc/self/mountinfo"), text);
}

MOUNT_CASE(tmpfs_covers_a_directory_until_it_is_unmounted) {
    OK(mkdir("m", 0755));
    PUT("m/below", "1");
    TMPFS("m", 0, "mode=750,uid=5,gid=6");
    struct stat st = stat_of("m");
    CHECK(st.st_mode == (S_IFDIR | 0750) && st.st_uid == 5 && st.st_gid == 6 && st.st_dev != stat_of(".").st_dev);
    ABSENT("m/below");
    PUT("m/first", "2");
    on_cpu(2);
    TMPFS("m", 0, NULL);
    CHECK_EQ(stat_of("m").st_mode, S_IFDIR | 01777);
    ABSENT("m/first");
    CHECK_EQ(stat_of("m/..").st_ino, stat_of(".").st_ino);
    CHECK_ERR(rmdir("m"), EBUSY);
    CHECK_ERR(unlink("m"), EISDIR);
    CHECK_ERR(rename("m", "n"), EBUSY);
    OK(umount("m"));
    HOLDS("m/first", "2");
    CHECK_ERR(rename("m/first", "out"), EXDEV);
    on_cpu(3);
    OK(umount("m"));
    HOLDS("m/below", "1");
    CHECK_ERR(umount("m"), EINVAL);
}

MOUNT_CASE(bad_mounts_are_refused) {
    OK(mkdir("m", 0755));
    PUT("file", "");
    CHECK_ERR(mount("x", "absent", "tmpfs", 0, NULL), ENOENT);
    CHECK_ERR(mount("x", "file", "tmpfs", 0, NULL), ENOTDIR);
    CHECK_ERR(mount("x", "m", "nothing", 0, NULL), ENODEV);
    CHECK_ERR(mount("x", "m", NULL, 0, NULL), EINVAL);
    CHECK_ERR(mount("x", (char *)8, "tmpfs", 0, NULL), EFAULT);
    CHECK_ERR(mount("x", "m", "tmpfs", 0, "size=1x"), EINVAL);
    CHECK_ERR(mount("x", "m", "tmpfs", 0, "colour=red"), EINVAL);
    CHECK_ERR(mount("file", "m", NULL, MS_BIND, NULL), ENOTDIR);
    CHECK_ERR(mount("m", "file", NULL, MS_BIND, NULL), ENOTDIR);
    CHECK_ERR(mount("absent", "m", NULL, MS_BIND, NULL), ENOENT);
    CHECK_ERR(mount("", "m", NULL, MS_BIND, NULL), EINVAL);
    CHECK_ERR(mount(NULL, "m", NULL, MS_PRIVATE, NULL), EINVAL);
    CHECK_ERR(mount(NULL, "/", NULL, MS_PRIVATE | MS_SLAVE, NULL), EINVAL);
    CHECK_ERR(restrict_mount("m", MS_RDONLY), EINVAL);
    CHECK_ERR(umount2("m", 0x100), EINVAL);
    int ends[2];
    OK(pipe(ends));
    CHECK_ERR(mount(path_of(ends[0]), "file", NULL, MS_BIND, NULL), EINVAL);
    EXITS(CHILD(2, OK(setuid(1000)), CHECK_ERR(mount("x", "/", "tmpfs", 0, NULL), EPERM), CHECK_ERR(unshare(CLONE_NEWNS), EPERM)), 0);
    OK(chdir("m"));
    OK(rmdir("../m"));
    CHECK_ERR(mount("x", ".", "tmpfs", 0, NULL), ENOENT);
}

MOUNT_CASE(tmpfs_keeps_to_its_size) {
    static char block[PAGE];
    struct statvfs fs;
    TMPFS("m", 0, "size=64k");
    int fd = OK(creat("m/file", 0644)), blocks = 0;
    while (write(fd, block, PAGE) == PAGE) CHECK(++blocks <= 16);
    CHECK(errno == ENOSPC && blocks >= 15);
    CHECK_ERR(mount(NULL, "m", NULL, MS_REMOUNT, "size=8k"), EINVAL);
    OK(mount(NULL, "m", NULL, MS_REMOUNT, "size=1m"));
    CHECK_EQ(write(fd, block, PAGE), PAGE);
    OK(statvfs("m", &fs));
    CHECK_EQ(fs.f_blocks * fs.f_frsize, 1 << 20);
    CHECK(strstr(listed("/", "m", "rw"), " - tmpfs scratch rw,size=1024k"));
}

MOUNT_CASE(bind_shows_the_same_files_in_another_place) {
    TMPFS("m", 0, NULL);
    OK(mkdir("m/from", 0755));
    OK(mkdir("m/from/deep", 0755));
    BIND("m/from", "a b", 0);
    CHECK(listed("/from", "a\\040b", "rw"));
    int watcher = OK(inotify_init1(IN_NONBLOCK));
    OK(inotify_add_watch(watcher, "m/from", IN_CREATE));
    on_cpu(2);
    PUT("a b/file", "text");
    HOLDS("m/from/file", "text");
    OK(read(watcher, (char[256]){0}, 256));
    CHECK_EQ(stat_of("a b").st_dev, stat_of("m").st_dev);
    CHECK_ERR(rename("a b/file", "m/from/other"), EXDEV);
    CHECK_ERR(link("a b/file", "m/from/other"), EXDEV);
    OK(link("a b/file", "a b/deep/other"));
    int fd = OK(open("a b/file", O_RDONLY));
    CHECK_STR(link_target(path_of(fd)), under_cwd("a b/file"));
    long id = field(contents("/proc/self/fdinfo/%d", fd), "mnt_id:");
    char *line = listed("/from", "a\\040b", "rw"), *deep = under_cwd("a b/deep"), *start = cwd();
    while (line[-1] != '\n') line--;
    CHECK_EQ(atol(line), id);
    OK(chdir("a b/deep"));
    on_cpu(3);
    CHECK_STR(cwd(), deep);
    CHECK_STR(link_target("/proc/self/cwd"), deep);
    OK(chdir("../.."));
    CHECK_STR(cwd(), start);
    OK(rename("m/from", "m/moved"));
    CHECK(listed("/moved", "a\\040b", "rw"));
    OK(umount("m"));
    HOLDS("a b/file", "text");
}

MOUNT_CASE(removed_directory_is_neither_bound_nor_moved) {
    OK(mkdir("source", 0755));
    OK(mkdir("other", 0755));
    BIND("source", "target", 0);
    int source = OK(open("source", O_RDONLY));
    OK(rmdir("source"));
    on_cpu(2);
    CHECK_ERR(mount(path_of(source), "other", NULL, MS_BIND, NULL), ENOENT);
    CHECK_ERR(mount("target", "other", NULL, MS_BIND | MS_REC, NULL), ENOENT);
    CHECK_ERR(mount("target", "other", NULL, MS_MOVE, NULL), ENOENT);
    CHECK_ERR(syscall(SYS_pivot_root, "target", "other"), ENOENT);
    OK(umount("target"));
}

static void expect_event(int watcher, int watch, int mask) {
    struct inotify_event event;
    CHECK_EQ(read(watcher, &event, sizeof event), sizeof event);
    CHECK_EQ(event.wd, watch);
    CHECK_EQ(event.mask, mask);
}

MOUNT_CASE(watches_end_with_their_tmpfs) {
    TMPFS("m", 0, "");
    PUT("m/file", "");
    BIND("m", "again", 0);
    int of_file = OK(inotify_init()), file = OK(inotify_add_watch(of_file, "m/file", IN_ATTRIB));
    on_cpu(2);
    int of_top = OK(inotify_init()), outside = OK(inotify_add_watch(of_top, ".", IN_MOVE_SELF));
    int top = OK(inotify_add_watch(of_top, "m", IN_CREATE));
    OK(umount("m"));
    OK(chmod("again/file", 0600));
    OK(umount("again"));
    expect_event(of_file, file, IN_ATTRIB);
    expect_event(of_file, file, IN_UNMOUNT);
    expect_event(of_file, file, IN_IGNORED);
    expect_event(of_top, top, IN_UNMOUNT | IN_ISDIR);
    expect_event(of_top, top, IN_IGNORED);
    OK(inotify_rm_watch(of_top, outside));
}

MOUNT_CASE(bound_file_outlives_its_name) {
    PUT("source", "new");
    PUT("target", "old");
    BIND("source", "target", 0);
    OK(unlink("source"));
    on_cpu(2);
    HOLDS("target", "new");
    CHECK(strstr(contents("/proc/self/mountinfo"), "/source//deleted "));
    PUT("target", "newer");
    on_cpu(3);
    HOLDS("target", "newer");
    CHECK_ERR(unlink("target"), EBUSY);
    CHECK_ERR(open("target/", O_RDONLY), ENOTDIR);
    PUT("other", "");
    CHECK_ERR(rename("other", "target"), EBUSY);
    BIND("/dev/null", "other", 0);
    CHECK_EQ(stat_of("other").st_rdev, makedev(1, 3));
    CHECK_STR(link_target(path_of(OK(open("other", O_RDWR)))), under_cwd("other"));
    OK(restrict_mount("target", MS_RDONLY));
    CHECK_ERR(creat("target", 0644), EROFS);
    OK(umount("target"));
    HOLDS("target", "old");
}

MOUNT_CASE(only_a_recursive_bind_takes_the_mounts_beneath) {
    OK(mkdir("from", 0755));
    TMPFS("beside", 0, NULL);
    TMPFS("from/inner", 0, NULL);
    TMPFS("from/inner/most", 0, NULL);
    TMPFS("from/kept", 0, NULL);
    PUT("from/inner/most/file", "x");
    PUT("from/kept/file", "y");
    OK(mount(NULL, "from/kept", NULL, MS_UNBINDABLE, NULL));
    on_cpu(2);
    BIND("from", "flat", 0);
    BIND("from", "whole", MS_REC);
    ABSENT("flat/inner/most");
    HOLDS("whole/inner/most/file", "x");
    ABSENT("whole/kept/file");
    CHECK_ERR(mount("from/kept", "flat", NULL, MS_BIND, NULL), EINVAL);
    CHECK_ERR(umount("whole"), EBUSY);
    OK(umount("whole/inner/most"));
    OK(umount("whole/inner"));
    OK(umount("whole"));
    HOLDS("from/inner/most/file", "x");
    BIND("/", "flat", 0);
    OK(access("flat/proc/../proc", F_OK));
    ABSENT("flat/proc/self");
    BIND("/", "whole", MS_REC);
    OK(access("whole/proc/self", F_OK));
}

MOUNT_CASE(read_only_mount_refuses_every_change) {
    struct statvfs fs;
    OK(mkdir("rw", 0755));
    OK(mkdir("rw/dir", 0755));
    PUT("rw/file", "text");
    BIND("rw", "ro", 0);
    int writer = OK(open("ro/file", O_WRONLY)), reader = OK(open("ro/file", O_RDONLY)), dir = OK(open("ro", O_PATH));
    on_cpu(2);
    CHECK_ERR(restrict_mount("ro", MS_RDONLY), EBUSY);
    OK(close(writer));
    OK(restrict_mount("ro", MS_RDONLY));
    on_cpu(3);
    CHECK_ERR(open("ro/file", O_WRONLY), EROFS);
    CHECK_ERR(open("ro/file", O_RDONLY | O_TRUNC), EROFS);
    CHECK_ERR(open(path_of(reader), O_RDWR), EROFS);
    CHECK_ERR(open(path_of(reader), O_RDONLY | O_TRUNC), EROFS);
    CHECK_ERR(open(path_of(OK(open("ro/file", O_PATH))), O_RDWR), EROFS);
    CHECK_ERR(open("ro", O_TMPFILE | O_RDWR, 0600), EROFS);
    CHECK_ERR(openat(dir, "new", O_CREAT | O_RDONLY, 0600), EROFS);
    CHECK_ERR(truncate("ro/file", 0), EROFS);
    CHECK_ERR(chmod("ro/file", 0), EROFS);
    CHECK_ERR(fchmod(reader, 0), EROFS);
    CHECK_ERR(futimens(reader, NULL), EROFS);
    CHECK_ERR(chown("ro/dir", 1, 1), EROFS);
    CHECK_ERR(access("ro/file", W_OK), EROFS);
    CHECK_ERR(mkdir("ro/new", 0755), EROFS);
    CHECK_ERR(mkdir("ro/dir", 0755), EEXIST);
    CHECK_ERR(symlink("file", "ro/new"), EROFS);
    CHECK_ERR(link("ro/file", "ro/new"), EROFS);
    CHECK_ERR(link("ro/file", "new"), EXDEV);
    CHECK_ERR(rename("ro/file", "ro/new"), EROFS);
    CHECK_ERR(unlink("ro/file"), EROFS);
    CHECK_ERR(rmdir("ro/dir"), EROFS);
    OK(fstatvfs(reader, &fs));
    CHECK(fs.f_flag & ST_RDONLY);
    HOLDS("ro/file", "text");
    PUT("rw/file", "other");
    HOLDS("ro/file", "other");
    OK(restrict_mount("ro", 0));
    OK(unlinkat(dir, "file", 0));
}

MOUNT_CASE(remount_of_a_file_system_binds_all_its_mounts) {
    TMPFS("a", 0, NULL);
    BIND("a", "b", 0);
    OK(mount(NULL, "a", NULL, MS_REMOUNT | MS_RDONLY, NULL));
    CHECK_ERR(mkdir("b/new", 0755), EROFS);
    CHECK(listed("/", "a", "ro") && listed("/", "b", "rw"));
    OK(mount(NULL, "a", NULL, MS_REMOUNT, NULL));
    OK(mkdir("b/new", 0755));
}

HELPER(exit_with_euid) { return geteuid(); }

MOUNT_CASE(mount_can_forbid_programs_devices_and_links) {
    TMPFS("m", MS_NOEXEC | MS_NODEV | MS_NOSYMFOLLOW, NULL);
    int from = OK(open(self, O_RDONLY)), to = OK(creat("m/program", 0755));
    static char buffer[1 << 16];
    for (int n; (n = OK(read(from, buffer, sizeof buffer)));) CHECK_EQ(write(to, buffer, n), n);
    OK(fchown(to, 7, 7));
    OK(fchmod(to, 04755));
    OK(close(to));
    OK(mknod("m/null", S_IFCHR | 0666, makedev(1, 3)));
    OK(symlink("program", "m/link"));
    CHECK(listed("/", "m", "rw,nodev,noexec"));
    CHECK_ERR(open("m/null", O_RDONLY), EACCES);
    CHECK_ERR(open("m/link", O_RDONLY), ELOOP);
    CHECK_ERR(access("m/program", X_OK), EACCES);
    CHECK_ERR(execl("m/program", "program", "exit_with_euid", NULL), EACCES);
    int fd = OK(open("m/program", O_RDONLY));
    CHECK_ERR(mmap(NULL, PAGE, PROT_READ | PROT_EXEC, MAP_PRIVATE, fd, 0), EPERM);
    CHECK_ERR(mprotect(OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, fd, 0)), PAGE, PROT_READ | PROT_EXEC), EACCES);
    OK(restrict_mount("m", MS_NOSUID));
    OK(open("m/null", O_RDONLY));
    EXITS(CHILD(2, OK(execl("m/link", "program", "exit_with_euid", NULL))), 0);
    OK(restrict_mount("m", 0));
    EXITS(CHILD(2, OK(execl("m/link", "program", "exit_with_euid", NULL))), 7);
}

MOUNT_CASE(mount_in_use_anywhere_is_busy) {
    struct baton ready = new_baton(), go = new_baton();
    TMPFS("m", 0, NULL);
    PUT("m/file", "text");
    pid_t user = CHILD(2, {
        int fd = OK(open("m/file", O_RDONLY));
        on_cpu(3);
        pass(ready), take(go);
        void *page = OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0));
        OK(close(fd));
        pass(ready), take(go);
        OK(munmap(page, PAGE));
        OK(chdir("m"));
        on_cpu(4);
        pass(ready), take(go);
    });
    for (int i = 0; i < 3; i++) {
        take(ready);
        CHECK_ERR(umount("m"), EBUSY);
        pass(go);
    }
    EXITS(user, 0);
    OK(umount("m"));
}

MOUNT_CASE(detached_mount_serves_those_who_are_in_it) {
    int start = OK(open(".", O_PATH));
    TMPFS("m", 0, NULL);
    PUT("m/file", "text");
    on_cpu(2);
    int dir = OK(open("m", O_RDONLY));
    OK(umount2("m", MNT_DETACH));
    ABSENT("m/file");
    CHECK(!listed("/", "m", "rw"));
    OK(rmdir("m"));
    on_cpu(3);
    OK(fchdir(dir));
    OK(close(dir));
    on_cpu(4);
    HOLDS("../file", "text");
    OK(mkdir("more", 0755));
    CHECK(mount("x", "more", "tmpfs", 0, NULL) == -1);
    char path[PATH_MAX];
    OK(syscall(SYS_getcwd, path, sizeof path));
    CHECK_STR(path, "(unreachable)/");
    for (int i = 0; i < 12; i++) { /* each kernel in turn is the only one to use it */
        on_cpu(i);
        OK(chdir(i % 2 ? ".." : "more"));
    }
    HOLDS("file", "text");
    OK(fchdir(start));
}

MOUNT_CASE(mount_moves_with_all_that_is_on_it) {
    TMPFS("a", 0, NULL);
    TMPFS("a/inner", 0, NULL);
    PUT("a/inner/file", "text");
    OK(mkdir("above", 0755));
    OK(mkdir("above/b", 0755));
    CHECK_ERR(mount("a", "a/inner", NULL, MS_MOVE, NULL), ELOOP);
    CHECK_ERR(mount("above", "a", NULL, MS_MOVE, NULL), EINVAL);
    OK(mount("a", "above/b", NULL, MS_MOVE, NULL));
    ABSENT("a/inner");
    OK(rename("above", "renamed"));
    on_cpu(2);
    HOLDS("renamed/b/inner/file", "text");
    CHECK(listed("/", "renamed/b/inner", "rw"));
}

MOUNT_CASE(no_walk_leaves_a_bind_by_its_back) {
    OK(mkdir("from", 0755));
    OK(mkdir("from/dir", 0755));
    PUT("secret", "");
    BIND("from", "to", 0);
    struct open_how how = {.flags = O_PATH, .resolve = RESOLVE_NO_XDEV};
    CHECK_ERR(syscall(SYS_openat2, AT_FDCWD, "to/dir", &how, sizeof how), EXDEV);
    how.resolve = RESOLVE_BENEATH;
    OK(syscall(SYS_openat2, AT_FDCWD, "to/dir/../../secret", &how, sizeof how));
    how.resolve = RESOLVE_IN_ROOT;
    OK(syscall(SYS_openat2, OK(open("to", O_PATH)), "/../dir", &how, sizeof how));
    int dir = OK(open("to/dir", O_PATH));
    OK(rename("from/dir", "out"));
    CHECK_ERR(openat(dir, "../secret", O_RDONLY), ENOENT);
}

MOUNT_CASE(pivot_root_moves_every_process_of_the_namespace) {
    struct baton go = new_baton();
    char *top = under_cwd("new"), *old = under_cwd("new/old");
    TMPFS("new", 0, NULL);
    PUT("new/file", "text");
    OK(mkdir("new/old", 0755));
    OK(mkdir("new/proc", 0755));
    OK(mount("proc", "new/proc", "proc", 0, NULL));
    CHECK_ERR(syscall(SYS_pivot_root, "new/old", "new/old"), EINVAL);
    CHECK_ERR(syscall(SYS_pivot_root, "new", "new/file"), ENOTDIR);
    CHECK_ERR(syscall(SYS_pivot_root, "/", old), EBUSY);
    OK(chdir("/"));
    pid_t other = CHILD(2, take(go), HOLDS("/file", "text"), HOLDS("../file", "text"), CHECK_STR(cwd(), "/"), CHECK_STR(link_target("/proc/self/root"), "/"));
    OK(syscall(SYS_pivot_root, top, old));
    OK(access("/old/dev/null", F_OK));
    OK(umount2("old", MNT_DETACH));
    ABSENT("/old/dev");
    pass(go);
    EXITS(other, 0);
    int lines = 0;
    for (char *at = contents("/proc/mounts"); (at = strchr(at, '\n')); at++) lines++;
    CHECK_EQ(lines, 2);

    TMPFS("old", 0, NULL);
    PUT("old/last", "");
    OK(chdir("old"));
    OK(syscall(SYS_pivot_root, ".", "."));
    OK(umount2(".", MNT_DETACH));
    OK(access("/../last", F_OK));
}

MOUNT_CASE(devpts_has_terminals_of_its_own) {
    OK(mount("devpts", "/dev/pts", "devpts", 0, "newinstance,ptmxmode=0666,mode=620"));
    for (int i = 0; i < 2; i++) {
        int master = OK(open(i ? "/dev/ptmx" : "/dev/pts/ptmx", O_RDWR | O_NOCTTY));
        OK(unlockpt(master));
        char *name = strdup(ptsname(master));
        CHECK_STR(name, "/dev/pts/0");
        ABSENT("/dev/pts/1");
        on_cpu(2 + i);
        CHECK_STR(ptsname(OK(open("/dev/ptmx", O_RDWR))), "/dev/pts/1");
        CHECK_EQ(scandir("/dev/pts", &(struct dirent **){0}, NULL, NULL), 5);
        CHECK_STR(ttyname(OK(open(name, O_RDWR | O_NOCTTY))), name);
        OK(mount("devpts", "/dev/pts", "devpts", 0, NULL));
        CHECK_ERR(open(name, O_RDWR | O_NOCTTY), ENOENT);
    }
}

/* Each kernel has a process that has just looked, and looks again as soon as the call has returned. */
static void mount_before_watchers(void) {
    enum { WATCHERS = 3, ROUNDS = 4 };
    struct baton looked = new_baton(), go[WATCHERS];
    pid_t watchers[WATCHERS];
    OK(mkdir("from", 0755));
    OK(mkdir("to", 0755));
    PUT("from/file", "");
    for (int i = 0; i < WATCHERS; i++) {
        go[i] = new_baton();
        watchers[i] = CHILD(2 + i, {
            for (int round = 0; round <= ROUNDS; round++) {
                take(go[i]);
                CHECK_EQ(access("to/file", F_OK) == 0, round % 2);
                pass(looked);
            }
        });
    }
    for (int round = 0; round <= ROUNDS; round++) {
        on_cpu(round);
        if (round) OK(round % 2 ? mount("from", "to", NULL, MS_BIND, NULL) : umount("to"));
        for (int i = 0; i < WATCHERS; i++) pass(go[i]);
        for (int i = 0; i < WATCHERS; i++) take(looked);
    }
    for (int i = 0; i < WATCHERS; i++) EXITS(watchers[i], 0);
}

MOUNT_CASE(mount_is_seen_at_once_on_every_cpu) { mount_before_watchers(); }

/* The reference would have to mount in the host's own namespace. */
CHIP_CASE(job_mounts_in_its_first_namespace) { mount_before_watchers(); }

static int events_of(int fd, int wanted, int timeout) {
    struct pollfd file = {fd, wanted, 0};
    OK(poll(&file, 1, timeout));
    return file.revents;
}

static int watch(int epoll, int fd, int events) { return epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &(struct epoll_event){.events = events}); }

CASE(epoll_takes_the_files_of_the_machine_and_few_of_a_process) {
    const char *taken[] = {"/proc/meminfo", "/proc/net/tcp", "/proc/sys/kernel/hostname", "/proc/mounts", "/proc/self/mountinfo"};
    const char *refused[] = {"/proc", "/proc/sys/kernel", "/proc/self/status", "/proc/self/maps", "/proc/self/ns/mnt", "/sys/devices"};
    int epoll = OK(epoll_create1(0)), online = OK(open("/sys/devices/system/cpu/online", O_RDONLY));
    for (int i = 0; i < COUNT(taken); i++) OK(watch(epoll, OK(open(taken[i], O_RDONLY)), EPOLLIN));
    for (int i = 0; i < COUNT(refused); i++) CHECK_ERR(watch(epoll, OK(open(refused[i], O_RDONLY)), EPOLLIN), EPERM);
    OK(watch(epoll, online, EPOLLIN));
    on_cpu(1);
    CHECK_EQ(epoll_wait(epoll, (struct epoll_event[8]){{0}}, 8, 0), COUNT(taken) + 1);
    OK(read(online, (char[64]){0}, 64));
    CHECK_EQ(events_of(online, POLLIN | POLLOUT | POLLPRI, 0), POLLIN | POLLOUT);
}

static void poll_for_mounts(void) {
    struct epoll_event event;
    OK(mkdir("m", 0755));
    on_cpu(2);
    int fd = OK(open("/proc/self/mountinfo", O_RDONLY)), epoll = OK(epoll_create1(0));
    OK(watch(epoll, OK(open("/proc/mounts", O_RDONLY)), EPOLLIN | EPOLLET));
    CHECK_EQ(epoll_wait(epoll, &event, 1, 0), 1);
    CHECK_EQ(epoll_wait(epoll, &event, 1, 0), 0);
    CHECK_EQ(events_of(fd, POLLIN | POLLOUT | POLLPRI, 0), POLLIN);
    pid_t mounter = CHILD(3, sleep_ms(10), TMPFS("m", 0, NULL));
    on_cpu(4);
    CHECK_EQ(events_of(fd, POLLPRI, -1), POLLPRI | POLLERR);
    CHECK_EQ(events_of(fd, POLLPRI, 0), 0);
    EXITS(mounter, 0);
    CHECK_EQ(events_of(epoll, POLLIN, 0), POLLIN);
    CHECK_EQ(epoll_wait(epoll, &event, 1, 0), 1);
    CHECK_EQ(epoll_wait(epoll, &event, 1, 0), 0);
    OK(umount("m"));
    CHECK_EQ(events_of(fd, 0, 0), POLLERR);
    CHECK_EQ(events_of(OK(open("/proc/mounts", O_RDONLY)), POLLPRI, 0), 0);
    CHECK(epoll_wait(epoll, &event, 1, 0) == 1 && event.events == (EPOLLIN | EPOLLERR));
}

MOUNT_CASE(poll_tells_of_each_change_once) { poll_for_mounts(); }
CHIP_CASE(poll_tells_of_the_first_mount_of_a_job) { poll_for_mounts(); }

MOUNT_CASE(mounts_that_race_all_take_effect) {
    pid_t racers[4];
    for (int i = 0; i < COUNT(racers); i++)
        racers[i] = CHILD(i, {
            char name[] = {'a' + i, 0}, file[] = {'a' + i, '/', 'f', 0};
            for (int round = 0; round < 3; round++) {
                if (round) OK(umount(name));
                ABSENT(file);
                TMPFS(name, 0, NULL);
                PUT(file, name);
            }
        });
    for (int i = 0; i < COUNT(racers); i++) {
        EXITS(racers[i], 0);
        CHECK_EQ(*contents("%c/f", 'a' + i), 'a' + i);
    }
}

/* A call that loses the race may find its mount gone. */
#define OK_OR_GONE(call) ({ int result = (call); if (result < 0 && errno != ENOENT) FAIL("%s failed: %m", #call); result; })

MOUNT_CASE(tmpfs_comes_and_goes_under_those_who_use_it) {
    struct baton go = new_baton(), going = new_baton();
    pid_t users[3];
    OK(mkdir("m", 0755));
    for (int i = 0; i < COUNT(users); i++)
        users[i] = CHILD(2 + i, for (int n = i;; n += COUNT(users)) {
            char name[32];
            take(go), pass(going);
            sprintf(name, "m/%d", n);
            OK_OR_GONE(mkdir(name, 0755));
            int dir = OK_OR_GONE(open(name, O_RDONLY));
            int fd = dir < 0 ? -1 : OK_OR_GONE(openat(dir, "file", O_CREAT | O_RDWR, 0644));
            if (fd >= 0) OK(write(fd, (char[2 * PAGE]){0}, 2 * PAGE)), OK(fchmod(fd, 0600));
            close(fd), close(dir);
        });
    for (int round = 0; round < 8; round++) {
        TMPFS("m", 0, NULL);
        for (int i = 0; i <= round; i++) pass(go);
        for (int i = 0; i <= round; i++) take(going);
        if (umount("m")) CHECK_EQ(errno, EBUSY), OK(umount2("m", MNT_DETACH));
    }
    for (int i = 0; i < COUNT(users); i++) OK(kill(users[i], SIGKILL)), DIES(users[i], SIGKILL);
}

CHIP_CASE(image_stays_read_only) {
    CHECK_ERR(mount(NULL, "/", NULL, MS_SHARED, NULL), EINVAL);
    CHECK_ERR(mount(NULL, "/", NULL, MS_REMOUNT, NULL), EPERM);
    BIND("/", "image", 0);
    CHECK_ERR(restrict_mount("image", 0), EPERM);
    CHECK_ERR(mkdir("image/new", 0755), EROFS);
    CHECK_ERR(mkdir("image/tmp/new", 0755), EROFS);
    struct dirent **names;
    CHECK_EQ(scandir("image/tmp", &names, NULL, NULL), 2);
    OK(umount("image"));
    TMPFS("/var/tmp", 0, NULL); /* for the job's end to free */
    PUT("/var/tmp/file", "text");
}

/* /var/tmp and /root are mounts, as they are to a job that has mounted nothing. */
static void restrict_what_is_open(void) {
    on_cpu(1);
    OK(mkdir("/var/tmp/dir", 0755));
    int writer = OK(open("/var/tmp/dir/file", O_CREAT | O_WRONLY, 0644));
    on_cpu(2);
    int reader = OK(open("/var/tmp/dir/file", O_RDONLY)), dir = OK(open("/var/tmp/dir", O_RDONLY));
    int other = OK(open("/root", O_TMPFILE | O_WRONLY, 0644));
    EXITS(CHILD(3, CHECK_ERR(restrict_mount("/var/tmp", MS_RDONLY), EBUSY)), 0);
    OK(close(writer));
    OK(restrict_mount("/var/tmp", MS_RDONLY | MS_NOEXEC));
    CHECK_ERR(fchmod(reader, 0600), EROFS);
    CHECK_ERR(futimens(dir, NULL), EROFS);
    CHECK_ERR(unlinkat(dir, "file", 0), EROFS);
    CHECK_ERR(mmap(NULL, PAGE, PROT_EXEC, MAP_PRIVATE, reader, 0), EPERM);
    OK(fchmod(other, 0600));
    OK(restrict_mount("/var/tmp", 0));
    OK(fchmod(reader, 0600));
    OK(unlinkat(dir, "file", 0));
    OK(rmdir("/var/tmp/dir"));
}

static void link_out_of_a_read_only_mount(void) {
    PUT("/var/tmp/fixed", "");
    OK(restrict_mount("/var/tmp", MS_RDONLY));
    on_cpu(2);
    CHECK_ERR(link("/var/tmp/fixed", "/root/loose"), EXDEV);
    OK(restrict_mount("/var/tmp", 0));
    OK(unlink("/var/tmp/fixed"));
}

static void mount_as_a_job_has(void) { TMPFS("/var/tmp", 0, NULL), TMPFS("/root", 0, NULL); }

MOUNT_CASE(remount_binds_open_files) { mount_as_a_job_has(), restrict_what_is_open(); }
CHIP_CASE(first_remount_binds_open_files) { restrict_what_is_open(); }
MOUNT_CASE(no_link_leaves_a_read_only_mount) { mount_as_a_job_has(), link_out_of_a_read_only_mount(); }
CHIP_CASE(no_link_leaves_a_given_mount_that_is_read_only) { link_out_of_a_read_only_mount(); }

CHIP_CASE(no_name_leaves_or_enters_dev_shm) {
    OK(mkdir("/dev/shm/tree", 0755));
    PUT("/dev/shm/tree/file", ""), PUT("file", "");
    CHECK_ERR(rename("/dev/shm/tree", "tree"), EXDEV);
    CHECK_ERR(link("/dev/shm/tree/file", "other"), EXDEV);
    CHECK_ERR(rename("file", "/dev/shm/tree/other"), EXDEV);
    OK(link("/dev/shm/tree/file", "/dev/shm/other"));
    OK(rename("/dev/shm/other", "/dev/shm/tree/other"));
    OK(nftw("/dev/shm/tree", remove_entry, 8, FTW_DEPTH));
}

static int remount_system(int flags) { return mount(NULL, "m", NULL, MS_REMOUNT | flags, NULL); }

MOUNT_CASE(a_tmpfs_is_read_only_in_every_namespace_or_in_none) {
    TMPFS("m", 0, "");
    int writer = OK(creat("m/file", 0644));
    EXITS(CHILD(2, own_mounts(); CHECK_ERR(remount_system(MS_RDONLY), EBUSY)), 0);
    OK(close(writer)), OK(mkdir("m/before", 0755));
    EXITS(CHILD(2, own_mounts(); OK(remount_system(MS_RDONLY))), 0);
    CHECK_ERR(mkdir("m/after", 0755), EROFS);
    EXITS(CHILD(3, own_mounts(); OK(remount_system(0))), 0);
    OK(mkdir("m/after", 0755));
}

MOUNT_CASE(a_remount_and_another_namespaces_writer_never_both_succeed) {
    int up[2], down[2];
    char byte;
    TMPFS("m", 0, "");
    OK(close(OK(creat("m/file", 0644)))), OK(pipe(up)), OK(pipe(down));
    on_cpu(0);
    pid_t writer = CHILD(2,
        own_mounts();
        OK(close(down[1])), OK(write(up[1], "r", 1));
        while (OK(read(down[0], &byte, 1))) {
            usleep(byte * 40);
            int fd = open("m/file", O_WRONLY);
            CHECK(fd >= 0 || errno == EROFS);
            CHECK_EQ(read(down[0], &byte, 1), 1);
            CHECK(fd < 0 || (byte == 'n' && close(fd) == 0));
            OK(write(up[1], "r", 1));
        });
    OK(close(up[1]));
    for (char round = 0; OK(read(up[0], &byte, 1)) && round < 20; round++) {
        OK(remount_system(0)), OK(write(down[1], &round, 1));
        int refused = remount_system(MS_RDONLY) != 0;
        CHECK(!refused || errno == EBUSY);
        OK(write(down[1], refused ? "n" : "y", 1));
    }
    OK(close(down[1]));
    EXITS(writer, 0);
}

MOUNT_CASE(a_removed_file_that_is_in_use_keeps_its_tmpfs_writable) {
    TMPFS("m", 0, "");
    for (int i = 0; i < 8; i++) {
        on_cpu(0);
        OK(i % 2 ? mkdir("m/gone", 0755) : mknod("m/gone", 0644, 0));
        on_cpu(i / 2 % 2);
        int fd = OK(open("m/gone", O_RDONLY));
        on_cpu(i / 4 * 2);
        OK(remove("m/gone"));
        CHECK_ERR(remount_system(MS_RDONLY), EBUSY);
        OK(close(fd));
        OK(remount_system(MS_RDONLY)), OK(remount_system(0));
    }
}

MOUNT_CASE(a_refused_remount_keeps_the_size) {
    static char data[256 << 10];
    TMPFS("m", 0, "size=8m");
    int fd = OK(creat("m/file", 0644));
    CHECK_ERR(mount(NULL, "m", NULL, MS_REMOUNT | MS_RDONLY, "size=64k"), EBUSY);
    CHECK_EQ(write(fd, memset(data, 1, sizeof data), sizeof data), sizeof data);
    CHECK_ERR(mount(NULL, "m", NULL, MS_REMOUNT | MS_RDONLY, "size=64k"), EBUSY);
    OK(close(fd));
    CHECK_ERR(mount(NULL, "m", NULL, MS_REMOUNT | MS_RDONLY, "size=64k"), EINVAL);
    PUT("m/more", "1");
}

MOUNT_CASE(watchers_have_heard_when_umount_returns) {
    for (int cpu = 0; cpu < 4; cpu++) {
        TMPFS("m", 0, "");
        on_cpu(cpu);
        int watcher = OK(inotify_init1(IN_NONBLOCK)), top = OK(inotify_add_watch(watcher, "m", IN_CREATE));
        OK(umount("m"));
        expect_event(watcher, top, IN_UNMOUNT | IN_ISDIR);
    }
}

MOUNT_CASE(rename_finds_a_loop_before_a_mount_point) {
    OK(mkdir("a", 0755)), OK(mkdir("a/b", 0755));
    TMPFS("a/b/m", 0, "");
    on_cpu(2);
    CHECK_ERR(rename("a", "a/b/m"), EINVAL);
    CHECK_ERR(rename("a/b/m", "a"), ENOTEMPTY);
    CHECK_ERR(renameat2(AT_FDCWD, "a/b/m", AT_FDCWD, "a", RENAME_EXCHANGE), EINVAL);
    CHECK_ERR(rename("a/b/m", "c"), EBUSY);
}
