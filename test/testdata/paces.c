/* Pairs of functions that do the same work in two ways. */
#include <stdio.h>

enum { SIDE = 512, TURNS = 400000, PRIME = 1000003 };

static long matrix[SIDE][SIDE];
static volatile unsigned long prime = PRIME;

#define APART __attribute__((noipa))

APART long by_rows(void) {
    long sum = 0;
    for (int y = 0; y < SIDE; y++)
        for (int x = 0; x < SIDE; x++) sum += matrix[y][x];
    return sum;
}

APART long by_columns(void) {
    long sum = 0;
    for (int x = 0; x < SIDE; x++)
        for (int y = 0; y < SIDE; y++) sum += matrix[y][x];
    return sum;
}

APART unsigned long dividing(void) {
    unsigned long sum = 0, by = prime;
    for (unsigned long n = 0; n < TURNS; n++) sum += n * 77 % by;
    return sum;
}

APART unsigned long multiplying(void) {
    unsigned long sum = 0, inverse = -1ul / PRIME + 1;
    for (unsigned long n = 0; n < TURNS; n++) sum += n * 77 - (unsigned long)((unsigned __int128)(n * 77) * inverse >> 64) * PRIME;
    return sum;
}

int main(void) {
    for (int n = 0; n < SIDE * SIDE; n++) matrix[n / SIDE][n % SIDE] = n;
    long rows = by_rows(), columns = by_columns();
    unsigned long divided = dividing(), multiplied = multiplying();
    puts(rows == columns && divided == multiplied ? "ok" : "they differ");
}
