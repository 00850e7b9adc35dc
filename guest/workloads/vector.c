/* Ordinary C loops, for a compiler to turn into vector code. Usage: vector KERNEL SEED ROUNDS.
 * It prints a hash of all that the kernel computed, which does not depend on the length of vectors. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define KERNEL __attribute__((noinline)) static

enum { SIDE = 200, BYTES = 1 << 18, PATTERN = 6 };

static uint64_t state, answer;

static uint32_t draw(void) { return (state = state * 6364136223846793005u + 1442695040888963407u) >> 33; }
static void note(uint64_t value) { answer = (answer ^ value) * 0x100000001b3; }

static float fa[SIDE * SIDE], fb[SIDE * SIDE], fc[SIDE * SIDE];
static int32_t ia[SIDE * SIDE], ib[SIDE * SIDE], ic[SIDE * SIDE];
static uint8_t text[BYTES], picture[BYTES];

KERNEL void multiply_floats(int n, const float *restrict a, const float *restrict b, float *restrict c) {
    for (int i = 0; i < n; i++) {
        for (int j = 0; j < n; j++) c[i * n + j] = 0;
        for (int k = 0; k < n; k++)
            for (int j = 0; j < n; j++) c[i * n + j] += a[i * n + k] * b[k * n + j];
    }
}

KERNEL void multiply_integers(int n, const int32_t *restrict a, const int32_t *restrict b, int32_t *restrict c) {
    for (int i = 0; i < n; i++)
        for (int j = 0; j < n; j++) {
            int32_t sum = 0;
            for (int k = 0; k < n; k++) sum += a[i * n + k] * b[k * n + j];
            c[i * n + j] = sum;
        }
}

/* Fletcher's two sums, with the second as a weighted sum. */
KERNEL uint64_t checksum(const uint8_t *bytes, int n) {
    uint32_t plain = 0, weighted = 0;
    for (int i = 0; i < n; i++) {
        plain += bytes[i];
        weighted += (uint32_t)(n - i) * bytes[i];
    }
    return (uint64_t)weighted << 32 | plain;
}

KERNEL int occurrences(const uint8_t *bytes, int n, const uint8_t *pattern) {
    int found = 0;
    for (int i = 0; i + PATTERN <= n; i++) {
        int same = 1;
        for (int j = 0; j < PATTERN; j++) same &= bytes[i + j] == pattern[j];
        found += same;
    }
    return found;
}

KERNEL void to_grey(const uint8_t *restrict rgb, uint8_t *restrict grey, int pixels, int gain) {
    for (int i = 0; i < pixels; i++) {
        int level = (77 * rgb[3 * i] + 150 * rgb[3 * i + 1] + 29 * rgb[3 * i + 2]) * gain >> 12;
        grey[i] = level > 255 ? 255 : level;
    }
}

static void matrix(void) {
    for (int i = 0; i < SIDE; i++) fa[draw() % (SIDE * SIDE)] = draw() % 1000 / 7.0f, ia[draw() % (SIDE * SIDE)] = draw() % 1000;
    multiply_floats(SIDE, fa, fb, fc);
    multiply_integers(SIDE, ia, ib, ic);
    for (int i = 0; i < SIDE * SIDE; i += 7) note((uint64_t)fc[i] + ic[i]);
}

static void sums(void) {
    for (int i = 0; i < 50; i++) note(checksum(text, BYTES - draw() % 1000));
}

static void search(void) {
    for (int i = 0; i < 50; i++) note(occurrences(text, BYTES - draw() % 1000, text + draw() % (BYTES - PATTERN)));
}

static void pixels(void) {
    for (int i = 0; i < 100; i++) {
        to_grey(text, picture, BYTES / 3 - draw() % 1000, 8 + draw() % 32);
        for (int j = 0; j < BYTES / 3; j += 997) note(picture[j]);
    }
}

int main(int argc, char **argv) {
    static const struct { const char *name; void (*round)(void); } kernels[] = {
        {"matrix", matrix}, {"checksum", sums}, {"search", search}, {"pixels", pixels},
    };
    for (size_t k = 0; argc == 4 && k < sizeof kernels / sizeof *kernels; k++) {
        if (strcmp(argv[1], kernels[k].name) != 0) continue;
        state = strtoull(argv[2], NULL, 10);
        for (int i = 0; i < SIDE * SIDE; i++) fa[i] = draw() % 1000 / 7.0f, fb[i] = draw() % 1000 / 3.0f, ia[i] = draw() % 1000, ib[i] = draw() % 1000;
        for (int i = 0; i < BYTES; i++) text[i] = 'a' + draw() % 4 * 5;
        for (int rounds = atoi(argv[3]); rounds > 0; rounds--) kernels[k].round();
        printf("%016llx\n", (unsigned long long)answer);
        return 0;
    }
    fprintf(stderr, "usage: vector matrix|checksum|search|pixels SEED ROUNDS\n");
    return 2;
}
