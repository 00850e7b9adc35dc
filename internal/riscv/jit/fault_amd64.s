#include "go_asm.h"
#include "textflag.h"

// Offsets in Linux's siginfo and ucontext.
#define info_code 8
#define info_addr 16
#define context_rax 144
#define context_rcx 152
#define context_rip 168
#define context_error 192

#define SI_KERNEL 0x80

// The host calls this with the siginfo in SI and the ucontext in DX. Only generated code ever faults in or
// around the window at GS, and it keeps nothing in AX or CX across an access.
TEXT handler<>(SB), NOSPLIT|NOFRAME, $0
	RDGSBASEQ AX
	TESTQ     AX, AX
	JZ        notOurs
	CMPL      info_code(SI), $0
	JLE       notOurs                   // sent by a process
	CMPL      info_code(SI), $SI_KERNEL
	JNE       pageFault

	MOVQ context_rip(DX), CX
	MOVL -1(CX), CX
	SHRL $8, CX
	CMPL CX, $const_boundsTrap
	JNE  notOurs
	LEAQ -2(AX), CX                     // report an address that the window cannot show
	JMP  ours

pageFault:
	MOVQ info_addr(SI), CX
	MOVQ $const_windowGuard, R8
	ADDQ CX, R8
	SUBQ AX, R8
	MOVQ $const_windowSpanAt, R9
	SUBQ R9, AX
	CMPQ R8, (AX)
	JAE  notOurs

ours:
	MOVQ context_error(DX), AX
	SHRQ $1, AX                // the bit that says that it was a write
	ANDQ $1, AX
	ANDQ $-2, CX
	ORQ  AX, CX
	MOVQ CX, context_rcx(DX)
	MOVQ context_rip(DX), AX
	MOVQ AX, context_rax(DX)
	MOVQ ·faultRoutine(SB), AX
	MOVQ AX, context_rip(DX)
	RET

notOurs:
	MOVQ ·goHandler(SB), AX
	JMP  AX

// func faultHandler() uintptr
TEXT ·faultHandler(SB), NOSPLIT, $0-8
	LEAQ handler<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET
