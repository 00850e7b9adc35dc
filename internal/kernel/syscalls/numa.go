package syscalls

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/vm"
)

// A page follows whoever uses it, so guests see one node of memory, on which every policy comes to the same.

func init() {
	declare(
		Syscall{Name: "set_mempolicy", Run: sysSetMempolicy},
		Syscall{Name: "get_mempolicy", Run: sysGetMempolicy},
		Syscall{Name: "mbind", Run: sysMbind, Gap: "there is one node; a private mapping's policy is its own, even on tmpfs"},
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
func loadPolicy(c *Call, policy int, addr, limit uint64) (*vm.Policy, error) {
	const numbering = policyRelative | policyStatic
	mode := policy &^ (numbering | policyBalancing)
	if mode < 0 || mode > policyWeighted || policy&numbering == numbering || addr != 0 && limit > 8*vm.PageSize+1 ||
		policy&policyBalancing != 0 && mode != policyBind && mode != policyPreferredMany {
		return nil, abi.EINVAL
	}
	mask := []byte{0}
	if addr != 0 && limit > 1 {
		mask = make([]byte, (limit+6)/8)
		if err := c.Mem.Read(addr, mask); err != nil {
			return nil, err
		}
		mask[len(mask)-1] &= 0xff >> (-(limit - 1) % 8)
	}
	empty := len(bytes.Trim(mask, "\x00")) == 0
	switch {
	case empty && mode == policyDefault:
		return nil, nil
	case empty && (policy == policyPreferred || policy == policyLocal):
		return &vm.Policy{Mode: policyLocal}, nil
	case empty, mode == policyDefault, mode == policyLocal, mask[0]&1 == 0 && policy&policyRelative == 0:
		return nil, abi.EINVAL
	}
	if policy&numbering == 0 {
		return &vm.Policy{Mode: uint16(policy), Nodes: 1}, nil
	}
	var first [8]byte
	copy(first[:], mask)
	return &vm.Policy{Mode: uint16(policy), Nodes: binary.LittleEndian.Uint64(first[:])}, nil
}

func sysSetMempolicy(c *Call) (uint64, error) {
	policy, err := loadPolicy(c, c.Int(0), c.Args[1], c.Args[2])
	if err == nil {
		c.Thread.MemoryPolicy = policy
	}
	return 0, err
}

var policySearchOf = stateOf[vm.PolicySearch]()

func sysGetMempolicy(c *Call) (_ uint64, err error) {
	const wantsNode, byAddress, wantsAllowed = 1, 2, 4
	policy, limit, addr, flags := cmp.Or(c.Thread.MemoryPolicy, new(vm.Policy)), c.Args[2], c.Args[3], c.Args[4]
	switch mode := uint8(policy.Mode); {
	case flags > wantsAllowed, c.Args[1] != 0 && (limit == 0 || limit > 8*vm.PageSize+1):
		return 0, abi.EINVAL
	case flags == wantsAllowed:
		policy = &vm.Policy{Nodes: 1}
	case flags&byAddress != 0:
		policy, err = policySearchOf(c).Step(c.Task, c.Mem.Space, addr)
		if err == nil && flags&wantsNode != 0 {
			err = c.Mem.Read(addr, make([]byte, 1))
		}
		if err != nil {
			return 0, err
		}
		policy = cmp.Or(policy, new(vm.Policy))
	case addr != 0, flags == wantsNode && mode != policyInterleave && mode != policyWeighted:
		return 0, abi.EINVAL
	}
	if c.Args[1] != 0 && limit > 1 {
		mask := make([]uint64, (limit+62)/64)
		mask[0] = policy.Nodes
		c.Store(c.Args[1], mask)
	}
	answer := int32(policy.Mode)
	if flags&wantsNode != 0 {
		answer = 0
	}
	if c.Args[0] != 0 {
		c.Store(c.Args[0], answer)
	}
	return 0, nil
}

// mbindState looks at the whole range before it changes any of it.
type mbindState struct {
	probe, bind vm.Change
	probed      bool
}

var mbindOf = stateOf[mbindState]()

func sysMbind(c *Call) (uint64, error) {
	s := mbindOf(c)
	if s.bind.Action != vm.Bind {
		if err := s.plan(c); err != nil || c.Args[1] == 0 {
			return 0, err
		}
	}
	// The default may be given to a range with holes, unless it is all one hole.
	if !s.probed {
		_, err := s.probe.Step(c.Task, c.Mem.Space)
		if s.probed = err == nil || err == abi.EEXIST; !s.probed {
			return 0, cmp.Or[error](onlyWaiting(err), abi.EFAULT)
		}
	}
	_, err := s.bind.Step(c.Task, c.Mem.Space)
	return 0, err
}

func (s *mbindState) plan(c *Call) error {
	const knownFlags, movesAll = 7, 4
	end, fits := pages(c.Args[0], c.Args[1])
	policy, err := loadPolicy(c, c.Int(2), c.Args[3], c.Args[4])
	switch {
	case err != nil:
		return err
	case c.Int(5)&^knownFlags != 0:
		return abi.EINVAL
	case c.Int(5)&movesAll != 0 && !c.Thread.Capable(abi.CAP_SYS_NICE):
		return abi.EPERM
	case c.Args[0]%vm.PageSize != 0 || !fits:
		return abi.EINVAL
	}
	to := vm.Mapping{Start: c.Args[0], End: end, Policy: policy}
	s.probe = vm.Change{Action: vm.Probe, Mapping: to, Terms: vm.Terms{PastHoles: policy == nil, Vacant: policy == nil}}
	s.bind = vm.Change{Action: vm.Bind, Mapping: to}
	return nil
}
