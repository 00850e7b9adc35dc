/* How large a file may grow, and how much room the files take. */
#include "check.h"

#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/statvfs.h>

static volatile int signals;
static void count_signal(int signal) { (void)signal, signals++; }

static void limit_size(rlim_t size) {
    OK(sigaction(SIGXFSZ, &(struct sigaction){.sa_handler = count_signal}, NULL));
    OK(setrlimit(RLIMIT_FSIZE, &(struct rlimit){size, RLIM_INFINITY}));
}

#define TOO_LARGE(call) ({ signals = 0; CHECK_ERR(call, EFBIG); CHECK_EQ(signals, 1); })

static char data[1 << 20];

CASE(write_stops_at_the_size_limit) {
    int fd = OK(open("f", O_RDWR | O_CREAT, 0644)), appending = OK(open("f", O_WRONLY | O_APPEND));
    EXITS(CHILD(1, {
        limit_size(1000);
        CHECK_EQ(write(fd, data, 600), 600);
        CHECK_EQ(write(appending, data, 600), 400);
        CHECK_EQ(write(fd, data, 600), 400);
        CHECK_EQ(write(fd, data, 0), 0);
        CHECK_EQ(signals, 0);
        TOO_LARGE(write(fd, data, 1));
        TOO_LARGE(write(appending, data, 1));
        TOO_LARGE(pwrite(fd, data, 1, 5000));
        CHECK_EQ(write(OK(open("/dev/null", O_WRONLY)), data, 2000), 2000);
        limit_size(sizeof data / 2);
        signals = 0;
        CHECK_EQ(pwrite(fd, data, sizeof data, 0), sizeof data / 2);
        CHECK_EQ(signals, 0);
    }), 0);
    DIES(CHILD(2, limit_size(0); signal(SIGXFSZ, SIG_DFL); OK(pwrite(fd, data, 1, 0))), SIGXFSZ);
}

CASE(other_calls_heed_the_size_limit) {
    int fd = OK(open("f", O_RDWR | O_CREAT, 0644)), source = OK(open("source", O_RDWR | O_CREAT, 0644)), ends[2];
    OK(ftruncate(source, 3000));
    OK(pipe(ends));
    on_cpu(1);
    limit_size(1000);
    TOO_LARGE(ftruncate(fd, 1001));
    TOO_LARGE(truncate("f", 1001));
    TOO_LARGE(fallocate(fd, 0, 1000, 1));
    OK(ftruncate(source, 2000));
    OK(ftruncate(fd, 1000));
    CHECK_EQ(copy_file_range(source, NULL, fd, NULL, 2000, 0), 1000);
    TOO_LARGE(sendfile(fd, source, NULL, 10));
    CHECK_EQ(write(ends[1], data, 2000), 2000);
    TOO_LARGE(splice(ends[0], NULL, fd, NULL, 10, 0));
}

static atomic_int stage;

static void *write_before_and_after(void *fd) {
    on_cpu(2);
    CHECK_EQ(write((long)fd, data, 10), 10);
    stage = 1;
    AWAIT(stage == 2);
    TOO_LARGE(write((long)fd, data, 10));
    return NULL;
}

CASE(new_size_limit_reaches_every_thread) {
    on_cpu(1);
    pthread_t writer = start_thread(write_before_and_after, OK(creat("f", 0644)));
    AWAIT(stage == 1);
    limit_size(10);
    stage = 2;
    join_thread(writer);
}

static struct statvfs room(void) {
    struct statvfs st;
    OK(statvfs(".", &st));
    return st;
}

/* On the host, other programs use the same disk. */
CHIP_CASE(statfs_counts_the_files_of_every_kernel) {
    enum { FILES = 4 };
    struct statvfs before = room();
    for (int i = 0; i < FILES; i++) EXITS(CHILD(i, CHECK_EQ(write(OK(creat((char[]){'a' + i, 0}, 0644)), data, sizeof data), sizeof data)), 0);
    struct statvfs after = room();
    CHECK_EQ(after.f_blocks, before.f_blocks);
    CHECK_EQ((before.f_bfree - after.f_bfree) * after.f_frsize, FILES * sizeof data);
    CHECK_EQ(before.f_ffree - after.f_ffree, FILES);
    CHECK(after.f_bavail < before.f_bavail && after.f_bavail <= after.f_bfree);
    for (int i = 0; i < FILES; i++) OK(unlink((char[]){'a' + i, 0}));
    CHECK_EQ(room().f_bfree, before.f_bfree);
}
