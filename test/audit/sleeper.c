// sleeper PLACE CPU [FILE...]: comes by each file in another way, reads none, and sleeps on CPU until PLACE/go exists. With CPU -1 it wanders.
// Then, on another kernel, it writes to PLACE/sums the Adler-32 of its own ballast, which the audit has made unique, and of each file.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

enum { SIZE = 200000 };
enum way { OPEN, MAPPED, SHARED, IN_FLIGHT, COPIED, WAYS };
static const volatile unsigned char ballast[SIZE] = "the ballast begins here";
#define MUST(call) ({ long result = (long)(call); if (result == -1) err(1, #call); result; })

static unsigned adler(const volatile unsigned char *bytes) {
	unsigned a = 1, b = 0;
	for (int i = 0; i < SIZE; i++) a = (a + bytes[i]) % 65521, b = (b + a) % 65521;
	return b << 16 | a;
}

static void move(int cpu) {
	cpu_set_t set = {0};
	CPU_SET(cpu % sysconf(_SC_NPROCESSORS_CONF), &set);
	sched_setaffinity(0, sizeof set, &set); // a fault may refuse it
}

// Sends fd, or receives one if that is -1.
static int pass(int socket, int fd) {
	struct { struct cmsghdr head; int fd; } control = {{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}, fd};
	struct msghdr m = {.msg_iov = &(struct iovec){&(char){0}, 1}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
	MUST(fd < 0 ? recvmsg(socket, &m, 0) : sendmsg(socket, &m, 0));
	return control.fd;
}

// Returns a descriptor or an address.
static long keep(enum way way, int fd) {
	if (way == OPEN) return MUST(dup(fd));
	if (way == MAPPED || way == SHARED) return MUST(mmap(0, SIZE, PROT_READ, way == SHARED ? MAP_SHARED : MAP_PRIVATE, fd, 0));
	if (way == IN_FLIGHT) {
		int pair[2];
		MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
		pass(pair[0], fd);
		return pair[1];
	}
	int copy = MUST(open("/tmp", O_TMPFILE | O_RDWR, 0600));
	while (MUST(sendfile(copy, fd, 0, SIZE))) {}
	return copy;
}

static unsigned sum(enum way way, long kept) {
	static unsigned char bytes[SIZE];
	if (way == MAPPED || way == SHARED) return adler((void *)kept);
	if (MUST(pread(way == IN_FLIGHT ? pass(kept, -1) : kept, bytes, SIZE, 0)) != SIZE) errx(1, "a file is short");
	return adler(bytes);
}

int main(int argc, char **argv) {
	long kept[argc];
	int cpu = atoi(argv[2]), files = argc - 3;
	if (cpu >= 0) move(cpu);
	for (int i = 0; i < files; i++) {
		int fd = MUST(open(argv[3 + i], O_RDONLY));
		kept[i] = keep(i % WAYS, fd);
		close(fd);
	}
	MUST(mkdir(argv[1], 0700)), MUST(chdir(argv[1]));
	while (access("go", F_OK)) {
		usleep(100000);
		if (cpu < 0) move(rand());
	}
	move(sched_getcpu() + 1);
	int out = MUST(creat("draft", 0600));
	dprintf(out, "%u\n", adler(ballast));
	for (int i = 0; i < files; i++) dprintf(out, "%u\n", sum(i % WAYS, kept[i]));
	return MUST(rename("draft", "sums"));
}
