// The jobs of shares_test.go and disperse_test.go.
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    if (argc < 2) return 2;
    if (strcmp(argv[1], "bomb") == 0)
        for (;;) fork();
    if (strcmp(argv[1], "calls") == 0)
        for (;;) close(-1);
    if (strcmp(argv[1], "sleepers") == 0) {
        for (int i = 0; i < 9; i++) fork();
        for (;;) usleep(200000);
    }
    for (volatile long i = 0;; i++) {}
}
