package caps

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// This is the descriptor table's row of the coherence protocol. Only slots that are filled are
// granted, so filling one recalls nothing. The table has one line, and each slot its own holders.

func init() { codec.Register(fetchSlot{}, slotGrant{}, recallSlots{}, (*tableRequest)(nil)) }

type fetchSlot struct {
	table node.Name
	fd    int
}

func (f fetchSlot) Serve(t *node.Task) (any, error) {
	tb := part.Of(t.Node).tables[f.table]
	if tb == nil {
		return nil, abi.EBADF
	}
	if err := tb.line.Grant(t); err != nil {
		return nil, err
	}
	if !tb.has(f.fd) {
		return nil, abi.EBADF
	}
	return tb.grant(t.From, f.fd), nil
}

// grant lists a holder of a slot. No change may be in progress.
func (tb *Table) grant(holder node.ID, fd int) slotGrant {
	if tb.holders == nil {
		tb.holders = map[int]node.Set{}
	}
	holders := tb.holders[fd]
	holders.Add(holder)
	tb.holders[fd] = holders
	return slotGrant{tb.name, fd, tb.slots[fd].cap}
}

type slotGrant struct {
	table node.Name
	fd    int
	cap   Cap
}

func (g slotGrant) Install(n *node.Node) {
	if tb := part.Of(n).tables[g.table]; tb != nil {
		tb.copies[g.fd] = g.cap
	}
}

// lockSlots waits for t's turn, and recalls the slots from first to last. Unlock the line afterwards.
func (tb *Table) lockSlots(t *node.Task, first, last int) error {
	if err := tb.line.Lock(t); err != nil || len(tb.holders) == 0 {
		return err
	}
	last = min(last, len(tb.slots)-1)
	var holders node.Set
	for fd := first; fd <= last; fd++ {
		holders.AddAll(tb.holders[fd])
	}
	if err := tb.line.Recall(t, holders, recallSlots{tb.name, first, last}); err != nil {
		return err
	}
	for fd := first; fd <= last; fd++ {
		delete(tb.holders, fd)
	}
	return nil
}

type recallSlots struct {
	table       node.Name
	first, last int
}

func (r recallSlots) Serve(t *node.Task) (any, error) {
	if tb := part.Of(t.Node).tables[r.table]; tb != nil && r.first == r.last {
		delete(tb.copies, r.first)
	} else if tb != nil {
		for _, fd := range slices.Sorted(maps.Keys(tb.copies)) {
			if r.first <= fd && fd <= r.last {
				delete(tb.copies, fd)
			}
		}
	}
	return nil, nil
}

// A change is served at a table's home.
type change interface {
	apply(t *node.Task, tb *Table) (any, error)
}

type tableRequest struct {
	name   node.Name
	table  *Table // once it is at home
	change change
}

func (r *tableRequest) Serve(t *node.Task) (any, error) {
	if r.table == nil {
		if r.table = part.Of(t.Node).tables[r.name]; r.table == nil {
			if i, ok := r.change.(*install); ok {
				i.refuse(t.Node)
			}
			return nil, abi.EBADF
		}
	}
	return r.change.apply(t, r.table)
}

// atHome has a change served at the table's home, as node.Do would.
func atHome[Answer any](t *node.Task, ask *node.Ask, tb *Table, c change) (Answer, error) {
	r := &tableRequest{name: tb.name, change: c}
	if tb.atHome() {
		r.table = tb
	}
	return node.Do[Answer](t, ask, tb.name.Home, r)
}
