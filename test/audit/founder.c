// founder LETTER PROGRAMS TURNS LOCK: one of so many programs that make the same new files at the same moment, as jobs or on the host.
// In each turn it counts in a new file under that file's own lock, which is "flock" or "fcntl", and appends its letter to another new file.
// It prints the number that it counted, and waits until all have appended.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { PATIENCE_SECONDS = 60 };

static int must(int result, const char *what) {
	if (result < 0) {
		perror(what);
		exit(1);
	}
	return result;
}

static int count(const char *path, const char *kind) {
	int fd = must(open(path, O_RDWR | O_CREAT, 0644), path);
	struct flock whole = {.l_type = F_WRLCK};
	must(strcmp(kind, "flock") == 0 ? flock(fd, LOCK_EX) : fcntl(fd, F_SETLKW, &whole), kind);
	char digit = '0';
	must(pread(fd, &digit, 1, 0), path);
	digit++;
	must(pwrite(fd, &digit, 1, 0), path);
	must(close(fd), path);
	return digit - '0';
}

static void append(const char *path, const char *letter) {
	int fd = must(open(path, O_WRONLY | O_CREAT | O_APPEND, 0644), path);
	must(write(fd, letter, 1), path);
	must(close(fd), path);
}

static void await_size(const char *path, int size) {
	struct stat file;
	for (time_t began = time(NULL); must(stat(path, &file), path), file.st_size < size; usleep(200)) {
		if (time(NULL) - began > PATIENCE_SECONDS) {
			fprintf(stderr, "%s has only %d letters\n", path, (int)file.st_size);
			exit(1);
		}
	}
}

int main(int argc, char **argv) {
	if (argc != 5) return 2;
	srand(getpid() + time(NULL));
	for (int turn = 0; turn < atoi(argv[3]); turn++) {
		char counter[32], log[32];
		snprintf(counter, sizeof counter, "counter%d", turn);
		snprintf(log, sizeof log, "log%d", turn);
		usleep(rand() % (1 << rand() % 14));
		if (turn % 2) append(log, argv[1]);
		printf("%d\n", count(counter, argv[4]));
		if (turn % 2 == 0) append(log, argv[1]);
		await_size(log, atoi(argv[2]));
	}
}
