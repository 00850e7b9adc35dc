package caps

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
)

// This is the descriptor table's row of the coherence protocol. Only slots that are filled are
// granted, so filling one recalls nothing. Each has a line of its own, for as long as it needs one.

func init() { codec.Register(fetchSlot{}, slotGrant{}, recallSlot{}, (*tableRequest)(nil)) }

func (tb *Table) lineOf(fd int) *coherence.Line {
	if tb.lines == nil {
		tb.lines = map[int]*coherence.Line{}
	}
	if tb.lines[fd] == nil {
		tb.lines[fd] = new(coherence.Line)
	}
	return tb.lines[fd]
}

// lockSlot waits for t's turn at a slot, and recalls it. Call unlockSlot in the same step.
// If excused is set, the kernel that t serves has given its copy up, and is not asked.
func (tb *Table) lockSlot(t *node.Task, fd int, excused bool) error {
	line := tb.lines[fd]
	if line == nil {
		return nil
	}
	if excused {
		line.Remove(t.From)
	}
	return line.Change(t, recallSlot{tb.name, fd})
}

func (tb *Table) unlockSlot(t *node.Task, fd int) {
	if line := tb.lines[fd]; line != nil {
		line.Unlock(t)
		tb.forgetIdleLine(fd)
	}
}

func (tb *Table) forgetIdleLine(fd int) {
	if tb.lines[fd].Unused() {
		delete(tb.lines, fd)
	}
}

type fetchSlot struct {
	table node.Name
	fd    int
}

func (f fetchSlot) Serve(t *node.Task) (any, error) {
	tb := part.Of(t.Node).tables[f.table]
	if tb == nil {
		return nil, abi.EBADF
	}
	if err := tb.reclaim(t, f.fd, f.fd); err != nil {
		return nil, err
	}
	defer tb.forgetIdleLine(f.fd)
	line := tb.lineOf(f.fd)
	if err := line.Grant(t); err != nil {
		return nil, err
	}
	if !tb.has(f.fd) {
		line.Remove(t.From)
		return nil, abi.EBADF
	}
	return slotGrant{tb.name, f.fd, tb.slots[f.fd].cap}, nil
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

type recallSlot struct {
	table node.Name
	fd    int
}

func (r recallSlot) Serve(t *node.Task) (any, error) {
	if tb := part.Of(t.Node).tables[r.table]; tb != nil {
		delete(tb.copies, r.fd)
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
	// returned are blocks that the sender gives up with it, until the first step.
	returned []blockReturned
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
	awaited := false
	for _, block := range r.returned {
		awaited = r.table.takeBack(block, t.From) || awaited
	}
	if r.returned = nil; awaited { // those who have waited go first
		t.Wake()
		return nil, node.ErrWait
	}
	return r.change.apply(t, r.table)
}

var tableRequests = node.NewScratch[tableRequest]()

// atHome has a change served at the table's home, as node.Do would.
func atHome[Answer any](t *node.Task, ask *node.Ask, tb *Table, c change) (Answer, error) {
	if ask.Begun() {
		return node.Do[Answer](t, ask, tb.name.Home, nil)
	}
	if tb.atHome() {
		return here[Answer](t, ask, tb, c)
	}
	return node.Do[Answer](t, ask, tb.name.Home, tb.requestFromAfar(c))
}

// requestFromAfar takes along the blocks that this step has given up.
func (tb *Table) requestFromAfar(c change) *tableRequest {
	request := &tableRequest{name: tb.name, change: c, returned: tb.returning}
	tb.returning = nil
	return request
}

// here begins a change that this kernel can serve: it is the home, or holds the block.
func here[Answer any](t *node.Task, ask *node.Ask, tb *Table, c change) (Answer, error) {
	return node.Do[Answer](t, ask, t.Node.ID, tableRequests.New(t, tableRequest{table: tb, change: c}))
}
