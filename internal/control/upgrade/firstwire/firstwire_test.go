package firstwire

import (
	"go/build"
	"reflect"
	"strings"
	"testing"
)

func TestItRestsOnNothingThatMayChange(t *testing.T) {
	p, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range p.Imports {
		if strings.HasPrefix(path, "rookery/") {
			t.Errorf("it imports %s", path)
		}
	}
}

func TestTheEncodingIsTheFirstRelease(t *testing.T) {
	type size struct{ Rows, Columns uint16 }
	type message struct {
		Byte        uint8
		Flags       [2]bool
		Wide        uint64
		Signed      int
		Texts       []string
		Bytes       []byte
		Some, Empty *size
	}
	want := message{200, [2]bool{true}, 300, -2, []string{"a", ""}, []byte{255}, &size{1, 128}, nil}
	const encoded = "\xc8" + "\x01\x00" + "\xac\x02" + "\x03" + "\x02\x01a\x00" + "\x01\xff" + "\x01\x01\x80\x01" + "\x00"
	if got := string(Append(nil, want)); got != encoded {
		t.Errorf("encoded as %q, want %q", got, encoded)
	}
	var got message
	if err := Decode([]byte(encoded), &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("decoded as %+v, %v", got, err)
	}
	for size := range len(encoded) {
		if Decode([]byte(encoded[:size]), new(message)) == nil {
			t.Errorf("the first %d bytes pass for a message", size)
		}
	}
}
