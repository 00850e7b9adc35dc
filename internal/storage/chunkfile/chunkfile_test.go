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

// One builder makes chunks of more parts, and then of fewer.
func TestAChunkHasItsPartsInOrder(t *testing.T) {
	var b Builder
	for _, count := range []int{partPages, 8*partPages + 1, partPages + 1, 1} {
		b.Number++
		pageIn := func(slot int) (p Page) {
			le.PutUint64(p[slot:], b.Number<<32|uint64(slot))
			return p
		}
		for slot := range count {
			page := pageIn(slot)
			b.Add(&page)
			clear(page[:])
		}
		chunk, data := b.Finish()
		r, err := NewReader(bytes.NewReader(data), chunk)
		if err != nil {
			t.Fatal(err)
		}
		var got Page
		for slot := range count {
			if err := r.Read(slot, &got); err != nil || got != pageIn(slot) {
				t.Fatalf("slot %d of %d is wrong: %v", slot, count, err)
			}
		}
		if r.Read(count, &got) == nil {
			t.Errorf("a chunk of %d pages has one more", count)
		}
	}
}
