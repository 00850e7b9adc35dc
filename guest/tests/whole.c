/* Promise 1 for calls of many pages: each happens at one moment, though its pages and its buffer are on other
 * kernels. Every record is one word over and over, so one that is made of two shows. Linux promises less of files. */
#include "check.h"

#include <sys/uio.h>

enum { LARGEST = 256 * 1024, RACERS = 4, TURNS = 12 };

static int file, ends[2];
static long size, offset;
static uint64_t *buffers[RACERS];
static atomic_long taken;

static uint64_t word_of(const uint64_t *record) {
    for (long n = 1; n < size / 8; n++)
        if (record[n] != record[0]) FAIL("a record of %ld bytes has %lu, and from byte %ld on %lu", size, record[0], 8 * n, record[n]);
    return record[0];
}

/* Fills a racer's buffer, and every other time leaves its pages behind on another kernel. */
static uint64_t *prepare(long me, int turn) {
    on_cpu(me + turn % 2);
    for (long n = 0; n < size / 8; n++) buffers[me][n] = 1 + me * TURNS + turn;
    on_cpu(me);
    return buffers[me];
}

static void race(void *(*racer)(void *)) {
    pthread_t threads[RACERS];
    for (long n = 0; n < RACERS; n++) buffers[n] = private_memory(LARGEST), threads[n] = start_thread(racer, n);
    for (long n = 0; n < RACERS; n++) join_thread(threads[n]);
}

static void *overwrite(void *argument) {
    long me = (long)argument;
    volatile char *mapped = OK(mmap(NULL, offset + size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    for (int turn = 0; turn < TURNS; turn++) {
        uint64_t *record = prepare(me, turn);
        struct iovec halves[] = {{record, 1000}, {record + 125, size - 1000}};
        CHECK_EQ(turn % 3 ? pwrite(file, record, size, offset) : pwritev(file, halves, 2, offset), size);
        if (me == 1) (void)mapped[offset + size / 2]; /* so that some pages have other holders */
        if (me == 2) mapped[0] = 1;
        CHECK_EQ(pread(file, prepare(me, turn + 1), size, offset), size);
        CHECK(word_of(record));
    }
    return NULL;
}

CHIP_CASE(reads_and_writes_of_many_pages_are_not_mixed) {
    for (size = LARGEST, offset = 808; size > PAGE; size /= 7, size &= ~7) {
        file = OK(open("file", O_RDWR | O_CREAT | O_TRUNC, 0600));
        OK(ftruncate(file, offset + size));
        race(overwrite);
    }
}

static void *add(void *argument) {
    for (int turn = 0; turn < TURNS; turn++) {
        struct stat st;
        CHECK_EQ(write(file, prepare((long)argument, turn), size), size);
        OK(fstat(file, &st));
        CHECK_EQ(st.st_size % size, 0);
    }
    return NULL;
}

static void *take(void *argument) {
    for (int turn = 0; turn < TURNS; turn++) {
        uint64_t *record = prepare((long)argument, turn);
        CHECK_EQ(read(file, record, size), size);
        long bit = 1L << word_of(record);
        CHECK(!(atomic_fetch_or(&taken, bit) & bit));
    }
    return NULL;
}

CHIP_CASE(long_records_are_added_and_taken_once_at_a_shared_offset) {
    for (int append = 0; append < 2; append++) {
        size = LARGEST - 8, taken = 0;
        file = OK(open("file", O_RDWR | O_CREAT | O_TRUNC | (append ? O_APPEND : 0), 0600));
        race(add);
        CHECK_EQ(lseek(file, 0, SEEK_CUR), size * RACERS * TURNS);
        OK(lseek(file, 0, SEEK_SET));
        race(take);
    }
}

static void *pass(void *argument) {
    for (int turn = 0; turn < TURNS; turn++) {
        uint64_t *record = (uint64_t *)((char *)buffers[(long)argument] + 2048); /* it straddles two pages */
        memmove(record, prepare((long)argument, turn), size);
        CHECK_EQ(write(ends[1], record, size), size);
        prepare((long)argument, turn + 1);
        CHECK_EQ(read(ends[0], record, size), size);
        long bit = 1L << word_of(record);
        CHECK(!(atomic_fetch_or(&taken, bit) & bit));
    }
    return NULL;
}

CASE(records_of_a_page_cross_a_pipe_whole_and_once) {
    size = PIPE_BUF;
    OK(pipe(ends));
    race(pass);
}

/* Each reader has an open file of its own, so it reads through copies of the pages, and has some of them and not others. */
CHIP_CASE(a_read_through_copies_sees_one_write) {
    enum { WRITES = 40 };
    size = LARGEST / 4 * 3, offset = 1000;
    uint64_t *record = private_memory(size);
    file = OK(open("file", O_RDWR | O_CREAT | O_TRUNC, 0600));
    CHECK_EQ(pwrite(file, record, size, offset), size);
    pid_t readers[2];
    for (int n = 0; n < COUNT(readers); n++)
        readers[n] = CHILD(n + 1, file = OK(open("file", O_RDONLY)); do CHECK_EQ(pread(file, record, size, offset), size); while (word_of(record) < WRITES && !usleep(100)));
    for (int turn = 1; turn <= WRITES; turn++) {
        for (long n = 0; n < size / 8; n++) record[n] = turn;
        CHECK_EQ(pwrite(file, record, size, offset), size);
        usleep(turn % 8 * 400);
    }
    for (int n = 0; n < COUNT(readers); n++) EXITS(readers[n], 0);
}
