// Tells how often its stdin and its stdout were not ready.
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
    static char bytes[65536];
    int unready = 0, cut = 0;
    struct stat st;
    while (!poll(&(struct pollfd){0, POLLIN}, 1, 0)) unready++;
    fcntl(1, F_SETFL, O_NONBLOCK);
    for (int i = 0; i < 512; i++) {
        unready += !poll(&(struct pollfd){1, POLLOUT}, 1, 0);
        cut += write(1, bytes, sizeof bytes) != sizeof bytes;
    }
    fstat(0, &st);
    fprintf(stderr, "%d unready, %d short, dated %ld\n", unready, cut, st.st_mtime);
}
