/* One migration, revoke or unmap between two stamps, and a check of all that it promises. The host
 * kills an instance between the stamps. Usage: steps process|thread|revoke|unmap */
#include "../../../guest/base.h"
#include "../../../guest/registers.h"
#include "../../../guest/rookery.h"

/* The job's client is attached to CPU 0. steps_test.go knows these parts. */
enum { SOURCE = 1, DESTINATION = 2 };
enum { CALLER = 0, HOME = 1, WRITER = 2, READER = 3 };

enum { SYS_stamp = 4099, BEGIN = 1, END = 2, PAGES = 3, WORDS = PAGES * PAGE / sizeof(long), RW = PROT_READ | PROT_WRITE };

/* The nap puts the stamp in an earlier window than the operation's first step. */
static void begin(void) {
    syscall(SYS_stamp, BEGIN);
    sleep_ms(1);
}

static void end(void) { syscall(SYS_stamp, END); }

/* ---- Promise 3 ---- */

static int trail[2]; /* a byte for each time that the traveller has left, and has arrived */

static void *travel(void *unused) {
    on_cpu(SOURCE);
    volatile long *memory = private_memory(PAGES * PAGE);
    for (long i = 0; i < WORDS; i++) memory[i] = i * 31;
    CHECK_EQ(write(trail[1], "L", 1), 1);
    begin();
    CHECK(hop_keeps_registers(DESTINATION, 7));
    for (long i = 0; i < WORDS; i++) CHECK_EQ(memory[i]++, i * 31);
    end();
    CHECK_EQ(sched_getcpu(), DESTINATION);
    CHECK_EQ(write(trail[1], "A", 1), 1);
    on_cpu(SOURCE); /* where a stale copy of a page would be */
    for (long i = 0; i < WORDS; i++) CHECK_EQ(memory[i], i * 31 + 1);
    return NULL;
}

static void migrate(int whole) {
    char steps[8] = "";
    OK(pipe(trail));
    if (whole) {
        EXITS(CHILD(SOURCE, travel(NULL)), 0);
    } else {
        on_cpu(0);
        join_thread(start_thread(travel, 0));
    }
    sleep_ms(100); /* for a double to show itself */
    OK(read(trail[0], steps, sizeof steps - 1));
    CHECK_STR(steps, "LA");
}

/* ---- Promise 2 ---- */

static volatile long *pages; /* the writer has the first, and the reader the second */
static int root, derived = -1;
static pthread_barrier_t barrier;

static int can_use(long cpu) {
    if (sigsetjmp(fault_exit, 0)) return 0;
    if (cpu == WRITER) pages[0]++;
    else CHECK_EQ(pages[PAGE / sizeof(long)], 0);
    return 1;
}

/* A holder's use changes no state elsewhere, so only the recall can stop the second. */
static void *hold(void *argument) {
    long cpu = (long)argument;
    on_cpu(cpu);
    CHECK(can_use(cpu));
    if (derived >= 0) CHECK_EQ(cap_rights(derived), CAP_READ | CAP_WRITE | CAP_MAP);
    pthread_barrier_wait(&barrier);
    pthread_barrier_wait(&barrier);
    CHECK(!can_use(cpu));
    if (derived >= 0) CHECK_ERR(pwrite(derived, "x", 1, 0), EKEYREVOKED);
    return NULL;
}

static void *provide(void *revocable) {
    on_cpu(HOME);
    root = OK(memfd_create("object", 0));
    OK(ftruncate(root, 2 * PAGE));
    if (revocable) derived = OK(cap_derive(root, CAP_READ | CAP_WRITE | CAP_MAP));
    pages = OK(mmap(NULL, 2 * PAGE, RW, MAP_SHARED, revocable ? derived : root, 0));
    return NULL;
}

static void withdraw(int by_revoke) {
    long written = 0;
    on_cpu(CALLER);
    escape_from_faults();
    pthread_barrier_init(&barrier, NULL, 3);
    join_thread(start_thread(provide, by_revoke));
    pthread_t writer = start_thread(hold, WRITER), reader = start_thread(hold, READER);
    pthread_barrier_wait(&barrier);
    sleep_ms(50); /* until the holders are asleep */
    begin();
    OK(by_revoke ? cap_revoke(root) : munmap((void *)pages, 2 * PAGE));
    end();
    pthread_barrier_wait(&barrier);
    join_thread(writer);
    join_thread(reader);
    CHECK_EQ(pread(root, &written, sizeof written, 0), sizeof written);
    CHECK_EQ(written, 1); /* the dirty page outlives the right to it */
}

int main(int argc, char **argv) {
    find_cpus();
    if (!strcmp(argv[1], "process") || !strcmp(argv[1], "thread")) migrate(!strcmp(argv[1], "process"));
    else withdraw(!strcmp(argv[1], "revoke"));
    puts("ok");
}
