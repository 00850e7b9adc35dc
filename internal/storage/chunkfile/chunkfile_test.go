package chunkfile

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestNoDamageGivesAWrongPage(t *testing.T) {
	pages := []Page{{}, {1, 2, 3}, {4095: 1}, {}}
	_, _ = rand.NewChaCha8([32]byte{}).Read(pages[3][:])
	b := Builder{Number: 7}
	for i := range pages {
		b.Add(&pages[i])
	}
	c, data := b.Finish()
	countRight := func() (right int) {
		r, err := NewReader(bytes.NewReader(data), c)
		for slot := 0; err == nil && slot < len(pages); slot++ {
			got := Page{100: 9}
			if r.Read(slot, &got) != nil {
				continue
			}
			if right++; got != pages[slot] {
				t.Fatalf("page %d is wrong", slot)
			}
		}
		return right
	}
	if !Is(c, data) || countRight() != len(pages) {
		t.Fatal("a whole chunk cannot be read")
	}
	for i := range data {
		data[i] ^= 1 << (i % 8)
		if countRight(); Is(c, data) {
			t.Fatalf("damage to byte %d does not show", i)
		}
		data[i] ^= 1 << (i % 8)
	}
}
