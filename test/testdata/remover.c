// Removes the file "a", says so, and writes it once its input has ended.
#include <fcntl.h>
#include <unistd.h>

int main(void) {
    char byte;
    int fd = open("a", O_WRONLY);
    return unlink("a") || write(1, "\n", 1) != 1 || read(0, &byte, 1) || write(fd, "late", 4) != 4;
}
