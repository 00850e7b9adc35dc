/* pulse CPU: writes a byte every 10 ms from one kernel, until it is killed. The host times the gaps. */
#include "../base.h"

int main(int argc, char **argv) {
    CHECK_EQ(argc, 2);
    find_cpus();
    on_cpu(atoi(argv[1]));
    while (write(1, ".", 1) == 1) sleep_ms(10);
}
