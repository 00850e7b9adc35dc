// A thread on each kernel takes turns to sleep and to write a file. Whatever the hosts' clocks do, each sleep
// ends, lasts as long as it should by the guest's clock, and each file is newer than the one before.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#ifndef NAP
#define NAP 30000000
#endif

static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
static long newest;
static int rounds;

static long nanoseconds(struct timespec t) { return t.tv_sec * 1000000000 + t.tv_nsec; }

static long now(void) {
	struct timespec t;
	clock_gettime(CLOCK_REALTIME, &t);
	return nanoseconds(t);
}

static void *keep(void *cpu) {
	cpu_set_t set = {0};
	CPU_SET((long)cpu, &set);
	sched_setaffinity(0, sizeof set, &set); // a move that a fault refuses does no harm
	char name[32];
	sprintf(name, "/tmp/%ld", (long)cpu);
	int fd = open(name, O_WRONLY | O_CREAT, 0600);
	for (int i = 0; i < rounds; i++) {
		long before = now();
		nanosleep(&(struct timespec){NAP / 1000000000, NAP % 1000000000}, NULL);
		assert(now() >= before + NAP);
		pthread_mutex_lock(&turn);
		struct stat s;
		assert(write(fd, "x", 1) == 1 && fstat(fd, &s) == 0);
		assert(nanoseconds(s.st_mtim) > newest && nanoseconds(s.st_mtim) <= now());
		newest = nanoseconds(s.st_mtim);
		pthread_mutex_unlock(&turn);
	}
	return NULL;
}

int main(int argc, char **argv) {
	pthread_t threads[16];
	long cpus = sysconf(_SC_NPROCESSORS_ONLN);
	rounds = atoi(argv[1]);
	for (long cpu = 0; cpu < cpus; cpu++) pthread_create(&threads[cpu], NULL, keep, (void *)cpu);
	for (long cpu = 0; cpu < cpus; cpu++) pthread_join(threads[cpu], NULL);
	puts("ok");
}
