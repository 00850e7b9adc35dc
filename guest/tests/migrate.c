/* A thread runs in exactly one place, and arrives whole, whatever it was doing. */
#include "check.h"

#ifdef __riscv
#include "../registers.h"

CASE(ten_thousand_hops_keep_registers_and_memory) {
    enum { WORDS = 8192, STRIDE = 61 };
    long *memory = private_memory(WORDS * 8);
    static __thread long hops;
    for (long hop = 0; hop < 10000; hop++) {
        int cpu = cpu_ids[(hop % 3 ? hop : random()) % cpus];
        for (int n = 0; n < WORDS; n += STRIDE) memory[n] = hop ^ n;
        CHECK(hop_keeps_registers(cpu, hop));
        CHECK_EQ(sched_getcpu(), cpu);
        CHECK_EQ(hops++, hop);
        for (int n = 0; n < WORDS; n += STRIDE) CHECK_EQ(memory[n], hop ^ n);
    }
}
#endif

static int push(pid_t tid, int n) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(cpu_ids[n % cpus], &set);
    return sched_setaffinity(tid, sizeof set, &set);
}

/* Moves a child from CPU to CPU for as long as it lives, and gives its wait status. */
static int chase(pid_t pid) {
    int status;
    for (int n = 0; OK(waitpid(pid, &status, WNOHANG)) == 0; n++) {
        CHECK(push(pid, n) == 0 || errno == ESRCH);
        usleep(200);
    }
    return status;
}

CASE(affinity_is_reported_and_inherited) {
    cpu_set_t set;
    on_cpu(3);
    pid_t pid = OK(fork());
    OK(sched_getaffinity(0, sizeof set, &set));
    CHECK(CPU_COUNT(&set) == 1 && CPU_ISSET(cpu_ids[3 % cpus], &set));
    CHECK_EQ(sched_getcpu(), cpu_ids[3 % cpus]);
    if (pid == 0) _exit(0);
    EXITS(pid, 0);
}

/* A copy of the thread, or a replay of part of it, would count in shared memory twice. */
static void count_in_two_places(atomic_long *shared) {
    double sum = 0;
    long private = 0;
    for (int moves = 0, cpu = -1; moves < (cpus > 1 ? 50 : 1);) {
        for (int n = 0; n < 1000; n++, sum += 0.5) CHECK_EQ(++*shared, ++private);
        int now = sched_getcpu();
        moves += now != cpu;
        cpu = now;
    }
    CHECK(sum * 2 == private);
}

CASE(pushed_while_running) {
    atomic_long *shared = shared_memory(PAGE);
    CHECK_EQ(chase(CHILD(1, count_in_two_places(shared))), 0);
}

CASE(pushed_during_exit) {
    for (int round = 0; round < 50; round++) CHECK_EQ(chase(CHILD(round, _exit(round))), round << 8);
}

HELPER(again) {
    char next[16];
    if (atoi(argv[1]) == 0) return 9;
    sprintf(next, "%d", atoi(argv[1]) - 1);
    exec_helper("again", next);
}

CASE(pushed_during_exec) {
    CHECK_EQ(chase(CHILD(1, exec_helper("again", "30"))), 9 << 8);
}

CASE(pushed_during_fork) {
    CHECK_EQ(chase(CHILD(1, for (int round = 0; round < 50; round++) EXITS(CHILD(round, _exit(round)), round))), 0);
}

static atomic_int handled;

static void count_and_move(int signal) {
    (void)signal;
    on_cpu(++handled);
}

CASE(pushed_during_signals) {
    enum { SIGNALS = 100 };
    signal(SIGRTMIN, count_and_move);
    pid_t pid = CHILD(1, AWAIT(handled >= SIGNALS); sleep_ms(10); CHECK_EQ(handled, SIGNALS));
    pid_t sender = CHILD(2, for (int n = 0; n < SIGNALS; n++) OK(sigqueue(pid, SIGRTMIN, (union sigval){0})));
    CHECK_EQ(chase(pid), 0);
    EXITS(sender, 0);
}

static void block_in_turn(int pipe) {
    for (long n = 0, got; n < 50; n++) {
        CHECK_EQ(read(pipe, &got, 8), 8);
        CHECK_EQ(got, n);
    }
    int64_t start = now_ns();
    OK(nanosleep(&(struct timespec){0, 30000000}, NULL));
    CHECK(now_ns() - start >= 30000000);
    pid_t pid = CHILD(3, sleep_ms(20));
    CHECK_EQ(waitpid(pid, NULL, 0), pid);
}

CASE(pushed_during_blocked_calls) {
    int ends[2];
    OK(pipe(ends));
    pid_t writer = CHILD(2, for (long n = 0; n < 50; n++, sleep_ms(1)) CHECK_EQ(write(ends[1], &n, 8), 8));
    CHECK_EQ(chase(CHILD(1, block_in_turn(ends[0]))), 0);
    EXITS(writer, 0);
}

static void *wander(void *n) {
    for (long hop = (long)n;; hop++) on_cpu(hop);
    return NULL;
}

static void start_wanderers(void) {
    for (long n = 0; n < 4; n++) start_thread(wander, n);
    sleep_ms(3);
}

CASE(threads_in_flight_at_exit_kill_exec_and_fork) {
    for (int round = 0; round < 10; round++) {
        EXITS(CHILD(round, start_wanderers(); _exit(4)), 4);
        EXITS(CHILD(round, start_wanderers(); exec_helper("again", "0")), 9);
        EXITS(CHILD(round, start_wanderers(); EXITS(CHILD(1, _exit(5)), 5)), 0);
        pid_t pid = CHILD(round, start_wanderers(); wander(0));
        sleep_ms(round);
        OK(kill(pid, SIGKILL));
        DIES(pid, SIGKILL);
    }
}

static void *stay(void *unused) {
    pause();
    return unused;
}

/* A page that a thread only reads must not follow it as if written, even from the file's home, which owns it. */
CASE(a_file_that_a_wanderer_reads_can_still_be_opened) {
    on_cpu(1);
    int fd = OK(open("small", O_RDWR | O_CREAT, 0600));
    CHECK_EQ(write(fd, "rook", 4), 4);
    volatile char *page = mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, fd, 0);
    CHECK(page != MAP_FAILED);
    start_thread(stay, 0); /* so that this one moves alone */
    on_cpu(2);
    CHECK_EQ(page[0], 'r');
    CHECK_EQ(write(fd, "s", 1), 1); /* which leaves the home with the only copy */
    on_cpu(1);
    CHECK_EQ(page[0], 'r');
    on_cpu(3);
    CHECK_EQ(page[0], 'r');
    char text[8] = "";
    on_cpu(4);
    CHECK_EQ(read(OK(open("small", O_RDONLY)), text, 7), 5);
    CHECK_STR(text, "rooks");
}
