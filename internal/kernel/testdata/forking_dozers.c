/* Four processes for each CPU, which sleep for most of the time and may run anywhere. Two of them keep making
 * children that soon end. */
#include "../../../guest/base.h"

static void doze(int forks) {
    on_any_cpu();
    for (;;) {
        sleep_ms(20);
        if (forks && OK(fork()) == 0) sleep_ms(1), getppid(), _exit(0);
        if (forks) OK(wait(NULL));
        getppid();
    }
}

int main(void) {
    find_cpus();
    for (int n = 0; n < 4 * cpus; n++) CHILD(n, doze(n / cpus % 2));
    pause();
}
