package proc

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(takeSample{}, Sample{}) }

// A Stall is a thread that was found waiting: in a system call, or for a page.
type Stall struct {
	PID PID
	// Fault says that What is an address, and not the number of a call.
	Fault bool
	What  uint64
}

// A Waiter is the request that carries a thread through the kernel. Awaited returns false if it is in
// neither a call nor a fault.
type Waiter interface {
	Awaited() (Stall, bool)
}

// An Arrival is a thread's coming from another kernel.
type Arrival struct {
	TID      PID
	From, To node.ID
	Time     int64
}

// arrivals are a kernel's latest.
type arrivals struct {
	ring  [4]Arrival
	count uint64
}

var arrivalsPart = node.NewPart(func(*node.Node) *arrivals { return new(arrivals) })

// NoteArrival keeps a migration for the next sample.
func (t *Thread) NoteArrival(from node.ID) {
	n := t.Task.Node
	a := arrivalsPart.Of(n)
	a.ring[a.count%uint64(len(a.ring))] = Arrival{t.TID, from, n.ID, n.Now()}
	a.count++
}

// A Sample is the threads that are waiting, and some that have moved in the last sampleReach.
type Sample struct {
	Stalls   []Stall
	Arrivals []Arrival
}

const sampleReach = 5 * node.Second

// TakeSample asks every kernel. No wait is recorded between samples, so waits cost nothing until somebody
// looks. It may return ErrWait.
func TakeSample(t *node.Task, round *node.Round) (all Sample, _ error) {
	if err := round.AskAll(t, t.Node.Everyone(), takeSample{}); err != nil {
		return all, err
	}
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		some, _ := answer.(Sample)
		all.Stalls, all.Arrivals = append(all.Stalls, some.Stalls...), append(all.Arrivals, some.Arrivals...)
	}
	return all, nil
}

type takeSample struct{}

func (takeSample) Serve(t *node.Task) (any, error) {
	var s Sample
	for _, p := range Of(t.Node).Processes() {
		for _, thread := range p.threads {
			if waiter, ok := thread.Task.Request().(Waiter); ok {
				if w, ok := waiter.Awaited(); ok {
					w.PID = p.PID
					s.Stalls = append(s.Stalls, w)
				}
			}
		}
	}
	for _, a := range arrivalsPart.Of(t.Node).ring {
		if a.TID != 0 && t.Node.Now() < a.Time+sampleReach {
			s.Arrivals = append(s.Arrivals, a)
		}
	}
	return s, nil
}
