// Reads a little of the file "log" at a time, on each of three CPUs.
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
	int fd = open("log", O_RDONLY);
	char bytes[32];
	usleep(300000); // in which the server finds it restless
	for (int cpu = 0; cpu < 3; cpu++) {
		cpu_set_t only = {{1 << cpu}};
		sched_setaffinity(0, sizeof only, &only);
		for (int i = 0; i < atoi(argv[1]) / 3; i++)
			if (read(fd, bytes, sizeof bytes) != sizeof bytes) return 1;
	}
	return 0;
}
