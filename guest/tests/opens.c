/* An open file is one thing, from however many CPUs it is used, replaced and let go. */
#include "check.h"

#include <poll.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

enum { RECORD = 1024 * 1024 + 8, READERS = 4 };

CASE(reads_at_a_shared_offset_do_not_interleave) {
    int fd = OK(open("f", O_RDWR | O_CREAT, 0644));
    atomic_int *ready = shared_memory(PAGE), *taken = ready + 1;
    char *record = private_memory(RECORD);
    pid_t readers[READERS];
    for (int n = 0; n < 2 * READERS; n++) CHECK_EQ(write(fd, memset(record, 'a' + n, RECORD), RECORD), RECORD);
    OK(lseek(fd, 0, SEEK_SET));
    for (int i = 0; i < READERS; i++)
        readers[i] = CHILD(i, {
            ++*ready;
            AWAIT(*ready == READERS);
            for (long count; (count = OK(read(fd, record, RECORD))); *taken += 1 << (record[0] - 'a')) {
                CHECK_EQ(count, RECORD);
                CHECK(!memcmp(record, record + 1, RECORD - 1));
            }
        });
    for (int i = 0; i < READERS; i++) EXITS(readers[i], 0);
    CHECK_EQ(*taken, (1 << 2 * READERS) - 1);
}

CASE(read_that_ends_early_leaves_the_offset_there_and_free) {
    int fd = OK(open("f", O_RDWR | O_CREAT, 0644));
    OK(ftruncate(fd, 3 * 512 * 1024 + PAGE));
    on_cpu(1);
    for (long good = 512 * 1024; good <= 512 * 1024 + PAGE; good += PAGE) {
        char *buffer = private_memory(RECORD);
        OK(mprotect(buffer + good, PAGE, PROT_NONE));
        long before = lseek(fd, 0, SEEK_CUR);
        CHECK_EQ(read(fd, buffer, RECORD), good);
        EXITS(CHILD(2, CHECK_EQ(lseek(fd, 0, SEEK_CUR), before + good)), 0);
    }
    CHECK_EQ(read(fd, private_memory(RECORD), RECORD), 512 * 1024);
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), 3 * 512 * 1024 + PAGE);
}
