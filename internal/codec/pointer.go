package codec

import (
	"errors"
	"reflect"
	"slices"
	"unsafe"
)

// A pointer is written as one of these. Objects are numbered in the order in which they appear.
const (
	pointerNil  = iota
	pointerNew  // the object follows
	pointerSeen // plus the number of the object
)

var errReference = errors.New("a pointer refers to no earlier object of its type")

// An object is what a pointer points at. The type is part of its identity, since a struct and
// its first field share an address, and since the decoder must never confuse two types.
type object struct {
	addr unsafe.Pointer
	typ  unsafe.Pointer // see descriptorOf
}

// hasIdentity is false for empty objects, since whether they share an address is up to the compiler.
func (pl *plan) hasIdentity() bool { return pl.size > 0 }

func (e *Encoder) pointer(target *plan, addr unsafe.Pointer) {
	if addr == nil {
		e.buf = append(e.buf, pointerNil)
		return
	}
	if target.asSole != nil && target.asSole.customAt(addr).(Sole).Sole() {
		e.pointers.skipped++
	} else if target.hasIdentity() {
		if n, seen := e.pointers.number(object{addr, descriptorOf(target.typ)}); seen {
			e.Uint(pointerSeen + uint64(n))
			return
		}
	}
	e.buf = append(e.buf, pointerNew)
	e.follow(target, addr, 1)
}

func (d *Decoder) pointer(target *plan, p *unsafe.Pointer) {
	switch code := d.Uint(); code {
	case pointerNil:
		*p = nil
	case pointerNew:
		*p = d.allocate(target)
		if target.hasIdentity() {
			d.pointers = append(d.pointers, object{*p, descriptorOf(target.typ)})
		}
		d.follow(target, *p, 1)
	default:
		n := code - pointerSeen
		if n >= uint64(len(d.pointers)) || d.pointers[n].typ != descriptorOf(target.typ) {
			d.Fail(errReference)
		}
		*p = d.pointers[n].addr
	}
}

func (d *Decoder) allocate(pl *plan) unsafe.Pointer {
	d.reserve(1, pl.least)
	return reflect.New(pl.typ).UnsafePointer()
}

// A numbering gives objects the numbers 0, 1, 2... as it meets them.
type numbering struct {
	objects []object
	// numbers has those of the objects. They leave gaps for the ones that were skipped, which will not be met again.
	numbers []uint32
	skipped int
	// slots is an open hash table of places in objects plus one, at most half full, once there are more than fewObjects.
	slots []uint32
}

// fewObjects is how many objects are searched one by one. Most messages have no more.
const fewObjects = 16

// number returns the number of o, and whether it had one already.
func (m *numbering) number(o object) (n int, seen bool) {
	if len(m.objects) < fewObjects {
		if n = slices.Index(m.objects, o); n >= 0 {
			return int(m.numbers[n]), true
		}
	} else {
		if 2*len(m.objects) >= len(m.slots) {
			m.grow()
		}
		slot := m.slot(o)
		if *slot != 0 {
			return int(m.numbers[*slot-1]), true
		}
		*slot = uint32(len(m.objects) + 1)
	}
	n = len(m.objects) + m.skipped
	m.objects, m.numbers = append(m.objects, o), append(m.numbers, uint32(n))
	return n, false
}

// slot hashes the address, which is safe because the collector moves nothing that a value points at.
func (m *numbering) slot(o object) *uint32 {
	for i := uint64(uintptr(o.addr)) * goldenRatio >> 32; ; i++ {
		if slot := &m.slots[i&uint64(len(m.slots)-1)]; *slot == 0 || m.objects[*slot-1] == o {
			return slot
		}
	}
}

func (m *numbering) grow() {
	size := max(4*len(m.slots), 16*fewObjects)
	m.slots = slices.Grow(m.slots[:0], size)[:size]
	clear(m.slots)
	for n, o := range m.objects {
		*m.slot(o) = uint32(n + 1)
	}
}

func (m *numbering) reset() {
	*m = numbering{objects: emptied(m.objects), numbers: emptied(m.numbers[:0]), slots: emptied(m.slots[:0])}
}
