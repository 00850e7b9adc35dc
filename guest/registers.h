/* A system call made with a known value in every register, for showing that a migration keeps them. */
#ifndef REGISTERS_H
#define REGISTERS_H

#include "base.h"

struct registers { uint64_t x[32], f[32], fcsr; };

/* Loads every register from r but sp, gp and tp, executes ecall, and stores them all back.
 * The callee-saved ones, r itself and the caller's fcsr wait on the stack. */
void call_with_registers(struct registers *r);
asm(".text\n"
    "call_with_registers:\n"
    "  addi sp, sp, -560\n"
    "  .irp n, 1,8,9,18,19,20,21,22,23,24,25,26,27\n sd x\\n, \\n*8(sp)\n fsd f\\n, 256+\\n*8(sp)\n .endr\n"
    "  sd a0, 512(sp)\n  ld t0, 512(a0)\n  fscsr t0, t0\n  sd t0, 520(sp)\n  mv x31, a0\n"
    "  .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31\n fld f\\n, 256+\\n*8(x31)\n .endr\n"
    "  .irp n, 1,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31\n ld x\\n, \\n*8(x31)\n .endr\n"
    "  ecall\n"
    "  sd x31, 528(sp)\n  ld x31, 512(sp)\n"
    "  .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31\n fsd f\\n, 256+\\n*8(x31)\n .endr\n"
    "  .irp n, 1,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30\n sd x\\n, \\n*8(x31)\n .endr\n"
    "  ld t0, 528(sp)\n  sd t0, 248(x31)\n  ld t0, 520(sp)\n  fscsr t0, t0\n  sd t0, 512(x31)\n"
    "  .irp n, 1,8,9,18,19,20,21,22,23,24,25,26,27\n ld x\\n, \\n*8(sp)\n fld f\\n, 256+\\n*8(sp)\n .endr\n"
    "  addi sp, sp, 560\n  ret\n");

/* Moves the calling thread to a CPU with its registers filled from a seed, and gives whether the
 * call succeeded and all came through. The return itself depends on sp, and errno on gp and tp. */
static inline int hop_keeps_registers(int cpu, uint64_t seed) {
    uint64_t mask[16] = {0};
    struct registers before, after;
    mask[cpu / 64] = 1UL << cpu % 64;
    for (int n = 0; n < 32; n++) {
        before.x[n] = seed = seed * 6364136223846793005UL + 1442695040888963407UL;
        before.f[n] = ~seed * 31;
    }
    before.fcsr = (seed >> 40) % 5 << 5 | (seed >> 50 & 31);
    before.x[10] = 0; /* this thread, and on return, success */
    before.x[11] = sizeof mask;
    before.x[12] = (uint64_t)mask;
    before.x[17] = SYS_sched_setaffinity;
    after = before;
    call_with_registers(&after);
    return !memcmp(&before, &after, sizeof before);
}

#endif
