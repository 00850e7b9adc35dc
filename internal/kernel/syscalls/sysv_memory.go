package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

func init() {
	declare(Syscall{Name: "shmat", Run: sysShmat, Changes: true}, Syscall{Name: "shmdt", Run: sysShmdt, Changes: true})
}

func sysShmat(c *Call) (uint64, error) {
	addr, flags := c.Args[1], uint32(c.Args[2])
	if flags&abi.SHM_RND != 0 {
		addr = vm.RoundDown(addr)
	}
	if addr%vm.PageSize != 0 || addr == 0 && flags&abi.SHM_REMAP != 0 {
		return 0, abi.EINVAL
	}
	access := abi.R_OK | abi.W_OK*truth(flags&abi.SHM_RDONLY == 0) | abi.X_OK*truth(flags&abi.SHM_EXEC != 0)
	segment, err := askIPC[sysv.Attached](c, &sysv.Attach{ID: c.ipcID(), Access: uint32(access), By: c.Thread.Credentials})
	if err != nil {
		return 0, err
	}
	s := mmapOf(c)
	if !s.ready {
		if err = planShmat(c, &s.change, addr, segment); err == nil {
			err = s.limits.admit(c, &s.change)
		}
		s.ready = err == nil
	}
	if err == nil {
		addr, err = s.change.Step(c.Task, c.Mem.Space)
	}
	if err != node.ErrWait {
		segment.Done(c.Node, c.Thread.Process.PID, err == nil)
	}
	if err == abi.EEXIST {
		err = abi.EINVAL
	}
	return addr, s.limits.end(c, err)
}

func planShmat(c *Call, change *vm.Change, addr uint64, segment sysv.Attached) error {
	flags := uint32(c.Args[2])
	end, fits := pages(addr, segment.Size)
	switch {
	case !fits:
		return abi.ENOMEM
	case c.Args[1] == 0:
		change.Action = vm.Place
	case addr < vm.Bottom:
		return abi.EPERM
	case flags&abi.SHM_REMAP != 0:
		change.Action = vm.Replace
	default:
		change.Action = vm.Fill
	}
	change.Mapping = vm.Mapping{Start: addr, End: end, Prot: riscv.Read | riscv.Write, Shared: true, Source: new(segment.Source)}
	if flags&abi.SHM_RDONLY != 0 {
		change.Prot, change.Source.Denied = riscv.Read, riscv.Write
	}
	if flags&abi.SHM_EXEC != 0 {
		change.Prot |= riscv.Execute
	}
	return nil
}

type shmdtState struct {
	listing node.Round
	left    []vm.Mapping
	change  vm.Change
}

var shmdtOf = stateOf[shmdtState]()

// sysShmdt is made at the process's home, which alone knows of every arena.
func sysShmdt(c *Call) (uint64, error) {
	if err := c.needHome(); err != nil {
		return 0, err
	}
	s := shmdtOf(c)
	if len(s.left) == 0 {
		mappings, err := c.Mem.Space.Mappings(c.Task, &s.listing)
		if err != nil {
			return 0, err
		}
		if s.left = sysv.Detachable(mappings, c.Args[0]); len(s.left) == 0 {
			return 0, abi.EINVAL
		}
	}
	for ; len(s.left) > 0; s.left, s.change = s.left[1:], (vm.Change{}) {
		s.change.Action, s.change.Start, s.change.End = vm.Unmap, s.left[0].Start, s.left[0].End
		if _, err := s.change.Step(c.Task, c.Mem.Space); err != nil {
			return 0, err
		}
		sysv.Attribute(c.Node, c.Thread.Process.PID)
	}
	return 0, nil
}
