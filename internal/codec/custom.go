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

func isCustom(t reflect.Type) bool {
	mayHaveMethods := t.PkgPath() != "" || t.Kind() == reflect.Struct
	return mayHaveMethods && reflect.PointerTo(t).Implements(reflect.TypeFor[Custom]())
}

func (c *compiler) custom(t reflect.Type) plan {
	if t.Kind() == reflect.Struct && t.NumField() > 1 {
		for f := range t.Fields() {
			if f.Anonymous && (isCustom(f.Type) || f.Type.Implements(reflect.TypeFor[Custom]())) {
				return c.refuse("%v embeds %v, whose Encode would skip the other fields; name that field", t, f.Type)
			}
		}
	}
	at := func(p unsafe.Pointer) Custom { return reflect.NewAt(t, p).Interface().(Custom) }
	return plan{
		encode: func(e *Encoder, p unsafe.Pointer) { at(p).Encode(e) },
		decode: func(d *Decoder, p unsafe.Pointer) { at(p).Decode(d) },
	}
}
