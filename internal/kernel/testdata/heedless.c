// Uses all that a client and a folder's server give a job, and goes on whatever the calls answer.
// With "secret" and a number it only prints one, and waits for the end of its input.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#pragma GCC diagnostic ignored "-Wunused-result"

static char buffer[9000];

static void show(const char *path) {
	int fd = open(path, O_RDONLY);
	read(fd, buffer, sizeof buffer);
	close(fd);
}

static void use_file(int fd) {
	struct stat st;
	struct flock lock = {.l_type = F_WRLCK, .l_len = 5};
	int count;
	fstat(fd, &st);
	ioctl(fd, FIONREAD, &count);
	poll(&(struct pollfd){fd, POLLIN | POLLOUT}, 1, 0);
	read(fd, buffer, 10);
	write(fd, "some bytes\n", 11);
	pread(fd, buffer, sizeof buffer, 4000);
	flock(fd, LOCK_EX | LOCK_NB);
	fcntl(fd, F_SETLK, &lock);
	fcntl(fd, F_GETLK, &lock);
	flistxattr(fd, buffer, sizeof buffer);
	fgetxattr(fd, "user.a", buffer, sizeof buffer);
	fsetxattr(fd, "user.b", "c", 1, 0);
	lseek(fd, 1, SEEK_HOLE);
	lseek(fd, 1, SEEK_DATA);
	read(fd, buffer, sizeof buffer);
	lseek(fd, -1, SEEK_END);
	pwrite(fd, "more", 4, 5000);
	fsync(fd);
	for (int shared = 0; shared < 2; shared++) {
		volatile char *bytes = mmap(0, 8192, PROT_READ | PROT_WRITE, shared ? MAP_SHARED : MAP_PRIVATE, fd, 0);
		if (bytes != MAP_FAILED) bytes[0] = bytes[4096], munmap((void *)bytes, 8192);
	}
	fallocate(fd, 0, 0, 12000);
	ftruncate(fd, 4500);
	fchmod(fd, 0755);
	flock(fd, LOCK_UN);
	fstat(fd, &st);
}

static void use_directory(const char *path, int depth) {
	struct stat st;
	struct statfs space;
	DIR *dir = opendir(path);
	if (!dir || chdir(path)) return;
	int events = inotify_init1(IN_NONBLOCK), left = 6;
	inotify_add_watch(events, ".", IN_ALL_EVENTS);
	statfs(".", &space);
	getcwd(buffer, sizeof buffer);
	for (struct dirent *e; (e = readdir(dir)) && left--;) {
		if (e->d_name[0] == '.' || lstat(e->d_name, &st)) continue;
		readlink(e->d_name, buffer, sizeof buffer);
		if (!fork()) {
			if (S_ISDIR(st.st_mode) && depth > 0) use_directory(e->d_name, depth - 1);
			show(e->d_name);
			int fd = open(e->d_name, O_RDWR | O_NONBLOCK);
			use_file(fd);
			link(e->d_name, "linked");
			rename(e->d_name, "moved");
			remove("moved");
			remove("linked");
			use_file(fd);
			_exit(0);
		}
		wait(0);
	}
	mkdir("made", 0755);
	use_file(open("made/new", O_RDWR | O_CREAT | O_EXCL, 0644));
	read(events, buffer, sizeof buffer);
}

static void use_network(int listens) {
	int fd = socket(AF_INET, SOCK_STREAM, 0);
	struct sockaddr_in address = {AF_INET, htons(80), {inet_addr(listens ? "0.0.0.0" : "192.0.2.1")}};
	if (listens) {
		bind(fd, (void *)&address, sizeof address);
		listen(fd, 1);
		fd = accept(fd, 0, 0);
	} else connect(fd, (void *)&address, sizeof address);
	write(fd, "hello", 5);
	use_file(fd);
	shutdown(fd, SHUT_WR);
}

int main(int argc, char **argv) {
	if (argc > 2 && !strcmp(argv[1], "secret")) {
		dprintf(1, "%d is the secret\n", 6 * atoi(argv[2]));
		return read(0, buffer, 1);
	}
	signal(SIGPIPE, SIG_IGN);
	for (int part = 0; part < 8; part++) {
		if (fork()) continue;
		if (part < 5) use_file(part);
		else if (part == 5) use_directory(".", 2);
		else use_network(part & 1);
		show("/proc/self/mountinfo");
		show("/proc/self/status");
		show("/proc/self/limits");
		show("/proc/self/fdinfo/0");
		return 0;
	}
	while (wait(0) > 0) {}
}
