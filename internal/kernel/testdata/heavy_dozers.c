/* As dozers.c, with two more for each CPU that hold a megabyte and wake more often. */
#include "../../../guest/base.h"

char ballast[1 << 20];

int main(void) {
    find_cpus();
    for (int n = 0; n < 4 * cpus; n++) CHILD(n, on_any_cpu(); for (;;) sleep_ms(20), getppid(););
    for (int n = 0; n < 2 * cpus; n++) CHILD(n, memset(ballast, 1, sizeof ballast); on_any_cpu(); for (;;) sleep_ms(5), getppid(););
    pause();
}
