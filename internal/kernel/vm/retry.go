package vm

import (
	"slices"
)

// A loop of mprotect can recall a mapping each time before the access that asked for it has had its page
// as well, and has run. So an access that must ask again stakes out the mapping, for twice as long each time, and
// the recall of an mprotect waits for that. Every such wait ends by the clock, so it is part of no deadlock.

// A retry is an access's attempts to get a mapping.
type retry struct {
	addr  uint64
	tries uint8
}

// A stake asks the recalls of a page's mapping to wait.
type stake struct {
	page  pageKey
	until int64
}

// mostTries bounds a stake, at 128 ms.
const mostTries = 7

func (x *Accessor) noteRetry(a *arena, addr uint64) {
	if x.retry.addr != addr {
		x.retry = retry{addr: addr}
	}
	if h, now := &x.Space.memory.holds, a.node().Now(); x.retry.tries > 0 {
		h.stakes = slices.DeleteFunc(h.stakes, func(c stake) bool { return c.until <= now })
		h.stakes = append(h.stakes, stake{pageKey{a.pages.id, addr >> pageShift}, now + patience<<(x.retry.tries-1)})
	}
	x.retry.tries = min(x.retry.tries+1, mostTries)
}

// endRetry gives up the stake. A pin takes over from it, if the access has yet to be made.
func (x *Accessor) endRetry(found bool) {
	h, key := &x.Space.memory.holds, pageKey{x.Space.arenaAt(x.retry.addr).pages.id, x.retry.addr >> pageShift}
	if x.retry = (retry{}); found {
		h.pin(x.task.Node, key, false)
		x.pins, x.PinnedFor = append(x.pins, key), 0
	}
	if len(h.stakes) > 0 {
		h.stakes = slices.DeleteFunc(h.stakes, func(c stake) bool { return c.page == key })
		h.released.WakeAll()
	}
}

// stakedUntil is when the last stake ends on a mapping that this kernel has been granted in a range.
func (m *Memory) stakedUntil(id ObjectID, s span) (until int64) {
	for _, c := range m.holds.stakes {
		if c.page.Object != id || !s.has(c.page.Index) {
			continue
		}
		if a := m.arena(id); a != nil && a.find(c.page.Index<<pageShift) != nil {
			until = max(until, c.until)
		}
	}
	return until
}
