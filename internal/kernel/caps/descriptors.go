package caps

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// The methods here that take an Ask work on any kernel, and are called again with it after ErrWait.

func init() {
	codec.Register((*install)(nil), installed{}, (*duplicate)(nil), markRange{}, readMark{}, share{}, list{}, []Entry(nil))
}

// Install puts tickets in the lowest free slots, and returns their descriptors. If they do not all fit
// below limit, none is installed and the error is EMFILE. The first call uses the tickets up, whatever
// comes of it.
func (tb *Table) Install(t *node.Task, ask *node.Ask, limit uint64, closeOnExec bool, tickets ...Ticket) ([]int, error) {
	answer, err := atHome[installed](t, ask, tb, installs.New(t, install{tickets, bound(limit), closeOnExec}))
	return answer.fds, err
}

func bound(limit uint64) int { return int(min(limit, MaxDescriptors)) }

var installs = node.NewScratch[install]()

type install struct {
	tickets     []Ticket
	limit       int
	closeOnExec bool
}

// installed grants the new slots to the kernel that asked, which is about to use them.
type installed struct {
	fds    []int
	grants []slotGrant
}

func (i installed) Install(n *node.Node) {
	for _, g := range i.grants {
		g.Install(n)
	}
}

func (i *install) apply(t *node.Task, tb *Table) (any, error) {
	answer := installed{fds: make([]int, len(i.tickets))}
	least := 0
	for k := range i.tickets {
		answer.fds[k] = tb.lowestFree(least)
		if err := tb.admit(answer.fds[k], i.limit); err != nil {
			i.refuse(t.Node)
			return nil, err
		}
		least = answer.fds[k] + 1
	}
	for k, ticket := range i.tickets {
		answer.put(t, tb, answer.fds[k], ticket, i.closeOnExec)
	}
	return answer, nil
}

func (i *installed) put(t *node.Task, tb *Table, fd int, ticket Ticket, closeOnExec bool) {
	ticket.Redeem(t.Node)
	tb.set(fd, slot{cap: ticket.Cap, closeOnExec: closeOnExec})
	if t.From != t.Node.ID && !tb.lineOf(fd).Busy() {
		tb.lineOf(fd).Add(t.From)
		i.grants = append(i.grants, slotGrant{tb.name, fd, ticket.Cap})
	}
}

func (i *install) refuse(n *node.Node) {
	for _, ticket := range i.tickets {
		ticket.Drop(n)
	}
}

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
	return atHome[int](t, ask, tb, &duplicate{fd: fd, target: target, limit: bound(limit), exact: exact, closeOnExec: closeOnExec})
}

type duplicate struct {
	fd, target, limit  int
	exact, closeOnExec bool
	placed             bool
	removal            removal
}

func (d *duplicate) apply(t *node.Task, tb *Table) (any, error) {
	if !d.placed {
		if err := d.place(t, tb); err != nil {
			return nil, err
		}
		d.placed = true
	}
	return d.target, d.removal.wait(t)
}

func (d *duplicate) place(t *node.Task, tb *Table) error {
	if d.exact {
		if err := tb.lockSlot(t, d.target, false); err != nil {
			return err
		}
		defer tb.unlockSlot(t, d.target)
	} else {
		d.target = tb.lowestFree(d.target)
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
	c.Retain(t.Node)
	if tb.has(d.target) {
		d.removal.remove(t, tb, d.target)
	}
	tb.set(d.target, slot{cap: c, closeOnExec: d.closeOnExec})
	return nil
}

// Mark says whether exec is to close the descriptors from first to last. first is not negative.
func (tb *Table) Mark(t *node.Task, ask *node.Ask, first, last int, closeOnExec bool) error {
	_, err := atHome[any](t, ask, tb, markRange{first, last, closeOnExec})
	return err
}

type markRange struct {
	first, last int
	closeOnExec bool
}

func (m markRange) apply(_ *node.Task, tb *Table) (any, error) {
	for fd := m.first; fd <= min(m.last, len(tb.slots)-1); fd++ {
		tb.slots[fd].closeOnExec = m.closeOnExec
	}
	return nil, nil
}

// Marked reports whether exec would close a descriptor.
func (tb *Table) Marked(t *node.Task, ask *node.Ask, fd int) (bool, error) {
	return atHome[bool](t, ask, tb, readMark{fd})
}

type readMark struct{ fd int }

func (r readMark) apply(_ *node.Task, tb *Table) (any, error) {
	if !tb.has(r.fd) {
		return nil, abi.EBADF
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
	}
	return atHome[Ticket](t, ask, tb, share{fd})
}

type share struct{ fd int }

func (s share) apply(t *node.Task, tb *Table) (any, error) {
	if !tb.has(s.fd) {
		return nil, abi.EBADF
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

func (list) apply(_ *node.Task, tb *Table) (any, error) {
	var entries []Entry
	for fd, s := range tb.slots {
		if !s.empty() {
			entries = append(entries, Entry{fd, s.cap, s.closeOnExec})
		}
	}
	return entries, nil
}
