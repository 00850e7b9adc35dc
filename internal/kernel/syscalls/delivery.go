package syscalls

import (
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A delivery sees what a call has taken from a file into guest memory. The call has looked at its buffer before it took
// anything, but another thread may since have unmapped or protected that, or cut its file short.
//
// Invariant: what is not stored is given back to the file before the call returns, unless Linux would lose it too.
type delivery struct {
	begun    bool
	size     int
	unstored []byte
	back     node.Ask
}

// begin follows the writes of so many bytes, which must be the only ones that the call has pending.
func (d *delivery) begin(size int) { *d = delivery{begun: true, size: size} }

// finish returns ErrWait until it knows what could not be stored.
func (d *delivery) finish(c *Call) (err error) {
	if !d.failed() {
		d.unstored, err = c.Mem.FlushPrefix()
	}
	return err
}

func (d *delivery) failed() bool { return len(d.unstored) > 0 }

func (d *delivery) stored() int { return d.size - len(d.unstored) }

// giveBack applies the Operation that undoes the taking. It may return ErrWait.
func (d *delivery) giveBack(c *Call, to caps.Cap, op caps.Operation) error {
	_, err := caps.DoCap[any](c.Task, &d.back, to, op)
	return err
}

// A taking is a delivery to one buffer, from the file of the call's first argument.
type taking struct {
	delivery
	cap  caps.Cap
	room int
}

// prepare finds the room and the file, unless the call has begun to ask. It may return ErrWait.
func (t *taking) prepare(c *Call, addr, size uint64) (err error) {
	if c.Ask.Begun() {
		return nil
	}
	if err = c.measure(addr, size, &t.room); err == nil {
		t.cap, err = c.Files().Lookup(c.Task, c.Int(0))
	}
	return err
}
