package proc

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(listStalls{}, []Stall(nil)) }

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

// Stalls samples every kernel's waiting threads. Nothing is recorded between samples, so waits cost nothing
// until somebody looks. It may return ErrWait.
func Stalls(t *node.Task, round *node.Round) ([]Stall, error) {
	if err := round.AskAll(t, t.Node.Everyone(), listStalls{}); err != nil {
		return nil, err
	}
	var all []Stall
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		some, _ := answer.([]Stall)
		all = append(all, some...)
	}
	return all, nil
}

type listStalls struct{}

func (listStalls) Serve(t *node.Task) (any, error) {
	var all []Stall
	for _, p := range Of(t.Node).Processes() {
		for _, thread := range p.threads {
			if waiter, ok := thread.Task.Request().(Waiter); ok {
				if w, ok := waiter.Awaited(); ok {
					w.PID = p.PID
					all = append(all, w)
				}
			}
		}
	}
	return all, nil
}
