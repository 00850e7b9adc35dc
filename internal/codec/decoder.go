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
	walk     walk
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
	d.held(anyType, (*interfaceWords)(unsafe.Pointer(&d.root)))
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
	for i, b := range d.buf[d.pos:] {
		if i == binary.MaxVarintLen64-1 && b > 1 {
			d.Fail(errRange)
		}
		if x |= uint64(b&0x7f) << (7 * i & 63); b < 0x80 {
			d.pos += i + 1
			return x
		}
	}
	panic(failure{errShort})
}

// smallUint is Uint for a number of one byte, as most are, and can be inlined.
func (d *Decoder) smallUint() (x uint64, ok bool) {
	if d.pos >= len(d.buf) || d.buf[d.pos] >= 0x80 {
		return 0, false
	}
	d.pos++
	return uint64(d.buf[d.pos-1]), true
}

// Bytes reads what Encoder.Bytes wrote. The result aliases the input: copy what you keep.
func (d *Decoder) Bytes() []byte { return d.take(d.Uint()) }

// Value reads what Encoder.Value wrote into what ptr points at. Objects that appear here for the
// first time are complete when it returns. Those that appeared earlier may still be unfilled.
func (d *Decoder) Value(ptr any) {
	plan, p := pointee(ptr)
	if !d.walk.nest(d, plan, p) {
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

// run reads n values that lie side by side. It overwrites all that Encoder.run reads.
func (d *Decoder) run(pl *plan, base unsafe.Pointer, n int) {
	if pl.entries != nil {
		pl.entries.decodeEntries(d, base, n)
		return
	}
	for i := range uintptr(n) {
		for _, o := range pl.ops {
			switch p := unsafe.Add(base, i*pl.size+uintptr(o.offset)); o.code {
			case opByte:
				copy(unsafe.Slice((*byte)(p), o.count), d.take(uint64(o.count)))
			case opBool:
				for j, b := range d.take(uint64(o.count)) {
					if b > 1 {
						d.Fail(errRange)
					}
					*(*byte)(unsafe.Add(p, j)) = b
				}
			case opUint16:
				readUints[uint16](d, p, o.count)
			case opUint32:
				readUints[uint32](d, p, o.count)
			case opUint64:
				readUints[uint64](d, p, o.count)
			case opInt16:
				readInts[int16](d, p, o.count)
			case opInt32:
				readInts[int32](d, p, o.count)
			case opInt64:
				readInts[int64](d, p, o.count)
			case opString:
				*(*string)(p) = string(d.Bytes())
			case opBytes:
				b := append([]byte(nil), d.Bytes()...)
				*(*[]byte)(p) = b[:len(b):len(b)]
			case opPadding:
				d.byte()
			case opSlice, opPointer, opMap, opInterface:
				if *(*unsafe.Pointer)(p) == nil && d.pos < len(d.buf) && d.buf[d.pos] == 0 {
					d.pos++
					continue
				}
				fallthrough
			default:
				d.compound(o, p)
			}
		}
	}
}

// compound reads a value that has a plan of its own.
func (d *Decoder) compound(o op, p unsafe.Pointer) {
	switch o.code {
	case opSlice:
		d.slice(o.inner, (*sliceHeader)(p))
	case opPointer:
		d.pointer(o.inner, (*unsafe.Pointer)(p))
	case opMap:
		d.mapping(o.inner, (*unsafe.Pointer)(p))
	case opInterface:
		d.held(o.inner.typ, (*interfaceWords)(p))
	case opArray:
		d.run(o.inner, p, int(o.count))
	case opCustom:
		o.inner.customAt(p).Decode(d)
	}
}

// sliceHeader is the layout of every slice.
type sliceHeader struct {
	data     unsafe.Pointer
	len, cap int
}

func (d *Decoder) slice(elem *plan, s *sliceHeader) {
	*s = sliceHeader{}
	if n := d.Uint(); n > 0 {
		d.reserve(n, elem.least)
		valueOf(elem.slicePointer, unsafe.Pointer(s)).Elem().Grow(int(n)) // unlike MakeSlice, allocates no second header
		s.len, s.cap = int(n), int(n)
		d.follow(elem, s.data, s.len)
	}
}

func (d *Decoder) follow(pl *plan, p unsafe.Pointer, n int) {
	if d.walk.enter(pl, p, n) {
		d.run(pl, p, n)
		d.walk.leave()
	}
}

func readUints[T unsigned](d *Decoder, p unsafe.Pointer, count uint16) {
	values := unsafe.Slice((*T)(p), count)
	for i := range values {
		x, small := d.smallUint()
		if !small {
			x = d.Uint()
		}
		if values[i] = T(x); uint64(T(x)) != x {
			d.Fail(errRange)
		}
	}
}

// readInts finds the sign in the lowest bit, where it is so that small negative numbers are short too.
func readInts[T signed](d *Decoder, p unsafe.Pointer, count uint16) {
	values := unsafe.Slice((*T)(p), count)
	for i := range values {
		u, small := d.smallUint()
		if !small {
			u = d.Uint()
		}
		x := int64(u>>1) ^ -int64(u&1)
		if values[i] = T(x); int64(T(x)) != x {
			d.Fail(errRange)
		}
	}
}
