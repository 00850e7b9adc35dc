// It locks one byte of the file "lock", and waits for another once there is a file "go".
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int fd = open("lock", O_RDWR);
    struct flock byte = {.l_type = F_WRLCK, .l_start = atoi(argv[1]), .l_len = 1};
    if (fcntl(fd, F_SETLKW, &byte)) return 1;
    puts("held"), fflush(stdout);
    while (access("go", F_OK)) usleep(10000);
    byte.l_start = atoi(argv[2]);
    if (fcntl(fd, F_SETLKW, &byte) == 0) return 0;
    return errno != EDEADLK || puts("deadlock") < 0;
}
