package fs

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A temporary file is made, perhaps renamed from "x.new" to "x", and removed, all by one kernel. Where a shard has
// seen that happen, it lends the kernel that makes a file its name and the name's stem, and the rest needs no
// message. The loan goes back with that kernel's next request to the shard, or when anyone else wants it.
// A thread whose names all begin alike is lent that prefix instead (prefix.go). borrow.go is the borrower's side of both.
//
// Invariant: while a loan lasts, only the borrower knows what its names stand for. No grant covers one that it may change, and the
// shard takes the loan back before it looks at any, lists its names, tells its time, is sealed or is spread. spec/names is the model.

func init() { codec.Register(recallLoan{}, sendRecall{}, (*borrowed)(nil)) }

// A shard lends while its favour is above zero. Each request that a loan saved, or would have, adds one.
const (
	mostFavour = 64
	// recallCost is far above what a recall costs, so that files which are made for others to read are seldom lent.
	recallCost = 16
)

// A loan is the shard's record, of the name first and its stem, or else of a scope. No two of the former have one stem.
type loan struct {
	borrower node.ID
	first    string
	scope    *scope
	recalled bool
}

func hashStem(name string) uint32 { return uint32(xxh3.HashString(stem(name))) }

func (sh *shard) addLoan(l *loan) {
	sh.loans, sh.loanStems = append(sh.loans, l), append(sh.loanStems, hashStem(l.first))
}

// loanOfName returns the index of the loan of a name, not by its prefix, or -1.
func (sh *shard) loanOfName(name string) int {
	if len(sh.loans) == len(sh.prefixes) {
		return -1
	}
	wanted := hashStem(name)
	for i, hash := range sh.loanStems {
		if hash != wanted {
			continue
		}
		if l := sh.loans[i]; l.scope == nil && (name == l.first || name == stem(l.first)) {
			return i
		}
	}
	return -1
}

// lentWith returns the loan that covers a name, or nil.
func (sh *shard) lentWith(n *node.Node, name string) *loan {
	if i := sh.loanOfName(name); i >= 0 {
		return sh.loans[i]
	}
	if l, found := findScope(sh.prefixes, name); found && l.scope.covers(n, name) {
		return l
	}
	return nil
}

func (sh *shard) favourBy(more int) { sh.favour = max(-mostFavour, min(sh.favour+more, mostFavour)) }

// noteOwn notes a rename or removal, which a loan would have saved if the file's maker has asked for it.
func (sh *shard) noteOwn(t *node.Task, file Entry) {
	if file.Type == abi.S_IFREG && file.Inode.Home == t.From && t.From != t.Node.ID {
		sh.favourBy(1)
	}
}

// setOrLend is claim.set for a name in the shared volume that a thread gives to a file, and may return a loan that covers it.
func (c *claim) setOrLend(t *node.Task, file Entry, thread int32) *borrowed {
	sh, n := c.shard, t.Node
	if file.Type != abi.S_IFREG {
		c.set(t, file)
		return nil
	}
	maker := sh.noteMaker(t, thread, c.slot)
	mayLend := t.From != n.ID && sh.reclaiming == 0 && c.slot.claims == 1
	if mayLend && maker.isSteady() && (sh.spread || !sh.heat.high(n)) && n.Switches.Use(tuning.PrefixLoans) { // a hot one must come to rest, to be spread
		if sh.clearWay(t, maker) {
			c.set(t, file)
			return sh.lendPrefix(t, maker, c.slot)
		}
		mayLend = !maker.isSteady() // or this loan would be in the way next time
	}
	if mayLend && sh.favour > 0 && file.Inode.Home == t.From && !c.slot.entry.exists() && n.Switches.Use(tuning.NameLoans) {
		if loan := c.lend(t, file); loan != nil {
			return loan
		}
	}
	c.set(t, file)
	return nil
}

// lend takes the place of claim.set, if it returns a loan.
func (c *claim) lend(t *node.Task, file Entry) *borrowed {
	sh, name := c.shard, c.slot.name
	if plain := stem(name); plain != name {
		if plain == "." || plain == ".." || sh.slots.byName.Get(plain) != nil || sh.lentWith(t.Node, plain) != nil {
			return nil
		}
		class := sh.class(classOf(plain))
		if !class.line.Unused() {
			return nil
		}
		class.changing++
	}
	c.class.changing++
	sh.addLoan(&loan{borrower: t.From, first: name})
	c.noteChange(t)
	return &borrowed{Dir: sh.dir.Inode, First: name, Name: name, Entry: file}
}

// recall asks for loans back. The shard's waiters are woken as they come.
func (sh *shard) recall(n *node.Node, loans ...*loan) {
	for _, l := range loans {
		if !l.recalled {
			l.recalled = true
			recall := recallLoan{Dir: sh.dir.Inode, OfPrefix: l.scope != nil}
			if recall.OfPrefix {
				recall.First = l.scope.Prefix
			} else {
				recall.First = l.first
				sh.favourBy(-recallCost)
			}
			if failpoint.On(failpoint.RecallNameAtOnce) {
				n.Tell(l.borrower, recall)
			} else {
				n.Spawn(sendRecall{l.borrower, recall})
			}
		}
	}
}

// sendRecall is a task of its own, because the step that makes a loan may also recall it, as when that change
// makes the shard hot. The loan leaves when the step ends, and the recall must not overtake it.
type sendRecall struct {
	to     node.ID
	recall recallLoan
}

func (s sendRecall) Serve(t *node.Task) (any, error) {
	t.Node.Tell(s.to, s.recall)
	return nil, nil
}

func (s *state) hasLent(dir node.Name) bool {
	sh := s.shards.Look(dir)
	return sh != nil && len(sh.loans) > 0
}

// A reclaim takes all of a shard's loans back. No more are made until it has.
type reclaim struct{ from *shard }

// step returns nil if the shard has no loan in this step. After ErrWait it must be called again.
func (r *reclaim) step(t *node.Task, sh *shard) error {
	if r.from != nil {
		r.from.reclaiming--
		r.from = nil
	}
	if sh == nil || len(sh.loans) == 0 {
		return nil
	}
	sh.recall(t.Node, sh.loans...)
	r.from = sh
	sh.reclaiming++
	return sh.waits.Wait(t)
}

// Deliver ends the loan.
func (b *borrowed) Deliver(n *node.Node, _ node.ID) {
	sh := part.Of(n).shards.Get(b.Dir)
	var i int
	if b.Prefix != nil {
		i = slices.Index(sh.loans, sh.takePrefixBack(n, b.Prefix))
	} else {
		i = sh.loanOfName(b.First)
		sh.takeNameBack(n, b)
	}
	sh.loans, sh.loanStems = slices.Delete(sh.loans, i, i+1), slices.Delete(sh.loanStems, i, i+1)
	sh.changed = sh.changed.Later(b.Changed)
	sh.waits.WakeAll()
}

func (sh *shard) takeNameBack(n *node.Node, b *borrowed) {
	if b.Name != "" {
		sh.put(n, sh.slot(n, b.Name), b.Entry)
	}
	if sh.classes[classOf(b.First)].endChange(n); stem(b.First) != b.First {
		sh.classes[classOf(stem(b.First))].endChange(n)
	}
	sh.favourBy(cmp.Or(b.Changes, -1))
}
