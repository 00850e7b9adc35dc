// Prints the files that it is given, for images that have no programs.
#include <stdio.h>

int main(int argc, char **argv) {
    for (int i = 1; i < argc; i++) {
        FILE *f = fopen(argv[i], "r");
        if (!f) return perror(argv[i]), 1;
        for (int c; (c = getc(f)) != EOF;) putchar(c);
    }
}
