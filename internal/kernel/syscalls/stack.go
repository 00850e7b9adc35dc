package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// The first thread's stack is mapped to its limit from the start, so that it takes no trap to grow. Under RLIMIT_AS
// each page of it has to be asked for, and so it becomes a mapping that grows down, as it always is on Linux.

func init() { codec.Register(letStackGrow{}) }

// A stackChange fits the stack to a limit that its process has set for itself.
type stackChange struct {
	planned, trims bool
	edit, measure  node.Ask
	mark, change   vm.Change
}

// prepare goes before the limit is set. The stack is trimmed only by the thread that uses it, and not while another process
// shares it, as after vfork. That is known at the home.
func (s *stackChange) prepare(c *Call, resource int, now uint64) error {
	if resource != abi.RLIMIT_AS || now == abi.RLIM_INFINITY || c.Thread.TID != c.Thread.Process.PID {
		return nil
	}
	err := c.needHome()
	s.trims = err == nil && c.Mem.Space.Sole()
	return err
}

// step returns nil or ErrWait.
func (s *stackChange) step(c *Call, resource int, was, now uint64) error {
	if !s.planned {
		a, err := c.Attributes()
		if err != nil || a.StackGrows {
			return err
		}
		s.planned = true
	}
	switch was, size := proc.StackSize(was), proc.StackSize(now); {
	case resource == abi.RLIMIT_STACK && size > was: // gcc relies on this
		s.change.Action, s.change.Start, s.change.End, s.change.Prot = vm.Fill, vm.StackTop-size, vm.StackTop-was, riscv.Read|riscv.Write
		_, err := s.change.Step(c.Task, c.Mem.Space)
		return onlyWaiting(err)
	case s.trims:
		return s.trim(c)
	}
	return nil
}

// trim unmaps the part that has never been touched.
func (s *stackChange) trim(c *Call) error {
	if _, err := c.Edit(&s.edit, letStackGrow{}); err != nil {
		return err
	}
	used, err := c.Mem.Space.Measure(c.Task, &s.measure, 0, 0)
	if err != nil {
		return err
	}
	if s.mark.End == 0 {
		s.mark, s.change = marking(vm.GrowsDown, 0), vm.Change{Action: vm.Unmap}
		s.mark.Start, s.mark.End = vm.StackTop-used.All.Stack, vm.StackTop
		s.change.Start, s.change.End = vm.StackTop-vm.MaxStack, s.mark.Start
	}
	if s.mark.Start < s.mark.End {
		if _, err := s.mark.Step(c.Task, c.Mem.Space); err != nil { // the program has unmapped a part of it
			return onlyWaiting(err)
		}
		s.mark.Start = s.mark.End
	}
	_, err = s.change.Step(c.Task, c.Mem.Space)
	return onlyWaiting(err)
}

type letStackGrow struct{}

func (letStackGrow) Apply(a *proc.Attributes) (uint64, error) {
	a.MayGrow, a.StackGrows = true, true
	return 0, nil
}
