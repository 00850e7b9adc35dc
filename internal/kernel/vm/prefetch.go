package vm

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*batch)(nil)) }

// How far a fault asks beyond the page that it needs, in pages.
const (
	// A file is usually read in order, and read copies take nothing from other readers.
	fileReadAhead = 16
	// Otherwise it asks for as many again as it holds just before the fault, once that is leastRun.
	leastRun = 4
	mostRun  = 128
)

// fetch asks for a page that t needs now, and for those after it, below limit, that it will probably
// need soon.
func (m *Memory) fetch(t *node.Task, key pageKey, write bool, limit uint64) error {
	if err := t.Fetch(key.Object.home, acquire{Page: key, Write: write}); err != node.ErrWait {
		return err
	}
	need, run := modeFor(write), uint64(0)
	for run < min(mostRun, key.Index) && m.has(pageKey{key.Object, key.Index - run - 1}, need) {
		run++
	}
	if run < leastRun || m.holds.isHot(key) {
		run = 0
	}
	if key.Object.isFile() && !write {
		run = max(run, fileReadAhead)
	}
	var ahead batch
	for index := key.Index + 1; index < min(limit, key.Index+1+run); index++ {
		next := pageKey{key.Object, index}
		if m.has(next, need) {
			break
		}
		ahead.add(key.Object.home, acquire{Page: next, Write: write, Guess: true})
	}
	ahead.start(m.node)
	return node.ErrWait
}

// A batch asks for many grants at once. They leave together, and so cost each home one commit.
type batch struct {
	homes    []node.ID
	requests []node.Request
	round    node.Round
}

func (b *batch) add(home node.ID, r node.Request) {
	b.homes, b.requests = append(b.homes, home), append(b.requests, r)
}

func (b batch) start(n *node.Node) {
	if len(b.requests) > 0 {
		n.Spawn(&batch{homes: b.homes, requests: b.requests})
	}
}

func (b *batch) Serve(t *node.Task) (any, error) {
	for i := b.round.Len(); i < len(b.requests); i++ {
		b.round.Ask(t, b.homes[i], b.requests[i])
	}
	return nil, b.round.Wait()
}

// A WorkingSet names the pages that a thread has lately faulted on. It goes with the thread.
type WorkingSet struct {
	touches []touch
	next    int
}

type touch struct {
	page  pageKey
	write bool
}

const workingSetPages = 64

func (w *WorkingSet) add(key pageKey, write bool) {
	for i := range w.touches {
		if t := &w.touches[i]; t.page.Index == key.Index && t.page == key {
			t.write = t.write || write
			return
		}
	}
	if len(w.touches) < workingSetPages {
		w.touches = append(w.touches, touch{key, write})
		return
	}
	w.touches[w.next] = touch{key, write}
	w.next = (w.next + 1) % workingSetPages
}

// Follow asks for the working set of a thread that has arrived. The set holds only names: each grant
// comes from its home, so one that was revoked on the way cannot be had.
func (s *Space) Follow(w WorkingSet) {
	var b batch
	asked := uint64(0)
	for _, t := range w.touches {
		home := t.page.Object.home
		if !s.memory.has(t.page, modeFor(t.write)) {
			b.add(home, acquire{Page: t.page, Write: t.write, Guess: true, Follows: true})
		}
		addr := t.page.Index << pageShift
		if t.page.Object.isFile() || home == s.memory.node.ID || s.arenaAt(addr).find(addr) != nil {
			continue
		}
		if addr-asked > workingSetPages*PageSize { // a neighbour's mapping is probably the same
			b.add(home, fetchMapping{t.page.Object, addr})
			asked = addr
		}
	}
	b.start(s.memory.node)
}
