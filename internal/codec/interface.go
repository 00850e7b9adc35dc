package codec

import (
	"fmt"
	"maps"
	"reflect"
	"sync/atomic"
	"unsafe"
)

// interfaceWords is the layout of every interface value. The first word stands for the dynamic
// type; we only compare and copy it. TestInterfaces fails if the runtime changes this.
type interfaceWords struct {
	kind unsafe.Pointer
	data unsafe.Pointer
}

// A holder writes and reads the values of one interface type: a tag, then the dynamic value.
type holder struct {
	typ    reflect.Type
	byKind cache[unsafe.Pointer]
	byTag  cache[tag]
}

// roots holds the outermost values.
var roots = holder{typ: reflect.TypeFor[any]()}

// A held describes one dynamic type of one interface type.
type held struct {
	typ   reflect.Type
	tag   tag
	kind  unsafe.Pointer
	plan  *plan
	boxed bool // data points at the value; otherwise the value is pointer-shaped, and data is it
	box   run
	least int
}

func (h *holder) encode(e *Encoder, p unsafe.Pointer) {
	words := (*interfaceWords)(p)
	if words.kind == nil {
		e.Uint(0)
		return
	}
	v := h.byKind.load()[words.kind]
	if v == nil {
		v = h.learnKind(p)
	}
	e.uint32(uint32(v.tag))
	if v.boxed {
		e.walk.follow(e, v.box.encode, words.data, 1)
	} else {
		v.plan.encode(e, unsafe.Pointer(&words.data))
	}
}

func (h *holder) decode(d *Decoder, p unsafe.Pointer) {
	words := (*interfaceWords)(p)
	*words = interfaceWords{}
	if d.byte() == 0 {
		return
	}
	d.pos-- // that was the first byte of the tag
	tag := tag(d.uint32())
	v := h.byTag.load()[tag]
	if v == nil {
		v = h.learnTag(d, tag)
	}
	if v.boxed {
		d.reserve(1, v.least)
		*words = interfaceWords{v.kind, reflect.New(v.typ).UnsafePointer()}
		d.walk.follow(d, v.box.decode, words.data, 1)
	} else {
		words.kind = v.kind
		v.plan.decode(d, unsafe.Pointer(&words.data))
	}
}

func (h *holder) learnKind(p unsafe.Pointer) *held {
	t := reflect.NewAt(h.typ, p).Elem().Elem().Type()
	if registered(tagOf(t)) != t {
		panic(fmt.Sprintf("codec: type %s is not registered; pass it to codec.Register", fullName(t)))
	}
	v, err := h.describe(t)
	if err != nil {
		panic(fmt.Errorf("codec: %w", err))
	}
	h.byKind.add((*interfaceWords)(p).kind, v)
	return v
}

func (h *holder) learnTag(d *Decoder, tag tag) *held {
	t := registered(tag)
	if t == nil || !t.Implements(h.typ) {
		d.Fail(fmt.Errorf("tag %#08x names no registered type that fits %v", tag, h.typ))
	}
	v, err := h.describe(t)
	if err != nil {
		d.Fail(err)
	}
	h.byTag.add(tag, v)
	return v
}

// describe learns how the runtime holds a t by looking at a zero one.
func (h *holder) describe(t reflect.Type) (*held, error) {
	plan, err := planFor(t)
	if err != nil {
		return nil, err
	}
	sample := reflect.New(h.typ)
	sample.Elem().Set(reflect.Zero(t))
	words := (*interfaceWords)(sample.UnsafePointer())
	return &held{
		typ: t, tag: tagOf(t), kind: words.kind, plan: plan,
		boxed: words.data != nil, box: runOf(plan, 0), least: leastBytes(t),
	}, nil
}

// A cache is a map that is read without a lock, because adding to it makes a copy.
// Of two additions that race one may be lost, and is then made again at the next miss.
type cache[K comparable] struct{ current atomic.Pointer[map[K]*held] }

func (c *cache[K]) load() map[K]*held {
	if m := c.current.Load(); m != nil {
		return *m
	}
	return nil
}

func (c *cache[K]) add(key K, v *held) {
	m := map[K]*held{key: v}
	maps.Copy(m, c.load())
	c.current.Store(&m)
}
