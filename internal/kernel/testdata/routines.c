// The examples, and routines that misbehave.
#include "../../../guest/examples/routines.c"

// It would tell of earlier calls, which an heir has not made, if the stack kept anything.
uint64_t leftover(uint64_t rs1) {
    uint64_t found;
    __asm__ volatile("ld %0, -64(sp); sd %1, -64(sp)" : "=&r"(found) : "r"(rs1) : "memory");
    return found;
}

uint64_t count_down(volatile uint64_t rs1) {
    while (rs1 > 0) rs1--;
    return 7;
}

uint64_t peek(const uint64_t *rs1) { return rs1 ? *rs1 : 0; }

uint64_t keep(uint64_t rs1) {
    static uint64_t sum;
    return sum += rs1 + 1;
}

void endless(void) { for (;;) {} }

void calls(void) { __asm__ volatile("ecall"); }
