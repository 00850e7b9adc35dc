package caps

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A call that waits for its file, and cannot give that back, sets a descriptor aside first, as on Linux. The descriptor
// is then neither open nor free: no other call is given it, dup2 onto it fails with EBUSY, and a fork does not inherit it.

func init() { codec.Register(setAside{}, fill{}) }

// SetAside returns the lowest free descriptor, or the error that Install would give. Fill must follow.
func (tb *Table) SetAside(t *node.Task, ask *node.Ask, limit uint64) (int, error) {
	return atHome[int](t, ask, tb, setAside{bound(limit)})
}

type setAside struct{ limit int }

func (s setAside) apply(t *node.Task, tb *Table) (any, error) {
	fd, err := tb.claimLowest(t, 0)
	if err != nil {
		return nil, err
	}
	if err := tb.admit(fd, s.limit); err != nil {
		return nil, err
	}
	tb.aside = append(tb.aside, fd)
	return fd, nil
}

// Fill puts a ticket at a descriptor that was set aside, or frees that if the ticket is the zero one. It
// returns nil or ErrWait.
func (tb *Table) Fill(t *node.Task, ask *node.Ask, fd int, closeOnExec bool, ticket Ticket) error {
	_, err := atHome[installed](t, ask, tb, fill{fd, closeOnExec, ticket})
	return err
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
	tb.aside = slices.DeleteFunc(tb.aside, func(fd int) bool { return fd == f.fd })
	var answer installed
	if f.ticket.Cap != (Cap{}) {
		answer.put(t, tb, f.fd, f.ticket, f.closeOnExec)
	}
	return answer, nil
}
