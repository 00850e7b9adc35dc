// Makes the calls that each line of its input names, and answers with a line of what they gave. Semicolons part the calls.
// It shows only what Linux gives alike on every machine, so that a job's answers can be held against a native run's.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

enum { SLOTS = 8, MAPPED = 3 * 4096 };
static int fds[SLOTS];
static volatile char *maps[SLOTS];
static char buffer[1 << 21];
static sigjmp_buf beyond_the_end;

static void on_bus_error(int sig) { siglongjmp(beyond_the_end, sig); }

// File systems differ in which of two errors they give for a directory that is not empty.
static int gave(long result) {
	fputs(result >= 0 ? "ok" : strerrorname_np(errno == ENOTEMPTY ? EEXIST : errno), stdout);
	return result >= 0;
}

static char *filled(long byte, long size) { return memset(buffer, byte, size); }

// It shows the first runs of equal bytes, and a hash of all.
static void show_bytes(long size) {
	unsigned hash = 0;
	printf("[%ld:", size);
	for (long start = 0, end = 0, runs = 0; start < size; start = end) {
		while (end < size && buffer[end] == buffer[start]) end++;
		if (runs++ < 24) printf(" %02x*%ld", (unsigned char)buffer[start], end - start);
		hash = hash * 31 + (unsigned char)buffer[start] * 7 + (end - start);
	}
	printf(" #%x]", hash);
}

static void show_open(int fd) {
	long size = 0, got;
	while ((got = pread(fd, buffer + size, sizeof buffer - size, size)) > 0) size += got;
	if (got < 0) gave(got);
	else show_bytes(size);
}

static void show_file(const char *path) {
	int fd = open(path, O_RDONLY);
	if (fd < 0) gave(fd);
	else show_open(fd), close(fd);
}

// It shows a time only if a call has set that.
static void show_status(int result, struct stat *st, int with_links) {
	if (!gave(result)) return;
	printf(" mode %o", st->st_mode);
	if (!S_ISDIR(st->st_mode)) printf(" size %ld", (long)st->st_size);
	if (!S_ISDIR(st->st_mode) && with_links) printf(" links %d", (int)st->st_nlink);
	if (st->st_mtime < 1000000) printf(" time %ld.%ld", (long)st->st_mtime, st->st_mtim.tv_nsec);
}

// The depth is 0 for one directory's names, 1 for the status of all below it, and 2 for their bytes too.
static void show_tree(const char *dir, int depth) {
	struct dirent **entries;
	int count = scandir(dir, &entries, NULL, alphasort);
	if (count < 0) return (void)gave(count);
	for (int i = 0; i < count; free(entries[i++])) {
		char path[4096];
		struct stat st = {0};
		if (entries[i]->d_name[0] == '.') continue;
		snprintf(path, sizeof path, "%s/%s", dir, entries[i]->d_name);
		printf("|%s type %d ", path, entries[i]->d_type);
		if (depth == 0) continue;
		show_status(lstat(path, &st), &st, 1);
		if (S_ISDIR(st.st_mode)) show_tree(path, depth);
		if (S_ISLNK(st.st_mode)) printf(" to %.*s", (int)readlink(path, buffer, 999), buffer);
		if (S_ISREG(st.st_mode) && depth > 1) show_file(path);
	}
	free(entries);
}

static int flags_of(const char *letters) {
	static const char known[] = "rwbcxta";
	static const int flags[] = {O_RDONLY, O_WRONLY, O_RDWR, O_CREAT, O_EXCL, O_TRUNC, O_APPEND};
	int all = 0;
	for (; *letters; letters++) all |= flags[strchr(known, *letters) - known];
	return all;
}

// On a chip, that is a kernel, where the files that it then makes are homed.
static void move_to(long cpu) {
#ifdef __riscv
	if (sched_setaffinity(0, sizeof cpu, (cpu_set_t *)&(long){1L << cpu})) gave(-1);
#endif
}

#define CALL(name) else if (strcmp(word[0], name) == 0)
#define TIMES(seconds) ((struct timespec[]){{seconds, 5}, {seconds, 7}})

// A call's first argument is a path, or the slot of a descriptor or of a mapping.
static void call(char **word, long *n) {
	int *fd = &fds[n[1] % SLOTS], other;
	volatile char **map = &maps[n[1] % SLOTS];
	struct stat st;
	if (sigsetjmp(beyond_the_end, 1)) printf("SIGBUS");
	CALL("open") close(*fd), gave(*fd = open(word[2], flags_of(word[3]), 0666));
	CALL("close") gave(close(*fd)), *fd = -1;
	CALL("write") gave(write(*fd, filled(n[2], n[3]), n[3]));
	CALL("pwrite") gave(pwrite(*fd, filled(n[2], n[3]), n[3], n[4]));
	CALL("read") show_open(*fd);
	CALL("fstat") show_status(fstat(*fd, &st), &st, 0);
	CALL("ftruncate") gave(ftruncate(*fd, n[2]));
	CALL("fallocate") gave(fallocate(*fd, n[2], n[3], n[4]));
	CALL("fsync") gave(fsync(*fd));
	CALL("fchmod") gave(fchmod(*fd, n[2]));
	CALL("futimens") gave(futimens(*fd, TIMES(n[2])));
	CALL("flock") gave(flock(*fd, n[2] | LOCK_NB));
	CALL("lock") gave(fcntl(*fd, F_OFD_SETLK, &(struct flock){.l_type = n[2], .l_start = n[3], .l_len = 5}));
	CALL("map") {
		if (*map) munmap((char *)*map, MAPPED);
		*map = mmap(NULL, MAPPED, PROT_READ | PROT_WRITE, MAP_SHARED, fds[n[2]], 0);
		if (!gave(*map == MAP_FAILED ? -1 : 0)) *map = NULL;
	}
	CALL("unmap") { if (*map) gave(munmap((char *)*map, MAPPED)), *map = NULL; }
	CALL("store") { if (*map) (*map)[n[3]] = n[2]; }
	CALL("load") { if (*map) printf("%02x", (unsigned char)(*map)[n[2]]); }
	CALL("msync") { if (*map) gave(msync((char *)*map, MAPPED, MS_SYNC)); }
	CALL("put") {
		if (gave(other = open(word[1], flags_of(word[2]), 0666))) gave(pwrite(other, filled(n[3], n[4]), n[4], n[5])), close(other);
	}
	CALL("cat") show_file(word[1]);
	CALL("stat") show_status(lstat(word[1], &st), &st, 1);
	CALL("truncate") gave(truncate(word[1], n[2]));
	CALL("mkdir") gave(mkdir(word[1], 0777));
	CALL("rmdir") gave(rmdir(word[1]));
	CALL("remove") gave(unlink(word[1]));
	CALL("rename") gave(renameat2(AT_FDCWD, word[1], AT_FDCWD, word[2], n[3]));
	CALL("link") gave(link(word[1], word[2]));
	CALL("flink") sprintf(buffer, "/proc/self/fd/%d", *fd), gave(linkat(AT_FDCWD, buffer, AT_FDCWD, word[2], AT_SYMLINK_FOLLOW));
	CALL("symlink") gave(symlink(word[1], word[2]));
	CALL("chmod") gave(chmod(word[1], n[2]));
	CALL("utimens") gave(utimensat(AT_FDCWD, word[1], n[2] ? TIMES(n[2]) : NULL, AT_SYMLINK_NOFOLLOW));
	CALL("chdir") gave(chdir(word[1]));
	CALL("fchdir") gave(fchdir(*fd));
	CALL("watch") gave(inotify_add_watch(inotify_init(), word[1], IN_ALL_EVENTS));
	CALL("setxattr") gave(setxattr(word[1], word[2], filled(n[3], 1), 1, 0));
	CALL("getxattr") { if (gave(getxattr(word[1], word[2], buffer, 1))) show_bytes(1); }
	CALL("removexattr") gave(removexattr(word[1], word[2]));
	CALL("cpu") move_to(n[1]);
	CALL("sleep") gave(usleep(n[1] * 1000));
	CALL("tree") show_tree(word[1], n[2]);
	else exit(2);
}

int main(void) {
	static char line[1 << 16], answer[1 << 20];
	setvbuf(stdout, answer, _IOFBF, sizeof answer);
	signal(SIGBUS, on_bus_error);
	memset(fds, -1, sizeof fds);
	fds[SLOTS - 1] = open(".", O_PATH); // so that it can come back
	umask(022);
	while (fgets(line, sizeof line, stdin)) {
		for (char *calls = line, *text; (text = strsep(&calls, ";\n")) && *text; putchar(';')) {
			char *word[6] = {0};
			long n[6] = {0};
			for (int i = 0; i < 6 && (word[i] = strsep(&text, " ")); i++) n[i] = strtol(word[i], NULL, 0);
			call(word, n);
		}
		putchar('\n');
		fflush(stdout);
	}
	return 0;
}
