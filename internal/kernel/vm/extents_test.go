package vm

import (
	"math/rand/v2"
	"testing"
)

func TestExtentsAgreeWithAnArray(t *testing.T) {
	const pages = 100
	var want [pages]extent
	var x extents
	random := rand.New(rand.NewPCG(1, 2))
	for chunk := range uint64(3000) {
		before, gone := want, extents(nil)
		if first := random.Uint64N(pages); chunk%4 == 0 {
			s := span{first, first + random.Uint64N(pages-first)}
			gone = x.cut(s)
			clear(want[s.First:s.End])
		} else {
			var added extents
			for slot := uint16(0); first < pages; first, slot = first+1+random.Uint64N(30)*(random.Uint64N(5)/4), slot+1 {
				want[first] = extent{first, chunk, slot, 1}
				added.add(want[first])
			}
			gone = x.overlay(added)
		}
		for index := range uint64(pages) {
			got, _ := x.find(index)
			lost, _ := gone.find(index)
			if before[index] == want[index] {
				before[index] = extent{}
			}
			if got != want[index] || lost != before[index] {
				t.Fatalf("page %d is %v in place of %v, and should be %v in place of %v", index, got, lost, want[index], before[index])
			}
		}
	}
}
