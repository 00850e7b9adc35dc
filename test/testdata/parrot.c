// Copies to its output the file that it is given, if any, and then its input.
#include <fcntl.h>
#include <unistd.h>

static int copy(int fd) {
    for (char c; read(fd, &c, 1) == 1;)
        if (write(1, &c, 1) != 1) return 1;
    return fd < 0;
}

int main(int argc, char **argv) { return (argc > 1 && copy(open(argv[1], O_RDONLY))) || copy(0); }
