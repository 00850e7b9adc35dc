package kernel_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/storage/image"
)

// A distorter changes messages at random. It prefers values at the edges, and those that it has seen in other messages.
type distorter struct {
	*rand.Rand
	numbers []uint64
	texts   []string
	hashes  []image.Hash
}

var (
	edgeNumbers = []int64{0, 1, 2, 3, 4, 7, 64, 65, 255, 4096, 1 << 20, math.MaxInt32, 1 << 31, 1 << 40, 1 << 62, math.MaxInt64, math.MinInt64, -1, -2, -5000,
		abi.S_IFDIR | 0o755, abi.S_IFREG | 0o755, abi.S_IFLNK | 0o777, abi.S_IFIFO | 0o666, abi.S_IFCHR | 0o666, abi.S_IFSOCK | 0o666}
	edgeTexts = []string{"", ".", "..", "/", "//", "a/b", "../..", "/tmp", "/proc", "/dev/pts", "/job/dir", "var", "\x00", "\xff\xff\xff\xff\xff", strings.Repeat("\x7f", 32), strings.Repeat("n", 5000)}
)

func oneOf[T any](d *distorter, all []T) T { return all[d.IntN(len(all))] }

// partsOf lists a value and all that can be set in it.
func partsOf(v reflect.Value) []reflect.Value {
	parts := []reflect.Value{v}
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			parts = append(parts, partsOf(v.Elem())...)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() {
				parts = append(parts, partsOf(v.Field(i))...)
			}
		}
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			parts = append(parts, partsOf(v.Index(i))...)
		}
	}
	return parts
}

func copyOf(m any) reflect.Value {
	same, _ := codec.Decode(codec.Append(nil, m))
	v := reflect.New(reflect.TypeOf(m)).Elem()
	v.Set(reflect.ValueOf(same))
	return v
}

func (d *distorter) learn(m any) {
	for _, v := range partsOf(copyOf(m)) {
		switch {
		case v.CanInt() && !slices.Contains(d.numbers, uint64(v.Int())):
			d.numbers = append(d.numbers, uint64(v.Int()))
		case v.CanUint() && !slices.Contains(d.numbers, v.Uint()):
			d.numbers = append(d.numbers, v.Uint())
		case v.Kind() == reflect.String && !slices.Contains(d.texts, v.String()):
			d.texts = append(d.texts, v.String())
		}
	}
}

// distort returns a copy with a few changes.
func (d *distorter) distort(m any) any {
	v := copyOf(m)
	for more := true; more; more = d.IntN(3) == 0 {
		d.change(oneOf(d, partsOf(v)))
	}
	return v.Interface()
}

func (d *distorter) invent(t reflect.Type) any {
	v := reflect.New(t).Elem()
	d.change(v)
	return v.Interface()
}

func (d *distorter) number(old uint64) uint64 {
	return oneOf(d, []uint64{old + 1, old - 1, uint64(d.IntN(20)), oneOf(d, d.numbers), oneOf(d, d.numbers), uint64(oneOf(d, edgeNumbers)), uint64(oneOf(d, edgeNumbers)), d.Uint64()})
}

func (d *distorter) change(v reflect.Value) {
	switch t := v.Type(); {
	case t == reflect.TypeFor[image.Hash]():
		v.Set(reflect.ValueOf(oneOf(d, d.hashes)))
	case v.CanInt():
		v.SetInt(int64(d.number(uint64(v.Int()))))
	case v.CanUint():
		v.SetUint(d.number(v.Uint()))
	case t.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case t.Kind() == reflect.String:
		v.SetString(oneOf(d, slices.Concat(edgeTexts, d.texts)))
	case d.IntN(4) == 0:
		v.SetZero()
	case t.Kind() == reflect.Pointer:
		v.Set(reflect.New(t.Elem()))
		d.change(v.Elem())
	case t.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() && d.IntN(2) == 0 {
				d.change(v.Field(i))
			}
		}
	case t.Kind() == reflect.Array:
		d.change(v.Index(d.IntN(v.Len())))
	case t.Kind() == reflect.Map:
		v.Set(reflect.MakeMap(t))
		v.SetMapIndex(reflect.ValueOf(d.invent(t.Key())), reflect.ValueOf(d.invent(t.Elem())))
	case t == reflect.TypeFor[[]byte]():
		v.SetBytes([]byte(strings.Repeat(oneOf(d, slices.Concat(edgeTexts, d.texts)), oneOf(d, []int{1, 1, 1, 8, 66 * 8}))))
		v.SetLen(min(v.Len(), 300_000))
	case t.Kind() == reflect.Slice && v.Len() > 0 && d.IntN(2) == 0:
		v.Set(reflect.Append(v, v.Index(d.IntN(v.Len()))))
	case t.Kind() == reflect.Slice:
		v.Set(reflect.Append(v, reflect.ValueOf(d.invent(t.Elem()))))
	}
}
