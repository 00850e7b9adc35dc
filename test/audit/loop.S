# Runs exactly 200,000,004 instructions.
	.globl _start
_start:	li t0, 100000000 # two instructions
1:	addi t0, t0, -1
	bnez t0, 1b
	li a7, 93 # exit, with the 0 that a0 begins with
	ecall
