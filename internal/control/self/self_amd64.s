#include "go_asm.h"
#include "textflag.h"

// Offsets in Linux's siginfo, which begins with the signal's number.
#define info_code 8
#define info_pid 16

// Longer than the runtime's entry points, which is why the linker takes these.
#define PADDING QUAD $0; QUAD $0; QUAD $0; QUAD $0; QUAD $0; QUAD $0; QUAD $0; QUAD $0

// Where the process begins.
TEXT _rt0_amd64_linux(SB), DUPOK|NOSPLIT|NOFRAME, $0
	MOVQ 0(SP), DI
	LEAQ 8(SP), SI
	JMP  enter<>(SB)
	PADDING

// Where Go begins if the host's linker has been used.
TEXT main(SB), DUPOK|NOSPLIT|NOFRAME, $0
	JMP enter<>(SB)
	PADDING

// DI and SI are argc and argv.
TEXT enter<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ DI, R8
	MOVQ SI, R9
	LEAQ ·atEntry(SB), BX

	MOVQ $2, DI
	MOVQ $const_getFD, SI

descriptor:
	MOVQ  $const_sysFcntl, AX
	SYSCALL
	CMPQ  AX, $const_badFD
	SETEQ Inheritance_Closed(BX)(DI*1)
	DECQ  DI
	JGE   descriptor

	MOVQ $const_sysSigprocmask, AX
	XORQ DI, DI
	XORQ SI, SI
	LEAQ Inheritance_Blocked(BX), DX
	MOVQ $const_sigsetSize, R10
	SYSCALL

	MOVQ $const_lastSignal, DI
	LEAQ found<>(SB), DX

signal:
	MOVQ $const_sysSigaction, AX
	SYSCALL
	SHLQ $1, Inheritance_Ignored(BX)
	CMPQ action_handler(DX), $const_ignore
	JNE  2(PC)
	INCQ Inheritance_Ignored(BX)
	MOVQ $0, action_handler(DX)
	DECQ DI
	JNZ  signal

	MOVB $1, ·entered(SB)
	MOVQ R8, DI
	MOVQ R9, SI
	JMP  runtime·rt0_go(SB)

GLOBL found<>(SB), NOPTR, $action__size

// Linux calls this with the signal in DI, the siginfo in SI and the ucontext in DX, and restores all registers afterwards.
TEXT onSignal<>(SB), NOSPLIT|NOFRAME, $0
	MOVL  DI, R8
	MOVQ  DX, R9
	IMUL3Q $route__size, R8, R10
	LEAQ  ·routes(SB), AX
	ADDQ  AX, R10
	CMPL  info_code(SI), $0
	JGT   own
	MOVL  info_pid(SI), AX
	CMPL  AX, ·pid(SB)
	JNE   tell

own:
	MOVQ  route_own(R10), AX
	TESTQ AX, AX
	JNZ   onward

tell:
	MOVQ $const_sysWrite, AX
	MOVL ·sent(SB), DI
	MOVQ $1, DX
	SYSCALL
	MOVQ route_told(R10), AX

onward:
	MOVQ R8, DI
	MOVQ R9, DX
	CMPQ AX, $const_ignore
	JLS  2(PC)
	JMP  AX
	RET

// func handler() uint64
TEXT ·handler(SB), NOSPLIT, $0-8
	LEAQ onSignal<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET
