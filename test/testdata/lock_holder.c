// With an argument it locks the file "lock", and makes the file "done" before it lets go. It ends with its input.
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char byte;
    if (argc > 1 && flock(open("lock", O_RDONLY), LOCK_EX)) return 1;
    if (write(1, "\n", 1) != 1 || read(0, &byte, 1) != 0) return 2;
    return argc > 1 && creat("done", 0644) < 0;
}
