/* Has a child on the last kernel. Two seconds after that has ended, another takes 8 MiB, and must be killed. */
#include "../../../guest/base.h"

int main(void) {
    find_cpus();
    on_cpu(0);
    EXITS(CHILD(cpus - 1, memset(private_memory(64 * PAGE), 1, 64 * PAGE); sleep_ms(50)), 0);
    sleep_ms(2000);
    DIES(CHILD(0, memset(private_memory(8 << 20), 1, 8 << 20)), SIGKILL);
}
