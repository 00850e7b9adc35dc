package riscv

import (
	"errors"
	"fmt"
	"slices"
)

// A chip's designer may define instructions in RISC-V's four custom opcodes, each by a function in riscv64 code. That runs on a
// core of its own, in a space that has only its constants and an empty stack.
//
// Invariant: the result follows from the operands alone. So nothing of a routine is saved, and no thread is ever inside one.

// A Custom is an instruction of the R type that a chip defines.
type Custom struct {
	// Match is its word, with the fields of the registers cleared.
	Match uint32
	// ReadsRd makes the old value of rd a third operand.
	ReadsRd bool
	Routine
}

// A Routine is a function that takes rs1, rs2 and rd by the C convention, and returns the new rd.
type Routine struct {
	// Image is whole pages from Base on. They can be read and executed.
	Image                      []byte
	Base, Entry, GlobalPointer uint64
}

const (
	// MaxCustoms is how many a chip may define, and MaxRoutineSteps how many instructions one may take.
	MaxCustoms, MaxRoutineSteps = 16, 100_000
	// CustomMask has the bits of a word that tell them apart.
	CustomMask = 0xfe00707f
	// A routine's stack is the page below routineEnd, which is also where it returns to.
	routineEnd = 1 << 46
)

// CustomOpcodes are custom-0 to custom-3.
var CustomOpcodes = [...]uint32{0x0b, 0x2b, 0x5b, 0x7b}

// CustomExtension is the one that a core needs for the Custom with an index.
func CustomExtension(index int) Extensions { return firstCustom << index }

// Define gives a core those of its chip. It can run the ones that its extensions have.
func (c *Core) Define(customs []Custom) { c.customs = customs }

// executeCustom always traps, so that the kernel can charge for the routine.
func (c *Core) executeCustom(r *Registers, in Inst) Trap {
	index := slices.IndexFunc(c.customs, func(custom Custom) bool { return custom.Match == uint32(in.Imm) })
	if index < 0 {
		return Trap{Cause: Illegal}
	} else if needs := CustomExtension(index); c.extensions&needs == 0 {
		return MissingTrap(needs)
	}
	if c.routines[index] == nil {
		c.routines[index] = newRoutineSpace(&c.customs[index].Routine)
	}
	operands := [3]uint64{r.X[in.Rs1], r.X[in.Rs2]}
	if c.customs[index].ReadsRd {
		operands[2] = r.X[in.Rd]
	}
	result, steps, err := c.routines[index].call(operands)
	if err != nil {
		return Trap{Cause: Illegal, Addr: steps}
	}
	r.X[in.Rd] = result
	return Trap{Cause: Called, Addr: steps}
}

func (c *Core) closeRoutines() {
	for i, s := range c.routines {
		if c.routines[i] = nil; s != nil {
			s.view.core.Close()
		}
	}
}

// Try says why the routine fails for some operands, if it does.
func (r *Routine) Try(operands [3]uint64) error {
	s := newRoutineSpace(r)
	defer s.view.core.Close()
	_, _, err := s.call(operands)
	return err
}

// A routineSpace is the Memory of a Routine.
type routineSpace struct {
	*Routine
	view  *View
	stack *[PageSize]byte
}

func newRoutineSpace(r *Routine) *routineSpace {
	const scalar = V - 1
	s := &routineSpace{Routine: r, stack: new([PageSize]byte)}
	s.view = NewCore(scalar, nil).NewView(s)
	return s
}

func (s *routineSpace) Resolve(addr uint64, access Access) (Page, bool) {
	if addr>>PageShift == (routineEnd-1)>>PageShift {
		return Page{Bytes: s.stack}, access != Execute
	} else if at := addr&^pageMask - s.Base; at < uint64(len(s.Image)) && access != Write {
		return Page{Bytes: (*[PageSize]byte)(s.Image[at:])}, true
	}
	return Page{}, false
}

func (*routineSpace) OnlyLoads(uint64) bool { return true }

func (s *routineSpace) call(operands [3]uint64) (result, steps uint64, _ error) {
	const globalPointer, firstArgument = 3, 10
	r := Registers{PC: s.Entry}
	r.X[RA], r.X[SP], r.X[globalPointer] = routineEnd, routineEnd, s.GlobalPointer
	copy(r.X[firstArgument:], operands[:])
	clear(s.stack[:])
	trap := Trap{Cause: Pause}
	for trap.Cause == Pause && steps < MaxRoutineSteps { // a hint, and there is nobody to wait for
		var more uint64
		more, trap = s.view.core.Run(s.view, &r, MaxRoutineSteps-steps)
		steps += more
	}
	switch {
	case r.PC == routineEnd:
		return r.X[firstArgument], steps, nil
	case trap.Cause == Budget || trap.Cause == Pause:
		return 0, steps, fmt.Errorf("does not return within %d instructions", MaxRoutineSteps)
	case trap.Cause == Fault || trap.Cause == Misaligned:
		return 0, steps, fmt.Errorf("cannot access %#x at %#x: it can only read its own file, and write %d bytes of stack", trap.Addr, r.PC, PageSize)
	}
	return 0, steps, errors.New("has a system call, a counter, or a vector, custom or illegal instruction")
}
