// Keeps the last 6 MiB of its input.
#include <unistd.h>

static char heap[6 << 20];

int main(void) {
	for (long at = 0, got; (got = read(0, heap + at, sizeof heap - at)) > 0;) at = (at + got) % sizeof heap;
	return 0;
}
