#include "textflag.h"

// func prefetch(runs []uintptr)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ runs_base+0(FP), SI
	MOVQ runs_len+8(FP), CX
run:
	SUBQ $1, CX
	JLT done
	MOVQ (SI), AX
	ADDQ $8, SI
	MOVL AX, DX
	ANDL $63, DX
line:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	SUBL $1, DX
	JGE line
	JMP run
done:
	RET
