/* Regular files: their bytes, lengths, times and lives, with the two ends on different CPUs. */
#include "check.h"

#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/statfs.h>
#include <sys/xattr.h>

static void put(const char *path, const char *text) {
    int fd = OK(open(path, O_WRONLY | O_CREAT | O_TRUNC, 0644));
    CHECK_EQ(write(fd, text, strlen(text)), strlen(text));
    OK(close(fd));
}

static const char *text_of(int fd) {
    static char text[256];
    text[OK(pread(fd, text, sizeof text - 1, 0))] = 0;
    return text;
}

static struct stat stat_of(const char *path) {
    struct stat st;
    OK(lstat(path, &st));
    return st;
}

static int64_t ns(struct timespec t) { return t.tv_sec * 1000000000L + t.tv_nsec; }

static const char *by_number(int fd) {
    static char path[64];
    sprintf(path, "/proc/self/fd/%d", fd);
    return path;
}

CASE(write_is_seen_by_an_earlier_reader) {
    put("f", "old");
    on_cpu(1);
    int fd = OK(open("f", O_RDONLY));
    CHECK_STR(text_of(fd), "old");
    EXITS(CHILD(2, put("f", "newer")), 0);
    CHECK_STR(text_of(fd), "newer");
    EXITS(CHILD(3, OK(truncate("f", 2))), 0);
    CHECK_STR(text_of(fd), "ne");
    CHECK_EQ(lseek(fd, 0, SEEK_END), 2);
}

CASE(unlinked_file_lives_while_open) {
    put("f", "still here");
    on_cpu(1);
    int fd = OK(open("f", O_RDWR));
    EXITS(CHILD(2, OK(unlink("f")); put("f", "another")), 0);
    struct stat st;
    OK(fstat(fd, &st));
    CHECK_EQ(st.st_nlink, 0);
    CHECK_EQ(pwrite(fd, "S", 1, 0), 1);
    CHECK_STR(text_of(fd), "Still here");
    char *mapped = OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0));
    OK(close(fd));
    on_cpu(3);
    CHECK_STR(mapped, "Still here");
}

CASE(appends_from_many_cpus_lose_nothing) {
    enum { WRITERS = 6, RECORDS = 100 };
    pid_t writers[WRITERS];
    for (int w = 0; w < WRITERS; w++)
        writers[w] = CHILD(w, {
            int fd = OK(open("log", O_WRONLY | O_CREAT | O_APPEND, 0644));
            for (int i = 0; i < RECORDS; i++) CHECK_EQ(write(fd, (int[]){w, i}, 8), 8);
        });
    for (int w = 0; w < WRITERS; w++) EXITS(writers[w], 0);
    int fd = OK(open("log", O_RDONLY)), next[WRITERS] = {0}, record[2];
    while (OK(read(fd, record, 8))) CHECK_EQ(record[1], next[record[0]]++);
    for (int w = 0; w < WRITERS; w++) CHECK_EQ(next[w], RECORDS);
}

CASE(large_file_crosses_cpus) {
    enum { WORDS = 300000 };
    uint32_t *out = private_memory(WORDS * 4), *in = private_memory(WORDS * 4);
    for (uint32_t i = 0; i < WORDS; i++) out[i] = i * 2654435761u;
    put("f", "");
    on_cpu(1);
    CHECK_EQ(write(OK(open("f", O_WRONLY)), out, WORDS * 4), WORDS * 4);
    on_cpu(2);
    CHECK_EQ(read(OK(open("f", O_RDONLY)), in, WORDS * 4), WORDS * 4);
    CHECK(!memcmp(in, out, WORDS * 4));
}

CASE(holes_read_as_zeros) {
    put("f", "abcdef");
    OK(truncate("f", 2));
    on_cpu(1);
    int fd = OK(open("f", O_RDWR));
    CHECK_EQ(pwrite(fd, "z", 1, 1L << 33), 1);
    char got[6];
    CHECK_EQ(pread(fd, got, 6, 0), 6);
    CHECK(!memcmp(got, "ab\0\0\0\0", 6));
    CHECK_EQ(stat_of("f").st_size, (1L << 33) + 1);
    OK(ftruncate(fd, 0));
    OK(fallocate(fd, 0, 10, 20));
    OK(fallocate(fd, 0, 0, 5));
    CHECK_EQ(stat_of("f").st_size, 30);
    CHECK_ERR(ftruncate(OK(open("f", O_RDONLY)), 0), EINVAL);
    CHECK_ERR(truncate(".", 0), EISDIR);
}

CASE(times_and_modes) {
    umask(027);
    OK(close(OK(open("f", O_CREAT | O_WRONLY, 0666))));
    CHECK_EQ(stat_of("f").st_mode, S_IFREG | 0640);
    struct timespec times[2] = {{100, 1}, {200, 2}};
    EXITS(CHILD(1, OK(chmod("f", 0751)); OK(utimensat(AT_FDCWD, "f", times, 0))), 0);
    CHECK_EQ(stat_of("f").st_mode, S_IFREG | 0751);
    CHECK_EQ(ns(stat_of("f").st_atim), 100000000001);
    CHECK_EQ(ns(stat_of("f").st_mtim), 200000000002);
    times[0].tv_nsec = UTIME_NOW, times[1].tv_nsec = UTIME_OMIT;
    OK(futimens(OK(open("f", O_RDONLY)), times));
    CHECK_EQ(stat_of("f").st_mtime, 200);
    EXITS(CHILD(2, put("f", "x")), 0);
    CHECK(stat_of("f").st_mtime >= time(NULL) - 600);
    OK(access("f", X_OK));
    OK(chmod("f", 0644));
    CHECK_ERR(access("f", X_OK), EACCES);
    struct statx x;
    OK(statx(AT_FDCWD, "f", 0, STATX_BASIC_STATS, &x));
    CHECK(x.stx_size == 1 && x.stx_ino == stat_of("f").st_ino && x.stx_mtime.tv_nsec == stat_of("f").st_mtim.tv_nsec);
}

CHIP_CASE(later_write_has_later_time) {
    for (int i = 0; i < 20; i++) {
        put("source", "s");
        EXITS(CHILD(i, put("object", "o")), 0);
        CHECK(ns(stat_of("object").st_mtim) > ns(stat_of("source").st_mtim));
        OK(unlink("object"));
    }
}

CHIP_CASE(owners_are_kept) {
    put("f", "");
    EXITS(CHILD(1, OK(chown("f", 7, 8)); OK(chown("f", -1, 9))), 0);
    CHECK(stat_of("f").st_uid == 7 && stat_of("f").st_gid == 9);
    CHECK_ERR(getxattr("f", "user.x", NULL, 0), ENODATA);
    CHECK_ERR(getxattr("missing", "user.x", NULL, 0), ENOENT);
}

CASE(unnamed_file_can_be_linked) {
    int fd = OK(open(".", O_TMPFILE | O_RDWR, 0600));
    CHECK_EQ(write(fd, "late", 4), 4);
    EXITS(CHILD(1, OK(linkat(AT_FDCWD, by_number(fd), AT_FDCWD, "f", AT_SYMLINK_FOLLOW))), 0);
    OK(close(fd));
    CHECK_STR(text_of(OK(open("f", O_RDONLY))), "late");
    fd = OK(open(".", O_TMPFILE | O_EXCL | O_RDWR, 0600));
    CHECK_ERR(linkat(AT_FDCWD, by_number(fd), AT_FDCWD, "g", AT_SYMLINK_FOLLOW), ENOENT);
}

CASE(path_descriptor_only_names) {
    OK(symlink("nowhere", "l"));
    int link = OK(open("l", O_PATH | O_NOFOLLOW)), dir = OK(open(".", O_PATH));
    char text[16] = "";
    CHECK_EQ(readlinkat(link, "", text, sizeof text), 7);
    CHECK_ERR(read(link, text, 1), EBADF);
    CHECK_ERR(fchmod(dir, 0700), EBADF);
    OK(mkdirat(dir, "d", 0700));
    OK(fchdir(dir));
    struct statfs fs;
    OK(fstatfs(dir, &fs));
    CHECK_EQ(fs.f_namelen, 255);
}

CASE(path_descriptor_is_good_for_little_but_naming) {
    put("f", "text");
    int fd = OK(open("f", O_PATH)), number;
    on_cpu(1);
    CHECK_ERR(ioctl(fd, FIONREAD, &number), EBADF);
    CHECK_ERR(ioctl(fd, FIOCLEX), EBADF);
    CHECK_ERR(ioctl(fd, TIOCGPGRP, &number), EBADF);
    CHECK_ERR(ioctl(fd, 0x12345), EBADF);
    CHECK_ERR(fcntl(fd, F_GET_SEALS), EBADF);
    CHECK_ERR(fcntl(fd, 12345), EBADF);
    CHECK_ERR(fgetxattr(fd, "user.x", NULL, 0), EBADF);
    CHECK_ERR(listen(fd, 1), EBADF);
    CHECK_ERR(epoll_ctl(OK(epoll_create1(0)), EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN}), EBADF);
    CHECK_ERR(lseek(fd, 0, SEEK_SET), EBADF);
    CHECK_ERR(fsync(fd), EBADF);
    CHECK_ERR(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, fd, 0), EBADF);
    OK(fcntl(OK(dup(fd)), F_SETFD, FD_CLOEXEC));
    CHECK_EQ(fcntl(fd, F_GETFL), O_PATH);
    OK(syscall(SYS_fstat, fd, &(struct stat){0}));
    OK(unlink("f"));
    int reopened = OK(open(by_number(fd), O_RDWR));
    CHECK_EQ(write(reopened, "n", 1), 1);
    CHECK_STR(text_of(reopened), "next");
}

CASE(memory_file_and_its_seals) {
    int fd = OK(memfd_create("m", MFD_ALLOW_SEALING));
    CHECK_EQ(write(fd, "sealed", 6), 6);
    EXITS(CHILD(1, OK(fcntl(fd, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_WRITE))), 0);
    CHECK_EQ(fcntl(fd, F_GET_SEALS), F_SEAL_GROW | F_SEAL_WRITE);
    CHECK_ERR(pwrite(fd, "x", 1, 0), EPERM);
    CHECK_ERR(ftruncate(fd, 7), EPERM);
    CHECK_ERR(mmap(NULL, PAGE, PROT_WRITE, MAP_SHARED, fd, 0), EPERM);
    OK(ftruncate(fd, 4));
    CHECK_STR(text_of(fd), "seal");
    CHECK_ERR(fcntl(OK(memfd_create("n", 0)), F_ADD_SEALS, F_SEAL_GROW), EPERM);
}

CASE(a_write_that_a_seal_refuses_moves_the_time) {
    int fd = OK(memfd_create("m", MFD_ALLOW_SEALING));
    struct stat st;
    OK(fcntl(fd, F_ADD_SEALS, F_SEAL_GROW));
    OK(futimens(fd, (struct timespec[]){{1000}, {1000}}));
    CHECK_ERR(write(fd, "x", 1), EPERM);
    OK(fstat(fd, &st));
    CHECK(st.st_mtime > 1000);
}

CASE(dev_zero_maps_shared_memory) {
    char *shared = OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, OK(open("/dev/zero", O_RDWR)), 0));
    EXITS(CHILD(1, *shared = 5), 0);
    CHECK_EQ(*shared, 5);
}

CASE(reopening_gives_another_offset) {
    put("f", "abc");
    int fd = OK(open("f", O_RDWR));
    OK(lseek(fd, 2, SEEK_SET));
    OK(unlink("f"));
    on_cpu(1);
    char c;
    CHECK(read(OK(open(by_number(fd), O_RDONLY)), &c, 1) == 1 && c == 'a');
    put(by_number(fd), "z");
    CHECK_STR(text_of(fd), "z");
}

CASE(reader_sees_stores_to_a_mapping) {
    put("f", "old");
    on_cpu(1);
    int fd = OK(open("f", O_RDONLY));
    CHECK_STR(text_of(fd), "old");
    int64_t written = ns(stat_of("f").st_mtim);
    char *mapped = OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, OK(open("f", O_RDWR)), 0));
    CHECK_EQ(ns(stat_of("f").st_mtim), written);
    CHECK_STR(text_of(fd), "old");
    EXITS(CHILD(2, OK(mprotect(mapped, PAGE, PROT_WRITE)); *mapped = 'O'), 0);
    CHECK_STR(text_of(fd), "Old");
    OK(utimensat(AT_FDCWD, "/dev/null", NULL, 0));
}

HELPER(outlive) {
    if (argc == 1) return 7;
    OK(unlink(argv[1]));
    put(argv[1], "not a program");
    on_cpu(2);
    return execl("/proc/self/exe", "again", "outlive", NULL);
}

CASE(program_runs_again_after_it_is_replaced) {
    char *bytes = private_memory(8 << 20);
    long size = OK(read(OK(open(self, O_RDONLY)), bytes, 8 << 20));
    int fd = OK(creat("copy", 0755));
    CHECK_EQ(write(fd, bytes, size), size);
    OK(close(fd));
    EXITS(CHILD(1, OK(execl("./copy", "copy", "outlive", "copy", NULL))), 7);
}

CASE(open_file_outlives_its_name_wherever_its_process_goes) {
    put("f", "0123456789");
    for (int start = 0; start < 3; start++) {
        on_cpu(start);
        int fd = OK(open("f", O_RDWR));
        if (start == 2) OK(unlink("f"));
        for (int hop = 0; hop < 5; hop++) {
            char digit;
            on_cpu(start + hop + 1);
            CHECK_EQ(read(fd, &digit, 1), 1);
            CHECK_EQ(digit, '0' + 2 * hop);
            CHECK_EQ(write(fd, "x", 1), 1);
        }
        CHECK_STR(text_of(fd), "0x2x4x6x8x");
        OK(close(fd));
    }
}
