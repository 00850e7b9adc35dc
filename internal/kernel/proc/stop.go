package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// Stopping a process. Each thread parks on its way out of the kernel, and tells the home.
//
// Invariant: the parent hears of a stop only when every thread has parked. So by then no instruction is left to
// run, and no call or atomic operation is on its way to another kernel.

func init() { codec.Register((*stop)(nil), parked{}) }

// A groupStop is a stop that the parent has not yet been told of. The home cannot move meanwhile, since a thread
// parks before it would leave.
type groupStop struct {
	// awaited are the threads that have neither parked nor ended.
	awaited []PID
}

func (p *Process) beginStop(signal abi.Signal) {
	if m := p.groupState; !m.Stopped && !p.Dying() {
		m.Stopped, m.StopSignal, p.stopping = true, signal, &groupStop{slices.Clone(p.tids)}
		p.setGroupState(m)
	}
}

// resume ends a stop, and cancels any that is on its way home.
func (p *Process) resume() {
	m, wasStopped := p.groupState, p.groupState.Stopped
	m.Stopped, p.stopping = false, nil
	m.Continues++
	p.setGroupState(m)
	if wasStopped {
		p.continuation = &continuation{report: p.report(abi.StatusContinued)}
		p.table.node.Spawn(p.continuation)
	}
}

// noteStill tells the parent of a stop, if this thread was the last to park or end.
func (p *Process) noteStill(tid PID) {
	s := p.stopping
	if s == nil || !p.groupState.Stopped {
		return
	}
	if s.awaited = remove(s.awaited, tid); len(s.awaited) == 0 {
		p.stopping = nil
		p.table.node.Post(p.Home, p.report(abi.StatusStopped(p.groupState.StopSignal)))
	}
}

// parked reports whether the thread has told the home of its part in the present stop.
func (t *Thread) parked() bool {
	m := &t.Process.groupState
	return m.Stopped && t.parkedUntil == m.Continues+1
}

// park holds a thread that is between calls, for a stop or for a debugger.
func (t *Thread) park() error {
	if t.Process.groupState.Stopped {
		t.endCallAtStop()
	}
	t.tellParked()
	return t.Process.changed.Wait(t.Task)
}

// endedByStops are the calls that Linux never starts again. Here they do start again after an interruption that Linux would not have made, such as a move.
var endedByStops = []string{"epoll_pwait", "epoll_pwait2", "rt_sigtimedwait", "semop", "semtimedop"}

// endCallAtStop has such a call fail with EINTR, if the thread's stop has interrupted it.
func (t *Thread) endCallAtStop() {
	number := t.Registers.X[abi.RegA7]
	if t.interrupted == abi.ERESTARTNOHAND && number < uint64(len(abi.SyscallNames)) && slices.Contains(endedByStops, abi.SyscallNames[number]) {
		t.failCall()
	}
}

func (t *Thread) tellParked() {
	if p := t.Process; p.groupState.Stopped && !t.parked() {
		t.parkedUntil = p.groupState.Continues + 1
		p.table.node.Tell(p.Home, parked{p.PID, t.TID, p.groupState.Continues})
	}
}

type parked struct {
	PID, TID  PID
	Continues uint32 // the group state's, which tells one stop from the next
}

func (r parked) Deliver(n *node.Node, _ node.ID) {
	if p := Of(n).processes[r.PID]; p.groupState.Continues == r.Continues {
		p.noteStill(r.TID)
	}
}

// stop is sent home by a thread that has taken a signal whose default is to stop.
type stop struct {
	PID       PID
	Signal    abi.Signal
	Continues uint32 // the group state's, when the signal was taken

	orphaned node.Ask
}

func (s *stop) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[s.PID]
	var orphaned bool
	var err error
	if s.Signal != abi.SIGSTOP {
		orphaned, err = Orphaned(t, &s.orphaned, p.attributes.Group)
	}
	if err == nil && !orphaned && p.groupState.Continues == s.Continues {
		p.beginStop(s.Signal)
	}
	return nil, err
}
