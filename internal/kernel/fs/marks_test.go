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
	"a directory spreads", "errSpread", "errBusy", "errMoves",
}

func (k marks) note(reached bool, mark string) { k[mark] += count(reached) }

// receive delivers a message, and notes what it meets.
func (m *medley) receive(link nodetest.Link, payload []byte) {
	n, body := m.Nodes[link.To], nodetest.BodyOf(payload)
	m.noteAtBorrower(part.Of(n), link.From, body)
	m.noteAtShard(part.Of(n), link.From, body)
	add, adds := body.(*addName)
	wasLent := adds && part.Of(n).lent(add.At) != nil
	n.Receive(link.From, payload)
	if adds && !wasLent {
		sh, l := part.Of(n).shards.Look(add.At.Dir.Inode), part.Of(n).lent(add.At)
		m.reached.note(l != nil && sh.spread, "a loan from a spread directory")
		m.reached.note(l != nil && l.recalled && sh.heat.high(n), "a loan that makes its shard hot")
	}
}

// lent returns the loan of a name whose shard is here, or nil.
func (s *state) lent(p place) *loan {
	if sh := s.shards.Look(p.Dir.Inode); sh != nil && sh.slots.byName.Look(p.Name) != nil {
		return sh.slots.byName.Look(p.Name).loan
	}
	return nil
}

func (m *medley) noteAtBorrower(s *state, from node.ID, body any) {
	switch note := m.reached.note; body := body.(type) {
	case added:
		note(body.Loan != nil, "a loan")
		note(body.Loan != nil && s.borrowed[lender{body.Loan.Dir, from}] != nil, "a loan that ends an earlier one")
	case recallLoan:
		b := s.borrowed[lender{body.Dir, from}]
		note(b != nil && b.First == body.First, "a recall finds its loan")
		note(b == nil || b.First != body.First, "a recall crosses its loan's return")
	case again:
		note(true, [...]string{errSpread: "errSpread", errBusy: "errBusy", errMoves: "errMoves"}[body])
	}
}

func (m *medley) noteAtShard(s *state, from node.ID, body any) {
	switch note := m.reached.note; body := body.(type) {
	case *borrowed:
		note(body.Changes == 0, "a loan comes back unused")
		note(body.Name != "" && body.Name != body.First, "a loan comes back renamed")
		note(body.Name == "", "a loan comes back removed")
	case *lookupName:
		l := s.lent(place{Dir: body.Dir, Name: body.Name})
		note(l != nil, "a lookup of a lent name")
		note(l != nil && l.borrower == from, "a lookup by the borrower itself")
	case *addName:
		note(s.lent(body.At) != nil && body.Returned == nil, "a create of a lent name")
		if note(body.Returned != nil, "a loan comes back with a create"); body.Returned != nil {
			m.noteAtShard(s, from, body.Returned)
		}
	case *removeName:
		note(s.lent(body.At) != nil, "a removal of a lent name")
	case *moveFrom:
		note(s.lent(body.Move.From) != nil, "a rename from a lent name")
	case *moveTo:
		note(s.lent(body.Move.To) != nil, "a rename onto a lent name, from another shard")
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
	for _, sh := range s.shards.Unordered() {
		m.reached.note(len(sh.loans) > 0, "a lender is saved")
		m.reached.note(sh.reclaiming > 0, "a lender is saved while it takes all back")
	}
}
