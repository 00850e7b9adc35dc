// Computes for a while, and reads no clock.
#include <stdio.h>

int main(void) {
	for (volatile int round = 0; round < 100000; round++) {}
	puts("ok");
}
