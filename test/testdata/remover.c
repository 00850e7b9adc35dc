// Removes the file "a", and writes it once its input has ended.
#include <fcntl.h>
#include <unistd.h>

int main(void) {
    char byte;
    int fd = open("a", O_WRONLY);
    return unlink("a") || read(0, &byte, 1) || write(fd, "late", 4) != 4;
}
