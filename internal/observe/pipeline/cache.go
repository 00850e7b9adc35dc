package pipeline

import "rookery/internal/control/chip/config"

// A cache has the lines that a thread's samples have used last. What it used between them is not known, and two guesses stand for that:
// what an earlier sample left is still there, and a way that no sample has filled holds some other line of the process.
type cache struct {
	sets, ways uint64
	// tags has each set's in the order of their last uses, and then zeros.
	tags []uint32
	// filled counts those that are not zero.
	filled uint64
}

// newCache returns nil for config.NoCache.
func newCache(size config.CacheSize, ways int) *cache {
	if size == config.NoCache {
		return nil
	}
	lines := uint64(size) / config.CacheLine
	return &cache{sets: lines / uint64(ways), ways: uint64(ways), tags: make([]uint32, lines)}
}

func (c *cache) bytes() int {
	if c == nil {
		return 0
	}
	return 4 * len(c.tags)
}

func (c *cache) locate(line uint64) (set []uint32, tag uint32) {
	index := line & (c.sets - 1)
	if c.sets&(c.sets-1) != 0 {
		index = line % c.sets
	}
	return c.tags[index*c.ways:][:c.ways], uint32(line*0x9e3779b97f4a7c15>>32) | 1
}

func (c *cache) has(line uint64) bool {
	set, tag := c.locate(line)
	for _, held := range set {
		if held == tag {
			return true
		}
	}
	return false
}

// use brings a line in, and reports whether it was there. The process has so many lines in all.
func (c *cache) use(line, resident uint64) bool {
	set, tag := c.locate(line)
	moved := tag
	for i, held := range set {
		if set[i], moved = moved, held; held == tag {
			return true
		} else if held == 0 {
			unknown, others := uint64(len(c.tags))-c.filled, resident-min(resident, c.filled)
			c.filled++
			return uint64(tag)*others>>32 < unknown
		}
	}
	return false
}

// A level is where a line is found.
type level uint8

const (
	inL1 level = iota
	inL2
	inL3
	inMemory
	levels
)

// caches are those of one core.
type caches struct {
	code, data, second, third *cache
	prefetches                bool
}

func (h *caches) first(code bool) *cache {
	if code {
		return h.code
	}
	return h.data
}

// use brings a line into each cache up to the one that has it.
func (h *caches) use(line uint64, code bool, resident uint64) level {
	switch first := h.first(code); {
	case first == nil || first.use(line, resident):
		return inL1
	case h.second != nil && h.second.use(line, resident):
		return inL2
	case h.third != nil && h.third.use(line, resident):
		return inL3
	}
	return inMemory
}

// foresaw reports whether a line that has missed goes on from two neighbours, so that a prefetcher has asked for it.
func (h *caches) foresaw(line uint64, code bool) bool {
	first := h.first(code)
	return h.prefetches && (first.has(line-1) && first.has(line-2) || first.has(line+1) && first.has(line+2))
}

// warm uses a line in every cache. Its uses before the last are not known, and may have missed.
func (h *caches) warm(u use) {
	for _, c := range [...]*cache{h.first(u.code), h.second, h.third} {
		if c != nil {
			c.use(u.line, 0)
		}
	}
}
