// sharer NAME TURNS LOCK: one of several programs that work in the current folder at once, as jobs or on the host.
// In each turn it counts under a lock, which is "flock" or "fcntl", appends a line with no lock, and races to make a name.
// It prints the number that it counted, and 1 if it made the name.
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

static int must(int result, const char *what) {
	if (result < 0) {
		perror(what);
		exit(1);
	}
	return result;
}

static void put(const char *path, int flags, const char *text) {
	int fd = must(open(path, O_WRONLY | O_CREAT | flags, 0644), path);
	must(write(fd, text, strlen(text)), path);
	must(close(fd), path);
}

static int count(const char *kind) {
	int lock = must(open("lock", O_RDWR), "lock");
	struct flock whole = {.l_type = F_WRLCK};
	must(strcmp(kind, "flock") == 0 ? flock(lock, LOCK_EX) : fcntl(lock, F_SETLKW, &whole), kind);
	char text[32] = "";
	int fd = must(open("counter", O_RDONLY), "counter");
	must(read(fd, text, sizeof text - 1), "counter");
	close(fd);
	int next = atoi(text) + 1;
	sprintf(text, "%d", next);
	if (next % 2) {
		put("counter", O_TRUNC, text);
	} else {
		put("next", O_EXCL, text);
		must(rename("next", "counter"), "rename");
	}
	close(lock);
	return next;
}

int main(int argc, char **argv) {
	if (argc != 4) return 2;
	for (int turn = 0; turn < atoi(argv[2]); turn++) {
		char text[64];
		int counted = count(argv[3]);
		snprintf(text, sizeof text, "%s:%d\n", argv[1], turn);
		put("log", O_APPEND, text);
		snprintf(text, sizeof text, "claim%d", turn);
		int fd = open(text, O_WRONLY | O_CREAT | O_EXCL, 0644);
		if (fd >= 0 || errno != EEXIST) close(must(fd, text));
		printf("%d %d\n", counted, fd >= 0);
		usleep(50000);
	}
}
