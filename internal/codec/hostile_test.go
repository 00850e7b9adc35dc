package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"reflect"
	"runtime"
	"testing"
)

// forged returns the tag of v's type, followed by body.
func forged(v any, body ...byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(tagOf(reflect.TypeOf(v)))), body...)
}

func TestBadInputIsAnError(t *testing.T) {
	for name, c := range map[string]struct {
		input []byte
		want  error
	}{
		"trailing byte":     {forged(1, 2, 0), errTrailing},
		"bool of 2":         {forged(true, 2), errRange},
		"wide uint16":       {forged(errno(0), 0xff, 0xff, 0x04), errRange},
		"endless number":    {forged(1, bytes.Repeat([]byte{0xff}, 20)...), errRange},
		"dangling pointer":  {forged(&node{}, pointerSeen), errReference},
		"page used as node": {forged(&page{}, pointerNew, 0, pointerSeen), errReference},
		"huge map":          {forged(map[int]string{}, 0xff, 0xff, 0xff, 0xff, 0x7f), errShort},
		"custom failure":    {forged(&page{}, pointerNew, 9, 1, 2, 3, 4, 5, 6, 7, 8, 9, 0), errPageSize},
		"endless nesting":   {forged(&onion{}, bytes.Repeat([]byte{pointerNew}, 10<<20)...), errNesting},
	} {
		if v, err := Decode(c.input); v != nil || !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, %v; want the error %q", name, v, err, c.want)
		}
	}
}

func TestAnInterfaceRefusesATypeWithoutItsMethods(t *testing.T) {
	b := bytes.Replace(Append(nil, &state{shapes: []shape{square{1}}}), forged(square{}), forged(1), 1)
	if _, err := Decode(b); err == nil {
		t.Error("an int was accepted as a shape")
	}
}

func TestEveryTruncationIsAnError(t *testing.T) {
	var d Decoder
	b := Append(nil, sampleState())
	for n := range len(b) + 1 {
		if _, err := d.Decode(b[:n]); (err == nil) != (n == len(b)) {
			t.Fatalf("%d of %d bytes: %v", n, len(b), err)
		}
	}
}

func TestNestedSlicesCannotEachClaimTheWholeInput(t *testing.T) {
	input := forged(tree{}, bytes.Repeat(binary.AppendUvarint(nil, 10_000), 50_000)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Decode(input)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; err == nil || used > 32*uint64(len(input)) {
		t.Errorf("%d bytes of input allocated %d; error %v", len(input), used, err)
	}
}

// FuzzDecode checks that decoding never panics, and that whatever it accepts can be saved again.
func FuzzDecode(f *testing.F) {
	s := sampleState()
	for _, v := range append(s.any, s, s.tree, s.pages[0], &onion{&onion{}}) {
		f.Add(Append(nil, v))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		v, err := Decode(input)
		if err != nil {
			return
		}
		first := Append(nil, v)
		if v, err = Decode(first); err != nil {
			t.Fatal(err)
		}
		if second := Append(nil, v); !bytes.Equal(first, second) {
			t.Fatalf("first  %x\nsecond %x", first, second)
		}
	})
}
