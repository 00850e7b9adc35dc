package poll

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*peek)(nil), (*Probe)(nil)) }

// An epoll can itself be waited for. These limits bound the work of one wait, whatever a guest builds.
const (
	maxDepth  = 4
	maxNested = 8 // epolls in one epoll
	// mostPeeked bounds the items that a wait looks at on each level. Many paths may lead to one epoll, so the epolls
	// in an epoll divide its share among them.
	mostPeeked = maxNested * maxItems
)

func (e *Epoll) nested() (inner []caps.Cap) {
	for _, it := range e.order {
		if it.isEpoll && !it.removed {
			inner = append(inner, it.key.cap)
		}
	}
	return inner
}

// peek waits until an epoll has something to deliver, and leaves it there.
//
// Nothing tells an epoll of its files, so its own edges are counted when a peek finds a file changed. An outer
// interest that has seen them all waits for such a change.
type peek struct {
	outer Interest
	watch watch
	wait  Wait
}

func (p *peek) Apply(t *node.Task, d *caps.Description) (any, error) {
	e := d.File().(*Epoll)
	found, err := p.step(t, e)
	return found, p.watch.end(t.Node, e, err)
}

func (p *peek) step(t *node.Task, e *Epoll) ([]Found, error) {
	for {
		p.watch.unpeeked = p.outer.edge && p.outer.seen.Arrivals == e.edges
		found, err := p.watch.step(t, e, &p.wait)
		if err != nil {
			return nil, err
		}
		for _, f := range found {
			if it := p.watch.items[f.Key]; it.peeked != f.Readiness {
				it.peeked = f.Readiness
				e.edges++
			}
		}
		if len(found) > 0 {
			return []Found{{Key: p.outer.Key, Readiness: caps.Readiness{Events: readable, Arrivals: e.edges}}}, nil
		}
		if p.wait.over(t) {
			return nil, nil
		}
	}
}

// Probe is the caps.Operation that tells whether its target may be put in the epoll Into. It fails
// with EPERM for a file that is always ready, and with ELOOP if epolls would nest too deep or hold
// themselves. Its answer, a bool, says whether the target is an epoll.
type Probe struct {
	// Into is zero if the target is not being added.
	Into caps.Cap

	depth int
	round node.Round
}

// Apply implements caps.Operation.
func (p *Probe) Apply(t *node.Task, d *caps.Description) (any, error) {
	e, isEpoll := d.File().(*Epoll)
	if _, polls := d.File().(caps.Poller); !isEpoll && !polls {
		return nil, abi.EPERM
	} else if d.List(p.Into); !isEpoll {
		if stream, ok := d.File().(ipc.Source); ok && p.Into != (caps.Cap{}) {
			stream.Activity().Onsets.Tell() // what it had before must not hide the next
		}
		return false, nil
	}
	if d.Cap == p.Into || p.depth == maxDepth {
		return nil, abi.ELOOP
	}
	if p.round.Len() == 0 && p.Into != (caps.Cap{}) {
		for _, inner := range e.nested() {
			p.round.Ask(t, inner.Where(t.Node), inner.Request(&Probe{Into: p.Into, depth: p.depth + 1}))
		}
	}
	if err := p.round.Wait(); err != nil {
		return nil, err
	}
	for i := range p.round.Len() {
		if _, err := p.round.Answer(i); err == abi.ELOOP {
			return nil, err
		}
	}
	return true, nil
}
