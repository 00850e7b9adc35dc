/* The threads of one process on many CPUs: exact totals, and one process all the same. */
#include "check.h"

#include <semaphore.h>

enum { THREADS = 64, ROUNDS = 100 };

static void (*work)(long n);

static void *worker(void *n) {
    on_cpu((long)n);
    CHECK_EQ(sched_getcpu(), cpu_ids[(long)n % cpus]);
    work((long)n);
    return n;
}

/* Runs a function on count threads, thread n on CPU n. */
static void on_threads(int count, void (*function)(long n)) {
    pthread_t threads[THREADS];
    work = function;
    for (long n = 0; n < count; n++) threads[n] = start_thread(worker, n);
    for (long n = 0; n < count; n++) CHECK_EQ(join_thread(threads[n]), n);
}

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static pthread_barrier_t barrier;

/* Two counters on different pages, which a lock must keep equal. */
static struct { long value; } __attribute__((aligned(PAGE))) left, right;
static atomic_long total;

static void add_under_mutex(long n) {
    pthread_barrier_wait(&barrier);
    for (int round = 0; round < ROUNDS; round++) {
        pthread_mutex_lock(&mutex);
        CHECK_EQ(left.value, right.value);
        left.value += n;
        right.value += n;
        pthread_mutex_unlock(&mutex);
    }
}

CASE(mutex_total) {
    pthread_barrier_init(&barrier, NULL, THREADS);
    on_threads(THREADS, add_under_mutex);
    CHECK_EQ(left.value, ROUNDS * THREADS * (THREADS - 1) / 2);
}

static void add_atomically(long n) {
    pthread_barrier_wait(&barrier);
    for (int round = 0; round < 100 * ROUNDS; round++) {
        total += n;
        long seen = total;
        while (!atomic_compare_exchange_weak(&total, &seen, seen + n)) {}
    }
}

CASE(atomic_total) {
    pthread_barrier_init(&barrier, NULL, THREADS);
    on_threads(THREADS, add_atomically);
    CHECK_EQ(total, 100L * ROUNDS * THREADS * (THREADS - 1));
}

/* Even threads put numbers into a one-place box, and odd threads take them out. */
static void pass_through_box(long n) {
    for (long round = 1; round <= 10; round++) {
        pthread_mutex_lock(&mutex);
        while ((left.value != 0) != (n & 1)) pthread_cond_wait(&changed, &mutex);
        right.value += left.value;
        left.value = n & 1 ? 0 : round;
        pthread_cond_broadcast(&changed);
        pthread_mutex_unlock(&mutex);
    }
}

CASE(condition_variable_total) {
    on_threads(THREADS, pass_through_box);
    CHECK_EQ(right.value, THREADS / 2 * 55);
}

static void add_under_spin_lock(long n) {
    static atomic_flag lock = ATOMIC_FLAG_INIT;
    for (int round = 0; round < ROUNDS; round++) {
        while (atomic_flag_test_and_set(&lock)) {}
        left.value += n;
        atomic_flag_clear(&lock);
    }
}

CASE(spin_lock_total) {
    on_threads(8, add_under_spin_lock);
    CHECK_EQ(left.value, ROUNDS * 28);
}

static void write_own_byte(long n) {
    static volatile char bytes[THREADS];
    for (int round = 1; round <= 5; round++) {
        bytes[n] = round;
        pthread_barrier_wait(&barrier);
        for (int other = 0; other < THREADS; other++) CHECK_EQ(bytes[other], round);
        pthread_barrier_wait(&barrier);
    }
}

CASE(neighbouring_bytes_are_not_lost) {
    pthread_barrier_init(&barrier, NULL, THREADS);
    on_threads(THREADS, write_own_byte);
}

static struct { atomic_int flag, saw; } __attribute__((aligned(PAGE))) sides[2];

/* Dekker's test: of two threads that each set a flag and read the other's, one must see it. */
static void store_then_load(long n) {
    for (int round = 1; round <= ROUNDS; round++) {
        pthread_barrier_wait(&barrier);
        sides[n].flag = round;
        sides[n].saw = sides[!n].flag;
        pthread_barrier_wait(&barrier);
        CHECK(sides[0].saw == round || sides[1].saw == round);
    }
}

CASE(stores_are_ordered_across_pages) {
    pthread_barrier_init(&barrier, NULL, 2);
    on_threads(2, store_then_load);
}

/* The writer is at the page's home, where a grant is no message, and must get its turn all the same. */
static void write_among_readers(long n) {
    pthread_barrier_wait(&barrier);
    for (; n == 0 && total < ROUNDS; sleep_ms(1)) total++;
    while (total < ROUNDS) {}
}

CASE(readers_do_not_starve_a_writer) {
    pthread_barrier_init(&barrier, NULL, 8);
    on_threads(8, write_among_readers);
}

static void trade_allocations(long n) {
    static long *_Atomic slots[16];
    for (int round = 0; round < ROUNDS; round++) {
        long words = 2 + (n * 7919 + round * 104729) % (round % 10 ? 200 : 40000), *mine = malloc(words * 8);
        mine[0] = mine[words - 1] = words;
        long *theirs = atomic_exchange(&slots[(n + round) % COUNT(slots)], mine);
        CHECK(!theirs || theirs[theirs[0] - 1] == theirs[0]);
        free(theirs);
    }
}

CASE(malloc_here_and_free_there) { on_threads(8, trade_allocations); }

static void share_the_process(long n) {
    static __thread long mine;
    static int fds[8], tids[8];
    char name[16];
    mine = n;
    tids[n] = gettid();
    fds[n] = OK(memfd_create("n", 0));
    CHECK_EQ(write(fds[n], &n, 8), 8);
    if (n == 3) OK(mkdir("inner", 0700)), OK(chdir("inner")), OK(mkdir("marker", 0700)), umask(077);
    pthread_barrier_wait(&barrier);
    long next = (n + 1) % 8, got;
    CHECK(mine == n && tids[n] != tids[next] && getpid() == total);
    CHECK(pread(fds[next], &got, 8, 0) == 8 && got == next);
    OK(access("marker", F_OK));
    CHECK_EQ(umask(077), 077);
    OK(close(fds[next]));
    pthread_barrier_wait(&barrier);
    CHECK_ERR(read(fds[n], name, 1), EBADF);
}

CASE(threads_share_descriptors_folder_and_pid) {
    total = getpid();
    pthread_barrier_init(&barrier, NULL, 8);
    on_threads(8, share_the_process);
}

static void nothing(long n) { (void)n; }

CASE(threads_come_and_go) {
    for (int round = 0; round < 30; round++) on_threads(8, nothing);
}

static void spin_sleep_or_end(long n) {
    pthread_barrier_wait(&barrier);
    if (n == 5 && total) _exit(7);
    if (n == 5) *(volatile char *)total = 1;
    while (n & 1) {}
    pause();
}

CASE(exit_or_fault_of_one_thread_ends_all) {
    pthread_barrier_init(&barrier, NULL, 8);
    DIES(CHILD(0, on_threads(8, spin_sleep_or_end)), SIGSEGV);
    total = 1;
    EXITS(CHILD(0, on_threads(8, spin_sleep_or_end)), 7);
}

static void *outlive(void *first) {
    on_cpu(2);
    join_thread((pthread_t)first);
    _exit(3);
}

CASE(process_outlives_its_first_thread) {
    EXITS(CHILD(1, start_thread(outlive, pthread_self()); pthread_exit(NULL)), 3);
}

/* Thread 1 writes left and then right without pause. Each fork must see one moment of that. */
static void fork_or_count(long n) {
    volatile long *a = &left.value, *b = &right.value;
    for (long count = 1; n == 1 && !total; count++) {
        *a = count;
        atomic_thread_fence(memory_order_seq_cst);
        *b = count;
    }
    if (n == 1) return;
    for (int round = 0; round < 20; round++) EXITS(CHILD(2, CHECK(*a == *b || *a == *b + 1)), 0);
    total = 1;
}

CASE(fork_is_one_snapshot) { on_threads(2, fork_or_count); }

static void fork_or_wait(long n) {
    if (n == 1) total = CHILD(2, _exit(4));
    pthread_barrier_wait(&barrier);
    if (n == 3) EXITS(total, 4);
}

CASE(any_thread_reaps_a_child) {
    pthread_barrier_init(&barrier, NULL, 4);
    on_threads(4, fork_or_wait);
}
