#include "go_asm.h"
#include "textflag.h"

#define SYS_clone 56
#define SYS_exit 60
// CLONE_VM | CLONE_FS | CLONE_FILES, and no signal at its end.
#define SHARING 0x700

// func startDeputy(list **step) int
TEXT ·startDeputy(SB), NOSPLIT|NOFRAME, $0-16
	MOVQ list+0(FP), R12
	MOVQ $SHARING, DI
	XORQ SI, SI
	MOVQ $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ next
	MOVQ AX, ret+8(FP)
	RET

	// The deputy. It must not touch the stack, which is its parent's.
next:
	MOVQ (R12), BX
	TESTQ BX, BX
	JEQ end
	ADDQ $8, R12
	MOVQ (step_args+0)(BX), DI
	MOVQ step_first(BX), AX
	TESTQ AX, AX
	JEQ call
	MOVQ (AX), DI

call:
	MOVQ step_number(BX), AX
	MOVQ (step_args+8)(BX), SI
	MOVQ (step_args+16)(BX), DX
	MOVQ (step_args+24)(BX), R10
	MOVQ (step_args+32)(BX), R8
	SYSCALL
	MOVQ AX, step_result(BX)
	TESTQ AX, AX
	JPL next
	CMPB step_vital(BX), $0
	JEQ next

end:
	XORQ DI, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	JMP end
