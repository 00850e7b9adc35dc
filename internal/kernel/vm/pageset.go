package vm

import (
	"math/bits"
	"slices"
)

// A pageSet is a sparse bitmap of page numbers.
type pageSet struct {
	words []pageWord // in order, and none is 0
	count int
}

const (
	wordPages = 64
	wordCost  = 16 // bytes
)

type pageWord struct{ number, bits uint64 }

// mask has a bit for each page of the word that is in s.
func (w pageWord) mask(s span) uint64 {
	base := w.number * wordPages
	return ^uint64(0) << (max(base, s.First) - base) &^ (^uint64(0) << (s.End - base))
}

// search returns the place of the word that has a page, or would.
func (set *pageSet) search(index uint64) (place int, found bool) {
	low, high := 0, len(set.words)
	for low < high {
		if middle := (low + high) / 2; set.words[middle].number < index/wordPages {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(set.words) && set.words[low].number == index/wordPages
}

// overlap returns the places of the words that may have pages of s.
func (set *pageSet) overlap(s span) (first, last int) {
	first, _ = set.search(s.First)
	last, _ = set.search(s.End + wordPages - 1)
	return first, last
}

func (set *pageSet) has(index uint64) bool {
	i, found := set.search(index)
	return found && set.words[i].bits>>(index%wordPages)&1 != 0
}

func (set *pageSet) countIn(s span) (count int) {
	first, last := set.overlap(s)
	for _, w := range set.words[first:last] {
		count += bits.OnesCount64(w.bits & w.mask(s))
	}
	return count
}

func (set *pageSet) add(s span) {
	for index := s.First; index < s.End; index = (index/wordPages + 1) * wordPages {
		i, found := set.search(index)
		if !found {
			set.words = slices.Insert(set.words, i, pageWord{number: index / wordPages})
		}
		w := &set.words[i]
		set.count += bits.OnesCount64(w.mask(s) &^ w.bits)
		w.bits |= w.mask(s)
	}
}

func (set *pageSet) remove(s span) {
	first, last := set.overlap(s)
	for i := first; i < last; i++ {
		w := &set.words[i]
		set.count -= bits.OnesCount64(w.bits & w.mask(s))
		w.bits &^= w.mask(s)
	}
	kept := slices.DeleteFunc(set.words[first:last], func(w pageWord) bool { return w.bits == 0 })
	set.words = slices.Delete(set.words, first+len(kept), last)
}

// appendRuns adds the set's pages in s to runs.
func (set *pageSet) appendRuns(runs []span, s span) []span {
	first, last := set.overlap(s)
	for _, w := range set.words[first:last] {
		for rest := w.bits & w.mask(s); rest != 0; {
			skipped := bits.TrailingZeros64(rest)
			length := bits.TrailingZeros64(^(rest >> skipped))
			start := w.number*wordPages + uint64(skipped)
			runs = appendRun(runs, span{start, start + uint64(length)})
			rest &= ^uint64(0) << (skipped + length)
		}
	}
	return runs
}

func appendRun(runs []span, s span) []span {
	if last := len(runs) - 1; last >= 0 && runs[last].End == s.First {
		runs[last].End = s.End
		return runs
	}
	return append(runs, s)
}

func appendPage(runs []span, index uint64) []span { return appendRun(runs, span{index, index + 1}) }
