// See self_amd64.s.

#include "go_asm.h"
#include "textflag.h"

#define info_code 8
#define info_pid 16

#define PADDING DWORD $0; DWORD $0; DWORD $0; DWORD $0; DWORD $0; DWORD $0; DWORD $0; DWORD $0

TEXT _rt0_arm64_linux(SB), DUPOK|NOSPLIT|NOFRAME, $0
	MOVD 0(RSP), R0
	ADD  $8, RSP, R1
	JMP  enter<>(SB)
	PADDING

TEXT main(SB), DUPOK|NOSPLIT|NOFRAME, $0
	JMP enter<>(SB)
	PADDING

TEXT enter<>(SB), NOSPLIT|NOFRAME, $0
	MOVD R0, R9
	MOVD R1, R10
	MOVD $·atEntry(SB), R11

	MOVD $2, R12
	MOVD $const_getFD, R1
	ADD  $Inheritance_Closed, R11, R13
	MOVD $const_sysFcntl, R8

descriptor:
	MOVD R12, R0
	SVC
	CMP  $const_badFD, R0
	CSET EQ, R0
	MOVB R0, (R13)(R12)
	SUBS $1, R12
	BGE  descriptor

	MOVD $const_sysSigprocmask, R8
	MOVD ZR, R0
	MOVD ZR, R1
	ADD  $Inheritance_Blocked, R11, R2
	MOVD $const_sigsetSize, R3
	SVC

	MOVD $const_lastSignal, R12
	MOVD $found<>(SB), R2
	MOVD $const_sysSigaction, R8
	MOVD ZR, R13

signal:
	MOVD R12, R0
	SVC
	MOVD action_handler(R2), R0
	CMP  $const_ignore, R0
	CSET EQ, R0
	ORR  R13<<1, R0, R13
	MOVD ZR, action_handler(R2)
	SUBS $1, R12
	BNE  signal
	MOVD R13, Inheritance_Ignored(R11)

	MOVD $1, R0
	MOVB R0, ·entered(SB)
	MOVD R9, R0
	MOVD R10, R1
	JMP  runtime·rt0_go(SB)

GLOBL found<>(SB), NOPTR, $action__size

TEXT onSignal<>(SB), NOSPLIT|NOFRAME, $0
	MOVWU R0, R9
	MOVD  R2, R10
	MOVD  $·routes(SB), R11
	MOVD  $route__size, R0
	MADD  R0, R11, R9, R11
	MOVW  info_code(R1), R0
	CMP   $0, R0
	BGT   own
	MOVW  info_pid(R1), R0
	MOVW  ·pid(SB), R2
	CMP   R0, R2
	BNE   tell

own:
	MOVD route_own(R11), R12
	CBNZ R12, onward

tell:
	MOVD $const_sysWrite, R8
	MOVW ·sent(SB), R0
	MOVD $1, R2
	SVC
	MOVD route_told(R11), R12

onward:
	MOVD R9, R0
	MOVD R10, R2
	CMP  $const_ignore, R12
	BLS  2(PC)
	JMP  (R12)
	RET

// func handler() uint64
TEXT ·handler(SB), NOSPLIT, $0-8
	MOVD $onSignal<>(SB), R0
	MOVD R0, ret+0(FP)
	RET
