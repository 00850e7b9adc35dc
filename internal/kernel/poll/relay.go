package poll

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// The home of a caps.Relay does not know all of its readiness, so a wait there asks the kernels that know the rest.

func init() { codec.Register((*awaitPart)(nil), caps.Readiness{}) }

// A relayed interest is one in such a file.
type relayed struct {
	interest Interest
	events   uint32 // that the parts tell
	parts    []caps.Part
}

// relay returns the events of a file that only other kernels can tell. If those kernels are no longer the ones
// that were asked, the attempt is stale.
func (w *Wait) relay(n *node.Node, i *Interest, file caps.File) uint32 {
	relay, ok := file.(caps.Relay)
	if !ok {
		return 0
	}
	events, parts := relay.Parts(n, w.Waiter)
	events = withImplied(events)
	if i.Events&events == 0 {
		return 0
	}
	if !w.begun {
		w.relayed = append(w.relayed, relayed{*i, events, parts})
	} else if !slices.ContainsFunc(w.relayed, func(r relayed) bool { return r.interest.Key == i.Key && slices.Equal(r.parts, parts) }) {
		w.stale = true
	}
	return events
}

func (r *relayed) interestIn(part caps.Part) Interest {
	interest := r.interest
	interest.seen.Arrivals &= part.Counts
	return interest
}

// partIsMetHere polls the parts that this kernel knows, each of which will wake t.
func (w *Wait) partIsMetHere(t *node.Task) bool {
	for k := range w.relayed {
		r := &w.relayed[k]
		for _, part := range r.parts {
			if interest := r.interestIn(part); part.Home == t.Node.ID && interest.met(readiness(t, part.Poller)) {
				return true
			}
		}
	}
	return false
}

// awaitPart answers with a part's Readiness, once that meets the interest or the wait is over.
type awaitPart struct {
	interest Interest
	poller   caps.Poller
	deadline int64
}

func (a *awaitPart) Serve(t *node.Task) (any, error) {
	r := readiness(t, a.poller)
	if a.interest.met(r) || t.Interrupted() || t.Node.Now() >= a.deadline {
		return r, nil
	}
	t.Awaits(node.AwaitsEvent)
	return nil, t.WakeAt(a.deadline)
}

// join puts a file's readiness together with that of its parts. The answers for the far ones begin at next, which it moves past them.
func (r *relayed) join(t *node.Task, round *node.Round, next *int) (Found, bool) {
	parts := make([]caps.Readiness, 0, 4)
	for _, part := range r.parts {
		if part.Home == t.Node.ID {
			parts = append(parts, readiness(t, part.Poller))
		} else {
			answer, _ := round.Answer(*next)
			parts, *next = append(parts, answer.(caps.Readiness)), *next+1
		}
	}
	d, err := caps.Find(t.Node, r.interest.Cap)
	if err != nil {
		return Found{}, false // lookHere has seen that
	}
	whole := readiness(t, d.Poller())
	whole.Events &^= r.events
	if len(r.parts) > 0 && r.parts[0].Counts != 0 {
		whole.Arrivals = r.interest.seen.Arrivals // a part that has nothing to read makes no edge
	}
	for i, part := range parts {
		whole.Events |= part.Events
		if part.Events&readable != 0 {
			whole.Arrivals = whole.Arrivals&^r.parts[i].Counts | part.Arrivals
		}
		if part.Events&writable != 0 {
			whole.Departures = part.Departures
		}
	}
	met := r.interest.met(whole)
	if herald, is := d.File().(caps.Herald); is && met {
		herald.Told(whole)
	}
	return Found{Key: r.interest.Key, Readiness: whole}, met
}
