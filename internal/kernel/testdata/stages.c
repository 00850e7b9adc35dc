/* A writer and its reader, which may run anywhere. Heavy ones begin together, and must part. Slight ones begin apart, and must meet. */
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static int piece[1024];

static void compute(int steps) {
    for (int n = 0; n < steps; n++) __asm__ volatile("nop; nop");
}

static void begin_on(int cpu) {
    cpu_set_t all, one = {0};
    sched_getaffinity(0, sizeof all, &all);
    CPU_SET(cpu, &one);
    sched_setaffinity(0, sizeof one, &one);
    sched_setaffinity(0, sizeof all, &all);
}

int main(int count, char **arguments) {
    int heavy = !strcmp(arguments[1], "heavy"), steps = heavy ? 20000 : 2000, pieces = heavy ? 400 : 2000, ends[2];
    begin_on(0);
    if (pipe(ends)) return 1;
    if (!fork()) {
        close(ends[1]);
        begin_on(!heavy);
        int together = 0;
        for (int n = 0; read(ends[0], piece, sizeof piece) == sizeof piece; n++) {
            compute(steps);
            together += n >= pieces - 50 && piece[0] == sched_getcpu();
        }
        puts(together == (heavy ? 0 : 50) ? "ok" : "misplaced");
        return 0;
    }
    for (int n = 0; n < pieces; n++) {
        compute(steps);
        piece[0] = sched_getcpu();
        if (write(ends[1], piece, sizeof piece) != sizeof piece) return 1;
    }
    close(ends[1]);
    return wait(NULL) < 0;
}
