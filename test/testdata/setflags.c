// Sets O_APPEND and O_NONBLOCK on the descriptors that it is given.
#include <fcntl.h>
#include <stdlib.h>

int main(int argc, char **argv) {
	while (*++argv)
		if (fcntl(atoi(*argv), F_SETFL, O_APPEND | O_NONBLOCK) != 0) return 1;
	return 0;
}
