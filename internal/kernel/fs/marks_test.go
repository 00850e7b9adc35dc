package fs

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// marks count the races that TestEveryNameCallAtOnce has run. They are told from the messages, and from the state
// in which those find their kernels.
type marks map[string]int

var wantedMarks = []string{
	"a loan", "a loan from a spread directory", "a loan that ends an earlier one", "a loan that makes its shard hot",
	"a loan comes back unused", "a loan comes back renamed", "a loan comes back removed",
	"a recall finds its loan", "a recall crosses its loan's return",
	"a lookup of a lent name", "a lookup by the borrower itself", "a create of a lent name", "a removal of a lent name",
	"a rename from a lent name", "a rename onto a lent name, from another shard",
	"a listing meets a loan", "a poll meets a loan", "rmdir meets a loan at the home", "rmdir meets a loan at another shard",
	"a listing meets a name that is claimed",
	"a lender is saved", "a borrower is saved", "a lender is saved while it takes all back",
	"a loan comes back with a create",
	"a prefix", "an empty prefix", "a prefix from a spread directory", "a prefix with a name that is fixed",
	"a prefix comes back with new names", "a prefix comes back with a name gone",
	"a recall crosses a prefix's return", "a borrower of a prefix is saved",
	"a borrower renames to another shard", "a borrower renames onto a lent name", "a borrower is saved while it renames",
	"a directory spreads", "errSpread", "errBusy", "errMoves",
}

func (k marks) note(reached bool, mark string) { k[mark] += count(reached) }

// receive delivers a message, and notes what it meets.
func (m *medley) receive(link nodetest.Link, payload []byte) {
	n, body := m.Nodes[link.To], nodetest.BodyOf(payload)
	m.noteAtBorrower(part.Of(n), link.From, body)
	m.noteAtShard(n, link.From, body)
	add, adds := body.(*addName)
	wasLent := adds && lent(n, add.At) != nil
	n.Receive(link.From, payload)
	if adds && !wasLent {
		sh, l := part.Of(n).shards.Look(add.At.Dir.Inode), lent(n, add.At)
		m.reached.note(l != nil && sh.spread, "a loan from a spread directory")
		m.reached.note(l != nil && l.recalled && sh.heat.high(n), "a loan that makes its shard hot")
	}
}

// lent returns the loan of a name whose shard is here, or nil.
func lent(n *node.Node, p place) *loan {
	s := part.Of(n)
	if sh := s.shards.Look(p.Dir.Inode); sh != nil {
		return sh.lentWith(n, p.Name)
	}
	return nil
}

func (m *medley) noteAtBorrower(s *state, from node.ID, body any) {
	switch note := m.reached.note; body := body.(type) {
	case added:
		if body.Loan != nil && body.Loan.Prefix != nil {
			b := body.Loan.Prefix
			note(true, "a prefix")
			note(b.Prefix == "", "an empty prefix")
			note(b.Spread, "a prefix from a spread directory")
			note(len(b.Fixed) > 0, "a prefix with a name that is fixed")
			return
		}
		note(body.Loan != nil, "a loan")
		note(body.Loan != nil && s.borrowed[lender{body.Loan.Dir, from}] != nil, "a loan that ends an earlier one")
	case recallLoan:
		if body.OfPrefix {
			_, found := searchScopes(s.prefixes[lender{body.Dir, from}], body.First)
			note(!found, "a recall crosses a prefix's return")
			return
		}
		b := s.borrowed[lender{body.Dir, from}]
		note(b != nil && b.First == body.First, "a recall finds its loan")
		note(b == nil || b.First != body.First, "a recall crosses its loan's return")
	case again:
		note(true, [...]string{errSpread: "errSpread", errBusy: "errBusy", errMoves: "errMoves"}[body])
	}
}

func (m *medley) noteAtShard(n *node.Node, from node.ID, body any) {
	s := part.Of(n)
	switch note := m.reached.note; body := body.(type) {
	case *borrowed:
		if body.Prefix != nil {
			for _, e := range body.Prefix.Now {
				note(e.exists(), "a prefix comes back with new names")
				note(!e.exists(), "a prefix comes back with a name gone")
			}
			return
		}
		note(body.Changes == 0, "a loan comes back unused")
		note(body.Name != "" && body.Name != body.First, "a loan comes back renamed")
		note(body.Name == "", "a loan comes back removed")
	case *lookupName:
		l := lent(n, place{Dir: body.Dir, Name: body.Name})
		note(l != nil, "a lookup of a lent name")
		note(l != nil && l.borrower == from, "a lookup by the borrower itself")
	case *addName:
		note(lent(n, body.At) != nil && body.Returned == nil, "a create of a lent name")
		if note(body.Returned != nil, "a loan comes back with a create"); body.Returned != nil {
			m.noteAtShard(n, from, body.Returned)
		}
	case *removeName:
		note(lent(n, body.At) != nil, "a removal of a lent name")
	case *moveFrom:
		note(lent(n, body.Move.From) != nil, "a rename from a lent name")
	case *moveTo:
		note(lent(n, body.Move.To) != nil, "a rename onto a lent name, from another shard")
	case *moveLent:
		note(true, "a borrower renames to another shard")
		note(lent(n, body.Move.To) != nil && body.Returned == nil, "a borrower renames onto a lent name")
	case *listShard:
		sh := s.shards.Look(body.Dir.Inode)
		note(s.hasLent(body.Dir.Inode), "a listing meets a loan")
		note(sh != nil && len(sh.claimed) > 0, "a listing meets a name that is claimed")
	case *pollShard:
		note(s.hasLent(body.Dir), "a poll meets a loan")
	case *removeDirectory:
		note(s.hasLent(body.Dir.Inode), "rmdir meets a loan at the home")
	case *sealShard:
		note(s.hasLent(body.Dir.Inode), "rmdir meets a loan at another shard")
	case *adoptShard:
		note(true, "a directory spreads")
	}
}

func (m *medley) noteSaved(n *node.Node) {
	s := part.Of(n)
	m.reached.note(len(s.borrowed) > 0, "a borrower is saved")
	m.reached.note(len(s.prefixes) > 0, "a borrower of a prefix is saved")
	for _, call := range nameCalls.Of(n) {
		m.reached.note(call != nil && call.path.more != nil && call.path.more.departure != nil, "a borrower is saved while it renames")
	}
	for _, sh := range s.shards.Unordered() {
		m.reached.note(len(sh.loans) > 0, "a lender is saved")
		m.reached.note(sh.reclaiming > 0, "a lender is saved while it takes all back")
	}
}
