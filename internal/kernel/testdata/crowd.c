// Ignores SIGTERM, and has very many threads asleep on kernel 2.
#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <unistd.h>

static char stacks[10000][256] __attribute__((aligned(16)));

static int rest(void *unused) {
	while (pause() < 0) {
	}
	return 0;
}

int main(void) {
	signal(SIGTERM, SIG_IGN);
	cpu_set_t set;
	CPU_ZERO(&set);
	CPU_SET(2, &set);
	while (sched_setaffinity(0, sizeof set, &set) != 0) {
	}
	for (int i = 0; i < sizeof stacks / sizeof *stacks; i++)
		if (clone(rest, stacks + i + 1, CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD, NULL) < 0) return 1;
	return write(1, "!", 1) != 1 || rest(NULL);
}
