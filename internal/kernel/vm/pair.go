package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
)

// Two kernels that keep handing one page to each other pay three hops a turn, since each asks the home. So after a few turns
// they leave the home out. The owner that it lists passes the page to its partner as a guest, and asks for it back: two hops each way.
//
// Invariant: a guest's stay lies within one owner epoch of the listed owner, who has the page back before it serves anything that
// the home has sent about it. So the home cannot tell. A guest gives the page to nobody but its partner, and may do so at any time.

func init() { codec.Register(askPartner{}, askBack{}, pagePassed{}, passRefused{}) }

// pairing is what a page's record keeps of this.
type pairing struct {
	// turns counts the hand-overs in a row that were to or from the partner.
	partner node.ID
	turns   uint8
	stay    stay
}

// leastTurns make a pair.
const leastTurns = 4

// stay says where a page is that has been passed, and how hard its owner has asked for it for the home's sake.
type stay uint8

const (
	notPassed stay = iota
	guest
	away
	awayAndWanted
	awayAndUrgent
)

// noteTurn counts a hand-over to or from another kernel.
func (p *pairing) noteTurn(other node.ID) {
	if p.partner != other {
		p.partner, p.turns = other, 0
	}
	p.turns = min(p.turns+1, leastTurns)
}

// partnerRequest returns what to ask the partner for an access to a page that is not here, or nil if the home is to be asked.
func (p page) partnerRequest(key pageKey, write bool) node.Request {
	switch {
	case p.stay >= away:
		return askBack{Page: key}
	case p.turns >= leastTurns && write && p.mode == absent:
		return askPartner{key}
	}
	return nil
}

// askPartner asks the owner of a page to pass it.
type askPartner struct{ Page pageKey }

func (r askPartner) Serve(t *node.Task) (any, error) {
	o := Of(t.Node).object(r.Page.Object)
	if o == nil {
		return passRefused(r), nil
	}
	p := o.pages.get(r.Page.Index)
	if p.stay >= away && p.partner == t.From {
		return nil, nil // two threads have asked
	}
	// A hand-over that has been hurried counts on finding the page here.
	promised := slices.ContainsFunc(o.passing, func(h *handOver) bool { return h.Page == r.Page })
	if p.mode != owned || p.stay != notPassed || p.partner != t.From || p.turns < leastTurns || promised {
		return passRefused(r), nil
	}
	if err := o.memory.holds.wait(t, r.Page); err != nil {
		return nil, err
	}
	return o.passWithEnclosures(t, r.Page.Index, away), nil
}

type passRefused struct{ Page pageKey }

func (r passRefused) Install(n *node.Node) {
	if o := Of(n).object(r.Page.Object); o != nil && o.pages.get(r.Page.Index).turns > 0 {
		o.pages.at(r.Page.Index).turns = 0
	}
}

// askBack asks a guest for the page. If that has been sent already, it is ahead of the answer.
type askBack struct {
	Page pageKey
	// Urgent is for the recall of a range, which waits for no hold.
	Urgent bool
}

func (r askBack) Serve(t *node.Task) (any, error) {
	o := Of(t.Node).object(r.Page.Object)
	if o == nil {
		return nil, nil
	}
	if p := o.pages.get(r.Page.Index); p.stay != guest || p.partner != t.From {
		return nil, nil
	}
	if r.Urgent {
		return o.pass(r.Page.Index, notPassed), nil
	}
	if err := o.memory.holds.wait(t, r.Page); err != nil {
		return nil, err
	}
	return o.passWithEnclosures(t, r.Page.Index, notPassed), nil
}

// pass gives a page up to the partner, and leaves its record here as it is told.
func (o *Object) pass(index uint64, left stay) pagePassed {
	p := o.pages.at(index)
	passed := pagePassed{Page: pageKey{o.id, index}, From: o.memory.node.ID, Data: p.frame.data(), Back: left == notPassed}
	o.demote(index, p, absent)
	p.stay, o.paired = left, true
	return passed
}

// pagePassed brings a page to its guest, or Back.
type pagePassed struct {
	Page pageKey
	From node.ID
	Data []byte
	Back bool
	// See enclose.go.
	Enclosed []protected
	Ended    []loansEnded
}

func (g pagePassed) Install(n *node.Node) {
	o := Of(n).object(g.Page.Object)
	if o == nil {
		return
	}
	p := o.pages.at(g.Page.Index)
	if p.mode != absent || g.Back != (p.stay >= away) {
		panic("a page was passed to a kernel that did not lack it")
	}
	o.receive(p, o.frameOf(g.Page.Index, g.Data))
	p.mode, p.partner, p.stay, o.paired = owned, g.From, guest, true
	if g.Back {
		p.stay = notPassed
	}
	n.Counters.PageTransfers++
	for _, ended := range g.Ended {
		ended.Deliver(n, g.From)
	}
	for _, loan := range g.Enclosed {
		loan.Install(n)
	}
	if o.arrivals.Waiting() {
		n.Spawn(wakeLater{&o.arrivals})
	}
}

func (g pagePassed) Deliver(n *node.Node, _ node.ID) { g.Install(n) }

// unpair ends a page's pairing on this side. A guest sends the page back unasked.
func (o *Object) unpair(index uint64) {
	p := o.pages.at(index)
	p.turns = 0
	if p.stay == guest {
		o.memory.node.Tell(p.partner, o.pass(index, notPassed))
	}
}

// bringBack returns nil once a page is not away. It is for what the home has sent, and ends the pairing so that this gets its turn.
func (o *Object) bringBack(t *node.Task, index uint64, how stay) error {
	if o.pages.get(index).stay < away {
		return nil
	}
	p := o.pages.at(index)
	p.turns = 0
	if p.stay < how {
		p.stay = how
		var b batch
		b.add(p.partner, askBack{pageKey{o.id, index}, how == awayAndUrgent})
		b.start(t.Node)
	}
	return o.arrivals.Wait(t)
}

// settlePairs returns nil once this kernel is no guest of the pages that are recalled, and has those that it owns.
func (r *recallRange) settlePairs(t *node.Task, o *Object) (err error) {
	if !o.paired || r.Pages == leavePages || failpoint.On(failpoint.RecallIgnoresPairs) {
		return nil
	}
	for _, s := range r.Spans {
		for index, p := range o.pages.each(s) {
			if p.stay == guest {
				o.unpair(index)
			} else if o.bringBack(t, index, awayAndUrgent) != nil {
				err = node.ErrWait
			}
		}
	}
	return err
}
