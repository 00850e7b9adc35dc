// Work whose instructions can be counted by arithmetic. The measured functions are in assembly, so no compiler changes them.
// It is linked with counted_twin.c, and with that again as a shared library.
#include "../../guest/base.h"

#define FUNCTION(name, body) ".text; .type " #name ", @function; " #name ": " body "; .size " #name ", . - " #name "\n"
#define LOOP "1: addi a0, a0, -1; bnez a0, 1b; ret"

// Each loop takes 2n + 1 instructions.
__asm__(FUNCTION(tiny, "ret")
        FUNCTION(falls_through, "nop; nop") FUNCTION(fallen_into, "nop; ret")
        FUNCTION(moves, LOOP) FUNCTION(forked, LOOP) FUNCTION(execed, LOOP) FUNCTION(threaded, LOOP) FUNCTION(twin, LOOP)
        FUNCTION(faults, "li t0, 4096; 1: sd a1, 0(a0); add a0, a0, t0; addi a1, a1, -1; bnez a1, 1b; ret")
        FUNCTION(crashes, "nop; nop; nop; sd zero, 0(zero)"));
void tiny(void), falls_through(void), moves(long), forked(long), execed(long), threaded(long), twin(long);
void faults(void *, long), crashes(void), in_program(long), in_library(long);

static void *run_thread(void *cpu) {
    on_cpu((long)cpu);
    threaded(1500000);
    return 0;
}

// Runs a loop of 100,000 rounds from one address ten times. Its first instruction is in turn a square root and an atomic addition.
static void rewrite(void) {
    enum { FSQRT = 0x5a007053, AMOADD = 0x0005b02f, DECREMENT = 0xfff50513, REPEAT = 0xfe051ce3, RETURN = 0x00008067 };
    unsigned *code = mmap(0, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    code[1] = DECREMENT, code[2] = REPEAT, code[3] = RETURN;
    for (long i = 0, word = 0; i < 10; i++) {
        code[0] = i % 2 ? AMOADD : FSQRT;
        __asm__ volatile("fence.i" ::: "memory");
        ((void (*)(long, long *))code)(100000, &word);
    }
}

int main(int argc, char **argv) {
    if (argc > 1) return execed(7), 0;
    find_cpus();
    for (int i = 0; i < 30000; i++) tiny(), falls_through();
    for (int i = 0; i < 8; i++) on_cpu(i % cpus), moves(1000000);
    twin(100), in_program(200), in_library(300);
    faults(mmap(0, 500 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 500);
    rewrite();
    sysconf(_SC_PHYS_PAGES); // the kernel itself runs the instructions that follow this call
    forked(50);
    for (int i = 0; i < 3; i++) {
        if (!fork()) forked(50), execl(argv[0], argv[0], "again", NULL);
    }
    if (!fork()) crashes();
    while (wait(0) > 0) {}
    pthread_t first = start_thread(run_thread, 1), second = start_thread(run_thread, 2);
    join_thread(first), join_thread(second);
}
