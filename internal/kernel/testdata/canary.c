/* Prints what a program is given for its stack protector. */
#include <stdio.h>
#include <sys/auxv.h>

int main(void) { printf("%lx\n", *(unsigned long *)getauxval(AT_RANDOM)); }
