package codec

import (
	"cmp"
	"reflect"
	"slices"
	"sync"
	"unsafe"
)

// A mapPlan writes a map as its length plus one (zero for nil), then its entries by rising key.
// The entries are sorted before any is written, because writing one numbers its pointers.
type mapPlan struct {
	typ        reflect.Type
	key, value *plan
	compare    comparison
	scratch    sync.Pool // of *entries
}

// entries is room for copies of a map's entries, which have no address while they are in the map.
type entries struct {
	target       unsafe.Pointer // the map
	m            reflect.Value  // target, seen as a map
	iter         reflect.MapIter
	keys, values reflect.Value // slices, zeroed between uses
	order        []int
}

func (c *compiler) mapping(t reflect.Type) *plan {
	m := &mapPlan{typ: t, key: c.plan(t.Key()), value: c.plan(t.Elem()), compare: comparisonOf(t.Key())}
	if m.compare == nil {
		c.refuse("the keys of %v have no order; use integers, strings, or arrays and structs of them", t)
	}
	return &plan{typ: t, least: m.key.least + m.value.least, entries: m}
}

// mapping is given a map that is not nil.
func (e *Encoder) mapping(pl *plan, target unsafe.Pointer) {
	n := valueOf(descriptorOf(pl.typ), target).Len()
	e.Uint(uint64(n) + 1)
	if n > 0 {
		e.follow(pl, target, n)
	}
}

func (d *Decoder) mapping(pl *plan, p *unsafe.Pointer) {
	n := d.Uint()
	if n == 0 {
		*p = nil
		return
	}
	n--
	d.reserve(n, pl.least)
	*p = reflect.MakeMapWithSize(pl.typ, int(n)).UnsafePointer()
	if n > 0 {
		d.follow(pl, *p, int(n))
	}
}

func (m *mapPlan) encodeEntries(e *Encoder, target unsafe.Pointer, n int) {
	s := m.borrow(target, n)
	s.iter.Reset(s.m)
	for i := 0; s.iter.Next(); i++ {
		s.keys.Index(i).SetIterKey(&s.iter)
		s.values.Index(i).SetIterValue(&s.iter)
		s.order = append(s.order, i)
	}
	keys, keySize := s.keys.UnsafePointer(), int(m.typ.Key().Size())
	values, valueSize := s.values.UnsafePointer(), int(m.typ.Elem().Size())
	slices.SortFunc(s.order, func(i, j int) int {
		return m.compare(unsafe.Add(keys, i*keySize), unsafe.Add(keys, j*keySize))
	})
	for _, i := range s.order {
		e.run(m.key, unsafe.Add(keys, i*keySize), 1)
		e.run(m.value, unsafe.Add(values, i*valueSize), 1)
		s.zero(i)
	}
	m.giveBack(s)
}

func (m *mapPlan) decodeEntries(d *Decoder, target unsafe.Pointer, n int) {
	s := m.borrow(target, 1)
	key, value := s.keys.Index(0), s.values.Index(0)
	for range n {
		d.run(m.key, s.keys.UnsafePointer(), 1)
		d.run(m.value, s.values.UnsafePointer(), 1)
		s.m.SetMapIndex(key, value)
		s.zero(0)
	}
	m.giveBack(s)
}

// borrow returns room for n entries of the map at target.
func (m *mapPlan) borrow(target unsafe.Pointer, n int) *entries {
	s, _ := m.scratch.Get().(*entries)
	if s == nil || s.keys.Len() < n {
		s = &entries{
			keys:   reflect.MakeSlice(reflect.SliceOf(m.typ.Key()), n, n),
			values: reflect.MakeSlice(reflect.SliceOf(m.typ.Elem()), n, n),
			order:  make([]int, 0, n),
		}
		s.m = reflect.NewAt(m.typ, unsafe.Pointer(&s.target)).Elem()
	}
	s.target = target
	return s
}

func (m *mapPlan) giveBack(s *entries) {
	s.target, s.order = nil, s.order[:0]
	s.iter.Reset(reflect.Value{})
	m.scratch.Put(s)
}

func (s *entries) zero(i int) {
	s.keys.Index(i).SetZero()
	s.values.Index(i).SetZero()
}

// A comparison orders two keys, given their addresses. It returns 0 only for equal keys.
type comparison func(a, b unsafe.Pointer) int

func compare[T cmp.Ordered](a, b unsafe.Pointer) int { return cmp.Compare(*(*T)(a), *(*T)(b)) }

var scalarComparisons = [reflect.UnsafePointer + 1]comparison{
	reflect.Bool: compare[uint8], reflect.String: compare[string], reflect.Uintptr: compare[uintptr],
	reflect.Int: compare[int], reflect.Uint: compare[uint],
	reflect.Int8: compare[int8], reflect.Uint8: compare[uint8],
	reflect.Int16: compare[int16], reflect.Uint16: compare[uint16],
	reflect.Int32: compare[int32], reflect.Uint32: compare[uint32],
	reflect.Int64: compare[int64], reflect.Uint64: compare[uint64],
}

// comparisonOf returns nil if keys of type t have no order, or if saving them would lose a part.
func comparisonOf(t reflect.Type) comparison {
	type part struct {
		compare comparison
		offset  uintptr
	}
	var parts []part
	switch t.Kind() {
	case reflect.Array:
		elem := comparisonOf(t.Elem())
		for i := range uintptr(t.Len()) {
			parts = append(parts, part{elem, i * t.Elem().Size()})
		}
	case reflect.Struct:
		for f := range t.Fields() {
			if f.Tag.Get("codec") == "-" {
				return nil
			}
		}
		for _, f := range savedFields(t) {
			parts = append(parts, part{comparisonOf(f.Type), f.Offset})
		}
	default:
		return scalarComparisons[t.Kind()]
	}
	if slices.ContainsFunc(parts, func(p part) bool { return p.compare == nil }) {
		return nil
	}
	return func(a, b unsafe.Pointer) int {
		for _, p := range parts {
			if order := p.compare(unsafe.Add(a, p.offset), unsafe.Add(b, p.offset)); order != 0 {
				return order
			}
		}
		return 0
	}
}
