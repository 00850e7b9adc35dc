package caps

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A call that waits for its file, and cannot give that back, sets a descriptor aside first, as on Linux. The descriptor
// is then neither open nor free: no other call is given it, dup2 onto it fails with EBUSY, and a fork does not inherit it.
//
// A kernel that asks from afar is delegated the slot (delegate.go), and so fills it with no message.

func init() { codec.Register((*setAside)(nil), fill{}) }

// SetAside returns the lowest free descriptor, or the error that Install would give. Fill must follow.
func (tb *Table) SetAside(t *node.Task, ask *node.Ask, limit uint64) (int, error) {
	var request change
	if !ask.Begun() {
		if fd, ok := tb.setAsideAtOnce(bound(limit)); ok {
			ask.Settle(fd)
			return fd, nil
		}
		request = tb.newSetAside(limit)
	}
	answer, err := atHome[any](t, ask, tb, request)
	return descriptorIn(answer), err
}

// newSetAside returns a request, which must be sent in this step.
func (tb *Table) newSetAside(limit uint64) *setAside {
	tb.shed(func(b *block) bool { return b.holdsUpOpens() || b.kind == taken && b.aside == 0 })
	return &setAside{limit: bound(limit)}
}

// descriptorIn is for the answer to a setAside.
func descriptorIn(answer any) int {
	if grant, delegated := answer.(*blockGrant); delegated {
		return grant.span.first
	}
	fd, _ := answer.(int)
	return fd
}

func (tb *Table) setAsideAtOnce(limit int) (int, bool) {
	b, fd := tb.freeAtOnce(limit, false)
	if b != nil {
		b.aside |= b.bit(fd)
		b.served++
	} else if fd >= 0 {
		tb.aside = append(tb.aside, fd)
	}
	return fd, fd >= 0
}

// setAside answers with a descriptor, or with a blockGrant that begins with it.
type setAside struct {
	limit int
	habit verdict
}

func (s *setAside) apply(t *node.Task, tb *Table) (any, error) {
	habitual := tb.judgeHabit(t, &s.habit, false, true)
	fd, err := tb.claimLowest(t, 0)
	if err != nil {
		return nil, err
	}
	if err := tb.admit(fd, s.limit); err != nil {
		return nil, err
	}
	if habitual && tb.mayDelegate(t, fd) {
		if span := tb.lowSpan(fd, s.limit); span.end > fd {
			return tb.grantBlock(t, span, false), nil
		}
	}
	if tb.aside = append(tb.aside, fd); tb.mayDelegate(t, fd) && tb.lines[fd] == nil {
		return tb.grantBlock(t, span{fd, fd + 1, taken}, false), nil
	}
	return fd, nil
}

// Fill puts a ticket at a descriptor that was set aside, or frees that if the ticket is the zero one. It
// returns nil or ErrWait.
func (tb *Table) Fill(t *node.Task, ask *node.Ask, fd int, closeOnExec bool, ticket Ticket) error {
	if !ask.Begun() {
		if tb.fillAtOnce(fd, closeOnExec, ticket) {
			ask.Settle(nil)
			return nil
		}
		tb.giveUp(func(b *block) bool { return b.has(fd) || b.kind == lowest && ticket.Cap == (Cap{}) })
	}
	_, err := atHome[any](t, ask, tb, fill{fd, closeOnExec, ticket})
	return err
}

func (tb *Table) fillAtOnce(fd int, closeOnExec bool, ticket Ticket) bool {
	frees := ticket.Cap == Cap{}
	switch b := tb.blockOf(fd); {
	case b != nil && (!frees || b.kind != taken):
		if b.aside &^= b.bit(fd); !frees {
			b.put(tb.node, fd, ticket, closeOnExec)
		}
	case tb.atHome() && !frees:
		tb.unsetAside(fd)
		ticket.Redeem(tb.node)
		tb.set(fd, slot{cap: ticket.Cap, closeOnExec: closeOnExec})
	default:
		return false
	}
	return true
}

func (tb *Table) unsetAside(fd int) {
	if i := slices.Index(tb.aside, fd); i >= 0 {
		tb.aside = slices.Delete(tb.aside, i, i+1)
	}
}

type fill struct {
	fd          int
	closeOnExec bool
	ticket      Ticket
}

func (f fill) apply(t *node.Task, tb *Table) (any, error) {
	if f.ticket.Cap == (Cap{}) {
		if err := tb.reclaimToFree(t, f.fd, f.fd); err != nil {
			return nil, err
		}
	}
	tb.unsetAside(f.fd)
	var answer installed
	if f.ticket.Cap != (Cap{}) {
		answer.put(t, tb, f.fd, f.ticket, f.closeOnExec)
	}
	return answer, nil
}
