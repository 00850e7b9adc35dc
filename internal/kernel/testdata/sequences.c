// Each CPU has a counter that only restartable sequences on that CPU change, and all share a page. A sequence loads its counter,
// and commits with an atomic add. That must find what the load found, or another thread has run on the CPU with no abort.
#include "../../../guest/base.h"

#include <linux/rseq.h>

static long counters[512] __attribute__((aligned(PAGE)));
static __thread volatile struct rseq area;

static void *count(void *number) {
    on_cpu((long)number);
    OK(syscall(SYS_rseq, &area, sizeof area, 0, 0x12345673));
    for (int commits = 0; commits < 300;) {
        long cpu = area.cpu_id_start, seen, found;
        asm volatile(".pushsection .data; .balign 32; 9: .quad 0, 1f, 2f - 1f, 3f; .popsection\n"
                     "la t0, 9b; sd t0, 8(%[area])\n"
                     "1: lw t0, 4(%[area]); bne t0, %[cpu], 3f\n"
                     "ld %[seen], (%[counter]); li t0, 1; amoadd.d %[found], t0, (%[counter])\n"
                     "2: j 4f; .long 0x12345673\n"
                     "3: li %[seen], -1\n"
                     "4:"
                     : [seen] "=&r"(seen), [found] "=&r"(found)
                     : [area] "r"(&area), [cpu] "r"(cpu), [counter] "r"(&counters[8 * cpu])
                     : "t0", "memory");
        if (seen >= 0) CHECK_EQ(found, seen), commits++;
        for (volatile int i = 0; i < 5000; i++) continue;
    }
    return NULL;
}

int main(void) {
    find_cpus();
    pthread_t threads[2 * cpus];
    for (int i = 0; i < 2 * cpus; i++) threads[i] = start_thread(count, i);
    for (int i = 0; i < 2 * cpus; i++) join_thread(threads[i]);
    for (int i = 0; i < cpus; i++) CHECK_EQ(counters[8 * i], 600);
}
