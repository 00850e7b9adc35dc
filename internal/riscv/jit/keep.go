package jit

import (
	"crypto/sha256"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"rookery/internal/riscv"
	disk "rookery/internal/storage/image"
)

// A keeper stands for the mappings of a copy and of its translations, which the collector cannot see. They are
// freed once it is unreachable.
//
// Invariant: whoever may use them has the Text, and so the keeper: a core that has entries into the code, and a
// file that is being translated.
type keeper struct {
	name         disk.Hash
	content      []byte
	weight       int64
	translations translations
}

// copies is what an engine knows of its keepers.
type copies struct {
	copying sync.Mutex
	recent  []*keeper     // the latest last: these stay for the next process, even if no core has them
	weight  *atomic.Int64 // of all that have not been freed. It lies apart, for a cleanup must not reach recent
}

// A copy weighs as many bytes as it has, but at least leastWeight, which bounds the host's mappings. One that the
// cache could not take counts several times, since it is in the process's own memory.
const (
	maxWeight, recentWeight     = 2 << 30, maxWeight / 2
	leastWeight, unsharedWeight = maxWeight / 1024, 4
)

// Keep implements riscv.Engine.
func (e *engine) Keep(pages []*[riscv.PageSize]byte) *riscv.Text {
	sum := sha256.New()
	for _, page := range pages {
		sum.Write(page[:])
	}
	name := disk.Hash(sum.Sum(nil))

	e.copying.Lock()
	defer e.copying.Unlock()
	var k *keeper
	if i := slices.IndexFunc(e.recent, func(k *keeper) bool { return k.name == name }); i >= 0 {
		k = e.recent[i]
		e.recent = slices.Delete(e.recent, i, i+1)
	} else if e.weight.Load() < maxWeight {
		k = e.newKeeper(name, pages)
	}
	if k == nil {
		return nil
	}
	e.remember(k)
	return &riscv.Text{File: name, Content: k.content, End: uint64(len(k.content)), Keeper: k}
}

// newKeeper puts the copy in the cache if it can, so that the host has it only once. It returns nil if there is no room anywhere.
func (e *engine) newKeeper(name disk.Hash, pages []*[riscv.PageSize]byte) *keeper {
	entry := e.cache.entry(sha256.Sum256(append(name[:], "copy"...))) // no guest can make this the name of an image
	k := &keeper{name: name, weight: int64(len(pages)) * riscv.PageSize, translations: translations{}}
	mapped := entry.load()
	if mapped == nil {
		k.content = make([]byte, 0, k.weight)
		for _, page := range pages {
			k.content = append(k.content, page[:]...)
		}
		mapped = entry.store(k.content)
	}
	switch {
	case mapped != nil:
		k.content = mapped
		runtime.AddCleanup(k, unmap, k.content)
	case claimPrivate(k.content):
		k.weight *= unsharedWeight
		runtime.AddCleanup(k, releasePrivate, k.content)
	default:
		return nil
	}
	k.weight = max(k.weight, leastWeight)
	total := e.weight
	total.Add(k.weight)
	runtime.AddCleanup(k, func(weight int64) { total.Add(-weight) }, k.weight)
	return k
}

// remember makes k the most recent, and lets the oldest go.
func (c *copies) remember(k *keeper) {
	first, total := len(c.recent), k.weight
	for ; first > 0 && total+c.recent[first-1].weight <= recentWeight; first-- {
		total += c.recent[first-1].weight
	}
	c.recent = append(slices.Delete(c.recent, 0, first), k)
}
