package sieve

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"rookery/internal/storage/image"
)

func someHashes(count int) (hashes []image.Hash) {
	for i := range count {
		hashes = append(hashes, image.Sum(fmt.Append(nil, i)))
	}
	return hashes
}

func TestAHashIsFoundWhereverItIsCut(t *testing.T) {
	hashes := someHashes(1000)
	s := Of(slices.Values(hashes))
	for place := range stride * (len(image.Hash{}) + 1) {
		cut, before := place/stride, make([]byte, place%stride)
		h, found := hashes[cut], Found{}
		s.Sift(slices.Concat(before, h[:cut]), found)
		s.Sift(slices.Concat(before, h[cut:]), found)
		if got := slices.DeleteFunc(slices.Clone(hashes), func(h image.Hash) bool { return !found.Has(h) }); !slices.Equal(got, []image.Hash{h}) {
			t.Errorf("cut at %d, it finds %v", cut, got)
		}
	}
	if !s.Has(hashes[7]) || s.Has(image.Sum([]byte("other"))) {
		t.Error("it does not have just what it was made of")
	}
}

func BenchmarkSift(b *testing.B) {
	data := make([]byte, 1<<20)
	rand.Read(data)
	for _, count := range []int{1000, 1_000_000} {
		s := Of(slices.Values(someHashes(count)))
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				s.Sift(data, Found{})
			}
		})
	}
}
