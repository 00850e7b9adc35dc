// noisy_reader MIB holds so much noise, and reads its input to the end. It makes the noise anew after each MiB.
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
	static char input[1 << 16];
	unsigned long words = atol(argv[1]) << 17, seed = 1, bytes = 0, got;
	volatile unsigned long *heap = malloc(words * sizeof *heap);
	do {
		for (unsigned long i = 0; bytes % (1 << 20) == 0 && i < words; i++) seed ^= seed << 13, seed ^= seed >> 7, heap[i] = seed ^= seed << 17;
		if (bytes == 0) puts("ready"), fflush(stdout);
		bytes += got = fread(input, 1, sizeof input, stdin);
	} while (got > 0);
	printf("%lu MiB\n", bytes >> 20);
}
