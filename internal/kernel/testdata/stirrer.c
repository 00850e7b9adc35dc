// Counts in each word of 6 MiB, with naps in between, and says whether all are right.
#include <stdio.h>
#include <unistd.h>

enum { WORDS = 6 << 17, ROUNDS = 40 };
volatile long words[WORDS];

int main(void) {
	for (long round = 0; round < ROUNDS; round++, usleep(1000))
		for (long i = 0; i < WORDS; i++) words[i] += i;
	for (long i = 0; i < WORDS; i++)
		if (words[i] != ROUNDS * i) return puts("wrong");
	puts("ok");
}
