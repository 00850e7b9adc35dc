package codec

import (
	"fmt"
	"reflect"
	"sync"
	"unsafe"
)

// A plan writes and reads the values of one type, given their addresses.
//
// The plan of a recursive type is referred to before it is filled in. So a plan keeps the
// addresses of others, and never copies their functions.
type plan struct {
	encode func(*Encoder, unsafe.Pointer)
	decode func(*Decoder, unsafe.Pointer) // overwrites all that encode reads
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

// pointee returns the plan and the address of what the argument of Value points at.
func pointee(ptr any) (*plan, unsafe.Pointer) {
	v := reflect.ValueOf(ptr)
	if v.Kind() != reflect.Pointer || v.IsNil() {
		panic(fmt.Sprintf("codec: Value needs a pointer that is not nil, and got %T", ptr))
	}
	p, err := planFor(v.Type().Elem())
	if err != nil {
		panic(fmt.Errorf("codec: %w", err))
	}
	return p, v.UnsafePointer()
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
		p = new(plan)
		c.begun[t] = p
		*p = c.compile(t)
	}
	return p
}

func (c *compiler) compile(t reflect.Type) plan {
	if isCustom(t) {
		return c.custom(t)
	}
	switch t.Kind() {
	case reflect.Struct:
		return c.structure(t)
	case reflect.Array:
		return c.array(t)
	case reflect.Slice:
		return c.slice(t)
	case reflect.Pointer:
		return c.pointer(t)
	case reflect.Map:
		return c.mapping(t)
	case reflect.Interface:
		holder := &holder{typ: t}
		return plan{holder.encode, holder.decode}
	}
	if p, ok := scalar(t.Kind()); ok {
		return p
	}
	return c.refuse("%v cannot be saved; replace it with data, or tag the field `codec:\"-\"`", t)
}

func (c *compiler) refuse(format string, args ...any) plan {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
	return plan{}
}

// savedFields returns the fields of a struct that are written. It leaves out those of no size,
// whose address may lie past the end of the struct.
func savedFields(t reflect.Type) []reflect.StructField {
	var saved []reflect.StructField
	for i := range t.NumField() {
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
