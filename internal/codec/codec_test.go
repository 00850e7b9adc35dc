package codec

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
)

type (
	errno  uint16
	shape  interface{ area() int }
	square struct{ side int }
	circle struct{ radius int }
	// handle is pointer-shaped, so an interface holds it without a box.
	handle      struct{ to *node }
	pair[T any] struct{ a, b T }
	key         struct {
		name string
		at   [2]int16
	}
	node struct {
		id          int
		next, other *node
	}
	tree struct {
		kids  []tree
		named map[string]tree
		held  any
	}
	state struct {
		flag    bool
		i8      int8
		i16     int16
		i32     int32
		i64     int64
		u8      uint8
		u16     errno
		u32     uint32
		u64     uint64
		f32     float32
		f64     float64
		text    string
		data    []byte
		digest  [5]byte
		regs    [3]uint64
		units   []struct{}
		unit    *struct{}
		nodes   map[key]*node
		set     map[int32]struct{}
		none    map[bool]int
		empty   map[bool]int
		shapes  []shape
		any     []any
		pages   []*page
		inline  map[uint8]page
		tree    tree
		scratch func() `codec:"-"`
	}
	// page is a Custom type that counts its encodings in the Context.
	page struct {
		data  [8]byte
		owner *node
	}
	// onion is a Custom type that nests.
	onion struct{ inner *onion }
)

var errPageSize = errors.New("page too large")

func (s square) area() int  { return s.side * s.side }
func (c *circle) area() int { return 3 * c.radius * c.radius }

func (p *page) Encode(e *Encoder) {
	if count, ok := e.Context.(*int); ok {
		*count++
	}
	e.Bytes(bytes.TrimRight(p.data[:], "\x00"))
	e.Value(&p.owner)
}

func (p *page) Decode(d *Decoder) {
	b := d.Bytes()
	if len(b) > len(p.data) {
		d.Fail(errPageSize)
	}
	copy(p.data[:], b)
	d.Value(&p.owner)
}

func (o *onion) Encode(e *Encoder) { e.Value(&o.inner) }
func (o *onion) Decode(d *Decoder) { d.Value(&o.inner) }

func init() {
	Register((*state)(nil), (*node)(nil), tree{}, square{}, (*circle)(nil), handle{}, errno(0), errno(0),
		pair[int]{}, pair[string]{}, pair[*node]{}, map[int]string(nil), (*page)(nil), (*onion)(nil))
}

func sampleState() *state {
	shared := &page{data: [8]byte{1, 2}, owner: &node{id: 9}}
	s := &state{
		flag: true, i8: math.MinInt8, i16: math.MinInt16, i32: math.MaxInt32, i64: math.MinInt64,
		u8: 200, u16: math.MaxUint16, u32: math.MaxUint32, u64: math.MaxUint64, f32: -1.5, f64: math.Pi,
		text: "rook", data: []byte{1, 2, 3}, digest: [5]byte{4: 9}, regs: [3]uint64{1, 1 << 40, 3},
		units: make([]struct{}, 3), unit: &struct{}{},
		nodes: map[key]*node{}, set: map[int32]struct{}{-1: {}, 7: {}}, none: nil, empty: map[bool]int{},
		shapes: []shape{square{2}, nil, &circle{3}, (*circle)(nil)},
		any: []any{nil, 1, "s", []byte{1}, struct{}{}, errno(2), handle{shared.owner}, handle{},
			pair[int]{1, 2}, pair[string]{"a", "b"}, map[int]string{1: "a"}, square{4}},
		pages:  []*page{shared, nil, shared},
		inline: map[uint8]page{1: {data: [8]byte{7: 1}}, 2: {}},
		tree:   tree{kids: []tree{{held: tree{}}}, named: map[string]tree{"x": {named: map[string]tree{"y": {}}}}},
	}
	last := shared.owner
	for i := range 40 {
		last = &node{id: i, next: last, other: shared.owner}
		s.nodes[key{fmt.Sprint(i % 3), [2]int16{int16(i % 2), int16(20 - i)}}] = last
	}
	return s
}

func roundTrip[T any](t *testing.T, v T) T {
	t.Helper()
	b := Append(nil, v)
	got, err := Decode(b)
	if err != nil {
		t.Fatal(err)
	}
	clear(b) // shows up any aliasing
	return got.(T)
}

func TestEveryKindSurvives(t *testing.T) {
	s := sampleState()
	s.scratch = func() {}
	if got, want := roundTrip(t, s), sampleState(); !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
	if err := Check(); err != nil {
		t.Error(err)
	}
}

func TestInterfaces(t *testing.T) {
	s := roundTrip(t, sampleState())
	if s.shapes[0] != (square{2}) || s.shapes[2].area() != 27 || s.shapes[3].(*circle) != nil {
		t.Errorf("got %#v", s.shapes)
	}
	for _, v := range s.any {
		if got, err := Decode(Append(nil, v)); err != nil || !reflect.DeepEqual(got, v) {
			t.Errorf("%#v came back as %#v, %v", v, got, err)
		}
	}
}

func TestPointersKeepTheirIdentity(t *testing.T) {
	ring := &node{next: &node{}}
	ring.next.next = ring
	got := roundTrip(t, pair[*node]{ring, ring.next})
	if got.a == got.b || got.a.next != got.b || got.b.next != got.a {
		t.Errorf("the ring is broken: %+v", got)
	}
	s := roundTrip(t, sampleState())
	distinct := map[*node]bool{}
	for _, n := range s.nodes {
		distinct[n], distinct[n.next], distinct[n.other] = true, true, true
	}
	if len(distinct) != 41 || !distinct[s.pages[0].owner] || s.pages[0] != s.pages[2] {
		t.Errorf("%d distinct nodes, want 41; pages %v", len(distinct), s.pages)
	}
}

func TestCustomTypesAreWrittenOncePerObject(t *testing.T) {
	count := 0
	(&Encoder{Context: &count}).Append(nil, sampleState())
	if count != 3 {
		t.Errorf("Encode was called %d times, want 3", count)
	}
}

func TestEqualValuesGiveEqualBytesOnAnyGoroutine(t *testing.T) {
	var results [8][]byte
	var group sync.WaitGroup
	for i := range results {
		group.Go(func() {
			v, err := Decode(Append(nil, sampleState()))
			if err != nil {
				t.Error(err)
			}
			results[i] = Append(nil, v)
		})
	}
	group.Wait()
	for _, got := range results {
		if want := Append(nil, sampleState()); !bytes.Equal(got, want) {
			t.Fatalf("got  %x\nwant %x", got, want)
		}
	}
}

func TestDeepValuesNeedNoDeepStack(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(1 << 20))
	const nodes, trees = 1_000_000, 90_000
	var chain *node
	for i := range nodes {
		chain = &node{id: i + 1, next: chain}
	}
	n := roundTrip(t, &page{owner: chain}).owner
	for id := nodes; id > 0; id, n = id-1, n.next {
		if n.id != id {
			t.Fatalf("node %d came back as %d", id, n.id)
		}
	}
	var deep tree
	for range trees / 3 {
		deep = tree{kids: []tree{{named: map[string]tree{"": {held: deep}, "z": {held: 1}}}}}
	}
	deep = roundTrip(t, deep)
	for range trees / 3 {
		deep = deep.kids[0].named[""].held.(tree)
	}
	if deep.kids != nil {
		t.Error("the tree grew")
	}
}

func panicOf(f func()) (message string) {
	defer func() { message = fmt.Sprint(recover()) }()
	f()
	return ""
}

func TestWhatCannotBeSavedIsRefused(t *testing.T) {
	type (
		stranger struct{}
		waiter   struct{ wake func() }
		wrapper  struct {
			page
			dirty bool
		}
	)
	var e Encoder
	for want, f := range map[string]func(){
		"codec.stranger is not registered": func() { e.Append(nil, tree{held: stranger{}}) },
		"codec.waiter.wake: func()":        func() { pointee(&[]waiter{{wake: nil}}) },
		"chan int cannot be saved":         func() { pointee(new(chan int)) },
		"have no order":                    func() { pointee(new(map[pair[*node]]int)) },
		"embeds codec.page":                func() { pointee(&wrapper{page{}, true}) },
		"the same tag":                     func() { type square struct{}; Register(square{}) },
	} {
		if got := panicOf(f); !strings.Contains(got, want) {
			t.Errorf("got %q, want a panic with %q", got, want)
		}
	}
	if !bytes.Equal(e.Append(nil, sampleState()), Append(nil, sampleState())) {
		t.Error("a panic spoiled the encoder")
	}
}
