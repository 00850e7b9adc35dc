// Waits for a line, and then writes a log and prints a file.
#include <stdio.h>

int main(void) {
    puts("ready"), fflush(stdout), getchar();
    for (int i = 1; i <= 200; i++) {
        FILE *log = fopen("log", "a");
        if (!log || fprintf(log, "%d\n", i) < 0 || fclose(log)) return perror("log"), 1;
    }
    char line[99];
    FILE *f = fopen("sub/f", "r");
    if (!f || !fgets(line, sizeof line, f)) return perror("sub/f"), 1;
    return fputs(line, stdout) < 0;
}
