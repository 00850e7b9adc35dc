/* weighed WAY: holds memory in a way that a limit of 8 MiB, or a pool of 12, must weigh rightly. It needs four CPUs. */
#include "../../../guest/base.h"

#include <sys/prctl.h>

enum { MIB = 1 << 20, TABLE = 5 * MIB, FILLED = 7 * MIB };

static volatile char *table;

static void write_pages(volatile char *memory, long size) {
    for (long at = 0; at < size; at += PAGE) memory[at] = 1;
}

static void read_pages(volatile char *memory, long size) {
    for (long at = 0; at < size; at += PAGE) CHECK_EQ(memory[at], 1);
}

static char *filled(char *memory, long size) { return write_pages(memory, size), memory; }

static char *map(int fd, long size) { return OK(mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)); }

static int sized(int fd, long size) { return OK(ftruncate(OK(fd), size)), fd; }

/* A fork on each other CPU reads the table again and again. All live at once. */
static void read_everywhere(long size) {
    int ends[2];
    OK(pipe(ends));
    for (int cpu = 1; cpu < cpus; cpu++) CHILD(cpu, for (int pass = 0; pass < 8; pass++) read_pages(table, size), sleep_ms(60);
                                                    close(ends[1]); CHECK_EQ(read(ends[0], &(char){0}, 1), 0));
    close(ends[1]);
    for (int status; wait(&status) > 0;) CHECK_EQ(status, 0);
}

static void readers(void) { table = filled(private_memory(TABLE), TABLE), read_everywhere(TABLE); }

/* These are small enough to move with all their pages. */
static void small_readers(void) { table = filled(private_memory(3 * MIB), 3 * MIB), read_everywhere(3 * MIB); }

static void memory_readers(void) { table = filled(shared_memory(TABLE), TABLE), read_everywhere(TABLE); }

static void file_readers(void) {
    table = filled(map(sized(open("/dev/shm/table", O_RDWR | O_CREAT, 0600), TABLE), TABLE), TABLE);
    OK(unlink("/dev/shm/table"));
    read_everywhere(TABLE);
}

static void *write_on(void *cpu) { return on_cpu((long)cpu), write_pages(table, TABLE), sleep_ms(120), NULL; }

static void *read_on(void *cpu) { return on_cpu((long)cpu), read_pages(table, TABLE), sleep_ms(120), NULL; }

/* Threads take turns to read and write one table. */
static void turns(void) {
    table = private_memory(TABLE);
    join_thread(start_thread(write_on, 1)), join_thread(start_thread(read_on, 2)), join_thread(start_thread(read_on, 3));
    join_thread(start_thread(write_on, 2)), join_thread(start_thread(read_on, 0));
}

static void *make_on(void *cpu) { return on_cpu((long)cpu), table = filled(private_memory(TABLE), TABLE), NULL; }

/* A fork has the copies of a heap that is on another CPU. */
static void fork_of_copies(void) {
    join_thread(start_thread(make_on, 1));
    pid_t children[3];
    for (int i = 0; i < COUNT(children); i++) children[i] = CHILD(0, read_pages(table, TABLE); sleep_ms(300));
    for (int i = 0; i < COUNT(children); i++) EXITS(children[i], 0);
}

/* Shared memory comes and goes, and is never much at once. */
static void passing(void) {
    for (int i = 0; i < 12; i++) {
        char *memory = shared_memory(2 * MIB);
        EXITS(CHILD(i % cpus, write_pages(memory, 2 * MIB)), 0);
        read_pages(memory, 2 * MIB), OK(munmap(memory, 2 * MIB));
    }
}

static void protect(char *memory) { OK(mprotect(filled(memory, MIB), MIB, PROT_READ)); }

static void read_only(void) { DIES(CHILD(1, for (int i = 0; i < 9; i++) protect(shared_memory(MIB))), SIGKILL); }

static void read_only_memfds(void) {
    DIES(CHILD(1, for (int i = 0; i < 9; i++) protect(map(sized(memfd_create("table", 0), MIB), MIB))), SIGKILL);
}

enum { TABLES = 10 };

static void fill_one(char **tables, int one) {
    for (int i = 0; i < TABLES; i++)
        if (i != one) OK(munmap(tables[i], MIB));
    on_cpu(3), protect(tables[one]);
}

/* Tables are made on one CPU and filled on another, by processes that end. Their keeper on a third never touches them. */
static void kept_elsewhere(void) {
    OK(prctl(PR_SET_CHILD_SUBREAPER, 1));
    EXITS(CHILD(1, ({
        char *tables[TABLES];
        for (int i = 0; i < COUNT(tables); i++) tables[i] = shared_memory(MIB);
        CHILD(2, sleep_ms(100); for (int i = 0; i < COUNT(tables); i++) if (wait_status(CHILD(2, fill_one(tables, i)))) _exit(7));
    })), 0);
    int status;
    OK(wait(&status));
    CHECK(status == SIGKILL || status == 7 << 8);
}

/* A fork that has read a table writes it, and would end at once. It has asked to be the victim. */
static void late_writer(void) {
    table = filled(private_memory(TABLE), TABLE);
    for (int cpu = 0; cpu < 2; cpu++)
        DIES(CHILD(cpu, CHECK_EQ(write(open("/proc/self/oom_score_adj", O_WRONLY), "1000", 4), 4);
                   read_pages(table, TABLE); sleep_ms(75); write_pages(table, TABLE)), SIGKILL), sleep_ms(100);
}

/* Of two that map a memfd, the one that has filled it is killed. The other has touched one page. */
static void mappers(long mapped) {
    int fd = sized(memfd_create("table", 0), FILLED);
    pid_t small = CHILD(0, write_pages(map(fd, mapped), PAGE); pause());
    sleep_ms(100);
    DIES(CHILD(0, write_pages(map(fd, FILLED), FILLED); for (;;) write_pages(private_memory(MIB), MIB)), SIGKILL);
    OK(kill(small, SIGTERM)), DIES(small, SIGTERM);
}

static void maps_one_page(void) { mappers(PAGE); }

static void touches_one_page(void) { mappers(FILLED); }

int main(int argc, char **argv) {
    static const struct { const char *name; void (*hold)(void); } ways[] = {
#define W(name) {#name, name}
        W(readers), W(small_readers), W(memory_readers), W(file_readers), W(turns), W(fork_of_copies), W(passing),
        W(read_only), W(read_only_memfds), W(kept_elsewhere), W(late_writer), W(maps_one_page), W(touches_one_page),
    };
    find_cpus(), on_cpu(0);
    for (int i = 0; i < COUNT(ways); i++)
        if (argc == 2 && !strcmp(argv[1], ways[i].name)) return ways[i].hold(), puts("ok"), 0;
    FAIL("usage: weighed WAY");
}
