// Changes a large file as a seed says, and sums one up. agent.c includes this. For the host it is a program of its own, which gives the right answers:
// hoard mangle|sum PATH SEED
#ifdef ALONE
#define _GNU_SOURCE
#endif
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { LONGEST = 8 << 20, PIECE = 256 << 10 };
enum change { WRITE, STORE, RESIZE, PUNCH, COPY, CHANGES };

static uint64_t draw(uint64_t *state) {
	uint64_t z = *state += 0x9e3779b97f4a7c15;
	z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
	return z ^ z >> 27;
}

static int scribble(int fd, long at, long length, uint64_t *state) {
	static uint64_t piece[PIECE / 8];
	for (long n; length > 0; at += n, length -= n) {
		for (int i = 0; i < PIECE / 8; i++) piece[i] = draw(state);
		n = length < PIECE ? length : PIECE;
		if (pwrite(fd, piece, n, at) != n) return -1;
	}
	return 0;
}

static int mangle(int fd, uint64_t state) {
	long size = lseek(fd, 0, SEEK_END);
	if (size <= 0) return scribble(fd, 0, 1 + draw(&state) % LONGEST, &state);
	long at = draw(&state) % size, most = 16L << draw(&state) % 18;
	long length = 1 + draw(&state) % most, inside = length < size - at ? length : size - at;
	enum change change = draw(&state) % CHANGES;
	if (change == WRITE) return scribble(fd, at, length, &state);
	if (change == RESIZE) return ftruncate(fd, at % 2 ? size - inside : size + length);
	if (change == PUNCH) return fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, length);
	unsigned char *bytes = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	if (bytes == MAP_FAILED) return -1;
	if (change == COPY) memmove(bytes, bytes + at, inside);
	for (long i = 0; change == STORE && i < inside; i += 1021) bytes[at + i] += draw(&state);
	return munmap(bytes, size);
}

static int add_up(int fd, uint64_t *sum) {
	static uint64_t piece[PIECE / 8 + 1];
	long n;
	while ((n = read(fd, piece, PIECE)) > 0) {
		memset((char *)piece + n, 0, 8);
		for (long i = 0; i * 8 < n; i++) *sum = (*sum ^ *sum >> 29 ^ piece[i]) * 0x100000001b3 + 1;
	}
	return n;
}

// Answers with the file's length and, for "sum", the sum of its bytes; or with the name of an error.
static void hoard(const char *op, const char *path, uint64_t seed, char *out) {
	uint64_t sum = 0;
	int summing = !strcmp(op, "sum"), fd = open(path, summing ? O_RDONLY : O_RDWR | O_CREAT, 0600);
	if (fd < 0 || (summing ? add_up(fd, &sum) : mangle(fd, seed))) strcpy(out, strerrorname_np(errno));
	else sprintf(out, "%ld:%lx", lseek(fd, 0, SEEK_END), sum);
	close(fd);
}

#ifdef ALONE
int main(int argc, char **argv) {
	char out[64];
	hoard(argv[1], argv[2], atol(argv[3]), out);
	return puts(out) < 0;
}
#endif
