package search

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// A Fingerprint stands for a state. 75 of its bits are used, so among a thousand million states the chance that
// any two are taken for one is about 1 in 75,000.
type Fingerprint = xxh3.Uint128

func fingerprint[T any](v *T) Fingerprint { return xxh3.Hash128(bytesOf(v)) }

// Symmetric fingerprints a state so that renaming its nodes, at most seven, changes nothing. That is sound only
// if no field names a node, and no step treats one differently for its number.
func Symmetric[N, G any](nodes []N, global *G) Fingerprint {
	var parts [8]Fingerprint
	for i := range nodes {
		parts[i] = fingerprint(&nodes[i])
	}
	slices.SortFunc(parts[:len(nodes)], func(a, b Fingerprint) int { return cmp.Compare(a.Lo, b.Lo) })
	parts[7] = fingerprint(global)
	return fingerprint(&parts)
}

// seen is a set of fingerprints. Twelve bits choose a shard, which keeps 63 others. Cores so rarely meet at a
// lock, and growing never needs room for a second copy of the whole.
type seen [1 << 12]shard

// A shard is open-addressed, and 0 is a free slot.
type shard struct {
	sync.Mutex
	slots []uint64
	used  int
}

// add reports whether f is new.
func (s *seen) add(f Fingerprint) bool {
	shard := &s[f.Hi%uint64(len(s))]
	shard.Lock()
	defer shard.Unlock()
	if shard.used >= len(shard.slots)*4/5 {
		old := shard.slots
		shard.slots, shard.used = make([]uint64, len(old)*3/2+16), 0
		for _, h := range old {
			if h != 0 {
				shard.put(h)
			}
		}
	}
	return shard.put(f.Lo | 1)
}

func (s *shard) put(h uint64) bool {
	i, _ := bits.Mul64(h, uint64(len(s.slots)))
	for s.slots[i] != h {
		if s.slots[i] == 0 {
			s.slots[i] = h
			s.used++
			return true
		}
		if i++; int(i) == len(s.slots) {
			i = 0
		}
	}
	return false
}

func (s *seen) size() (n int) {
	for i := range s {
		n += s[i].used
	}
	return n
}
