/* A quick loop, and then one of vfrsqrt7.v with LMUL 8, or with an argument of fdiv.d that rounds upward. */
#include <stdio.h>

int main(int argc, char **argv) {
    for (long i = 0; i < 100000; i++) asm volatile("");
    if (argc > 1) for (long i = 0; i < 3000000; i++) asm volatile("fdiv.d ft0, ft1, ft2, rup; fdiv.d ft0, ft1, ft2, rup" ::: "ft0");
    else for (long i = 0; i < 20000; i++) asm volatile(".option arch, +v; vsetvli t0, x0, e32, m8, ta, ma; vfrsqrt7.v v16, v8" ::: "t0");
    return puts("ok") < 0;
}
