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

enum { CHUNKS = 3, ROUNDS = 6 };

/* Until it is killed, writes equal pairs of words across the edges of a long read's chunks. */
static void write_pairs(void) {
    for (uint64_t n = 1;; n++) CHECK_EQ(pwrite(file, ((uint64_t[]){n, n}), 16, (1 + n % (CHUNKS - 1)) * LARGEST - 8), 16);
}

static void read_pairs(int own) {
    uint64_t *got = private_memory(size);
    if (own) file = OK(open("file", O_RDONLY));
    for (int turn = 0; turn < ROUNDS; turn++) {
        struct iovec halves[] = {{got, 1000}, {got + 125, size - 1000}};
        if (own) OK(lseek(file, 0, SEEK_SET));
        CHECK_EQ(own ? readv(file, halves, 2) : pread(file, got, size, 0), size);
        if (own) CHECK_EQ(lseek(file, 0, SEEK_CUR), size);
        for (long edge = LARGEST / 8; edge < size / 8; edge += LARGEST / 8) CHECK_EQ(got[edge - 1], got[edge]);
    }
}

CHIP_CASE(a_long_read_sees_all_of_a_short_write_or_none) {
    size = CHUNKS * LARGEST;
    file = OK(open("file", O_RDWR | O_CREAT | O_TRUNC, 0600));
    OK(ftruncate(file, size));
    pid_t writer = CHILD(1, write_pairs());
    pid_t readers[] = {CHILD(2, read_pairs(0)), CHILD(3, read_pairs(1)), CHILD(0, read_pairs(1))};
    for (int n = 0; n < COUNT(readers); n++) EXITS(readers[n], 0);
    OK(kill(writer, SIGKILL));
    OK(waitpid(writer, NULL, 0));
    CHECK_EQ(pwrite(file, "", 1, 0), 1); /* no reader has kept the file */
}

CHIP_CASE(a_long_read_comes_before_a_truncate_or_after_it) {
    size = CHUNKS * LARGEST;
    char *got = private_memory(size);
    file = OK(open("file", O_RDWR | O_CREAT | O_TRUNC, 0600));
    pid_t cutter = CHILD(1, for (;;) OK(ftruncate(file, size)), usleep(300), OK(ftruncate(file, 0)));
    on_cpu(2);
    for (int whole = 0, turn = 0; whole < ROUNDS && turn < 100 * ROUNDS; turn++) {
        OK(lseek(file, 0, SEEK_SET));
        long count = OK(read(file, got, size));
        CHECK_EQ(count % size, 0);
        CHECK_EQ(lseek(file, 0, SEEK_CUR), count);
        whole += count > 0;
    }
    OK(kill(cutter, SIGKILL));
    OK(waitpid(cutter, NULL, 0));
}
