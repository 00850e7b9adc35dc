package fs

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// This is the borrower's side of the loans of names, and loan.go is the shard's.

// mostBorrowed bounds the loans of each kind that a kernel keeps.
const mostBorrowed = 1 << 12

// borrowed is the borrower's record, and the notice that returns it.
type borrowed struct {
	Dir node.Name
	// First is the name under which the file was made, and Name the one that it has now, if any.
	First, Name string
	Entry       Entry
	// Prefix is set instead of those if a prefix is lent.
	Prefix  *borrowedPrefix
	Changes int
	Changed node.Stamp
}

// A lender is a shard, of which a kernel has at most one loan of a name.
type lender struct {
	dir  node.Name
	home node.ID
}

func (a lender) compare(b lender) int {
	return cmp.Or(cmp.Compare(a.home, b.home), compareInodes(a.dir, b.dir))
}

func (s *state) lenderOf(n *node.Node, dir Ref, name string) lender {
	return lender{dir.Inode, s.route(n, dir, name)}
}

func (b *borrowed) covers(n *node.Node, name string) bool {
	if b.Prefix != nil {
		return b.Prefix.covers(n, name)
	}
	return name == b.First || name == stem(b.First)
}

// entry returns what a name of the loan stands for.
func (b *borrowed) entry(name string) Entry {
	switch {
	case b.Prefix != nil:
		return b.Prefix.entry(name)
	case b.Name == name:
		return b.Entry
	}
	return Entry{}
}

// mayChange reports whether the borrower may give a name of the loan another entry. It may not touch what the shard has granted,
// nor any file but a regular one.
func (b *borrowed) mayChange(name string) bool {
	return b.Prefix == nil || !b.Prefix.Fixed[name] && len(b.Prefix.Now) < mostInPrefix
}

// set changes a name of the loan. The loan of a name has room for one file.
func (b *borrowed) set(n *node.Node, name string, e Entry) {
	switch {
	case b.Prefix != nil:
		b.Prefix.set(name, e)
	case e.exists():
		b.Name, b.Entry = name, e
	default:
		b.Name, b.Entry = "", Entry{}
	}
	b.Changed = n.StampChange()
}

// loanOf returns this kernel's loan of a name, or nil.
func (s *state) loanOf(n *node.Node, dir Ref, name string) *borrowed {
	if len(s.borrowed)+len(s.prefixes) == 0 {
		return nil
	}
	shard := s.lenderOf(n, dir, name)
	if b := s.borrowed[shard]; b != nil && b.covers(n, name) {
		return b
	}
	if b, found := findScope(s.prefixes[shard], name); found && b.covers(n, name) {
		return b
	}
	return nil
}

// recallLoan follows its loan on one channel. If the loan is not there, it is on its way back.
type recallLoan struct {
	Dir      node.Name
	First    string // or the prefix
	OfPrefix bool
}

func (r recallLoan) Deliver(n *node.Node, from node.ID) {
	s, shard := part.Of(n), lender{r.Dir, from}
	if r.OfPrefix {
		if i, found := searchScopes(s.prefixes[shard], r.First); found {
			s.giveBack(n, shard, s.prefixes[shard][i])
		}
	} else if b := s.borrowed[shard]; b != nil && b.First == r.First {
		s.giveBack(n, shard, b)
	}
}

// borrow takes a loan in. That of a name ends any earlier one of its shard.
func (s *state) borrow(n *node.Node, home node.ID, b *borrowed) {
	shard := lender{b.Dir, home}
	if b.Prefix != nil {
		s.borrowPrefix(n, shard, b)
		return
	}
	if len(s.borrowed) >= mostBorrowed {
		for _, shard := range slices.SortedFunc(maps.Keys(s.borrowed), lender.compare) {
			s.giveBack(n, shard, s.borrowed[shard])
		}
	}
	if earlier := s.borrowed[shard]; earlier != nil {
		s.giveBack(n, shard, earlier)
	}
	s.borrowed[shard] = b
}

func (s *state) borrowPrefix(n *node.Node, shard lender, b *borrowed) {
	if s.prefixWeight+b.Prefix.weight() > mostBorrowed {
		for _, shard := range slices.SortedFunc(maps.Keys(s.prefixes), lender.compare) {
			for _, earlier := range slices.Clone(s.prefixes[shard]) {
				s.giveBack(n, shard, earlier)
			}
		}
	}
	i, _ := searchScopes(s.prefixes[shard], b.Prefix.Prefix)
	s.prefixes[shard] = slices.Insert(s.prefixes[shard], i, b)
	s.prefixWeight += b.Prefix.weight()
}

// withdraw takes a loan out of use. The caller must see that it goes back.
func (s *state) withdraw(shard lender, b *borrowed) *borrowed {
	if b.Prefix == nil {
		delete(s.borrowed, shard)
		return b
	}
	i, _ := searchScopes(s.prefixes[shard], b.Prefix.Prefix)
	if s.prefixes[shard] = slices.Delete(s.prefixes[shard], i, i+1); len(s.prefixes[shard]) == 0 {
		delete(s.prefixes, shard)
	}
	s.prefixWeight -= b.Prefix.weight()
	return b
}

// forShard leaves out what the shard knows.
func (b *borrowed) forShard() *borrowed {
	if b.Prefix != nil {
		b.Prefix.Was, b.Prefix.Fixed = nil, nil
	}
	return b
}

func (s *state) giveBack(n *node.Node, shard lender, b *borrowed) {
	n.Tell(shard.home, s.withdraw(shard, b).forShard())
}

// A carrier is a request that can take a loan back with it.
type carrier interface{ returned() **borrowed }

// giveBackFor returns the loans that are spent, or in the way of a request which this step sends to the shard.
// A create, which is what mostly follows, takes one along, and that saves one message in three.
func (s *state) giveBackFor(n *node.Node, shard lender, name string, request node.Request) {
	carrier, carries := request.(carrier)
	send := func(b *borrowed) {
		if carries && *carrier.returned() == nil {
			*carrier.returned() = s.withdraw(shard, b).forShard()
		} else {
			s.giveBack(n, shard, b)
		}
	}
	if b := s.borrowed[shard]; b != nil && (b.Name == "" || b.covers(n, name)) {
		send(b)
	}
	// If only its class keeps a new name out of a prefix, the answer may lend that too.
	if b, found := findScope(s.prefixes[shard], name); found && (carries || b.covers(n, name)) {
		send(b)
	}
}

// removeBorrowed is an unlink with no message. It reports whether it could be made so, and then returns the file, if there was one.
func (s *state) removeBorrowed(n *node.Node, dir Ref, name string, only node.Name) (Entry, bool) {
	b := s.loanOf(n, dir, name)
	if b == nil {
		return Entry{}, false
	}
	file := b.entry(name)
	if !file.exists() {
		return file, true
	} else if !b.mayChange(name) || !file.is(only) {
		return Entry{}, false
	}
	b.set(n, name, Entry{})
	b.Changes++
	return file, true
}

// prefixFor returns the loan under which this kernel can give a name to a new file with no message, or nil.
func (s *state) prefixFor(n *node.Node, dir Ref, name string, file Entry) *borrowed {
	if len(s.prefixes) == 0 || file.Type != abi.S_IFREG {
		return nil
	}
	if b := s.loanOf(n, dir, name); b != nil && b.Prefix != nil && b.mayChange(name) {
		return b
	}
	return nil
}

// add is a create under the loan of a prefix. It returns what is there already.
func (b *borrowed) add(n *node.Node, name string, file Entry) Entry {
	old := b.entry(name)
	if !old.exists() {
		b.set(n, name, file)
		b.Prefix.Saved++
	}
	return old
}
