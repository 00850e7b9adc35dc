// Appends a byte to a file every 20 ms.
#include <fcntl.h>
#include <unistd.h>

int main(int argc, char **argv) {
	int fd = open(argv[1], O_WRONLY | O_CREAT | O_APPEND, 0644);
	if (write(1, "begun\n", 6) != 6) return 1;
	while (write(fd, ".", 1) == 1) usleep(20000);
	return 1;
}
