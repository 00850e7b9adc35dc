package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// The rename of a borrowed name. If the new name is borrowed too, it takes no message. If that has another shard, the borrower
// goes straight there, and its loan stands in for the claim on the old name: it is out of use until the answer, and then goes back.
//
// Invariant: that shard never waits, since whatever it waited for might be waiting for the loan. It refuses, and the rename goes the usual way.

func init() { codec.Register((*moveLent)(nil)) }

// refusalCost is what a refused moveLent takes from the favour of the old name's shard.
const refusalCost = 4

// A departure is a moveLent that is under way.
type departure struct {
	loan *borrowed
	from lender
	ask  node.Ask
}

// moveBorrowed reports whether it has dealt with a rename. It may return ErrWait.
func (p *Path) moveBorrowed(t *node.Task, m *move) (done renamed, dealt bool, _ error) {
	if p.more != nil && p.more.departure != nil {
		return p.depart(t, m)
	}
	n, s := t.Node, part.Of(t.Node)
	from := s.loanOf(n, m.From.Dir, m.From.Name)
	if from == nil || !from.entry(m.From.Name).exists() || !from.mayChange(m.From.Name) || m.exchange() || m.compare() == 0 {
		return renamed{}, false, nil
	}
	if to := s.loanOf(n, m.To.Dir, m.To.Name); to != nil {
		done, dealt = m.between(n, from, to)
		return done, dealt, nil
	}
	shard := s.lenderOf(n, m.From.Dir, m.From.Name)
	if shard == s.lenderOf(n, m.To.Dir, m.To.Name) {
		return renamed{}, false, nil
	}
	p.progress().departure = &departure{loan: s.withdraw(shard, from), from: shard}
	return p.depart(t, m)
}

// isPlain reports whether a rename has nothing to do but change two names of regular files.
func (m *move) isPlain(moved, old Entry) bool {
	return (!old.exists() || old.Type == abi.S_IFREG) && old.Inode != moved.Inode && m.mayArrive(moved, old) == nil
}

// between renames from one loan to another, or within one, if it can.
func (m *move) between(n *node.Node, from, to *borrowed) (renamed, bool) {
	moved, old := from.entry(m.From.Name), to.entry(m.To.Name)
	hasRoom := to == from || to.Prefix != nil || to.Name == "" || to.Name == m.To.Name
	if !hasRoom || !to.mayChange(m.To.Name) || !m.isPlain(moved, old) {
		return renamed{}, false
	}
	from.set(n, m.From.Name, Entry{})
	to.set(n, m.To.Name, moved)
	if from.Changes++; to != from && to.Prefix != nil {
		to.Prefix.Saved++
	}
	return renamed{Moved: [2]node.Name{moved.Inode}, Replaced: old}, true
}

func (p *Path) depart(t *node.Task, m *move) (renamed, bool, error) {
	d := p.more.departure
	moved := d.loan.entry(m.From.Name)
	answer, err := changePlace[added](t, &d.ask, m.To.Dir, m.To.Name, func(at place) node.Request {
		r := &moveLent{Move: *m, Moved: moved, Thread: p.caller.TID}
		r.Move.To = at
		return r
	})
	switch err {
	case node.ErrWait:
		return renamed{}, false, err
	case nil:
		d.loan.set(t.Node, m.From.Name, Entry{})
		d.loan.Changes++
	default:
		d.loan.Changes = -refusalCost
	}
	t.Node.Tell(d.from.home, d.loan.forShard())
	p.more.departure = nil
	return renamed{Moved: [2]node.Name{moved.Inode}, Replaced: answer.Old}, err == nil, nil
}

// moveLent is a rename at the new name, whose sender has borrowed the old one. Its answer is an added.
type moveLent struct {
	Move   move
	Moved  Entry
	Thread int32
	// Returned is as in an addName.
	Returned *borrowed
}

func (r *moveLent) returned() **borrowed { return &r.Returned }

func (r *moveLent) Serve(t *node.Task) (any, error) {
	if r.Returned != nil {
		r.Returned.Deliver(t.Node, t.From)
	}
	var c claim
	answer, err := r.step(t, &c)
	return answer, c.release(t, err)
}

func (r *moveLent) step(t *node.Task, c *claim) (added, error) {
	n, m := t.Node, &r.Move
	if sh, err := part.Of(n).shard(n, m.To.Dir); err != nil || sh.phase != inUse {
		return added{}, errBusy
	}
	if err := c.lockSecond(t, m.To, true); err != nil {
		return added{}, err
	}
	old := c.slot.entry
	if !m.isPlain(r.Moved, old) || !c.isAsGoodAsPrepared() {
		return added{}, errBusy
	}
	_ = c.prepare(t, true) // it has nothing to wait for
	return added{Old: old, Home: n.ID, Loan: c.setOrLend(t, r.Moved, r.Thread)}, nil
}
