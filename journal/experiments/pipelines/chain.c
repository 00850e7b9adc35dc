/* chain STAGES PROGRAM BLOCK ROUNDS MIB: what a shell does for `filter | filter | ...`. $EMULATOR goes before each. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
int main(int c, char **v) {
    struct timespec a, b; clock_gettime(CLOCK_MONOTONIC, &a);
    int n = atoi(v[1]), in = 0, p[2];
    for (int i = 0; i < n; i++) {
        if (i < n - 1) pipe(p);
        if (!fork()) {
            if (i) dup2(in, 0), close(in);
            if (i < n - 1) dup2(p[1], 1), close(p[0]), close(p[1]);
            char *argv[] = {getenv("EMULATOR"), v[2], v[3], v[4], i == 0 ? v[5] : i == n - 1 ? "-1" : 0, 0}, **from = argv + !argv[0];
            execvp(*from, from), _exit(127);
        }
        if (i) close(in);
        if (i < n - 1) close(p[1]), in = p[0];
    }
    while (wait(0) > 0) {}
    clock_gettime(CLOCK_MONOTONIC, &b);
    printf("%.2f s\n", b.tv_sec - a.tv_sec + (b.tv_nsec - a.tv_nsec) / 1e9);
}
