// Fills a page, sleeps, and says whether that is as it was.
#include <stdio.h>
#include <string.h>
#include <unistd.h>

_Alignas(4096) char page[4096 + 1];

int main(void) {
	memset(page, 'z', 4096);
	sleep(1);
	puts(strspn(page, "z") == 4096 ? "ok" : "rotten");
}
