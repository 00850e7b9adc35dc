// Waits for LENGTH seconds, in the way that argv[1] names, while the test sets the date.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/futex.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

enum { LENGTH = 100 };

static struct timespec now(clockid_t clock) {
	struct timespec t;
	clock_gettime(clock, &t);
	return t;
}

// The way is three letters: the call, m or d for the monotonic clock or the date, and a or r for absolute or relative.
int main(int argc, char **argv) {
	const char *way = argv[1];
	clockid_t clock = way[1] == 'd' ? CLOCK_REALTIME : CLOCK_MONOTONIC;
	int absolute = way[2] == 'a';
	struct timespec began = now(CLOCK_MONOTONIC);
	struct itimerspec when = {.it_value = absolute ? now(clock) : (struct timespec){0}};
	when.it_value.tv_sec += LENGTH;
	switch (way[0]) {
	case 's':
		clock_nanosleep(clock, absolute, &when.it_value, NULL);
		break;
	case 'p':
		poll(NULL, 0, LENGTH * 1000);
		break;
	case 'f': {
		int word = 0, op = (absolute ? FUTEX_WAIT_BITSET : FUTEX_WAIT) | (way[1] == 'd' ? FUTEX_CLOCK_REALTIME : 0);
		syscall(SYS_futex, &word, op, 0, &when.it_value, NULL, FUTEX_BITSET_MATCH_ANY);
		break;
	}
	case 'd': {
		uint64_t count;
		int fd = timerfd_create(clock, 0);
		if (timerfd_settime(fd, absolute, &when, NULL) || read(fd, &count, sizeof count) < 0) return 1;
		break;
	}
	case 'c': {
		uint64_t count;
		int fd = timerfd_create(clock, 0);
		struct itimerspec never = {.it_value = {INT64_MAX}};
		if (timerfd_settime(fd, TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &never, NULL)) return 1;
		if (poll(&(struct pollfd){fd, POLLIN}, 1, LENGTH * 1000) != (clock == CLOCK_REALTIME)) return 5;
		if (clock == CLOCK_REALTIME && (read(fd, &count, sizeof count) != -1 || errno != ECANCELED)) return 6;
		if (poll(&(struct pollfd){fd, POLLIN}, 1, 0)) return 7;
		break;
	}
	case 't': {
		timer_t timer;
		sigset_t alarm;
		sigemptyset(&alarm);
		sigaddset(&alarm, SIGALRM);
		sigprocmask(SIG_BLOCK, &alarm, NULL);
		if (timer_create(clock, NULL, &timer) || timer_settime(timer, absolute, &when, NULL)) return 1;
		sigwaitinfo(&alarm, NULL);
	}
	}
	// Kernels that have not run before must show the same clock.
	struct timespec last = began;
	for (int cpu = 0; cpu < 3; cpu++) {
		cpu_set_t set;
		CPU_ZERO(&set);
		CPU_SET(cpu, &set);
		sched_setaffinity(0, sizeof set, &set);
		struct timespec t = now(CLOCK_MONOTONIC);
		if (t.tv_sec < last.tv_sec || (t.tv_sec == last.tv_sec && t.tv_nsec < last.tv_nsec)) return 2;
		if (t.tv_sec - began.tv_sec > LENGTH + 5) return 3;
		last = t;
	}
	puts("ok");
	return absolute && now(clock).tv_sec < when.it_value.tv_sec ? 4 : 0;
}
