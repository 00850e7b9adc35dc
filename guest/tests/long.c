/* A write to a file is not mixed with any other, however long it is. */
#include "check.h"

enum { RECORD = 1024 * 1024 + 8, WRITERS = 4, TURNS = 3 };

/* Each writer writes records of one byte over and over. With a flag, each opens the file for itself. */
static void race(int flag, int records) {
    int shared = OK(open("f", O_RDWR | O_CREAT, 0644));
    atomic_int *ready = shared_memory(PAGE);
    char *record = private_memory(RECORD);
    pid_t writers[WRITERS];
    for (int i = 0; i < WRITERS; i++)
        writers[i] = CHILD(i, {
            int fd = flag ? OK(open("f", O_WRONLY | flag)) : shared;
            memset(record, 'a' + i, RECORD);
            ++*ready;
            AWAIT(*ready == WRITERS);
            for (int turn = 0; turn < TURNS; turn++) CHECK_EQ(write(fd, record, RECORD), RECORD);
        });
    for (int i = 0; i < WRITERS; i++) EXITS(writers[i], 0);
    CHECK_EQ(lseek(shared, 0, SEEK_END), (long)records * RECORD);
    for (long n = 0; n < records; n++) {
        CHECK_EQ(pread(shared, record, RECORD, n * RECORD), RECORD);
        CHECK(record[0] && !memcmp(record, record + 1, RECORD - 1));
    }
}

CASE(appends_do_not_interleave) { race(O_APPEND, WRITERS * TURNS); }
CASE(writes_at_a_shared_offset_do_not_interleave) { race(0, WRITERS * TURNS); }
CASE(overwrites_do_not_interleave) { race(O_NOCTTY, TURNS); }

CASE(write_that_ends_early_leaves_the_offset_there_and_the_file_free) {
    int fd = OK(creat("f", 0644));
    on_cpu(1);
    for (long good = 512 * 1024; good <= 512 * 1024 + PAGE; good += PAGE) {
        char *buffer = private_memory(RECORD);
        OK(mprotect(buffer + good, PAGE, PROT_NONE));
        long before = lseek(fd, 0, SEEK_CUR), count = OK(write(fd, buffer, RECORD));
        CHECK(count > 0 && count <= good);
        CHECK_EQ(lseek(fd, 0, SEEK_CUR), before + count);
        EXITS(CHILD(2, CHECK_EQ(write(fd, "x", 1), 1)), 0);
    }
}
