// Changes a live folder from one kernel after another, and prints each round's number once that is done.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
	int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644), mapped = open("mapped", O_RDWR | O_CREAT, 0644);
	assert(ftruncate(mapped, 3 * 4096) == 0);
	unsigned char *pages = mmap(0, 3 * 4096, PROT_READ | PROT_WRITE, MAP_SHARED, mapped, 0);
	for (unsigned char round = 1; round <= atoi(argv[1]); round++) {
		cpu_set_t set;
		CPU_ZERO(&set);
		CPU_SET(round % 3, &set);
		sched_setaffinity(0, sizeof set, &set); // a fault may refuse the move
		int file = open("next", O_WRONLY | O_CREAT | O_EXCL, 0644);
		assert(write(file, &round, 1) == 1 && close(file) == 0 && rename("next", "last") == 0);
		assert(write(log, &round, 1) == 1);
		pages[round % 3 * 4096 + round] = round;
		assert(write(1, &round, 1) == 1);
		usleep(100000);
	}
	return 0;
}
