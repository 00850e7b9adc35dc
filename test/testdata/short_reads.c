// Opens the file "f" again and again for some seconds, maps it and reads it. It prints the size of each read that is short.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    static char bytes[65536];
    for (time_t end = time(NULL) + 8; time(NULL) < end;) {
        int fd = open("f", O_RDONLY);
        void *pages = mmap(NULL, sizeof bytes, PROT_READ, MAP_SHARED, fd, 0);
        if (pages == MAP_FAILED) return perror("f"), 1;
        for (int i = 0; i < 20; i++) {
            long size = pread(fd, bytes, sizeof bytes, 0);
            if (size != sizeof bytes) printf("%ld\n", size);
            usleep(1000);
        }
        munmap(pages, sizeof bytes), close(fd);
    }
}
