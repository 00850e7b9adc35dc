package codec

import (
	"fmt"
	"reflect"
	"unsafe"
)

// A struct is written as one flat list of fields, those of the structs inside it included, and the commonest
// kinds need no call. An instance that has just been woken finds nothing in the processor's caches, so what
// a message costs is the number of places that its plan is spread over.

type field struct {
	kind   reflect.Kind // Invalid if the plan is needed
	offset uint32
	*plan
}

func (c *compiler) flatten(fields []field, t reflect.Type, at uintptr) []field {
	for _, f := range savedFields(t) {
		if c.err != nil {
			break
		}
		switch kind := f.Type.Kind(); {
		case isCustom(f.Type):
			fields = append(fields, field{reflect.Invalid, uint32(at + f.Offset), c.plan(f.Type)})
		case kind == reflect.Struct:
			fields = c.flatten(fields, f.Type, at+f.Offset)
		default:
			fields = append(fields, field{kind, uint32(at + f.Offset), c.plan(f.Type)})
		}
		if c.err != nil {
			c.err = fmt.Errorf("%v.%s: %w", t, f.Name, c.err)
		}
	}
	return fields
}

func (c *compiler) structure(t reflect.Type) plan {
	fields := c.flatten(nil, t, 0)
	return plan{
		encode: func(e *Encoder, p unsafe.Pointer) { e.fields(fields, p) },
		decode: func(d *Decoder, p unsafe.Pointer) { d.fields(fields, p) },
	}
}

// fields relies on nil being one zero byte, whatever it is the nil of.
func (e *Encoder) fields(fields []field, base unsafe.Pointer) {
	for _, f := range fields {
		switch p := unsafe.Add(base, f.offset); f.kind {
		case reflect.Bool, reflect.Uint8:
			e.buf = append(e.buf, *(*byte)(p))
		case reflect.Uint16:
			e.Uint(uint64(*(*uint16)(p)))
		case reflect.Uint32:
			e.Uint(uint64(*(*uint32)(p)))
		case reflect.Uint64:
			e.Uint(*(*uint64)(p))
		case reflect.Int:
			encodeInt[int](e, p)
		case reflect.Int64:
			encodeInt[int64](e, p)
		case reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface:
			if *(*unsafe.Pointer)(p) == nil {
				e.buf = append(e.buf, 0)
				continue
			}
			fallthrough
		default:
			f.encode(e, p)
		}
	}
}

func (d *Decoder) fields(fields []field, base unsafe.Pointer) {
	for _, f := range fields {
		switch p := unsafe.Add(base, f.offset); f.kind {
		case reflect.Bool:
			decodeBool(d, p)
		case reflect.Uint8:
			decodeByte(d, p)
		case reflect.Uint16:
			decodeUint[uint16](d, p)
		case reflect.Uint32:
			decodeUint[uint32](d, p)
		case reflect.Uint64:
			*(*uint64)(p) = d.Uint()
		case reflect.Int:
			decodeInt[int](d, p)
		case reflect.Int64:
			decodeInt[int64](d, p)
		case reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface:
			if *(*unsafe.Pointer)(p) == nil && d.pos < len(d.buf) && d.buf[d.pos] == 0 {
				d.pos++
				continue
			}
			fallthrough
		default:
			f.decode(d, p)
		}
	}
}
