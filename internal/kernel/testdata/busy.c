/* 256 processes that never stop. The loop is long and empty, so that its ticks cost the host little. */
#include <unistd.h>

int main(void) {
    for (int n = 1; n < 256 && fork() > 0; n++) {}
    for (;;) asm volatile(".rept 500\n nop\n .endr");
}
