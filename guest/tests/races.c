/* Promise 2 under migration: no use that begins after a revoke, munmap or mprotect has returned
 * succeeds. A race is one right taken from one user that migrates without pause. RACES sets how many
 * each case runs, and USERS how many users there are. */
#include "check.h"

#include "../rookery.h"

enum { MOST_USERS = 64, RIGHTS = 32, RW = PROT_READ | PROT_WRITE };

/* Rights are numbered on from round to round. In each, the owner gives RIGHTS of them, waits for every
 * user to have used them all, and takes them one by one without waiting for anybody. */
static struct { atomic_long value; } __attribute__((aligned(PAGE))) given, taken, used[MOST_USERS], denied[MOST_USERS];
static long total, users;
static char *area;
static void (*give)(long right), (*take)(long right);
static int (*use)(long right, int store);

static char *page_of(long right) { return area + right % RIGHTS * 2 * PAGE; }

static int access_succeeds(long right, int store) {
    volatile char *p = page_of(right);
    if (sigsetjmp(fault_exit, 0)) return 0;
    if (store) *p = 1; else (void)*p;
    return 1;
}

static void *user(void *argument) {
    long me = (long)argument, seen = 0, checked = 0;
    for (long hop = me; checked < total; hop++) {
        on_cpu(hop);
        if (given.value > seen) {
            for (; seen < given.value; seen++) CHECK(use(seen, seen % users == me));
            used[me].value = seen;
        }
        long gone = taken.value;
        /* The next few are being taken just now, so either outcome is right. */
        for (long right = gone; right < gone + 2 && right < seen; right++) use(right, right % users == me);
        for (; checked < gone; checked++)
            if (use(checked, checked % users == me)) FAIL("right %ld was used after it was taken", checked);
        denied[me].value = checked;
        sched_yield();
    }
    return NULL;
}

static void race(void) {
    pthread_t threads[MOST_USERS];
    users = atol(getenv("USERS") ?: "4");
    CHECK(0 < users && users <= MOST_USERS);
    total = (atol(getenv("RACES") ?: "1000") / users / RIGHTS + 1) * RIGHTS;
    area = private_memory(RIGHTS * 2 * PAGE);
    escape_from_faults();
    for (long n = 0; n < users; n++) threads[n] = start_thread(user, n);
    for (long first = 0, end = RIGHTS; first < total; first = end, end += RIGHTS) {
        on_cpu(first / RIGHTS);
        for (long right = first; right < end; right++) give(right);
        given.value = end;
        for (int n = 0; n < users; n++) AWAIT(used[n].value == end);
        for (long right = first; right < end; taken.value = ++right) take(right);
        for (int n = 0; n < users; n++) AWAIT(denied[n].value == end);
    }
    for (int n = 0; n < users; n++) join_thread(threads[n]);
    printf("%ld races\n", total * users);
}

static void map(long right) { OK(mmap(page_of(right), PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0)); }
static void unmap(long right) { OK(munmap(page_of(right), PAGE)); }

CASE(unmap_against_migrating_users) {
    give = map, take = unmap, use = access_succeeds;
    race();
}

/* Odd rights are only made read-only, so what is taken is the right to store. */
static void allow(long right) { OK(mprotect(page_of(right), PAGE, RW)); }
static void forbid(long right) { OK(mprotect(page_of(right), PAGE, right & 1 ? PROT_READ : PROT_NONE)); }
static int protected_access_succeeds(long right, int store) { return access_succeeds(right, store || right & 1); }

CASE(protect_against_migrating_users) {
    give = allow, take = forbid, use = protected_access_succeeds;
    race();
}

static int roots[RIGHTS], derived[RIGHTS];

static void derive(long right) {
    int n = right % RIGHTS;
    if (right >= RIGHTS) OK(close(derived[n])), OK(close(roots[n]));
    roots[n] = OK(memfd_create("root", 0));
    OK(ftruncate(roots[n], PAGE));
    derived[n] = OK(cap_derive(roots[n], CAP_READ | CAP_WRITE | CAP_MAP));
    OK(mmap(page_of(right), PAGE, RW, MAP_SHARED | MAP_FIXED, derived[n], 0));
}

static void revoke_derived(long right) { OK(cap_revoke(roots[right % RIGHTS])); }

/* The access goes first: the call asks the capability's home, and so could hide a stale mapping. */
static int access_or_call_succeeds(long right, int store) {
    char byte;
    int accessed = access_succeeds(right, store), got = pread(derived[right % RIGHTS], &byte, 1, 0);
    CHECK(got == 1 || errno == EKEYREVOKED);
    return accessed || got == 1;
}

CHIP_CASE(revoke_against_migrating_users) {
    give = derive, take = revoke_derived, use = access_or_call_succeeds;
    race();
}
