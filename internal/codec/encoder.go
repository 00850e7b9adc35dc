package codec

import (
	"encoding/binary"
	"sync"
	"unsafe"
)

// An Encoder writes values. The zero Encoder is ready, and may be reused, by one goroutine at a time.
type Encoder struct {
	// Context is for the Encode methods of Custom types. The codec does not look at it.
	Context any

	buf      []byte
	pointers numbering
	walk     walk
}

var encoders = sync.Pool{New: func() any { return new(Encoder) }}

// Append appends the encoding of v to dst. It panics if v, or anything that v holds in an
// interface, has a type that is not registered or cannot be encoded.
func Append(dst []byte, v any) []byte {
	e := encoders.Get().(*Encoder)
	dst = e.Append(dst, v)
	encoders.Put(e)
	return dst
}

// Append is the function Append with e's Context. Custom types must not call it: they use Value.
func (e *Encoder) Append(dst []byte, v any) []byte {
	defer e.reset()
	e.buf = dst
	e.held(anyType, *(*interfaceWords)(unsafe.Pointer(&v)))
	e.walk.finish(e, 0)
	return e.buf
}

// AppendValue is Append for what ptr points at, whose type need not be registered. DecodeValue reads it.
func (e *Encoder) AppendValue(dst []byte, ptr any) []byte {
	defer e.reset()
	e.buf = dst
	e.Value(ptr)
	return e.buf
}

func (e *Encoder) reset() {
	e.buf = nil
	e.pointers.reset()
	e.walk.reset()
}

// Uint writes x, in fewer bytes the smaller it is.
func (e *Encoder) Uint(x uint64) { e.buf = binary.AppendUvarint(e.buf, x) }

// Bytes writes b and its length.
func (e *Encoder) Bytes(b []byte) {
	e.Uint(uint64(len(b)))
	e.buf = append(e.buf, b...)
}

// Value writes what ptr points at, as if it were a field. Its type need not be registered.
// Pointers inside it keep their identity; ptr itself has none.
func (e *Encoder) Value(ptr any) {
	plan, p := pointee(ptr)
	if !e.walk.nest(e, plan, p) {
		panic(errNesting)
	}
}

// run writes n values that lie side by side.
func (e *Encoder) run(pl *plan, base unsafe.Pointer, n int) {
	if pl.entries != nil {
		pl.entries.encodeEntries(e, base, n)
		return
	}
	b := e.buf
	for i := range uintptr(n) {
		for _, o := range pl.ops {
			switch p := unsafe.Add(base, i*pl.size+uintptr(o.offset)); o.code {
			case opByte, opBool:
				if o.count == 1 {
					b = append(b, *(*byte)(p))
				} else {
					b = append(b, unsafe.Slice((*byte)(p), o.count)...)
				}
			case opUint16:
				b = appendUints[uint16](b, p, o.count)
			case opUint32:
				b = appendUints[uint32](b, p, o.count)
			case opUint64:
				b = appendUints[uint64](b, p, o.count)
			case opInt16:
				b = appendInts[int16](b, p, o.count)
			case opInt32:
				b = appendInts[int32](b, p, o.count)
			case opInt64:
				b = appendInts[int64](b, p, o.count)
			case opString, opBytes: // a slice begins as a string does
				s := *(*string)(p)
				b = append(binary.AppendUvarint(b, uint64(len(s))), s...)
			case opPadding:
				b = append(b, 0)
			case opSlice, opPointer, opMap, opInterface:
				if *(*unsafe.Pointer)(p) == nil { // nil is one zero byte, whatever it is the nil of
					b = append(b, 0)
					continue
				}
				fallthrough
			default:
				e.buf = b
				e.compound(o, p)
				b = e.buf
			}
		}
	}
	e.buf = b
}

// compound writes a value that has a plan of its own.
func (e *Encoder) compound(o op, p unsafe.Pointer) {
	switch o.code {
	case opSlice:
		s := (*sliceHeader)(p)
		if e.Uint(uint64(s.len)); s.len > 0 {
			e.follow(o.inner, s.data, s.len)
		}
	case opPointer:
		e.pointer(o.inner, *(*unsafe.Pointer)(p))
	case opMap:
		e.mapping(o.inner, *(*unsafe.Pointer)(p))
	case opInterface:
		e.held(o.inner.typ, *(*interfaceWords)(p))
	case opArray:
		e.run(o.inner, p, int(o.count))
	case opCustom:
		o.inner.customAt(p).Encode(e)
	}
}

func (e *Encoder) follow(pl *plan, p unsafe.Pointer, n int) {
	if e.walk.enter(pl, p, n) {
		e.run(pl, p, n)
		e.walk.leave()
	}
}

type (
	unsigned interface{ uint16 | uint32 | uint64 }
	signed   interface{ int16 | int32 | int64 }
)

func appendUints[T unsigned](b []byte, p unsafe.Pointer, count uint16) []byte {
	for _, x := range unsafe.Slice((*T)(p), count) {
		b = binary.AppendUvarint(b, uint64(x))
	}
	return b
}

func appendInts[T signed](b []byte, p unsafe.Pointer, count uint16) []byte {
	for _, x := range unsafe.Slice((*T)(p), count) {
		b = binary.AppendVarint(b, int64(x))
	}
	return b
}
