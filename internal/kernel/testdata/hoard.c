/* Makes files, with and without content, in one directory and in many, and waits. */
#include "../../../guest/base.h"

int main(void) {
    char name[32];
    OK(chdir(mkdtemp((char[]){"/tmp/XXXXXX"})));
    for (int n = 0; n < 1000; n++) {
        sprintf(name, n % 2 ? "file-%d" : "directory-%d", n);
        if (n % 2 == 0) OK(mkdir(name, 0700)), strcat(name, "/file");
        int fd = OK(creat(name, 0600));
        OK(write(fd, name, n % 3));
        OK(close(fd));
    }
    pause();
}
