#include <unistd.h>

int main(void) {
	if (!vfork()) _exit(0);
}
