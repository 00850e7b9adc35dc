package vm

import (
	"slices"
	"sort"
)

// An extent is a run of a file's pages that lie side by side in a chunk (store.go).
type extent struct {
	First       uint64
	Chunk       uint64 // its number
	Slot, Count uint16
}

func (e extent) span() span { return span{e.First, e.First + uint64(e.Count)} }

// within is the part of e in s, which must meet it.
func (e extent) within(s span) extent {
	s = e.span().within(s)
	return extent{s.First, e.Chunk, e.Slot + uint16(s.First-e.First), uint16(s.length())}
}

// extents are in order, and do not overlap.
type extents []extent

// search returns the place of the first that ends after a page.
func (x extents) search(index uint64) int {
	return sort.Search(len(x), func(i int) bool { return x[i].span().End > index })
}

// find returns the extent of just one page.
func (x extents) find(index uint64) (extent, bool) {
	if len(x) > 0 {
		if i := x.search(index); i < len(x) && x[i].First <= index {
			return x[i].within(span{index, index + 1}), true
		}
	}
	return extent{}, false
}

func (x extents) has(index uint64) bool {
	_, found := x.find(index)
	return found
}

// add puts e at the end.
func (x *extents) add(e extent) {
	if len(*x) > 0 {
		if last := &(*x)[len(*x)-1]; last.Chunk == e.Chunk && last.span().End == e.First && last.Slot+last.Count == e.Slot {
			last.Count += e.Count
			return
		}
	}
	*x = append(*x, e)
}

// cut takes the pages of s out, and returns their extents.
func (x *extents) cut(s span) (gone extents) {
	first := x.search(s.First)
	end := first
	var kept extents
	for ; s.First < s.End && end < len(*x) && (*x)[end].First < s.End; end++ {
		e := (*x)[end]
		gone = append(gone, e.within(s))
		if e.First < s.First {
			kept = append(kept, e.within(span{0, s.First}))
		}
		if e.span().End > s.End {
			kept = append(kept, e.within(span{s.End, everything.End}))
		}
	}
	*x = slices.Replace(*x, first, end, kept...)
	return gone
}

// overlay puts some extents in, in one pass, and returns what they have replaced.
func (x *extents) overlay(added extents) (gone extents) {
	first := x.search(added[0].First)
	old := (*x)[first:]
	merged := make(extents, 0, len(added))
	for _, e := range added {
		for ; len(old) > 0 && old[0].span().End <= e.First; old = old[1:] {
			merged = append(merged, old[0])
		}
		if len(old) > 0 && old[0].First < e.First {
			merged = append(merged, old[0].within(span{0, e.First}))
		}
		merged = append(merged, e)
		for end := e.span().End; len(old) > 0 && old[0].First < end; {
			gone = append(gone, old[0].within(e.span()))
			if old[0].span().End > end {
				old[0] = old[0].within(span{end, everything.End})
			} else {
				old = old[1:]
			}
		}
	}
	*x = slices.Replace(*x, first, len(*x)-len(old), merged...)
	return gone
}
