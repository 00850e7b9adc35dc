/* Descriptors and what they share: tables, offsets, flags, last close, and reads and writes of any shape. */
#include "check.h"

#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>

static int new_file(const char *name, const char *text) {
    int fd = OK(open(name, O_RDWR | O_CREAT | O_TRUNC, 0644));
    CHECK_EQ(pwrite(fd, text, strlen(text), 0), strlen(text));
    return fd;
}

static const char *text_of(int fd) {
    static char text[256];
    text[OK(pread(fd, text, sizeof text - 1, 0))] = 0;
    return text;
}

static long offset_of(int fd) { return OK(lseek(fd, 0, SEEK_CUR)); }

static unsigned char *pattern(size_t size) {
    unsigned char *bytes = private_memory(size);
    for (size_t i = 0; i < size; i++) bytes[i] = i * 2654435761u >> 13;
    return bytes;
}

CASE(closed_and_forged_descriptors) {
    char byte;
    struct stat st;
    int closed = new_file("f", "x");
    OK(close(closed));
    int bad[] = {closed, -1, 900, INT_MAX, INT_MIN};
    for (int i = 0; i < COUNT(bad); i++) {
        CHECK_ERR(read(bad[i], &byte, 1), EBADF);
        CHECK_ERR(write(bad[i], "x", 1), EBADF);
        CHECK_ERR(close(bad[i]), EBADF);
        CHECK_ERR(dup(bad[i]), EBADF);
        CHECK_ERR(fstat(bad[i], &st), EBADF);
        CHECK_ERR(lseek(bad[i], 0, SEEK_SET), EBADF);
        CHECK_ERR(fcntl(bad[i], F_GETFD), EBADF);
        CHECK_ERR(ioctl(bad[i], FIOCLEX), EBADF);
    }
}

CASE(access_mode) {
    char byte;
    int both = new_file("f", "x"), in = OK(open("f", O_RDONLY)), out = OK(open("f", O_WRONLY));
    CHECK_ERR(write(in, "x", 1), EBADF);
    CHECK_ERR(read(out, &byte, 1), EBADF);
    CHECK_EQ(fcntl(both, F_GETFL) & O_ACCMODE, O_RDWR);
    CHECK_EQ(fcntl(in, F_GETFL) & O_ACCMODE, O_RDONLY);
    CHECK_EQ(fcntl(out, F_GETFL) & O_ACCMODE, O_WRONLY);
    CHECK_ERR(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, out, 0), EACCES);
    CHECK_ERR(mmap(NULL, PAGE, PROT_WRITE, MAP_SHARED, in, 0), EACCES);
    CHECK_ERR(fcntl(in, 9999), EINVAL);
    CHECK_ERR(ioctl(in, TIOCGWINSZ, &(struct winsize){0}), ENOTTY);
}

CASE(lowest_free_number) {
    int a = new_file("f", ""), b = OK(dup(a)), c = OK(dup(a));
    CHECK(a < b && b < c);
    OK(close(b));
    CHECK_EQ(dup(a), b);
    CHECK_EQ(fcntl(a, F_DUPFD, 100), 100);
    CHECK_EQ(fcntl(a, F_DUPFD_CLOEXEC, 100), 101);
    CHECK_EQ(fcntl(100, F_GETFD), 0);
    CHECK_EQ(fcntl(101, F_GETFD), FD_CLOEXEC);
    CHECK_EQ(dup2(101, 101), 101);
    CHECK_ERR(dup3(a, a, 0), EINVAL);
    CHECK_ERR(dup3(a, 50, O_APPEND), EINVAL);
    CHECK_EQ(dup2(a, 101), 101);
    CHECK_EQ(fcntl(101, F_GETFD), 0);
    CHECK_ERR(dup2(77, 100), EBADF);
    CHECK_EQ(fcntl(100, F_GETFD), 0);
}

CASE(limit_on_descriptors) {
    int fd = new_file("f", ""), last = 0, ends[2];
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){40, 40}));
    for (int next; (next = dup(fd)) >= 0;) last = next;
    CHECK_EQ(errno, EMFILE);
    CHECK_EQ(last, 39);
    CHECK_ERR(open("f", O_RDONLY), EMFILE);
    CHECK_ERR(dup2(fd, 40), EBADF);
    CHECK_ERR(fcntl(fd, F_DUPFD, 40), EINVAL);
    OK(close(39));
    CHECK_ERR(pipe(ends), EMFILE);
    CHECK_EQ(dup(fd), 39);
    OK(close(39));
}

static void *create_far_from_both_homes(void *turns) {
    char name[32];
    for (long turn = 0; turn < (long)turns; turn++) {
        on_cpu(2 + turn % 2);
        sprintf(name, "far/%ld.new", turn * 7919);
        CHECK_ERR(open("far/old", O_WRONLY | O_CREAT | O_EXCL, 0600), EEXIST);
        CHECK_ERR(open("far/none/f", O_WRONLY | O_CREAT, 0600), ENOENT);
        int fd = OK(open(name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
        CHECK(fd == 39 && fcntl(fd, F_GETFD) == FD_CLOEXEC);
        OK(unlink(name));
        on_cpu(3 - turn % 2);
        CHECK_ERR(open("far/new", O_WRONLY | O_CREAT, 0600), EMFILE);
        CHECK_ERR(open("far/old", O_WRONLY | O_CREAT | O_TRUNC, 0600), EMFILE);
        CHECK_ERR(open("far/none/f", O_WRONLY | O_CREAT, 0600), EMFILE);
        OK(close(fd));
    }
    return NULL;
}

CASE(a_far_create_with_no_descriptor_changes_nothing) {
    struct stat old;
    EXITS(CHILD(1, OK(mkdir("far", 0700)); new_file("far/old", "text")), 0);
    on_cpu(0);
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){40, 40}));
    while (OK(dup(1)) < 38) {}
    join_thread(start_thread(create_far_from_both_homes, 12));
    CHECK_ERR(access("far/new", F_OK), ENOENT);
    OK(stat("far/old", &old));
    CHECK_EQ(old.st_size, 4);
    OK(unlink("far/old"));
    OK(rmdir("far"));
}

/* Each copy of this table is 16 MiB, which a kernel must count and refuse. */
CHIP_CASE(huge_tables_harm_nobody_else) {
    enum { MOST = 1 << 20 };
    int fd = new_file("f", ""), ends[2], forks = 0;
    on_cpu(0);
    OK(pipe(ends));
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){MOST, MOST}));
    OK(dup2(fd, MOST - 1));
    for (pid_t pid; (pid = fork()) != -1; CHECK(++forks < 100))
        if (pid == 0) _exit(close(ends[1]) || read(ends[0], &(char){0}, 1));
    CHECK_EQ(errno, ENOMEM);
    OK(close(MOST - 1));
    EXITS(CHILD(0, OK(open("f", O_RDONLY))), 0);
    OK(close(ends[1]));
    while (wait(NULL) > 0) {}
}

CASE(close_range_closes_or_marks) {
    int fd = new_file("f", "");
    for (int to = 20; to < 26; to++) OK(dup2(fd, to));
    OK(close_range(21, 22, 0));
    OK(close_range(24, ~0u, CLOSE_RANGE_CLOEXEC));
    CHECK_ERR(close_range(5, 4, 0), EINVAL);
    int want[] = {0, -1, -1, 0, FD_CLOEXEC, FD_CLOEXEC};
    for (int i = 0; i < COUNT(want); i++) CHECK_EQ(fcntl(20 + i, F_GETFD), want[i]);
}

HELPER(only_20_is_open) { return !(write(20, "y", 1) == 1 && fcntl(21, F_GETFD) == -1); }

CASE(exec_closes_what_is_marked) {
    int fd = new_file("f", "");
    OK(dup2(fd, 20));
    OK(dup3(fd, 21, O_CLOEXEC));
    EXITS(CHILD(1, exec_helper("only_20_is_open")), 0);
    CHECK_EQ(offset_of(fd), 1);
}

CASE(offset_and_flags_are_shared) {
    char text[3] = "";
    int fd = new_file("f", "abcdef"), twin = OK(dup(fd)), other = OK(open("f", O_RDONLY));
    EXITS(CHILD(1, CHECK_EQ(read(fd, text, 2), 2); OK(fcntl(fd, F_SETFL, O_APPEND | O_NONBLOCK))), 0);
    CHECK_EQ(read(twin, text, 2), 2);
    CHECK_STR(text, "cd");
    CHECK_EQ(offset_of(other), 0);
    CHECK_EQ(fcntl(twin, F_GETFL) & (O_APPEND | O_NONBLOCK), O_APPEND | O_NONBLOCK);
    OK(ioctl(fd, FIONBIO, &(int){0}));
    CHECK_EQ(fcntl(twin, F_GETFL) & (O_APPEND | O_NONBLOCK), O_APPEND);
    CHECK_EQ(write(fd, "g", 1), 1);
    CHECK_EQ(offset_of(fd), 7);
    CHECK_STR(text_of(fd), "abcdefg");
}

CASE(writers_share_one_offset) {
    enum { WRITERS = 4, RECORDS = 100 };
    int fd = new_file("f", ""), counts[WRITERS] = {0};
    pid_t pids[WRITERS];
    for (int w = 0; w < WRITERS; w++)
        pids[w] = CHILD(w, for (int i = 0; i < RECORDS; i++) CHECK_EQ(write(fd, (int[]){w, i}, 8), 8));
    for (int w = 0; w < WRITERS; w++) EXITS(pids[w], 0);
    CHECK_EQ(offset_of(fd), WRITERS * RECORDS * 8);
    for (int at = 0, record[2]; pread(fd, record, 8, at) == 8; at += 8) CHECK_EQ(record[1], counts[record[0]]++);
    for (int w = 0; w < WRITERS; w++) CHECK_EQ(counts[w], RECORDS);
}

CASE(seeking) {
    int fd = new_file("f", "abcdef"), ends[2], unread;
    CHECK_EQ(lseek(fd, -2, SEEK_END), 4);
    OK(ioctl(fd, FIONREAD, &unread));
    CHECK_EQ(unread, 2);
    CHECK_ERR(lseek(fd, -5, SEEK_CUR), EINVAL);
    CHECK_ERR(lseek(fd, 0, 17), EINVAL);
    CHECK_ERR(lseek(fd, 6, SEEK_DATA), ENXIO);
    CHECK_EQ(offset_of(fd), 4);
    CHECK_EQ(lseek(fd, 1, SEEK_HOLE), 6);
    CHECK_ERR(pread(fd, &unread, 1, -1), EINVAL);
    OK(pipe(ends));
    CHECK_ERR(lseek(ends[0], 0, SEEK_CUR), ESPIPE);
    CHECK_ERR(pwrite(ends[1], "x", 1, 0), ESPIPE);
}

CASE(vectors) {
    char a[3] = "", b[9] = "";
    int fd = new_file("f", "");
    struct iovec out[] = {{"ab", 2}, {NULL, 0}, {"cde", 3}}, in[] = {{a, 2}, {b, 8}};
    CHECK_EQ(writev(fd, out, 3), 5);
    CHECK_EQ(pwritev(fd, out, 1, 4), 2);
    CHECK_EQ(preadv(fd, in, 2, 1), 5);
    CHECK_STR(a, "bc");
    CHECK_STR(b, "dab");
    CHECK_EQ(offset_of(fd), 5);
    CHECK_EQ(preadv2(fd, in, 2, -1, 0), 1);
    CHECK_EQ(offset_of(fd), 6);
    CHECK_EQ(pwritev2(fd, out, 1, 0, RWF_APPEND), 2);
    CHECK_STR(text_of(fd), "abcdabab");
    CHECK_EQ(readv(fd, in, 0), 0);
    CHECK_ERR(syscall(SYS_readv, fd, in, 1025), EINVAL);
    CHECK_ERR(syscall(SYS_readv, fd, 16, 1), EFAULT);
}

CASE(bad_addresses_lose_nothing) {
    char *memory = private_memory(2 * PAGE), *edge = memory + PAGE, text[4] = "";
    int fd = new_file("f", "abcdef"), ends[2];
    OK(munmap(edge, PAGE));
    CHECK_ERR(read(fd, edge, 1), EFAULT);
    CHECK_ERR(write(fd, edge, 1), EFAULT);
    CHECK_EQ(offset_of(fd), 0);
    CHECK_EQ(read(fd, edge - 8, 100), 6); /* the data ends before the memory does */
    OK(pipe(ends));
    CHECK_EQ(write(ends[1], "abc", 3), 3);
    CHECK_ERR(read(ends[0], edge, 3), EFAULT);
    CHECK_EQ(read(ends[0], text, 3), 3);
    CHECK_STR(text, "abc");
}

/* Where two errors apply, these are Linux's choices. qemu-user looks at the buffer first. */
CHIP_CASE(the_file_is_judged_before_the_buffer) {
    char *bad = private_memory(PAGE), byte;
    int fd = new_file("f", "abc"), out = OK(open("f", O_WRONLY)), ends[2];
    OK(munmap(bad, PAGE));
    OK(pipe(ends));
    CHECK_ERR(pread(fd, bad, 1, 2), EFAULT);
    CHECK_EQ(pread(fd, bad, 1, 3), 0);
    CHECK_ERR(read(fd, bad, 1), EFAULT);
    CHECK_EQ(lseek(fd, 0, SEEK_END), 3);
    CHECK_EQ(read(fd, bad, 1), 0);
    CHECK_ERR(pread(fd, (char *)-PAGE, 1, 3), EFAULT); /* no program could have this address */
    CHECK_ERR(pread(fd, (char *)-PAGE, 0, 0), EFAULT);
    CHECK_ERR(pread(fd, bad, 1, INT64_MAX), EINVAL);
    CHECK_ERR(link("missing", bad), ENOENT);
    CHECK_ERR(link("f", bad), EFAULT);
    CHECK_ERR(rename("f/x/y", bad), ENOTDIR);
    CHECK_ERR(link("f", "/proc/new"), ENOENT);
    CHECK_ERR(pread(ends[0], bad, 1, 0), ESPIPE);
    CHECK_ERR(pwrite(ends[1], bad, 1, 0), ESPIPE);
    CHECK_ERR(syscall(SYS_preadv, ends[0], bad, 1, 0, 0), ESPIPE);
    CHECK_ERR(syscall(SYS_pread64, out, &byte, -1L, 0), EBADF);
    CHECK_ERR(read(OK(open(".", O_RDONLY)), bad, 0), EISDIR);
    CHECK_ERR(pread(OK(open(".", O_RDONLY)), bad, 1, 0), EISDIR);
    OK(mkfifo("fifo", 0644));
    CHECK_ERR(pread(OK(open("fifo", O_PATH)), &byte, 1, 0), EBADF);
}

CASE(large_transfers) {
    size_t size = (17 << 20) + 123;
    unsigned char *out = pattern(size), *in = private_memory(size + PAGE);
    int fd = new_file("f", "");
    CHECK_EQ(write(fd, out, size), size);
    EXITS(CHILD(1, CHECK_EQ(pread(fd, in, size + PAGE, 0), size); CHECK(!memcmp(in, out, size))), 0);
}

CASE(large_write_to_a_pipe_is_whole) {
    size_t size = 700001, got = 0;
    unsigned char *out = pattern(size), *in = private_memory(size + 1);
    int ends[2];
    OK(pipe(ends));
    pid_t writer = CHILD(1, CHECK_EQ(write(ends[1], out, size), size));
    OK(close(ends[1]));
    for (long count; (count = OK(read(ends[0], in + got, size + 1 - got)));) got += count;
    CHECK(got == size && !memcmp(in, out, size));
    EXITS(writer, 0);
}

static void ignore(int signal) { (void)signal; }

CASE(interrupted_write_counts_what_it_wrote) {
    size_t size = 1 << 20;
    int ends[2], unread = 0;
    OK(pipe(ends));
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, NULL));
    pid_t writer = CHILD(1, long count = write(ends[1], pattern(size), size);
                         OK(ioctl(ends[0], FIONREAD, &unread)); CHECK_EQ(count, unread));
    AWAIT(!ioctl(ends[0], FIONREAD, &unread) && unread > 0);
    OK(kill(writer, SIGUSR1));
    EXITS(writer, 0);
}

CASE(last_close_has_had_its_effect) {
    for (int round = 0; round < 20; round++) {
        char byte;
        int ends[2];
        OK(pipe2(ends, O_NONBLOCK));
        pid_t child = CHILD(1 + round, EXITS(CHILD(2 + round, on_cpu(3 + round)), 0));
        OK(close(ends[1]));
        EXITS(child, 0);
        CHECK_EQ(read(ends[0], &byte, 1), 0);
        OK(close(ends[0]));
    }
}

CASE(descriptors_follow_a_moving_process) {
    char byte;
    int ends[2];
    OK(pipe2(ends, O_NONBLOCK));
    int fd = new_file("f", "");
    for (int hop = 0; hop < 200; hop++) {
        on_cpu(hop);
        CHECK_EQ(write(fd, "x", 1), 1);
    }
    CHECK_EQ(offset_of(fd), 200);
    CHECK_ERR(read(ends[0], &byte, 1), EAGAIN);
    OK(close(ends[1]));
    CHECK_EQ(read(ends[0], &byte, 1), 0);
}

static pthread_barrier_t barrier;
static void meet(void) { pthread_barrier_wait(&barrier); }

static void *watch_slot_20(void *cpu) {
    char byte;
    on_cpu((long)cpu);
    for (const char *want = "ab"; *want; want++) {
        meet();
        CHECK(pread(20, &byte, 1, 0) == 1 && byte == *want);
        meet();
    }
    meet();
    CHECK_ERR(pread(20, &byte, 1, 0), EBADF);
    return NULL;
}

CASE(threads_see_one_table) {
    int files[] = {new_file("a", "a"), new_file("b", "b")};
    on_cpu(0);
    pthread_barrier_init(&barrier, NULL, 3);
    pthread_t threads[] = {start_thread(watch_slot_20, 1), start_thread(watch_slot_20, 2)};
    for (int i = 0; i < 2; i++) {
        OK(dup2(files[i], 20));
        meet();
        meet();
    }
    OK(close(20));
    meet();
    for (int i = 0; i < 2; i++) join_thread(threads[i]);
}

static void *open_and_close(void *cpu) {
    char name[] = {'a' + (long)cpu, 0}, byte;
    on_cpu((long)cpu);
    OK(close(new_file(name, name)));
    for (int i = 0; i < 50; i++) {
        int fd = OK(open(name, O_RDONLY));
        CHECK(read(fd, &byte, 1) == 1 && byte == name[0]);
        OK(close(fd));
    }
    return NULL;
}

CASE(threads_reuse_numbers) {
    pthread_t threads[4];
    for (int i = 0; i < COUNT(threads); i++) threads[i] = start_thread(open_and_close, i);
    for (int i = 0; i < COUNT(threads); i++) join_thread(threads[i]);
}

CASE(sendfile_moves_the_right_offset) {
    int in = new_file("in", "abcdef"), out = new_file("out", "");
    off_t at = 4;
    CHECK_EQ(sendfile(out, in, &at, 100), 2);
    CHECK(at == 6 && offset_of(in) == 0);
    EXITS(CHILD(1, CHECK_EQ(sendfile(out, in, NULL, 3), 3)), 0);
    CHECK_EQ(offset_of(in), 3);
    CHECK_STR(text_of(out), "efabc");
}

CASE(sendfile_into_a_full_pipe_loses_nothing) {
    size_t size = 300000;
    int in = new_file("in", ""), ends[2], unread;
    CHECK_EQ(pwrite(in, pattern(size), size, 0), size);
    OK(pipe2(ends, O_NONBLOCK));
    long sent = OK(sendfile(ends[1], in, NULL, size));
    OK(ioctl(ends[0], FIONREAD, &unread));
    CHECK(sent == unread && sent == offset_of(in));
}

CASE(copy_file_range_copies) {
    size_t size = 600000;
    unsigned char *bytes = pattern(size), *back = private_memory(size);
    int in = new_file("in", ""), out = new_file("out", "");
    CHECK_EQ(pwrite(in, bytes, size, 0), size);
    while (OK(copy_file_range(in, NULL, out, NULL, 1 << 30, 0))) {}
    CHECK(offset_of(in) == (long)size && offset_of(out) == (long)size);
    CHECK(pread(out, back, size, 0) == (long)size && !memcmp(back, bytes, size));
    CHECK_ERR(copy_file_range(in, &(off_t){0}, in, &(off_t){5}, 10, 0), EINVAL);
    CHECK_ERR(copy_file_range(in, NULL, OK(open("out", O_WRONLY | O_APPEND)), NULL, 1, 0), EBADF);
}

CASE(splice_between_a_file_and_a_pipe) {
    int in = new_file("in", "abcdef"), out = new_file("out", ""), ends[2];
    OK(pipe(ends));
    CHECK_EQ(splice(in, NULL, ends[1], NULL, 4, 0), 4);
    CHECK_EQ(splice(ends[0], NULL, out, NULL, 100, 0), 4);
    CHECK_ERR(splice(ends[0], NULL, out, NULL, 100, SPLICE_F_NONBLOCK), EAGAIN);
    CHECK_STR(text_of(out), "abcd");
}

/* The opener is alone in opening, so on a chip it comes to do that without asking the process's home. */
static pthread_barrier_t turn;
static int lowest;

static void *open_by_turns(void *cpu) {
    on_cpu((long)cpu);
    for (int round = 0; round < 4; round++) {
        for (int i = 0; i < 40; i++) {
            int fd = OK(open("/dev/null", O_RDONLY));
            CHECK_EQ(fd, lowest);
            OK(close(fd));
        }
        pthread_barrier_wait(&turn);
        pthread_barrier_wait(&turn);
    }
    return NULL;
}

CASE(a_far_thread_opens_the_lowest_descriptor) {
    on_cpu(0);
    int below = OK(open("/dev/null", O_RDONLY));
    lowest = below + 1;
    pthread_barrier_init(&turn, NULL, 2);
    pthread_t opener = start_thread(open_by_turns, 1);
    for (int round = 0; round < 4; round++) {
        pthread_barrier_wait(&turn);
        if (round % 2) CHECK_EQ(open("/dev/null", O_RDONLY), lowest++);
        else OK(close(--lowest));
        pthread_barrier_wait(&turn);
    }
    join_thread(opener);
}

CASE(only_files_and_pipes_are_direct) {
    int ends[2];
    OK(pipe(ends));
    int fds[] = {ends[0], new_file("file", ""), socket(AF_UNIX, SOCK_STREAM, 0), socket(AF_INET, SOCK_DGRAM, 0), memfd_create("m", 0),
                 eventfd(0, 0), open(".", O_RDONLY), open("/dev/null", O_RDONLY), open("/proc/self/stat", O_RDONLY)};
    on_cpu(1);
    for (int i = 0; i < COUNT(fds); i++) {
        if (i < 2) OK(fcntl(fds[i], F_SETFL, O_DIRECT | O_NONBLOCK));
        else CHECK_ERR(fcntl(fds[i], F_SETFL, O_DIRECT | O_NONBLOCK), EINVAL);
        CHECK_EQ(fcntl(fds[i], F_GETFL) & (O_DIRECT | O_NONBLOCK), i < 2 ? O_DIRECT | O_NONBLOCK : 0);
    }
    OK(open("file", O_RDONLY | O_DIRECT));
    CHECK_ERR(open(".", O_RDONLY | O_DIRECT), EINVAL);
    CHECK_ERR(open("/dev/null", O_RDONLY | O_DIRECT), EINVAL);
    CHECK_ERR(open("/proc/self/stat", O_RDONLY | O_DIRECT), EINVAL);
}

static uint64_t hint_of(int fd) {
    uint64_t hint = -1;
    OK(fcntl(fd, F_GET_RW_HINT, &hint));
    return hint;
}

CASE(write_hints_belong_to_the_inode) {
    int ends[2], sock = OK(socket(AF_UNIX, SOCK_STREAM, 0)), memory = OK(memfd_create("m", 0)), file = new_file("file", "");
    OK(pipe(ends));
    int pairs[][2] = {{file, open("file", O_RDONLY)}, {ends[0], ends[1]}, {sock, sock}, {memory, memory}, {open(".", O_RDONLY), open(".", O_RDONLY)}};
    for (int i = 0; i < COUNT(pairs); i++) {
        CHECK_EQ(hint_of(pairs[i][1]), 0);
        OK(fcntl(pairs[i][0], F_SET_RW_HINT, &(uint64_t){i + 1}));
        CHECK_ERR(fcntl(pairs[i][0], F_SET_RW_HINT, &(uint64_t){6}), EINVAL);
        on_cpu(i + 1);
        CHECK_EQ(hint_of(pairs[i][1]), i + 1);
    }
    CHECK_ERR(fcntl(file, F_SET_RW_HINT, NULL), EFAULT);
    CHECK_ERR(fcntl(file, F_GET_RW_HINT, NULL), EFAULT);
    CHECK_ERR(fcntl(-1, F_SET_RW_HINT, NULL), EBADF);
}
