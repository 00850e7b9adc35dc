package syscalls

import (
	"bytes"
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/vm"
)

// A page follows whoever uses it, so guests see one node of memory, on which every policy comes to the same.

func init() {
	declare(
		Syscall{Name: "set_mempolicy", Run: sysSetMempolicy},
		Syscall{Name: "get_mempolicy", Run: sysGetMempolicy},
		Syscall{Name: "mbind", Run: sysMbind, Gap: "there is one node, and a range's policy reads back as the default"},
	)
}

// Modes of a policy, and the flags that may be added to one.
const (
	policyDefault = iota
	policyPreferred
	policyBind
	policyInterleave
	policyLocal
	policyPreferredMany
	policyWeighted

	policyBalancing, policyRelative, policyStatic = 1 << 13, 1 << 14, 1 << 15
)

// loadPolicy checks a mode against a mask of one node fewer than limit, and returns it as it reads back.
func loadPolicy(c *Call, policy int, addr, limit uint64) (uint16, error) {
	const numbering = policyRelative | policyStatic
	mode := policy &^ (numbering | policyBalancing)
	if mode < 0 || mode > policyWeighted || policy&numbering == numbering || addr != 0 && limit > 8*vm.PageSize+1 ||
		policy&policyBalancing != 0 && mode != policyBind && mode != policyPreferredMany {
		return 0, abi.EINVAL
	}
	mask := []byte{0}
	if addr != 0 && limit > 1 {
		mask = make([]byte, (limit+6)/8)
		if err := c.Mem.Read(addr, mask); err != nil {
			return 0, err
		}
		mask[len(mask)-1] &= 0xff >> (-(limit - 1) % 8)
	}
	empty := len(bytes.Trim(mask, "\x00")) == 0
	switch {
	case empty && mode == policyDefault:
		return policyDefault, nil
	case empty && (policy == policyPreferred || policy == policyLocal):
		return policyLocal, nil
	case empty, mode == policyDefault, mode == policyLocal, mask[0]&1 == 0 && policy&policyRelative == 0:
		return 0, abi.EINVAL
	}
	return uint16(policy), nil
}

func sysSetMempolicy(c *Call) (uint64, error) {
	policy, err := loadPolicy(c, c.Int(0), c.Args[1], c.Args[2])
	if err == nil {
		c.Thread.MemoryPolicy = policy
	}
	return 0, err
}

func sysGetMempolicy(c *Call) (uint64, error) {
	const wantsNode, byAddress, wantsAllowed = 1, 2, 4
	policy, limit, addr, flags := int32(c.Thread.MemoryPolicy), c.Args[2], vm.RoundDown(c.Args[3]), c.Args[4]
	switch mode := uint8(policy); {
	case flags > wantsAllowed, c.Args[1] != 0 && (limit == 0 || limit > 8*vm.PageSize+1):
		return 0, abi.EINVAL
	case flags&byAddress != 0:
		s := rangeOf(c)
		s.change.Action, s.change.Start, s.change.End = vm.Probe, addr, addr+vm.PageSize
		if addr >= vm.Top {
			return 0, abi.EFAULT
		} else if _, err := s.change.Step(c.Task, c.Mem.Space); err != nil {
			return 0, cmp.Or[error](onlyWaiting(err), abi.EFAULT)
		}
		policy = policyDefault
	case flags != wantsAllowed && c.Args[3] != 0, flags == wantsNode && mode != policyInterleave && mode != policyWeighted:
		return 0, abi.EINVAL
	}
	if c.Args[1] != 0 && limit > 1 {
		mask := make([]uint64, (limit+62)/64)
		mask[0] = truth(flags == wantsAllowed || policy != policyDefault && policy != policyLocal)
		c.Store(c.Args[1], mask)
	}
	if flags != 0 {
		policy = 0 // the node
	}
	if c.Args[0] != 0 {
		c.Store(c.Args[0], policy)
	}
	return 0, nil
}

func sysMbind(c *Call) (uint64, error) {
	const knownFlags, movesAll = 7, 4
	if rangeOf(c).change.End == 0 {
		switch _, err := loadPolicy(c, c.Int(2), c.Args[3], c.Args[4]); {
		case err != nil:
			return 0, err
		case c.Int(5)&^knownFlags != 0:
			return 0, abi.EINVAL
		case c.Int(5)&movesAll != 0 && !c.Thread.Capable(abi.CAP_SYS_NICE):
			return 0, abi.EPERM
		}
	}
	_, err := changeRange(c, vm.Change{Action: vm.Probe}, abi.EINVAL)
	if err == abi.ENOMEM {
		err = abi.EFAULT
	}
	return 0, err
}
