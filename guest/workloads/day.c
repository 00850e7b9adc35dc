/* day SEED SCALE RATE SECONDS WIDE: the customer's typical day, first at an offered rate and then flat out.
 *
 * Process r of 40,000 makes changes in proportion to 1/r, in evenly spaced bursts from a random start.
 * The WIDE busiest have threads on 64 kernels, and leave fork to the others. Processes are made and
 * told what to do by one leader on each kernel, so that the benchmark itself has no centre. */
#include "workload.h"

#include <linux/futex.h>
#include <sys/resource.h>

#include "episodes.h"

enum { PROCESSES = 40000, BURST = 32 /* changes */, STAMPS = 5000 /* a second */ };

/* A wide process has a thread for each such share of the day, and at least one on each kernel. */
static const double LANE_SHARE = 1.0 / 3000;

static long processes, wide;
static double harmonic, wide_share;

/* An order is for so many changes in all: between start and end, or flat out if those are 0. */
struct order { double changes; int64_t start, end; };

/* What a leader shares with the lanes of its processes. */
static struct group {
    atomic_int serial, busy;
    atomic_long changes;
    struct order order;
} *group;

static void await_change(atomic_int *word, int old) {
    while (*word == old) syscall(SYS_futex, word, FUTEX_WAIT, old, NULL);
}

static void wake_all(atomic_int *word) { OK(syscall(SYS_futex, word, FUTEX_WAKE, INT_MAX)); }

static double uniform(void) { return (draw() >> 11) * 0x1p-53; }

/* The weights are shares of the changes, over the changes in one episode. */
static int episode(struct lane *lane) {
    const double memory = 60.0 / 3, capability = 35.0 / 3, file = 4.5 / 4;
    double pick = uniform() * (memory + capability + file + (lane->mailbox ? 0 : 0.5 / 4 / (1 - wide_share)));
    if (pick < memory) return memory_episode(lane);
    if (pick < memory + capability) return capability_episode(lane);
    return pick < memory + capability + file ? file_episode(lane) : process_episode(lane);
}

static long burst(struct lane *lane) {
    long changes = 0;
    while (changes < BURST) changes += episode(lane);
    return changes;
}

static long flat_out(struct lane *lane, double quota) {
    long changes = 0;
    lane->due = 0;
    lane->one_in = -1;
    while (changes + BURST * uniform() < quota) changes += burst(lane);
    return changes;
}

/* A lane that has fallen behind gives up a second after the end. The host sees the shortfall. */
static long at_offered_rate(struct lane *lane, struct order order) {
    long changes = 0;
    double span = order.end - order.start, gap = span / (order.changes * lane->share), offset = uniform() * BURST * gap;
    lane->one_in = order.changes / (span / 1e9) / STAMPS + 1;
    for (struct timespec now; (lane->due = order.start + (int64_t)(offset + changes * gap)) < order.end;) {
        CHECK_EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){lane->due / 1000000000, lane->due % 1000000000}, NULL), 0);
        changes += burst(lane);
        if (draw() % 16 == 0 && clock_gettime(CLOCK_REALTIME, &now) == 0 && now.tv_sec * 1000000000 + now.tv_nsec > order.end + 1000000000) break;
    }
    return changes;
}

static void *run_lane(void *argument) {
    struct lane lane = *(struct lane *)argument;
    stream = gettid();
    if (lane.cpu < 0) on_any_cpu(); else on_cpu(lane.cpu);
    lane.root = OK(memfd_create("root", 0));
    CHECK_EQ(write(lane.root, &seed, sizeof seed), sizeof seed);
    for (int serial = 0;; serial++) {
        if (--group->busy == 0) wake_all(&group->busy);
        await_change(&group->serial, serial);
        struct order order = group->order;
        if (order.changes == 0) _exit(0);
        group->changes += order.start ? at_offered_rate(&lane, order) : flat_out(&lane, order.changes * lane.share);
    }
}

static double share_of(long rank) { return 1 / (rank * harmonic); }

static int lanes_of(long rank) {
    int by_share = share_of(rank) / LANE_SHARE * processes / PROCESSES;
    return rank > wide ? 1 : by_share > width ? by_share : width;
}

static void run_process(long rank) {
    int count = lanes_of(rank);
    struct lane lanes[count];
    char *mailboxes = rank <= wide ? private_memory(count * PAGE) : NULL;
    for (int n = count - 1; n >= 0; n--) {
        lanes[n] = (struct lane){.share = share_of(rank) / count, .cpu = -1};
        if (mailboxes) {
            lanes[n].cpu = (rank * width + n % width + rank / 4) % cpus;
            lanes[n].mailbox = (void *)(mailboxes + n / 2 * PAGE);
        }
        if (n > 0) start_thread(run_lane, (long)&lanes[n]);
    }
    run_lane(&lanes[0]);
}

/* A member that ends early has found a wrong answer, or crashed. */
static void abandon(int signal) {
    (void)signal;
    dprintf(2, "day: a process ended before its time\n");
    kill(0, SIGKILL);
}

/* Makes the processes of one kernel, and passes orders down and counts up. */
static void lead(int me, int orders, int results) {
    int lanes = 0;
    char folder[16];
    group = shared_memory(PAGE);
    for (int n = me; n < FOLDERS; n += cpus) OK(mkdir((sprintf(folder, "%d", n), folder), 0700));
    for (long rank = 1 + me; rank <= processes; rank += cpus) lanes += lanes_of(rank);
    group->busy = lanes;
    for (long rank = 1 + me; rank <= processes; rank += cpus)
        if (OK(fork()) == 0) signal(SIGCHLD, SIG_DFL), run_process(rank);
    do {
        for (int busy; (busy = group->busy) > 0;) await_change(&group->busy, busy);
        long changes = atomic_exchange(&group->changes, 0);
        CHECK_EQ(write(results, &changes, sizeof changes), sizeof changes);
        CHECK_EQ(read(orders, &group->order, sizeof group->order), sizeof group->order);
        if (group->order.changes == 0) signal(SIGCHLD, SIG_DFL);
        group->busy = lanes;
        group->serial++;
        wake_all(&group->serial);
    } while (group->order.changes > 0);
    for (int status; wait(&status) > 0;) CHECK_EQ(status, 0);
}

static int orders[2], results[2];

static long collect(void) {
    long total = 0;
    for (long n = 0, changes; n < cpus; n++, total += changes) CHECK_EQ(read(results[0], &changes, sizeof changes), sizeof changes);
    return total;
}

static int order_pipes[COUNT(cpu_ids)];

static void give(struct order order) {
    for (int n = 0; n < cpus; n++) CHECK_EQ(write(order_pipes[n], &order, sizeof order), sizeof order);
}

/* The largest chips have more leaders than the usual soft limit allows pipes. */
static void allow_a_pipe_for_each_leader(void) {
    struct rlimit files;
    rlim_t wanted = cpus + 16;
    OK(getrlimit(RLIMIT_NOFILE, &files));
    if (files.rlim_cur >= wanted) return;
    files.rlim_cur = wanted;
    OK(setrlimit(RLIMIT_NOFILE, &files));
}

static void start_leaders(void) {
    allow_a_pipe_for_each_leader();
    OK(pipe2(results, O_CLOEXEC));
    signal(SIGCHLD, abandon);
    for (int n = 0; n < cpus; n++) {
        OK(pipe2(orders, O_CLOEXEC));
        order_pipes[n] = orders[1];
        CHILD(n, for (int other = 0; other <= n; other++) close(order_pipes[other]); lead(n, orders[0], results[1]));
        OK(close(orders[0]));
    }
}

int main(int argc, char **argv) {
    if (argc == 2) return atoi(argv[1]); /* the child of a process episode */
    CHECK_EQ(argc, 6);
    set_up(argc, argv);
    double rate = atof(argv[3]), seconds = atof(argv[4]);
    CHECK((program = realpath(argv[0], NULL)));
    OK(chdir(mkdtemp((char[]){"/tmp/day.XXXXXX"})));
    setpgid(0, 0);
    processes = scaled(PROCESSES);
    wide = scaled(atol(argv[5]));
    if (processes / 2 < wide) wide = 0;
    for (long rank = 1; rank <= processes; rank++) harmonic += 1.0 / rank;
    for (long rank = 1; rank <= wide; rank++) wide_share += share_of(rank);

    begin_phase("making processes");
    start_leaders();
    collect();
    end_phase(processes);

    struct timespec now;
    begin_phase("offered");
    OK(clock_gettime(CLOCK_REALTIME, &now));
    int64_t start = now.tv_sec * 1000000000 + now.tv_nsec + 500000000; /* time for the order to spread */
    give((struct order){rate * seconds, start, start + (int64_t)(seconds * 1e9)});
    long done = collect();
    end_phase(done);
    note(done / (rate * seconds), "part of the offered changes that was made");

    begin_phase("flat out");
    give((struct order){.changes = rate * seconds / 4});
    end_phase(collect());

    signal(SIGCHLD, SIG_DFL);
    give((struct order){0});
    for (int status; wait(&status) > 0;) CHECK_EQ(status, 0);
}
