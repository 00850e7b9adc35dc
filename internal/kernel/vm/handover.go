package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A private page goes straight from its owner to the next. The home lists the next owner at once, and
// forwards its request to the present one, who may itself still be waiting for the page. So the queue of
// writers is a chain through their kernels, and the page moves along it at one message a turn.
//
// The home numbers each owner epoch of ownership, and whatever it sends to an owner names one. That is needed
// because a recall can now overtake the page.
//
// Invariant: the page visits every owner epoch in order. So once it has reached the last, which is the one that
// the home lists, no earlier owner has it.

func init() { codec.Register((*handOver)(nil)) }

// newOwnerEpoch lists a kernel as the page's owner, at the home. The same step must enter Modified or Forwarding.
func (o *Object) newOwnerEpoch(line *pageLine, owner node.ID) uint64 {
	o.ownerEpochs++
	line.ownerEpoch = o.ownerEpochs
	line.Add(owner)
	return line.ownerEpoch
}

// handOver returns what a request becomes if the page's owner can answer it, and otherwise nil.
// t must have its turn.
func (r acquire) handOver(t *node.Task, o *Object, p *page) *handOver {
	line := p.line
	if !line.exclusive() || r.Guess || o.id.isFile() || t.From == t.Node.ID || !t.Node.Switches.On(tuning.HandOvers) {
		return nil
	}
	h := &handOver{Page: r.Page, Owner: line.Holders()[0], OwnerEpoch: line.ownerEpoch, Central: line.throng.central(t.Node)}
	if h.Owner == t.From {
		return h
	}
	if !r.Write {
		return nil
	}
	t.Node.Switches.Count(tuning.HandOvers)
	line.Remove(h.Owner)
	line.passers.Add(h.Owner)
	o.countGrant(t.From)
	h.Next = o.newOwnerEpoch(line, t.From)
	o.enter(r.Page.Index, p, lineForwarding)
	return h
}

// handOver has the Owner end its OwnerEpoch, and grant the Next to the kernel that asked. If that is the owner
// itself, which has asked twice, there is no Next and it only waits for the page.
type handOver struct {
	Page             pageKey
	Owner            node.ID
	OwnerEpoch, Next uint64
	Central          bool
	// Surrendered says that the owner had sent the page home, from where it goes on.
	Surrendered bool
	// A recall of the range makes it urgent, so that it waits for no hold.
	urgent bool
}

func (h *handOver) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	o := m.object(h.Page.Object)
	switch {
	case o == nil:
		return nil, nil
	case !o.atHome():
		return h.atOwner(t, o)
	case !h.Surrendered:
		return nil, t.Forward(h.Owner)
	}
	p := o.pages.at(h.Page.Index)
	grant := h.grant(p)
	o.setFrame(p, nil)
	return grant, nil
}

func (h *handOver) atOwner(t *node.Task, o *Object) (any, error) {
	if !slices.Contains(o.passing, h) {
		o.passing = append(o.passing, h)
	}
	if err := o.awaitOwnerEpoch(t, h.Page.Index, h.OwnerEpoch); err != nil {
		return nil, err
	}
	if !failpoint.On(failpoint.HandOverPairedPage) {
		if err := o.bringBack(t, h.Page.Index, awayAndWanted); err != nil {
			return nil, err
		}
	}
	p, holds := o.pages.at(h.Page.Index), &o.memory.holds
	if h.Next != 0 && p.mode == owned && !h.urgent {
		if err := holds.wait(t, h.Page); err != nil {
			return nil, err
		}
	}
	o.passing = slices.DeleteFunc(o.passing, func(other *handOver) bool { return other == h })
	if h.Next == 0 {
		return nil, nil
	}
	if h.Surrendered = p.mode != owned; h.Surrendered {
		return nil, t.Forward(o.id.home) // behind the page
	}
	grant := h.grant(p)
	grant.Crowded, grant.Handed, grant.By = holds.isHottest(h.Page), true, t.Node.ID
	p.noteTurn(t.From)
	o.demote(h.Page.Index, p, absent)
	return grant, nil
}

func (h *handOver) grant(p *page) pageGrant {
	return pageGrant{Page: h.Page, Mode: owned, OwnerEpoch: h.Next, Central: h.Central, Data: p.frame.data(), Forked: p.copiesOnWrite()}
}

// awaitOwnerEpoch returns ErrWait while the page has yet to arrive for an owner epoch of this kernel.
func (o *Object) awaitOwnerEpoch(t *node.Task, index, ownerEpoch uint64) error {
	if o.pages.get(index).ownerEpoch < ownerEpoch {
		return o.arrivals.Wait(t)
	}
	return nil
}

// A promise is the last owner epoch of a page that may still be on its way along a chain.
type promise struct {
	Owner             node.ID
	Index, OwnerEpoch uint64
}

// clearChains returns nil once this kernel has passed on what it has of the pages that are recalled, and
// has those that end up here. What it has yet to receive and pass on, the last owner waits for.
func (r *recallRange) clearChains(t *node.Task, o *Object) error {
	hurried := false
	for _, h := range o.passing {
		if !h.urgent && r.covers(h.Page.Index) {
			h.urgent, hurried = true, true
		}
	}
	if hurried {
		o.memory.holds.released.WakeAll()
		t.Wake()
		return node.ErrWait
	}
	for ; len(r.Promises) > 0; r.Promises = r.Promises[1:] {
		if p := r.Promises[0]; p.Owner == t.Node.ID {
			if err := o.awaitOwnerEpoch(t, p.Index, p.OwnerEpoch); err != nil {
				return err
			}
		}
	}
	return nil
}
