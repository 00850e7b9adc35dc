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
	root     any // a field, so that taking its address allocates nothing
	pointers numbering
	walk     walk[*Encoder]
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
	e.buf, e.root = dst, v
	roots.encode(e, unsafe.Pointer(&e.root))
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
	e.buf, e.root = nil, nil
	e.pointers.reset()
	e.walk.reset()
}

// Uint writes x, in fewer bytes the smaller it is.
func (e *Encoder) Uint(x uint64) {
	for ; x >= 0x80; x >>= 7 {
		e.buf = append(e.buf, byte(x)|0x80)
	}
	e.buf = append(e.buf, byte(x))
}

// Bytes writes b and its length.
func (e *Encoder) Bytes(b []byte) {
	e.Uint(uint64(len(b)))
	e.buf = append(e.buf, b...)
}

// Value writes what ptr points at, as if it were a field. Its type need not be registered.
// Pointers inside it keep their identity; ptr itself has none.
func (e *Encoder) Value(ptr any) {
	plan, p := pointee(ptr)
	if !e.walk.nest(e, plan.encode, p) {
		panic(errNesting)
	}
}

func (e *Encoder) uint32(x uint32) { e.buf = binary.LittleEndian.AppendUint32(e.buf, x) }
