# Each thread makes whatever system calls the test puts in its registers: see story_test.go.
# It has no stack and no data, so it sends no messages of its own.
	.text
	.globl _start
_start:
	lla s8, nap
	lla s9, masks
1:	li a7, 4099 # stamp, with the last result in a0
	ecall
	mv a0, s2
	mv a1, s3
	mv a2, s4
	mv a3, s5
	li a4, 0
	li a5, 0
	mv a7, s6
	ecall
	j 1b

	.balign 8
nap:	.quad 0, 1000000
masks:	.quad 1, 2, 4, 8
