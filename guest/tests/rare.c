/* Calls that few programs but builds and their tests use. */
#include "check.h"

#include <linux/capability.h>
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

CHIP_CASE(the_names_of_extended_attributes_can_always_be_listed) {
    char name[256];
    int fd = OK(creat("f", 0644));
    for (int i = 0; i < 256; i++) {
        snprintf(name, sizeof name, "trusted.%0247d", i);
        OK(fsetxattr(fd, name, "", 0, 0));
    }
    CHECK_ERR(fsetxattr(fd, "trusted.a", "", 0, 0), ENOSPC);
    OK(fsetxattr(fd, name, "new", 3, 0));
    CHECK_EQ(flistxattr(fd, malloc(65536), 65536), 65536);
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

CASE(subreaper_gets_the_orphans_whether_or_not_they_have_ended) {
    enum { each = 4 };
    pid_t me = getpid();
    int sum = 0, status, go[2];
    OK(prctl(PR_SET_CHILD_SUBREAPER, 1));
    OK(pipe(go));
    pid_t child = CHILD(1, CHILD(2, {
        CHILD(3, OK(read(go[0], &(char){0}, 1)); AWAIT(getppid() == me); _exit(100));
        for (int i = 0; i < each; i++) CHILD(i, sleep_ms(i); _exit(1));
        sleep_ms(2);
    }); sleep_ms(2));
    EXITS(child, 0);
    OK(write(go[1], "", 1));
    while (wait(&status) > 0) sum += WEXITSTATUS(status);
    CHECK_EQ(sum, 100 + each);
}

CASE(clone_parent_makes_a_sibling) {
    pid_t me = getpid(), *sibling = shared_memory(PAGE);
    EXITS(CHILD(1, {
        pid_t pid = OK(syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0));
        if (pid == 0) _exit(getppid() == me ? 7 : 1);
        *sibling = pid;
        CHECK_ERR(waitpid(pid, NULL, 0), ECHILD);
    }), 0);
    EXITS(*sibling, 7);
}

CASE(removed_pages_are_zeros_to_every_cpu) {
    char *p = shared_memory(3 * PAGE);
    memset(p, 1, 3 * PAGE);
    EXITS(CHILD(1, OK(madvise(p + PAGE, PAGE, MADV_REMOVE))), 0);
    CHECK(p[PAGE - 1] == 1 && p[PAGE] == 0 && p[2 * PAGE - 1] == 0 && p[2 * PAGE] == 1);
    CHECK_ERR(madvise(private_memory(PAGE), PAGE, MADV_REMOVE), EINVAL);
    OK(munmap(p + 2 * PAGE, PAGE));
    CHECK_ERR(madvise(p, 3 * PAGE, MADV_REMOVE), ENOMEM);
}

CASE(priority_of_io_is_inherited) {
    enum { process = 1, best_effort = 2 << 13 };
    OK(syscall(SYS_ioprio_set, process, 0, best_effort | 6));
    EXITS(CHILD(1, CHECK_EQ(syscall(SYS_ioprio_get, process, 0), best_effort | 6)), 0);
    CHECK_ERR(syscall(SYS_ioprio_set, process, 0, 7 << 13), EINVAL);
}

static void *map_low(void *cpu) {
    on_cpu((long)cpu);
    for (int i = 0; i < 5; i++) CHECK((uintptr_t)memset(private_memory(PAGE), 1, PAGE) < 1L << 38);
    return NULL;
}

/* This is the shadow that AddressSanitizer maps. */
CHIP_CASE(program_with_a_shadow_gets_the_addresses_of_sv39) {
    pthread_t threads[4];
    OK(mmap((void *)0xd55550000, 0x800000000, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0));
    char *vast = OK(mmap(NULL, (1L << 37) + PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    CHECK((uintptr_t)vast < 1L << 37);
    for (int i = 0; i < COUNT(threads); i++) threads[i] = start_thread(map_low, i);
    for (int i = 0; i < COUNT(threads); i++) join_thread(threads[i]);
}

CASE(modes_bind_whoever_has_no_capability) {
    struct __user_cap_data_struct none[2] = {0};
    OK(mkdir("shut", 0755));
    OK(mkdir("full", 0755));
    OK(close(OK(creat("shut/f", 0644))));
    OK(close(OK(creat("full/f", 0400))));
    OK(symlink("shut/f", "link"));
    OK(chmod("shut", 0600));
    OK(chmod("full", 0500));
    EXITS(CHILD(1, {
        OK(syscall(SYS_capset, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3}, none));
        CHECK_ERR(open("link", O_RDONLY), EACCES);
        CHECK_ERR(chdir("shut"), EACCES);
        OK(open("full/f", O_RDONLY | O_CREAT, 0644));
        CHECK_ERR(open("full/f", O_WRONLY), EACCES);
        CHECK_ERR(access("full/f", W_OK), EACCES);
        CHECK_ERR(creat("full/new", 0644), EACCES);
        CHECK_ERR(mkdir("full/f", 0755), EEXIST);
        CHECK_ERR(unlink("full/f"), EACCES);
        CHECK_ERR(unlink("full/absent"), ENOENT);
        CHECK_ERR(rename("link", "full/link"), EACCES);
        OK(unlink("link"));
    }), 0);
    OK(chmod("shut", 0700));
    OK(chmod("full", 0700));
}

CASE(descriptor_of_another_process_is_the_same_open_file) {
    enum { file = 0, memory = 1 };
    atomic_int *opened = shared_memory(PAGE);
    int mine = OK(creat("mine", 0644));
    pid_t me = getpid(), pid = CHILD(1, *opened = OK(creat("theirs", 0644)); pause());
    AWAIT(*opened);
    int pidfd = OK(syscall(SYS_pidfd_open, pid, 0)), fd = OK(syscall(SYS_pidfd_getfd, pidfd, *opened, 0));
    CHECK_ERR(syscall(SYS_pidfd_getfd, pidfd, 99, 0), EBADF);
    CHECK(fcntl(fd, F_GETFD) == FD_CLOEXEC && write(fd, "x", 1) == 1);
    if (syscall(SYS_kcmp, me, me, file, fd, fd) == 0 || errno != ENOSYS) { /* a host's Linux may lack it */
        CHECK_EQ(syscall(SYS_kcmp, me, pid, file, fd, *opened), 0);
        CHECK_EQ(syscall(SYS_kcmp, me, pid, file, mine, *opened) + syscall(SYS_kcmp, pid, me, file, *opened, mine), 3);
        CHECK(syscall(SYS_kcmp, me, pid, memory, 0, 0) > 0);
    }
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

/* A host's file system may have larger blocks, or know of no holes. */
CHIP_CASE(holes_are_found_from_every_cpu) {
    on_cpu(0);
    int fd = OK(open("f", O_RDWR | O_CREAT, 0644));
    OK(ftruncate(fd, 1000 * PAGE));
    CHECK_ERR(lseek(fd, 0, SEEK_DATA), ENXIO);
    OK(pwrite(fd, "ab", 2, 3 * PAGE - 1));
    on_cpu(1);
    char *p = OK(mmap(NULL, 1000 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    p[900 * PAGE] = 1;
    EXITS(CHILD(2, {
        fd = OK(open("f", O_RDONLY));
        CHECK_EQ(lseek(fd, 5, SEEK_HOLE), 5);
        CHECK_EQ(lseek(fd, 5, SEEK_DATA), 2 * PAGE);
        CHECK_EQ(lseek(fd, 2 * PAGE, SEEK_HOLE), 4 * PAGE);
        CHECK_EQ(lseek(fd, 900 * PAGE, SEEK_DATA), 900 * PAGE);
        CHECK(lseek(fd, 900 * PAGE, SEEK_HOLE) > 900 * PAGE);
    }), 0);
}

CASE(proc_has_the_offset_and_flags_of_a_descriptor) {
    char path[64];
    int fd = OK(open("f", O_WRONLY | O_CREAT | O_CLOEXEC, 0644)), offset, flags;
    OK(write(fd, "abc", 3));
    snprintf(path, sizeof path, "/proc/%d/fdinfo/%d", getpid(), fd);
    EXITS(CHILD(1, {
        CHECK_EQ(fscanf(fopen(path, "r"), "pos: %d flags: %o", &offset, &flags), 2);
        CHECK(offset == 3 && (flags & (O_ACCMODE | O_CLOEXEC)) == (O_WRONLY | O_CLOEXEC));
    }), 0);
}
