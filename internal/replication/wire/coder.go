package wire

import (
	"encoding/binary"
	"slices"
	"sync"
)

// Coder reads or writes fields, so that one method of a type describes both directions.
// After a bad read it gives zeros. Byte slices that it reads point into its buffer.
type Coder struct {
	buf     []byte
	Reading bool
	bad     bool
}

// Coded is anything that goes on the wire or on disk.
type Coded interface{ Code(*Coder) }

// coders spares every frame an allocation: a coder is passed through an interface, so it escapes.
var coders = sync.Pool{New: func() any { return new(Coder) }}

// use runs a coder over v, and returns it as that leaves it.
func (c Coder) use(v Coded) Coder {
	p := coders.Get().(*Coder)
	*p = c
	v.Code(p)
	c, *p = *p, Coder{}
	coders.Put(p)
	return c
}

// Encode appends v to buf.
func Encode(buf []byte, v Coded) []byte { return Coder{buf: buf}.use(v).buf }

// Decode reports whether data is exactly one v.
func Decode(data []byte, v Coded) bool {
	c := Coder{buf: data, Reading: true}.use(v)
	return !c.bad && len(c.buf) == 0
}

func (c *Coder) fail() { c.buf, c.bad = nil, true }

// Expect makes room for bytes that are about to be written in many pieces. append would copy a long buffer about five times over.
func (c *Coder) Expect(bytes int) { c.buf = slices.Grow(c.buf, bytes) }

// Uint codes a number, in as few bytes as it needs.
func (c *Coder) Uint(v *uint64) {
	if !c.Reading {
		c.buf = binary.AppendUvarint(c.buf, *v)
		return
	}
	x, n := binary.Uvarint(c.buf)
	if *v = x; n <= 0 {
		c.fail()
		return
	}
	c.buf = c.buf[n:]
}

// Number codes any other integer. Writing leaves *v untouched, since an engine may be reading it.
func Number[T ~int | ~int32 | ~int64 | ~uint8 | ~uint32 | ~uint64](c *Coder, v *T) {
	x := uint64(*v)
	if c.Uint(&x); c.Reading {
		*v = T(x)
	}
}

// Bool codes one in a byte.
func (c *Coder) Bool(v *bool) {
	var x uint64
	if *v {
		x = 1
	}
	if c.Uint(&x); c.Reading {
		*v = x != 0
	}
}

// Bools codes a few in one number.
func (c *Coder) Bools(vs ...*bool) {
	var x uint64
	for i, v := range vs {
		if *v {
			x |= 1 << i
		}
	}
	if c.Uint(&x); c.Reading {
		for i, v := range vs {
			*v = x>>i&1 != 0
		}
	}
}

// Count codes the length of something whose elements take at least a byte each.
func (c *Coder) Count(n int) int {
	x := uint64(n)
	if c.Uint(&x); c.Reading && x > uint64(len(c.buf)) {
		c.fail()
		return 0
	}
	return int(x)
}

// Bytes codes a length and the bytes.
func (c *Coder) Bytes(v *[]byte) {
	n := c.Count(len(*v))
	if c.Reading {
		*v, c.buf = c.buf[:n:n], c.buf[n:]
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Rest codes the bytes up to the end.
func (c *Coder) Rest(v *[]byte) {
	if c.Reading {
		*v, c.buf = c.buf, nil
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// String is coded as Bytes is.
func (c *Coder) String(v *string) {
	b := []byte(*v)
	if c.Bytes(&b); c.Reading {
		*v = string(b)
	}
}

// List codes a slice, with a function for one element.
func List[T any](c *Coder, v *[]T, each func(*T)) {
	if n := c.Count(len(*v)); c.Reading {
		*v = make([]T, n)
	}
	for i := range *v {
		each(&(*v)[i])
	}
}

// Refill is List for a slice that nothing keeps, so that reading may use its room again.
func Refill[T any](c *Coder, v *[]T, each func(*T)) {
	if n := c.Count(len(*v)); c.Reading {
		*v = slices.Grow((*v)[:0], n)[:n]
	}
	for i := range *v {
		each(&(*v)[i])
	}
}

// Reuse returns a scratch buffer for next time, unless one large item has bloated it.
func Reuse(buf []byte) []byte {
	if cap(buf) > 3<<19 {
		return nil
	}
	return buf[:0]
}
