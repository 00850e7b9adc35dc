// Wants EACCES from each call, in a folder that its user may only read, with a file and a directory that are closed altogether.
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int status;

static void denied(const char *call, int result) {
	if (result < 0 && errno == EACCES) return;
	fprintf(stderr, "%s: %s\n", call, result < 0 ? strerror(errno) : "allowed");
	status = 1;
}

#define DENIED(call) denied(#call, call)

int main(void) {
	DENIED(open("a", O_WRONLY));
	DENIED(open("a", O_WRONLY | O_TRUNC));
	DENIED(truncate("a", 0));
	DENIED(access("a", W_OK));
	DENIED(open("new", O_WRONLY | O_CREAT, 0644));
	DENIED(mkdir("new", 0755));
	DENIED(symlink("a", "new"));
	DENIED(link("a", "new"));
	DENIED(rename("a", "new"));
	DENIED(unlink("a"));
	DENIED(open("secret", O_RDONLY));
	DENIED(open("closed", O_RDONLY));
	DENIED(open("closed/a", O_RDONLY));
	return status || open("a", O_RDONLY) < 0;
}
