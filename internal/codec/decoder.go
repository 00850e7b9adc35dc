package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"unsafe"
)

var (
	errShort    = errors.New("the input ends too soon")
	errTrailing = errors.New("bytes follow the value")
	errRange    = errors.New("a number is too large for its type")
)

// A Decoder reads values. The zero Decoder is ready, and may be reused, by one goroutine at a time.
type Decoder struct {
	// Context is for the Decode methods of Custom types. The codec does not look at it.
	Context any

	buf      []byte
	pos      int
	credit   int // see reserve
	root     any
	pointers []object // by number
	walk     walk[*Decoder]
}

// A failure unwinds from Fail to Decode.
type failure struct{ err error }

var decoders = sync.Pool{New: func() any { return new(Decoder) }}

// Decode returns the one value that b holds. The value shares no memory with b.
func Decode(b []byte) (any, error) {
	d := decoders.Get().(*Decoder)
	v, err := d.Decode(b)
	decoders.Put(d)
	return v, err
}

// Decode is the function Decode with d's Context. Custom types must not call it: they use Value.
func (d *Decoder) Decode(b []byte) (v any, err error) {
	defer d.end(&err)
	d.buf, d.pos, d.credit = b, 0, len(b)
	roots.decode(d, unsafe.Pointer(&d.root))
	d.walk.finish(d, 0)
	if d.pos != len(b) {
		d.Fail(errTrailing)
	}
	return d.root, nil
}

// DecodeValue reads what AppendValue wrote into what ptr points at.
func (d *Decoder) DecodeValue(b []byte, ptr any) (err error) {
	defer d.end(&err)
	d.buf, d.pos, d.credit = b, 0, len(b)
	if d.Value(ptr); d.pos != len(b) {
		d.Fail(errTrailing)
	}
	return nil
}

// end turns a failure into an error, and lets go of the input and of all that was decoded.
func (d *Decoder) end(err *error) {
	size := len(d.buf)
	d.buf, d.root = nil, nil
	d.pointers = emptied(d.pointers)
	d.walk.reset()
	switch r := recover().(type) {
	case nil:
	case failure:
		*err = fmt.Errorf("codec: decoding failed at byte %d of %d: %w", d.pos, size, r.err)
	default:
		panic(r)
	}
}

// Fail makes Decode return an error that wraps err. It does not return, and neither does
// any other method that meets bad input, so a Custom type has no errors to check.
func (d *Decoder) Fail(err error) { panic(failure{err}) }

// Uint reads what Encoder.Uint wrote.
func (d *Decoder) Uint() uint64 {
	var x uint64
	for shift := uint(0); ; shift += 7 {
		b := d.byte()
		if shift == 63 && b > 1 {
			d.Fail(errRange)
		}
		x |= uint64(b&0x7f) << (shift & 63)
		if b < 0x80 {
			return x
		}
	}
}

// Bytes reads what Encoder.Bytes wrote. The result aliases the input: copy what you keep.
func (d *Decoder) Bytes() []byte { return d.take(d.Uint()) }

// Value reads what Encoder.Value wrote into what ptr points at. Objects that appear here for the
// first time are complete when it returns. Those that appeared earlier may still be unfilled.
func (d *Decoder) Value(ptr any) {
	plan, p := pointee(ptr)
	if !d.walk.nest(d, plan.decode, p) {
		d.Fail(errNesting)
	}
}

func (d *Decoder) byte() byte {
	if d.pos >= len(d.buf) {
		d.Fail(errShort)
	}
	d.pos++
	return d.buf[d.pos-1]
}

func (d *Decoder) take(n uint64) []byte {
	if n > uint64(len(d.buf)-d.pos) {
		d.Fail(errShort)
	}
	start := d.pos
	d.pos += int(n)
	return d.buf[start:d.pos:d.pos]
}

func (d *Decoder) uint32() uint32 { return binary.LittleEndian.Uint32(d.take(4)) }

// reserve permits the allocation of n values, each of which takes at least least bytes of input.
//
// Invariant: no byte of input pays for two allocations. Comparing n with the input that is left
// would not do, since each of many nested slices could claim all of it.
func (d *Decoder) reserve(n uint64, least int) {
	if n > uint64(len(d.buf)) || int(n)*least > d.credit {
		d.Fail(errShort)
	}
	d.credit -= int(n) * least
}
