package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/sched"
)

func init() {
	declare(
		Syscall{Name: "sched_yield", Run: sysSchedYield},
		Syscall{Name: "sched_setaffinity", Run: sysSetAffinity},
		Syscall{Name: "sched_getaffinity", Run: sysGetAffinity},
		Syscall{Name: "getcpu", Run: sysGetcpu},
	)
}

func sysSchedYield(c *Call) (uint64, error) {
	c.Yielded = true
	return 0, nil
}

// loadCPUSet reads a mask of CPUs. It returns nil for all of them, and EINVAL for none.
func (c *Call) loadCPUSet(addr, size uint64) (set node.Set, err error) {
	mask := make([]byte, min(size, uint64(c.Node.Kernels()+7)/8))
	if err := c.Mem.Read(addr, mask); err != nil {
		return nil, err
	}
	for id := range min(8*len(mask), c.Node.Kernels()) {
		if mask[id/8]>>(id%8)&1 != 0 {
			set = append(set, node.ID(id))
		}
	}
	switch {
	case len(set) == 0:
		return nil, abi.EINVAL
	case c.Thread.Role != nil && len(set) == 1 && mask[0] == 1: // a seed gives the same run on a chip of one core
	case len(set) == c.Node.Kernels():
		return nil, nil
	}
	return set, nil
}

type affinityState struct {
	set  node.Set
	read bool
	pin  sched.Pin
}

var affinityOf = stateOf[affinityState]()

func sysSetAffinity(c *Call) (_ uint64, err error) {
	s := affinityOf(c)
	if !s.read {
		if s.set, err = c.loadCPUSet(c.Args[2], uint64(uint32(c.Args[1]))); err != nil {
			return 0, err
		}
		s.read = true
	}
	if c.tid(0) == c.Thread.TID {
		return 0, s.pin.Step(c.Thread, s.set)
	}
	return 0, c.Ask.Do(c.Task, c.Node.ID, &sched.SetAffinity{TID: c.tid(0), Affinity: s.set, By: c.Thread.Credentials})
}

func sysGetAffinity(c *Call) (uint64, error) {
	mask := make([]byte, (c.Node.Kernels()+63)/64*8)
	if size := uint32(c.Args[1]); size < uint32(len(mask)) || size%8 != 0 {
		return 0, abi.EINVAL
	}
	set, err := node.Do[node.Set](c.Task, &c.Ask, c.Node.ID, sched.GetAffinity{TID: c.tid(0)})
	if err != nil {
		return 0, err
	}
	if set == nil {
		set = c.Node.Everyone()
	}
	for _, id := range set {
		mask[id/8] |= 1 << (id % 8)
	}
	c.Mem.Write(c.Args[2], mask)
	return uint64(len(mask)), nil
}

func sysGetcpu(c *Call) (uint64, error) {
	for i, value := range []node.ID{c.Thread.ShownCPU(), 0} {
		if c.Args[i] != 0 {
			c.Mem.Write(c.Args[i], []byte{byte(value), byte(value >> 8), 0, 0})
		}
	}
	return 0, nil
}
