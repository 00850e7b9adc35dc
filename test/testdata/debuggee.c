/* A thread that migrates between two breakpoints, for gdb to follow. With an argument, it crashes. */
#include "../../guest/base.h"

long total;

void visit(int cpu) {
    total += cpu;
    total *= 2;
}

static void *travel(void *unused) {
    for (int cpu = 2; cpu <= 3; cpu++) {
        on_cpu(cpu);
        visit(cpu);
    }
    return unused;
}

int main(int argc, char **argv) {
    find_cpus();
    on_cpu(1);
    join_thread(start_thread(travel, 0));
    if (argc > 1) *(volatile int *)argv[argc] = 1;
    return total;
}
