/* long_links: makes symbolic links whose names and targets do not compress, or sets such attributes, until it is refused. */
#include "../../guest/base.h"

#include <sys/xattr.h>

static void noise(char *text, int length) {
    static unsigned long seed = 1;
    for (int i = 0; i < length; i++) {
        seed = seed * 6364136223846793005 + 1442695040888963407;
        if ((text[i] = seed >> 56) == 0 || text[i] == '/') text[i] = 'x';
    }
    text[length] = 0;
}

int main(int argc, char **argv) {
    static char name[201], text[60001];
    OK(chdir("/tmp"));
    for (int failed = 0; !failed;) {
        noise(name, 200);
        if (strcmp(argv[1], "links") == 0) noise(text, 4000), failed = symlink(text, name);
        else noise(text, 60000), failed = close(creat(name, 0600)) || setxattr(name, "user.noise", text, 60000, 0);
    }
    puts("refused");
}
