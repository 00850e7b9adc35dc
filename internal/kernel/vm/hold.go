package vm

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"rookery/internal/kernel/node"
)

// Holds stop pages from going to and fro with no work done. A recall of a single page waits while
//
//   - the page is pinned by the access that asked for it, which makes progress certain; or
//   - the page is hot, its time is not up, the core is not idle, and its bytes keep changing. The last
//     test is what lets a spinning thread, or two that take turns, give a page up at once.
//
// A recall of a range never waits for that time.
type holds struct {
	held     []*hold
	stakes   []stake
	released node.Queue
	losses   [8]loss
	nextLoss int
}

type hold struct {
	page pageKey
	pins int
	// The hold lasts until either is reached. The clock bounds it on a slow or overloaded host.
	untilTick uint64
	untilTime int64
	// While a recall waits, the page is looked at again at probeAt, after twice as long each time.
	probeAt, probeGap uint64
	checksum          uint64
}

// loss records giving up ownership, to tell a fight from a hand-over.
type loss struct {
	page pageKey
	tick uint64
	heat uint8
	live bool
	// busy says that the page kept changing for long while this kernel last held it.
	busy bool
}

const (
	// A page that is wanted back within so many ticks of losing it grows hotter.
	fightTicks = 100_000
	// One that so many others wait for is as hot as can be at once, so that a latecomer gets a full share.
	crowd = 3
	// Each degree of heat holds it eight times as long, from shortestHold up to longestHold.
	shortestHold = 160 << 10
	longestHold  = 64 << 20
	hottest      = 4
	longestTime  = 25 * node.Millisecond

	firstProbeGap = 64 << 10
	lastProbeGap  = 512 << 10
)

func (h *holds) find(key pageKey) *hold {
	for _, held := range h.held {
		if held.page == key {
			return held
		}
	}
	return nil
}

// lose notes that this kernel is giving up a page that it had in the given mode.
func (h *holds) lose(n *node.Node, key pageKey, had mode) {
	if had != owned {
		return
	}
	l := h.record(key)
	l.tick, l.live = n.Ticks, true
}

// record returns a page's record, which takes the place of the oldest if it is new.
func (h *holds) record(key pageKey) *loss {
	l := h.lossOf(key)
	if l == nil {
		l, h.nextLoss = &h.losses[h.nextLoss], (h.nextLoss+1)%len(h.losses)
		*l = loss{page: key}
	}
	return l
}

func (h *holds) lossOf(key pageKey) *loss {
	for i := range h.losses {
		if h.losses[i].page == key {
			return &h.losses[i]
		}
	}
	return nil
}

// want notes that a thread must ask for a page in order to write it.
func (h *holds) want(n *node.Node, key pageKey) {
	l := h.lossOf(key)
	if l == nil || !l.live {
		return
	}
	if l.live = false; n.Ticks-l.tick < fightTicks {
		l.heat = min(l.heat+1, hottest)
	} else {
		l.heat = 0
	}
}

func (h *holds) isHot(key pageKey) bool {
	l := h.lossOf(key)
	return l != nil && l.heat > 0
}

func (h *holds) isHottest(key pageKey) bool {
	l := h.lossOf(key)
	return l != nil && l.heat == hottest
}

// wasBusy reports whether this kernel's last hold on a page was in earnest, and forgets that.
func (h *holds) wasBusy(key pageKey) (busy bool) {
	if l := h.lossOf(key); l != nil {
		busy, l.busy = l.busy, false
	}
	return busy
}

// pin holds a page that has just been granted, until unpin.
func (h *holds) pin(n *node.Node, key pageKey, write bool) {
	held := h.find(key)
	if held == nil {
		held = &hold{page: key}
		h.held = append(h.held, held)
	}
	held.pins++
	if write && h.isHot(key) {
		held.untilTick = n.Ticks + min(uint64(shortestHold)<<(3*(h.lossOf(key).heat-1)), longestHold)
		held.untilTime = n.Now() + longestTime
	}
}

func (m *Memory) unpin(key pageKey) {
	h := &m.holds
	if held := h.find(key); held != nil && held.pins > 0 {
		if held.pins--; held.probeAt != 0 {
			held.checksum = m.checksum(key) // the access that asked for it is no reason to keep it
		}
		h.expire(func(other *hold) bool { return other == held && held.untilTick == 0 })
	}
}

// expire ends the time of the holds that over picks, and drops those that are then left with nothing.
func (h *holds) expire(over func(*hold) bool) {
	before := len(h.held)
	if before == 0 {
		return
	}
	h.held = slices.DeleteFunc(h.held, func(held *hold) bool {
		if !over(held) {
			return false
		}
		held.untilTick, held.probeAt = 0, 0
		return held.pins == 0
	})
	if len(h.held) < before {
		h.released.WakeAll()
	}
}

// forget ends all holds on pages that this kernel no longer has.
func (h *holds) forget(id ObjectID, s span) {
	h.expire(func(held *hold) bool {
		gone := held.page.Object == id && s.has(held.page.Index)
		if gone {
			held.pins = 0
		}
		return gone
	})
}

// wait returns ErrWait while a page is held.
func (h *holds) wait(t *node.Task, key pageKey) error {
	held := h.find(key)
	if held == nil {
		return nil
	}
	if held.untilTick != 0 && held.probeAt == 0 {
		held.checksum, held.probeGap = Of(t.Node).checksum(key), firstProbeGap
		held.probeAt = t.Node.Ticks + held.probeGap
	}
	return h.released.Wait(t)
}

func (m *Memory) checksum(key pageKey) uint64 {
	if f := m.object(key.Object).pages.get(key.Index).frame; f != nil {
		return xxh3.Hash(f.page()[:])
	}
	return 0
}

// NextReview is the tick at which ReviewHolds next has work.
func (m *Memory) NextReview() uint64 {
	next := uint64(math.MaxUint64)
	for _, held := range m.holds.held {
		if held.probeAt != 0 {
			next = min(next, held.probeAt)
		}
		if held.untilTick != 0 {
			next = min(next, held.untilTick)
		}
	}
	return next
}

// ReviewHolds ends the holds whose time is up, or whose pages have stopped changing.
func (m *Memory) ReviewHolds() {
	n := m.node
	m.holds.expire(func(held *hold) bool {
		if held.untilTick <= n.Ticks {
			return true
		}
		if held.probeAt == 0 || held.probeAt > n.Ticks {
			return false
		}
		was := held.checksum
		held.checksum, held.probeGap = m.checksum(held.page), min(2*held.probeGap, lastProbeGap)
		held.probeAt = n.Ticks + held.probeGap
		if held.checksum != was && held.probeGap == lastProbeGap {
			m.holds.record(held.page).busy = true
		}
		return held.checksum == was || n.Now() >= held.untilTime
	})
}

// Idle ends the time of every hold: the core has no thread to use the pages.
func (m *Memory) Idle() { m.holds.expire(func(*hold) bool { return true }) }
