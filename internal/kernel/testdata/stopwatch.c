// A kernel learns the time only from its log. Readings of the clock must follow the host's time all the same.
#include <assert.h>
#include <stdio.h>
#include <time.h>

static long now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1000000000 + t.tv_nsec;
}

// Within a window, 32 instructions move the clock on by one nanosecond. Any host takes longer.
enum { SLOWEST = 32 };

int main(int argc, char **argv) {
	if (argv[1][0] == 's') { // a loop of readings sees the host's time every few hundred
		long last = now();
		for (int steps = 0, readings = 0; steps < 50; readings++) {
			long time = now();
			assert(readings <= 256);
			if (time - last > 1000) steps++, readings = 0;
			last = time;
		}
	} else { // and so do two readings with work between them, of about five instructions a round
		enum { ROUNDS = 30000 };
		for (int i = 0; i < 4; i++) {
			long before = now();
			for (volatile int round = 0; round < ROUNDS; round++) {}
			assert(now() - before > 2 * 10 * ROUNDS / SLOWEST);
		}
	}
	puts("ok");
}
