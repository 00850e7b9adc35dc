package codec

import (
	"reflect"
	"unsafe"
)

// Custom is implemented by the pointer to a type that writes and reads itself. The codec still
// keeps the identity of pointers to it, so Encode is called once for each object.
//
// Decode must read exactly what Encode wrote. It must not trust what it reads, nor keep the
// address of a receiver that is held by value in a map.
type Custom interface {
	Encode(*Encoder)
	Decode(*Decoder)
}

// Sole is a Custom type that can say that only one pointer to it is in the value. Encoding then need not look for it, nor remember it.
type Sole interface {
	Custom
	Sole() bool
}

func isCustom(t reflect.Type) bool {
	mayHaveMethods := t.PkgPath() != "" || t.Kind() == reflect.Struct
	return mayHaveMethods && reflect.PointerTo(t).Implements(reflect.TypeFor[Custom]())
}

func (c *compiler) custom(t reflect.Type) *plan {
	if t.Kind() == reflect.Struct && t.NumField() > 1 {
		for f := range t.Fields() {
			if f.Anonymous && (isCustom(f.Type) || f.Type.Implements(reflect.TypeFor[Custom]())) {
				c.refuse("%v embeds %v, whose Encode would skip the other fields; name that field", t, f.Type)
			}
		}
	}
	sample := reflect.Zero(reflect.PointerTo(t)).Interface().(Custom)
	return &plan{methods: (*interfaceWords)(unsafe.Pointer(&sample)).kind}
}

// customAt returns the value at an address, which is of the plan's Custom type.
func (pl *plan) customAt(p unsafe.Pointer) Custom {
	return *(*Custom)(unsafe.Pointer(&interfaceWords{pl.methods, p}))
}
