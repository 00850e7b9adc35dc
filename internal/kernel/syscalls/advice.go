package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// The calls that say or ask how memory is kept, and leave the mappings where they are.

func init() {
	codec.Register(setNewMarks(0))
	declare(
		Syscall{Name: "madvise", Run: sysMadvise, Gap: "hints are ignored, but for MADV_NOHUGEPAGE"},
		Syscall{Name: "msync", Run: sysMsync},
		Syscall{Name: "mincore", Run: sysMincore},
		Syscall{Name: "mlock", Run: lockRange(marking(vm.Locked, vm.OnFault))},
		Syscall{Name: "mlock2", Run: sysMlock2},
		Syscall{Name: "munlock", Run: lockRange(marking(0, vm.Locked|vm.OnFault))},
		Syscall{Name: "mlockall", Run: sysMlockall},
		Syscall{Name: "munlockall", Run: func(c *Call) (uint64, error) { return markAll(c, 0, vm.Locked|vm.OnFault, 0) }},
	)
}

func marking(set, clear vm.Marks) vm.Change {
	return vm.Change{Action: vm.Mark, Mapping: vm.Mapping{Marks: set}, Terms: vm.Terms{Clear: clear}}
}

func sysMadvise(c *Call) (uint64, error) {
	if c.Args[1] != 0 && c.Args[0]+vm.RoundUp(c.Args[1]) <= c.Args[0] { // it wraps round
		return 0, abi.EINVAL
	}
	change := vm.Change{Action: vm.Probe}
	switch c.Int(2) {
	case abi.MADV_REMOVE:
		return removePages(c)
	case abi.MADV_POPULATE_READ:
		return populate(c, riscv.Read)
	case abi.MADV_POPULATE_WRITE:
		return populate(c, riscv.Write)
	case abi.MADV_DONTNEED:
		change.Action, change.Terms.IfLocked = vm.Discard, abi.EINVAL
	case abi.MADV_DONTNEED_LOCKED:
		change.Action = vm.Discard
	case abi.MADV_FREE:
		change.Terms = vm.Terms{IfLocked: abi.EINVAL, Anonymous: true}
	case abi.MADV_COLD, abi.MADV_PAGEOUT:
		change.Terms.IfLocked = abi.EINVAL
	case abi.MADV_DONTFORK:
		change = marking(vm.DontFork, 0)
	case abi.MADV_DOFORK:
		change = marking(0, vm.DontFork)
	case abi.MADV_WIPEONFORK:
		change = marking(vm.WipeOnFork, 0)
		change.Terms.Anonymous = true
	case abi.MADV_KEEPONFORK:
		change = marking(0, vm.WipeOnFork)
	case abi.MADV_NOHUGEPAGE:
		change = marking(vm.Sparse, 0)
	case abi.MADV_HUGEPAGE:
		change = marking(0, vm.Sparse)
	case abi.MADV_DONTDUMP:
		change = marking(vm.DontDump, 0)
	case abi.MADV_DODUMP:
		change = marking(0, vm.DontDump)
	case abi.MADV_NORMAL, abi.MADV_RANDOM, abi.MADV_SEQUENTIAL, abi.MADV_WILLNEED:
	default:
		return 0, abi.EINVAL
	}
	change.Terms.PastHoles = true
	return changeRange(c, change, abi.ENOMEM)
}

// sysMsync has nothing to write: a file and its mappings are the same pages.
func sysMsync(c *Call) (uint64, error) {
	flags, change := c.Int(2), vm.Change{Action: vm.Sync}
	if flags&^(abi.MS_ASYNC|abi.MS_INVALIDATE|abi.MS_SYNC) != 0 || flags&abi.MS_ASYNC != 0 && flags&abi.MS_SYNC != 0 {
		return 0, abi.EINVAL
	}
	if flags&abi.MS_INVALIDATE != 0 {
		change.Terms.IfLocked = abi.EBUSY
	}
	s := rangeOf(c)
	if s.sync == nil {
		if _, err := changeRange(c, change, abi.ENOMEM); err != nil || flags&abi.MS_SYNC == 0 {
			return 0, err
		}
		s.sync = new(folderSync)
	}
	return 0, syncFolders(c, s.sync)
}

// mostMincore bounds the answer, at 64 GiB of pages.
const mostMincore = 16 << 20

type mincoreState struct {
	probe    vm.Change
	resident []byte
}

var mincoreOf = stateOf[mincoreState]()

func sysMincore(c *Call) (uint64, error) {
	s, start := mincoreOf(c), c.Args[0]
	end, fits := pages(start, c.Args[1])
	if start%vm.PageSize != 0 {
		return 0, abi.EINVAL
	} else if !fits {
		return 0, abi.ENOMEM
	}
	s.probe.Action, s.probe.Start, s.probe.End = vm.Probe, start, end
	if _, err := s.probe.Step(c.Task, c.Mem.Space); err != nil {
		return 0, err
	}
	count := int((end - start) / vm.PageSize)
	if count > mostMincore {
		return 0, abi.EAGAIN
	}
	for ; len(s.resident) < count; c.Ask = (node.Ask{}) {
		more, err := c.Mem.Space.Residency(c.Task, &c.Ask, start+uint64(len(s.resident))*vm.PageSize, end)
		if err != nil {
			return 0, err
		}
		s.resident = append(s.resident, more...)
	}
	c.Mem.Write(c.Args[2], s.resident)
	return 0, nil
}

// lockRange is a handler for a range that may start anywhere in a page.
func lockRange(change vm.Change) handler {
	return func(c *Call) (uint64, error) {
		s := rangeOf(c)
		if s.populating == nil {
			c.Args[0], c.Args[1] = vm.RoundDown(c.Args[0]), c.Args[1]+c.Args[0]%vm.PageSize
			if _, err := changeRange(c, change, abi.ENOMEM); err != nil || change.Marks != vm.Locked {
				return 0, err
			}
			s.populating = &populating{next: c.Args[0], end: c.Args[0] + vm.RoundUp(c.Args[1])}
		}
		err := s.populating.step(c)
		if err == abi.EINVAL || err == abi.EFAULT {
			err = abi.ENOMEM
		}
		return 0, err
	}
}

func sysMlock2(c *Call) (uint64, error) {
	const onFault = 1
	if c.Int(2)&^onFault != 0 {
		return 0, abi.EINVAL
	}
	if c.Int(2) == onFault {
		return lockRange(marking(vm.Locked|vm.OnFault, 0))(c)
	}
	return lockRange(marking(vm.Locked, vm.OnFault))(c)
}

func sysMlockall(c *Call) (uint64, error) {
	const when = abi.MCL_CURRENT | abi.MCL_FUTURE
	flags := c.Int(0)
	if flags&when == 0 || flags&^(when|abi.MCL_ONFAULT) != 0 {
		return 0, abi.EINVAL
	}
	locked := vm.Locked | vm.OnFault*vm.Marks(truth(flags&abi.MCL_ONFAULT != 0))
	lockedIf := func(flag int) vm.Marks { return vm.Marks(truth(flags&flag != 0)) * locked }
	return markAll(c, lockedIf(abi.MCL_CURRENT), vm.OnFault&^locked*vm.Marks(truth(flags&abi.MCL_CURRENT != 0)), lockedIf(abi.MCL_FUTURE))
}

type markAllState struct {
	limits memoryLimits
	round  node.Round
	// Once all is marked, the mappings are listed, and those that are left are given memory.
	marked, listed bool
	left           []populating
}

var markingAll = stateOf[markAllState]()

// markAll changes the marks of the mappings that there are, and chooses those of the ones to come.
func markAll(c *Call, set, clear, future vm.Marks) (uint64, error) {
	if err := c.needHome(); err != nil {
		return 0, err
	}
	s := markingAll(c)
	if s.marked {
		return 0, s.populate(c)
	}
	var err error
	if set|future != 0 {
		err = s.limits.admitLocking(c, 0, vm.Top*truth(set != 0), true)
	}
	if err == nil {
		_, err = c.Edit(&c.Ask, setNewMarks(future))
	}
	if err == nil {
		err = c.Mem.Space.MarkAll(c.Task, &s.round, set, clear)
	}
	if err = s.limits.end(c, err); err != nil || set != vm.Locked {
		return 0, err
	}
	s.marked, s.round = true, node.Round{}
	return 0, s.populate(c)
}

// populate passes over a mapping that cannot be touched, as Linux does.
func (s *markAllState) populate(c *Call) error {
	if !s.listed {
		mappings, err := c.Mem.Space.List(c.Task, &s.round)
		if err != nil {
			return err
		}
		for _, m := range mappings {
			s.left = append(s.left, populating{next: m.ShownStart, end: m.End})
		}
		s.listed = true
	}
	for ; len(s.left) > 0; s.left = s.left[1:] {
		if err := s.left[0].step(c); err == node.ErrWait || err == abi.ERESTARTNOINTR {
			return err
		}
	}
	return nil
}

type setNewMarks vm.Marks

func (marks setNewMarks) Apply(a *proc.Attributes) (uint64, error) {
	a.NewMarks = vm.Marks(marks)
	return 0, nil
}
