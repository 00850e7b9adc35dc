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
