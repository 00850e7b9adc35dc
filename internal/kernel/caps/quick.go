package caps

import (
	"math"

	"rookery/internal/abi"
	"rookery/internal/footprint"
	"rookery/internal/kernel/node"
)

// These are the quick paths (see package kernel) of the calls on a descriptor whose slot and capability are both
// kept here. Each reports false, and has changed nothing, unless the general path would have had nothing to recall
// or wait for.

// local returns the description that a descriptor names, revoked or not, if it is kept here and this kernel knows so.
func (tb *Table) local(fd int) *Description {
	var s *slot
	if b := tb.blockOf(fd); b != nil {
		s = b.slot(fd)
	} else if tb.has(fd) && tb.summoning == nil {
		s = &tb.slots[fd]
	} else if c := tb.copies[fd]; tb.closing[fd] == 0 {
		s = &slot{cap: c}
	}
	if s == nil || s.empty() {
		return nil
	} else if s.cap.Home != tb.node.ID {
		return part.Of(tb.node).lodged[s.cap]
	}
	if s.found == nil || s.found.Cap != s.cap {
		s.found = part.Of(tb.node).descriptions.find(s.cap.Serial)
	}
	if s.found != nil && !s.cap.Derived {
		if s.found.away {
			return nil
		}
		tb.lastUsed = s.found
	}
	return s.found
}

// QuickDerive is Derive, and then InstallAnywhere.
func (tb *Table) QuickDerive(fd int, rights Rights, limit uint64) (int, bool) {
	parent := tb.local(fd)
	if parent == nil || parent.revoked != nil || !parent.Cap.Rights.Has(rights|MayDerive) {
		return 0, false
	}
	b, free := tb.freeAtOnce(bound(limit), true)
	if free < 0 {
		return 0, false
	}
	child := parent.derive(tb.node, Cap{Rights: rights}, parent.Flags)
	child.references = 1
	parent.NoteUse(tb.node, tb.node.ID, Polling)
	if filled := (slot{cap: child.Cap, found: child}); b != nil {
		*b.slot(free), b.served = filled, b.served+1
	} else {
		tb.set(free, filled)
	}
	return free, true
}

// QuickRevoke is Revoke.
func (tb *Table) QuickRevoke(fd int) bool {
	d := tb.local(fd)
	if d == nil || d.revoked != nil {
		return false
	}
	var room [4]*Description
	victims := d.object.family.descendants(d, room[:0])
	for _, victim := range victims {
		if victim.revoked != nil || len(victim.calls)+len(victim.grants) > 0 || victim.lockName != (node.Name{}) || victim.Async != nil {
			return false
		}
	}
	n := tb.node
	n.Ticks += uint64(len(victims))
	for _, victim := range victims {
		victim.revoked = part.Of(n).finished
		victim.changed.WakeAll()
	}
	detachVictims(n, victims)
	d.NoteUse(n, n.ID, Polling)
	return true
}

// QuickClose is Close, for a descriptor that is not the last thing to keep a file open.
func (tb *Table) QuickClose(fd int) bool {
	d := tb.local(fd)
	if d == nil || d.Lodged(tb.node) || d.references == 1 && d.revoked == nil && len(d.exported) == 0 && !d.endsUnnoticed() {
		return false
	}
	switch b := tb.blockOf(fd); {
	case b != nil && b.lockOwner == 0 && (b.kind == anywhere || b.kind == lowest):
		*b.slot(fd), b.served = slot{}, b.served+1
	case b == nil && tb.atHome() && (tb.delegated == nil || tb.delegated.lowest.first <= fd) && tb.lockOwner == 0 && tb.lines[fd] == nil:
		tb.slots[fd], tb.filled = slot{}, min(tb.filled, fd)
	default:
		return false
	}
	if d.references--; !d.needed() {
		var nothing Closing
		if nothing.sweep(tb.node, d); d.object == nil && d.Async == nil {
			part.Of(tb.node).spare = d
		}
	}
	return true
}

// endsUnnoticed reports whether a capability is derived, and to close it would only take it out of its family.
func (d *Description) endsUnnoticed() bool {
	_, plain := d.File().(Peeker)
	return plain && d.Cap.Derived && d.object.open > 1 && (d.object.writers > 1 || !d.Cap.Rights.Has(MayWrite)) &&
		d.unshared() && !d.Position.Busy() && d.lockName == (node.Name{}) && !d.object.party.due()
}

// A Peeker is a Sized File that can often be read with no task.
type Peeker interface {
	// Peek returns what one Read would, if that is all there is to read and cannot wait. It changes nothing.
	Peek(n *node.Node, offset int64, size int) ([]byte, bool)
	// Trace lists what Peek needs.
	Trace(n *node.Node, f *footprint.Footprint)
}

// QuickRead is Read, of at most a page. The bytes are good only until the next call, and the caller must use them.
func (tb *Table) QuickRead(fd int, at Position, size int) ([]byte, abi.Errno, bool) {
	d := tb.local(fd)
	if d == nil || d.Cap.PathOnly || !d.Cap.Rights.Has(MayRead) || at.Offset < 0 {
		return nil, 0, false
	} else if d.revoked != nil {
		return nil, abi.EKEYREVOKED, true
	}
	file, ok := d.File().(Peeker)
	if !at.Explicit {
		at.Offset, ok = d.Offset, ok && !d.Position.Busy()
	}
	if !ok || at.Offset > math.MaxInt64-int64(size) {
		return nil, 0, false
	}
	data, ok := file.Peek(tb.node, at.Offset, size)
	if !ok {
		return nil, 0, false
	}
	if tb.node.Charge(len(data)); !at.Explicit {
		d.Offset += int64(len(data))
	}
	d.NoteUse(tb.node, tb.node.ID, Reading)
	return data, 0, true
}

// Trace lists the table, and the root that a quick path last used, if that is still open.
func (tb *Table) Trace(f *footprint.Footprint) {
	footprint.Add(f, tb)
	footprint.AddSlice(f, tb.slots)
	for _, b := range tb.blocks {
		footprint.Add(f, b)
		footprint.AddSlice(f, b.slots)
	}
	d := tb.lastUsed
	if d == nil || d.object == nil {
		return
	}
	footprint.Add(f, d)
	footprint.Add(f, d.object)
	footprint.AddSlice(f, d.object.family.marks)
	if file, ok := d.File().(Peeker); ok {
		file.Trace(tb.node, f)
	}
}
