/* Reads a file in many small pieces, as a linker does, after it has moved away from where it opened it. */
#include "../../../guest/base.h"

int main(void) {
    static char text[100000];
    find_cpus();
    on_cpu(0);
    int fd = OK(open("/tmp/archive", O_RDWR | O_CREAT, 0600));
    CHECK_EQ(write(fd, text, sizeof text), sizeof text);
    on_cpu(1);
    for (int n = 0; n < 1000; n++) {
        OK(lseek(fd, n * 97, SEEK_SET));
        CHECK_EQ(read(fd, text, 60), 60);
    }
}
