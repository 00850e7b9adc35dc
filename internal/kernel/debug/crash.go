package debug

import (
	"fmt"
	"path"
	"strings"
	"unicode"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/riscv"
)

func init() { codec.Register(Crash{}) }

// A Crash tells a client that a process of its job has died of a signal that would leave a core file on Linux.
type Crash struct {
	PID     int32
	Program string
	Signal  abi.Signal
	PC      uint64
	// File is what is mapped at PC, if anything is, and Offset is in that. Function is set if its symbols have one there.
	File, Function string
	Offset, Into   uint64
	// Accessed is the address of a load or store that faulted.
	Accessed *uint64
	// Illegal says that Instruction was refused, by a core that Has these extensions.
	Illegal     bool
	Instruction uint32
	Has         riscv.Extensions
}

var crashNames = map[abi.Signal]string{
	abi.SIGSEGV: "SIGSEGV", abi.SIGBUS: "SIGBUS", abi.SIGILL: "SIGILL", abi.SIGTRAP: "SIGTRAP", abi.SIGFPE: "SIGFPE",
	abi.SIGQUIT: "SIGQUIT", abi.SIGABRT: "SIGABRT", abi.SIGXCPU: "SIGXCPU", abi.SIGXFSZ: "SIGXFSZ", abi.SIGSYS: "SIGSYS",
}

// String is one line. The names in it are a guest's, so nothing that could steer a terminal is let through.
func (c Crash) String() string {
	line := fmt.Sprintf("%s (pid %d) died of %s at %#x", c.Program, c.PID, crashNames[c.Signal], c.PC)
	switch {
	case c.Function != "" && c.File == c.Program:
		line += fmt.Sprintf(", in %s+%#x", c.Function, c.Into)
	case c.Function != "":
		line += fmt.Sprintf(", in %s+%#x of %s", c.Function, c.Into, path.Base(c.File))
	case c.File != "":
		line += fmt.Sprintf(", in %s+%#x", path.Base(c.File), c.Offset)
	}
	if c.Accessed != nil {
		line += fmt.Sprintf(": it cannot access %#x", *c.Accessed)
	} else if c.Illegal {
		line += fmt.Sprintf(": the instruction %#0*x %s", 2*riscv.Length(c.Instruction), c.Instruction, c.whyIllegal())
	}
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, line)
}

func (c Crash) whyIllegal() string {
	op := riscv.Decode(c.Instruction).Op
	lacks := op.Needs() &^ c.Has.Complete()
	if lacks&riscv.ZbbOrZbkb != 0 {
		lacks |= riscv.Zbb
	}
	if lacks&riscv.ZfhOrZvfh != 0 {
		lacks |= riscv.Zfh
	}
	switch {
	case lacks != 0:
		return fmt.Sprintf("needs %s, which no core that it may run on has; see isa in docs/chip-file.md", strings.Join(lacks.Names(), " and "))
	case op == riscv.CUSTOM:
		return "is a custom one: no core that it may run on lists it, or its routine has failed; see docs/cores.md"
	case op.IsVector():
		return "is in v, but is illegal with this vtype, vstart or rounding mode, or needs zvfh, or a core with the vlen that its process has"
	case op != riscv.ILLEGAL:
		return "has a rounding mode or a control register that is not allowed"
	}
	return "is in no extension that Rookery has"
}
