package vm

import (
	"encoding/binary"

	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
	"rookery/internal/tuning"
)

// When dozens of kernels each want a moment with one page, as at a barrier, even a chain of hand-overs is one
// hop after another, and all who only read the page wait in it too. Such a page is central: its home keeps it,
// and grants copies to read. Atomic operations go there as remote atomics, and all that have come are done at once,
// after one recall. A store, a reservation or a long run of operations still asks for the page, and if many do
// so it stops being central.
//
// Being central is only a hint. A remote atomic is an access by the home, under the home's own mapping and grant.

func init() { codec.Register((*remoteAtomic)(nil)) }

// A throng is what a page's home knows of how it is asked for.
type throng struct {
	// askers have asked since the time from.
	askers node.Set
	from   int64
	// credit grows with each rush, of which the last ended at rushed, and shrinks when remote atomics will not do.
	credit int
	rushed int64
}

const (
	// A rush is so many kernels within so long. Fewer will do at a counter, since others mostly watch that.
	rushKernels, countingKernels = 12, 3
	rushTime                     = 4 * node.Millisecond
	centralTime                  = 2 * node.Second

	rushCredit, shunCost    = 2, 1
	leastCredit, mostCredit = -32, 8

	// A thread runs at most so many remote atomics with fewer than fightTicks between them, unless it sleeps.
	mostRemoteAtomics = 8
)

// note counts a request from afar. One that shuns is to own the page, by a kernel that knew it to be central.
// One that counts is to write a page that has a counter.
func (g *throng) note(t *node.Task, shuns, counts bool) {
	now := t.Node.Now()
	if shuns {
		g.credit = max(g.credit-shunCost, leastCredit)
	}
	if now-g.from > rushTime {
		g.askers, g.from = g.askers[:0], now
	}
	if g.askers.Add(t.From); len(g.askers) >= rushKernels || counts && len(g.askers) >= countingKernels {
		g.askers, g.credit, g.rushed = g.askers[:0], min(g.credit+rushCredit, mostCredit), now
	}
}

func (g *throng) central(n *node.Node) bool { return g.credit > 0 && n.Now()-g.rushed < centralTime }

// errDeclined has the asker get the page in the usual way.
const errDeclined = abi.EREMOTE

type remoteAtomic struct {
	Arena ObjectID
	riscv.RemoteAtomic

	// While it is pending at the home, and then its result.
	task     *node.Task
	finished bool
	value    uint64
	err      error
}

// Serve has the first remote atomic on a page fetch it, and then do all that are pending.
func (e *remoteAtomic) Serve(t *node.Task) (any, error) {
	if e.finished {
		return e.value, e.err
	}
	a, key := Of(t.Node).arena(e.Arena), pageKey{e.Arena, e.Addr >> pageShift}
	if a == nil {
		return nil, errDeclined
	}
	alike := func(other *remoteAtomic) bool { return other.Addr>>pageShift == key.Index }
	if e.task == nil {
		e.task, a.remoteAtomics = t, append(a.remoteAtomics, e)
		if line := a.pages.pages.get(key.Index).line; line != nil {
			line.throng.note(t, false, e.Op == riscv.AMOADD)
		}
	}
	if a.remoteAtomics[slices.IndexFunc(a.remoteAtomics, alike)] != e {
		return nil, node.ErrWait
	}
	page, err := a.centralPage(t, key)
	if err == node.ErrWait {
		return nil, err
	}
	a.remoteAtomics = slices.DeleteFunc(a.remoteAtomics, func(other *remoteAtomic) bool {
		if other.finished = alike(other); other.finished {
			if other.err = err; err == nil {
				if failpoint.On(failpoint.AtomicTwice) {
					other.Do(page)
				}
				other.value = other.Do(page)
			}
			other.task.Wake()
		}
		return other.finished
	})
	return e.value, e.err
}

// centralPage returns the bytes of a central page at its home, to be written in this step.
func (a *arena) centralPage(t *node.Task, key pageKey) (*[PageSize]byte, error) {
	m, p := a.find(key.Index<<pageShift), a.pages.pages.get(key.Index)
	plain := m != nil && m.written && (m.Prot&riscv.Write != 0 || failpoint.On(failpoint.AtomicOnReadOnlyPage)) &&
		m.right() == nil && !m.copiesFile()
	switch {
	case !plain || p.line == nil || !p.line.throng.central(t.Node):
		return nil, errDeclined
	case p.mode != owned && !(failpoint.On(failpoint.AtomicOnSharedPage) && p.mode != absent):
		return nil, t.Fetch(t.Node.ID, acquire{Page: key, Write: true})
	case p.frame == nil:
		return nil, errDeclined
	}
	return a.pages.memory.modify(a.pages.own(key.Index, nil)), nil
}

// remoteAtomics is what a thread keeps of this.
type remoteAtomics struct {
	// run counts those in a row, of which the last was at tick.
	run  int
	tick uint64
}

// An Outing is a faulting instruction's attempt at a remote atomic.
type Outing struct {
	tried, over bool
	ask         node.Ask
	rd          uint8
}

// Begun reports whether RunRemoteAtomic has been called, and so must be until it has finished.
func (o *Outing) Begun() bool { return o.tried }

// RunRemoteAtomic has an instruction that has faulted done at the page's home, if that is the better way.
// It reports whether the instruction is finished, and may return ErrWait first. If not, Fault comes next.
func (x *Accessor) RunRemoteAtomic(o *Outing, r *riscv.Registers, fault riscv.Trap) (done bool, err error) {
	var request *remoteAtomic
	if !o.tried {
		request = x.planRemoteAtomic(o, r, fault)
		o.tried, o.over = true, request == nil
	}
	if o.over {
		return false, nil
	}
	a := x.Space.arenaAt(fault.Addr)
	value, err := node.Do[uint64](x.task, &o.ask, a.home(), request)
	if err == node.ErrWait {
		return false, err
	}
	if o.over = true; err != nil {
		a.pages.pages.at(fault.Addr >> pageShift).clear(pageCentral)
		return false, nil
	}
	if r.PC += 4; o.rd != 0 {
		r.X[o.rd] = value
	}
	x.remoteAtomics.tick = x.task.Node.Ticks
	x.history.note(pageKey{a.pages.id, fault.Addr >> pageShift}, a.pages.pages.get(fault.Addr>>pageShift), true, x.task.Node.Ticks)
	return true, nil
}

func (x *Accessor) planRemoteAtomic(o *Outing, r *riscv.Registers, fault riscv.Trap) *remoteAtomic {
	a := x.Space.arenaAt(fault.Addr)
	if a == nil || fault.Access != riscv.Write {
		return nil
	}
	p := a.pages.pages.get(fault.Addr >> pageShift)
	if !p.is(pageCentral | pageLost) {
		return nil
	}
	in := riscv.Decode(x.Space.instruction(r.PC))
	e, possible := riscv.RemoteAtomicOf(r, in)
	if !possible || e.Addr != fault.Addr {
		return nil
	}
	// QuickStore does not come here, so a page that it would serve must be left as it is.
	if e.Op == riscv.AMOADD && (p.line != nil || !a.pages.atHome()) {
		a.pages.pages.at(fault.Addr >> pageShift).set(pageCounted)
	}
	if a.pages.atHome() || !p.is(pageCentral) || p.mode == owned {
		return nil
	}
	if x.task.Node.Ticks-x.remoteAtomics.tick > fightTicks {
		x.remoteAtomics.run = 0
	}
	if x.remoteAtomics.run >= mostRemoteAtomics || !x.task.Node.Switches.Use(tuning.RemoteAtomics) {
		return nil
	}
	x.remoteAtomics.run, o.rd = x.remoteAtomics.run+1, in.Rd
	return &remoteAtomic{Arena: a.pages.id, RemoteAtomic: e}
}

// instruction only looks. It returns 0, which is illegal, if the four bytes at pc are not all here.
func (s *Space) instruction(pc uint64) uint32 {
	var word [4]byte
	if s.Look(pc, word[:], riscv.Execute) != nil {
		return 0
	}
	return binary.LittleEndian.Uint32(word[:])
}
