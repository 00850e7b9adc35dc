// heap CORE MIB fills so much memory on a core, waits for a line, and checks it. It does so again for each line.
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
	unsigned long core = 1ul << atoi(argv[1]);
	long words = (atol(argv[2]) << 20) / sizeof(long), step = 4096 / sizeof(long);
	if (sched_setaffinity(0, sizeof core, (cpu_set_t *)&core)) return 1;
	volatile long *heap = malloc(words * sizeof(long));
	for (long round = 1;; round++) {
		for (long at = 0; at < words; at += step) {
			if (heap[at] != at * (round - 1)) return 2;
			heap[at] = at * round;
		}
		printf("round %ld\n", round), fflush(stdout);
		if (getchar() == EOF) return 0;
	}
}
