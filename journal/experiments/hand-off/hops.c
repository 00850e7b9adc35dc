/* A thread that seldom uses the pages that could follow it. See journal/hand-off.md. */
#include "../../../guest/base.h"

static void *travel(void *unused) {
    on_cpu(1);
    volatile char *memory = private_memory(16 * PAGE);
    for (int hop = 0; hop < 400; hop++) {
        if (hop % 10 == 0)
            for (int n = 0; n < 16; n++) memory[n * PAGE] = hop;
        on_cpu(2 + hop);
    }
    return unused;
}

int main(void) {
    find_cpus();
    join_thread(start_thread(travel, 0));
}
