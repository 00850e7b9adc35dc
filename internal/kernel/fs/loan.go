package fs

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
)

// A temporary file is made, perhaps renamed from "x.new" to "x", and removed, all by one kernel. Where a shard has
// seen that happen, it lends the kernel that makes a file its name and the name's stem, and the rest needs no
// message. The loan goes back with that kernel's next request to the shard, or when anyone else wants it.
//
// Invariant: while a loan lasts, only the borrower knows what its names stand for. No grant covers them, and the
// shard takes the loan back before it looks at either, lists its names, tells its time, is sealed or is spread. spec/names is the model.

func init() { codec.Register(recallLoan{}, sendRecall{}, (*borrowed)(nil)) }

// A shard lends while its favour is above zero. Each request that a loan saved, or would have, adds one.
const (
	mostFavour = 64
	// recallCost is far above what a recall costs, so that files which are made for others to read are seldom lent.
	recallCost = 16
	// mostBorrowed bounds the loans that a kernel keeps.
	mostBorrowed = 1 << 12
)

// A loan is the shard's record. Its slots are empty, and are not freed, until it is back.
type loan struct {
	borrower node.ID
	slots    []*slot
	recalled bool
}

// borrowed is the borrower's record, and the notice that returns it.
type borrowed struct {
	Dir node.Name
	// First is the name under which the file was made, and Name the one that it has now, if any.
	First, Name string
	Entry       Entry
	Changes     int
	Changed     int64
}

// A lender is a shard, of which a kernel has at most one loan.
type lender struct {
	dir  node.Name
	home node.ID
}

func (b *borrowed) covers(name string) bool { return name == b.First || name == stem(b.First) }

func (sh *shard) favourBy(more int) { sh.favour = max(-mostFavour, min(sh.favour+more, mostFavour)) }

// noteOwn notes a rename or removal, which a loan would have saved if the file's maker has asked for it.
func (sh *shard) noteOwn(t *node.Task, file Entry) {
	if file.Type == abi.S_IFREG && file.Inode.Home == t.From && t.From != t.Node.ID {
		sh.favourBy(1)
	}
}

// lend takes the place of claim.set for a new file, if it returns a loan.
func (c *claim) lend(t *node.Task, file Entry) *borrowed {
	sh, name := c.shard, c.slot.name
	if sh.favour <= 0 || sh.reclaiming > 0 || sh.dir.Volume.Kind != Shared || c.slot.claims > 1 ||
		file.Type != abi.S_IFREG || file.Inode.Home != t.From || t.From == t.Node.ID {
		return nil
	}
	slots := []*slot{c.slot}
	if plain := stem(name); plain != name {
		if plain == "." || plain == ".." || sh.slots.byName.Get(plain) != nil || !sh.class(classOf(plain)).line.Unused() {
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
			sh.favourBy(-recallCost)
			recall := recallLoan{sh.dir.Inode, l.slots[0].name}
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

// recallLoan follows its loan on one channel. If the loan is not there, it is on its way back.
type recallLoan struct {
	Dir   node.Name
	First string
}

func (r recallLoan) Deliver(n *node.Node, from node.ID) {
	s, shard := part.Of(n), lender{r.Dir, from}
	if b := s.borrowed[shard]; b != nil && b.First == r.First {
		s.giveBack(n, shard)
	}
}

// borrow takes a loan in, and returns any earlier one of that shard.
func (s *state) borrow(n *node.Node, home node.ID, b *borrowed) {
	if len(s.borrowed) >= mostBorrowed {
		for _, shard := range slices.SortedFunc(maps.Keys(s.borrowed), lender.compare) {
			s.giveBack(n, shard)
		}
	}
	shard := lender{b.Dir, home}
	s.giveBack(n, shard)
	s.borrowed[shard] = b
}

func (a lender) compare(b lender) int {
	return cmp.Or(cmp.Compare(a.home, b.home), compareInodes(a.dir, b.dir))
}

func (s *state) giveBack(n *node.Node, shard lender) {
	if b := s.borrowed[shard]; b != nil {
		delete(s.borrowed, shard)
		n.Tell(shard.home, b)
	}
}

// giveBackFor returns a loan that is spent, or that covers the name of a request which this step sends to the shard.
// A create, which is what mostly follows, takes it along, and that saves one message in three.
func (s *state) giveBackFor(n *node.Node, shard lender, name string, request node.Request) {
	b := s.borrowed[shard]
	if b == nil || b.Name != "" && !b.covers(name) {
		return
	}
	if add, ok := request.(*addName); ok {
		delete(s.borrowed, shard)
		add.Returned = b
	} else {
		s.giveBack(n, shard)
	}
}

// Deliver ends the loan.
func (b *borrowed) Deliver(n *node.Node, _ node.ID) {
	sh := part.Of(n).shards.Get(b.Dir)
	l := sh.slots.byName.Get(b.First).loan
	if b.Name != "" {
		sh.put(n, sh.slots.byName.Get(b.Name), b.Entry)
	}
	for _, sl := range l.slots {
		sl.loan = nil
		sh.classes[sl.class].changing--
		sh.classes[sl.class].changed = n.Now()
		sh.tidy(sl)
	}
	i := slices.Index(sh.loans, l)
	sh.loans = slices.Delete(sh.loans, i, i+1)
	sh.changed = max(sh.changed, b.Changed)
	sh.favourBy(cmp.Or(b.Changes, -1))
	sh.waits.WakeAll()
}

// loanOf returns this kernel's loan of a name, or nil.
func (s *state) loanOf(n *node.Node, dir Ref, name string) *borrowed {
	if len(s.borrowed) == 0 {
		return nil
	}
	if b := s.borrowed[lender{dir.Inode, s.route(n, dir, name)}]; b != nil && b.covers(name) {
		return b
	}
	return nil
}

// change gives the file the other name of the loan, or none.
func (b *borrowed) change(n *node.Node, name string) {
	b.Name, b.Changed = name, n.ChangeTime()
	b.Changes++
}

// removeBorrowed is an unlink with no message, if it returns a file.
func (s *state) removeBorrowed(n *node.Node, dir Ref, name string, only node.Name) Entry {
	b := s.loanOf(n, dir, name)
	if b == nil || b.Name != name || !b.Entry.is(only) {
		return Entry{}
	}
	b.change(n, "")
	return b.Entry
}

// moveBorrowed is a rename with no message, if it returns a file.
func (s *state) moveBorrowed(n *node.Node, m *move) Entry {
	b := s.loanOf(n, m.From.Dir, m.From.Name)
	if b == nil || b.Name != m.From.Name || m.changesParent() || m.compare() == 0 || !b.covers(m.To.Name) ||
		m.exchange() || m.FromDir || m.ToDir || m.Clearance.refusal(b.Entry, Entry{}) != nil {
		return Entry{}
	}
	b.change(n, m.To.Name)
	return b.Entry
}
