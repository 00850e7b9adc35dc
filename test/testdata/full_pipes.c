/* full_pipes: leaves 80 MiB of noise in pipes, says so, and waits. Its heap is large enough for a kill to be thought of. */
#include "../../guest/base.h"

int main(void) {
    static unsigned long noise[4 << 17], seed = 1;
    for (int i = 0; i < 80; i++) {
        int ends[2];
        unsigned long *part = noise + (i % 4 << 17);
        for (int j = 0; j < 1 << 17; j++) seed ^= seed << 13, seed ^= seed >> 7, part[j] = seed ^= seed << 17;
        OK(pipe(ends));
        OK(fcntl(ends[1], F_SETPIPE_SZ, 1 << 20));
        OK(write(ends[1], part, 1 << 20));
    }
    puts("ready");
    fflush(stdout);
    pause();
}
