package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// kill(-1) holds up the births of processes on every kernel while it signals, as Linux's lock on its list of tasks does.
//
// Invariant: a process is born either before the signal is sent to any, or after it has been sent to all.

func init() { codec.Register(allowBirths{}, awaitBirths{}) }

type births struct {
	underWay, holds int
	changed         node.Queue
}

// begin returns nil once a birth may begin, and counts it. One that is held up gives way to a signal.
func (b *births) begin(t *node.Task, held *bool) error {
	*held = *held || b.holds > 0
	switch {
	case *held && t.Interrupted():
		return abi.ERESTARTNOINTR
	case b.holds > 0:
		return b.changed.Wait(t)
	}
	b.underWay++
	return nil
}

func (b *births) end() {
	b.underWay--
	b.changed.WakeAll()
}

// allowBirths ends a hold.
type allowBirths struct{}

func (allowBirths) Deliver(n *node.Node, _ node.ID) {
	b := &Of(n).births
	b.holds--
	b.changed.WakeAll()
}

// awaitBirths adds a hold, and answers when no birth is under way.
type awaitBirths struct{ Holding bool }

func (r awaitBirths) Serve(t *node.Task) (any, error) {
	b := &Of(t.Node).births
	if !r.Holding {
		b.holds++
		return t.Become(awaitBirths{Holding: true})
	}
	if b.underWay > 0 {
		return nil, b.changed.Wait(t)
	}
	return nil, nil
}
