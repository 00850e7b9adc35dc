/* Whom a futex's wake reaches. */
#include "check.h"

#include <linux/futex.h>

static long futex(atomic_int *word, int op, int value, const void *timeout, atomic_int *word2) {
    return syscall(SYS_futex, word, op, value, timeout, word2, 0);
}

/* A requeue onto the same word counts its sleepers, and moves nothing. */
static long sleepers(atomic_int *word, int private) { return OK(futex(word, FUTEX_REQUEUE | private, 0, (void *)INT_MAX, word)); }

static void *sleep_privately(void *word) {
    on_cpu(2);
    OK(futex(word, FUTEX_WAIT_PRIVATE, 0, NULL, NULL));
    return NULL;
}

CASE(private_wake_stays_in_its_process) {
    atomic_int *word = shared_memory(PAGE), *asleep = word + 1;
    on_cpu(0);
    pid_t other = CHILD(1, start_thread(sleep_privately, (long)word); AWAIT(sleepers(word, FUTEX_PRIVATE_FLAG) == 1); *asleep = 1; pause());
    AWAIT(*asleep);
    CHECK_EQ(futex(word, FUTEX_WAKE_PRIVATE, 1, NULL, NULL), 0);
    CHECK_EQ(futex(word, FUTEX_WAKE, 1, NULL, NULL), 0);
    pthread_t own = start_thread(sleep_privately, (long)word);
    AWAIT(futex(word, FUTEX_WAKE_PRIVATE, 1, NULL, NULL) == 1);
    join_thread(own);
    OK(kill(other, SIGKILL));
    DIES(other, SIGKILL);
}

CASE(private_futex_is_named_by_its_address_alone) {
    int fd = OK(memfd_create("twice", 0));
    OK(ftruncate(fd, PAGE));
    atomic_int *one = mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0), *alias = mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0);
    atomic_int *words[] = {one, private_memory(PAGE)};
    *words[1] = 0;
    for (int i = 0; i < COUNT(words); i++) {
        pthread_t thread = start_thread(sleep_privately, (long)words[i]);
        AWAIT(sleepers(words[i], FUTEX_PRIVATE_FLAG) == 1);
        CHECK_EQ(futex(alias, FUTEX_WAKE_PRIVATE, 1, NULL, NULL), 0);
        CHECK_EQ(futex(words[i], FUTEX_WAKE, 1, NULL, NULL), 0);
        CHECK_EQ(futex(words[i], FUTEX_WAKE_PRIVATE, 1, NULL, NULL), 1);
        join_thread(thread);
    }
}

/* The first waiter has been woken for a dead owner's lock, and dies before it takes it. */
CASE(dying_waiter_passes_a_robust_wake_on) {
    atomic_int *word = shared_memory(PAGE);
    const int left = FUTEX_WAITERS | FUTEX_OWNER_DIED;
    *word = left;
    on_cpu(0);
    pid_t heir = CHILD(1, OK(futex(word, FUTEX_WAIT, left, NULL, NULL)));
    AWAIT(sleepers(word, 0) == 1);
    static struct robust_list_head head;
    head = (struct robust_list_head){.list.next = &head.list, .list_op_pending = (struct robust_list *)word};
    pid_t first = CHILD(2, OK(syscall(SYS_set_robust_list, &head, sizeof head)); raise(SIGKILL));
    DIES(first, SIGKILL);
    CHECK_EQ(sleepers(word, 0), 0);
    EXITS(heir, 0);
}

/* Shared memory has its home where it was made. */
static atomic_int *word_on(int cpu) {
    on_cpu(cpu);
    atomic_int *word = shared_memory(PAGE);
    *word = 0;
    return word;
}

static long requeue(atomic_int *from, int wake, long move, atomic_int *to) { return futex(from, FUTEX_CMP_REQUEUE, wake, (void *)move, to); }

CASE(requeue_to_a_distant_word_wakes_only_whom_it_is_asked_to) {
    atomic_int *words[] = {word_on(0), word_on(1), word_on(2)};
    pid_t children[3];
    for (int i = 0; i < COUNT(children); i++) children[i] = CHILD(i + 1, OK(futex(words[0], FUTEX_WAIT, 0, NULL, NULL)));
    AWAIT(sleepers(words[0], 0) == 3);
    CHECK_EQ(requeue(words[0], 1, 9, words[1]), 3);
    for (int i = 1; i < 8; i++) {
        CHECK_EQ(requeue(words[i % 3], 0, 9, words[(i + 1) % 3]), 2);
        CHECK_EQ(futex(words[i % 3], FUTEX_WAKE, 9, NULL, NULL), 0);
    }
    CHECK_EQ(futex(words[2], FUTEX_WAKE, 9, NULL, NULL), 2);
    for (int i = 0; i < COUNT(children); i++) EXITS(children[i], 0);
}

static void do_nothing(int signal) { (void)signal; }

CASE(requeued_sleeper_can_be_interrupted_killed_or_timed_out) {
    atomic_int *first = word_on(0), *second = word_on(1), *done = first + 1;
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = do_nothing}, NULL));
    for (int kills = 0; kills < 2; kills++) {
        pid_t child = CHILD(2, CHECK_ERR(futex(first, FUTEX_WAIT, 0, NULL, NULL), EINTR));
        AWAIT(requeue(first, 0, 1, second) == 1);
        OK(kill(child, kills ? SIGKILL : SIGUSR1));
        CHECK_EQ(wait_status(child), kills ? SIGKILL : 0);
        CHECK_EQ(sleepers(second, 0), 0);
    }
    const struct timespec brief = {0, 30000000};
    pid_t child = CHILD(2, while (!*done) CHECK_ERR(futex(first, FUTEX_WAIT, 0, &brief, NULL), ETIMEDOUT));
    AWAIT(requeue(first, 0, 1, second) == 1);
    *done = 1;
    EXITS(child, 0);
    CHECK_EQ(sleepers(second, 0), 0);
}

static void lock_and_unlock(atomic_int *word) {
    OK(futex(word, FUTEX_LOCK_PI, 0, NULL, NULL));
    OK(futex(word, FUTEX_UNLOCK_PI, 0, NULL, NULL));
}

CASE(newcomer_queues_behind_the_heir_of_an_owner_that_has_ended) {
    atomic_int *word = word_on(0);
    pid_t owner = *word = CHILD(1, pause()), heir = CHILD(2, lock_and_unlock(word));
    AWAIT(*word & FUTEX_WAITERS);
    OK(kill(owner, SIGKILL));
    DIES(owner, SIGKILL);
    /* Linux gives EINVAL until the heir has run. */
    while (futex(word, FUTEX_LOCK_PI, 0, NULL, NULL)) CHECK_EQ(errno, EINVAL);
    OK(futex(word, FUTEX_UNLOCK_PI, 0, NULL, NULL));
    EXITS(heir, 0);
    *word = owner | FUTEX_WAITERS;
    CHECK_ERR(futex(word, FUTEX_LOCK_PI, 0, NULL, NULL), ESRCH);
}

CASE(no_plain_call_wakes_or_moves_the_sleeper_of_a_lock) {
    atomic_int *word = word_on(1), *other = word_on(2);
    *word = gettid();
    pid_t child = CHILD(3, lock_and_unlock(word));
    AWAIT(futex(word, FUTEX_REQUEUE, 0, (void *)1, other) < 0);
    CHECK_ERR(futex(word, FUTEX_REQUEUE, 1, (void *)0, other), EINVAL);
    CHECK_ERR(futex(word, FUTEX_WAKE, 1, NULL, NULL), EINVAL);
    CHECK_ERR(futex(word, FUTEX_WAKE_OP, 1, NULL, other), EINVAL);
    CHECK_EQ(futex(word, FUTEX_REQUEUE, 0, (void *)0, other), 0);
    OK(futex(word, FUTEX_UNLOCK_PI, 0, NULL, NULL));
    EXITS(child, 0);
    CHECK_EQ(futex(word, FUTEX_WAKE, 1, NULL, NULL), 0);
    *word = gettid();
    child = CHILD(3, lock_and_unlock(word));
    AWAIT(futex(word, FUTEX_REQUEUE, 0, (void *)1, other) < 0);
    OK(kill(child, SIGKILL));
    DIES(child, SIGKILL);
    CHECK_EQ(futex(word, FUTEX_WAKE, 1, NULL, NULL), 0);
}
