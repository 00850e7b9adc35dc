package riscv

// Views with few pages take turns in one space (see attach), and each turn would begin with a miss for every page.
// So a view that loses its space keeps its entries of the TLB, and puts them back when it next runs.

// leftOff is what a view has kept of the space that it last ran in.
//
// Invariant: it is empty while the view has a space, and View.Flush takes out of it what it would out of the space.
type leftOff struct {
	// epoch is the core's. Whatever is done to every space ends one, and with it all that was kept.
	epoch uint64
	// texts names a list of texts that the view is known to have, all within textPages, or is 0.
	texts     uint64
	textPages struct{ first, end uint64 }
	count     int
	entries   [mostKept]keptEntry
}

// mostKept is about what a small program touches between two sleeps.
const mostKept = 14

type keptEntry struct {
	page   uint64 // its number times two, plus one if it may be written
	addend uint64
}

// keep is for a view that is about to lose s.
func (l *leftOff) keep(s *space) {
	if s.flushes != s.core.flushes {
		return
	}
	l.epoch, l.texts = s.core.epoch, s.textsName
	l.textPages.first, l.textPages.end = noPage, 0
	for i := range s.texts {
		t := &s.texts[i]
		l.textPages.first, l.textPages.end = min(l.textPages.first, t.Start>>PageShift), max(l.textPages.end, (t.End-1)>>PageShift+1)
		if t.copy != nil {
			l.texts = 0
		}
	}
	tlb := &s.state.TLB
	for _, i := range tlb.filled[:tlb.count] {
		page := tlb.Read[i]
		if page == noPage {
			continue
		} else if l.count == mostKept {
			l.count = 0 // or those that were kept once would be for ever, in place of those in use
			return
		}
		l.entries[l.count] = keptEntry{page<<1 | bit(tlb.Write[i] == page), tlb.Addend[i]}
		l.count++
	}
}

// hasTextsOf reports whether the view is known to have all the texts of s.
func (l *leftOff) hasTextsOf(s *space) bool {
	return l.texts != 0 && l.texts == s.textsName && l.epoch == s.core.epoch
}

// restore fills the empty TLB of the space that the view has been given.
func (l *leftOff) restore(s *space) {
	if l.epoch == s.core.epoch {
		for _, e := range l.entries[:l.count] {
			addr := e.page >> 1 << PageShift
			s.highest = max(s.highest, addr)
			s.state.TLB.set(addr, e.addend, e.page&1 != 0)
		}
	}
	l.count, l.texts = 0, 0
}

// flush forgets the count pages from first on.
func (l *leftOff) flush(first, count uint64) {
	if first < l.textPages.end && l.textPages.first < first+count {
		l.texts = 0
	}
	for i := l.count - 1; i >= 0; i-- {
		if l.entries[i].page>>1-first < count {
			l.count--
			l.entries[i] = l.entries[l.count]
		}
	}
}

// renameTexts follows every change of the space's list of texts.
func (s *space) renameTexts() {
	s.core.textLists++
	s.textsName = s.core.textLists
}
