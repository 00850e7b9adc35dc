// Has a function with the name of one in counted.c. ENTRY names the function that calls it.
__attribute__((naked)) static void twin(long n) { __asm__("1: addi a0, a0, -1; bnez a0, 1b; ret"); }

void ENTRY(long n) { twin(n); }
