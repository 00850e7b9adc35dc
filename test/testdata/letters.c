/* Appends a letter to a file on each kernel, and shows the files. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    for (int kernel = 0, kernels = sysconf(_SC_NPROCESSORS_CONF); kernel < kernels; kernel++) {
        char text[99];
        cpu_set_t one;
        CPU_ZERO(&one);
        CPU_SET(kernel, &one);
        sprintf(text, "/tmp/%d", kernel);
        if (sched_setaffinity(0, sizeof one, &one)) return 1;
        int file = open(text, O_RDWR | O_CREAT | O_APPEND, 0644);
        if (write(file, argv[1], 1) != 1) return 1;
        printf("%.*s ", (int)pread(file, text, sizeof text, 0), text);
    }
}
