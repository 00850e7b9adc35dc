package codec

import (
	"encoding/binary"
	"reflect"
	"unsafe"
)

// scalar returns the plan for a kind of value that holds no other.
func scalar(kind reflect.Kind) (plan, bool) {
	switch kind {
	case reflect.Bool:
		return plan{encodeByte, decodeBool}, true
	case reflect.Uint8, reflect.Int8:
		return plan{encodeByte, decodeByte}, true
	case reflect.Uint16:
		return plan{encodeUint[uint16], decodeUint[uint16]}, true
	case reflect.Uint32:
		return plan{encodeUint[uint32], decodeUint[uint32]}, true
	case reflect.Uint64:
		return plan{encodeUint[uint64], decodeUint[uint64]}, true
	case reflect.Uint, reflect.Uintptr:
		return plan{encodeUint[uint], decodeUint[uint]}, true
	case reflect.Int16:
		return plan{encodeInt[int16], decodeInt[int16]}, true
	case reflect.Int32:
		return plan{encodeInt[int32], decodeInt[int32]}, true
	case reflect.Int64:
		return plan{encodeInt[int64], decodeInt[int64]}, true
	case reflect.Int:
		return plan{encodeInt[int], decodeInt[int]}, true
	case reflect.Float32:
		return plan{encodeFloat32, decodeFloat32}, true
	case reflect.Float64:
		return plan{encodeFloat64, decodeFloat64}, true
	case reflect.String:
		return plan{encodeString, decodeString}, true
	}
	return plan{}, false
}

type (
	unsigned interface {
		uint16 | uint32 | uint64 | uint
	}
	signed interface{ int16 | int32 | int64 | int }
)

func encodeByte(e *Encoder, p unsafe.Pointer) { e.buf = append(e.buf, *(*byte)(p)) }
func decodeByte(d *Decoder, p unsafe.Pointer) { *(*byte)(p) = d.byte() }

func decodeBool(d *Decoder, p unsafe.Pointer) {
	b := d.byte()
	if b > 1 {
		d.Fail(errRange)
	}
	*(*bool)(p) = b == 1
}

func encodeUint[T unsigned](e *Encoder, p unsafe.Pointer) { e.Uint(uint64(*(*T)(p))) }

func decodeUint[T unsigned](d *Decoder, p unsafe.Pointer) {
	x := d.Uint()
	if uint64(T(x)) != x {
		d.Fail(errRange)
	}
	*(*T)(p) = T(x)
}

// encodeInt moves the sign to the lowest bit, so that small negative numbers are short too.
func encodeInt[T signed](e *Encoder, p unsafe.Pointer) {
	x := int64(*(*T)(p))
	e.Uint(uint64(x<<1 ^ x>>63))
}

func decodeInt[T signed](d *Decoder, p unsafe.Pointer) {
	u := d.Uint()
	x := int64(u>>1) ^ -int64(u&1)
	if int64(T(x)) != x {
		d.Fail(errRange)
	}
	*(*T)(p) = T(x)
}

// Floats travel as their bits, which keeps the payload of a NaN.

func encodeFloat32(e *Encoder, p unsafe.Pointer) { e.uint32(*(*uint32)(p)) }
func decodeFloat32(d *Decoder, p unsafe.Pointer) { *(*uint32)(p) = d.uint32() }

func encodeFloat64(e *Encoder, p unsafe.Pointer) {
	e.buf = binary.LittleEndian.AppendUint64(e.buf, *(*uint64)(p))
}

func decodeFloat64(d *Decoder, p unsafe.Pointer) {
	*(*uint64)(p) = binary.LittleEndian.Uint64(d.take(8))
}

func encodeString(e *Encoder, p unsafe.Pointer) {
	s := *(*string)(p)
	e.Uint(uint64(len(s)))
	e.buf = append(e.buf, s...)
}

func decodeString(d *Decoder, p unsafe.Pointer) { *(*string)(p) = string(d.Bytes()) }
