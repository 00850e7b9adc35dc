package riscv

// A program that has just been built is in a file that can change, and so is in frames. Once it has run
// for a while, and all its pages are here, the core takes a copy of them and treats that as a Text. So it is
// translated whole, and once for all the host's kernels, since the copy is named by its content.

// A textCopy is what some pages held.
//
// Invariant: until it has ended they still do, and their frames count as translated (see privateCode).
type textCopy struct {
	text  *Text // at address 0, and nil once the copy has ended
	pages []*[PageSize]byte
}

// copying is what a space keeps to decide when to make a copy.
type copying struct {
	waste   int    // pages translated and slices run outside any text, which cost about the same
	lacking uint64 // a page that was not there, the last time
}

const (
	// A copy is made once waste comes to leastWaste, and one more for each pagesPerWaste that it would have.
	leastWaste, pagesPerWaste = 16, 128
	maxCopy                   = 256 << 20
)

// noteWaste says that time has gone into the code at pc, for want of a text.
func (s *space) noteWaste(pc uint64) {
	if s.waste++; s.waste < leastWaste || s.textAt(pc) != nil {
		return
	}
	page, ok := s.view.memory.Resolve(pc, Execute)
	if !ok || page.Program == nil {
		return
	}
	size := page.Program.End - page.Program.Start
	if size > maxCopy || s.waste < leastWaste+int(size/PageSize/pagesPerWaste) {
		return
	}
	if pages := s.resolveAll(*page.Program); pages != nil {
		s.waste = 0
		s.addCopy(s.core.copyText(pages), *page.Program)
	}
}

// resolveAll returns nil unless all the pages can be executed.
func (s *space) resolveAll(r Range) (pages []Page) {
	if r.Start <= s.lacking && s.lacking < r.End {
		if _, ok := s.view.memory.Resolve(s.lacking, Execute); !ok {
			return nil
		}
	}
	pages = make([]Page, 0, (r.End-r.Start)/PageSize)
	for addr := r.Start; addr < r.End; addr += PageSize {
		page, ok := s.view.memory.Resolve(addr, Execute)
		if !ok {
			s.lacking = addr
			return nil
		}
		pages = append(pages, page)
	}
	return pages
}

// copyText returns nil if the engine will keep no more.
func (c *Core) copyText(pages []Page) *textCopy {
	t, exposed := new(textCopy), false
	for _, page := range pages {
		t.pages = append(t.pages, page.Bytes)
	}
	if t.text = c.engine.Keep(t.pages); t.text == nil {
		return nil
	}
	for _, page := range pages {
		if f := page.Frame; f != nil && f.copy != t {
			c.forgetCopy(f)
			f.copy, f.exposed, exposed = t, false, exposed || f.exposed
		}
	}
	c.protect((*TLB).protectAll, exposed)
	return t
}

// findCopy adds the text that an earlier process has left for a page, if there is one.
func (s *space) findCopy(page Page) {
	if page.Program == nil || page.Frame == nil {
		return
	}
	t, r := page.Frame.copy, *page.Program
	if t == nil || t.text == nil || t.text.End != r.End-r.Start {
		return
	}
	pages := s.resolveAll(r)
	for i, page := range pages {
		if page.Bytes != t.pages[i] {
			return
		}
	}
	if pages != nil {
		s.addCopy(t, r)
	}
}

func (s *space) addCopy(t *textCopy, at Range) {
	if t == nil {
		return
	}
	text := *t.text
	if text.Start, text.End = at.Start, at.End; s.addText(&text) {
		s.texts[len(s.texts)-1].copy = t
		s.fetchedSet = 0
		s.forgetEntries() // they lead to the translations of single pages
	}
}

// forgetCopy ends the copy that f is in.
func (c *Core) forgetCopy(f *Frame) {
	t := f.copy
	if f.copy = nil; t == nil || t.text == nil {
		return
	}
	c.drainBlocks()
	*t = textCopy{}
	for _, s := range c.spaces {
		s.dropTexts(func(text *mappedText) bool { return text.copy == t })
	}
}
