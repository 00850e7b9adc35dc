/* Ends a timed wait for each line of stdin, and echoes the line. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    char line[64];
    for (long ticket = 1; fgets(line, sizeof line, stdin); ticket++) {
        syscall(4099, (long)'a', 0L, ticket, 1L);
        fputs(line, stdout);
        fflush(stdout);
    }
}
