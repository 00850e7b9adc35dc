// The one test of a project that each harness of docs/testing.md can run. It leaves a mark where its source is.
// RUN: riscv64-linux-gnu-gcc %s -o %t && %run %t
#include <stdio.h>
#include <sys/utsname.h>

int main(void) {
    struct utsname names;
    FILE *mark = fopen(__FILE__ ".ran", "w");
    return !mark || uname(&names) || fputs(names.machine, mark) < 0;
}
