package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// A populating touches each page of a range, as the guest's own loads or stores would.
type populating struct {
	next, end uint64
	// access is 0 for what suits each mapping, as MAP_POPULATE and mlock have it.
	access riscv.Access
}

// step returns ErrWait, nil, ERESTARTNOINTR, or what MADV_POPULATE_READ gives for the first page that would fault.
func (p *populating) step(c *Call) error {
	const pagesPerStep = 1024
	if err := c.Thread.GiveWay(); err != nil {
		return err
	}
	for pages := 0; p.next < p.end; pages++ {
		if pages == pagesPerStep {
			return c.Task.WakeAt(c.Node.Now() + 1)
		} else if err := c.Thread.Process.Space.AwaitSolvency(c.Task); err != nil {
			return err
		} else if err := c.Thread.AwaitMemory(); err != nil {
			return err
		}
		switch err := p.touch(c); err {
		case nil:
		case node.ErrWait:
			return err
		case vm.ErrUnmapped:
			return abi.ENOMEM
		case vm.ErrForbidden:
			return abi.EINVAL
		default:
			return abi.EFAULT
		}
		c.Mem.Unpin()
		p.next += vm.PageSize
	}
	return nil
}

func (p *populating) touch(c *Call) error {
	if p.access == 0 {
		return c.Mem.Populate(p.next)
	}
	return c.Mem.Fault(p.next, p.access)
}

var populatingOf = stateOf[populating]()

// populate is MADV_POPULATE_READ and MADV_POPULATE_WRITE.
func populate(c *Call, access riscv.Access) (uint64, error) {
	p := populatingOf(c)
	if p.access == 0 {
		end, fits := pages(c.Args[0], c.Args[1])
		if c.Args[0]%vm.PageSize != 0 {
			return 0, abi.EINVAL
		} else if !fits {
			return 0, abi.ENOMEM
		}
		*p = populating{c.Args[0], end, access}
	}
	return 0, p.step(c)
}
