//go:build !amd64

package jit

import "rookery/internal/riscv"

func catchFaults() bool     { return false }
func hostIsSupported() bool { return false }

func enter(uintptr, *riscv.State, uintptr) { panic("jit: the host is not x86-64") }
