// Changes files on every kernel while the test sets the date back by an hour. Afterwards each change must be dated by
// the new clock and in its order, and a file that was opened before must be followed through its renames.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static long nanoseconds(struct timespec t) { return t.tv_sec * 1000000000 + t.tv_nsec; }

static long now(void) {
	struct timespec t;
	clock_gettime(CLOCK_REALTIME, &t);
	return nanoseconds(t);
}

static void move_on(void) {
	cpu_set_t set = {0};
	CPU_SET((sched_getcpu() + 1) % 3, &set);
	assert(sched_setaffinity(0, sizeof set, &set) == 0);
}

static int is_dated_since(const char *path, long began) {
	struct stat s;
	assert(stat(path, &s) == 0);
	return nanoseconds(s.st_mtim) >= began && nanoseconds(s.st_mtim) <= now() && nanoseconds(s.st_ctim) >= began && nanoseconds(s.st_ctim) <= now();
}

// change reports whether all that it has changed is dated by the present.
static int change(char *page) {
	move_on();
	long began = now();
	int fd = creat("/tmp/dir/name", 0600);
	assert(fd >= 0 && write(fd, "x", 1) == 1 && close(fd) == 0);
	assert(msync(page, 1, MS_SYNC) == 0);
	++*page;
	move_on();
	int dated = is_dated_since("/tmp/dir/name", began) & is_dated_since("/tmp/dir", began) & is_dated_since("/tmp/mapped", began);
	assert(unlink("/tmp/dir/name") == 0);
	return dated;
}

int main(void) {
	assert(mkdir("/tmp/dir", 0700) == 0);
	int mapped = open("/tmp/mapped", O_RDWR | O_CREAT, 0600), moved = creat("/tmp/first", 0600);
	assert(ftruncate(mapped, 1) == 0);
	char *page = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, mapped, 0);
	for (long began = now(); now() >= began; usleep(20000)) change(page);
	usleep(100000);
	for (int i = 0; i < 9; i++) assert(change(page));

	char link[32], path[32] = "";
	assert(rename("/tmp/first", "/tmp/second") == 0);
	sprintf(link, "/proc/self/fd/%d", moved);
	assert(readlink(link, path, sizeof path) > 0 && strcmp(path, "/tmp/second") == 0);
	puts("ok");
}
