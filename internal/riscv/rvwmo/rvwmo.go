// Package rvwmo shows harts that take turns on one core some of the outcomes that RISC-V's weak memory model allows.
//
// The model asks for one global order of all loads and stores, which keeps only a part of each hart's program order. Here that
// order is a Time. Instructions are still executed one after another, but a store may take its place a little later than that, and a
// load a little earlier. A load returns what the load value axiom says for its place. Each rule of preserved program order
// is a bound on those places:
//
//	1, 10, 11, 13  no store is placed before it is executed, no load after, and a hart's stores to one word stay in order
//	2              a load is placed no earlier than a store to that word which its hart has seen
//	3, 12          a load from its own hart's store is placed no earlier than what that store depended on
//	4, 5, 6        a fence or a release places the hart's stores at once, and a fence or an acquire is a floor for its loads
//	7, 8           an atomic operation is placed when it is executed, after all stores to its word
//	9              a load is placed no earlier than the loads that its address came from
//
// So no store is ever seen before an earlier load of its hart, which the model would allow: there is no load buffering.
//
// Invariant: real memory always has the last of the stores to each byte. This package only remembers what it had lately. So to forget
// that is a fence on every hart, and nothing else that reads, writes or unmaps memory need know of it.
package rvwmo

import (
	"slices"

	"rookery/internal/dice"
)

// A Time is a place in the global memory order. It moves on by one with each access.
type Time uint64

// reach is the furthest that an access is placed from its execution.
const reach = 256

// A Word names eight aligned bytes, the same for all who map them.
type Word struct{ Object, Offset uint64 }

// An Access is to some bytes of one Word.
type Access struct {
	Word Word
	// Mask has the bits of those bytes.
	Mask uint64
	// Found is all that real memory had in the Word before.
	Found uint64
	// After is the latest place of a load that its address, or the value that it stores, came from.
	After Time
	// OnStack says that no other hart is likely to look.
	OnStack bool
}

// A Hart is what the model keeps of one thread.
type Hart struct {
	// ID tells it from the others.
	ID uint32
	// floor is the earliest place for its next load, and the others are the latest of its loads and its stores so far.
	floor, lastLoad, lastStore Time
	// ahead has its stores that may be placed in the future.
	ahead []placed
	// overtakable is the latest place of those that are not OnStack.
	overtakable Time
}

func (h *Hart) bit() uint64 { return 1 << (h.ID % 64) }

type placed struct {
	word Word
	at   Time
}

type store struct {
	hart        uint32
	mask, value uint64
	at, after   Time
	// seenBy has the bit of each hart that has loaded it or a later one. Harts that share a bit only see less that is stale.
	seenBy uint64
}

func (s *store) over(word uint64) uint64 { return word&^s.mask | s.value&s.mask }

// A history is the recent past and the near future of a Word.
type history struct {
	first, last uint64  // before all the stores, and after
	stores      []store // in the order of their places
}

// placeNow brings the first so many stores into the present.
func (w *history) placeNow(count int, now Time) {
	for i := range w.stores[:count] {
		w.stores[i].at = min(w.stores[i].at, now)
	}
}

// throughLastOf counts the stores up to a hart's last.
func (w *history) throughLastOf(h *Hart) int {
	count := len(w.stores)
	for count > 0 && w.stores[count-1].hart != h.ID {
		count--
	}
	return count
}

// Memory is the model of all the memory that some harts share.
type Memory struct {
	dice dice.Dice
	// settled is when all was last forgotten.
	now, settled Time
	words        map[Word]*history
	// expiring has when each store will be out of every load's reach.
	expiring []placed
	// shownAt is when Store last asked for another hart.
	shownAt Time
}

// New returns a model whose choices follow from a seed.
func New(seed uint64) *Memory { return &Memory{dice: dice.Dice(seed), words: map[Word]*history{}} }

// Settle is a full fence on every hart. To call it again before another access changes nothing.
func (m *Memory) Settle() {
	if m.settled != m.now {
		m.now++
		m.settled, m.expiring = m.now, m.expiring[:0]
		clear(m.words)
	}
}

// begin returns the history of an access's word, or nil.
func (m *Memory) begin(a Access) *history {
	for len(m.expiring) > 0 && m.expiring[0].at <= m.now {
		m.expire(m.expiring[0].word)
		m.expiring = m.expiring[1:]
	}
	w := m.words[a.Word]
	if w != nil && w.last != a.Found { // the kernel, or a debugger, has written there
		m.Settle()
		w = nil
	}
	m.now++
	return w
}

func (m *Memory) expire(word Word) {
	w := m.words[word]
	if w == nil {
		return
	}
	for len(w.stores) > 0 && w.stores[0].at+reach <= m.now {
		w.first, w.stores = w.stores[0].over(w.first), w.stores[1:]
	}
	if len(w.stores) == 0 {
		delete(m.words, word)
	}
}

// Load returns the word as a plain load sees it, and the load's place.
func (m *Memory) Load(h *Hart, a Access) (value uint64, at Time) {
	w := m.begin(a)
	value, at = a.Found, max(h.floor, a.After, m.settled, m.now-min(m.now, reach))
	if w != nil {
		value, at = m.loadFrom(w, h, at)
	}
	h.lastLoad = max(h.lastLoad, at)
	return value, at
}

// loadFrom chooses among the values that a word has had since the earliest place, and returns the earliest at which it had that.
func (m *Memory) loadFrom(w *history, h *Hart, at Time) (value uint64, _ Time) {
	var newest Time
	for _, s := range w.stores {
		if s.hart == h.ID {
			at = max(at, s.after)
		} else if s.seenBy&h.bit() != 0 {
			at = max(at, s.at)
		} else if s.at <= m.now {
			newest = s.at
		}
	}
	until := at
	if newest > at {
		until = [...]Time{at, at + Time(m.dice.Below(uint64(newest-at))), newest, newest}[m.dice.Below(4)]
	}
	value = w.first
	for i := range w.stores {
		if s := &w.stores[i]; s.hart == h.ID {
			value = s.over(value)
		} else if s.at <= until {
			value, at, s.seenBy = s.over(value), max(at, s.at), s.seenBy|h.bit()
		}
	}
	return value, at
}

// Store takes in a plain store, which would leave the word with a value. It returns what real memory is to have: another hart's store
// that was executed before it may be placed after it.
//
// show asks that another hart run next, since the store has overtaken an earlier one. A fence mostly follows too soon for a turn to end there by chance.
func (m *Memory) Store(h *Hart, a Access, value uint64) (last uint64, show bool) {
	const leastGap = reach / 8
	w, at := m.begin(a), m.now
	if m.dice.OneIn(2) {
		at += Time(m.dice.Below(reach))
	}
	if w != nil {
		if own := w.throughLastOf(h); own > 0 {
			at = max(at, w.stores[own-1].at)
		}
	}
	for len(h.ahead) > 0 && h.ahead[0].at <= m.now {
		h.ahead = h.ahead[1:]
	}
	if h.lastStore = max(h.lastStore, at); at > m.now {
		h.ahead = append(h.ahead, placed{a.Word, at})
	}
	if !a.OnStack {
		show = at == m.now && h.overtakable > m.now && m.now >= m.shownAt+leastGap && m.dice.OneIn(2)
		h.overtakable = max(h.overtakable, at)
	}
	if show {
		m.shownAt = m.now
	}
	return m.add(w, a, store{hart: h.ID, mask: a.Mask, value: value, at: at, after: a.After}), show
}

func (m *Memory) add(w *history, a Access, s store) (last uint64) {
	if w == nil {
		w = &history{first: a.Found, last: a.Found}
		m.words[a.Word] = w
	}
	place := len(w.stores)
	for place > 0 && w.stores[place-1].at > s.at {
		place--
	}
	w.stores = slices.Insert(w.stores, place, s)
	for i := range w.stores[place:] {
		w.last = w.stores[place+i].over(w.last)
	}
	m.expiring = append(m.expiring, placed{a.Word, m.now + 2*reach})
	return w.last
}

// An Atomic is what is special about LR, SC or an atomic memory operation.
type Atomic struct{ Stores, Acquires, Releases bool }

// Update takes in such an instruction, which has worked on real memory and left the word with a value. It returns its place.
func (m *Memory) Update(h *Hart, a Access, op Atomic, value uint64) Time {
	w := m.begin(a)
	if op.Releases {
		m.placeStores(h)
	}
	if w != nil {
		w.placeNow(len(w.stores), m.now)
		for i := range w.stores {
			w.stores[i].seenBy |= h.bit()
		}
	}
	if op.Stores {
		h.lastStore = max(h.lastStore, m.now)
		m.add(w, a, store{hart: h.ID, mask: a.Mask, value: value, at: m.now, after: m.now})
	}
	if h.lastLoad = m.now; op.Acquires {
		h.floor = m.now
	}
	return m.now
}

// LosesReservation follows an LR, and reports whether its SC is to fail for no reason, as it may.
func (m *Memory) LosesReservation() bool { return m.dice.OneIn(8) }

// A Fence says which accesses it keeps in order. Loads are always in order before stores.
type Fence struct{ LoadLoad, StoreStore, StoreLoad bool }

// Fence takes one in.
func (m *Memory) Fence(h *Hart, f Fence) {
	if m.now++; f.StoreStore || f.StoreLoad {
		m.placeStores(h)
	}
	if f.StoreLoad {
		h.floor = max(h.floor, h.lastStore)
	}
	if f.LoadLoad {
		h.floor = max(h.floor, h.lastLoad)
	}
}

// placeStores places all a hart's stores by now, and so those of others that come before them in their words.
func (m *Memory) placeStores(h *Hart) {
	for _, p := range h.ahead {
		if w := m.words[p.word]; w != nil {
			w.placeNow(w.throughLastOf(h), m.now)
		}
	}
	h.ahead, h.overtakable, h.lastStore = h.ahead[:0], 0, min(h.lastStore, m.now)
}
