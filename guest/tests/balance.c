/* Placement and balancing, as guests see them. */
#include "check.h"

#include <sys/socket.h>

enum { BUSY = 256 };

/* One page for each, so that reporting is no reason to move two together. */
struct report { atomic_int cpu, moves; } __attribute__((aligned(PAGE)));

static void compute_and_report(struct report *report) {
    for (;;) {
        for (volatile int n = 0; n < 20000; n++) {}
        int cpu = sched_getcpu() + 1;
        if (report->cpu == cpu) continue;
        report->cpu = cpu;
        report->moves++;
    }
}

/* Tells whether all have reported, and cores of one type differ by at most one. The first quarter
 * of a default chip is big. */
static int is_even(const struct report *reports) {
    int load[COUNT(cpu_ids) + 1] = {0}, big = cpus / 4 ?: 1;
    for (int n = 0; n < BUSY; n++) load[reports[n].cpu]++;
    for (int a = 0; a < cpus; a++)
        for (int b = 0; b < cpus; b++)
            if ((a < big) == (b < big) && load[a + 1] > load[b + 1] + 1) return 0;
    return load[0] == 0 && load[1] > 0 && load[cpus] > 0;
}

static int total_moves(const struct report *reports) {
    int moves = 0;
    for (int n = 0; n < BUSY; n++) moves += reports[n].moves;
    return moves;
}

/* Prints how long the spreading took. It fails by never settling. */
CHIP_CASE(forked_processes_spread_and_stay) {
    struct report *reports = shared_memory(BUSY * sizeof *reports);
    pid_t pids[BUSY];
    int64_t start = now_ns();
    for (int n = 0; n < BUSY; n++)
        if ((pids[n] = OK(fork())) == 0) compute_and_report(&reports[n]);
    for (int moves = -1; moves != total_moves(reports) || !is_even(reports); sleep_ms(1000)) {
        while (!is_even(reports)) sleep_ms(50);
        moves = total_moves(reports);
        printf("even after %ld ms and %d moves\n", (now_ns() - start) / 1000000, moves - BUSY);
    }
    for (int n = 0; n < BUSY; n++) OK(kill(pids[n], SIGKILL));
    for (int n = 0; n < BUSY; n++) DIES(pids[n], SIGKILL);
}

static void *compute_forever(void *report) {
    compute_and_report(report);
    return NULL;
}

CHIP_CASE(busy_threads_get_a_core_each) {
    int count = cpus < 8 ? cpus : 8, distinct = 0;
    struct report *reports = private_memory(count * sizeof *reports);
    for (int n = 0; n < count; n++) start_thread(compute_forever, (long)&reports[n]);
    while (distinct < count) {
        char taken[COUNT(cpu_ids) + 1] = {1};
        sleep_ms(20);
        distinct = 0;
        for (int n = 0; n < count; n++) distinct += !taken[reports[n].cpu]++;
    }
}

static _Alignas(PAGE) atomic_long contended;

static void *add_forever(void *argument) {
    struct report *report = argument;
    on_cpu(report->cpu - 1);
    on_any_cpu();
    for (;;) {
        for (int n = 0; n < 1000; n++) contended++;
        int cpu = sched_getcpu() + 1;
        if (report->cpu != cpu) report->cpu = cpu;
    }
    return NULL;
}

/* Prints how long the gathering took. It fails by never happening. */
CHIP_CASE(threads_that_fight_come_together) {
    enum { WRITERS = 10 };
    struct report *reports = private_memory(WRITERS * sizeof *reports);
    int64_t start = now_ns();
    for (int n = 0; n < WRITERS; n++) {
        reports[n].cpu = n % cpus + 1;
        start_thread(add_forever, (long)&reports[n]);
    }
    for (int apart = 1; apart;) {
        sleep_ms(20);
        apart = 0;
        for (int n = 0; n < WRITERS; n++) apart |= reports[n].cpu != reports[0].cpu;
    }
    printf("together after %ld ms\n", (now_ns() - start) / 1000000);
}

/* Unlike a pipe, a socket for datagrams does not come to its user. It fails by never arriving. */
CHIP_CASE(reader_of_bytes_goes_to_its_socket) {
    int ends[2];
    char byte;
    on_cpu(0);
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends));
    int home = sched_getcpu();
    on_cpu(1);
    on_any_cpu();
    for (unsigned char n = 0; sched_getcpu() != home; n++) {
        CHECK_EQ(write(ends[1], &n, 1), 1);
        CHECK(read(ends[0], &byte, 1) == 1 && (unsigned char)byte == n);
    }
}
