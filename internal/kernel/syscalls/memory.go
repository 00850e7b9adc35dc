package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

func init() {
	const pagesStay = "pages never leave memory, so there is nothing to lock"
	declare(
		Syscall{Name: "brk", Run: sysBrk},
		Syscall{Name: "mmap", Run: sysMmap, Changes: true, Gap: "no huge pages; MAP_GROWSDOWN does not grow"},
		Syscall{Name: "munmap", Run: sysMunmap, Changes: true},
		Syscall{Name: "mprotect", Run: sysMprotect, Changes: true},
		Syscall{Name: "mremap", Run: sysMremap, Changes: true, Gap: "no MREMAP_DONTUNMAP"},
		Syscall{Name: "madvise", Run: sysMadvise, Gap: "hints are ignored; no MADV_DONTFORK, MADV_WIPEONFORK or MADV_REMOVE"},
		Syscall{Name: "msync", Run: sysMsync},
		Syscall{Name: "mincore", Run: sysMincore, Gap: "every mapped page is said to be resident"},
		Syscall{Name: "mlock", Run: sysMlock, Gap: pagesStay},
		Syscall{Name: "munlock", Run: sysMlock, Gap: pagesStay},
		Syscall{Name: "mlockall", Run: succeed, Gap: pagesStay},
		Syscall{Name: "munlockall", Run: succeed, Gap: pagesStay},
		// A store to code takes effect at once, on every kernel.
		Syscall{Name: "riscv_flush_icache", Run: succeed},
		Syscall{Name: "membarrier", Run: sysMembarrier},
	)
}

// succeed is for a call whose effect always holds already.
func succeed(*Call) (uint64, error) { return 0, nil }

func sysBrk(c *Call) (uint64, error) {
	end, err := c.Mem.Space.Break(c.Task, &c.Ask, c.Args[0])
	c.Changed = end == c.Args[0]
	return end, err
}

// pages returns the end of the range of whole pages that starts at addr, or false if it makes no sense.
func pages(addr, size uint64) (uint64, bool) {
	return addr + vm.RoundUp(size), addr <= vm.Top && size <= vm.Top-addr
}

// protection is the third argument.
func (c *Call) protection() riscv.Access {
	prot := c.Args[2]
	if prot&abi.PROT_READ != 0 && c.Thread.Personality&abi.READ_IMPLIES_EXEC != 0 {
		prot |= abi.PROT_EXEC
	}
	return riscv.Access(prot&abi.PROT_READ)*riscv.Read | riscv.Access(prot>>1&1)*riscv.Write | riscv.Access(prot>>2&1)*riscv.Execute
}

type mmapState struct {
	change vm.Change
	ready  bool
}

var mmapOf = stateOf[mmapState]()

func sysMmap(c *Call) (uint64, error) {
	s := mmapOf(c)
	if !s.ready {
		if err := planMmap(c, &s.change); err != nil {
			return 0, err
		}
		s.ready = true
	}
	addr, err := s.change.Step(c.Task, c.Mem.Space)
	if source := s.change.Source; err != node.ErrWait && source != nil && source.Right != nil {
		source.Right.Release(c.Node)
	}
	return addr, err
}

func planMmap(c *Call, change *vm.Change) error {
	addr, size, flags, offset := c.Args[0], c.Args[1], c.Args[3], c.Args[5]
	kind, fixed := flags&abi.MAP_TYPE, flags&(abi.MAP_FIXED|abi.MAP_FIXED_NOREPLACE) != 0
	change.Prot, change.Shared, change.Action = c.protection(), kind != abi.MAP_PRIVATE, vm.Replace
	if _, fits := pages(addr, size); !fixed {
		if change.Action, addr = vm.Place, vm.RoundDown(addr); !fits {
			addr = 0
		}
	} else if flags&abi.MAP_FIXED_NOREPLACE != 0 {
		change.Action = vm.Fill
	}
	end, fits := pages(addr, size)
	switch {
	case size == 0 || offset%vm.PageSize != 0 || addr%vm.PageSize != 0 || kind == 0 || kind > abi.MAP_SHARED_VALIDATE:
		return abi.EINVAL
	case !fits || flags&abi.MAP_HUGETLB != 0:
		return abi.ENOMEM
	case fixed && addr < vm.Bottom:
		return abi.EPERM
	case change.Prot&riscv.Write != 0 && flags&abi.MAP_NORESERVE == 0 && size > c.Node.Self().Memory*uint64(c.Node.Kernels()):
		return abi.ENOMEM
	}
	change.Start, change.End = addr, end
	var source vm.Source
	if flags&abi.MAP_ANONYMOUS == 0 {
		if offset >= 1<<63-vm.Top {
			return abi.EOVERFLOW
		}
		var err error
		if source, err = caps.Map(c.Task, &c.Ask, c.Files(), c.Int(4), change.Prot, change.Shared); err != nil {
			return err
		}
		change.Offset = offset
	}
	if source.Zeros() && change.Shared {
		if source.Right != nil {
			source.Right.Release(c.Node)
		}
		if fs.Full(c.Node) {
			return abi.ENOMEM
		}
		source, change.Offset = fs.NewAnonymous(c.Node, int64(end-addr)), 0
	}
	if !source.Zeros() || source.Right != nil {
		change.Source = new(source)
	}
	return nil
}

var changeOf = stateOf[vm.Change]()

// changeRange applies an action to the pages that the first two arguments name.
func changeRange(c *Call, action vm.Action, prot riscv.Access, outside abi.Errno) (uint64, error) {
	end, fits := pages(c.Args[0], c.Args[1])
	if c.Args[0]%vm.PageSize != 0 {
		return 0, abi.EINVAL
	} else if !fits {
		return 0, outside
	}
	change := changeOf(c)
	change.Action, change.Start, change.End, change.Prot = action, c.Args[0], end, prot
	_, err := change.Step(c.Task, c.Mem.Space)
	return 0, err
}

func sysMunmap(c *Call) (uint64, error) {
	if c.Args[1] == 0 {
		return 0, abi.EINVAL
	}
	return changeRange(c, vm.Unmap, 0, abi.EINVAL)
}

func sysMprotect(c *Call) (uint64, error) {
	if c.Args[2]&^(abi.PROT_READ|abi.PROT_WRITE|abi.PROT_EXEC|abi.PROT_SEM|abi.PROT_GROWSDOWN) != 0 {
		return 0, abi.EINVAL
	}
	return changeRange(c, vm.Protect, c.protection(), abi.ENOMEM)
}

func sysMadvise(c *Call) (uint64, error) {
	switch c.Int(2) {
	case abi.MADV_DONTNEED:
		return changeRange(c, vm.Discard, 0, abi.ENOMEM)
	case abi.MADV_NORMAL, abi.MADV_RANDOM, abi.MADV_SEQUENTIAL, abi.MADV_WILLNEED, abi.MADV_FREE, abi.MADV_DOFORK,
		abi.MADV_MERGEABLE, abi.MADV_UNMERGEABLE, abi.MADV_HUGEPAGE, abi.MADV_NOHUGEPAGE, abi.MADV_DONTDUMP,
		abi.MADV_DODUMP, abi.MADV_COLD, abi.MADV_PAGEOUT, abi.MADV_POPULATE_READ, abi.MADV_POPULATE_WRITE:
		return changeRange(c, vm.Probe, 0, abi.ENOMEM)
	}
	return 0, abi.EINVAL
}

// sysMsync has nothing to write: a file and its mappings are the same pages.
func sysMsync(c *Call) (uint64, error) {
	flags := c.Int(2)
	if flags&^(abi.MS_ASYNC|abi.MS_INVALIDATE|abi.MS_SYNC) != 0 || flags&abi.MS_ASYNC != 0 && flags&abi.MS_SYNC != 0 {
		return 0, abi.EINVAL
	}
	return changeRange(c, vm.Sync, 0, abi.ENOMEM)
}

// mostMincore bounds the answer, at 64 GiB of pages.
const mostMincore = 16 << 20

func sysMincore(c *Call) (uint64, error) {
	if _, err := changeRange(c, vm.Probe, 0, abi.ENOMEM); err != nil {
		return 0, err
	}
	count := vm.RoundUp(c.Args[1]) / vm.PageSize
	if count > mostMincore {
		return 0, abi.EAGAIN
	}
	resident := make([]byte, count)
	for i := range resident {
		resident[i] = 1
	}
	c.Mem.Write(c.Args[2], resident)
	return 0, nil
}

func sysMlock(c *Call) (uint64, error) {
	c.Args[0], c.Args[1] = vm.RoundDown(c.Args[0]), c.Args[1]+c.Args[0]%vm.PageSize
	return changeRange(c, vm.Probe, 0, abi.ENOMEM)
}

func sysMremap(c *Call) (uint64, error) {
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
	return r.Do(c.Task, &c.Ask, c.Mem.Space)
}

// sysMembarrier has nothing to do: memory is sequentially consistent.
func sysMembarrier(c *Call) (uint64, error) {
	const query, supported = 0, 0x7f
	switch command := c.Int(0); {
	case c.Int(1) != 0 || command&^supported != 0 || command&(command-1) != 0:
		return 0, abi.EINVAL
	case command == query:
		return supported, nil
	}
	return 0, nil
}
