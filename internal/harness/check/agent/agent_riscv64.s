#include "textflag.h"

#define SYS_EXIT_GROUP 94
#define SYS_SCHED_SETAFFINITY 122
#define SYS_CLONE 220
#define EFAULT 14

TEXT ·start(SB), NOSPLIT|NOFRAME, $0
	MOV	$·noGoroutine(SB), g
	CALL	·first(SB)
	RET

TEXT ·call(SB), NOSPLIT|NOFRAME, $0-64
	MOV	number+0(FP), A7
	MOV	a+8(FP), A0
	MOV	b+16(FP), A1
	MOV	c+24(FP), A2
	MOV	d+32(FP), A3
	MOV	e+40(FP), A4
	MOV	f+48(FP), A5
	ECALL
	MOV	A0, ret+56(FP)
	RET

TEXT ·clone(SB), NOSPLIT|NOFRAME, $0-48
	MOV	flags+0(FP), A0
	MOV	stack+8(FP), A1
	MOV	in+16(FP), T0
	MOV	out+24(FP), T1
	MOV	serial+32(FP), T2
	MOV	$SYS_CLONE, A7
	ECALL
	BEQZ	A0, child
	MOV	A0, ret+40(FP)
	RET
child:
	MOV	X2, T3
	MOV	T0, 8(T3)
	MOV	T1, 16(T3)
	MOV	T2, 24(T3)
	CALL	·serve(SB)
	RET

// While T2 holds TOUCHING, a SIGSEGV is an answer and no accident.
#define TOUCHING 0x70c4ed

TEXT ·touch(SB), NOSPLIT|NOFRAME, $0-40
	MOV	op+0(FP), A0
	MOV	address+8(FP), A1
	MOV	operand+16(FP), A2
	MOV	$0, A3
	MOV	$TOUCHING, T2
	SUB	$2, A0 // wire.Store
	BLTZ	A0, load
	BGTZ	A0, add
	MOV	A2, (A1)
	JMP	done
load:
	MOV	(A1), A3
	JMP	done
add:
	AMOADDD	A2, (A1), A3
done:
	MOV	$0, T2
	MOV	A3, value+24(FP)
	MOV	ZERO, errno+32(FP)
	RET

// faulted returns from touch, in its place.
TEXT ·faulted(SB), NOSPLIT|NOFRAME, $0
	MOV	X2, A0
	MOV	$0, T2
	MOV	$EFAULT, A1
	MOV	ZERO, 32(A0)
	MOV	A1, 40(A0)
	RET

// Where a ucontext has them.
#define SAVED_PC 176
#define SAVED_T2 232

TEXT ·onFault(SB), NOSPLIT|NOFRAME, $0
	MOV	SAVED_T2(A2), T0
	MOV	$TOUCHING, T1
	BNE	T0, T1, accident
	MOV	$·faulted(SB), T0
	MOV	T0, SAVED_PC(A2)
	RET
accident:
	MOV	$139, A0
	MOV	$SYS_EXIT_GROUP, A7
	ECALL
	RET

TEXT ·faultHandler(SB), NOSPLIT|NOFRAME, $0-8
	MOV	$·onFault(SB), A0
	MOV	A0, ret+0(FP)
	RET

// Every register that neither the call nor Go's assembler needs, with its offset.
#define EACH(I, F) \
	I(X5, 0); I(X6, 8); I(X7, 16); I(X8, 24); I(X9, 32); I(X13, 40); I(X14, 48); I(X15, 56); \
	I(X16, 64); I(X18, 72); I(X19, 80); I(X20, 88); I(X21, 96); I(X22, 104); I(X23, 112); I(X24, 120); \
	I(X25, 128); I(X26, 136); I(X28, 144); I(X29, 152); I(X30, 160); F(F0, 168); F(F1, 176); F(F2, 184); \
	F(F3, 192); F(F4, 200); F(F5, 208); F(F6, 216); F(F7, 224); F(F8, 232); F(F9, 240); F(F10, 248); \
	F(F11, 256); F(F12, 264); F(F13, 272); F(F14, 280); F(F15, 288); F(F16, 296); F(F17, 304); F(F18, 312); \
	F(F19, 320); F(F20, 328); F(F21, 336); F(F22, 344); F(F23, 352); F(F24, 360); F(F25, 368); F(F26, 376); \
	F(F27, 384); F(F28, 392); F(F29, 400); F(F30, 408); F(F31, 416)
#define GET(r, at) MOV at(A1), r
#define GETF(r, at) MOVD at(A1), r
#define PUT(r, at) MOV r, at(A1)
#define PUTF(r, at) MOVD r, at(A1)

TEXT ·hold(SB), NOSPLIT|NOFRAME, $0-40
	MOV	before+0(FP), A1
	EACH(GET, GETF)
	MOV	spins+16(FP), A0
	MOV	cpus+24(FP), A2
	BEQZ	A2, spin
	MOV	$128, A1
	MOV	$SYS_SCHED_SETAFFINITY, A7
	ECALL
	JMP	done
spin:
	SUB	$1, A0
	BGTZ	A0, spin
done:
	MOV	A0, ret+32(FP)
	MOV	after+8(FP), A1
	EACH(PUT, PUTF)
	RET
