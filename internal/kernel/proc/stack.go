package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// The first thread's stack is mapped to RLIMIT_STACK from the start, so that it takes no trap to grow, and a new limit
// moves its lower end. Under RLIMIT_AS each page has to be asked for, and processes that share a stack each have a limit of
// their own. Then it becomes a mapping that grows down, as it always is on Linux.

func init() { codec.Register(AllowGrowth{}) }

// AllowGrowth is the Edit that makes it worth asking, at a fault, whether a mapping can grow.
type AllowGrowth struct{}

// Apply implements Edit.
func (AllowGrowth) Apply(a *Attributes) (uint64, error) {
	a.MayGrow = true
	return 0, nil
}

// allowSharersGrowth comes before a limit shortens the stack. The others that have it, as after vfork, must be able to
// grow it again under their own limits. It returns ErrWait until all can, including any that they have made meanwhile.
func (p *Process) allowSharersGrowth(t *node.Task, round *node.Round) error {
	for round.Wait() == nil {
		*round = node.Round{}
		if p.Space.Sole() {
			return nil
		}
		for _, other := range p.table.Processes() {
			if other != p && other.Space == p.Space && !other.groupState.Dying && !other.attributes.MayGrow {
				round.Ask(t, t.Node.ID, &change{PID: other.PID, Edit: AllowGrowth{}})
			}
		}
		if round.Len() == 0 {
			return nil
		}
	}
	return node.ErrWait
}

// A stackChange fits the stack to a limit that has just been set, at the process's home.
type stackChange struct {
	space *vm.Space
	// size is how much is to be mapped, or 0 if the stack is to grow from what it has used.
	size uint64

	measure      node.Ask
	change, mark *vm.Change
}

func boundsStack(resource int, limit uint64) bool {
	return resource == abi.RLIMIT_STACK || resource == abi.RLIMIT_AS && limit != abi.RLIM_INFINITY
}

// planStack returns nil if a new limit leaves the stack as it is. It is a part of the edit that sets the limit.
func (p *Process) planStack(a *Attributes, resource int) *stackChange {
	s, limit := &stackChange{space: p.Space}, a.Limits[resource].Cur
	switch {
	case a.StackGrows || p.groupState.Dying || !boundsStack(resource, limit):
		return nil
	case resource == abi.RLIMIT_STACK && p.Space.Sole():
		s.size = max(StackSize(limit), vm.PageSize)
	default:
		a.MayGrow, a.StackGrows = true, true
	}
	s.space.Retain()
	return s
}

// step returns nil or ErrWait. A stack that the program has rearranged is left as it is.
func (s *stackChange) step(t *node.Task) error {
	if s.change == nil {
		used, err := s.space.Measure(t, &s.measure, 0, 0)
		if err != nil {
			return err
		}
		s.plan(used.All)
	}
	for ; s.change != nil; s.change, s.mark = s.mark, nil {
		if s.change.Start < s.change.End {
			if _, err := s.change.Step(t, s.space); err == node.ErrWait {
				return err
			}
		}
	}
	s.space.Release()
	return nil
}

func (s *stackChange) plan(used vm.Totals) {
	bottom, wanted := vm.StackTop-used.StackMapped, vm.StackTop-max(s.size, used.Stack)
	s.change = &vm.Change{Action: vm.Fill, Mapping: vm.Mapping{Start: wanted, End: bottom, Prot: riscv.Read | riscv.Write}}
	if wanted > bottom {
		s.change = &vm.Change{Action: vm.Unmap, Mapping: vm.Mapping{Start: bottom, End: wanted}}
	}
	if s.size == 0 && wanted > bottom {
		s.change.Action = vm.Shorten
	} else if s.size == 0 {
		s.mark = &vm.Change{Action: vm.Mark, Mapping: vm.Mapping{Start: wanted, End: vm.StackTop, Marks: vm.GrowsDown}}
	}
}
