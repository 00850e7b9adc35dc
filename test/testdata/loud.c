/* loud: prints 60 MiB that do not compress. */
#include "../../guest/base.h"

int main(void) {
    static unsigned long block[1 << 13];
    unsigned long seed = getpid();
    for (int n = 0; n < (60 << 20) / sizeof block; n++) {
        for (int i = 0; i < 1 << 13; i++) block[i] = seed = (seed ^ seed >> 29) * 0x9e3779b97f4a7c15 + i;
        CHECK_EQ(fwrite(block, sizeof block, 1, stdout), 1);
    }
}
