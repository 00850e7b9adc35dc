package firstwire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"reflect"
)

// Tag is the four bytes before a message, which are a hash of its type's full name.
func Tag(name string) uint32 {
	h := fnv.New32a()
	h.Write([]byte(name))
	return h.Sum32() | 1
}

// Append encodes a struct as its fields in order. A byte or a boolean takes a byte, and any other integer a varint.
// A string or a slice follows its length, and what a pointer points at follows a 1.
func Append(b []byte, value any) []byte { return appendValue(b, reflect.ValueOf(value)) }

func appendValue(b []byte, v reflect.Value) []byte {
	switch kind := v.Kind(); {
	case kind == reflect.Uint8:
		return append(b, byte(v.Uint()))
	case v.CanUint():
		return binary.AppendUvarint(b, v.Uint())
	case v.CanInt():
		return binary.AppendVarint(b, v.Int())
	case kind == reflect.String:
		return append(binary.AppendUvarint(b, uint64(v.Len())), v.String()...)
	case kind == reflect.Pointer && !v.IsNil():
		return appendValue(append(b, 1), v.Elem())
	case kind == reflect.Bool && v.Bool():
		return append(b, 1)
	case kind == reflect.Pointer, kind == reflect.Bool:
		return append(b, 0)
	case kind == reflect.Slice:
		b = binary.AppendUvarint(b, uint64(v.Len()))
	}
	for _, part := range parts(v) {
		b = appendValue(b, part)
	}
	return b
}

// parts lists the fields of a struct, or the elements of an array or a slice.
func parts(v reflect.Value) []reflect.Value {
	count, part := v.Len, v.Index
	if v.Kind() == reflect.Struct {
		count, part = v.NumField, v.Field
	}
	all := make([]reflect.Value, count())
	for i := range all {
		all[i] = part(i)
	}
	return all
}

// Decode reads all of data into what ptr points at. Slices of bytes point into data.
func Decode(data []byte, ptr any) error {
	d := decoder{rest: data}
	if d.value(reflect.ValueOf(ptr).Elem()); d.failed || len(d.rest) > 0 {
		return fmt.Errorf("%w: %d bytes are no %T", errMalformed, len(data), ptr)
	}
	return nil
}

// DecodeStart is Decode for a value that has only the first fields of what was sent.
func DecodeStart(data []byte, ptr any) error {
	d := decoder{rest: data}
	if d.value(reflect.ValueOf(ptr).Elem()); d.failed {
		return fmt.Errorf("%w: %d bytes do not begin with a %T", errMalformed, len(data), ptr)
	}
	return nil
}

var errMalformed = errors.New("the old chip sent a malformed message")

// A decoder gives zeros once it has failed.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) take(size int) (taken []byte) {
	if size > len(d.rest) {
		d.rest, d.failed = nil, true
		return make([]byte, size)
	}
	taken, d.rest = d.rest[:size:size], d.rest[size:]
	return taken
}

// upTo reads a varint that must not exceed a limit.
func (d *decoder) upTo(limit uint64) uint64 {
	x, size := binary.Uvarint(d.rest)
	if size <= 0 || x > limit {
		d.rest, d.failed = nil, true
		return 0
	}
	d.rest = d.rest[size:]
	return x
}

func (d *decoder) length() int { return int(d.upTo(uint64(len(d.rest)))) }

func (d *decoder) value(v reflect.Value) {
	switch kind := v.Kind(); {
	case kind == reflect.Uint8:
		v.SetUint(uint64(d.take(1)[0]))
	case kind == reflect.Bool:
		v.SetBool(d.upTo(1) == 1)
	case v.CanUint():
		v.SetUint(d.upTo(1<<v.Type().Bits() - 1))
	case v.CanInt():
		zigzag := d.upTo(1<<v.Type().Bits() - 1)
		v.SetInt(int64(zigzag>>1) ^ -int64(zigzag&1))
	case kind == reflect.String:
		v.SetString(string(d.take(d.length())))
	case kind == reflect.Pointer:
		if d.upTo(1) == 1 {
			v.Set(reflect.New(v.Type().Elem()))
			d.value(v.Elem())
		}
	case v.Type() == reflect.TypeFor[[]byte]():
		v.SetBytes(d.take(d.length()))
	case kind == reflect.Slice:
		count := d.length()
		v.Grow(count)
		v.SetLen(count)
		fallthrough
	default:
		for _, part := range parts(v) {
			d.value(part)
		}
	}
}
