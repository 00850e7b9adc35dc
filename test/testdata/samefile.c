// samefile A B fails unless a byte that it adds to A shows in B.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
	struct stat before, after;
	if (argc != 3 || stat(argv[2], &before) != 0 || before.st_nlink != 2)
		return 1;
	if (write(open(argv[1], O_WRONLY | O_APPEND), "x", 1) != 1 || stat(argv[2], &after) != 0)
		return 2;
	return after.st_size == before.st_size + 1 ? 0 : 3;
}
