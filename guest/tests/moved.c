/* Open files that change kernels while they are in use. */
#include "check.h"

#include <sys/stat.h>

enum { ROUNDS = 6, LINES = 8 };

/* Writes three lines of each reply on one CPU, and the rest where the pipes were made. */
static void serve(int questions, int replies) {
    char question;
    for (long line = 0; read(questions, &question, 1) == 1;)
        for (int i = 0; i < LINES; i++, line++) {
            if (i == 0 || i == 3) on_cpu(i == 0 ? 2 : 0);
            CHECK_EQ(write(replies, &line, sizeof line), sizeof line);
        }
}

static void ask(int questions, int replies, unsigned seed) {
    long lines[LINES], next = 0;
    for (int round = 1; round <= ROUNDS; round++) {
        CHECK_EQ(write(questions, "?", 1), 1);
        int most = 1000 << rand_r(&seed) % 5;
        usleep(rand_r(&seed) % most);
        while (next < round * LINES) {
            long size = OK(read(replies, lines, sizeof lines));
            CHECK(size > 0);
            for (int i = 0; i < size / (long)sizeof *lines; i++) CHECK_EQ(lines[i], next++);
        }
    }
}

static void converse(unsigned seed) {
    int questions[2], replies[2];
    on_cpu(0);
    OK(pipe(questions)), OK(pipe(replies));
    pid_t client = CHILD(1, close(questions[0]), close(replies[1]), ask(questions[1], replies[0], seed));
    close(questions[1]), close(replies[0]);
    serve(questions[0], replies[1]);
    close(questions[0]), close(replies[1]);
    EXITS(client, 0);
}

CASE(long_reply_comes_once_through_a_pipe_that_moves) {
    pid_t pairs[4];
    for (int i = 0; i < COUNT(pairs); i++) pairs[i] = CHILD(0, for (int n = 0; n < 5; n++) converse(100 * i + n));
    for (int i = 0; i < COUNT(pairs); i++) EXITS(pairs[i], 0);
}

static void check_layout(int fd, long blocks) {
    struct stat st;
    char byte;
    OK(fstat(fd, &st));
    CHECK_EQ(st.st_size, 6 * PAGE + 5);
    CHECK_EQ(st.st_blocks, blocks);
    CHECK_EQ(lseek(fd, 0, SEEK_HOLE), PAGE);
    CHECK_EQ(lseek(fd, PAGE, SEEK_DATA), 3 * PAGE);
    CHECK_EQ(lseek(fd, 3 * PAGE, SEEK_HOLE), 4 * PAGE);
    CHECK_EQ(pread(fd, &byte, 1, 3 * PAGE + 7), 1);
    CHECK_EQ(byte, 'b');
}

CASE(memfd_keeps_its_holes_and_what_it_has_reserved) {
    on_cpu(0);
    for (long reserved = 0; reserved <= 64; reserved = 2 + 31 * reserved) {
        int fd = OK(memfd_create("sparse", 0));
        CHECK_EQ(pwrite(fd, "a", 1, 0), 1);
        CHECK_EQ(pwrite(fd, "b", 1, 3 * PAGE + 7), 1);
        OK(ftruncate(fd, 6 * PAGE + 5));
        if (reserved) OK(fallocate(fd, FALLOC_FL_KEEP_SIZE, 8 * PAGE, reserved * PAGE));
        for (int cpu = 0; cpu < 3; cpu++) {
            on_cpu(cpu);
            for (int i = 0; i < 3; i++) check_layout(fd, (2 + reserved) * PAGE / 512);
        }
        OK(close(fd));
    }
}
