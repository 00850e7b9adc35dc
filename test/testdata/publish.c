// Makes the file "tool" with O_TMPFILE, and prints its mode.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
    char path[32];
    struct stat st;
    int fd = open(".", O_TMPFILE | O_WRONLY, 0666);
    sprintf(path, "/proc/self/fd/%d", fd);
    if (fd < 0 || write(fd, "whole\n", 6) != 6 || fchmod(fd, 0755) || linkat(AT_FDCWD, path, AT_FDCWD, "tool", AT_SYMLINK_FOLLOW) || stat("tool", &st)) {
        perror("publish");
        return 1;
    }
    printf("%o\n", st.st_mode & 0777);
}
