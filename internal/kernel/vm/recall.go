package vm

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(recallPage{}, returnedPage{}) }

// recallPage takes a page back from a holder, which may Keep a copy to read.
type recallPage struct {
	Page pageKey
	Keep bool
	// OwnerEpoch is 0 for a reader. If it is only Promised, the page may be behind this recall.
	OwnerEpoch uint64
	Promised   bool
}

func (r recallPage) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	o := m.object(r.Page.Object)
	if o != nil && r.Promised {
		if err := o.awaitOwnerEpoch(t, r.Page.Index, r.OwnerEpoch); err != nil {
			return nil, err
		}
		r.Promised = false
		return t.Become(r)
	}
	if o != nil && o.pages.get(r.Page.Index).ownerEpoch == r.OwnerEpoch {
		if err := o.bringBack(t, r.Page.Index, awayAndWanted); err != nil {
			return nil, err
		}
	}
	if !m.has(r.Page, shared) {
		return nil, nil // it was given up, or the whole range was recalled while this waited
	}
	p := o.pages.at(r.Page.Index)
	if p.mode == owned && p.ownerEpoch != r.OwnerEpoch || p.stay == guest {
		return nil, nil // and has since been handed here anew
	}
	if err := m.holds.wait(t, r.Page); err != nil {
		return nil, err
	}
	var answer any
	if p.mode == owned {
		answer = returnedPage{r.Page, p.frame.data(), o.storedAt}
	}
	keep := absent
	if r.Keep {
		keep = shared
	}
	o.demote(r.Page.Index, p, keep)
	return answer, nil
}

// returnedPage brings an owner's copy home. The home keeps it at once, so it is not lost if the request
// that caused the recall has been abandoned.
type returnedPage struct {
	Page     pageKey
	Data     []byte
	StoredAt int64 // the owner's, for a file
}

func (r returnedPage) Install(n *node.Node) {
	m := Of(n)
	if o := m.object(r.Page.Object); o != nil && r.Data != nil {
		o.receive(o.pages.at(r.Page.Index), o.frameOf(r.Page.Index, r.Data))
		o.storedAt = max(o.storedAt, r.StoredAt)
	}
}

func (r returnedPage) Deliver(n *node.Node, _ node.ID) { r.Install(n) }
