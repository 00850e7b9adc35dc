package riscv

// privateCode is a core's translations of single pages: of code that can change, and of the places in
// a text that its shared translation has no entry for.
//
// Invariant: no TLB or window lets the guest store to a frame that has a translation. So the first store comes to
// Modify, in the interpreter, and the translation is gone before the next instruction.
type privateCode struct {
	arenas     map[Extensions]Arena // by what they are translated for
	generation uint64               // counts arenas: code from an earlier one is gone
	constant   map[constantPage]*codePage
}

// A constantPage is a page without a Frame, at one address.
type constantPage struct {
	number  uint64
	bytes   *[PageSize]byte
	counts  bool
	vectors Extensions
}

// A codePage is one page of code at one address.
type codePage struct {
	fetchedPage
	next       *codePage // the same frame at another address
	heat       int64     // instructions interpreted since the last translation
	entries    Halfwords // where the guest has come in
	code       Code
	counts     bool       // the code counts blocks
	vectors    Extensions // that it is translated for
	generation uint64
}

const (
	// hotPage is the heat at which a page is translated: about what translating it costs.
	hotPage = 6000
	// maxRewrites is how often the heat needed is doubled for a frame whose code keeps changing.
	maxRewrites      = 10
	maxAliases       = 8
	maxConstantPages = 1 << 14
)

func (p *codePage) entry(pc uint64) uintptr {
	if p.code != nil {
		if code := p.code.Entry(pc & pageMask); code != 0 {
			return code
		}
	}
	half := pc & pageMask / 2
	p.entries[half/32] |= 1 << (half % 32)
	return 0
}

func (c *Core) codePage(at *fetchedPage, counts bool) (p *codePage) {
	if at.frame != nil {
		p = c.framePage(at, counts)
	} else {
		p = c.constantPage(at, counts)
	}
	if p.generation != c.generation {
		p.code = nil
	}
	return p
}

func (c *Core) framePage(at *fetchedPage, counts bool) *codePage {
	f, aliases := at.frame, 0
	for p := f.code; p != nil; p = p.next {
		if p.number == at.number && p.counts == counts && p.vectors == c.extensions.translated() {
			return p
		}
		aliases++
	}
	if aliases == maxAliases {
		c.forgetCode(f)
	}
	f.code = &codePage{fetchedPage: *at, counts: counts, vectors: c.extensions.translated(), next: f.code}
	return f.code
}

func (c *Core) constantPage(at *fetchedPage, counts bool) *codePage {
	key := constantPage{at.number, at.bytes, counts, c.extensions.translated()}
	p := c.constant[key]
	if p == nil {
		if c.constant == nil || len(c.constant) == maxConstantPages {
			c.constant = map[constantPage]*codePage{}
		}
		p = &codePage{fetchedPage: *at, counts: counts, vectors: c.extensions.translated()}
		c.constant[key] = p
	}
	return p
}

// warm accounts for instructions that were interpreted after a miss, and translates what has paid.
func (c *Core) warm(s *space, m miss, instructions int64) {
	if m.file != nil {
		m.file.Interpreted(instructions)
	}
	p := m.page
	if p == nil {
		return
	}
	const missCost = 8 // in interpreted instructions
	p.heat += instructions + missCost
	needed := int64(hotPage)
	if p.frame != nil {
		needed <<= p.frame.rewrites
	}
	if p.heat >= needed && (p.frame == nil || p.frame.holds(p)) {
		c.translate(p)
		s.noteWaste(p.number << PageShift)
	}
}

// holds reports whether f has not been modified since p was found.
func (f *Frame) holds(p *codePage) bool {
	q := f.code
	for q != nil && q != p {
		q = q.next
	}
	return q != nil
}

func (c *Core) translate(p *codePage) {
	if c.arenas == nil {
		c.arenas = map[Extensions]Arena{}
	}
	if c.arenas[p.vectors] == nil {
		c.arenas[p.vectors] = c.engine.NewArena(p.vectors)
	}
	code := c.arenas[p.vectors].Translate(p.bytes, p.number<<PageShift, &p.entries, p.counts)
	if code == nil {
		c.dropPrivateCode()
	}
	p.code, p.generation, p.heat = code, c.generation, 0
	if p.frame == nil {
		return
	}
	c.protect(func(t *TLB) { t.protect(p.bytes) }, p.frame.exposed)
	p.frame.exposed = false
}

// protect takes rights to write out of every TLB, and out of all that views have kept of one. If a window may
// have such a right too, they lose all theirs.
func (c *Core) protect(inTLB func(*TLB), exposed bool) {
	c.epoch++
	for _, s := range c.spaces {
		if s.view == nil {
			continue
		}
		if inTLB(&s.state.TLB); exposed {
			s.protectWindow()
		}
	}
}

func (f *Frame) isTranslated() bool {
	p := f.code
	for p != nil && p.code == nil {
		p = p.next
	}
	return p != nil
}

// forgetCode drops all that is known of the code in f.
func (c *Core) forgetCode(f *Frame) {
	translated := f.isTranslated()
	f.code = nil
	if translated {
		f.rewrites = min(f.rewrites+1, maxRewrites)
		c.forgetPrivateEntries()
	}
}

func (c *Core) forgetPrivateEntries() {
	c.drainBlocks()
	for _, s := range c.spaces {
		if len(s.translatedPages) > 0 {
			s.forgetEntries()
		}
	}
}

func (c *Core) dropPrivateCode() {
	if c.arenas != nil {
		c.forgetPrivateEntries()
	}
	for _, arena := range c.arenas {
		arena.Close()
	}
	c.privateCode = privateCode{generation: c.generation + 1}
}
