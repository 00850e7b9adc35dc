package jit

import (
	"golang.org/x/sys/cpu"

	"rookery/internal/riscv"
)

// hostIsSupported takes LZCNT and F16C for granted: every processor with BMI2 has them.
func hostIsSupported() bool {
	return cpu.X86.HasAVX2 && cpu.X86.HasFMA && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT && cpu.X86.HasPCLMULQDQ
}

// enter calls the trampoline.
//
// Generated code runs on a stack that Go does not know, at addresses that Go does not know. A signal is
// still safe: Go's handler has a stack of its own, finds the goroutine through the thread's storage and
// not a register, and preempts only at addresses that it knows. The collector waits for the return,
// which riscv.MaxSlice bounds.
//
//go:noescape
func enter(trampoline uintptr, state *riscv.State, code uintptr)
