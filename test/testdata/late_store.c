// Maps a new file, and stores to it once /tmp/go is there. That takes no call, so it goes on while the folder is out of reach.
// With an argument it then prints that, and waits for /tmp/end.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char begun[32];
    int fd = open("result", O_RDWR | O_CREAT, 0644);
    char *text = ftruncate(fd, 5) ? MAP_FAILED : mmap(NULL, 5, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    sprintf(begun, "/tmp/made-%d", getpid());
    if (text == MAP_FAILED || fsync(fd) || creat(begun, 0644) < 0) return 1;
    while (access("/tmp/go", F_OK)) usleep(20000);
    memcpy(text, "made\n", 5);
    if (argc > 1) {
        dprintf(1, "%s\n", argv[1]);
        while (access("/tmp/end", F_OK)) usleep(20000);
    }
}
