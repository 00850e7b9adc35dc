package chip

import (
	"context"
	"maps"
	"sync"
	"time"

	"rookery/internal/storage/store"
)

// Whoever names a file of the store to a kernel holds it first, and until that message has committed (store.Hold). From outside, the host that
// is given the file holds it instead, by a lease. A census asks only members, so a host that is none has those hold the file by leases too.

type holding struct {
	*store.Hold
	lessee string // if it is a lease

	mu      sync.Mutex
	lessors map[int]bool // hosts
}

// Holding returns a handle that holds all that it puts in the store, finds there or secures, until that is released.
func (c *Chip) Holding() *Chip {
	if c.IsOutside() || c.IsTemporary() {
		return c.holdingBy(c.Store.HoldForProcess())
	}
	return c.holdingBy(c.Store.HoldFor(c.UsesStore()))
}

// holdingFor is Holding for an RPC, which may be that of a holder outside.
func (c *Chip) holdingFor(holder string) *Chip {
	if holder == "" {
		return c.Holding()
	}
	handle := c.holdingBy(c.Store.LeaseFor(c.UsesStore(), holder))
	handle.holding.lessee = holder
	return handle
}

func (c *Chip) holdingBy(hold *store.Hold) *Chip {
	handle := *c
	handle.holding = &holding{Hold: hold, lessors: map[int]bool{}}
	return &handle
}

// hold is nil unless the chip's handle is from Holding.
func (f Files) hold() *store.Hold {
	if f.holding == nil {
		return nil
	}
	return f.holding.Hold
}

// leaseFrom returns the name under which a host is to hold files for this handle.
func (f Files) leaseFrom(host int) (holder string) {
	if h := f.holding; h != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.lessors[host] = true
	}
	return f.hold().Name()
}

// holderAt is leaseFrom for a member that is to copy the files from this host. It is empty if this host's hold will do.
func (f Files) holderAt(member int) string {
	switch {
	case f.holding == nil || f.Layout().IsMember(f.Here) && f.Membership().Wish(f.Here).Wanted:
		return ""
	case f.holding.lessee != "":
		return f.holding.lessee // whose lease there runs out
	}
	return f.leaseFrom(member)
}

// Release lets go of all that a handle from Holding has held.
func (c *Chip) Release() { c.cutHold()() }

// cutHold is as store.Hold.Cut.
func (c *Chip) cutHold() (release func()) {
	h := c.holding
	h.mu.Lock()
	defer h.mu.Unlock()
	holder, lessors, releaseHere := h.Name(), maps.Clone(h.lessors), h.Cut()
	clear(h.lessors)
	return func() {
		releaseHere()
		ctx, cancel := context.WithTimeout(context.Background(), 250*time.Millisecond)
		defer cancel()
		for host := range lessors {
			_, _ = c.peers().askRPCServer(ctx, host, rpc{Verb: endLeases, Holder: holder}) // or else they run out
		}
	}
}
