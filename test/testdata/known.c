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

volatile int hot_counter;
static volatile int *counter = &hot_counter;

static void *worker(void *cpu) {
	pin((long)cpu);
	for (int i = 0; i < 50; i++) {
		burn(1);
		++*counter;
	}
	return 0;
}

static void *fighter(void *cpu) {
	for (pin((long)cpu);;) ++*counter;
}

static void *free_worker(void *unused) {
	burn(25);
	return 0;
}

static void *ticker(void *unused) {
	for (;;) usleep(1000);
}

// The kernels place this work as they please.
static void unpinned(const char *work) {
	pthread_t threads[16];
	if (!strcmp(work, "crowd")) { // ten for each core
		for (int i = 0; i < 40; i++)
			if (!fork()) burn(10), _exit(0);
	} else if (!strcmp(work, "pool")) { // two at a time, as under make -j2
		for (int i = 0; i < 60; i++) {
			if (i >= 2) wait(0);
			if (!fork()) burn(5), _exit(0);
		}
	} else { // four threads for each core, and one that only ticks
		pthread_create(&threads[0], 0, ticker, 0);
		for (int i = 0; i < 16; i++) pthread_create(&threads[i], 0, free_worker, 0);
		for (int i = 0; i < 16; i++) pthread_join(threads[i], 0);
	}
	while (wait(0) > 0) {}
}

int main(int argc, char **argv) {
	if (!strncmp(argv[1], "free-", 5)) return unpinned(argv[1] + 5), 0;
	if (!strcmp(argv[1], "fight")) { // until it is killed, with a thread that keeps moving
		pthread_t thread;
		for (long i = 1; i < 3; i++) pthread_create(&thread, 0, fighter, (void *)i);
		for (int i = 0;; i++) pin(i % 2 * 3), usleep(20000);
	}
	if (!strcmp(argv[1], "library")) counter = &optind;
	pin(0);
	if (!strcmp(argv[1], "forks")) { // two on each core, and then one alone
		for (int i = 0; i < 8; i++)
			if (!fork()) pin(i % 4), burn(50), _exit(0);
		while (wait(0) > 0) {}
		burn(50);
	} else if (!strcmp(argv[1], "threads") || !strcmp(argv[1], "library")) {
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
