// Stores each byte of its input at the start of a mapped file, and then prints it.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
	volatile char *file = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
	if (file == MAP_FAILED) return 1;
	for (char byte; read(0, &byte, 1) == 1;) {
		*file = byte;
		if (write(1, &byte, 1) != 1) return 1;
	}
	return 0;
}
