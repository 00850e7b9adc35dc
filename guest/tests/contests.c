/* Promise 2 under migration: no use that begins after a revoke, munmap or mprotect has returned
 * succeeds. Unlike in races.c there is one right, given again and again, and every user stores to its page.
 * RACES sets how many times each case takes it away. */
#include "check.h"

#include "../rookery.h"

enum { USERS = 4, RW = PROT_READ | PROT_WRITE };

/* The owner makes phase odd when it has given the right, and even when it has taken it away. It
 * gives again only when every user has tried in the even phase. */
static atomic_long phase, tried[USERS], used;
static volatile char *target;
static int root, derived;
static void (*give)(void), (*take)(void);
static int (*use)(void);

static int store_succeeds(void) {
    if (sigsetjmp(fault_exit, 0)) return 0;
    *target = 1;
    return 1;
}

static void *user(void *argument) {
    long me = (long)argument;
    for (long turn = me, before; (before = phase) >= 0; turn++) {
        on_cpu(turn);
        before = phase;
        if (before <= 0 || tried[me] == before) {
            sched_yield();
        } else if (before & 1) {
            used += use();
        } else {
            if (use()) FAIL("a use succeeded after its right was taken, in phase %ld", before);
            tried[me] = before;
        }
    }
    return NULL;
}

static void race(void) {
    long rounds = atol(getenv("RACES") ?: "100");
    pthread_t users[USERS];
    escape_from_faults();
    target = (char *)private_memory(3 * PAGE) + PAGE;
    for (long n = 0; n < USERS; n++) users[n] = start_thread(user, n);
    for (long round = 0; round < rounds; round++) {
        on_cpu(round / 4);
        give();
        long before = used;
        phase++;
        while (used == before) sched_yield();
        take();
        phase++;
        for (int n = 0; n < USERS; n++)
            while (tried[n] != phase) sched_yield();
    }
    phase = -1;
    for (int n = 0; n < USERS; n++) join_thread(users[n]);
}

static void map(void) { OK(mmap((void *)target, PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0)); }
static void unmap(void) { OK(munmap((void *)target, PAGE)); }
static void make_writable(void) { OK(mprotect((void *)target, PAGE, RW)); }
static void make_read_only(void) { OK(mprotect((void *)target, PAGE, PROT_READ)); }

CASE(unmap_against_migrating_users) {
    give = map, take = unmap, use = store_succeeds;
    race();
}

CASE(protect_against_migrating_users) {
    give = make_writable, take = make_read_only, use = store_succeeds;
    race();
}

static void derive(void) {
    if (!root) {
        root = OK(memfd_create("root", 0));
        OK(ftruncate(root, PAGE));
    }
    if (derived) OK(close(derived));
    derived = OK(cap_derive(root, CAP_READ | CAP_WRITE | CAP_MAP));
    OK(mmap((void *)target, PAGE, RW, MAP_SHARED | MAP_FIXED, derived, 0));
}

static void revoke_all(void) { OK(cap_revoke(root)); }

static int read_or_store_succeeds(void) {
    char byte;
    long got = pread(derived, &byte, 1, 0);
    CHECK(got == 1 || errno == EKEYREVOKED);
    return store_succeeds() || got == 1;
}

CHIP_CASE(revoke_against_migrating_users) {
    give = derive, take = revoke_all, use = read_or_store_succeeds;
    race();
}
