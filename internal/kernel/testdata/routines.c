// The examples, and routines that misbehave.
#include "../../../guest/examples/routines.c"

// It would tell of earlier calls, which an heir has not made, if the stack kept anything.
uint64_t leftover(uint64_t rs1) {
    uint64_t found;
    __asm__ volatile("ld %0, -64(sp); sd %1, -64(sp)" : "=&r"(found) : "r"(rs1) : "memory");
    return found;
}

#define PAUSE() __asm__ volatile(".insn i 0x0f, 0, x0, x0, 0x010")

uint64_t count_down(volatile uint64_t rs1) {
    for (; rs1 > 0; rs1--)
        if (rs1 % 256 == 0) PAUSE();
    return 7;
}

uint64_t peek(const uint64_t *rs1) { return rs1 ? *rs1 : 0; }

uint64_t keep(uint64_t rs1) {
    static uint64_t sum;
    return sum += rs1 + 1;
}

void endless(void) { for (;;) {} }

void pauses(void) { for (;;) PAUSE(); }

void calls(void) { __asm__ volatile("ecall"); }
