/* A child makes long calls until its parent has computed for a few rounds of lockstep. */
#include "../../../guest/base.h"

int main(void) {
    enum { SIZE = 4 << 20, MOST_CALLS = 400 };
    find_cpus();
    pid_t child = CHILD(1, char *buffer = private_memory(SIZE); int zero = OK(open("/dev/zero", O_RDONLY));
                        for (int i = 0; i < MOST_CALLS; i++) OK(read(zero, buffer, SIZE)));
    on_cpu(0);
    for (long i = 0; i < 5000000; i++) asm volatile("");
    OK(kill(child, SIGKILL));
    DIES(child, SIGKILL);
    return puts("ok") < 0;
}
