package snapshot

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"rookery/internal/harness/seeds"
)

// heapPage has zeros, words of every length, and words that differ from an earlier one in any number of bytes.
func heapPage(r *rand.Rand) []byte {
	page, zeros, last := make([]byte, pageSize), r.IntN(20), r.Uint64()
	for at := 0; at < pageSize; at += 8 {
		word := r.Uint64() >> r.IntN(65)
		switch kind := r.IntN(4 + zeros); {
		case kind < 3:
			word = last ^ word>>(kind*24)
			last = word
		case kind > 3:
			word, at = 0, min(at+r.IntN(zeros)*8, pageSize-8)
		}
		binary.LittleEndian.PutUint64(page[at:], word)
	}
	return page
}

func TestBlocksComeBack(t *testing.T) {
	r, forms := seeds.Rand(1, 0), map[byte]int{}
	for key := range uint64(3000) {
		data := heapPage(r)
		if key%10 == 0 {
			data = data[:r.IntN(pageSize)]
		}
		stored := appendBlock([]byte("before"), key, data)[len("before"):]
		forms[stored[0]]++
		if got, err := readBlock(key, stored, nil); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("block %d, of form %d, has changed: %v", key, stored[0], err)
		}
		if _, err := readBlock(key+1, stored, nil); err == nil {
			t.Fatalf("block %d passes for another", key)
		}
		stored[r.IntN(len(stored))] ^= 1 << r.IntN(8)
		if _, err := readBlock(key, stored, nil); err == nil {
			t.Fatalf("damage to block %d goes unseen", key)
		}
	}
	if forms[formS2] < 300 || forms[formWords] < 300 {
		t.Errorf("the forms were used %v times", forms)
	}
}
