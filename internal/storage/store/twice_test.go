package store

import (
	"bytes"
	"crypto/rand"
	"os"
	"slices"
	"testing"

	"rookery/internal/storage/image"
)

func TestPutTwiceLeavesBothCopies(t *testing.T) {
	t.Parallel()
	s, spare, path := ForFolders{Store: Store(t.TempDir())}, Spare(t.TempDir()+"/files"), t.TempDir()+"/file"
	text := []byte(rand.Text())
	for _, c := range []struct {
		data    []byte
		secured bool
	}{
		{text, true}, {text, true}, {slices.Concat(text, make([]byte, 200<<10), text, make([]byte, 120<<10-2*len(text))), true},
		{nil, false}, {make([]byte, wholeInMemory+1), false},
	} {
		if err := os.WriteFile(path, c.data, 0o600); err != nil {
			t.Fatal(err)
		}
		f, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		e, secured, err := s.PutTwice(f, spare)
		f.Close()
		if err != nil || secured != c.secured || e.Content != image.Sum(c.data) || !s.Has(e.Content) {
			t.Fatalf("%d bytes: got %+v, %v, %v", len(c.data), e, secured, err)
		}
		for _, in := range []Store{s.Store, Store(spare)} {
			if kept, err := os.ReadFile(in.object(e.Content)); secured && !bytes.Equal(kept, c.data) {
				t.Errorf("%s has %d bytes for %d: %v", in, len(kept), len(c.data), err)
			}
		}
		os.RemoveAll(string(spare)) // which must be made again, even for a file that the store has
	}
}
