package vm

// A WorkingSet names the pages that a thread has lately faulted on. It goes with the thread.
type WorkingSet struct {
	touches []touch
	next    int
	coming  []consignment // while the thread is on its way
}

type touch struct {
	page  pageKey
	write bool
	// passed says that the page has been sent after the thread (consign.go).
	passed bool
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
		w.touches = append(w.touches, touch{page: key, write: write})
		return
	}
	w.touches[w.next] = touch{page: key, write: write}
	w.next = (w.next + 1) % workingSetPages
}

// Follow asks for the rest of the working set of a thread that has arrived. The set holds only names: each
// grant comes from its home, so one that was revoked on the way cannot be had.
func (x *Accessor) Follow(w WorkingSet) {
	s := x.Space
	x.coming = w.coming
	for _, c := range w.coming {
		s.memory.meet(c.Name)
	}
	var b batch
	asked := uint64(0)
	for _, t := range w.touches {
		if t.passed {
			s.memory.object(t.page.Object) // learns the home of its arena, which saves asking the root
			continue
		}
		home := t.page.Object.home
		if !s.memory.has(t.page, modeFor(t.write)) {
			b.add(home, acquire{Page: t.page, Write: t.write, Guess: true, Follows: true})
		} else {
			s.memory.object(t.page.Object).doubt(t.page.Index)
		}
		addr := t.page.Index << pageShift
		if t.page.Object.isFile() || home == s.memory.node.ID || s.arenaAt(addr).find(addr) != nil {
			continue
		}
		if addr-asked > workingSetPages*PageSize { // a neighbour's mapping is probably the same
			b.add(home, fetchMapping{Arena: t.page.Object, Addr: addr})
			asked = addr
		}
	}
	b.start(s.memory.node)
}

// doubt makes the next use of a page fault, which shows that it is still in a working set.
func (o *Object) doubt(index uint64) {
	o.pages.at(index).set(pageUnproven)
	o.flush(span{index, index + 1})
}
