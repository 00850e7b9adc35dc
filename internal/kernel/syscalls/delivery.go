package syscalls

import (
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A delivery sees what a call has taken from a file into guest memory. The call has looked at its buffer before it took
// anything, but another thread may since have unmapped or protected that, or cut its file short.
//
// Invariant: what is not stored is given back to the file before the call returns, unless Linux would lose it too.
// No other reader is served meanwhile: see caps/hold.go.
type delivery struct {
	begun    bool
	held     bool
	size     int
	unstored []byte
	back     node.Ask
}

// needsHold reports whether the first size bytes of some buffers, which can be written now, could be taken away during the call.
// It is false once the call has asked, and may return ErrWait.
func (b buffers) needsHold(c *Call, size int) (bool, error) {
	if c.Ask.Begun() {
		return false, nil
	} else if !c.Thread.Process.Solitary() || !c.Mem.Space.Sole() {
		return true, nil
	}
	for _, s := range b {
		count := int(min(s.size, uint64(size)))
		if steady, err := c.Mem.Steady(s.addr, uint64(count)); !steady {
			return true, err
		}
		size -= count
	}
	return false, nil
}

// takesAtOnce reports whether so many bytes, and more than none, can be stored in this very step. They then need no hold.
func (b buffers) takesAtOnce(c *Call, size int) bool {
	if size == 0 || uint64(size) > b[0].size {
		return false
	}
	_, ready := c.Mem.QuickTarget(b[0].addr, uint64(size))
	return ready
}

// begin follows the writes of so many bytes, which must be the only ones that the call has pending.
func (d *delivery) begin(size int, held bool) { *d = delivery{begun: true, held: held, size: size} }

// finish returns ErrWait until it knows what could not be stored. If there is any such, giveBack must follow.
func (d *delivery) finish(c *Call, from caps.Cap) (err error) {
	if !d.failed() {
		d.unstored, err = c.Mem.FlushPrefix()
	}
	if err == nil && d.held && !d.failed() {
		return d.giveBack(c, from, nil)
	}
	return err
}

func (d *delivery) failed() bool { return len(d.unstored) > 0 }

func (d *delivery) stored() int { return d.size - len(d.unstored) }

// giveBack applies the Operation that undoes the taking. It may return ErrWait.
func (d *delivery) giveBack(c *Call, to caps.Cap, op caps.Operation) error {
	if d.held {
		return caps.Release{Cap: to, Undo: op}.Do(c.Task, &d.back)
	}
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
