package riscv

import (
	"math/bits"
	"slices"
)

// A codeMap is what a space knows of its executable pages.
//
// Invariant: State.Jumps, State.Calls and the stall lead only into code for texts and translatedPages.
type codeMap struct {
	fetched         [fetchedSize]fetchedPage
	fetchedSet      uint64 // which of fetched are good
	texts           []mappedText
	textsName       uint64   // changes with them
	translatedPages []uint64 // sorted page numbers
	copying
	filledJumps []uint16 // the indices of State.Jumps that are in use
}

const fetchedSize = 64

// A fetchedPage is an answer of Resolve for Execute.
type fetchedPage struct {
	number uint64
	bytes  *[PageSize]byte
	frame  *Frame
}

type mappedText struct {
	Text
	plainUse, directUse *Use

	copy          *textCopy // if it is one
	variant       int
	plain, direct File // with the same slot. The second is nil until there is a window

	// What the entries lead to.
	inUse      File
	generation int
}

// executable returns the page that holds the instruction at pc. It has no bytes if that must trap.
func (s *space) executable(pc uint64) *fetchedPage {
	number := pc >> PageShift
	e, bit := &s.fetched[number%fetchedSize], uint64(1)<<(number%fetchedSize)
	if s.fetchedSet&bit != 0 && e.number == number {
		return e
	}
	page := s.resolveCode(pc)
	*e = fetchedPage{number, page.Bytes, page.Frame}
	if s.fetchedSet &^= bit; page.Bytes != nil {
		s.fetchedSet |= bit
	}
	return e
}

func (s *space) resolveCode(pc uint64) Page {
	// Not from a copy: the interpreter keeps the page across a store that changes it.
	if t := s.textAt(pc); t != nil && t.copy == nil {
		if at := t.Offset + pc&^pageMask - t.Start; at+PageSize <= uint64(len(t.Content)) {
			return Page{Bytes: (*[PageSize]byte)(t.Content[at:])}
		}
	}
	page, ok := s.view.memory.Resolve(pc, Execute)
	if !ok {
		return Page{}
	}
	switch {
	case s.core.engine == nil || s.textAt(pc) != nil:
	case page.Text != nil:
		s.addText(page.Text)
	default:
		s.findCopy(page)
	}
	return page
}

// isIn reports whether m has the text too. It never has a copy.
func (t *Text) isIn(m Memory) bool {
	page, ok := m.Resolve(t.Start, Execute)
	other := page.Text
	return ok && other != nil && other.Start == t.Start && other.End == t.End && other.Offset == t.Offset && other.File == t.File
}

func (s *space) hasOnlyTextsOf(m Memory) bool {
	for i := range s.texts {
		if !s.texts[i].isIn(m) {
			return false
		}
	}
	return len(s.texts) > 0
}

// keepTextsOf forgets the texts that m lacks. Processes of one program thus pass on their entries.
func (s *space) keepTextsOf(m Memory) {
	s.dropTexts(func(t *mappedText) bool { return !t.isIn(m) })
}

func (s *space) dropTexts(drop func(*mappedText) bool) {
	for i := len(s.texts) - 1; i >= 0; i-- {
		if drop(&s.texts[i]) {
			s.texts = slices.Delete(s.texts, i, i+1)
			s.renameTexts()
			s.fetchedSet = 0 // so that Resolve is asked what has become of the text
			s.keepEntriesInTexts()
		}
	}
}

func (s *space) textAt(pc uint64) *mappedText {
	for i := range s.texts {
		if t := &s.texts[i]; t.Start <= pc && pc < t.End {
			return t
		}
	}
	return nil
}

// maxVariants bounds the search for a free slot. A text that finds none is translated page by page.
const maxVariants = 4

func (s *space) addText(text *Text) bool {
	// A mapping may have grown since a part of it became a text.
	s.dropTexts(func(t *mappedText) bool { return t.Start < text.End && text.Start < t.End })
	text = new(*text)
	text.VLEN, text.Quirks, text.Counts = s.core.extensions.VLEN(), s.core.extensions.Quirks(), s.counts
	for variant := range maxVariants {
		plain := s.core.engine.File(text, variant, false)
		slot := plain.Slot()
		if slot != NoSlot {
			if slices.ContainsFunc(s.texts, func(t mappedText) bool { return t.plain.Slot() == slot }) {
				continue
			}
			s.state.Bases[slot] = text.Start
		}
		s.texts = append(s.texts, mappedText{Text: *text, variant: variant, plain: plain, plainUse: plain.Use()})
		s.renameTexts()
		s.highest = max(s.highest, text.End-1)
		s.openWindowForHuge(text)
		return true
	}
	return false
}

// fileFor returns the best translation of a text. It forgets the entries if that has changed.
func (s *space) fileFor(t *mappedText) File {
	best := t.plain
	if s.window != nil && t.End <= s.state.WindowSize {
		if t.direct == nil {
			t.direct = s.core.engine.File(&t.Text, t.variant, true)
			t.directUse = t.direct.Use()
			t.direct.Demand()
		}
		if !t.direct.Pending() || t.plain.Pending() {
			best = t.direct
		}
	}
	if generation := best.Generation(); best != t.inUse || generation != t.generation {
		if t.inUse != nil {
			s.forgetEntries()
		}
		t.inUse, t.generation = best, generation
	}
	return best
}

// A miss is a place for which there is no generated code.
type miss struct {
	file File      // a translation that is still to come, or else
	page *codePage // the page, unless it is not executable
	near bool      // there is generated code nearby
}

func (m miss) stretch() int64 {
	if m.near {
		return 0
	}
	return coldStretch
}

// entry returns the generated code for pc, or 0 and why not. It sets the State's convention for that code.
func (s *space) entry(pc uint64) (uintptr, miss) {
	if jump := &s.state.Jumps[jumpIndex(pc, s.state.Convention)]; jump.Guest == pc {
		return jump.Host, miss{}
	}
	if jump := &s.state.Jumps[secondJumpIndex(pc, s.state.Convention)]; jump.Guest == pc && jump.Host != 0 {
		return jump.Host, miss{}
	}
	code, why := s.findEntry(pc)
	if code != 0 {
		convention := s.state.Convention
		if displaced := s.setJump(jumpIndex(pc, convention), Jump{pc, code}); displaced.Host != 0 {
			s.setJump(secondJumpIndex(displaced.Guest, convention), displaced)
		}
	}
	return code, why
}

func (s *space) setJump(index uint16, jump Jump) (displaced Jump) {
	if displaced, s.state.Jumps[index] = s.state.Jumps[index], jump; displaced.Host == 0 {
		s.filledJumps = append(s.filledJumps, index)
	}
	return displaced
}

func secondJumpIndex(pc uint64, convention int) uint16 {
	return jumpIndex(pc+pc>>SecondWayShift, Conventions+convention)
}

func jumpIndex(pc uint64, convention int) uint16 {
	return uint16(convention*JumpCacheSize) + uint16(pc/2%JumpCacheSize)
}

func (s *space) adopt(convention int) {
	if s.state.Convention != convention {
		s.state.Convention = convention
		s.forgetCalls()
	}
}

func (s *space) findEntry(pc uint64) (uintptr, miss) {
	text := s.textAt(pc)
	if text == nil {
		s.executable(pc)
		s.keepWindowIfFit()
		text = s.textAt(pc)
	}
	if text != nil {
		file := s.fileFor(text)
		if file.Pending() {
			return 0, miss{file: file}
		}
		if code := file.Entry(pc - text.Start); code != 0 {
			s.adopt(file.Convention())
			return code, miss{}
		}
	}
	fetched := s.executable(pc)
	if fetched.bytes == nil {
		return 0, miss{}
	}
	page := s.core.codePage(fetched, s.counts)
	code := page.entry(pc)
	if code != 0 {
		s.adopt(0)
		if i, known := slices.BinarySearch(s.translatedPages, fetched.number); !known {
			s.translatedPages = slices.Insert(s.translatedPages, i, fetched.number)
		}
	}
	return code, miss{page: page, near: text != nil || page.code != nil}
}

// flushCode forgets the count pages from first on.
func (s *space) flushCode(first, count uint64) {
	for set := s.fetchedSet; set != 0; set &= set - 1 {
		if i := bits.TrailingZeros64(set); s.fetched[i].number-first < count {
			s.fetchedSet &^= 1 << i
		}
	}
	s.dropTexts(func(t *mappedText) bool { return t.Start>>PageShift < first+count && (t.End-1)>>PageShift >= first })
	if i, _ := slices.BinarySearch(s.translatedPages, first); i < len(s.translatedPages) && s.translatedPages[i]-first < count {
		s.forgetEntries()
	}
}

// forgetCodePages forgets all but the texts.
func (s *space) forgetCodePages() {
	s.fetchedSet = 0
	if slices.ContainsFunc(s.translatedPages, s.outsideTexts) {
		s.keepEntriesInTexts()
	}
}

func (s *space) outsideTexts(page uint64) bool { return s.textAt(page<<PageShift) == nil }

// keepEntriesInTexts cuts every way into generated code but that of the texts.
func (s *space) keepEntriesInTexts() {
	s.filledJumps = slices.DeleteFunc(s.filledJumps, func(i uint16) bool {
		jump := &s.state.Jumps[i]
		if s.outsideTexts(jump.Guest >> PageShift) {
			*jump = Jump{}
		}
		return jump.Host == 0
	})
	s.translatedPages = slices.DeleteFunc(s.translatedPages, s.outsideTexts)
	s.forgetCalls()
}

// forgetEntries cuts every way into generated code.
func (s *space) forgetEntries() {
	for _, i := range s.filledJumps {
		s.state.Jumps[i] = Jump{}
	}
	s.filledJumps, s.translatedPages = s.filledJumps[:0], s.translatedPages[:0]
	s.forgetCalls()
}

func (s *space) forgetCalls() {
	state := s.state
	if jump := &state.Jumps[jumpIndex(0, state.Convention)]; jump.Host == 0 {
		jump.Guest = 2 // an address that belongs elsewhere, as 0 does for the others
	}
	state.Calls[len(state.Calls)-1].Guest = 1
	state.Top, s.stall.resume = state.bottom(), 0
}
