package codec

import (
	"reflect"
	"unsafe"
)

// A run is any number of values of one type, side by side in memory.
type run struct {
	encode step[*Encoder]
	decode step[*Decoder]
}

func runOf(elem *plan, size uintptr) run {
	return run{
		encode: func(e *Encoder, p unsafe.Pointer, n int) {
			for i := range uintptr(n) {
				elem.encode(e, unsafe.Add(p, i*size))
			}
		},
		decode: func(d *Decoder, p unsafe.Pointer, n int) {
			for i := range uintptr(n) {
				elem.decode(d, unsafe.Add(p, i*size))
			}
		},
	}
}

func isByte(t reflect.Type) bool {
	return (t.Kind() == reflect.Uint8 || t.Kind() == reflect.Int8) && !isCustom(t)
}

func (c *compiler) array(t reflect.Type) plan {
	n := t.Len()
	if isByte(t.Elem()) {
		return plan{
			encode: func(e *Encoder, p unsafe.Pointer) { e.buf = append(e.buf, unsafe.Slice((*byte)(p), n)...) },
			decode: func(d *Decoder, p unsafe.Pointer) { copy(unsafe.Slice((*byte)(p), n), d.take(uint64(n))) },
		}
	}
	elems := runOf(c.plan(t.Elem()), t.Elem().Size())
	return plan{
		encode: func(e *Encoder, p unsafe.Pointer) { elems.encode(e, p, n) },
		decode: func(d *Decoder, p unsafe.Pointer) { elems.decode(d, p, n) },
	}
}

// sliceHeader is the layout of every slice.
type sliceHeader struct {
	data     unsafe.Pointer
	len, cap int
}

func (c *compiler) slice(t reflect.Type) plan {
	if isByte(t.Elem()) {
		return plan{encodeBytes, decodeBytes}
	}
	elem, least := c.plan(t.Elem()), leastBytes(t.Elem())
	if least == 0 {
		elem, least = padded(elem), 1
	}
	elems := runOf(elem, t.Elem().Size())
	return plan{
		encode: func(e *Encoder, p unsafe.Pointer) {
			s := (*sliceHeader)(p)
			e.Uint(uint64(s.len))
			if s.len > 0 {
				e.walk.follow(e, elems.encode, s.data, s.len)
			}
		},
		decode: func(d *Decoder, p unsafe.Pointer) {
			s := (*sliceHeader)(p)
			*s = sliceHeader{}
			if n := d.Uint(); n > 0 {
				d.reserve(n, least)
				reflect.NewAt(t, p).Elem().Grow(int(n)) // unlike MakeSlice, allocates no second header
				s.len, s.cap = int(n), int(n)
				d.walk.follow(d, elems.decode, s.data, s.len)
			}
		},
	}
}

// padded adds a byte to an element that might take none, so that the input bounds their number.
func padded(elem *plan) *plan {
	return &plan{
		encode: func(e *Encoder, p unsafe.Pointer) { e.Uint(0); elem.encode(e, p) },
		decode: func(d *Decoder, p unsafe.Pointer) { d.byte(); elem.decode(d, p) },
	}
}

func encodeBytes(e *Encoder, p unsafe.Pointer) { e.Bytes(*(*[]byte)(p)) }

func decodeBytes(d *Decoder, p unsafe.Pointer) {
	b := append([]byte(nil), d.Bytes()...)
	*(*[]byte)(p) = b[:len(b):len(b)]
}
