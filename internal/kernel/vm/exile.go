package vm

import (
	"iter"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// A store draws a page to the kernel that makes it, and within a pool the allowance can follow. Between pools it cannot: a thread that has
// come without its process, or one that stores to another host's file, would fill a pool with what has room at its home. So before anything
// is refused or killed, such pages are sent back.

func init() { codec.Register((*askToReceive)(nil)) }

// An Exile sends pages back to homes in other pools, a piece at a time, and only where there is room for them.
type Exile struct {
	// Lent is the allowance that they had. It is taken from this kernel's as they go, or their threads would draw them back into it.
	Lent uint64

	begun bool
	homes []abode // that may take more
	sent  uint64
	ask   node.Ask
}

// abode names the files of a kernel, or its arenas.
type abode struct {
	Home  node.ID
	Files bool
}

// Step returns nil once so many bytes have gone, or all that can, and until then ErrWait.
func (e *Exile) Step(t *node.Task, wanted uint64) error {
	m := Of(t.Node)
	if !e.begun {
		e.begun, e.homes = true, m.foreignHomes()
	}
	piece := min(max(m.allowance.margin/PageSize, 1), mostInPiece)
	for len(e.homes) > 0 && e.sent < wanted {
		to := e.homes[0]
		hasRoom, err := node.Do[bool](t, &e.ask, to.Home, &askToReceive{Bytes: piece * PageSize, Files: to.Files})
		if err == node.ErrWait {
			return err
		}
		var pages uint64
		if e.ask = (node.Ask{}); hasRoom {
			pages = m.sendHome(to, piece)
		}
		if pages < piece {
			e.homes = e.homes[1:]
		}
		a := &m.allowance
		taken := min(pages*PageSize, a.bytes-min(a.bytes, a.debt))
		a.bytes, e.Lent, e.sent = a.bytes-taken, e.Lent+taken, e.sent+pages*PageSize
		m.setMark()
	}
	return nil
}

// foreignHomes lists none unless their pages are more than a kernel that is short has room for. A thread could draw so few
// back for ever, and nobody would be told that the pool is dry.
func (m *Memory) foreignHomes() (homes []abode) {
	n, bytes := m.node, uint64(0)
	for _, o := range m.objects() {
		if n.PoolOf(o.id.home) == n.PoolOf(n.ID) {
			continue
		}
		before := bytes
		for range o.drawn() {
			bytes += PageSize
		}
		if to := o.abode(); bytes > before && !slices.Contains(homes, to) {
			homes = append(homes, to)
		}
	}
	if bytes <= m.allowance.margin+m.allowance.demand {
		return nil
	}
	return homes
}

func (o *Object) abode() abode { return abode{o.id.home, o.id.isFile()} }

// sendHome returns how many pages it has sent.
func (m *Memory) sendHome(to abode, most uint64) (sent uint64) {
	for _, o := range m.objects() {
		if o.abode() == to {
			sent += o.surrenderDrawn(most - sent)
		}
	}
	return sent
}

// surrenderDrawn is sendHome for one object.
func (o *Object) surrenderDrawn(most uint64) (sent uint64) {
	for index, p := range o.drawn() {
		if sent == most {
			break
		}
		o.surrender(index, p)
		p.set(pageLost) // a thread that keeps coming back for them is better off at their home
		sent++
	}
	return sent
}

// drawn visits the pages that this kernel owns away from their home, and could give up now.
func (o *Object) drawn() iter.Seq2[uint64, *page] {
	return func(yield func(uint64, *page) bool) {
		if o.atHome() || o.frames == 0 {
			return
		}
		if o.id.isFile() {
			o.touch()
		}
		for index, p := range o.pages.each(everything) {
			this := span{index, index + 1}
			if p.mode != owned || p.frame == nil || p.frame.refs > 1 || p.stay != notPassed || o.memory.holds.find(pageKey{o.id, index}) != nil ||
				o.space != nil && o.arena().lends(this) {
				continue
			}
			if !yield(index, p) {
				return
			}
		}
	}
}

// askToReceive answers whether a home has room for some of its pages.
type askToReceive struct {
	Bytes uint64
	Files bool

	advance Advance
}

func (r *askToReceive) Serve(t *node.Task) (any, error) {
	bytes := r.Bytes
	if r.advance.forFiles = r.Files; r.Files {
		bytes += Of(t.Node).keptFromFiles()
	}
	enough, err := r.advance.Step(t, bytes, machine.Never)
	if err != nil {
		return nil, err
	}
	return enough, nil
}
