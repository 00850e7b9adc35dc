// Work whose time on the chip can be worked out by hand. Each burn(n) is 2n million instructions.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static void burn(long n) {
	n *= 1000000;
	__asm__ volatile("1: addi %0, %0, -1; bnez %0, 1b" : "+r"(n));
}

static void pin(int cpu) {
	cpu_set_t set;
	CPU_ZERO(&set);
	CPU_SET(cpu, &set);
	while (sched_setaffinity(0, sizeof set, &set)) {}
}

volatile long hot_counter;

static void *worker(void *cpu) {
	pin((long)cpu);
	for (int i = 0; i < 50; i++) {
		burn(1);
		hot_counter++;
	}
	return 0;
}

int main(int argc, char **argv) {
	pin(0);
	if (!strcmp(argv[1], "forks")) { // two on each core, and then one alone
		for (int i = 0; i < 8; i++)
			if (!fork()) pin(i % 4), burn(50), _exit(0);
		while (wait(0) > 0) {}
		burn(50);
	} else if (!strcmp(argv[1], "threads")) {
		pthread_t threads[4];
		for (long i = 0; i < 4; i++) pthread_create(&threads[i], 0, worker, (void *)i);
		for (int i = 0; i < 4; i++) pthread_join(threads[i], 0);
		burn(50);
	} else { // strict turns between a big core and a little one
		int there[2], back[2];
		char c = 0;
		if (pipe(there) || pipe(back)) return 1;
		int child = !fork();
		pin(child ? 3 : 0);
		for (int i = 0; i < 50; i++) {
			if (child && read(there[0], &c, 1) != 1) return 1;
			burn(1);
			if (write(child ? back[1] : there[1], &c, 1) != 1) return 1;
			if (!child && read(back[0], &c, 1) != 1) return 1;
		}
		wait(0);
	}
}
