/* What a store through a shared mapping does to its file's times and seals. */
#include "check.h"

/* Linux stamps a file with a clock that moves at each timer tick. */
enum { LONGER_THAN_A_TICK_MS = 25, LONG_AGO = 1000 };

static int64_t ns(struct timespec t) { return t.tv_sec * 1000000000L + t.tv_nsec; }

static struct stat stat_of(const char *path) {
    struct stat st;
    OK(stat(path, &st));
    return st;
}

static int64_t mtime(const char *path) { return ns(stat_of(path).st_mtim); }

static void set_back(const char *path) { OK(utimensat(AT_FDCWD, path, (struct timespec[]){{LONG_AGO}, {LONG_AGO}}, 0)); }

static char *map(const char *path, int prot) {
    int fd = OK(open(path, O_RDWR | O_CREAT, 0644));
    if (stat_of(path).st_size == 0) OK(ftruncate(fd, 8 * PAGE));
    char *p = OK(mmap(NULL, 8 * PAGE, prot, MAP_SHARED, fd, 0));
    OK(close(fd));
    return p;
}

/* build makes an output that is newer than all that came before, and older than all that comes after. */
static void build(const char *output) {
    sleep_ms(LONGER_THAN_A_TICK_MS);
    OK(close(OK(open(output, O_WRONLY | O_CREAT | O_TRUNC, 0644))));
    sleep_ms(LONGER_THAN_A_TICK_MS);
}

CASE(store_moves_times_that_were_set_back) {
    on_cpu(0);
    char *p = map("f", PROT_READ | PROT_WRITE);
    for (int cpu = 0; cpu < 4; cpu++) {
        EXITS(CHILD(cpu + 1, set_back("f")), 0);
        int64_t changed = ns(stat_of("f").st_ctim);
        sleep_ms(LONGER_THAN_A_TICK_MS);
        EXITS(CHILD(cpu, p[cpu * PAGE] = 1; OK(msync(p, 8 * PAGE, MS_SYNC)); OK(munmap(p, 8 * PAGE))), 0);
        EXITS(CHILD(cpu + 2, CHECK(mtime("f") > changed); CHECK(ns(stat_of("f").st_ctim) > changed)), 0);
        CHECK(mtime("f") > changed);
    }
}

CASE(mapping_and_loading_move_nothing) {
    volatile char *p = map("f", PROT_READ | PROT_WRITE);
    p[0] = 1;
    set_back("f");
    EXITS(CHILD(1, CHECK_EQ(*(volatile char *)map("f", PROT_READ | PROT_WRITE), 1)), 0);
    OK(munmap((char *)p, 8 * PAGE));
    CHECK_EQ(stat_of("f").st_mtime, LONG_AGO);
}

CASE(store_after_mprotect_or_by_a_read_moves_mtime) {
    char *p = map("f", PROT_READ);
    OK(mprotect(p, 8 * PAGE, PROT_READ | PROT_WRITE));
    set_back("f");
    EXITS(CHILD(1, p[0] = 1), 0);
    CHECK(stat_of("f").st_mtime > LONG_AGO);
    set_back("f");
    CHECK_EQ(read(OK(open("/dev/zero", O_RDONLY)), p + PAGE, 1), 1);
    CHECK(stat_of("f").st_mtime > LONG_AGO);
}

/* Nobody looks at the source between the stores and the builds. */
CASE(mtime_is_that_of_the_store_and_not_of_the_look) {
    on_cpu(0);
    char *p = map("source", PROT_READ | PROT_WRITE);
    EXITS(CHILD(1, p[0] = 1; build("before"); p[PAGE] = 1), 0);
    CHECK_EQ(p[PAGE], 1);
    build("after");
    CHECK(mtime("before") < mtime("source") && mtime("source") < mtime("after"));
}

static void *store_and_move(void *pages) {
    for (int cpu = 1; cpu < 5; cpu++) {
        build("before");
        ((volatile char *)pages)[cpu * PAGE] = 1;
        on_cpu(cpu);
        CHECK(mtime("before") < mtime("source"));
    }
    return NULL;
}

CASE(time_of_a_store_outlasts_a_move) {
    on_cpu(0);
    join_thread(start_thread(store_and_move, (long)map("source", PROT_READ | PROT_WRITE)));
}

CASE(new_mapping_stamps_a_page_again) {
    int fd = OK(open("source", O_RDWR | O_CREAT, 0644));
    OK(ftruncate(fd, PAGE));
    on_cpu(1);
    for (int i = 0; i < 2; i++) {
        build("output");
        char *p = OK(mmap(NULL, PAGE, PROT_WRITE, MAP_SHARED, fd, 0));
        p[0] = i;
        OK(munmap(p, PAGE));
    }
    CHECK(mtime("output") < mtime("source"));
}

static void *store_twice(void *page) {
    on_cpu(2);
    *(volatile char *)page = 1;
    OK(msync(page, PAGE, MS_SYNC));
    build("output");
    *(volatile char *)page = 2;
    return NULL;
}

/* POSIX asks for this, and Linux does it on a disk but not on tmpfs. */
CHIP_CASE(msync_makes_the_next_store_count) {
    on_cpu(0);
    OK(close(OK(creat("source", 0644))));
    on_cpu(1);
    join_thread(start_thread(store_twice, (long)map("source", PROT_READ | PROT_WRITE)));
    CHECK(mtime("output") < mtime("source"));
}

CASE(stores_get_on_while_others_poll_the_times) {
    volatile char *p = map("f", PROT_READ | PROT_WRITE);
    pid_t pollers[3];
    for (int i = 0; i < COUNT(pollers); i++) pollers[i] = CHILD(i, while (access("done", F_OK)) stat_of("f"));
    for (int cpu = 0; cpu < 4; cpu++) EXITS(CHILD(cpu, for (int i = 0; i < 40; i++) p[i % 8 * PAGE]++), 0);
    build("done");
    for (int i = 0; i < COUNT(pollers); i++) EXITS(pollers[i], 0);
    CHECK_EQ(p[0], 20);
}

CASE(file_can_be_sealed_once_no_mapping_could_store_to_it) {
    int fd = OK(memfd_create("m", MFD_ALLOW_SEALING));
    OK(ftruncate(fd, PAGE));
    on_cpu(1);
    char *p = OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    p[0] = 1;
    EXITS(CHILD(2, OK(munmap(p, PAGE)); CHECK_ERR(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE), EBUSY)), 0);
    p[0] = 2;
    OK(munmap(p, PAGE));
    EXITS(CHILD(3, OK(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE))), 0);
    CHECK_ERR(mmap(NULL, PAGE, PROT_WRITE, MAP_SHARED, fd, 0), EPERM);
    CHECK_EQ(*(char *)OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, fd, 0)), 2);
}

CASE(mapping_keeps_the_seal_off_while_its_process_moves) {
    int fd = OK(memfd_create("m", MFD_ALLOW_SEALING)), ready[2];
    OK(ftruncate(fd, PAGE));
    OK(pipe(ready));
    pid_t pid = CHILD(1, {
        OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
        OK(write(ready[1], "x", 1));
        for (int cpu = 0;; cpu++) on_cpu(1 + cpu % 3);
    });
    CHECK_EQ(read(ready[0], &(char){0}, 1), 1);
    for (int i = 0; i < 200; i++) CHECK_ERR(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE), EBUSY);
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
    OK(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE));
}
