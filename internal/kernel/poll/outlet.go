package poll

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A file whose writes go to another kernel is writable if there is room there, so a wait asks that kernel too.

func init() { codec.Register((*awaitRoom)(nil), caps.Readiness{}) }

// A relayed interest is one in such a file.
type relayed struct {
	interest Interest
	home     node.ID
	outlet   caps.Poller
}

// relay reports whether the interest's readiness has to be put together from two kernels.
func (w *Wait) relay(t *node.Task, i *Interest, file caps.File) bool {
	sender, ok := file.(caps.Sender)
	if !ok || i.Events&writable == 0 {
		return false
	}
	home, outlet := sender.Outlet(t.Node)
	if outlet != nil && !w.begun {
		w.relayed = append(w.relayed, relayed{*i, home, outlet})
	}
	return outlet != nil
}

// awaitRoom answers with an outlet's Readiness, once that ends the wait or the wait is over.
type awaitRoom struct {
	relayed
	deadline int64
}

func (a *awaitRoom) Serve(t *node.Task) (any, error) {
	r := readiness(t, a.outlet)
	if a.interest.met(r) || t.Interrupted() || t.Node.Now() >= a.deadline {
		return r, nil
	}
	return nil, t.WakeAt(a.deadline)
}

// join puts the room at an outlet together with the rest of its file's readiness.
func (r *relayed) join(t *node.Task, room caps.Readiness) (Found, bool) {
	d, err := caps.Find(t.Node, r.interest.Cap)
	if err != nil {
		return Found{}, false // lookHere has seen that
	}
	whole := readiness(t, d.File())
	whole.Events, whole.Departures = whole.Events&^writable|room.Events, room.Departures
	return Found{Key: r.interest.Key, Readiness: whole}, r.interest.met(whole)
}
