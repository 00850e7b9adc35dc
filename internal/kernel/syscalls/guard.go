package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A guardedCall has a caps.Guard, and keeps its result while that is released.
type guardedCall struct {
	guard  *caps.Guard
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
		c.guarded = &guardedCall{guard: caps.NewGuard(c.Task, named)}
	}
	return c.guarded.guard.Stand()
}

// runGuarded is run, and then releases the guard if the handler has asked for one.
func (c *Call) runGuarded(h handler) (uint64, error) {
	g := c.guarded
	if g == nil || !g.ended {
		result, err := c.run(h)
		if g = c.guarded; g == nil || err == node.ErrWait {
			return result, err
		}
		if err == abi.ERESTARTSYS && g.guard.Revoked() {
			err = abi.EKEYREVOKED
		}
		g.ended, g.result, g.err = true, result, err
	}
	if err := g.guard.Release(); err != nil {
		return 0, err
	}
	return g.result, g.err
}
