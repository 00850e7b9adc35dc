#include "textflag.h"

// func enter(trampoline uintptr, state *riscv.State, code uintptr)
//
// It has a frame so that the assembler saves BP. The caller of an assembly function saves all the rest.
TEXT ·enter(SB), NOSPLIT, $8-24
	MOVQ trampoline+0(FP), CX
	MOVQ state+8(FP), DX
	MOVQ code+16(FP), AX
	CALL CX
	RET
