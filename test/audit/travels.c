// travels KIND SEED: makes a change on one kernel, and holds what others then see against a model. It passes on Linux, in a mount namespace.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define WANT(test) ((test) ? 0 : (printf("line %d: not %s (%m)\n", __LINE__, #test), exit(1), 0))
enum { NAMES = 8 };
static struct { unsigned dice; long written, read, count, word, there[NAMES], depth; struct timespec time; } *model;
static int ends[2], counter, epoll, memory;
static char top[] = "/tmp/travelsXXXXXX";

static int roll(int sides) { return rand_r(&model->dice) % sides; }

static int move(void) {
	cpu_set_t set = {0};
	CPU_SET(roll(sysconf(_SC_NPROCESSORS_CONF)), &set);
	return sched_setaffinity(0, sizeof set, &set); // a fault may refuse it
}

// A pipe, a counter, an epoll and a memfd, which mostly one thread uses.
static void follows(void) {
	long n;
	struct epoll_event events[2];
	switch (roll(6)) {
	case 0: WANT(write(ends[1], &model->written, 8) == 8), model->written++; break;
	case 1: WANT(model->read < model->written ? read(ends[0], &n, 8) == 8 && n == model->read++ : read(ends[0], &n, 8) < 0 && errno == EAGAIN); break;
	case 2: WANT(!eventfd_write(counter, 1)), model->count++; break;
	case 3: WANT((read(counter, &n, 8) == 8 ? n : 0) == model->count), model->count = 0; break;
	case 4: WANT(pread(memory, &n, 8, 0) == 8 && n == model->word++ && pwrite(memory, &model->word, 8, 0) == 8); break;
	case 5: WANT(epoll_wait(epoll, events, 2, 0) == (model->read < model->written) + (model->count > 0));
	}
}

// The time and the links of /tmp. Nobody else may make directories there meanwhile.
static void stamps(void) {
	char path[64];
	struct stat before, after;
	int n = roll(NAMES), is_folder = n % 2, rested = !roll(8);
	sprintf(path, "%s.%d", top, n);
	WANT(!stat("/tmp", &before));
	if (rested) usleep(25000); // longer than a tick of the coarse clock
	WANT(!(model->there[n] ? remove(path) : is_folder ? mkdir(path, 0700) : mknod(path, S_IFREG | 0600, 0)));
	model->there[n] ^= 1;
	if (roll(2)) move();
	WANT(!stat("/tmp", &after));
	WANT(after.st_nlink == before.st_nlink + is_folder * (model->there[n] ? 1 : -1));
#define NS(t) (t.tv_sec * 1000000000 + t.tv_nsec)
	WANT(NS(before.st_mtim) >= NS(model->time) && NS(after.st_mtim) >= NS(before.st_mtim) + rested);
	model->time = after.st_mtim;
}

// A stack of mounts, each of which has a link that names its depth.
static void mounts(void) {
	char path[64], text[24] = "";
	sprintf(path, "%s/depth", top);
	WANT((readlink(path, text, sizeof text - 1) > 0 || errno == ENOENT) && atoi(text) == model->depth);
	if (roll(3)) return;
	if (model->depth && roll(2)) {
		WANT(!umount2(top, roll(2) * MNT_DETACH)), model->depth--;
		return;
	}
	sprintf(text, "%ld", ++model->depth);
	WANT(!mount("none", top, "tmpfs", 0, 0));
	if (roll(2)) move();
	WANT(!symlink(text, path));
}

static long field(const char *path, const char *format) {
	char line[1024];
	long n = -1;
	FILE *f = fopen(path, "r");
	WANT(f);
	while (fgets(line, sizeof line, f) && sscanf(line, format, &n) != 1) {}
	return fclose(f), n;
}

// /proc, /sys and the auxiliary vector, against what calls say.
static void truths(void) {
	char path[64];
	int n = roll(0100);
	sprintf(path, "/proc/self/fdinfo/%d", memory);
	switch (roll(5)) {
	case 0: umask(n), WANT(field("/proc/self/status", "Umask: %lo") == n); break;
	case 1: WANT(lseek(memory, n, SEEK_SET) == n && field(path, "pos: %ld") == n); break;
	case 2: WANT(field("/proc/thread-self/status", "Pid: %ld") == gettid() && field("/proc/self/status", "PPid: %ld") == getppid()); break;
	case 3: WANT(move() || field("/proc/thread-self/status", "Cpus_allowed_list: %ld") == sched_getcpu()); break;
	case 4: WANT(field("/sys/devices/system/cpu/possible", "0-%ld") >= sched_getcpu() && getauxval(AT_UID) == getuid() && getauxval(AT_PAGESZ) == 4096);
	}
}

static void *visit(void *step) {
	move();
	for (int n = 1 << roll(step == follows ? 9 : 4); n--;) ((void (*)(void))step)();
	return 0;
}

int main(int argc, char **argv) {
	void *step = !strcmp(argv[1], "follows") ? follows : !strcmp(argv[1], "stamps") ? stamps : !strcmp(argv[1], "mounts") ? mounts : truths;
	setbuf(stdout, 0), puts("started");
	model = mmap(0, sizeof *model, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	model->dice = atoi(argv[2]);
	counter = eventfd(0, EFD_NONBLOCK), epoll = epoll_create1(0), memory = memfd_create("word", 0);
	WANT(mkdtemp(top) && !pipe2(ends, O_NONBLOCK) && !ftruncate(memory, 8));
	for (int i = 0; i < 2; i++) WANT(!epoll_ctl(epoll, EPOLL_CTL_ADD, i ? counter : ends[0], &(struct epoll_event){EPOLLIN}));
	for (int turn = 0, status; turn < 40; turn++) {
		pthread_t thread;
		switch (roll(8)) {
		case 0: WANT(!pthread_create(&thread, 0, visit, step) && !pthread_join(thread, 0)); break;
		case 1:
			if (!fork()) visit(step), exit(0);
			WANT(wait(&status) > 0 && !status);
			break;
		default: visit(step);
		}
	}
	puts("kept");
}
