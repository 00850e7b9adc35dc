package chip

import (
	"context"
	"maps"
	"sync"
	"time"

	"rookery/internal/storage/store"
)

// Whoever names a file of the store to a kernel holds it first, and until that message has committed (store.Hold). From outside, the host that
// is given the file holds it instead, by a lease.

type holding struct {
	*store.Hold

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
	return c.holdingBy(c.Store.LeaseFor(c.UsesStore(), holder))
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

// Release lets go of all that a handle from Holding has held.
func (c *Chip) Release() {
	if c.cutHold()(); c.IsOutside() { // no chip here may ever trim the store
		c.Store.TrimIfDue()
	}
}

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
