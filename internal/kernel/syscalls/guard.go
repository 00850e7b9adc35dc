package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// An endedCall keeps the result of a call while its guards are released.
type endedCall struct {
	result uint64
	err    error
}

// guard lets a revoke of a capability interrupt the call, wherever that waits. The call may rely on the capability
// once it has returned nil. It may return ErrWait.
func (c *Call) guard(named caps.Cap) error {
	if !named.Derived {
		return nil
	}
	return c.holdOpen(named)
}

// holdOpen is guard for any capability, whose file then stays open until the call ends, even if its descriptor is closed.
func (c *Call) holdOpen(named caps.Cap) error { return c.Thread.Guard(named) }

// revoked reports whether a revoke is waiting for the call.
func (c *Call) revoked() bool { return c.Thread.Guards.Revoked() }

// runGuarded is run, and then releases the guards that the handler, or a walk of its, has asked for.
func (c *Call) runGuarded(h handler) (uint64, error) {
	if c.ended == nil {
		if c.revoked() {
			c.Task.Interrupt() // again, if it has been resumed
		}
		result, err := c.run(h)
		if c.Thread.Guards == nil || err == node.ErrWait {
			return result, err
		}
		if (err == abi.ERESTARTSYS || err == abi.EINTR) && c.revoked() {
			err = abi.EKEYREVOKED
		}
		c.ended = &endedCall{result, err}
	}
	if err := c.Thread.Guards.Release(); err != nil {
		return 0, err
	}
	return c.ended.result, c.ended.err
}
