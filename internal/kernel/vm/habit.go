package vm

import (
	"slices"

	"rookery/internal/tuning"
)

// A thread that works in rounds wants the same pages back in each: the edges of its neighbours' parts of a grid, and its own
// that they have read. So it remembers the order in which it has regained pages. When it lacks one of those again, it asks
// in the same commit for those that came soon after it before.
//
// It looks no further than the next lock or barrier, before which others still need their pages. A page that comes so is
// unproven, and stays in the history only if it is used. All are guesses, so the protocol is unchanged.

const (
	historyLength = 1024
	// Pages are asked for at most so many ticks before their use. Any sooner, a neighbour may still be writing its part of one.
	habitTicks = 256 << 10
	// But a buffer that is gone through in order is asked for however long that takes, within mostFollowing uses.
	mostFollowing = 128
)

// A history has a thread's last uses of private pages that its kernel had lost, oldest first.
type history []regained

type regained struct {
	page  pageKey
	tick  uint64
	write bool
	// lock says that the page has a lock or a barrier.
	lock bool
}

// hasLock reports whether atomic operations have lately faulted on the page.
func (p page) hasLock() bool { return p.unelided > 0 || p.is(pageElided|pageCentral) }

// note follows the first use of a page that has come. To read a lock's page says nothing of where a round ends.
func (h *history) note(key pageKey, p page, write bool, tick uint64) {
	if !p.is(pageLost) || key.Object.isFile() || p.hasLock() && !write && !p.is(pageGuessed) {
		return
	}
	if len(*h) == historyLength {
		*h = slices.Delete(*h, 0, historyLength/4)
	}
	*h = append(*h, regained{key, tick, write, p.hasLock()})
}

func (r regained) same(other regained) bool { return r.page == other.page && r.write == other.write }

// continues reports whether r is the same use of the next page.
func (r regained) continues(other regained) bool {
	other.page.Index++
	return r.same(other)
}

// habit returns what soon followed both of the last two such uses of a page. One would not do: rounds may alternate between
// two grids, and threads that share a heap never repeat themselves. It also reports whether there have been two.
func (h history) habit(use regained) (next history, known bool) {
	last, earlier, _ := h.after(use)
	before, _, known := earlier.after(use)
	for _, r := range last {
		if r.page != use.page && slices.ContainsFunc(before, r.same) && !slices.ContainsFunc(next, r.same) {
			next = append(next, r)
		}
	}
	return next, known
}

// after finds the last such use, and returns what soon followed it and all that came before it.
func (h history) after(use regained) (next, earlier history, found bool) {
	for i, last := range slices.Backward(h) {
		if !last.same(use) {
			continue
		}
		for _, r := range h[i+1 : min(i+1+mostFollowing, len(h))] {
			if last.lock || r.lock {
				break
			}
			if r.tick-last.tick < habitTicks || r.continues(last) || slices.ContainsFunc(next, r.continues) {
				next = append(next, r)
			}
		}
		return next, h[:i], true
	}
	return nil, nil, false
}

// repeat asks for those pages of a habit that are not here.
func (m *Memory) repeat(habit history) {
	var b batch
	for _, use := range habit {
		o := m.object(use.page.Object)
		if o == nil || m.has(use.page, modeFor(use.write)) {
			continue
		}
		if p := o.pages.get(use.page.Index); p.is(pageLost) && !p.hasLock() && p.stay == notPassed {
			request := m.request(use.page, use.write, true)
			request.Follows = true
			m.node.Switches.Count(tuning.Habits)
			b.add(use.page.Object.home, request)
		}
	}
	b.start(m.node)
}
