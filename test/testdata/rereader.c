// Prints the first line of a file for each line of its input. It reads the file by read(2), through a mapping,
// or by read(2) after it has rewritten the file's end.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
	if (argc != 3)
		return 2;
	int mapped = strcmp(argv[1], "mapped") == 0, rewritten = strcmp(argv[1], "rewritten") == 0;
	int fd = open(argv[2], rewritten ? O_RDWR : O_RDONLY);
	static char buffer[256];
	char *text = mapped ? mmap(NULL, sizeof buffer, PROT_READ, MAP_PRIVATE, fd, 0) : buffer;
	if (fd < 0 || text == MAP_FAILED || (rewritten && pwrite(fd, "x", 1, lseek(fd, -1, SEEK_END)) != 1))
		return 1;
	do {
		if (!mapped && pread(fd, buffer, sizeof buffer - 1, 0) < 0)
			return 1;
		printf("%.*s\n", (int)strcspn(text, "\n"), text);
		fflush(stdout);
	} while (getchar() != EOF);
	return 0;
}
