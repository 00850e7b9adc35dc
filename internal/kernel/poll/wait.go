// Package poll waits for files to become ready, wherever they are: poll, select and epoll.
//
// Readiness is never cached or pushed. A waiter asks each home once, for all the files that are there,
// and the home answers when one is ready. At the first answer the other homes are told to answer too.
// So a write that has returned is seen by every later poll, and a file that nobody is waiting for
// costs its writers nothing.
package poll

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*scan)(nil), []Found(nil)) }

// An Interest is one file that is waited for. It holds no reference.
type Interest struct {
	// Key is the caller's, and comes back in what is found.
	Key int
	Cap caps.Cap
	// Events are those that end the wait.
	Events uint32

	// An edge-triggered interest ignores a file that has not changed since it was seen.
	edge bool
	seen caps.Readiness
	// An exclusive one names its epoll, and is asleep once it has been found not to be met (exclusive.go).
	exclusive node.Name
	asleep    bool
	// at is the kernel that this attempt asks.
	at node.ID
}

// InterestCost is about how many bytes a wait keeps for each.
const InterestCost = 160

// Found is an Interest that has ended a wait.
type Found struct {
	Key int
	// Readiness has all the file's events, wanted or not.
	Readiness caps.Readiness
	// Err is EBADF if the capability has been closed, or EKEYREVOKED.
	Err error
}

const (
	readable = abi.POLLIN | abi.POLLRDNORM
	writable = abi.POLLOUT | abi.POLLWRNORM
)

func (i *Interest) met(r caps.Readiness) bool {
	hit := r.Events & i.Events
	if hit == 0 || !i.edge {
		return hit != 0
	}
	return hit&^i.seen.Events != 0 ||
		hit&^writable != 0 && r.Arrivals != i.seen.Arrivals ||
		hit&^readable != 0 && r.Departures != i.seen.Departures
}

// A Wait is one wait for any of some interests.
type Wait struct {
	Interests []Interest
	// Deadline is a time, or machine.Never.
	Deadline int64
	Waiter   caps.Waiter

	depth int // how many epolls it is inside
	paths int // among how many mostPeeked is divided, if it is inside any
	// A scan's wait is delegated, by the kernel on which the search began.
	delegated bool
	origin    node.ID

	begun   bool
	strayed bool       // a file that was here has left
	hurried bool       // the questions have been told to answer now
	stale   bool       // they are no longer the ones to ask
	round   node.Round // a question for each far part of a relay, then for each nested epoll, then for each other home
	nested  []Interest
	relayed []relayed
}

// Step returns the interests that are met, in the order of their keys. It returns none only at the
// deadline, or if t is interrupted. It fails with ENOMEM if an epoll among them has no room for another wait, or is beyond mostPeeked.
func (w *Wait) Step(t *node.Task) ([]Found, error) {
	for {
		found, err := w.attempt(t, false)
		if err != nil || len(found) > 0 || w.over(t) {
			return found, err
		}
	}
}

func (w *Wait) over(t *node.Task) bool { return t.Interrupted() || t.Node.Now() >= w.Deadline }

// attempt asks every home once. It may come back with nothing, since what was ready here can be taken
// while the other homes answer, and does so promptly if stop is set.
func (w *Wait) attempt(t *node.Task, stop bool) ([]Found, error) {
	if err := w.settle(t); err != nil {
		return nil, err
	}
	if !w.begun {
		w.locate(t)
	}
	found := w.lookHere(t)
	over, prompt := w.over(t), stop
	stop = stop || over || w.stale || w.strayed || len(found) > 0 || w.partIsMetHere(t)
	if !w.begun {
		w.begun, w.hurried = true, stop
		w.askElsewhere(t)
	}
	if !stop && !w.round.Any() {
		t.Awaits(node.AwaitsEvent)
		return nil, t.WakeAt(w.Deadline)
	}
	if !w.hurried && !over {
		w.round.Interrupt(t)
	}
	w.hurried = true
	if err := w.round.Wait(); err != nil {
		return nil, err
	}
	found, err := w.gather(t, found)
	strayed := w.strayed && !failpoint.On(failpoint.ForgetStrayedFile)
	*w = Wait{Interests: w.Interests, Deadline: w.Deadline, Waiter: w.Waiter, depth: w.depth, paths: w.paths, delegated: w.delegated, origin: w.origin}
	if strayed && err == nil { // it may have been ready all along, so even a wait that is over must look for it
		return w.attempt(t, prompt)
	}
	return found, err
}

// locate chooses whom to ask for each file.
func (w *Wait) locate(t *node.Task) {
	if !w.delegated {
		w.origin = t.Node.ID
	}
	for k := range w.Interests {
		if i := &w.Interests[k]; w.delegated {
			i.at = i.Cap.Onward(t.Node)
			i.Cap.Correct(t, w.origin)
		} else {
			i.at = i.Cap.Where(t.Node)
		}
	}
}

// settle waits until the readiness of every file that is kept here is known.
func (w *Wait) settle(t *node.Task) (err error) {
	if !caps.Lending(t.Node) || failpoint.On(failpoint.PollLentBytes) {
		return nil
	}
	for _, i := range w.Interests {
		if caps.Settle(t, i.Cap) != nil {
			err = node.ErrWait
		}
	}
	return err
}

// lookHere polls the files that are kept here, each of which will wake t.
func (w *Wait) lookHere(t *node.Task) (found []Found) {
	t.Node.Ticks += uint64(len(w.Interests))
	for k := range w.Interests {
		i := &w.Interests[k]
		if i.at != t.Node.ID {
			continue
		}
		d, err := caps.Find(t.Node, i.Cap)
		if err == caps.ErrElsewhere {
			w.strayed = true
			continue
		} else if err != nil {
			found = append(found, Found{Key: i.Key, Err: err})
			continue
		}
		if d.Watch(t); !w.begun {
			d.NoteUse(t.Node, w.origin, caps.Polling)
		}
		if _, nested := d.File().(*Epoll); !nested {
			r := w.readinessFor(t, i, d.Poller())
			r.Events &^= w.relay(t.Node, i, d.File())
			if i.wakes(t.Node, r) {
				found = append(found, Found{Key: i.Key, Readiness: r})
			}
		} else if !w.begun && w.depth < maxDepth && i.Events&readable != 0 {
			w.nested = append(w.nested, *i)
		}
	}
	return found
}

// readinessFor leaves a job's stdin alone for a poll that only checks its descriptors, as every Rust program makes at its start.
func (w *Wait) readinessFor(t *node.Task, i *Interest, file caps.Poller) caps.Readiness {
	if fetcher, is := file.(caps.Fetcher); is && i.Events&readable == 0 && w.over(t) {
		return fetcher.Glance(t)
	}
	return readiness(t, file)
}

func readiness(t *node.Task, poller caps.Poller) caps.Readiness {
	if poller == nil {
		return caps.Readiness{Events: readable | writable}
	}
	r := poller.Poll(t)
	r.Events = withImplied(r.Events)
	return r
}

// withImplied adds POLLRDNORM to POLLIN, and POLLWRNORM to POLLOUT.
func withImplied(events uint32) uint32 {
	for _, pair := range [...]uint32{readable, writable} {
		if events&pair != 0 {
			events |= pair
		}
	}
	return events
}

func (w *Wait) askElsewhere(t *node.Task) {
	deadline := w.Deadline
	if w.hurried {
		deadline = 0
	}
	for _, r := range w.relayed {
		for _, part := range r.parts {
			if part.Home != t.Node.ID {
				w.round.Ask(t, part.Home, &awaitPart{r.interestIn(part), part.Poller, deadline})
			}
		}
	}
	for _, i := range w.nested {
		inner := Wait{Deadline: deadline, Waiter: w.Waiter, depth: w.depth + 1, paths: max(w.paths, 1) * len(w.nested)}
		w.round.Ask(t, i.at, i.Cap.Request(&peek{outer: i, wait: inner}))
	}
	var far []Interest
	for _, i := range w.Interests {
		if i.at != t.Node.ID {
			far = append(far, i)
		}
	}
	slices.SortStableFunc(far, func(a, b Interest) int { return cmp.Compare(a.at, b.at) })
	for len(far) > 0 {
		home, count := far[0].at, 1
		for count < len(far) && far[count].at == home {
			count++
		}
		part := Wait{Interests: far[:count], Deadline: deadline, Waiter: w.Waiter, depth: w.depth, paths: w.paths, delegated: true, origin: w.origin}
		w.round.Ask(t, home, &scan{part})
		far = far[count:]
	}
}

// gather keeps the first of what is found for each key, so the whole of a relayed readiness goes before its part.
func (w *Wait) gather(t *node.Task, found []Found) ([]Found, error) {
	next := 0
	for _, r := range w.relayed {
		if whole, met := r.join(t, &w.round, &next); met {
			found = slices.Insert(found, 0, whole)
		}
	}
	for i := next; i < w.round.Len(); i++ {
		answer, err := w.round.Answer(i)
		if err == abi.ENOMEM { // otherwise a nested epoll has been closed or revoked, which lookHere has seen too
			return nil, err
		}
		more, _ := answer.([]Found)
		found = append(found, more...)
	}
	slices.SortStableFunc(found, func(a, b Found) int { return cmp.Compare(a.Key, b.Key) })
	return slices.CompactFunc(found, func(a, b Found) bool { return a.Key == b.Key }), nil
}

// scan is the part of a Wait that one other kernel does.
type scan struct{ wait Wait }

func (s *scan) Serve(t *node.Task) (any, error) {
	found, err := s.wait.Step(t)
	if err == node.ErrWait {
		return nil, err
	}
	next := 0 // the interests are in the order of their keys too
	for _, i := range s.wait.Interests {
		caps.Tend(t.Node, i.Cap)
		if next < len(found) && found[next].Key == i.Key {
			if found[next].Readiness.Events&i.Events&readable != 0 {
				caps.ReadyFor(t.Node, i.Cap, t.From)
			}
			next++
		}
	}
	return found, err
}
