/* Ten threads add to one page: all on one kernel, pinned on ten, and unpinned. Then two pinned
 * threads take strict turns through one page. */
#include "workload.h"

enum { WRITERS = 10 };

static struct { atomic_long value; } __attribute__((aligned(PAGE))) hot;
static struct { long adds; } __attribute__((aligned(PAGE))) shares[WRITERS];
static long goal;

static void gather(int me) { (void)me, on_cpu(0); }
static void spread(int me) { on_cpu(me); }

static void add(int me) {
    long adds = 0, limit = goal;
    while (hot.value++ < limit) adds++;
    shares[me].adds = adds;
}

static void unpin_and_add(int me) {
    on_any_cpu();
    add(me);
}

static void adding_phase(const char *name, void (*place)(int), void (*work)(int)) {
    long total = 0, least = goal = scaled(500000000);
    hot.value = 0;
    run_team(place);
    begin_phase(name);
    run_team(work);
    end_phase(goal);
    for (int n = 0; n < WRITERS; n++) {
        total += shares[n].adds;
        if (shares[n].adds < least) least = shares[n].adds;
    }
    CHECK_EQ(total, goal);
    note((double)least * WRITERS / goal, "slowest thread's part of an equal share");
}

static void take_turns(int me) {
    for (long turn = me; me < 2 && turn < goal; turn += 2) {
        while (hot.value != turn) {}
        hot.value = turn + 1;
    }
}

int main(int argc, char **argv) {
    set_up(argc, argv);
    start_team(WRITERS);
    adding_phase("one kernel", gather, add);
    adding_phase("pinned", spread, add);
    adding_phase("unpinned", spread, unpin_and_add);

    hot.value = 0;
    goal = scaled(5000);
    run_team(spread);
    begin_phase("turns");
    run_team(take_turns);
    end_phase(goal);
    CHECK_EQ(hot.value, goal);
}
