package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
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

// A loan is the shard's record. Its slots are empty, and are not freed, until it is back. The loan of a prefix has a scope instead.
type loan struct {
	borrower node.ID
	slots    []*slot
	scope    *scope
	recalled bool
}

// lentWith returns the loan that covers a name, or nil. sl is the name's slot, if it has one.
func (sh *shard) lentWith(n *node.Node, name string, sl *slot) *loan {
	if sl != nil && sl.loan != nil {
		return sl.loan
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
	if mayLend && maker.isSteady() && (sh.spread || !sh.heat.high(n)) { // a hot one must come to rest, to be spread
		if sh.clearWay(t, maker) {
			c.set(t, file)
			return sh.lendPrefix(t, maker, c.slot)
		}
		mayLend = !maker.isSteady() // or this loan would be in the way next time
	}
	if mayLend && sh.favour > 0 && file.Inode.Home == t.From && !c.slot.entry.exists() {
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
	slots := []*slot{c.slot}
	if plain := stem(name); plain != name {
		if plain == "." || plain == ".." || sh.slots.byName.Get(plain) != nil || !sh.class(classOf(plain)).line.Unused() ||
			sh.lentWith(t.Node, plain, nil) != nil {
			return nil
		}
		slots = append(slots, sh.slot(t.Node, plain))
	}
	l := &loan{borrower: t.From, slots: slots}
	for _, sl := range slots {
		sl.loan = l
		sh.class(sl.class).changing++
	}
	sh.loans = append(sh.loans, l)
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
				recall.First = l.slots[0].name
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
	var l *loan
	if b.Prefix != nil {
		l = sh.takePrefixBack(n, b.Prefix)
	} else {
		l = sh.takeNameBack(n, b)
	}
	i := slices.Index(sh.loans, l)
	sh.loans = slices.Delete(sh.loans, i, i+1)
	sh.changed = max(sh.changed, b.Changed)
	sh.waits.WakeAll()
}

func (sh *shard) takeNameBack(n *node.Node, b *borrowed) *loan {
	l := sh.slots.byName.Get(b.First).loan
	if b.Name != "" {
		sh.put(n, sh.slots.byName.Get(b.Name), b.Entry)
	}
	for _, sl := range l.slots {
		sl.loan = nil
		sh.classes[sl.class].endChange(n)
		sh.tidy(sl)
	}
	sh.favourBy(cmp.Or(b.Changes, -1))
	return l
}
