// Ways to wait for 200 million instructions of work, which a chip does far sooner than any host.
#define _GNU_SOURCE
#include <linux/futex.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void burn(long millions) {
	long n = millions * 500000;
	__asm__ volatile("1: addi %0, %0, -1; bnez %0, 1b" : "+r"(n));
}

static volatile int done, naps;

static void *work(void *unused) {
	burn(200);
	done = 1;
	syscall(SYS_futex, &done, FUTEX_WAKE_PRIVATE, 1);
	return 0;
}

static void *work_through_naps(void *unused) {
	while (naps < 20) burn(2);
	done = 1;
	return 0;
}

static struct timespec in_microseconds(long n) {
	struct timespec t;
	clock_gettime(CLOCK_REALTIME, &t);
	t.tv_nsec += n * 1000;
	t.tv_sec += t.tv_nsec / 1000000000, t.tv_nsec %= 1000000000;
	return t;
}

static int is(const char *a, const char *b) { return !strcmp(a, b); }

int main(int argc, char **argv) {
	const char *how = argv[1];
	pthread_t thread;
	struct timespec t;
	int ends[2];
	char c;
	if (is(how, "timed-wait")) { // as cargo waits for its compilers
		pthread_create(&thread, 0, work, 0);
		while (!done) t = in_microseconds(5000), syscall(SYS_futex, &done, FUTEX_WAIT_BITSET_PRIVATE | FUTEX_CLOCK_REALTIME, 0, &t, 0, -1);
		pthread_join(thread, 0);
	} else if (is(how, "poll")) {
		if (pipe(ends)) return 1;
		if (!fork()) return burn(200), write(ends[1], "", 1) != 1;
		while (!poll(&(struct pollfd){ends[0], POLLIN}, 1, 5)) {}
		return read(ends[0], &c, 1) != 1;
	} else if (is(how, "no-hang")) {
		if (!fork()) return burn(200), 0;
		while (!waitpid(-1, 0, WNOHANG)) usleep(20);
	} else if (is(how, "sleeps")) { // and no work: 2 ms, however late the host wakes it
		for (int i = 0; i < 20; i++) usleep(50);
		t = in_microseconds(1000);
		clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &t, 0);
	} else if (is(how, "confined")) { // twice the work, on two cores
		cpu_set_t set;
		CPU_ZERO(&set);
		CPU_SET(1, &set);
		CPU_SET(2, &set);
		while (sched_setaffinity(0, sizeof set, &set)) {}
		for (int i = 0; i < 10; i++)
			if (!fork()) return burn(i % 2 ? 8 : 72), 0;
		while (wait(0) > 0) {}
	} else if (is(how, "flag")) {
		pthread_create(&thread, 0, work_through_naps, 0);
		while (!done) usleep(1000), naps++;
	} else if (is(how, "clock")) {
		struct timespec end = in_microseconds(200000);
		do burn(1), t = in_microseconds(0);
		while (++naps < 200 || t.tv_sec < end.tv_sec || (t.tv_sec == end.tv_sec && t.tv_nsec < end.tv_nsec));
	} else if (is(how, "socket")) {
		struct sockaddr_in address = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
		int listener = socket(AF_INET, SOCK_STREAM, 0);
		if (bind(listener, (void *)&address, sizeof address) || listen(listener, 1)) return 1;
		if (!fork()) return burn(200), connect(socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address);
		if (accept(listener, 0, 0) < 0) return 1;
		burn(200);
		wait(0);
	}
}
