package jit

import "encoding/binary"

// A tally counts samples. Most are repeats, and a small table in front spares them the map.
type tally struct {
	counts map[sample]int64
	recent [1 << recentBits]tallied
}

type tallied struct {
	sample
	count int64
}

const recentBits = 15

func newTally() *tally { return &tally{counts: map[sample]int64{}} }

func (t *tally) add(batch []byte) {
	for ; len(batch) >= sampleSize; batch = batch[sampleSize:] {
		const scatter = 0x9e3779b97f4a7c15
		word := binary.LittleEndian.Uint64(batch)
		s, r := sample{uint32(word), uint32(word >> 32)}, &t.recent[word*scatter>>(64-recentBits)]
		if r.sample != s {
			t.spill(r)
			r.sample = s
		}
		r.count++
	}
}

func (s sample) isBounded() bool { return s.instructions <= maxSample || s.isJump() }

func (t *tally) spill(r *tallied) {
	if r.count > 0 && r.isBounded() {
		t.counts[r.sample] += r.count
	}
	r.count = 0
}

func (t *tally) total() map[sample]int64 {
	for i := range t.recent {
		t.spill(&t.recent[i])
	}
	return t.counts
}
