// The first process ends, and leaves a child on kernel 2 that does what argv[1] names.
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static void run_on(int kernel) {
	cpu_set_t set;
	CPU_ZERO(&set);
	CPU_SET(kernel, &set);
	while (sched_setaffinity(0, sizeof set, &set) != 0) {
	}
}

static void say(int fd, const char *text, size_t size) {
	if (write(fd, text, size) != size) exit(1);
}

static char block[4096];
static const char *what;
static int making;

static int is(const char *name) { return strcmp(what, name) == 0; }

static void close_output(void) {
	close(1);
	close(2);
}

// As make does, though slowly.
static void remove_target(int signal) {
	usleep(300000);
	_exit(unlink("half"));
}

static void say_late(int signal) {
	say(1, "late", 4);
	_exit(0);
}

// make waits for the folder's server, which takes its time from the name.
static int make(const char *delay, int number) {
	sprintf(block, "%s %d", delay, number);
	return close(open(block, O_WRONLY | O_CREAT | O_EXCL, 0644));
}

static void populate(void) {
	const size_t size = 7 << 20;
	memset(mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE | MAP_LOCKED, -1, 0), 1, size);
}

static void child(int ready, int input) {
	run_on(2);
	if (making) {
		if (is("making apart") || is("making stopped")) setsid();
		signal(SIGTERM, remove_target);
		say(open("half", O_WRONLY | O_CREAT, 0644), "half", 4);
		close(ready);
		if (is("making stopped")) raise(SIGSTOP);
		if (is("making for long")) exit(sleep(20));
		for (;;) usleep(200000);
	}
	int file = is("file") || strncmp(what, "log", 3) == 0 ? open("log", O_WRONLY | O_CREAT, 0644) : -1;
	if (file >= 0 || is("mover")) close_output();
	close(ready);
	if (is("tee"))
		for (ssize_t size; (size = read(input, block, sizeof block)) > 0;) say(1, block, size);
	if (is("late") || is("file")) {
		sleep(3);
		say(file >= 0 ? file : 1, "late", 4);
	}
	if (is("log of many slow calls")) {
		for (int i = 0; i < 250; i++) make("70ms", i);
		say(file, "late", 4);
	}
	if (is("log of workers")) // one or the other always waits for the folder
		for (int i = fork() == 0;; i += 2) make("70ms", i), usleep(10000);
	if (is("log of one very slow call")) make("100s", 0), say(file, "late", 4);
	if (is("populating") && fork() == 0) {
		close_output();
		populate();
		pause();
	} else if (is("populating")) {
		run_on(0);
		sleep(3);
		populate();
		say_late(0);
	}
	if (is("one slow call")) say_late(make("45s", 0));
	if (is("killed")) { // its client never answers, so the change of a name waits
		say(1, "x", 1);
		mkdir("made", 0777);
	}
	if (is("much later")) say_late(sleep(45));
	for (int i = 0; is("restless"); i++)
		if (usleep(200000), i == 200) say_late(0);
	if (is("alarm")) {
		signal(SIGALRM, say_late);
		alarm(3);
		pause();
	}
	if (is("semaphore")) { // the time is kept where the wait is served
		int set = semget(IPC_PRIVATE, 1, 0600);
		run_on(1);
		semtimedop(set, &(struct sembuf){.sem_op = -1}, 1, &(struct timespec){.tv_sec = 3});
		say_late(0);
	}
	if (is("server") || is("log")) pause();
	if (is("reader") && read(0, block, 1) > 0) say_late(0);
	if (is("sleeper") || is("log of a sleeper")) sleep(100000);
	while (is("ticker") || is("log of a ticker")) usleep(200000);
	while (is("mover") && rename("a/f", "z/y/f") == 0 && rename("z/y/f", "a/f") == 0) {
	}
	exit(0);
}

int main(int argc, char **argv) {
	what = argv[1];
	making = strncmp(what, "making", 6) == 0;
	if (is("mover")) { // the two directories are on other kernels, and so are listed at different times
		run_on(1);
		mkdir("z", 0777);
		run_on(2);
		mkdir("z/y", 0777);
	}
	run_on(0);
	int ready[2], data[2];
	if (pipe(ready) != 0 || pipe(data) != 0) return 1;
	pid_t first = fork();
	if (first == 0) {
		close(data[1]);
		if (is("tee") && fork() != 0) { // the first process cannot end while a child of its own is on a paused kernel
			close(ready[1]);
			return wait(NULL) < 0;
		}
		child(ready[1], data[0]);
	}
	close(ready[1]);
	if (read(ready[0], block, 1) != 0) return 1;
	if (argc > 2 && strcmp(argv[2], "trap") == 0) {
		signal(SIGTERM, say_late);
		pause();
	}
	if (is("killed")) {
		int status;
		sleep(1);
		kill(first, SIGKILL);
		return wait(&status) != first || !WIFSIGNALED(status);
	}
	if (is("mover")) usleep(20000);
	if (making && !is("making behind") && !is("making for long")) pause();
	if (is("tee")) {
		say(2, "!", 1);
		usleep(100000);
		for (int i = atoi(argv[2]); i > 0; i--) say(data[1], block, sizeof block);
	}
	return 0;
}
