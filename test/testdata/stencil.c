/* Jacobi's method under OpenMP: stencil SIDE SWEEPS. It prints a sum that does not depend on the threads. */
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    long side = atol(argv[1]), sweeps = atol(argv[2]);
    double *old = malloc(side * side * sizeof *old), *new = malloc(side * side * sizeof *new);
#pragma omp parallel for schedule(static)
    for (long y = 0; y < side; y++)
        for (long x = 0; x < side; x++) old[y * side + x] = new[y * side + x] = (x ^ y) % 7;
    for (long sweep = 0; sweep < sweeps; sweep++) {
#pragma omp parallel for schedule(static)
        for (long y = 1; y < side - 1; y++)
            for (long at = y * side + 1; at < (y + 1) * side - 1; at++) new[at] = (old[at - 1] + old[at + 1] + old[at - side] + old[at + side]) / 4;
        double *swap = old;
        old = new, new = swap;
    }
    printf("%.6f\n", old[side * side / 2 + side / 2]);
}
