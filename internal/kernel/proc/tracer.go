package proc

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// ptrace, at the tracer's home. That has a record of each tracee, so that wait needs to ask nobody, and every request goes
// by way of it. A tracer is a process, and any of its threads may act for it.
//
// Invariant: the record is made before the thread can stop, and a thread whose news finds none has no tracer any more.

func init() {
	codec.Register(traceNews{}, (*enrolTracee)(nil), renameTracee{}, countTraced{}, releaseTracee{}, (*Attach)(nil), (*attachThread)(nil))
}

// tracees are those of one process.
type tracees struct {
	byID    map[PID]*tracee
	reports []PID // those with something to tell
}

type tracee struct {
	pid PID
	// stopped says that it waits at a kernel for the tracer's requests.
	stopped bool
	at      node.ID
	news    Waited
}

func (all *tracees) count() int {
	if all == nil {
		return 0
	}
	return len(all.byID)
}

func (p *Process) tracee(tid PID) *tracee {
	if p.tracees == nil {
		return nil
	}
	return p.tracees.byID[tid]
}

func (p *Process) addTracee(tid PID) {
	if p.tracees == nil {
		p.tracees = &tracees{byID: map[PID]*tracee{}}
	}
	if p.tracee(tid) == nil {
		p.table.tracees++
		vm.Of(p.table.node).AddOverhead(threadOverhead) // one window has time for thousands
	} else {
		p.tracees.reports = remove(p.tracees.reports, tid)
	}
	p.tracees.byID[tid] = new(tracee)
}

func (p *Process) dropTracee(tid PID) {
	if all := p.tracees; all != nil {
		if all.byID[tid] != nil {
			p.table.tracees--
		}
		delete(all.byID, tid)
		if all.reports = remove(all.reports, tid); len(all.byID) == 0 {
			p.tracees = nil
		}
		p.childChanged.WakeAll()
	}
}

// traceNews tells a tracer that a thread has stopped or ended.
type traceNews struct {
	Tracer, PID PID
	At          node.ID
	Waited      Waited
}

func (r traceNews) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.Tracer)
	if err != nil {
		return nil, err
	}
	tid, status := r.Waited.PID, r.Waited.Status
	c := p.tracee(tid)
	if c == nil {
		return nil, abi.ESRCH
	} else if !status.Stopped() && p.children[tid] != nil { // it hears of that as the parent
		p.dropTracee(tid)
		return nil, nil
	}
	*c = tracee{r.PID, status.Stopped(), r.At, r.Waited}
	c.news.Traced, p.tracees.reports = true, append(remove(p.tracees.reports, tid), tid)
	p.childChanged.WakeAll()
	if !c.stopped || p.attributes.getsSIGCHLD(false) {
		info := c.news.Info()
		if c.stopped {
			info.Value &= 0x7f
		}
		_ = p.signal(info)
	}
	return sighting{r.Tracer, t.Node.ID}, nil
}

// wantsTracee is matches for a tracee, whose signal on exit does not matter. One that is no child counts as being in the tracer's group.
func (w *Wait) wantsTracee(p *Process, tid PID) bool {
	if c := p.children[tid]; c != nil {
		return w.names(tid, c)
	}
	return w.names(tid, &child{group: p.attributes.Group})
}

// takeTraced finds a tracee's report that is wanted. As in Linux, a stop is wanted whatever the options.
func (w *Wait) takeTraced(p *Process) bool {
	for _, tid := range p.tracees.reports {
		c := p.tracee(tid)
		if !w.wantsTracee(p, tid) || !c.stopped && w.Options&abi.WEXITED == 0 {
			continue
		}
		switch w.found = c.news; {
		case w.Options&abi.WNOWAIT != 0:
		case c.stopped:
			p.tracees.reports = remove(p.tracees.reports, tid)
		default:
			p.dropTracee(tid)
		}
		return true
	}
	return false
}

func (p *Process) traceeIDs() []PID {
	if p.tracees == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(p.tracees.byID))
}

// countTraced keeps count of a process's traced threads. While there are any, its threads take every signal but SIGKILL.
type countTraced struct {
	PID    PID
	Change int32
}

func (r countTraced) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.PID)
	if err == nil {
		p.countTraced(r.Change)
	}
	return nil, err
}

func (p *Process) countTraced(change int32) {
	if m := p.groupState; !p.Dying() {
		m.Traced += change
		p.setGroupState(m)
		p.publishPending()
	}
}

// enrolTracee goes to a thread's home, and from there to its new tracer's.
type enrolTracee struct {
	Tracer, PID, TID PID
	Job              node.Name
	Counted          bool
}

func (r *enrolTracee) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	if !r.Counted {
		r.Counted = true
		k.processes[r.PID].countTraced(1)
	}
	p, err := k.find(t, r.Tracer)
	if err != nil {
		return nil, err
	} else if p.Dying() || p.Job != r.Job {
		return nil, abi.ESRCH
	}
	p.addTracee(r.TID)
	return nil, nil
}

// TraceMe is PTRACE_TRACEME. It may return ErrWait.
func (t *Thread) TraceMe(ask *node.Ask) error {
	if !ask.Begun() {
		a, err := t.Process.Attributes(t.Task)
		if err != nil {
			return err
		} else if t.Trace != nil || t.Process.Debugged() {
			return abi.EPERM
		} else if a.Parent == Init { // which lets every tracee go at once
			return nil
		}
		t.beginTrace(Trace{Tracer: a.Parent, privileged: t.Capable(abi.CAP_SYS_PTRACE)})
	}
	return t.enrol(t.Task, ask)
}

// renameTracee follows an exec by which a thread has taken over the id of the first. New is 0 for that first thread.
type renameTracee struct{ Tracer, Old, New PID }

func (r renameTracee) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.Tracer)
	if err != nil {
		return nil, err
	} else if p.Dying() { // it may have sought the thread by its old id
		return nil, abi.ESRCH
	}
	if r.New != 0 {
		p.addTracee(r.New)
	}
	p.dropTracee(r.Old)
	return nil, nil
}

// A tracedExec tells tracers of an exec by a thread whose id was former.
type tracedExec struct {
	former      PID
	first, heir node.Ask
}

// step returns ErrWait, and then nil once.
func (e *tracedExec) step(t *Thread) error {
	p, here := t.Process, t.Task.Node.ID
	if e.first.Begun() || p.firstTracer != 0 && p.firstTracer != t.Tracer() {
		if e.first.Do(t.Task, here, renameTracee{Tracer: p.firstTracer, Old: p.PID}) == node.ErrWait {
			return node.ErrWait
		}
	}
	if e.heir.Begun() || t.Trace != nil && e.former != p.PID {
		if err := e.heir.Do(t.Task, here, renameTracee{t.Tracer(), e.former, p.PID}); err == node.ErrWait {
			return err
		} else if err != nil && t.Trace != nil {
			t.loseTracer()
		}
	}
	p.firstTracer = 0
	t.traceExec(e.former)
	return nil
}

// tellTracer is for a traced thread that has ended. As in Linux, the end of the first is told only with that of the process.
func (r *threadEnded) tellTracer(t *node.Task, p *Process) error {
	if r.TID == r.PID {
		p.firstTracer = r.Tracer
	} else if err := p.tellEnd(t, &r.news, r.Tracer, r.TID, r.Status); err != nil {
		return err
	}
	p.countTraced(-1)
	r.Tracer, r.news = 0, node.Ask{}
	return nil
}

func (p *Process) tellEnd(t *node.Task, ask *node.Ask, tracer, tid PID, status abi.WaitStatus) error {
	if p.Dying() {
		status = p.status
	}
	end := p.report(status)
	news := traceNews{Tracer: tracer, PID: p.PID, Waited: Waited{PID: tid, Status: status, Cost: end.Cost, UID: end.UID, Peak: end.Peak}}
	if ask.Do(t, t.Node.ID, news) == node.ErrWait {
		return node.ErrWait
	}
	return nil
}

// endTracing is for a process that ends: it lets its tracees go, and tells its own tracer.
func (r *threadEnded) endTracing(t *node.Task, p *Process) error {
	for _, tid := range p.traceeIDs() {
		r.tracees.Ask(t, t.Node.ID, releaseTracee{p.PID, tid})
	}
	p.table.tracees, p.tracees = p.table.tracees-p.tracees.count(), nil
	if err := r.tracees.Wait(); err != nil || p.firstTracer == 0 {
		return err
	}
	return p.tellEnd(t, &r.news, p.firstTracer, p.PID, p.status)
}

type releaseTracee struct{ Tracer, TID PID }

func (r releaseTracee) Serve(t *node.Task) (any, error) {
	thread, err := Of(t.Node).FindThread(t, r.TID)
	if err == nil && thread.Tracer() == r.Tracer {
		thread.loseTracer()
	}
	return nil, err
}

// Attach is PTRACE_ATTACH or PTRACE_SEIZE, served at the tracer's home.
type Attach struct {
	Attachment
	record *tracee
	thread node.Ask
}

// An Attachment says who is to trace whom, and how.
type Attachment struct {
	Tracer, TID PID
	Job         node.Name
	By          *cred.Credentials
	Seize       bool
	Options     abi.TraceOptions
}

// Serve implements node.Request.
func (r *Attach) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.Tracer]
	if !r.thread.Begun() {
		if r.TID == Init || p.tracee(r.TID) != nil {
			return nil, abi.EPERM
		}
		p.addTracee(r.TID)
		r.record = p.tracee(r.TID)
	}
	err := r.thread.Do(t, t.Node.ID, &attachThread{Attachment: r.Attachment})
	// PTRACE_TRACEME, a clone or an exec may have made the thread this tracer's meanwhile, with a record of its own.
	if err != nil && err != node.ErrWait && p.tracee(r.TID) == r.record {
		p.dropTracee(r.TID)
	}
	return nil, err
}

type attachThread struct {
	Attachment
	counting node.Ask
}

func (r *attachThread) Serve(task *node.Task) (any, error) {
	if r.counting.Begun() {
		return nil, r.count(task, 0)
	}
	k := Of(task.Node)
	if k.zombies[r.TID] != nil {
		return nil, abi.EPERM
	}
	t, err := k.FindThread(task, r.TID)
	if err != nil {
		return nil, err
	}
	p := t.Process
	switch {
	case p.Job != r.Job || p.PID == r.Tracer || t.Trace != nil || t.exit != nil || p.Debugged():
		return nil, abi.EPERM
	case t.exec != nil || t.traceStop != nil: // it may be about to gain privileges, or has yet to leave its last tracer
		return nil, task.WakeAt(task.Node.Now() + node.Millisecond)
	case p.attributes == nil:
		return nil, task.Fetch(p.Home, fetchActions{p.PID})
	case !r.By.MayInspect(t.Credentials, !p.attributes.Undumpable):
		return nil, abi.EPERM
	}
	t.beginTrace(Trace{Tracer: r.Tracer, options: r.Options, seized: r.Seize, privileged: r.By.Capable(abi.CAP_SYS_PTRACE)})
	if t.stopAtAttachment(); t.owesNotice() {
		t.poke()
	}
	return nil, r.count(task, p.PID)
}

func (r *attachThread) count(task *node.Task, pid PID) error {
	if r.counting.Do(task, task.Node.ID, countTraced{pid, 1}) == node.ErrWait {
		return node.ErrWait
	}
	return nil
}
