// Package seccomp checks and runs the filters that a thread has put on its system calls.
package seccomp

import (
	"math"
	"slices"

	"golang.org/x/net/bpf"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// Linux's limits on the instructions of one filter, and of all that a thread has, where each filter counts for some more.
const (
	MostInstructions     = 4096
	mostInAll, perFilter = 32768, 4
)

// dataSize is that of struct seccomp_data.
const dataSize = 64

// Filters are a thread's, the oldest first, or nil if it has none. They are never changed in place.
type Filters struct {
	// Strict allows only the calls of SECCOMP_MODE_STRICT.
	Strict bool
	list   []*filter
}

type filter struct {
	name    node.Name
	program []bpf.RawInstruction
	machine machine `codec:"-"`
}

// Mode is as PR_GET_SECCOMP gives it, and is followed by the number of filters.
func (f *Filters) Mode() (mode, count int) {
	switch {
	case f == nil:
		return 0, 0
	case f.Strict:
		return abi.SECCOMP_MODE_STRICT, 0
	}
	return abi.SECCOMP_MODE_FILTER, len(f.list)
}

// With returns f with one more filter.
func (f *Filters) With(n *node.Node, program []bpf.RawInstruction) (*Filters, error) {
	machine, err := compile(program)
	if err != nil {
		return nil, abi.EINVAL
	}
	next := &Filters{list: []*filter{{n.NewName(), program, machine}}}
	if f != nil {
		next.list = slices.Concat(f.list, next.list)
	}
	if next.Length() > mostInAll {
		return nil, abi.ENOMEM
	}
	return next, nil
}

// Length bounds the instructions that Judge runs.
func (f *Filters) Length() (length int) {
	for _, each := range f.list {
		length += len(each.program) + perFilter
	}
	return length
}

// Weight is about how many bytes they take, with their compiled form.
func (f *Filters) Weight() uint64 {
	const perInstruction = 32
	if f == nil {
		return 0
	}
	return uint64(f.Length()) * perInstruction
}

// Extends reports whether f has all that older has.
func (f *Filters) Extends(older *Filters) bool {
	if older == nil {
		return true
	}
	last := len(older.list) - 1
	return !older.Strict && f != nil && last < len(f.list) && f.list[last].name == older.list[last].name
}

// compile admits only the instructions that Linux admits in a filter.
func compile(raw []bpf.RawInstruction) (machine, error) {
	const jump, loadWord, loadLength, negate = 0x05, 0x20, 0x80, 0x84
	program := make([]bpf.Instruction, len(raw))
	for i := range raw {
		program[i] = raw[i].Disassemble()
		valid, op := true, raw[i].Op // the library overlooks some of its bits
		switch in := program[i].(type) {
		case bpf.LoadAbsolute:
			valid = op == loadWord && in.Off%4 == 0 && in.Off < dataSize
		case bpf.LoadExtension:
			valid, program[i] = op&^1 == loadLength, bpf.LoadConstant{Dst: bpf.Register(op & 1), Val: dataSize}
		case bpf.NegateA:
			valid, program[i] = op == negate, bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: math.MaxUint32}
		case bpf.Jump:
			valid = op == jump
		case bpf.ALUOpConstant:
			valid = isOperation(in.Op) && (in.Val < 32 || in.Op != bpf.ALUOpShiftLeft && in.Op != bpf.ALUOpShiftRight)
		case bpf.ALUOpX:
			valid = isOperation(in.Op)
		case bpf.RawInstruction, bpf.LoadIndirect, bpf.LoadMemShift:
			valid = false
		}
		if !valid || op > math.MaxUint8 {
			return nil, abi.EINVAL
		}
	}
	if !storesBeforeLoading(raw, program) {
		return nil, abi.EINVAL
	}
	_, err := bpf.NewVM(program)
	return program, err
}

// storesBeforeLoading reports whether each word of scratch memory that is loaded has been stored on every way there.
func storesBeforeLoading(raw []bpf.RawInstruction, program []bpf.Instruction) bool {
	unset := make([]uint16, len(program)+1) // on some way to each instruction
	unset[0] = math.MaxUint16
	lead := func(from int, skip uint32, words uint16) {
		if to := from + 1 + int(skip); to < len(unset) {
			unset[to] |= words
		}
	}
	for i := range program {
		words := unset[i]
		switch in := program[i].(type) {
		case bpf.StoreScratch:
			lead(i, 0, words&^(1<<in.N))
		case bpf.LoadScratch:
			if lead(i, 0, words); words&(1<<in.N) != 0 {
				return false
			}
		case bpf.Jump:
			lead(i, in.Skip, words)
		case bpf.JumpIf, bpf.JumpIfX:
			lead(i, uint32(raw[i].Jt), words)
			lead(i, uint32(raw[i].Jf), words)
		default:
			lead(i, 0, words)
		}
	}
	return true
}

// Judge returns the gravest action that any filter asks for, with its data.
func (f *Filters) Judge(number, pc uint64, args [6]uint64) (action uint32, data uint16) {
	var input [dataSize / 4]uint32
	for i, field := range append([]uint64{number&math.MaxUint32 | abi.AUDIT_ARCH_RISCV64<<32, pc}, args[:]...) {
		input[2*i], input[2*i+1] = uint32(field), uint32(field>>32)
	}
	action = abi.SECCOMP_RET_ALLOW
	for _, each := range slices.Backward(f.list) {
		if each.machine == nil {
			each.machine, _ = compile(each.program) // it has passed before
		}
		verdict := each.machine.run(&input)
		if asked := verdict &^ math.MaxUint16; int32(asked) < int32(action) {
			action, data = asked, uint16(verdict)
		}
	}
	return action, data
}
