package codec

import (
	"fmt"
	"math"
	"reflect"
	"sync"
	"unsafe"

	"rookery/internal/failpoint"
)

// A plan writes and reads the values of one type, given their addresses. It is a flat list of operations, those
// for the structs inside the type included, which Encoder.run and Decoder.run interpret.
//
// An instance that has just been woken finds nothing in the processor's caches. So what a message costs is the
// number of places that its plan is spread over, and that is why a plan is data, and not a tree of closures.
//
// The plan of a recursive type is referred to before it is filled in, so an op has only the address of another.
type plan struct {
	ops   []op
	typ   reflect.Type
	size  uintptr
	least int // see leastBytes
	// entries is set, in place of ops, if the plan is for the entries of a map.
	entries *mapPlan
	// slicePointer is the descriptor of a pointer to the slice, if the plan is for the elements of one.
	slicePointer unsafe.Pointer
	// methods is the first word of a Custom that points at a typ, if that is one.
	methods unsafe.Pointer
	// asSole is the plan that has those, if typ is a Sole.
	asSole *plan
}

// An op deals with count values that lie side by side. Only scalars and the elements of arrays come in such runs.
type op struct {
	code   opcode
	count  uint16
	offset uint32
	inner  *plan
}

type opcode uint8

const (
	opByte opcode = iota
	opBool
	opUint16
	opUint32
	opUint64
	opInt16
	opInt32
	opInt64

	opString
	opBytes
	opSlice     // of inner
	opPointer   // to inner
	opMap       // whose entries are inner
	opInterface // of the type of inner

	opArray  // of inner
	opCustom // of the type of inner
	opPadding
)

// scalarOf returns the run that stands for a value that holds no other.
// Floats travel as their bytes, which keeps the payload of a NaN.
func scalarOf(t reflect.Type) (code opcode, count int, ok bool) {
	switch size := t.Size(); {
	case t.Kind() == reflect.Bool:
		return opBool, 1, true
	case t.Kind() == reflect.Float32 || t.Kind() == reflect.Float64 || isByte(t):
		return opByte, int(size), true
	case reflect.Zero(t).CanUint():
		return opUint16 + opcode(size/4), 1, true
	case reflect.Zero(t).CanInt():
		return opInt16 + opcode(size/4), 1, true
	}
	return 0, 0, false
}

var scalarSizes = [...]uint32{opByte: 1, opBool: 1, opUint16: 2, opUint32: 4, opUint64: 8, opInt16: 2, opInt32: 4, opInt64: 8}

// span is how many bytes of memory a run of scalars takes, or 0 for any other op.
func (o op) span() uint32 {
	if int(o.code) >= len(scalarSizes) {
		return 0
	}
	return uint32(o.count) * scalarSizes[o.code]
}

func isByte(t reflect.Type) bool {
	return (t.Kind() == reflect.Uint8 || t.Kind() == reflect.Int8) && !isCustom(t)
}

var plans sync.Map // reflect.Type to *plan, which is complete and never changes

// planFor returns the plan of t, and compiles it if this is the first use. Goroutines that race
// each compile their own, which is harmless: no meaning is attached to a plan's address.
func planFor(t reflect.Type) (*plan, error) {
	if p, ok := plans.Load(t); ok {
		return p.(*plan), nil
	}
	c := compiler{begun: map[reflect.Type]*plan{}}
	p := c.plan(t)
	if c.err != nil {
		return nil, c.err
	}
	for t, p := range c.begun {
		plans.LoadOrStore(t, p)
	}
	return p, nil
}

// pointees has the plans of what the arguments of Value point at, by the type of the pointer.
var pointees cache[*plan]

// pointee returns the plan and the address of what the argument of Value points at.
func pointee(ptr any) (*plan, unsafe.Pointer) {
	words := (*interfaceWords)(unsafe.Pointer(&ptr))
	if p := pointees.find(words.kind, 0); p != nil && words.data != nil {
		return *p, words.data
	}
	v := reflect.ValueOf(ptr)
	if v.Kind() != reflect.Pointer || v.IsNil() {
		panic(fmt.Sprintf("codec: Value needs a pointer that is not nil, and got %T", ptr))
	}
	p, err := planFor(v.Type().Elem())
	if err != nil {
		panic(fmt.Errorf("codec: %w", err))
	}
	return *pointees.add(words.kind, 0, p), words.data
}

// A compiler makes the plans of one type and of all that it can reach.
type compiler struct {
	begun map[reflect.Type]*plan
	err   error
}

func (c *compiler) plan(t reflect.Type) *plan {
	if p, ok := plans.Load(t); ok {
		return p.(*plan)
	}
	p := c.begun[t]
	if p == nil {
		p = &plan{typ: t, size: t.Size(), least: leastBytes(t)}
		c.begun[t] = p
		p.ops = c.flatten(nil, t, 0)
		if isCustom(t) && reflect.PointerTo(t).Implements(reflect.TypeFor[Sole]()) {
			p.asSole = p.ops[0].inner
		}
	}
	return p
}

// flatten appends the operations for a t that lies at an offset.
func (c *compiler) flatten(ops []op, t reflect.Type, offset uint32) []op {
	one := func(code opcode, inner *plan) []op { return append(ops, op{code, 1, offset, inner}) }
	if isCustom(t) {
		return one(opCustom, c.custom(t))
	}
	switch t.Kind() {
	case reflect.Struct:
		for _, f := range savedFields(t) {
			if ops = c.flatten(ops, f.Type, offset+uint32(f.Offset)); c.err != nil {
				c.err = fmt.Errorf("%v.%s: %w", t, f.Name, c.err)
				break
			}
		}
		return ops
	case reflect.Array:
		return c.array(ops, t, offset)
	case reflect.String:
		return one(opString, nil)
	case reflect.Slice:
		if isByte(t.Elem()) {
			return one(opBytes, nil)
		}
		return one(opSlice, c.elements(t))
	case reflect.Pointer:
		return one(opPointer, c.plan(t.Elem()))
	case reflect.Map:
		return one(opMap, c.mapping(t))
	case reflect.Interface:
		return one(opInterface, &plan{typ: t})
	}
	if code, count, ok := scalarOf(t); ok {
		return appendRun(ops, op{code: code, offset: offset}, count, uintptr(scalarSizes[code]))
	}
	c.refuse("%v cannot be saved; replace it with data, or tag the field `codec:\"-\"`", t)
	return ops
}

// array makes one run of all the scalars of its elements, if they are of one kind and leave no gap.
func (c *compiler) array(ops []op, t reflect.Type, offset uint32) []op {
	elem := c.flatten(nil, t.Elem(), 0)
	if size := t.Elem().Size(); len(elem) != 1 || size == 0 || uintptr(elem[0].span()) != size {
		return appendRun(ops, op{code: opArray, offset: offset, inner: &plan{ops: elem, size: size}}, t.Len(), size)
	}
	code := elem[0].code
	return appendRun(ops, op{code: code, offset: offset}, t.Len()*int(elem[0].count), uintptr(scalarSizes[code]))
}

// appendRun appends so many of o, each of this size. Scalars that continue the last run are added to it.
func appendRun(ops []op, o op, count int, size uintptr) []op {
	if len(ops) > 0 {
		last := &ops[len(ops)-1]
		if last.code == o.code && last.span() > 0 && last.offset+last.span() == o.offset && int(last.count)+count <= math.MaxUint16 {
			last.count += uint16(count)
			return ops
		}
	}
	for ; count > 0; count -= int(o.count) {
		o.count = uint16(min(count, math.MaxUint16))
		ops = append(ops, o)
		o.offset += uint32(o.count) * uint32(size)
	}
	return ops
}

// elements returns the plan for the elements of a slice. One that might take no byte is given one, so that the
// input bounds their number.
func (c *compiler) elements(t reflect.Type) *plan {
	elem := c.plan(t.Elem())
	p := &plan{size: elem.size, least: max(elem.least, 1), slicePointer: descriptorOf(reflect.PointerTo(t))}
	switch {
	case elem.least == 0:
		p.ops = []op{{code: opPadding}, {opArray, 1, 0, elem}}
	case elem.ops == nil: // the type is recursive, and its plan is not filled in yet
		p.ops = []op{{opArray, 1, 0, elem}}
	default:
		p.ops = elem.ops
	}
	return p
}

func (c *compiler) refuse(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
}

// savedFields returns the fields of a struct that are written. It leaves out those of no size,
// whose address may lie past the end of the struct.
func savedFields(t reflect.Type) []reflect.StructField {
	saved := make([]reflect.StructField, 0, t.NumField())
	for i := range t.NumField() {
		if failpoint.On(failpoint.UnsavedSeriesBase) && t.String() == "node.series" && t.Field(i).Name == "sent" {
			continue
		}
		if f := t.Field(i); f.Name != "_" && f.Type.Size() > 0 && f.Tag.Get("codec") != "-" {
			saved = append(saved, f)
		}
	}
	return saved
}

// leastBytes returns a lower bound on the encoding of a t, without what it refers to.
func leastBytes(t reflect.Type) int {
	switch {
	case isCustom(t):
		return 0
	case t.Kind() == reflect.Array:
		return t.Len() * leastBytes(t.Elem())
	case t.Kind() == reflect.Struct:
		sum := 0
		for _, f := range savedFields(t) {
			sum += leastBytes(f.Type)
		}
		return sum
	}
	return 1
}
