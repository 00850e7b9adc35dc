/* Dies in the way that its argument names. */
#include <stdlib.h>
#include <string.h>

__attribute__((noipa)) void stumble(char how) {
    if (how == 's') *(volatile int *)0x40 = 1;
    if (how == 'v') asm volatile(".word 0x0c007057"); /* vsetvli */
    if (how == 'l') exit(strlen((char *)(long)how));
    if (how == 'a') abort();
}

int main(int argc, char **argv) { stumble(argv[1][0]); }
