// It leaves a child that has closed its streams, sleeps for argv[1] ms, and then writes argv[2] bytes to descriptor 3.
// With argv[3] it first polls that for input.
#include <poll.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
	static char block[1000];
	if (fork() != 0) return 0;
	for (int fd = 0; fd < 3; fd++) close(fd);
	if (argc > 3) poll(&(struct pollfd){3, POLLIN}, 1, -1);
	usleep(1000 * atoi(argv[1]));
	for (int left = atoi(argv[2]); left > 0;) left -= write(3, block, left < sizeof block ? left : sizeof block);
}
