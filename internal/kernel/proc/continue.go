package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// SIGCONT discards the signals that would stop a process, also those that wait for one thread on another kernel. The home
// orders the two: a stop signal for a thread first learns there how many SIGCONTs have come before it. Wherever the
// thread is, it drops the signal when its process's group state shows more.
//
// Invariant: a call that sends SIGCONT returns only when every member has that group state (effect.go), and the parent has heard that a stop has ended.

func init() { codec.Register(announceStop{}, (*continuation)(nil), awaitContinuation{}) }

// announceStop discards a pending SIGCONT, and answers with the count of them, a uint32.
type announceStop struct{ PID PID }

func (r announceStop) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.PID)
	if err != nil {
		return nil, err
	}
	p.discard(abi.SIGCONT.Set())
	return p.groupState.Continues, nil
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

// A continuation tells the parent that a stop has ended.
type continuation struct {
	report  report
	ask     node.Ask
	told    bool
	senders node.Queue
}

func (c *continuation) Serve(t *node.Task) (any, error) {
	err := c.ask.Do(t, t.Node.ID, c.report)
	if c.told = err != node.ErrWait; c.told {
		c.senders.WakeAll()
	}
	return nil, err
}

// awaitContinuation is served where it is made.
type awaitContinuation struct{ of *continuation }

func (r awaitContinuation) Serve(t *node.Task) (any, error) {
	if !r.of.told {
		return nil, r.of.senders.Wait(t)
	}
	return nil, nil
}
