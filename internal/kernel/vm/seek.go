package vm

import (
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// A loop of mprotect can recall a mapping each time before the access that asked for it has had its page
// as well, and has run. So an access that must ask again stakes a claim, for twice as long each time, and
// the recall of an mprotect waits for that. Every such wait ends by the clock, so it is part of no deadlock.

// A search is an access's attempts to get a mapping.
type search struct {
	addr  uint64
	tries uint8
}

type claim struct {
	page  pageKey
	until int64
}

// mostTries bounds a claim, at 128 ms.
const mostTries = 7

// locate does whatever it takes for Resolve to succeed, and returns the page: its bytes, and its frame
// if the access is a write.
func (x *Accessor) locate(addr uint64, access riscv.Access) (bytes *[PageSize]byte, f *frame, err error) {
	if err := x.awaitMapping(addr); err != nil {
		return nil, nil, err
	}
	a, m, err := x.Space.mapping(x.task, addr, access)
	if err == nil {
		bytes, f, err = x.locateIn(a, m, addr, access)
	} else if err == node.ErrWait && a != nil {
		x.seek(a, RoundDown(addr))
	}
	if x.search.tries > 0 && x.search.addr == RoundDown(addr) && err != node.ErrWait {
		x.endSearch(err == nil)
	}
	return bytes, f, err
}

func (x *Accessor) seek(a *arena, addr uint64) {
	if x.search.addr != addr {
		x.search = search{addr: addr}
	}
	if h, now := &x.Space.memory.holds, a.node().Now(); x.search.tries > 0 {
		h.claims = slices.DeleteFunc(h.claims, func(c claim) bool { return c.until <= now })
		h.claims = append(h.claims, claim{pageKey{a.pages.id, addr >> pageShift}, now + patience<<(x.search.tries-1)})
	}
	x.search.tries = min(x.search.tries+1, mostTries)
}

// endSearch gives up the claim. A pin takes over from it, if the access has yet to be made.
func (x *Accessor) endSearch(found bool) {
	h, key := &x.Space.memory.holds, pageKey{x.Space.arenaAt(x.search.addr).pages.id, x.search.addr >> pageShift}
	if x.search = (search{}); found {
		h.pin(x.task.Node, key, false)
		x.pins, x.PinnedFor = append(x.pins, key), 0
	}
	if len(h.claims) > 0 {
		h.claims = slices.DeleteFunc(h.claims, func(c claim) bool { return c.page == key })
		h.released.WakeAll()
	}
}

// claimedUntil is when the last claim ends on a mapping that this kernel has been granted in a range.
func (m *Memory) claimedUntil(id ObjectID, s span) (until int64) {
	for _, c := range m.holds.claims {
		if c.page.Object != id || !s.has(c.page.Index) {
			continue
		}
		if a := m.arena(id); a != nil && a.find(c.page.Index<<pageShift) != nil {
			until = max(until, c.until)
		}
	}
	return until
}
