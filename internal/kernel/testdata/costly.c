/* A quick loop, and then one of costly instructions: vfrsqrt7.v with LMUL 8, or what argv[1] names. */
#include <stdio.h>
#include <string.h>
#include <sys/sysinfo.h>

#define COSTLY ".option arch, +v; vsetvli t0, x0, e32, m8, ta, ma; vfrsqrt7.v v16, v8;"

int main(int argc, char **argv) {
    for (long i = 0; i < 100000; i++) asm volatile("");
    if (argc == 1)
        for (long i = 0; i < 20000; i++) asm volatile(COSTLY ::: "t0");
    else if (strcmp(argv[1], "scalar") == 0)
        for (long i = 0; i < 3000000; i++) asm volatile("fdiv.d ft0, ft1, ft2, rup; fdiv.d ft0, ft1, ft2, rup" ::: "ft0");
    else if (strcmp(argv[1], "sysinfo") == 0) /* the kernel runs those after the call */
        for (long i = 0; i < 10000; i++) get_phys_pages();
    else /* they come late in their loop, and are followed by some that the translator does */
        for (long i = 0; i < 10000; i++) asm volatile(".rept 200; addi t0, t0, 1; .endr;" COSTLY "vfadd.vv v16, v0, v0" ::: "t0");
    return puts("ok") < 0;
}
