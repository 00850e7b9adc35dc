package vm

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(acquire{}, pageGrant{}) }

type pageKey struct {
	Object ObjectID
	Index  uint64
}

// before is the order in which one access may keep some pages while it waits for others.
func (k pageKey) before(other pageKey) bool {
	a, b := k.Object, other.Object
	return slices.Compare(
		[]uint64{uint64(a.name.Home), a.name.Serial, uint64(a.arena), k.Index},
		[]uint64{uint64(b.name.Home), b.name.Serial, uint64(b.arena), other.Index}) < 0
}

// has reports whether this kernel holds a page in at least the given mode.
func (m *Memory) has(key pageKey, need mode) bool {
	o := m.object(key.Object)
	return o != nil && !o.beyondEnd(key.Index) && o.modeOf(o.pages.get(key.Index)) >= need
}

func (o *Object) beyondEnd(index uint64) bool {
	return o.id.isFile() && o.atHome() && index >= RoundUp(uint64(o.size))>>pageShift
}

// acquire asks a page's home for a copy to read, or for the only copy. The home asks itself in the
// same way, and so waits its turn like anyone else. It fails with EFAULT beyond the end of a file.
type acquire struct {
	Page  pageKey
	Write bool
	// Guess says that nothing waits for the page, so it is not worth a place in a queue.
	Guess bool
	// Follows says that the page is in the working set of a thread that has just arrived.
	Follows bool
	// Keeps says that the asker has a read copy, and will keep it until it is recalled.
	Keeps bool
	// Shuns says that the asker knew the page to be central, and needs it all the same.
	Shuns bool
	// Counts says that it wants to write a page on which it has added to a counter.
	Counts bool
}

// request returns an acquire for a page. One for ownership need not bring bytes that are here already.
func (m *Memory) request(key pageKey, write, guess bool) acquire {
	r := acquire{Page: key, Write: write, Guess: guess}
	if !write || key.Object.home == m.node.ID {
		return r
	}
	if o := m.object(key.Object); o != nil && o.pages.get(key.Index).mode == shared {
		r.Keeps = true
		o.pages.at(key.Index).set(pageKept)
	}
	return r
}

func (r acquire) Serve(t *node.Task) (any, error) {
	o := Of(t.Node).object(r.Page.Object)
	if o == nil || o.beyondEnd(r.Page.Index) {
		if !r.Guess && o.awaitGrowth(t) {
			return nil, node.ErrWait
		}
		return nil, abi.EFAULT
	}
	this := span{r.Page.Index, r.Page.Index + 1}
	lent := o.space != nil && o.arena().lends(this) && !failpoint.On(failpoint.GrantLentPage)
	if lent || o.fenced(r.Page.Index) {
		switch {
		case r.Keeps:
			r.Keeps = false // that copy is being recalled
			return t.Become(r)
		case lent:
			return nil, o.arena().callIn(t, this)
		}
		return nil, o.unfenced.Wait(t)
	}
	p := o.lined(r.Page.Index)
	if p.line.state == lineOffered && r.Write {
		if r.Guess {
			return nil, nil
		}
		if r.Keeps {
			r.Keeps = false // it waits on no page's line, so it would not see a fence come and go
			return t.Become(r)
		}
		return nil, t.Fetch(t.Node.ID, withdrawOffer{r.Page})
	}
	if !r.Guess && t.From != t.Node.ID && o.space != nil && (r.Shuns || !p.line.Unused()) && !p.line.Queued(t) {
		p.line.throng.note(t, r.Shuns, r.Counts)
	}
	if err := p.line.Lock(t); err != nil {
		if r.Guess {
			p.line.Unlock(t)
			return nil, nil
		}
		return nil, err
	}
	if h := r.handOver(t, o, p); h != nil {
		p.line.Unlock(t)
		return t.Become(h)
	}
	if err := r.recallConflicts(t, o, p); err != nil {
		return nil, err
	}
	grant, err := r.grant(t, o, p)
	if err != nil {
		return nil, err
	}
	p.line.Unlock(t)
	o.tidy(p)
	return grant, nil
}

// recallConflicts leaves no other kernel with a copy that conflicts with the one asked for.
func (r acquire) recallConflicts(t *node.Task, o *Object, p *page) error {
	line := p.line
	var others node.Set
	if r.Write || line.exclusive() {
		others = slices.Clone(line.Holders())
		others.Remove(t.From)
	}
	if len(others) == 0 {
		// A holder may have surrendered the page since it was recalled. Its answer must still come first.
		return line.Recall(t, nil, nil)
	}
	recall := recallPage{Page: r.Page, Keep: !r.Write}
	if line.exclusive() {
		recall.OwnerEpoch, recall.Promised = line.ownerEpoch, len(line.passers) > 0
	}
	if err := line.Recall(t, others, recall); err != nil {
		return err
	}
	if r.Write {
		for _, id := range others {
			line.Remove(id)
			o.former.Add(id)
		}
	}
	if line.exclusive() && t.From == t.Node.ID {
		t.Node.Counters.PageTransfers++
	} else if t.From == t.Node.ID {
		p.noteUpgrade()
	}
	line.passers, p.mode = nil, shared
	o.enter(r.Page.Index, p, lineShared)
	return nil
}

// grant gives up as much of the home's own copy as it must, and lists the new holder.
func (r acquire) grant(t *node.Task, o *Object, p *page) (pageGrant, error) {
	grant := pageGrant{Page: r.Page, Mode: modeFor(r.Write), Follows: r.Follows, Crowded: p.line.Waiting() >= crowd}
	grant.Central = p.line.throng.central(t.Node)
	if t.From == t.Node.ID {
		if r.Write {
			p.mode = owned
			o.enter(r.Page.Index, p, lineLocal)
		}
		return grant, nil
	}
	keep := shared
	if r.Write {
		keep = absent
	}
	if p.mode > keep {
		if err := o.memory.holds.wait(t, r.Page); err != nil {
			return grant, err
		}
	}
	listed := p.line.Holders().Has(t.From)
	owns := listed && p.line.exclusive()
	if grant.Held = owns || listed && r.Keeps; !grant.Held {
		if grant.Data, grant.Forked = p.frame.data(), p.copiesOnWrite(); p.frame == nil && o.hasBeneath(r.Page.Index) {
			grant.Data = slices.Clone(significant(o.beneath(r.Page.Index)))
		}
	}
	o.demote(r.Page.Index, p, keep)
	p.line.Add(t.From)
	o.countGrant(t.From)
	grant.Protected = r.Write && o.admitStorer(t.From)
	if r.Write && !owns {
		grant.OwnerEpoch = o.newOwnerEpoch(p.line, t.From)
		o.enter(r.Page.Index, p, lineModified)
	} else if !owns {
		grant.OwnerEpoch = o.ownerEpochs
		o.enter(r.Page.Index, p, max(p.line.state, lineShared))
	}
	return grant, nil
}

// demote reduces this kernel's copy of a page to at most the given mode.
func (o *Object) demote(index uint64, p *page, keep mode) {
	if p.mode <= keep {
		return
	}
	o.flush(span{index, index + 1})
	if p.mode == owned { // losing the read copy that is left of it says nothing new
		p.setTo(pageMigratory, p.frame != nil && !p.is(pageGuessed))
		p.clear(pageGuessed | pageDirty)
	}
	if p.frame != nil {
		o.memory.holds.lose(o.memory.node, pageKey{o.id, index}, p.mode)
	}
	p.setTo(pageLost, p.is(pageLost) || p.frame != nil)
	if p.mode = keep; keep == absent {
		o.setFrame(p, nil)
	}
}

// pageGrant answers acquire. Data is nil if the page is empty, or if the asker Held it.
type pageGrant struct {
	Page       pageKey
	Mode       mode
	OwnerEpoch uint64
	Data       []byte
	Held       bool
	Follows    bool
	Forked     bool // as in a page
	// Crowded says that several others wait for the page.
	Crowded bool
	Central bool
	// Handed says that it comes straight from the last owner, By.
	Handed bool
	By     node.ID
	// Protected says that a store to the file must ask first.
	Protected bool
}

func (g pageGrant) Install(n *node.Node) {
	m, id := Of(n), g.Page.Object
	o := m.object(id)
	if o == nil && id.isFile() {
		o = m.file(id)
	}
	if o == nil {
		return // the address space has gone
	}
	p := o.pages.at(g.Page.Index)
	o.received++
	if g.Follows {
		o.doubt(g.Page.Index)
	}
	if g.Crowded && g.Mode == owned {
		m.holds.record(g.Page).heat = hottest
	}
	if o.atHome() || g.Held && p.mode == absent {
		return
	}
	if g.Data != nil && p.mode == absent {
		o.receive(p, o.frameOf(g.Page.Index, g.Data))
		p.setTo(pageForked, g.Forked)
		if n.Counters.PageTransfers++; o.space != nil {
			o.space.fetched++
		}
	} else if g.Mode == owned {
		p.noteUpgrade()
	}
	p.mode, p.ownerEpoch = max(p.mode, g.Mode), max(p.ownerEpoch, g.OwnerEpoch)
	p.setTo(pageCentral, g.Central)
	if g.Handed {
		p.noteTurn(g.By)
	} else {
		p.turns = 0
	}
	if g.Mode == owned {
		o.protected = g.Protected
	}
	if o.arrivals.Waiting() {
		n.Spawn(wakeLater{&o.arrivals})
	}
}
