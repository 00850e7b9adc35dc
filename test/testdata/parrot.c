// Copies its input to its output.
#include <unistd.h>

int main(void) {
    for (char c; read(0, &c, 1) == 1;)
        if (write(1, &c, 1) != 1) return 1;
}
