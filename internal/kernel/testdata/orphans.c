/* Three generations end at about the same time, on three kernels, and nobody waits for the younger two. */
#include "../../../guest/base.h"

static void meet(atomic_int *arrived) {
    for (++*arrived; *arrived < 3;) sleep_ms(1);
}

int main(void) {
    find_cpus();
    for (int round = 0; round < 8; round++) {
        atomic_int *arrived = shared_memory(PAGE);
        EXITS(CHILD(round, OK(setpgid(0, 0)); CHILD(round + 1, CHILD(round + 2, meet(arrived)); meet(arrived)); meet(arrived)), 0);
    }
    sleep_ms(500);
}
