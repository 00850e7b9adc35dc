package codec

import (
	"errors"
	"reflect"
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
	typ  unsafe.Pointer // the runtime's descriptor, of which each type has one
}

func (c *compiler) pointer(t reflect.Type) plan {
	elem := t.Elem()
	target, least := runOf(c.plan(elem), 0), leastBytes(elem)
	typ := reflect.ValueOf(elem).UnsafePointer()
	hasIdentity := elem.Size() > 0 // whether empty objects share an address is up to the compiler
	return plan{
		encode: func(e *Encoder, p unsafe.Pointer) {
			addr := *(*unsafe.Pointer)(p)
			if addr == nil {
				e.Uint(pointerNil)
				return
			}
			if hasIdentity {
				if n, seen := e.pointers.number(object{addr, typ}); seen {
					e.Uint(pointerSeen + uint64(n))
					return
				}
			}
			e.Uint(pointerNew)
			e.walk.follow(e, target.encode, addr, 1)
		},
		decode: func(d *Decoder, p unsafe.Pointer) {
			switch code := d.Uint(); code {
			case pointerNil:
				*(*unsafe.Pointer)(p) = nil
			case pointerNew:
				d.reserve(1, least)
				addr := reflect.New(elem).UnsafePointer()
				*(*unsafe.Pointer)(p) = addr
				if hasIdentity {
					d.pointers = append(d.pointers, object{addr, typ})
				}
				d.walk.follow(d, target.decode, addr, 1)
			default:
				n := code - pointerSeen
				if n >= uint64(len(d.pointers)) || d.pointers[n].typ != typ {
					d.Fail(errReference)
				}
				*(*unsafe.Pointer)(p) = d.pointers[n].addr
			}
		},
	}
}

// fewObjects is how many objects are searched one by one. Most messages have no more.
const fewObjects = 16

// A numbering gives objects the numbers 0, 1, 2... as it meets them.
type numbering struct {
	few  []object
	rest map[object]int
}

// number returns the number of o, and whether it had one already.
func (m *numbering) number(o object) (n int, seen bool) {
	for n, known := range m.few {
		if known == o {
			return n, true
		}
	}
	if len(m.few) < fewObjects {
		m.few = append(m.few, o)
		return len(m.few) - 1, false
	}
	if n, seen = m.rest[o]; !seen {
		if m.rest == nil {
			m.rest = map[object]int{}
		}
		n = fewObjects + len(m.rest)
		m.rest[o] = n
	}
	return n, seen
}

func (m *numbering) reset() {
	m.few = emptied(m.few)
	if len(m.rest) > maxKept {
		m.rest = nil
	} else if len(m.rest) > 0 {
		clear(m.rest)
	}
}
