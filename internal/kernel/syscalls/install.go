package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// How a call gives its caller new descriptors.

// Install gives the caller descriptors for tickets: see caps.Table.Install. Of flags, only O_CLOEXEC
// counts. Keep the tickets in the call's state, and come back with them and the same ask after ErrWait.
func (c *Call) Install(ask *node.Ask, flags uint32, tickets ...caps.Ticket) ([]int, error) {
	limit, err := c.limitFor(ask, tickets...)
	if err != nil {
		return nil, err
	}
	return c.Files().Install(c.Task, ask, limit, flags&abi.O_CLOEXEC != 0, tickets...)
}

// limitFor is descriptorLimit, and drops the tickets if it fails.
func (c *Call) limitFor(ask *node.Ask, tickets ...caps.Ticket) (uint64, error) {
	limit, err := c.descriptorLimit(ask)
	if err != nil && err != node.ErrWait {
		caps.Discard(c.Node, tickets)
	}
	return limit, err
}

// InstallOne is Install for the call whose result is the one descriptor.
func (c *Call) InstallOne(ask *node.Ask, flags uint32, ticket caps.Ticket) (uint64, error) {
	fds, err := c.Install(ask, flags, ticket)
	if err != nil {
		return 0, err
	}
	return uint64(fds[0]), nil
}

// descriptorLimit is RLIMIT_NOFILE, for a request that is about to begin.
func (c *Call) descriptorLimit(ask *node.Ask) (uint64, error) {
	if ask.Begun() {
		return caps.MaxDescriptors, nil
	}
	attributes, err := c.Attributes()
	if err != nil {
		return 0, err
	}
	return min(attributes.Limits[abi.RLIMIT_NOFILE].Cur, caps.MaxDescriptors), nil
}

// descriptorFlags are the flags that every call which makes a descriptor takes.
const descriptorFlags = abi.O_CLOEXEC | abi.O_NONBLOCK

var madeTickets = stateOf[[]caps.Ticket]()

// installNew is the end of a call that makes a file. create is called once.
func installNew(c *Call, flags uint32, create func() (caps.Ticket, error)) (uint64, error) {
	made := madeTickets(c)
	if *made == nil {
		ticket, err := create()
		if err != nil {
			return 0, err
		}
		*made = []caps.Ticket{ticket}
	}
	return c.InstallOne(&c.Ask, flags, (*made)[0])
}

// installPair is installNew for two files, whose descriptors go to an array at addr.
func installPair(c *Call, flags uint32, addr uint64, create func() ([]caps.Ticket, error)) (uint64, error) {
	made := madeTickets(c)
	if *made == nil {
		err := c.Mem.Writable(addr, 8)
		if err == nil {
			*made, err = create()
		}
		if err != nil {
			return 0, err
		}
	}
	fds, err := c.Install(&c.Ask, flags, *made...)
	if err == nil {
		c.Store(addr, []int32{int32(fds[0]), int32(fds[1])})
	}
	return 0, err
}
