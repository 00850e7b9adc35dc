package codec

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"unsafe"
)

// A value of an interface type is written as a tag, and then the dynamic value.

// interfaceWords is the layout of every interface value. The first word stands for the dynamic
// type; we only compare and copy it. TestInterfaces fails if the runtime changes this.
type interfaceWords struct {
	kind unsafe.Pointer
	data unsafe.Pointer
}

// descriptorOf is the runtime's record of a type, of which each type has one. It is the kind of an any.
func descriptorOf(t reflect.Type) unsafe.Pointer { return (*interfaceWords)(unsafe.Pointer(&t)).data }

// valueOf is for a pointer or a map. Unlike reflect.NewAt, it has nothing to look up.
func valueOf(descriptor, data unsafe.Pointer) reflect.Value {
	return reflect.ValueOf(*(*any)(unsafe.Pointer(&interfaceWords{descriptor, data})))
}

// anyType holds the outermost values.
var anyType = reflect.TypeFor[any]()

// A held describes one dynamic type of one interface type.
type held struct {
	tag   tag
	shape holding
	kind  unsafe.Pointer
	plan  plan // a copy, to be near
}

// holding is how the second word of an interface stands for the value.
type holding uint8

const (
	boxed   holding = iota // it points at the value
	pointer                // the value is a pointer, and plan is that of its target
	inPlace                // the value is something else of the shape of a pointer
)

var (
	byKind cache[held]
	byTag  cache[held] // and by the type of the interface
)

func (e *Encoder) held(in reflect.Type, words interfaceWords) {
	if words.kind == nil {
		e.buf = append(e.buf, 0)
		return
	}
	v := byKind.find(words.kind, 0)
	if v == nil {
		v = learnKind(in, words)
	}
	switch e.buf = binary.LittleEndian.AppendUint32(e.buf, uint32(v.tag)); v.shape {
	case boxed:
		e.follow(&v.plan, words.data, 1)
	case pointer:
		e.pointer(&v.plan, words.data)
	case inPlace:
		e.run(&v.plan, unsafe.Pointer(new(words.data)), 1)
	}
}

func (d *Decoder) held(in reflect.Type, words *interfaceWords) {
	*words = interfaceWords{}
	if d.byte() == 0 {
		return
	}
	d.pos-- // that was the first byte of the tag
	tag := tag(d.uint32())
	v := byTag.find(descriptorOf(in), tag)
	if v == nil {
		v = d.learnTag(in, tag)
	}
	switch v.shape {
	case boxed:
		*words = interfaceWords{v.kind, d.allocate(&v.plan)}
		d.follow(&v.plan, words.data, 1)
	case pointer:
		words.kind = v.kind
		d.pointer(&v.plan, &words.data)
	case inPlace:
		words.kind = v.kind
		d.run(&v.plan, unsafe.Pointer(&words.data), 1)
	}
}

func learnKind(in reflect.Type, words interfaceWords) *held {
	t := reflect.NewAt(in, unsafe.Pointer(&words)).Elem().Elem().Type()
	if registered(tagOf(t)) != t {
		panic(fmt.Sprintf("codec: type %s is not registered; pass it to codec.Register", fullName(t)))
	}
	v, err := describe(in, t)
	if err != nil {
		panic(fmt.Errorf("codec: %w", err))
	}
	return byKind.add(words.kind, 0, v)
}

func (d *Decoder) learnTag(in reflect.Type, tag tag) *held {
	t := registered(tag)
	if t == nil || !t.Implements(in) {
		d.Fail(fmt.Errorf("tag %#08x names no registered type that fits %v", tag, in))
	}
	v, err := describe(in, t)
	if err != nil {
		d.Fail(err)
	}
	return byTag.add(descriptorOf(in), tag, v)
}

// describe learns how an interface holds a t by looking at a zero one.
func describe(in, t reflect.Type) (held, error) {
	pl, err := planFor(t)
	if err != nil {
		return held{}, err
	}
	sample := reflect.New(in)
	sample.Elem().Set(reflect.Zero(t))
	words := (*interfaceWords)(sample.UnsafePointer())
	switch {
	case words.data != nil:
		return held{tagOf(t), boxed, words.kind, *pl}, nil
	case t.Kind() == reflect.Pointer:
		return held{tagOf(t), pointer, words.kind, *pl.ops[0].inner}, nil
	}
	return held{tagOf(t), inPlace, words.kind, *pl}, nil
}
