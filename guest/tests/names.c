/* Directories and names: what each call refuses, and what holds when many CPUs race. */
#include "check.h"

#include <dirent.h>

static void touch(const char *path) { OK(close(OK(open(path, O_WRONLY | O_CREAT, 0644)))); }
static int exists(const char *path) { return faccessat(AT_FDCWD, path, F_OK, 0) == 0; }

static struct stat stat_of(const char *path) {
    struct stat st;
    OK(lstat(path, &st));
    return st;
}

static int count_names(const char *path) {
    DIR *dir = opendir(path);
    CHECK(dir);
    int count = 0;
    while (readdir(dir)) count++;
    closedir(dir);
    return count - 2;
}

#define NAME(...) ({ static char name_[64]; sprintf(name_, __VA_ARGS__); name_; })

/* RACE runs statements in so many processes, on different CPUs, each of which sees its number as me. */
#define RACE(count, ...) ({ \
    pid_t racers_[count]; \
    for (int me = 0; me < (count); me++) racers_[me] = CHILD(me, __VA_ARGS__); \
    for (int me = 0; me < (count); me++) EXITS(racers_[me], 0); })

CASE(absence_is_not_remembered_too_long) {
    OK(mkdir("d", 0755));
    on_cpu(1);
    for (int i = 0; i < 4; i++) {
        CHECK(!exists("d/x.h"));
        EXITS(CHILD(2 + i, touch("d/x.h")), 0);
        sleep_ms(30 * (i % 2));
        CHECK(exists("d/x.h"));
        EXITS(CHILD(3 + i, OK(unlink("d/x.h"))), 0);
        sleep_ms(30 * (i / 2));
    }
}

CASE(refusals) {
    touch("f");
    OK(mkdir("d/", 0755));
    OK(mkdir("d/e", 0755));
    OK(symlink("loop", "loop"));
    OK(symlink("d", "l"));
    on_cpu(1);
    CHECK_ERR(open("", O_RDONLY), ENOENT);
    CHECK_ERR(open("f/", O_RDONLY), ENOTDIR);
    CHECK_ERR(open("f/.", O_RDONLY), ENOTDIR);
    CHECK_ERR(open("new/", O_CREAT | O_WRONLY, 0), EISDIR);
    CHECK_ERR(open("d", O_WRONLY), EISDIR);
    CHECK_ERR(open("d", O_CREAT, 0), EISDIR);
    CHECK_ERR(open("f", O_DIRECTORY), ENOTDIR);
    CHECK_ERR(open("loop", O_RDONLY), ELOOP);
    CHECK_ERR(open("l", O_NOFOLLOW), ELOOP);
    CHECK_ERR(open("loop", O_CREAT | O_EXCL, 0), EEXIST);
    CHECK_ERR(openat(99, "f", O_RDONLY), EBADF);
    CHECK_ERR(openat(OK(open("f", O_RDONLY)), "x", O_RDONLY), ENOTDIR);
    CHECK_ERR(mkdir("f", 0), EEXIST);
    CHECK_ERR(mkdir("/", 0), EEXIST);
    CHECK_ERR(mkdir("/tmp", 0), EEXIST);
    CHECK_ERR(mkdir("no/d", 0), ENOENT);
    CHECK_ERR(rmdir("d"), ENOTEMPTY);
    CHECK_ERR(rmdir("d/e/."), EINVAL);
    CHECK_ERR(rmdir("l"), ENOTDIR);
    CHECK_ERR(unlink("d"), EISDIR);
    CHECK_ERR(unlink("f/"), ENOTDIR);
    CHECK_ERR(link("d", "x"), EPERM);
    CHECK_ERR(link("f", "l"), EEXIST);
    CHECK_ERR(rename("d", "d/e/x"), EINVAL);
    CHECK_ERR(rename("d/e", "d"), ENOTEMPTY);
    CHECK_ERR(rename("d", "f"), ENOTDIR);
    CHECK_ERR(rename("f", "d"), EISDIR);
    CHECK_ERR(rename("f", "x/"), ENOTDIR);
    CHECK_ERR(renameat2(AT_FDCWD, "f", AT_FDCWD, "l", RENAME_NOREPLACE), EEXIST);
    CHECK_ERR(renameat2(AT_FDCWD, "f", AT_FDCWD, "x", RENAME_EXCHANGE), ENOENT);
    char name[PATH_MAX + 1] = "";
    CHECK_ERR(readlink("f", name, 10), EINVAL);
    CHECK_ERR(mkdir(memset(name, 'x', 256), 0), ENAMETOOLONG);
    CHECK_ERR(chdir(memset(name, '/', PATH_MAX)), ENAMETOOLONG);
    CHECK_EQ(stat_of("f").st_nlink, 1);
    CHECK_EQ(count_names("."), 4);
}

CASE(links) {
    OK(mkdir("d", 0755));
    OK(symlink("d/made", "dangling"));
    EXITS(CHILD(1, touch("dangling"); OK(link("d/made", "second"))), 0);
    CHECK_EQ(stat_of("second").st_ino, stat_of("d/made").st_ino);
    CHECK_EQ(stat_of("second").st_nlink, 2);
    OK(rename("second", "d/made"));
    CHECK(exists("second"));
    EXITS(CHILD(2, OK(unlink("d/made"))), 0);
    CHECK_EQ(stat_of("second").st_nlink, 1);
    OK(mkdir("d/e", 0755));
    OK(symlink("d/e", "deep"));
    CHECK_EQ(stat_of("deep/..").st_ino, stat_of("d").st_ino);
    CHECK(S_ISDIR(stat_of("deep/").st_mode) && stat_of("deep").st_size == 3);
}

CASE(working_directory_moves_and_goes) {
    char start[PATH_MAX], now[PATH_MAX];
    int top = OK(open(".", O_RDONLY));
    CHECK(getcwd(start, sizeof start));
    OK(mkdir("a", 0755));
    OK(mkdir("b", 0755));
    on_cpu(1);
    OK(chdir("a"));
    CHECK_STR(getcwd(now, sizeof now) + strlen(start), "/a");
    EXITS(CHILD(2, OK(renameat(top, "a", top, "b/c"))), 0);
    CHECK_STR(getcwd(now, sizeof now) + strlen(start), "/b/c");
    CHECK(exists("../c") && !getcwd(now, 4) && errno == ERANGE);
    EXITS(CHILD(3, OK(unlinkat(top, "b/c", AT_REMOVEDIR))), 0);
    CHECK(!getcwd(now, sizeof now) && errno == ENOENT);
    CHECK_ERR(open("f", O_CREAT | O_WRONLY, 0644), ENOENT);
    CHECK(S_ISDIR(stat_of(".").st_mode));
}

CASE(directory_time_follows_its_names) {
    OK(mkdir("d", 0755));
    touch("d/old");
    OK(utimensat(AT_FDCWD, "d", (struct timespec[]){{5, 0}, {5, 0}}, 0));
    on_cpu(1);
    CHECK_EQ(stat_of("d").st_mtime, 5);
    EXITS(CHILD(2, touch("d/new")), 0);
    CHECK(stat_of("d").st_mtime > 5);
}

CASE(one_creator_wins_each_name) {
    enum { NAMES = 60 };
    atomic_int *wins = shared_memory(PAGE);
    RACE(6, {
        int won = 0;
        for (int i = 0; i < NAMES; i++) {
            int result = me % 2 ? mkdir(NAME("%d", i), 0755) : open(NAME("%d", i), O_CREAT | O_EXCL, 0644);
            CHECK(result >= 0 || errno == EEXIST);
            won += result >= 0;
        }
        *wins += won;
    });
    CHECK_EQ(*wins, NAMES);
}

CASE(replaced_file_is_never_missing_or_partial) {
    OK(mkdir("d", 0755));
    CHECK_EQ(write(OK(creat("d/f", 0644)), "whole", 5), 5);
    RACE(6, for (int i = 0; i < 100; i++) {
        char text[8];
        int fd = OK(me < 2 ? creat(NAME("new%d", me), 0644) : open("d/f", O_RDONLY));
        CHECK_EQ(me < 2 ? write(fd, "whole", 5) : read(fd, text, 8), 5);
        OK(close(fd));
        if (me < 2) OK(rename(NAME("new%d", me), "d/f"));
    });
}

CASE(renames_make_no_cycle) {
    EXITS(CHILD(1, OK(mkdir("a", 0755)); OK(mkdir("a/x", 0755))), 0);
    EXITS(CHILD(2, OK(mkdir("b", 0755)); OK(mkdir("b/x", 0755))), 0);
    int xs[2] = {OK(open("b/x", O_RDONLY)), OK(open("a/x", O_RDONLY))};
    RACE(2, for (int i = 0; i < 100; i++) {
        const char *mine = me ? "b" : "a";
        if (renameat(AT_FDCWD, mine, xs[me], mine) == -1) CHECK_EQ(errno, EINVAL);
        else CHECK(exists(me ? "a" : "b") && renameat(xs[me], mine, AT_FDCWD, mine) == 0);
    });
    CHECK(exists("a/x") && exists("b/x"));
}

CASE(opposite_exchanges_all_finish) {
    const char *paths[] = {"a/f", "b/f", "c/f"};
    for (int i = 0; i < 3; i++) EXITS(CHILD(i, OK(mkdir(NAME("%c", 'a' + i), 0755)); OK(symlink(paths[i], paths[i]))), 0);
    RACE(6, for (int i = 0; i < 50; i++)
        OK(renameat2(AT_FDCWD, paths[me % 3], AT_FDCWD, paths[(me + 1 + me / 3) % 3], RENAME_EXCHANGE)));
    int seen = 0;
    for (int i = 0; i < 3; i++) {
        char target[8];
        OK(readlink(paths[i], target, sizeof target));
        seen |= 1 << (*target - 'a');
    }
    CHECK_EQ(seen, 7);
}

CASE(directory_goes_only_when_empty) {
    RACE(4, for (int i = 0; i < 100; i++) {
        if (me == 0) mkdir("d", 0755), rmdir("d");
        else if (symlink("x", NAME("d/%d", me)) == 0) OK(unlink(NAME("d/%d", me)));
        else CHECK_EQ(errno, ENOENT);
    });
}

CASE(hot_directory_lists_what_stays) {
    enum { STAYING = 700, WRITERS = 8, EACH = 300 };
    OK(mkdir("d", 0755));
    for (int i = 0; i < STAYING; i++) touch(NAME("d/s%d", i));
    DIR *dir = opendir("d");
    char seen[STAYING] = {0};
    int read_so_far = 0;
    for (struct dirent *e; (e = readdir(dir));) {
        if (e->d_name[0] == 's') CHECK_EQ(seen[atoi(e->d_name + 1)]++, 0);
        if (++read_so_far == 10)
            RACE(WRITERS, for (int i = 0; i < EACH; i++) {
                touch(NAME("d/w%d.%d", me, i));
                if (i % 2) OK(unlink(NAME("d/w%d.%d", me, i)));
            });
    }
    CHECK(!memchr(seen, 0, STAYING));
    CHECK_EQ(count_names("d"), STAYING + WRITERS * EACH / 2);
    rewinddir(dir);
    for (struct dirent *e; (e = readdir(dir));)
        if (e->d_name[0] != '.') OK(unlinkat(dirfd(dir), e->d_name, 0));
    OK(rmdir("d"));
}

/* Any call on any path must come back, with success or an ordinary error, and leave a tree that can be
 * removed. No path leads out of the case's own folder. */
static const char *hostile_path(unsigned *seed, char *path) {
    static const char *const pieces[] = {"a", "a", "b", "b", "c.o", ".", "a/../a", "\xff\n", "a//b", "./."};
    *path = 0;
    for (int n = 1 + rand_r(seed) % 3; n--;) strcat(strcat(path, pieces[rand_r(seed) % COUNT(pieces)]), n ? "/" : "");
    if (rand_r(seed) % 8 == 0) strcat(path, "/");
    if (rand_r(seed) % 50 == 0) memset(path + strlen(path), 'x', 300), path[299] = 0;
    return rand_r(seed) % 100 ? path : (char *)8;
}

CHIP_CASE(hostile_paths) {
    OK(mkdir("in", 0755));
    OK(mkdir("in/side", 0755));
    RACE(6, {
        unsigned seed = me;
        OK(chdir("in/side"));
        for (int i = 0; i < 1500; i++) {
            char one[512], two[512];
            const char *p = hostile_path(&seed, one), *q = hostile_path(&seed, two);
            long r = rand_r(&seed), flags = rand_r(&seed) & rand_r(&seed) & ~O_CLOEXEC;
            struct stat st;
            errno = 0;
            switch (r % 10) {
            case 0: mkdir(p, r); break;
            case 1: unlinkat(AT_FDCWD, p, flags & AT_REMOVEDIR); break;
            case 2: renameat2(AT_FDCWD, p, AT_FDCWD, q, flags % 4); break;
            case 3: symlink(r & 16 ? "a" : "b/c.o", q); break;
            case 4: linkat(AT_FDCWD, p, AT_FDCWD, q, flags & AT_SYMLINK_FOLLOW); break;
            case 5: truncate(p, r << (flags % 32)); break;
            case 6: fstatat(AT_FDCWD, p, &st, flags & AT_SYMLINK_NOFOLLOW); break;
            case 7: remove(p); break;
            default:
                if ((r = open(p, flags, 0777)) >= 0) syscall(SYS_getdents64, r, two, flags % 512), (void)!write(r, one, 9), close(r);
            }
            if (errno == ESTALE || errno == EIO || errno > EHWPOISON) FAIL("call %d of racer %d: %m", i, me);
        }
    });
    nftw("in", remove_entry, 8, FTW_DEPTH | FTW_PHYS);
    CHECK(!exists("in"));
}

static int64_t ctime_of(int fd) {
    struct stat st;
    OK(fstat(fd, &st));
    return st.st_ctim.tv_sec * 1000000000L + st.st_ctim.tv_nsec;
}

CASE(rename_moves_the_ctime) {
    on_cpu(1);
    OK(mkdir("b", 0755));
    int file = OK(creat("a", 0644)), folder = OK(open("b", O_RDONLY));
    for (int cpu = 1; cpu < 3; cpu++) {
        int64_t before = ctime_of(file);
        sleep_ms(20);
        EXITS(CHILD(cpu, OK(rename("a", "c")); OK(rename("c", "a"))), 0);
        CHECK(ctime_of(file) > before);
    }
    int64_t before[] = {ctime_of(file), ctime_of(folder)};
    sleep_ms(20);
    EXITS(CHILD(3, OK(renameat2(AT_FDCWD, "a", AT_FDCWD, "b", RENAME_EXCHANGE))), 0);
    CHECK(ctime_of(file) > before[0] && ctime_of(folder) > before[1]);
}

CASE(descriptor_is_linked_whatever_name_its_file_has_now) {
    char path[64];
    on_cpu(1);
    sprintf(path, "/proc/self/fd/%d", (int)OK(creat("a", 0644)));
    EXITS(CHILD(2, OK(mkdir("d", 0755)); OK(rename("a", "d/b"))), 0);
    OK(linkat(AT_FDCWD, path, AT_FDCWD, "c", AT_SYMLINK_FOLLOW));
    OK(unlink("d/b"));
    CHECK_ERR(linkat(AT_FDCWD, path, AT_FDCWD, "c", AT_SYMLINK_FOLLOW), EEXIST);
    OK(linkat(AT_FDCWD, path, AT_FDCWD, "a", AT_SYMLINK_FOLLOW));
    OK(unlink("a") | unlink("c"));
    CHECK_ERR(linkat(AT_FDCWD, path, AT_FDCWD, "e", AT_SYMLINK_FOLLOW), ENOENT);
}
