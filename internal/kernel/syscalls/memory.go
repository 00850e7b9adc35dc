package syscalls

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

func init() {
	declare(
		Syscall{Name: "brk", Run: growing((*growth).brk)},
		Syscall{Name: "mmap", Run: sysMmap, Changes: true, Gap: "no huge pages"},
		Syscall{Name: "munmap", Run: sysMunmap, Changes: true},
		Syscall{Name: "mprotect", Run: sysMprotect, Changes: true},
		Syscall{Name: "mremap", Run: growing((*growth).mremap), Changes: true, Gap: "no MREMAP_DONTUNMAP, and no second mapping by an old size of 0"},
		// A store to code takes effect at once, on every kernel.
		Syscall{Name: "riscv_flush_icache", Run: succeed},
	)
}

// succeed is for a call whose effect always holds already.
func succeed(*Call) (uint64, error) { return 0, nil }

// A growth is the state of brk and mremap.
type growth struct {
	limits memoryLimits
	// These find the old break, and the old mapping's marks.
	asking node.Ask
	marks  *vm.Marks
	// result is set while what has been added to a locked mapping is given memory.
	result     uint64
	populating populating
}

var growthOf = stateOf[growth]()

// growing makes a handler of a step that may set the range to populate.
func growing(step func(*growth, *Call) (uint64, error)) handler {
	return func(c *Call) (uint64, error) {
		g := growthOf(c)
		if g.result == 0 {
			result, err := step(g, c)
			if err = g.limits.end(c, err); err != nil || g.populating.next >= g.populating.end {
				return result, err
			}
			g.result = result
		}
		return g.result, onlyWaiting(g.populating.step(c))
	}
}

func (g *growth) brk(c *Call) (uint64, error) {
	limits := &g.limits
	if err := limits.load(c, 0, 0); err != nil {
		return 0, err
	}
	if limits.marks == vm.Locked {
		old, err := c.Mem.Space.Break(c.Task, &g.asking, 0, 0, 0)
		if err != nil {
			return 0, err
		}
		g.populating.next = vm.RoundUp(old)
	}
	end, err := c.Mem.Space.Break(c.Task, &c.Ask, c.Args[0], min(limits.room(true), limits.lockedRoom()), limits.marks)
	if c.Changed = end == c.Args[0]; limits.marks == vm.Locked {
		g.populating.end = vm.RoundUp(end)
	}
	return end, err
}

// pages returns the end of the range of whole pages that starts at addr, or false if it makes no sense.
func pages(addr, size uint64) (uint64, bool) {
	return addr + vm.RoundUp(size), addr <= vm.Top && size <= vm.Top-addr
}

// protection is what a thread means by the third argument of mmap or mprotect.
func protection(t *proc.Thread, prot uint64) riscv.Access {
	if prot&abi.PROT_READ != 0 && t.Personality&abi.READ_IMPLIES_EXEC != 0 {
		prot |= abi.PROT_EXEC
	}
	return riscv.Access(prot&abi.PROT_READ)*riscv.Read | riscv.Access(prot>>1&1)*riscv.Write | riscv.Access(prot>>2&1)*riscv.Execute
}

type mmapState struct {
	change vm.Change
	limits memoryLimits
	warn   node.Ask
	ready  bool
	// mapped is the result, while MAP_POPULATE is at work.
	mapped     uint64
	populating populating
}

var mmapOf = stateOf[mmapState]()

func sysMmap(c *Call) (uint64, error) {
	s := mmapOf(c)
	if s.mapped == 0 {
		addr, err := s.makeMapping(c)
		if locked := s.change.Marks&(vm.Locked|vm.OnFault) == vm.Locked; err != nil || !locked && c.Args[3]&(abi.MAP_POPULATE|abi.MAP_NONBLOCK) != abi.MAP_POPULATE {
			return addr, err
		}
		s.mapped, s.populating = addr, populating{next: addr, end: addr + vm.RoundUp(c.Args[1])}
	}
	return s.mapped, onlyWaiting(s.populating.step(c)) // as on Linux, the mapping stands whatever comes of that
}

func (s *mmapState) makeMapping(c *Call) (uint64, error) {
	if !s.ready {
		if c.Args[3]&abi.MAP_GROWSDOWN != 0 {
			if _, err := c.Edit(&s.warn, proc.AllowGrowth{}); err != nil {
				return 0, err
			}
		}
		if err := planMmap(c, &s.change, &s.limits); err != nil {
			return 0, s.limits.end(c, err)
		}
		s.ready = true
	}
	addr, err := s.change.Step(c.Task, c.Mem.Space)
	if source := s.change.Source; err != node.ErrWait && source != nil && source.Right != nil {
		source.Made(c.Node)
		source.Right.Release(c.Node)
	}
	return addr, s.limits.end(c, err)
}

func planMmap(c *Call, change *vm.Change, limits *memoryLimits) error {
	addr, size, flags, offset := c.Args[0], c.Args[1], c.Args[3], c.Args[5]
	kind, fixed := flags&abi.MAP_TYPE, flags&(abi.MAP_FIXED|abi.MAP_FIXED_NOREPLACE) != 0
	change.Prot, change.Shared, change.Action = protection(c.Thread, c.Args[2]), kind != abi.MAP_PRIVATE, vm.Replace
	if _, fits := pages(addr, size); !fixed {
		if change.Action, addr = vm.Place, vm.RoundDown(addr); !fits {
			addr = 0
		}
	} else if flags&abi.MAP_FIXED_NOREPLACE != 0 {
		change.Action = vm.Fill
	}
	end, fits := pages(addr, size)
	anonymous := flags&abi.MAP_ANONYMOUS != 0
	switch {
	case offset%vm.PageSize != 0 || anonymous && kind == abi.MAP_SHARED_VALIDATE:
		return abi.EINVAL
	case size == 0 || addr%vm.PageSize != 0 || kind == 0 || kind > abi.MAP_SHARED_VALIDATE,
		flags&abi.MAP_GROWSDOWN != 0 && (change.Shared || !anonymous):
		return refuseMmap(c, abi.EINVAL)
	case kind == abi.MAP_SHARED_VALIDATE && flags&^(abi.MAP_VALID|abi.MAP_FIXED_NOREPLACE) != 0:
		return refuseMmap(c, abi.EOPNOTSUPP)
	case !fits || flags&abi.MAP_HUGETLB != 0:
		return abi.ENOMEM
	case fixed && addr < vm.Bottom:
		return abi.EPERM
	case change.Prot&riscv.Write != 0 && flags&abi.MAP_NORESERVE == 0 && (anonymous || !change.Shared) && size > c.Node.MostMapped():
		return abi.ENOMEM
	}
	change.Start, change.End, limits.locks = addr, end, flags&abi.MAP_LOCKED != 0
	if err := limits.admit(c, change); err != nil {
		return err
	}
	if flags&abi.MAP_LOCKED != 0 {
		change.Marks |= vm.Locked
	}
	if flags&abi.MAP_GROWSDOWN != 0 {
		change.Marks |= vm.GrowsDown
	}
	if anonymous && change.Shared {
		if err := fs.AwaitInode(c.Task); err == abi.ENOSPC {
			return abi.ENOMEM
		} else if err != nil {
			return err
		}
	}
	var source vm.Source
	if !anonymous {
		if offset >= 1<<63-vm.Top {
			return abi.EOVERFLOW
		}
		var err error
		if source, err = caps.Map(c.Task, &c.Ask, c.Files(), c.Int(4), change.Prot, change.Shared, flags&abi.MAP_DENYWRITE != 0); err != nil {
			return err
		}
		change.Offset = offset
	}
	if source.Zeros() && change.Shared {
		through, revocable := source.Right.(caps.Cap)
		if !fs.HasRoomForAnonymous(c.Node) {
			if revocable {
				through.Release(c.Node)
			}
			return abi.ENOMEM
		}
		denied := source.Denied
		source, change.Offset = fs.NewAnonymous(c.Node, int64(end-addr)), 0
		if source.Denied = denied; revocable {
			source.Right = caps.Backed{Through: through, Memory: source.Right.(caps.Cap)}
		}
	}
	if !source.Zeros() || source.Right != nil {
		change.Source = new(source)
	}
	return nil
}

// refuseMmap returns the refusal, unless the descriptor is bad, which Linux notices first.
func refuseMmap(c *Call, refusal abi.Errno) error {
	if c.Args[3]&abi.MAP_ANONYMOUS == 0 {
		if _, err := c.usable(c.Int(4)); err != nil {
			return err
		}
	}
	return refusal
}

type rangeState struct {
	change     vm.Change
	limits     memoryLimits
	sync       *folderSync // once msync has done the rest
	populating *populating // once mlock has
}

var rangeOf = stateOf[rangeState]()

// changeRange makes a change to the pages that the first two arguments name. outside is the error if they cannot exist.
func changeRange(c *Call, change vm.Change, outside abi.Errno) (uint64, error) {
	end, fits := pages(c.Args[0], c.Args[1])
	if c.Args[0]%vm.PageSize != 0 {
		return 0, abi.EINVAL
	} else if !fits {
		return 0, outside
	}
	s := rangeOf(c)
	if s.change.End == 0 {
		change.Start, change.End = cmp.Or(change.Start, c.Args[0]), end
		var err error
		if change.Action == vm.Protect && change.Prot&riscv.Write != 0 {
			err = s.limits.admitWriting(c, change.Start, change.End)
		} else if change.Action == vm.Mark && change.Marks&vm.Locked != 0 {
			err = s.limits.admitLocking(c, change.Start, change.End, false)
		}
		if err != nil {
			return 0, s.limits.end(c, err)
		}
		s.change = change
	}
	_, err := s.change.Step(c.Task, c.Mem.Space)
	return 0, s.limits.end(c, err)
}

func sysMunmap(c *Call) (uint64, error) {
	if c.Args[1] == 0 {
		return 0, abi.EINVAL
	}
	return changeRange(c, vm.Change{Action: vm.Unmap}, abi.EINVAL)
}

func sysMprotect(c *Call) (uint64, error) {
	if c.Args[2]&^(abi.PROT_READ|abi.PROT_WRITE|abi.PROT_EXEC|abi.PROT_SEM|abi.PROT_GROWSDOWN) != 0 {
		return 0, abi.EINVAL
	}
	change := vm.Change{Action: vm.Protect, Mapping: vm.Mapping{Prot: protection(c.Thread, c.Args[2])}}
	if c.Args[2]&abi.PROT_GROWSDOWN != 0 && c.Args[1] != 0 && rangeOf(c).change.End == 0 {
		var err error
		if change.Start, err = c.Mem.Space.MappingStart(c.Task, c.Args[0]); err == node.ErrWait {
			return 0, err
		}
		// A stack whose size has a bound is mapped whole, and so has no such mark.
		isStack := c.Args[0] < vm.StackTop && c.Args[0] >= vm.StackTop-vm.MaxStack
		if marks, err := c.Mem.Space.MarksAt(c.Task, c.Args[0]); err == nil && marks&vm.GrowsDown == 0 && !isStack {
			return 0, abi.EINVAL
		}
	}
	result, err := changeRange(c, change, abi.ENOMEM)
	if err == nil {
		noteProtected(c.Thread, &c.Args)
	}
	return result, err
}

// noteProtected follows an mprotect that has succeeded.
func noteProtected(t *proc.Thread, args *[6]uint64) {
	if args[2] == abi.PROT_READ|abi.PROT_WRITE && args[1] > 0 {
		t.Mem.Extend(args[0], args[0]+vm.RoundUp(args[1]))
	}
}

func (g *growth) mremap(c *Call) (uint64, error) {
	start, flags, to := c.Args[0], c.Args[3], c.Args[4]
	end, fits := pages(start, c.Args[1])
	newSize, newFits := pages(0, c.Args[2])
	r := vm.Remap{Start: start, Size: end - start, NewSize: newSize, MayMove: flags&abi.MREMAP_MAYMOVE != 0}
	if start%vm.PageSize != 0 || flags&^(abi.MREMAP_MAYMOVE|abi.MREMAP_FIXED) != 0 || !fits || !newFits || r.Size == 0 || newSize == 0 {
		return 0, abi.EINVAL
	}
	if flags&abi.MREMAP_FIXED != 0 {
		if _, fits := pages(to, newSize); !r.MayMove || to%vm.PageSize != 0 || to < vm.Bottom || !fits || to < end && start < to+newSize {
			return 0, abi.EINVAL
		}
		r.To = to
	}
	if newSize > r.Size {
		if err := g.admit(c, start, end, newSize-r.Size); err != nil {
			return 0, err
		}
	}
	addr, err := r.Do(c.Task, &c.Ask, c.Mem.Space)
	if g.limits.locks && *g.marks&vm.OnFault == 0 {
		g.populating = populating{next: addr + r.Size, end: addr + newSize}
	}
	return addr, err
}

// admit checks that a mapping may grow by so many bytes.
func (g *growth) admit(c *Call, start, end, more uint64) error {
	if g.marks == nil {
		marks, err := c.Mem.Space.MarksAt(c.Task, start)
		if err == node.ErrWait {
			return err
		}
		g.marks, g.limits.locks = &marks, marks&vm.Locked != 0
	}
	switch err := g.limits.load(c, start, end); {
	case err != nil:
		return err
	case g.limits.locks && more > g.limits.lockedRoom():
		return abi.EAGAIN
	case more > g.limits.room(g.limits.used.Within.Data > 0):
		return abi.ENOMEM
	}
	return nil
}
