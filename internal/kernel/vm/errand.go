package vm

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// When dozens of kernels each want a moment with one page, as at a barrier, even a chain of hand-overs is one
// hop after another. Such a page is central: it stays at its home, and loads and atomic operations go there as
// errands, side by side. A thread that needs more than a few, or a plain store or a reservation, still asks for the
// page, and if many do so the page stops being central.
//
// Being central is only a hint. An errand is an access by the home, under the home's own mapping and grant.

func init() { codec.Register(errand{}) }

// A throng is what a page's home knows of how it is asked for.
type throng struct {
	// askers have asked since the time from.
	askers node.Set
	from   int64
	// credit grows with each rush, of which the last ended at rushed, and shrinks when errands will not do.
	credit int
	rushed int64
}

const (
	// A rush is so many kernels within so long.
	rushKernels = 12
	rushTime    = 4 * node.Millisecond
	centralTime = 2 * node.Second

	rushCredit, shunCost    = 2, 1
	leastCredit, mostCredit = -32, 8

	// A thread runs at most so many errands with fewer than fightTicks between them, unless it sleeps.
	mostErrands = 8
)

// note counts a request from afar. One that shuns is for the page itself, by a kernel that knew it to be central.
func (g *throng) note(t *node.Task, shuns bool) {
	now := t.Node.Now()
	if shuns {
		g.credit = max(g.credit-shunCost, leastCredit)
	}
	if now-g.from > rushTime {
		g.askers, g.from = g.askers[:0], now
	}
	if g.askers.Add(t.From); len(g.askers) >= rushKernels {
		g.askers, g.credit, g.rushed = g.askers[:0], min(g.credit+rushCredit, mostCredit), now
	}
}

func (g *throng) central(n *node.Node) bool { return g.credit > 0 && n.Now()-g.rushed < centralTime }

// errDeclined has the asker get the page in the usual way.
const errDeclined = abi.EREMOTE

// centralPage returns the bytes of a central page at its home, for one access in this step.
func (m *Memory) centralPage(t *node.Task, id ObjectID, addr uint64, access riscv.Access) (*[PageSize]byte, error) {
	a, key := m.arena(id), pageKey{id, addr >> pageShift}
	if a == nil {
		return nil, errDeclined
	}
	mapping, p := a.find(addr), a.pages.pages.get(key.Index)
	if mapping == nil || !mapping.plain(access) || p.line == nil || !p.line.throng.central(m.node) {
		return nil, errDeclined
	}
	write := access == riscv.Write
	switch {
	case !m.has(key, modeFor(write)):
		return nil, t.Fetch(id.home, acquire{Page: key, Write: write})
	case p.frame == nil:
		return nil, errDeclined
	}
	if p.line.throng.note(t, false); write {
		return m.modify(a.pages.own(key.Index, nil)), nil
	}
	return p.frame.Bytes, nil
}

// plain reports whether private memory allows an access with no right or history to check.
func (m *Mapping) plain(access riscv.Access) bool {
	return m.written && m.Prot&access != 0 && m.right() == nil && !m.copiesFile()
}

type errand struct {
	Arena ObjectID
	riscv.Errand
}

func (e errand) Serve(t *node.Task) (any, error) {
	page, err := Of(t.Node).centralPage(t, e.Arena, e.Addr, e.Access())
	if err != nil {
		return nil, err
	}
	return e.Do(page), nil
}

// errands is what a thread keeps of this.
type errands struct {
	// run counts those in a row, of which the last was at tick.
	run  int
	tick uint64
}

// An Outing is a faulting instruction's attempt at an errand.
type Outing struct {
	tried, over bool
	ask         node.Ask
	arena       ObjectID
	rd, length  uint8
}

// centralArena returns the arena of an address if this kernel lacks that page and believes it to be central.
func (x *Accessor) centralArena(addr uint64, access riscv.Access) *arena {
	a := x.Space.arenaAt(addr)
	if a == nil || a.pages.atHome() {
		return nil
	}
	if p := a.pages.pages.get(addr >> pageShift); !p.central || p.mode >= modeFor(access == riscv.Write) {
		return nil
	}
	return a
}

// RunErrand has the instruction that faulted at addr done at the page's home, if that is the better way.
// It reports whether the instruction is finished, and may return ErrWait first. If not, Fault comes next.
func (x *Accessor) RunErrand(o *Outing, r *riscv.Registers, fault riscv.Trap) (done bool, err error) {
	var request errand
	if !o.tried {
		o.tried, o.over = true, !x.planErrand(o, &request, r, fault)
	}
	if o.over {
		return false, nil
	}
	value, err := node.Do[uint64](x.task, &o.ask, o.arena.home, request)
	if err == node.ErrWait {
		return false, err
	}
	if o.over = true; err != nil {
		x.Space.memory.decentre(o.arena, fault.Addr)
		return false, nil
	}
	if r.PC += uint64(o.length); o.rd != 0 {
		r.X[o.rd] = value
	}
	x.errands.tick = x.task.Node.Ticks
	return true, nil
}

func (x *Accessor) planErrand(o *Outing, request *errand, r *riscv.Registers, fault riscv.Trap) bool {
	a := x.centralArena(fault.Addr, fault.Access)
	if a == nil || fault.Access == riscv.Execute {
		return false
	}
	if x.task.Node.Ticks-x.errands.tick > fightTicks {
		x.errands.run = 0
	}
	word, found := x.Space.instruction(r.PC)
	in := riscv.Decode(word)
	e, possible := riscv.ErrandOf(r, in)
	if !found || !possible || e.Addr != fault.Addr || x.errands.run >= mostErrands {
		return false
	}
	x.errands.run++
	*request, o.arena, o.rd, o.length = errand{a.pages.id, e}, a.pages.id, in.Rd, uint8(riscv.Length(word))
	return true
}

// decentre forgets that a page is central.
func (m *Memory) decentre(id ObjectID, addr uint64) {
	if o := m.object(id); o != nil && o.pages.get(addr>>pageShift).central {
		o.pages.at(addr >> pageShift).central = false
	}
}

// instruction only looks.
func (s *Space) instruction(pc uint64) (word uint32, found bool) {
	for i := 0; i < 2 || i < riscv.Length(word); i++ {
		page, found := s.Resolve(pc+uint64(i), riscv.Execute)
		if !found {
			return 0, false
		}
		word |= uint32(page.Bytes[(pc+uint64(i))%PageSize]) << (8 * i)
	}
	return word, true
}
