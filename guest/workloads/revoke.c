/* Capability trees, wide and deep, revoked while their holders migrate without pause and use them. */
#include "workload.h"

#include <semaphore.h>

#include "../rookery.h"

static int root, deep;
static long rounds;
static atomic_long late_uses;

/* Odd while the tree is being built and used, and even from when its revoke has returned. */
static struct { atomic_long step; } __attribute__((aligned(PAGE))) owner;
static struct { atomic_long step; int fd; } __attribute__((aligned(PAGE))) links[WIDTH];
static struct { sem_t count; } __attribute__((aligned(PAGE))) reports;

/* Uses a capability by a call and through a mapping, and gives how many of the two succeeded. */
static int use(int fd, volatile uint64_t *mapped) {
    uint64_t got;
    long size = pread(fd, &got, sizeof got, 0);
    CHECK(size < 0 ? errno == EKEYREVOKED : size == sizeof got && got == seed);
    if (sigsetjmp(fault_exit, 0)) return size > 0;
    CHECK_EQ(*mapped, seed);
    return 1 + (size > 0);
}

static void hop(void) { on_cpu(draw() % width); }

static void hold(int me, long step) {
    while (owner.step != step || (deep && me > 0 && links[me - 1].step != step)) hop();
    on_cpu(me);
    int fd = links[me].fd = OK(cap_derive(deep && me > 0 ? links[me - 1].fd : root, CAP_READ | CAP_MAP | CAP_DERIVE));
    uint64_t *mapped = OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0));
    CHECK_EQ(use(fd, mapped), 2);
    links[me].step = step;
    sem_post(&reports.count);
    for (; owner.step == step; hop()) use(fd, mapped);
    int late = use(fd, mapped);
    if (late) late_uses += late;
    OK(munmap(mapped, PAGE));
    OK(close(fd));
    sem_post(&reports.count);
}

static void await_holders(void) {
    for (int n = 0; n < width; n++) OK(sem_wait(&reports.count));
}

static void own(void) {
    owner.step++;
    await_holders();
    OK(TIMED("revoke", 1, 0, cap_revoke(root)));
    owner.step++;
    await_holders();
}

static long first_step;

static void work(int me) {
    for (long round = 0; round < rounds; round++)
        if (me < width) hold(me, first_step + 2 * round); else own();
}

int main(int argc, char **argv) {
    set_up(argc, argv);
    escape_from_faults();
    on_cpu(width);
    root = OK(memfd_create("root", 0));
    CHECK_EQ(write(root, &seed, sizeof seed), sizeof seed);
    sem_init(&reports.count, 0, 0);
    start_team(width + 1);
    for (deep = 0; deep < 2; deep++) {
        rounds = scaled(deep ? 20 : 50);
        first_step = owner.step + 1;
        begin_phase(deep ? "deep" : "wide");
        run_team(work);
        end_phase(rounds);
        note(late_uses, "uses after return");
        CHECK_EQ(late_uses, 0);
    }
}
