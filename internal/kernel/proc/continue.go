package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// SIGCONT discards the signals that would stop a process, also those that wait for one thread on another kernel. The home
// orders the two: a stop signal for a thread first learns there how many SIGCONTs have come before it. Wherever the
// thread is, it drops the signal when its process's mood shows more.
//
// Invariant: a call that sends SIGCONT returns only when every member has that mood.

func init() { codec.Register(announceStop{}, heedMood{}) }

// announceStop discards a pending SIGCONT, and answers with the count of them, a uint32.
type announceStop struct{ PID PID }

func (r announceStop) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.PID)
	if err != nil {
		return nil, err
	}
	p.discard(abi.SIGCONT.Set())
	return p.mood.Continues, nil
}

// signalStop is Signal for a stop signal that came after so many SIGCONTs.
func (t *Thread) signalStop(info abi.SigInfo, continues uint32) error {
	t.dropStops(continues)
	if continues != t.stopsAfter {
		return nil
	}
	return t.Signal(info)
}

// dropStops drops the thread's own stop signals, if they came before the last of so many SIGCONTs.
func (t *Thread) dropStops(continues uint32) {
	if continues > t.stopsAfter {
		t.stopsAfter = continues
		t.signals.discard(stoppers)
	}
}

// heedMood does nothing, but is answered after the mood that was sent before it.
type heedMood struct{}

func (heedMood) Serve(*node.Task) (any, error) { return nil, nil }

// awaitMembers adds to a round what the sender of a signal must wait for.
func (p *Process) awaitMembers(t *node.Task, round *node.Round, signal abi.Signal) {
	if signal == abi.SIGCONT {
		for _, id := range p.members {
			round.Ask(t, id, heedMood{})
		}
	}
}
