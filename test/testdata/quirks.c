// Prints what a program can see of its CPU, once that has been the same on three cores, interpreted and translated.
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/auxv.h>

struct seen { long vlenb, vl, tail, masked; };

static struct seen look(void) {
    struct seen s;
    __asm__ volatile("csrr %0, vlenb; srli %1, %0, 2; addi %1, %1, 1; vsetvli %1, %1, e32, m1, ta, ma\n"
                     "vsetivli zero, 4, e32, m1, tu, ma; vmv.v.i v1, 7; vmv.v.i v2, 7; vmv.v.i v0, 0\n"
                     "vadd.vi v2, v2, 1, v0.t; vmv.x.s %3, v2\n"
                     "vsetivli zero, 1, e32, m1, ta, ma; vadd.vi v1, v1, 1; vslidedown.vi v3, v1, 1; vmv.x.s %2, v3"
                     : "=r"(s.vlenb), "=r"(s.vl), "=r"(s.tail), "=r"(s.masked));
    return s;
}

int main(int argc, char **argv) {
    static char info[4096];
    setvbuf(stdout, NULL, _IONBF, 0);
    int has = getauxval(AT_HWCAP) >> ('V' - 'A') & 1;
    printf("v %d %d, ", has, fread(info, 1, sizeof info - 1, fopen("/proc/cpuinfo", "r")) && strstr(info, "imafdcv"));
    if (has) {
        struct seen first = look(), next;
        for (unsigned long cpus = 1; cpus < 8; cpus *= 2) {
            if (sched_setaffinity(0, sizeof cpus, (cpu_set_t *)&cpus)) return 1;
            for (int i = 0; i < 100000; i++)
                if (next = look(), memcmp(&first, &next, sizeof next)) return 2;
        }
        printf("vlen %ld, vl %ld, tail %ld, masked %ld, ", 8 * first.vlenb, first.vl, first.tail, first.masked);
    }
    __asm__ volatile("cpop t0, t0" ::: "t0");
    printf("zbb ");
}
