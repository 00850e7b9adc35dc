/* Futexes, with the waiter and the waker on different CPUs. */
#include "check.h"

#include <linux/futex.h>

static long futex(atomic_int *word, int op, int value, const void *timeout, atomic_int *word2, int value3) {
    return syscall(SYS_futex, word, op, value, timeout, word2, value3);
}

static atomic_int word, other, woken;

CASE(wait_checks_the_value) {
    word = 1;
    CHECK_ERR(futex(&word, FUTEX_WAIT_PRIVATE, 0, NULL, NULL, 0), EAGAIN);
    CHECK_EQ(futex(&word, FUTEX_WAKE_PRIVATE, 1, NULL, NULL, 0), 0);
}

CASE(bad_arguments) {
    CHECK_ERR(futex((atomic_int *)((char *)&word + 1), FUTEX_WAIT_PRIVATE, 0, NULL, NULL, 0), EINVAL);
    CHECK_ERR(futex((atomic_int *)16, FUTEX_WAIT_PRIVATE, 0, NULL, NULL, 0), EFAULT);
    CHECK_ERR(futex(&word, FUTEX_WAIT_PRIVATE, 0, (void *)16, NULL, 0), EFAULT);
    CHECK_ERR(futex(&word, FUTEX_WAIT_PRIVATE, 0, (&(struct timespec){0, 1000000000}), NULL, 0), EINVAL);
    CHECK_ERR(futex(&word, FUTEX_WAIT_BITSET_PRIVATE, 0, NULL, NULL, 0), EINVAL);
    CHECK_ERR(futex(&word, 99, 0, NULL, NULL, 0), ENOSYS);
}

CASE(shared_futex_needs_a_page_and_a_private_one_does_not) {
    int fd = OK(open("file", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(fd, PAGE));
    void *unreadable = OK(mmap(NULL, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    void *cut_off = OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)), *unmapped = private_memory(PAGE);
    OK(ftruncate(fd, 0));
    OK(munmap(unmapped, PAGE));
    atomic_int *bad[] = {unreadable, cut_off, unmapped, (void *)0x3456789000};
    for (int n = 0; n < 2 * COUNT(bad); n++) {
        atomic_int *at = bad[n % COUNT(bad)];
        on_cpu(n / COUNT(bad));
        CHECK_ERR(futex(at, FUTEX_WAKE, 1, NULL, NULL, 0), EFAULT);
        CHECK_ERR(futex(at, FUTEX_CMP_REQUEUE, 1, (void *)1, &word, 0), EFAULT);
        CHECK_ERR(futex(&word, FUTEX_CMP_REQUEUE, 1, (void *)1, at, 0), EFAULT);
        CHECK_ERR(futex(at, FUTEX_WAKE_OP, 1, (void *)1, &other, FUTEX_OP(FUTEX_OP_SET, 1, FUTEX_OP_CMP_EQ, 0)), EFAULT);
        CHECK_EQ(other, 0);
        CHECK_EQ(futex(at, FUTEX_WAKE_PRIVATE, 1, NULL, NULL, 0), 0);
        CHECK_EQ(futex(&word, FUTEX_CMP_REQUEUE_PRIVATE, 1, (void *)1, at, 0), 0);
        CHECK_ERR(futex(at, FUTEX_CMP_REQUEUE_PRIVATE, 1, (void *)1, &word, 0), EFAULT);
    }
}

CASE(relative_timeout) {
    int64_t start = now_ns();
    CHECK_ERR(futex(&word, FUTEX_WAIT_PRIVATE, 0, (&(struct timespec){0, 20000000}), NULL, 0), ETIMEDOUT);
    CHECK(now_ns() - start >= 20000000);
}

CASE(absolute_timeout) {
    int64_t due = now_ns() + 20000000;
    struct timespec at = {due / 1000000000, due % 1000000000};
    CHECK_ERR(futex(&word, FUTEX_WAIT_BITSET_PRIVATE, 0, &at, NULL, FUTEX_BITSET_MATCH_ANY), ETIMEDOUT);
    CHECK(now_ns() >= due);
    OK(clock_gettime(CLOCK_REALTIME, &at));
    CHECK_ERR(futex(&word, FUTEX_WAIT_BITSET_PRIVATE | FUTEX_CLOCK_REALTIME, 0, &at, NULL, FUTEX_BITSET_MATCH_ANY), ETIMEDOUT);
}

/* Waits once on word, with bit n of the bitset. */
static void *waiter(void *n) {
    on_cpu(1 + (long)n);
    CHECK_EQ(futex(&word, FUTEX_WAIT_BITSET_PRIVATE, 0, NULL, NULL, 1 << (long)n), 0);
    woken++;
    return NULL;
}

enum { WAITERS = 4 };
static pthread_t waiters[WAITERS];

/* Returns when all waiters are queued: a requeue onto the same word counts them and moves nothing. */
static void queue_waiters(void) {
    on_cpu(0);
    for (long n = 0; n < WAITERS; n++) waiters[n] = start_thread(waiter, n);
    AWAIT(OK(futex(&word, FUTEX_CMP_REQUEUE_PRIVATE, 0, (void *)INT_MAX, &word, 0)) == WAITERS);
}

static void join_waiters(void) {
    for (int n = 0; n < WAITERS; n++) join_thread(waiters[n]);
}

CASE(wake_wakes_as_many_as_asked) {
    queue_waiters();
    CHECK_EQ(futex(&word, FUTEX_WAKE_PRIVATE, 1, NULL, NULL, 0), 1);
    AWAIT(woken == 1);
    CHECK_EQ(futex(&word, FUTEX_WAKE_PRIVATE, INT_MAX, NULL, NULL, 0), WAITERS - 1);
    join_waiters();
}

CASE(bitset_picks_the_waiter) {
    queue_waiters();
    for (int n = WAITERS - 1; n >= 0; n--) {
        CHECK_EQ(futex(&word, FUTEX_WAKE_BITSET_PRIVATE, INT_MAX, NULL, NULL, 1 << n), 1);
        join_thread(waiters[n]);
    }
}

CASE(requeue_moves_waiters) {
    queue_waiters();
    CHECK_ERR(futex(&word, FUTEX_CMP_REQUEUE_PRIVATE, 1, (void *)2, &other, 7), EAGAIN);
    CHECK_EQ(futex(&word, FUTEX_CMP_REQUEUE_PRIVATE, 1, (void *)2, &other, 0), 3);
    CHECK_EQ(futex(&other, FUTEX_WAKE_PRIVATE, INT_MAX, NULL, NULL, 0), 2);
    CHECK_EQ(futex(&word, FUTEX_WAKE_PRIVATE, INT_MAX, NULL, NULL, 0), 1);
    join_waiters();
}

CASE(requeue_from_the_last_byte_of_a_page_is_refused) {
    char *page = private_memory(2 * PAGE);
    CHECK_ERR(futex((void *)(page + PAGE - 1), FUTEX_CMP_REQUEUE_PRIVATE, 1, (void *)1, &other, 0), EINVAL);
}

/* Takes strict turns through a word. A wake lost between check and enqueue would hang it. */
static void take_turns(atomic_int *turn, int me, int flags) {
    for (int round = 0; round < 500; round++) {
        while (*turn != me) futex(turn, FUTEX_WAIT | flags, !me, NULL, NULL, 0);
        *turn = !me;
        OK(futex(turn, FUTEX_WAKE | flags, 1, NULL, NULL, 0));
    }
}

static void *second_player(void *cpu) {
    on_cpu((long)cpu);
    take_turns(&word, 1, FUTEX_PRIVATE_FLAG);
    return NULL;
}

/* One page is shared by all, who only load from it and operate on it atomically, or sleep on it at the barrier. */
static struct {
    pthread_barrier_t barrier;
    atomic_long wide;
    atomic_int narrow;
    volatile int8_t byte;
    volatile uint16_t half;
    volatile uint32_t word;
} __attribute__((aligned(PAGE))) crowd = {.byte = -2, .half = 0xfffe, .word = 0xfffffffe};

enum { CROWD = 24, CROWD_ROUNDS = 6 };

static void *join_crowd(void *me) {
    long tickets = 0;
    on_cpu((long)me);
    for (long round = 1; round <= CROWD_ROUNDS; round++) {
        tickets += atomic_fetch_add(&crowd.narrow, -1);
        atomic_fetch_add(&crowd.wide, 1L << 32);
        pthread_barrier_wait(&crowd.barrier);
        CHECK_EQ(crowd.wide, round * CROWD << 32);
        CHECK_EQ(round % 3 == 0 ? crowd.byte + 2L : round % 3 == 1 ? crowd.half - 0xfffeL : crowd.word - 0xfffffffeL, 0);
        pthread_barrier_wait(&crowd.barrier);
    }
    return (void *)tickets;
}

CASE(crowd_meets_at_a_barrier) {
    pthread_t threads[CROWD];
    long tickets = 0, all = CROWD * CROWD_ROUNDS;
    pthread_barrier_init(&crowd.barrier, NULL, CROWD);
    for (long n = 0; n < CROWD; n++) threads[n] = start_thread(join_crowd, n);
    for (long n = 0; n < CROWD; n++) tickets += join_thread(threads[n]);
    CHECK_EQ(tickets, -all * (all - 1) / 2);
}

CASE(threads_take_turns) {
    pthread_t thread = start_thread(second_player, 2);
    on_cpu(1);
    take_turns(&word, 0, FUTEX_PRIVATE_FLAG);
    join_thread(thread);
}

CASE(processes_take_turns) {
    atomic_int *turn = shared_memory(PAGE);
    pid_t pid = CHILD(2, take_turns(turn, 1, 0));
    on_cpu(1);
    take_turns(turn, 0, 0);
    EXITS(pid, 0);
}

CASE(shared_futex_is_named_by_the_file_not_the_address) {
    int fd = OK(memfd_create("futex", 0));
    OK(ftruncate(fd, 2 * PAGE));
    char *whole = OK(mmap(NULL, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    atomic_int *second = OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, PAGE));
    pid_t pid = CHILD(1, take_turns(second, 1, 0));
    on_cpu(2);
    take_turns((atomic_int *)(whole + PAGE), 0, 0);
    EXITS(pid, 0);
}

static void ignore(int signal) { (void)signal; }

static void *interrupted_waiter(void *cpu) {
    on_cpu((long)cpu);
    CHECK_ERR(futex(&word, FUTEX_WAIT_PRIVATE, 0, NULL, NULL, 0), EINTR);
    woken = 1;
    return NULL;
}

CASE(signal_interrupts_a_wait_and_leaves_the_queue) {
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore}, NULL));
    on_cpu(0);
    pthread_t thread = start_thread(interrupted_waiter, 1);
    AWAIT((pthread_kill(thread, SIGUSR1), woken));
    join_thread(thread);
    CHECK_EQ(futex(&word, FUTEX_WAKE_PRIVATE, 1, NULL, NULL, 0), 0);
}

static pthread_mutex_t *robust_mutex(void) {
    pthread_mutex_t *mutex = shared_memory(PAGE);
    pthread_mutexattr_t attr;
    pthread_mutexattr_init(&attr);
    CHECK_EQ(pthread_mutexattr_setrobust(&attr, PTHREAD_MUTEX_ROBUST), 0);
    CHECK_EQ(pthread_mutexattr_setpshared(&attr, PTHREAD_PROCESS_SHARED), 0);
    CHECK_EQ(pthread_mutex_init(mutex, &attr), 0);
    return mutex;
}

static void *lock_and_leave(void *mutex) {
    on_cpu(1);
    CHECK_EQ(pthread_mutex_lock(mutex), 0);
    woken = 1;
    sleep_ms(20);
    return NULL;
}

CASE(robust_mutex_outlives_its_thread) {
    pthread_mutex_t *mutex = robust_mutex();
    on_cpu(0);
    pthread_t thread = start_thread(lock_and_leave, (long)mutex);
    AWAIT(woken);
    CHECK_EQ(pthread_mutex_lock(mutex), EOWNERDEAD);
    CHECK_EQ(pthread_mutex_consistent(mutex), 0);
    CHECK_EQ(pthread_mutex_unlock(mutex), 0);
    join_thread(thread);
}

CASE(robust_mutex_outlives_a_killed_process) {
    pthread_mutex_t *mutex = robust_mutex();
    atomic_int *locked = shared_memory(PAGE);
    pid_t owner = CHILD(1, CHECK_EQ(pthread_mutex_lock(mutex), 0); *locked = 1; pause());
    AWAIT(*locked);
    pid_t heir = CHILD(2, CHECK_EQ(pthread_mutex_lock(mutex), EOWNERDEAD));
    sleep_ms(20);
    OK(kill(owner, SIGKILL));
    DIES(owner, SIGKILL);
    EXITS(heir, 0);
}
