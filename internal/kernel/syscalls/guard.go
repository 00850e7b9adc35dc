package syscalls

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A guardedCall has a caps.Guard for each of some capabilities, and keeps its result while they are released.
type guardedCall struct {
	guards []*caps.Guard
	ended  bool
	result uint64
	err    error
}

// guard lets a revoke of a capability interrupt the call, wherever that waits. Each step must call it before it
// relies on the capability. It may return ErrWait.
func (c *Call) guard(named caps.Cap) error {
	if !named.Derived {
		return nil
	}
	return c.holdOpen(named)
}

// holdOpen is guard for any capability, whose file then stays open until the call ends, even if its descriptor is closed.
func (c *Call) holdOpen(named caps.Cap) error {
	if c.guarded == nil {
		c.guarded = new(guardedCall)
	}
	for _, guard := range c.guarded.guards {
		if guard.Of(named) {
			return guard.Stand()
		}
	}
	guard := caps.NewGuard(c.Task, named)
	c.guarded.guards = append(c.guarded.guards, guard)
	return guard.Stand()
}

// revoked reports whether a revoke is waiting for the call.
func (c *Call) revoked() bool {
	return c.guarded != nil && slices.ContainsFunc(c.guarded.guards, (*caps.Guard).Revoked)
}

// runGuarded is run, and then releases the guards that the handler has asked for.
func (c *Call) runGuarded(h handler) (uint64, error) {
	g := c.guarded
	if g == nil || !g.ended {
		result, err := c.run(h)
		if g = c.guarded; g == nil || err == node.ErrWait {
			return result, err
		}
		if err == abi.ERESTARTSYS && c.revoked() {
			err = abi.EKEYREVOKED
		}
		g.ended, g.result, g.err = true, result, err
	}
	for _, guard := range g.guards {
		if err := guard.Release(); err != nil {
			return 0, err
		}
	}
	return g.result, g.err
}
