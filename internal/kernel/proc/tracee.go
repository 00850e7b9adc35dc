package proc

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// ptrace, where the traced thread is. tracer.go has the other end.
//
// Invariant: a thread that has stopped for its tracer neither runs nor moves until the tracer's home has recorded the stop, and
// has ended it. So that home has all of a tracee's news in order, however the two move between stops.

// A Trace goes with a thread that has a tracer.
type Trace struct {
	Tracer  PID
	options abi.TraceOptions
	seized  bool
	// privileged says that the tracer had CAP_SYS_PTRACE, and so may follow an exec that raises privileges.
	privileged bool
	// calls says that the thread stops at both ends of each system call.
	calls bool
	// interrupt says that a PTRACE_EVENT_STOP is due. So is one if the process has had more SIGCONTs than continues.
	interrupt bool
	continues uint32
	// shownUntil is the count of SIGCONTs that ends the last stop of its process that the tracer was shown. That one holds it no longer.
	shownUntil uint32
}

// A traceStop is a thread's stop for its tracer.
type traceStop struct {
	status abi.WaitStatus
	// info is zero in a stop of the whole process, unless the thread was seized.
	info    abi.SigInfo
	message uint64
	// call is the kind of ptrace_syscall_info, or 0.
	call uint8
	// delivers says that info is a signal that the thread has taken.
	delivers  bool
	listening bool
	over      bool
	report    node.Ask
}

// Tracer is the process that traces the thread, or 0.
func (c *Context) Tracer() PID {
	if c.Trace == nil {
		return 0
	}
	return c.Trace.Tracer
}

func (t *Thread) trapStop(signal abi.Signal, event abi.TraceEvent, message uint64) *traceStop {
	info := abi.SigInfo{Signal: signal &^ callMark, Code: int32(event)<<8 | int32(signal), PID: t.Own().TID, UID: t.ShownUID()}
	return &traceStop{status: abi.StatusStopped(signal) | abi.WaitStatus(event)<<16, info: info, message: message}
}

// stopForEvent begins a stop, if the tracer wants one. awaitTracer must follow.
func (t *Thread) stopForEvent(event abi.TraceEvent, message uint64) {
	if t.Trace != nil && t.Trace.options.Wants(event) {
		t.traceStop = t.trapStop(abi.SIGTRAP, event, message)
	}
}

// callMark is what PTRACE_O_TRACESYSGOOD adds to SIGTRAP.
const callMark = 0x80

func (t *Thread) stopForCall(end uint8) {
	if t.Trace != nil && t.Trace.calls {
		t.traceStop = t.trapStop(abi.SIGTRAP|callMark*abi.Signal(t.Trace.options&abi.PTRACE_O_TRACESYSGOOD), 0, uint64(end))
		t.traceStop.call = end
	}
}

// stopsForSignal reports whether the tracer is to decide on a signal that the thread has taken.
func (t *Thread) stopsForSignal(info abi.SigInfo) bool {
	if t.Trace == nil || t.passed != nil {
		return false
	}
	if !stoppers.Has(info.Signal) { // the tracer may make it one
		t.continues = t.Process.groupState.Continues
	}
	t.endCallAtStop()
	t.traceStop = &traceStop{status: abi.StatusStopped(info.Signal), info: info, delivers: true}
	return true
}

// owesNotice reports whether the tracer has yet to be shown that the process has stopped or gone on, or has asked for a stop.
func (t *Thread) owesNotice() bool {
	trace, m := t.Trace, &t.Process.groupState
	return trace != nil && (m.Stopped && trace.shownUntil != m.Continues+1 || trace.interrupt || trace.seized && trace.continues < m.Continues)
}

func (t *Thread) stopForNotice() {
	trace, m, signal := t.Trace, &t.Process.groupState, abi.SIGTRAP
	t.endCallAtStop()
	if trace.continues = m.Continues; m.Stopped {
		trace.shownUntil, signal = m.Continues+1, m.StopSignal
		t.tellParked()
	}
	if t.traceStop = t.trapStop(signal, abi.PTRACE_EVENT_STOP, 0); !trace.seized {
		t.traceStop = &traceStop{status: abi.StatusStopped(signal)}
	}
}

func (t *Thread) doomed() bool {
	m := &t.Process.groupState
	return m.Dying && m.Survivor != t.TID
}

// awaitTracer returns ErrWait until the thread's stop is over, if it has one.
func (t *Thread) awaitTracer() error {
	s, p := t.traceStop, t.Process
	if s == nil {
		return nil
	}
	dies := p.groupState.Killed || t.doomed() && t.exit == nil
	if s.report.Begun() || t.Trace != nil && !dies {
		if !s.report.Begun() {
			t.Trace.interrupt = false // as in Linux, any stop will do for that
		}
		err := s.report.Do(t.Task, p.table.likelyKernel(t.Tracer()), t.news(s.status))
		if err == node.ErrWait {
			return err
		} else if err != nil && !s.over {
			t.loseTracer()
		}
	}
	if t.Trace != nil && !s.over && !dies && !(s.listening && t.owesNotice()) {
		return p.changed.Wait(t.Task)
	}
	t.traceStop = nil
	return nil
}

func (t *Thread) news(status abi.WaitStatus) traceNews {
	return traceNews{Tracer: t.Tracer(), PID: t.Process.PID, At: t.Task.Node.ID, Waited: Waited{PID: t.TID, Status: status, Cost: t.cost(), UID: t.Credentials.Real().UID}}
}

// endStop lets the thread go on, with a signal unless that is 0.
func (t *Thread) endStop(signal abi.Signal, sender abi.SigInfo) {
	t.Attention = true
	t.Task.Wake()
	s := t.traceStop
	if s == nil || s.over {
		return
	}
	switch s.over, sender.Signal = true, signal; {
	case signal == 0:
	case signal == abi.SIGKILL && s.delivers, s.call == abi.PTRACE_SYSCALL_INFO_ENTRY, s.call == abi.PTRACE_SYSCALL_INFO_EXIT:
		_ = t.Signal(abi.SigInfo{Signal: signal, Code: abi.SI_KERNEL})
	case s.delivers && signal == s.info.Signal:
		t.passed = new(s.info)
	case s.delivers:
		t.passed = &sender
	}
}

func (t *Thread) detach() {
	p := t.Process
	if t.Trace = nil; t.held() {
		t.poke()
	}
	p.table.node.Post(p.Home, countTraced{p.PID, -1})
}

// loseTracer is for a tracer that has ended. The thread keeps the signal that it had stopped for.
func (t *Thread) loseTracer() {
	if t.Trace.options&abi.PTRACE_O_EXITKILL != 0 {
		t.Process.Terminate(abi.StatusKilled(abi.SIGKILL))
		_ = t.signals.put(abi.SigInfo{Signal: abi.SIGKILL}) // it must not run until its home has heard
		t.poke()
	}
	if s := t.traceStop; s != nil && s.delivers {
		t.endStop(s.info.Signal, s.info)
	}
	t.endStop(0, abi.SigInfo{})
	t.detach()
}

// LeaveCall follows Return.
func (t *Thread) LeaveCall() {
	if t.Trace != nil && t.exit == nil {
		t.leavingCall, t.Attention = true, true
	}
}

// traceExec follows an exec by a thread whose id was former.
func (t *Thread) traceExec(former PID) {
	if t.stopForEvent(abi.PTRACE_EVENT_EXEC, uint64(former)); t.traceStop == nil && t.Trace != nil && !t.Trace.seized {
		_ = t.Signal(abi.SigInfo{Signal: abi.SIGTRAP, PID: t.Own().TID, UID: t.ShownUID()})
	}
}

// A tracedClone is the tracer's part in a clone.
type tracedClone struct {
	event       abi.TraceEvent // or 0, if the tracer wants none
	enrolment   node.Ask
	shown, done bool
}

// traceClone gives a new child its parent's tracer, if that wants it.
func (t *Thread) traceClone(child *Thread, flags uint64) *tracedClone {
	event := abi.PTRACE_EVENT_FORK
	if flags&abi.CLONE_VFORK != 0 {
		event = abi.PTRACE_EVENT_VFORK
	} else if abi.Signal(flags&abi.CSIGNAL) != abi.SIGCHLD {
		event = abi.PTRACE_EVENT_CLONE
	}
	c := new(tracedClone)
	if t.Trace.options.Wants(event) && flags&abi.CLONE_UNTRACED == 0 {
		c.event = event
	}
	if c.event != 0 || flags&abi.CLONE_PTRACE != 0 {
		trace := t.Trace
		child.beginTrace(Trace{Tracer: trace.Tracer, options: trace.options, seized: trace.seized, privileged: trace.privileged, interrupt: trace.seized})
	}
	return c
}

func (t *Thread) beginTrace(trace Trace) {
	trace.continues, t.Trace = t.Process.groupState.Continues, &trace
}

// stopAtAttachment sends the SIGSTOP with which a tracee begins, unless it was seized.
func (t *Thread) stopAtAttachment() {
	if t.Trace != nil && !t.Trace.seized {
		_ = t.Signal(abi.SigInfo{Signal: abi.SIGSTOP})
	}
}

// enrol has the tracer's home record a thread that has just had beginTrace. It undoes that if the tracer has gone, and
// then returns EPERM. It may return ErrWait.
func (t *Thread) enrol(task *node.Task, ask *node.Ask) error {
	err := ask.Do(task, t.Process.Home, &enrolTracee{Tracer: t.Tracer(), PID: t.Process.PID, TID: t.TID, Job: t.Process.Job})
	if err == nil || err == node.ErrWait {
		return err
	}
	if t.Trace != nil {
		t.loseTracer()
	}
	return abi.EPERM
}

// admit comes before the child runs, and returns ErrWait or nil.
func (c *tracedClone) admit(parent, child *Thread) error {
	if child.Trace == nil && !c.enrolment.Begun() {
		return nil
	}
	if child.enrol(parent.Task, &c.enrolment) == node.ErrWait {
		return node.ErrWait
	}
	child.stopAtAttachment()
	return nil
}

// show stops the parent for the new child, once.
func (c *tracedClone) show(parent *Thread, child PID) error {
	if !c.shown && c.event != 0 {
		parent.stopForEvent(c.event, uint64(child))
	}
	c.shown = true
	return parent.awaitTracer()
}

// showRelease stops it at the end of a vfork, once.
func (c *tracedClone) showRelease(parent *Thread, child PID) error {
	if !c.done {
		c.done = true
		parent.stopForEvent(abi.PTRACE_EVENT_VFORK_DONE, uint64(child))
	}
	return parent.awaitTracer()
}

// showExit stops a thread that is about to end, once.
func (e *threadExit) showExit(t *Thread) error {
	if !e.shown {
		e.shown = true
		t.stopForEvent(abi.PTRACE_EVENT_EXIT, uint64(cmp.Or(t.Process.groupState.Status, e.status)))
	}
	return t.awaitTracer()
}
