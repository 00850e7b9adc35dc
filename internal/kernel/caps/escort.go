package caps

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A thread that creates a file away from its table would wait twice: for a descriptor (aside.go), and then for the name. With an escort
// its request goes by way of the table's home, which sets the descriptor aside and passes the request on. One answer brings both.
//
// Invariant: the request is served only once the descriptor is set aside. The block comes by another way than its recall, so
// a recall names the escort. If that is still out, its kernel gives the block back ahead, and fills the descriptor at the home.
// spec/blocks is the model.

func init() { codec.Register((*escorted)(nil), (*escortBack)(nil)) }

// An Escort is a call of SetAside that another request may take along.
type Escort struct {
	table *Table
	limit uint64
	aside node.Ask
	// serial is set while it is out. forgone says that its block has been recalled, and refusal that the home has no descriptor for it.
	serial  uint64
	forgone bool
	refusal error
}

// NewEscort returns nil if SetAside would need no message.
func (tb *Table) NewEscort(limit uint64) *Escort {
	if e := (Escort{table: tb, limit: limit}); !tb.atHome() && tb.node.Switches.On(tuning.Escorts) && e.IsNeeded() {
		return new(e)
	}
	return nil
}

// IsIdle reports that there is an escort, and that it has neither set out nor been given to SetAside.
func (e *Escort) IsIdle() bool {
	return e != nil && e.serial == 0 && e.refusal == nil && !e.aside.Begun()
}

// IsNeeded reports that it is idle, and would save a round trip.
func (e *Escort) IsNeeded() bool {
	if !e.IsIdle() {
		return false
	}
	_, fd := e.table.freeAtOnce(bound(e.limit), false)
	return fd < 0
}

// SetAside is the table's, for an escort that is not out. It sends nothing if the escort has come back.
func (e *Escort) SetAside(t *node.Task) (int, error) {
	if e.refusal != nil {
		return 0, e.refusal
	}
	return e.table.SetAside(t, &e.aside, e.limit)
}

// A Carrier is a request that has brought something for its home, which that must have even if the request is never served.
type Carrier interface {
	// Cargo may return nil.
	Cargo() node.Notice
}

// DoEscorted is node.Do for a request that takes e along, if that is idle. It then fails as SetAside does, with nothing done.
// The request must not count on its place among its sender's other messages, and must not be forwarded.
func DoEscorted[Answer any](t *node.Task, ask *node.Ask, e *Escort, home node.ID, request node.Request) (Answer, error) {
	if !ask.Begun() && e.IsIdle() {
		tb := e.table
		t.Node.Switches.Count(tuning.Escorts)
		e.serial, tb.escorts = t.Node.NewName().Serial, append(tb.escorts, e)
		home, request = tb.name.Home, &escorted{table: tb.name, serial: e.serial, first: tb.requestFromAfar(tb.newSetAside(e.limit)), home: home, request: request}
	}
	if e == nil || e.serial == 0 {
		return node.Do[Answer](t, ask, home, request)
	}
	back, err := node.Do[*escortBack](t, ask, home, request)
	var answer Answer
	if err == node.ErrWait {
		return answer, err
	}
	e.table.escorts = slices.DeleteFunc(e.table.escorts, func(other *Escort) bool { return other == e })
	if e.serial, e.refusal = 0, err; err == nil {
		e.aside.Settle(descriptorIn(back.descriptor))
		answer, _ = back.answer.(Answer)
		err = back.err
	}
	ask.Conclude(answer, err)
	return answer, err
}

// escorted is served at a table's home, and then at the request's.
type escorted struct {
	table  node.Name
	serial uint64
	// first sets the descriptor aside. Its answer then takes its place.
	first      *tableRequest
	descriptor any
	home       node.ID
	request    node.Request
}

func (r *escorted) Serve(t *node.Task) (any, error) {
	if r.first != nil {
		return nil, r.setAside(t)
	}
	answer, err := r.request.Serve(t)
	if err == node.ErrWait {
		return nil, err
	} else if err != nil {
		answer = nil
	}
	return &escortBack{r.table, r.serial, r.descriptor, answer, err}, nil
}

func (r *escorted) setAside(t *node.Task) error {
	descriptor, err := r.first.Serve(t)
	if err != nil {
		if carrier, ok := r.request.(Carrier); ok && err != node.ErrWait && carrier.Cargo() != nil {
			t.Node.Tell(r.home, carrier.Cargo())
		}
		return err
	}
	if grant, delegated := descriptor.(*blockGrant); delegated {
		r.first.table.delegated.from(grant.span.first)[0].escort = r.serial
	}
	r.first, r.descriptor = nil, descriptor
	return t.Forward(r.home)
}

// escortBack has the answer to the setAside, and what has come of the request.
type escortBack struct {
	table      node.Name
	serial     uint64
	descriptor any
	answer     any
	err        error
}

func (b *escortBack) Install(n *node.Node) {
	forgone := part.Of(n).tables[b.table].escortOut(b.serial).forgone
	if grant, delegated := b.descriptor.(*blockGrant); delegated && (!forgone || failpoint.On(failpoint.KeepForgoneBlock)) {
		grant.Install(n)
	}
	if installer, ok := b.answer.(node.Installer); ok {
		installer.Install(n)
	}
}

func (tb *Table) escortOut(serial uint64) *Escort {
	for _, e := range tb.escorts {
		if e.serial == serial {
			return e
		}
	}
	return nil
}

// forgo gives a block up that is still on its way with an escort, and reports whether the recall is of such a one.
func (tb *Table) forgo(r recallBlock) bool {
	e := tb.escortOut(r.escort)
	if e != nil {
		e.forgone, tb.returning = true, append(tb.returning, blockReturned{table: tb.name, first: r.first, aside: 1})
	}
	return e != nil
}
