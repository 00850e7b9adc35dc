package codec

import (
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"reflect"
	"slices"
	"sync"
)

// A tag names a registered type in the bytes. It is odd, so that one zero byte can stand for nil.
type tag uint32

var registry struct {
	sync.Mutex
	types map[tag]reflect.Type
}

// usualTypes is about how many the command registers.
const usualTypes = 1024

func init() {
	registry.types = make(map[tag]reflect.Type, usualTypes)
	Register(false, "", []byte(nil), struct{}{}, float32(0), float64(0),
		int(0), int8(0), int16(0), int32(0), int64(0), uint(0), uint8(0), uint16(0), uint32(0), uint64(0))
}

// Register lets interfaces hold the types of these values. T and *T are different types.
// It only hashes their names, so it is cheap enough for init, and the order of calls has no effect.
func Register(values ...any) {
	registry.Lock()
	defer registry.Unlock()
	for _, v := range values {
		t := reflect.TypeOf(v)
		if t == nil {
			panic("codec: cannot register nil; pass a typed value such as (*T)(nil)")
		}
		tag := tagOf(t)
		if other := registry.types[tag]; other != nil && other != t {
			panic(fmt.Sprintf("codec: %s and %s have the same tag; rename one", fullName(t), fullName(other)))
		}
		registry.types[tag] = t
	}
}

// Check compiles every registered type, and reports those that cannot be encoded.
// Without it, such a type is noticed only when a value of it is first met.
func Check() error {
	var errs []error
	for _, t := range Registered() {
		_, err := planFor(t)
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// Registered lists the types that interfaces may hold, always in the same order.
func Registered() (types []reflect.Type) {
	registry.Lock()
	defer registry.Unlock()
	for _, tag := range slices.Sorted(maps.Keys(registry.types)) {
		types = append(types, registry.types[tag])
	}
	return types
}

func registered(tag tag) reflect.Type {
	registry.Lock()
	defer registry.Unlock()
	return registry.types[tag]
}

func tagOf(t reflect.Type) tag {
	h := fnv.New32a()
	h.Write([]byte(fullName(t)))
	return tag(h.Sum32() | 1)
}

func fullName(t reflect.Type) string {
	switch path := t.PkgPath(); {
	case path != "":
		return path + "." + t.Name()
	case t.Kind() == reflect.Pointer:
		return "*" + fullName(t.Elem())
	case t.Kind() == reflect.Slice:
		return "[]" + fullName(t.Elem())
	}
	return t.String()
}
