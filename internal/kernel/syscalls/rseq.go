package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

func init() {
	declare(Syscall{Name: "rseq", Run: sysRseq, Gap: "the concurrency id is the CPU's number; membarrier restarts no sequence"})
}

func sysRseq(c *Call) (uint64, error) {
	const unregister, leastSize = 1, 32
	t, flags := c.Thread, c.Int(2)
	old, r := t.Rseq, proc.Rseq{Addr: c.Args[0], Size: uint32(c.Args[1]), Signature: uint32(c.Args[3])}
	switch {
	case flags&^unregister != 0, old.Addr == 0 && flags != 0, old.Addr != 0 && (old.Addr != r.Addr || old.Size != r.Size),
		r.Size < leastSize, r.Addr%leastSize != 0:
		return 0, abi.EINVAL
	case old.Addr != 0 && old.Signature != r.Signature:
		return 0, abi.EPERM
	case flags == unregister:
		r = proc.Rseq{}
	case old.Addr != 0:
		return 0, abi.EBUSY
	case r.Addr >= vm.Top:
		return 0, abi.EFAULT
	}
	t.RegisterSequences(r)
	return 0, nil
}
