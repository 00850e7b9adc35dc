// The jobs of queue_test.go. Each argument is a step.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
    for (int i = 1; i < argc; i++) {
        long n;
        if (sscanf(argv[i], "sleep %ld", &n) == 1) {
            sleep(n);
        } else if (sscanf(argv[i], "take %ld", &n) == 1) {
            volatile char *memory = malloc(n << 20);
            for (long at = 0; at < n << 20; at += 4096) memory[at] = 1;
        } else if (strcmp(argv[i], "post") == 0) {
            mkdir("/tmp/posted", 0700);
        } else if (strcmp(argv[i], "doze") == 0) {
            while (access("/tmp/posted", F_OK) != 0) sleep(1);
        } else {
            return 2;
        }
    }
    puts("ok");
}
