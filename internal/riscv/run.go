package riscv

import "math"

// A Core runs the threads of one kernel. It is not safe for concurrent use.
type Core struct {
	extensions Extensions
	engine     Engine
	frames     framePool
	spaces     []*space
	runs       uint64
	memo       *decodeMemo
}

// An Engine translates guest code for the host.
type Engine interface{}

// NewCore returns a core with these extensions. Without an engine it only interprets.
func NewCore(extensions Extensions, engine Engine) *Core {
	return &Core{extensions: extensions, engine: engine}
}

// Close frees all frames and caches.
func (c *Core) Close() {
	c.releaseSpaces()
	c.frames.close()
}

// Trim gives spare memory back to the host.
func (c *Core) Trim() {
	c.releaseSpaces()
	c.frames.trim()
}

// Run runs a thread until it traps, or until the first stopping place at which it has executed at
// least budget instructions. A stopping place follows every indirect jump, and every taken branch or
// direct jump whose target is not above its own address.
func (c *Core) Run(v *View, r *Registers, budget uint64) (executed uint64, trap Trap) {
	s := v.space
	if s == nil {
		s = c.attach(v)
	}
	if c.memo == nil {
		c.memo = new(decodeMemo)
	}
	c.runs++
	s.lastRun = c.runs
	r.X[0] = 0
	start := int64(min(budget, math.MaxInt64/2))
	left, trap, _ := c.interpret(s, r, start, math.MinInt64)
	return uint64(start - left), trap
}

// State is the part of a space that is outside the Go heap.
type State struct{ TLB TLB }

type codePage struct{}

func (c *Core) forgetCode(f *Frame) { f.code = nil }

type codeMap struct {
	fetched [64]struct {
		page  uint64
		bytes *[PageSize]byte
	}
}

func (s *space) resetCode() { s.codeMap = codeMap{} }

func (s *space) flushCode(first, count uint64) {
	for i := range min(count, 64) {
		if e := &s.fetched[(first+i)%64]; e.page-first < count {
			e.bytes = nil
		}
	}
}

// executable returns the page that holds the instruction at pc, or nil.
func (s *space) executable(pc uint64) *[PageSize]byte {
	e := &s.fetched[pc>>PageShift%64]
	if e.bytes == nil || e.page != pc>>PageShift {
		page, ok := s.view.memory.Resolve(pc, Execute)
		if !ok {
			return nil
		}
		e.page, e.bytes = pc>>PageShift, page.Bytes
	}
	return e.bytes
}
