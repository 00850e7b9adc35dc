/* Four processes for each CPU, which sleep for most of the time and may run anywhere. Each has a shared mapping of its own. */
#include "../../../guest/base.h"

int main(void) {
    find_cpus();
    for (int n = 0; n < 4 * cpus; n++) CHILD(n, shared_memory(PAGE); on_any_cpu(); for (;;) sleep_ms(20), getppid(););
    pause();
}
