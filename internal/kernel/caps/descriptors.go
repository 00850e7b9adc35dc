package caps

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// The methods here that take an Ask work on any kernel, and are called again with it after ErrWait.

func init() {
	codec.Register((*install)(nil), installed{}, (*duplicate)(nil), duplicated{}, markRange{}, readMark{}, share{}, list{}, []Entry(nil))
}

// Install puts tickets in the lowest free slots, and returns their descriptors. If they do not all fit
// below limit, none is installed and the error is EMFILE. The first call uses the tickets up, whatever
// comes of it.
func (tb *Table) Install(t *node.Task, ask *node.Ask, limit uint64, closeOnExec bool, tickets ...Ticket) ([]int, error) {
	return tb.install(t, ask, installs.New(t, install{tickets: tickets, limit: bound(limit), closeOnExec: closeOnExec}))
}

// InstallAnywhere is Install for a call that may return any free descriptor.
func (tb *Table) InstallAnywhere(t *node.Task, ask *node.Ask, limit uint64, tickets ...Ticket) ([]int, error) {
	return tb.install(t, ask, installs.New(t, install{tickets: tickets, limit: bound(limit), anywhere: true}))
}

func (tb *Table) install(t *node.Task, ask *node.Ask, i *install) ([]int, error) {
	if len(tb.blocks) > 0 && !ask.Begun() {
		if b, fd := tb.freeAtOnce(i.limit, i.anywhere); b != nil && len(i.tickets) == 1 {
			b.put(t.Node, fd, i.tickets[0], i.closeOnExec)
			b.served++
			ask.Settle(installed{fds: []int{fd}})
		} else {
			tb.shed((*block).holdsUpOpens)
		}
	}
	answer, err := atHome[installed](t, ask, tb, i)
	return answer.fds, err
}

func bound(limit uint64) int { return int(min(limit, MaxDescriptors)) }

var installs = node.NewScratch[install]()

type install struct {
	tickets     []Ticket
	limit       int
	closeOnExec bool
	anywhere    bool
	habit       verdict
}

// installed grants the new slots to the kernel that asked, which is about to use them.
type installed struct {
	fds    []int
	grants []slotGrant
	block  *blockGrant
}

func (i installed) Install(n *node.Node) {
	for _, g := range i.grants {
		g.Install(n)
	}
	if i.block != nil {
		i.block.Install(n)
	}
}

func (i *install) apply(t *node.Task, tb *Table) (any, error) {
	var err error
	anyOne := i.anywhere && len(i.tickets) == 1
	if !anyOne || t.From != t.Node.ID {
		if block, err := tb.delegate(t, i); err != nil {
			return nil, err
		} else if block != nil {
			return installed{fds: []int{block.span.first}, block: block}, nil
		}
	}
	answer := installed{fds: make([]int, len(i.tickets))}
	if anyOne {
		if _, answer.fds[0] = tb.freeAtOnce(i.limit, true); answer.fds[0] >= 0 {
			answer.put(t, tb, answer.fds[0], i.tickets[0], i.closeOnExec)
			return answer, nil
		}
	}
	least := 0
	for k := range i.tickets {
		if answer.fds[k], err = tb.claimLowest(t, least); err != nil {
			return nil, err
		}
		if err := tb.admit(answer.fds[k], i.limit); err != nil {
			i.refuse(t.Node)
			return nil, err
		}
		least = answer.fds[k] + 1
	}
	if len(i.tickets) > 0 && !i.anywhere {
		if s := tb.briefSpan(t, answer.fds...); s.end > s.first {
			answer.block = tb.grantBlock(t, s, i.closeOnExec, i.tickets...)
			return answer, nil
		}
	}
	for k, ticket := range i.tickets {
		answer.put(t, tb, answer.fds[k], ticket, i.closeOnExec)
	}
	return answer, nil
}

func (i *installed) put(t *node.Task, tb *Table, fd int, ticket Ticket, closeOnExec bool) {
	ticket.Redeem(t.Node)
	tb.set(fd, slot{cap: ticket.Cap, closeOnExec: closeOnExec})
	i.grants = tb.volunteer(t, fd, i.grants)
}

// volunteer adds a grant of a slot that has just been filled, if the asker is far and can have one at once.
func (tb *Table) volunteer(t *node.Task, fd int, grants []slotGrant) []slotGrant {
	if t.From == t.Node.ID || tb.lineOf(fd).Busy() {
		return grants
	}
	tb.lineOf(fd).Add(t.From)
	return append(grants, slotGrant{tb.name, fd, tb.slots[fd].cap})
}

func (i *install) refuse(n *node.Node) { Discard(n, i.tickets) }

// admit returns why the table may not have this descriptor, or nil.
func (tb *Table) admit(fd, limit int) error {
	switch {
	case fd >= limit:
		return abi.EMFILE
	case !tb.fits(fd):
		return abi.ENFILE
	}
	return nil
}

// Duplicate makes a second descriptor for what fd names: the lowest that is free from target on, or
// if exact is set, target itself, which it closes first. target is below limit.
func (tb *Table) Duplicate(t *node.Task, ask *node.Ask, fd, target int, exact, closeOnExec bool, limit uint64) (int, error) {
	if !ask.Begun() {
		tb.shed(func(b *block) bool { return b.has(fd) || b.holdsUpOpens() && !exact })
	}
	answer, err := atHome[duplicated](t, ask, tb, &duplicate{fd: fd, target: target, limit: bound(limit), exact: exact, closeOnExec: closeOnExec})
	return answer.fd, err
}

type duplicate struct {
	fd, target, limit  int
	exact, closeOnExec bool
	placed             bool
	removal            removal
	block              *blockGrant
}

func (d *duplicate) apply(t *node.Task, tb *Table) (any, error) {
	if !d.placed {
		if err := d.place(t, tb); err != nil {
			return nil, err
		}
		d.placed = true
	}
	if err := d.removal.wait(t); err != nil {
		return nil, err
	}
	answer := duplicated{fd: d.target}
	if answer.block = d.block; d.block != nil {
		answer.grants = tb.volunteer(t, d.fd, nil)
	} else if !d.exact { // the target of a dup2 is mostly for a program that is yet to start
		answer.grants = tb.volunteer(t, d.target, nil)
	}
	return answer, nil
}

type duplicated struct {
	fd     int
	grants []slotGrant
	block  *blockGrant
}

func (d duplicated) Install(n *node.Node) { installed{grants: d.grants, block: d.block}.Install(n) }

func (d *duplicate) place(t *node.Task, tb *Table) error {
	if err := tb.reclaim(t, d.fd, d.fd); err != nil {
		return err
	}
	if d.exact {
		if err := tb.reclaim(t, d.target, d.target); err != nil {
			return err
		}
		if err := tb.lockSlot(t, d.target, false); err != nil {
			return err
		}
		defer tb.unlockSlot(t, d.target)
	} else {
		target, err := tb.claimLowest(t, d.target)
		if err != nil {
			return err
		}
		d.target = target
	}
	if !tb.has(d.fd) {
		return abi.EBADF
	}
	if d.target >= d.limit || !tb.fits(d.target) {
		return abi.EMFILE
	}
	if slices.Contains(tb.aside, d.target) {
		return abi.EBUSY
	}
	c := tb.slots[d.fd].cap
	if !d.exact {
		if s := tb.briefSpan(t, d.target); s.end > s.first {
			d.block = tb.grantBlock(t, s, d.closeOnExec, c.share(t.Node))
			d.block.original = d.fd
			return nil
		}
	}
	c.Retain(t.Node)
	if tb.has(d.target) {
		d.removal.remove(t, tb, d.target)
	}
	tb.set(d.target, slot{cap: c, closeOnExec: d.closeOnExec})
	return nil
}

// Mark says whether exec is to close the descriptors from first to last. first is not negative.
func (tb *Table) Mark(t *node.Task, ask *node.Ask, first, last int, closeOnExec bool) error {
	if b := tb.blockOf(first); b != nil && first == last && !ask.Begun() {
		b.slot(first).closeOnExec = closeOnExec
		b.served++
		return nil
	}
	_, err := atHome[any](t, ask, tb, markRange{first, last, closeOnExec})
	return err
}

type markRange struct {
	first, last int
	closeOnExec bool
}

func (m markRange) apply(t *node.Task, tb *Table) (any, error) {
	if err := tb.reclaim(t, m.first, m.last); err != nil {
		return nil, err
	}
	for fd := m.first; fd <= min(m.last, len(tb.slots)-1); fd++ {
		tb.slots[fd].closeOnExec = m.closeOnExec
	}
	return nil, nil
}

// Marked reports whether exec would close a descriptor.
func (tb *Table) Marked(t *node.Task, ask *node.Ask, fd int) (bool, error) {
	if b := tb.blockOf(fd); b != nil && !b.slot(fd).empty() && !ask.Begun() {
		b.served++
		return b.slot(fd).closeOnExec, nil
	}
	return atHome[bool](t, ask, tb, readMark{fd})
}

type readMark struct{ fd int }

func (r readMark) apply(t *node.Task, tb *Table) (any, error) {
	if err := tb.requireFilled(t, r.fd); err != nil {
		return nil, err
	}
	return tb.slots[r.fd].closeOnExec, nil
}

// Share makes a ticket for what a descriptor names, as SCM_RIGHTS needs. It makes one, however often
// it is called with the same ask.
func (tb *Table) Share(t *node.Task, ask *node.Ask, fd int) (Ticket, error) {
	if !ask.Begun() {
		c, err := tb.LookupAny(t, fd)
		if err == nil {
			err = c.Check(t.Node, t)
		}
		if err != nil {
			return Ticket{}, err
		}
		if b := tb.blockOf(fd); b != nil {
			b.served++
			ask.Settle(c.share(t.Node))
		}
	}
	return atHome[Ticket](t, ask, tb, share{fd})
}

type share struct{ fd int }

func (s share) apply(t *node.Task, tb *Table) (any, error) {
	if err := tb.awaitSummons(t); err != nil {
		return nil, err
	}
	if err := tb.requireFilled(t, s.fd); err != nil {
		return nil, err
	}
	return tb.slots[s.fd].cap.share(t.Node), nil
}

// An Entry is one descriptor of a table.
type Entry struct {
	FD          int
	Cap         Cap
	CloseOnExec bool
}

// List returns the descriptors of any table on the chip, in order. It fails with EBADF if the table
// has ended or moved.
func List(t *node.Task, ask *node.Ask, table node.Name) ([]Entry, error) {
	return node.Do[[]Entry](t, ask, table.Home, &tableRequest{name: table, change: list{}})
}

type list struct{}

func (list) apply(t *node.Task, tb *Table) (any, error) {
	if tb.ended { // while this waited
		return nil, abi.EBADF
	}
	if err := tb.awaitSummons(t); err != nil {
		return nil, err
	}
	if err := tb.reclaimAll(t); err != nil {
		return nil, err
	}
	var entries []Entry
	for fd, s := range tb.slots {
		if !s.empty() {
			entries = append(entries, Entry{fd, s.cap, s.closeOnExec})
		}
	}
	return entries, nil
}
