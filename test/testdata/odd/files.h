/* Calls on names, and calls on descriptors. */
#include <linux/openat2.h>
#include <sys/file.h>
#include <sys/xattr.h>

static const char *path(void) {
    static char text[PATH_MAX + 2];
    if (!odd()) return TEXT("file", "file", "empty", "dir", "link", "fifo", "new", "new", "other", "dir/new", "dir/other");
    switch (below(6)) {
    case 0: return (char *)ONE(UNMAPPED, KERNEL);
    case 1: return memset(memset(text, 0, sizeof text), 'n', ONE(NAME_MAX, NAME_MAX + 1, PATH_MAX));
    default: return TEXT("", ".", "dir/.", "dir/..", "dir/", "file/", "file/.", "link/", "new/", "new/.", "none/new", "file/new", "dir//new", "./dir/../file");
    }
}

/* No odd path leads above the story's folder from here, and no file outside it is changed. */
#define AT (odd() ? fd_of(ANY) : AT_FDCWD)
#define OWN(kinds) fd_but(kinds, DEVICE | TERMINAL | COUNTER | EPOLL)
#define UNKNOWN_FLAG 0x20000000
#define PATH_FLAGS OR(SOME(AT_SYMLINK_NOFOLLOW), UNKNOWN_FLAG)
#define MODE OR(ONE(0644, 0755, 0700, 0600, 0500, 0400, 0200, 0), 07777, 0170644, -1)

static struct stat status;
static int truncated; /* file systems differ in whether that dates a file whose size stays */

static void show_status(long result) {
    if (result != 0 || !(status.st_mode & S_IFMT) || kind_of(last_fd) & (COUNTER | EPOLL | TERMINAL)) return;
    say(" mode %o", status.st_mode);
    if (!S_ISCHR(status.st_mode)) say(" links %ld", (long)status.st_nlink);
    if (S_ISREG(status.st_mode) || S_ISLNK(status.st_mode)) say(" size %ld", (long)status.st_size);
    if (status.st_mtime < 1000 && !truncated && !S_ISSOCK(status.st_mode)) say(" time %ld.%ld", (long)status.st_mtime, status.st_mtim.tv_nsec);
}

static void open_something(void) {
    long flags;
    int fd = CALL(openat, AT, path(), flags = O_NONBLOCK | BOTH(OR(ONE(O_RDONLY, O_WRONLY, O_RDWR), O_ACCMODE),
                  OR(SOME(O_CREAT, O_CREAT, O_EXCL, O_TRUNC, O_APPEND, O_NOFOLLOW, O_CLOEXEC, O_SYNC), O_DIRECTORY, O_PATH, O_TMPFILE, O_TMPFILE | O_EXCL, UNKNOWN_FLAG)), MODE);
    if (fd < 0) return;
    OK(fstat(fd, &status));
    say(" flags %x", fcntl(fd, F_GETFL));
    if (flags & O_PATH) keep(fd, PLACE, "O_PATH");
    else if (S_ISREG(status.st_mode)) keep(fd, FILE_, "opened file");
    else if (S_ISDIR(status.st_mode)) keep(fd, DIRECTORY, "opened directory");
    else keep(fd, PIPE, "opened fifo");
}

static struct timespec *two_times(void) {
    static struct timespec times[2];
    for (int i = 0; i < 2; i++) times[i].tv_sec = OR(ONE(0, 500), -5), times[i].tv_nsec = OR(ONE(0, 999999999, UTIME_NOW, UTIME_OMIT), -1, 1000000000);
    return times;
}

#define XATTR (odd() ? TEXT("", "user.", "user", "other.name", "trusted.name") : TEXT("user.a", "user.b"))

/* Opens a file of the tree again by way of /proc, with no more rights than the descriptor has. */
static void reopen_something(void) {
    char name[32];
    int fd = fd_of(REGULAR | DIRECTORY | PLACE), mode = fcntl(fd, F_GETFL) & O_ACCMODE;
    sprintf(name, "/proc/self/fd/%d", fd);
    switch (below(4)) {
    case 0: show_status(CALL(newfstatat, AT_FDCWD, name, &status, 0)); break;
    case 1: if (kind_of(fd) == FILE_) CALL(linkat, AT_FDCWD, name, AT_FDCWD, path(), AT_SYMLINK_FOLLOW); break;
    case 2: show_got(CALL(readlinkat, fd, "", got, 100)); break;
    default: if (kind_of(fd) != PLACE) keep(CALL(openat, AT_FDCWD, name, BOTH(mode, SOME(O_APPEND, O_DIRECTORY, O_NOFOLLOW, O_CREAT | O_EXCL))), kind_of(fd), "reopened");
    }
}

static void open_confined(void) {
    struct { struct open_how how; long more; } h = {0};
    h.how.flags = O_NONBLOCK | OR(ONE(O_RDONLY, O_WRONLY | O_CREAT, O_NOFOLLOW), UNKNOWN_FLAG, O_PATH | O_RDWR, 1L << 40), h.how.mode = OR(0, 0644, 010000);
    h.how.resolve = OR(BOTH(SOME(RESOLVE_NO_SYMLINKS, RESOLVE_NO_XDEV), ONE(0, RESOLVE_BENEATH, RESOLVE_IN_ROOT)), RESOLVE_BENEATH | RESOLVE_IN_ROOT, 0x1000), h.more = OR(0, 1);
    close(CALL(openat2, AT, path(), SOURCE(&h), OR(sizeof h, 0, 8, 2 * PAGE)));
}

static void name_step(void) {
    int fd;
    last_fd = -1;
    switch (below(34)) {
    case 0 ... 2: open_something(); break;
    case 3: CALL(mkdirat, AT, path(), MODE); break;
    case 4: CALL(mknodat, AT, path(), OR(ONE(S_IFIFO, S_IFREG, S_IFSOCK, 0), S_IFDIR, S_IFLNK, S_IFMT) | 0644); break;
    case 5: CALL(symlinkat, path(), AT, path()); break;
    case 6: CALL(unlinkat, AT, path(), OR(SOME(AT_REMOVEDIR), 1)); break;
    case 7: CALL(linkat, AT, path(), AT, path(), OR(SOME(AT_SYMLINK_FOLLOW), AT_SYMLINK_NOFOLLOW)); break;
    case 8 ... 9: CALL(renameat2, AT, path(), AT, path(), OR(ONE(0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE), RENAME_NOREPLACE | RENAME_EXCHANGE, 8)); break;
    case 10 ... 11: show_status(CALL(newfstatat, AT, path(), TARGET(&status), PATH_FLAGS)); break;
    case 12: show_status(CALL(newfstatat, FD(ANY), "", &status, OR(AT_EMPTY_PATH, 0))); break;
    case 13: show_got(CALL(readlinkat, AT, path(), TARGET(got), OR(ONE(1, 100), 0, -1))); break;
    case 14: CALL(faccessat, AT, path(), OR(SOME(R_OK, W_OK, X_OK), 8)); break;
    case 15: CALL(fchmodat, AT, path(), MODE); break;
    case 16: CALL(fchownat, AT, path(), ONE(0, -1), ONE(0, -1), PATH_FLAGS); break;
    case 17: CALL(utimensat, AT, path(), SOURCE(two_times()), PATH_FLAGS); break;
    case 18: truncated |= CALL(truncate, path(), OFFSET) == 0; break;
    case 19: CALL(statx, AT, path(), OR(SOME(AT_SYMLINK_NOFOLLOW, AT_STATX_DONT_SYNC), AT_STATX_SYNC_TYPE, UNKNOWN_FLAG), OR(STATX_BASIC_STATS, 0, INT_MIN), TARGET(got)); break;
    case 20: CALL(statfs, path(), TARGET(got)); break;
    case 21: CALL(setxattr, path(), XATTR, SOURCE(data), OR(ONE(1, 100), 0, 65537), OR(ONE(0, 0, XATTR_CREATE, XATTR_REPLACE), 4)); break;
    case 22: CALL(getxattr, path(), XATTR, TARGET(got), ONE(0, 1, 200)); break;
    case 23: CALL(removexattr, path(), XATTR); break;
    case 24: CALL(listxattr, path(), TARGET(got), ONE(0, 1, 200)); break;
    case 25: below(2) ? CALL(fsetxattr, OWN(REGULAR | DIRECTORY), XATTR, data, 5, 0) : CALL(lsetxattr, path(), XATTR, data, 5, 0); break;
    case 26 ... 28: reopen_something(); break;
    case 29 ... 30: open_confined(); break;
    case 31: if ((fd = open(".", O_PATH)) < 0) break;
        below(2) ? CALL(chdir, path()) : CALL(fchdir, FD(DIRECTORY | PLACE));
        say(" %s", QUIET(getcwd, TARGET(got), OR(ROOM, 0, 1)) < 0 ? strerrorname_np(errno) : strstr(got, "/above"));
        OK(fchdir(fd)), OK(close(fd));
        break;
    case 32: CALL(faccessat2, AT, path(), SOME(R_OK, W_OK, X_OK), OR(SOME(AT_EACCESS, AT_SYMLINK_NOFOLLOW), 1)); break;
    case 33: CALL(fchownat, OWN(REGULAR | DIRECTORY | PLACE), "", -1, ONE(0, -1), OR(AT_EMPTY_PATH, 0)); break;
    }
}

static long offsets[2];

static long *offset_or_none(int which) {
    if (below(2)) return say(" NULL"), NULL;
    offsets[which] = OFFSET;
    return (long *)SOURCE(&offsets[which]);
}

#define END(kinds, ...) fd_but(kinds, TERMINAL | DEVICE | COUNTER | EPOLL __VA_OPT__(|) __VA_ARGS__)

/* Linux lends a file's pages to a pipe or a socket, where a later write would show. So those are emptied at once. */
static void empty_streams(void) {
    for (int fd = 0; fd < MOST_FDS; fd++)
        if (kind_of(fd) & (PIPE | SOCKET)) {
            long count = read(fd, got, ROOM);
            if (count > 0) say(" %d has %ld", fd, count), show_got(count);
            while (count > 0) count = read(fd, got, ROOM);
        }
}

static void copy_something(void) {
    offsets[0] = offsets[1] = 0;
    long flags = SPLICE_F_NONBLOCK;
    switch (below(6)) {
    case 0: CALL(sendfile, END(FILE_ | PIPE | SOCKET, MEMFD), END(MEMFD, FILE_), offset_or_none(0), SIZE); break;
    case 1: CALL(copy_file_range, END(FILE_, MEMFD), offset_or_none(0), END(FILE_, MEMFD), offset_or_none(1), SIZE, OR(0, 1)); break;
    case 2: CALL(splice, END(PIPE), OR(0, (long)offsets), END(REGULAR | PIPE | SOCKET), OR(0, (long)offsets), SIZE, flags | OR(0, 16)); break;
    case 3: CALL(splice, END(PIPE), 0, END(REGULAR), offset_or_none(1), SIZE, flags); break;
    case 4: CALL(tee, END(PIPE), END(PIPE), SIZE, flags | OR(0, 16)); break;
    case 5: CALL(splice, END(MEMFD), offset_or_none(0), END(PIPE), 0, SIZE, flags); break;
    }
    say(" offsets %ld %ld", offsets[0], offsets[1]);
    empty_streams();
}

static void lock_something(void) {
    struct flock lock = {0};
    lock.l_type = OR(ONE(F_RDLCK, F_WRLCK, F_UNLCK), 3, -1), lock.l_whence = OR(ONE(SEEK_SET, SEEK_CUR, SEEK_END), 3);
    lock.l_start = OR(ONE(0, 10, 100), -1, LONG_MAX), lock.l_len = OR(ONE(0, 5, 200), -5, LONG_MAX, LONG_MIN);
    /* Of several locks in the way, Linux names the first in a list whose order depends on its history. */
    if (CALL(fcntl, OWN(REGULAR), lock.l_type == F_UNLCK ? ONE(F_SETLK, F_OFD_SETLK, F_GETLK) : ONE(F_SETLK, F_OFD_SETLK, F_GETLK, F_OFD_GETLK), SOURCE(&lock)) == 0) say(" free %d", lock.l_type == F_UNLCK);
}

static void control_something(void) {
    int number = 0, fd;
    switch (below(10)) {
    case 0: CALL(fcntl, FD(ANY), OR(ONE(F_GETFL, F_GETFD), 999, -1)); break;
    case 1: CALL(fcntl, FD(REGULAR | PIPE), F_SETFL, O_NONBLOCK | OR(SOME(O_APPEND), O_RDWR, O_SYNC, O_CREAT, O_PATH)); break;
    case 2: CALL(fcntl, FD(ANY), F_SETFD, ONE(0, 1, 2, -1)); break;
    case 3: fd = CALL(fcntl, FD(ANY), ONE(F_DUPFD, F_DUPFD_CLOEXEC), OR(ONE(0, 50), -1, MOST_FDS));
        if (fd >= 0) descriptors[fd] = descriptors[last_fd];
        break;
    case 4: CALL(fcntl, FD(PIPE), ONE(F_GETPIPE_SZ, F_SETPIPE_SZ), OR(ONE(65536, 65537, 200000), 0x80000001L)); break;
    case 5: CALL(fcntl, FD(MEMFD), F_ADD_SEALS, OR(SOME(F_SEAL_SEAL, F_SEAL_SHRINK, F_SEAL_GROW, F_SEAL_WRITE), 0x1000)); break;
    case 6: CALL(fcntl, fd_but(REGULAR, DEVICE), F_GET_SEALS); break;
    case 7: CALL(ioctl, fd_but(REGULAR | PIPE | SOCKET, EPOLL), FIONREAD, TARGET(&number)), say(" %d", number); break;
    case 8: CALL(ioctl, FD(ANY), ONE(FIOCLEX, FIONCLEX, FIONBIO), SOURCE(&(int){1})); break;
    case 9: CALL(flock, OWN(REGULAR | DIRECTORY), LOCK_NB | OR(ONE(LOCK_SH, LOCK_EX, LOCK_UN), 0, LOCK_SH | LOCK_EX)); break;
    }
}

static void poll_something(void) {
    struct epoll_event events[8] = {0};
    struct pollfd p = {0};
    switch (below(4)) {
    case 0: p.fd = FD(ANY), p.events = SOME(POLLIN, POLLIN, POLLOUT, POLLOUT, POLLPRI, POLLRDHUP);
        CALL(ppoll, TARGET(&p), OR(1, 0, MOST_FDS + 1), SOURCE(&(struct timespec){0}), 0, 8), say(" %x", p.revents);
        break;
    case 1 ... 2: events->events = BOTH(ONE(EPOLLIN, EPOLLOUT, EPOLLIN | EPOLLOUT), SOME(EPOLLONESHOT)), events->data.u64 = 1L << below(60);
        CALL(epoll_ctl, FD(EPOLL), OR(ONE(EPOLL_CTL_ADD, EPOLL_CTL_ADD, EPOLL_CTL_MOD, EPOLL_CTL_DEL), 0, 4), FD(PIPE | COUNTER | SOCKET), SOURCE(events));
        break;
    case 3: {
        unsigned long all = 0;
        for (long i = CALL(epoll_pwait, FD(EPOLL), TARGET(events), OR(COUNT(events), 0, -1), 0, 0, 8); i-- > 0;) all += events[i].data.u64 * events[i].events;
        say(" %lx", all);
    }
    }
}

static void select_something(void) {
    fd_set sets[3] = {0};
    struct timespec none = {0, OR(0, -1, 1000000000)};
    for (int set = 0; set < 3; set++) {
        int fd = odd() ? 30 + below(20) : fd_of(ANY & ~PLACE);
        FD_SET(fd, &sets[set]);
    }
    if (CALL(pselect6, OR(64, -1, 0), TARGET(sets), sets + 1, sets + 2, &none, 0) >= 0) say_bytes(sets, sizeof sets);
}

#define STREAMS (REGULAR | PIPE | SOCKET | DEVICE | COUNTER)
/* On tmpfs, a write that faults may still lengthen the file. */
#define BYTES(pointer) (kind_of(last_fd) & REGULAR ? OR(pointer, KERNEL) : kind_of(last_fd) & COUNTER ? OR(pointer, UNMAPPED) : SOURCE(pointer))
#define RW_FLAGS OR(SOME(RWF_DSYNC, RWF_SYNC, RWF_APPEND), UNKNOWN_FLAG)

/* No pipe is left so, since a copy from nothing to nobody has two faults. */
static void use_half_a_pipe(void) {
    int ends[2], writes = below(2);
    OK(pipe2(ends, O_NONBLOCK));
    OK(write(ends[1], data, below(2)));
    OK(close(ends[!writes]));
    struct pollfd p = {ends[writes], POLLIN | POLLOUT, 0};
    CALL(ppoll, &p, 1, &(struct timespec){0}, 0, 8), say(" %x", p.revents);
    writes ? CALL(write, p.fd, SOURCE(data), SIZE) : CALL(read, p.fd, TARGET(got), SIZE);
    OK(close(p.fd));
}

#define PUNCH (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE)

static void file_step(void) {
    static int allocated; /* file systems differ in whether such a range is a hole */
    static char lent[PAGE];
    int ends[2], mode;
    switch (below(42)) {
    case 0: show_got(CALL(read, IO(STREAMS), TARGET(got), SIZE)); break;
    case 1 ... 2: CALL(write, IO(STREAMS), BYTES(data + below(26)), SIZE); break;
    case 3: show_got(CALL(pread64, IO(REGULAR | DEVICE), TARGET(got), SIZE, OFFSET)); break;
    case 4: CALL(pwrite64, IO(REGULAR | DEVICE), BYTES(data), SIZE, OFFSET); break;
    case 5: show_got(CALL(readv, fd_but(STREAMS, TERMINAL | EPOLL | DIRECTORY), SOURCE(pieces(got)), PIECES)); break;
    case 6: CALL(writev, fd_but(STREAMS & ~COUNTER, TERMINAL | COUNTER | EPOLL), SOURCE(pieces(data)), PIECES); break;
    case 7: show_got(CALL(preadv2, END(REGULAR, DIRECTORY), pieces(got), PIECES, OFFSET, 0, RW_FLAGS)); break;
    case 8: CALL(pwritev2, END(REGULAR), pieces(data), PIECES, OFFSET, 0, RW_FLAGS); break;
    case 9 ... 10: CALL(lseek, fd_but(REGULAR, DIRECTORY), OFFSET, OR(allocated ? ONE(SEEK_SET, SEEK_CUR, SEEK_END) : ONE(SEEK_SET, SEEK_CUR, SEEK_END, SEEK_DATA, SEEK_HOLE), 5, -1)); break;
    case 11: CALL(ftruncate, FD(REGULAR), OFFSET); break;
    case 12 ... 13: CALL(fallocate, FD(REGULAR), mode = OR(ONE(0, FALLOC_FL_KEEP_SIZE, PUNCH, PUNCH, PUNCH), FALLOC_FL_PUNCH_HOLE, 0x4000), OFFSET, SIZE);
        allocated |= mode != PUNCH;
        break;
    case 14: show_status(CALL(fstat, FD(ANY), TARGET(&status))); break;
    case 15: below(2) ? CALL(fsync, FD(REGULAR | DIRECTORY)) : CALL(fdatasync, FD(REGULAR | DIRECTORY)); break;
    case 16: CALL(sync_file_range, FD(REGULAR), OFFSET, OR(SIZE, -1), OR(ONE(0, 2, 7), 8)); break;
    case 17: CALL(fadvise64, FD(REGULAR), ONE(0, 5000), OR(SIZE, -1), OR(ONE(0, 1, 3, 4, 5), 8, -1)); break;
    case 18: CALL(fchmod, OWN(REGULAR | PIPE | SOCKET), MODE); break;
    case 19: CALL(utimensat, OWN(REGULAR), 0, SOURCE(two_times()), OR(0, AT_SYMLINK_NOFOLLOW)); break;
    case 20: say(" %s", QUIET(getdents64, FD(DIRECTORY), TARGET(got), OR(ROOM, 0, 10)) < 0 ? strerrorname_np(errno) : "done"); break;
    case 21: CALL(fstatfs, FD(ANY), TARGET(got)); break;
    case 22: if (CALL(close, fd_but(ANY & ~TERMINAL & ~PIPE & ~MEMFD, TERMINAL | PIPE | MEMFD)) == 0) keep(last_fd, 0, NULL); break;
    case 35: use_half_a_pipe(); break;
    case 23: {
        int from, to = CALL(dup3, from = FD(ANY), OR(ONE(60, 61), -1, MOST_FDS), OR(SOME(O_CLOEXEC), O_NONBLOCK));
        if (to >= 0) descriptors[to] = descriptors[from];
        break;
    }
    case 24: if (CALL(pipe2, TARGET(ends), O_NONBLOCK | OR(SOME(O_CLOEXEC), O_APPEND)) == 0) keep(ends[0], PIPE, "pipe to read"), keep(ends[1], PIPE, "pipe to write"); break;
    case 36: CALL(vmsplice, END(PIPE), SOURCE(pieces(memset(lent, 'v', sizeof lent))), PIECES, SPLICE_F_NONBLOCK | OR(0, 16)), empty_streams(); break;
    case 37: keep(CALL(memfd_create, odd() ? path() : "name", OR(SOME(MFD_CLOEXEC, MFD_ALLOW_SEALING), 0x100)), MEMFD, "new memfd"); break;
    case 38: select_something(); break;
    case 39: CALL(readahead, END(REGULAR, PIPE), ONE(0, 5000), SIZE); break;
    case 40: CALL(timerfd_settime, FD(COUNTER), OR(0, 4), SOURCE(&(struct itimerspec){.it_value.tv_sec = 10000}), OR(0, UNMAPPED)); break;
    case 25 ... 27: copy_something(); break;
    case 28 ... 29: lock_something(); break;
    case 30 ... 32: control_something(); break;
    default: poll_something();
    }
}
