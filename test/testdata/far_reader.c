// far_reader CORE MIB reads so much of /tmp/large on a core, and checks it. With a third argument it writes the file instead.
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdlib.h>
#include <unistd.h>

static unsigned long piece[8192];

static unsigned long noise(void) {
	static unsigned long seed = 1;
	return seed ^= seed << 13, seed ^= seed >> 7, seed ^= seed << 17;
}

int main(int argc, char **argv) {
	unsigned long core = 1ul << atoi(argv[1]);
	if (sched_setaffinity(0, sizeof core, (cpu_set_t *)&core)) return 1;
	int writes = argc > 3, file = writes ? creat("/tmp/large", 0600) : open("/tmp/large", O_RDONLY);
	for (long left = atol(argv[2]) << 20; left > 0; left -= sizeof piece) {
		if (!writes && read(file, piece, sizeof piece) != sizeof piece) return 2;
		for (int i = 0; i < sizeof piece / sizeof *piece; i++) {
			if (writes) piece[i] = noise();
			else if (piece[i] != noise()) return 3;
		}
		if (writes && write(file, piece, sizeof piece) != sizeof piece) return 4;
	}
	return 0;
}
