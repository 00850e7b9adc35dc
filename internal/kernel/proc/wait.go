package proc

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register(report{}, (*reap)(nil), (*Wait)(nil), Waited{}, regroupChild{}, childExeced{}, findEnded{})
}

// child is a parent's record of a child, so that wait needs to ask nobody.
type child struct {
	group    PID
	rank     uint64 // as on Linux, wait finds the eldest first
	thread   PID    // that made it, or 0
	clone    bool   // its signal on exit is not SIGCHLD
	uid      uint32
	ended    bool
	reported bool           // ever
	status   abi.WaitStatus // if the parent's reports list it
	cost     Cost
	peak     uint64
}

// report tells a parent that a child has ended, stopped or continued.
type report struct {
	Parent, Child PID
	Status        abi.WaitStatus
	Signal        abi.Signal
	Cost          Cost
	UID           uint32
	Peak          uint64
	// Program is the file that it ran last, and Execed says that it has called exec itself.
	Program fs.Ref
	Execed  bool
}

func (p *Process) report(status abi.WaitStatus) report {
	a := p.attributes
	return report{
		a.Parent, p.PID, status, p.exitSignal, p.cost().plus(p.childCost), a.Credentials.Real().UID, max(p.peak, p.childPeak),
		a.ExeFile.Ref, p.execed,
	}
}

func (r report) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	code, value := r.Status.Decode()
	ended := code == abi.CLD_EXITED || code == abi.CLD_KILLED || code == abi.CLD_DUMPED
	var p *Process
	if r.Parent != Init {
		var err error
		if p, err = k.find(t, r.Parent); err != nil && err != abi.ESRCH {
			return nil, err
		}
	}
	if p == nil || p.children[r.Child] == nil {
		if ended {
			k.node.Post(k.maker(r.Child), &reap{PID: r.Child, By: r.Parent})
		}
		return nil, nil
	}
	c := p.children[r.Child]
	if c.ended || r.Status.Stopped() && p.tracee(r.Child) != nil {
		return nil, nil // news of a stop that took a longer way, or that the parent has as the tracer
	}
	c.ended, c.status, c.cost, c.uid, c.peak = ended, r.Status, r.Cost, r.UID, r.Peak
	if ended {
		c.clone = r.Signal != abi.SIGCHLD
	}
	if ended && r.Execed {
		k.lifetimes.note(r.Program, r.Cost)
	}
	if ended && t.From != k.node.ID {
		k.noteVacated(t.From, r)
	}
	if !c.reported || !slices.Contains(p.reports, r.Child) {
		at, _ := slices.BinarySearchFunc(p.reports, c.rank, func(pid PID, rank uint64) int { return cmp.Compare(p.children[pid].rank, rank) })
		p.reports, c.reported = slices.Insert(p.reports, at, r.Child), true
	}
	action := p.attributes.Action(abi.SIGCHLD)
	if ended && !c.clone && (action.Handler == abi.SIG_IGN || action.Flags&abi.SA_NOCLDWAIT != 0) {
		p.dropChild(r.Child)
		k.node.Post(k.maker(r.Child), &reap{PID: r.Child, By: r.Parent})
	}
	p.childChanged.WakeAll()
	if !ended {
		r.Signal = abi.SIGCHLD
	}
	if r.Signal != abi.SIGCHLD || p.attributes.getsSIGCHLD(ended) {
		p.signalOfChild(abi.SigInfo{Signal: r.Signal, Code: code, HasPID: true, PID: r.Child, UID: int32(r.UID), Value: value})
	}
	return nil, nil
}

// getsSIGCHLD reports whether that is sent for a child's end, or else for its stop. With SIG_IGN it is not, even if it is blocked.
func (a *Attributes) getsSIGCHLD(ended bool) bool {
	action := a.Action(abi.SIGCHLD)
	return action.Handler != abi.SIG_IGN && (ended || action.Flags&abi.SA_NOCLDSTOP == 0)
}

func (p *Process) addChild(pid PID, c *child) {
	if p.children == nil {
		p.children = map[PID]*child{}
	}
	p.begotten++
	c.rank = p.begotten
	p.children[pid], p.hadClones = c, p.hadClones || c.clone
}

func (p *Process) dropChild(pid PID) {
	delete(p.children, pid)
	p.reports = remove(p.reports, pid)
}

// reap frees a zombie's pid, and takes it out of its group.
type reap struct {
	PID, By PID
	leaving node.Ask
}

func (r *reap) Serve(t *node.Task) (any, error) {
	if r.leaving.Begun() {
		return nil, r.leave(t, 0)
	}
	k := Of(t.Node)
	z := k.zombies[r.PID]
	if z == nil || z.Attributes.Parent != r.By { // it has been adopted
		return nil, nil
	}
	delete(k.zombies, r.PID)
	k.crowd.add(z.Job, -1)
	k.free(r.PID)
	k.tellWatchers(r.PID, true)
	if !z.rooted {
		return nil, nil
	}
	return nil, r.leave(t, z.Attributes.Group)
}

func (r *reap) leave(t *node.Task, group PID) error {
	if r.leaving.Do(t, Of(t.Node).maker(group), &enrol{Group: group, Remove: r.PID}) == node.ErrWait {
		return node.ErrWait
	}
	return nil
}

// regroupChild keeps a parent's record up to date.
type regroupChild struct{ Parent, Child, Group PID }

func (r regroupChild) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.Parent)
	if err == nil && p.children[r.Child] != nil {
		p.children[r.Child].group = r.Group
		p.childChanged.WakeAll()
	}
	return nil, err
}

// childExeced makes an ordinary child of a clone child, as exec does.
type childExeced struct{ Parent, Child PID }

func (r childExeced) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.Parent)
	if err == nil && p.children[r.Child] != nil {
		p.children[r.Child].clone = false
		p.childChanged.WakeAll()
	}
	return nil, err
}

// Wait is wait4 and waitid, served at the parent's home. It answers with a Waited.
type Wait struct {
	Parent, Thread PID
	// Child and Group narrow the choice, if they are not 0.
	Child, Group PID
	Options      uint32

	found   Waited
	reaping node.Ask
	makers  node.Round // see awaitReports
}

// Waited is what a child had to tell. PID is 0 if none had anything, with WNOHANG.
type Waited struct {
	PID    PID
	Status abi.WaitStatus
	Cost   Cost
	UID    uint32
	Peak   uint64
	// Traced says that it was told to a tracer.
	Traced bool
}

// Info is the report as waitid gives it.
func (w Waited) Info() abi.SigInfo {
	code, value := w.Status.Decode()
	if w.Traced && code == abi.CLD_STOPPED {
		code = abi.CLD_TRAPPED
	}
	return abi.SigInfo{Signal: abi.SIGCHLD, Code: code, HasPID: true, PID: w.PID, UID: int32(w.UID), Value: value}
}

// Serve may be interrupted.
func (w *Wait) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	p := k.processes[w.Parent]
	if err := w.makers.Wait(); err != nil {
		return nil, err
	}
	if w.found.PID == 0 {
		reaped := w.take(p)
		if w.found.PID != 0 {
			p.settleSignals() // SIGCHLD
		}
		if w.found.PID != 0 && !reaped {
			return w.found, nil
		}
	}
	switch {
	case w.found.PID != 0:
		return w.found, w.reaping.Do(t, k.maker(w.found.PID), &reap{PID: w.found.PID, By: w.Parent})
	case !w.anyChild(p):
		return nil, abi.ECHILD
	case w.Options&abi.WNOHANG != 0:
		return w.found, w.awaitReports(t, p)
	}
	return nil, p.childChanged.WaitInterruptibly(t)
}

// awaitReports comes before the answer that no child has ended. The kernel that made a pid hears of its end first, and
// a pidfd or /proc shows it from then on. So if that is not this one it is asked, and a report that is on its way is waited for.
func (w *Wait) awaitReports(t *node.Task, p *Process) error {
	if w.makers.Len() == 0 {
		var makers node.Set
		made := map[node.ID][]PID{}
		for _, pid := range w.living(p) {
			if maker := p.table.maker(pid); maker != t.Node.ID {
				makers.Add(maker)
				made[maker] = append(made[maker], pid)
			}
		}
		for _, maker := range makers {
			w.makers.Ask(t, maker, findEnded{p.PID, made[maker]})
		}
		return w.makers.Wait()
	}
	for i := range w.makers.Len() {
		answer, _ := w.makers.Answer(i)
		if c := p.children[answer.(PID)]; c != nil && !c.ended {
			return p.childChanged.Wait(t)
		}
	}
	return nil
}

// living lists the children that are wanted, and not known to have ended.
func (w *Wait) living(p *Process) []PID {
	all := []PID{w.Child}
	if w.Child == 0 {
		all = slices.Sorted(maps.Keys(p.children))
	}
	return slices.DeleteFunc(all, func(pid PID) bool {
		c := p.children[pid]
		return c == nil || c.ended || !w.matches(p, pid, c)
	})
}

// findEnded answers with one of a parent's children that is a zombie, or 0.
type findEnded struct {
	Parent   PID
	Children []PID
}

func (r findEnded) Serve(t *node.Task) (any, error) {
	for _, pid := range r.Children {
		if z := Of(t.Node).zombies[pid]; z != nil && z.Attributes.Parent == r.Parent {
			return pid, nil
		}
	}
	return PID(0), nil
}

func (w *Wait) names(pid PID, c *child) bool {
	return (w.Child == 0 || w.Child == pid) && (w.Group == 0 || w.Group == c.group)
}

func (w *Wait) matches(p *Process, pid PID, c *child) bool {
	ofTheSort := w.Options&abi.WALL != 0 || c.clone == (w.Options&abi.WCLONE != 0)
	return ofTheSort && (!c.ended || w.Options&abi.WEXITED != 0) && w.names(pid, c) && (w.Options&abi.WNOTHREAD == 0 || p.threadOf(c) == w.Thread)
}

// threadOf returns the thread whose child it is: the one that made it, while that lives, and otherwise the oldest.
func (p *Process) threadOf(c *child) PID {
	if slices.Contains(p.tids, c.thread) {
		return c.thread
	}
	return p.tids[0]
}

// take finds a report that is wanted, and says whether it was the child's last.
func (w *Wait) take(p *Process) (reaped bool) {
	if p.tracees != nil && w.takeTraced(p) {
		return false
	}
	for _, pid := range p.reports {
		c, option := p.children[pid], uint32(abi.WSTOPPED)
		if c.ended {
			option = abi.WEXITED
		} else if c.status == abi.StatusContinued {
			option = abi.WCONTINUED
		}
		if w.Options&option == 0 || !w.matches(p, pid, c) {
			continue
		}
		w.found = Waited{PID: pid, Status: c.status, Cost: c.cost, UID: c.uid, Peak: c.peak}
		switch {
		case w.Options&abi.WNOWAIT != 0:
			return false
		case !c.ended:
			p.reports = remove(p.reports, pid)
			return false
		}
		p.childCost, p.childPeak = p.childCost.plus(c.cost), max(p.childPeak, c.peak)
		p.dropChild(pid)
		return true
	}
	return false
}

func (w *Wait) anyChild(p *Process) bool {
	switch {
	case slices.ContainsFunc(p.traceeIDs(), func(tid PID) bool { return w.wantsTracee(p, tid) }):
		return true
	case w.Child != 0:
		return p.children[w.Child] != nil && w.matches(p, w.Child, p.children[w.Child])
	case w.Group == 0 && w.Options&(abi.WTHREADS|abi.WEXITED) == abi.WEXITED && !p.hadClones:
		return len(p.children) > 0
	}
	return slices.ContainsFunc(slices.Sorted(maps.Keys(p.children)), func(pid PID) bool {
		return w.matches(p, pid, p.children[pid])
	})
}

// Root is the first process of a job, as the kernel that started it sees it.
type Root struct {
	PID PID
	// Membership is the one that it began with.
	Membership
	// Job is what the process and all its descendants have as theirs.
	Job node.Name
	// Cost is what it and the children that it has waited for have used, once it has ended.
	Cost     Cost
	ended    bool
	status   abi.WaitStatus
	waits    node.Queue
	lead     node.LeadWait
	ledger   *ledger   // if the job has a quota
	director *director // if it has a seed
}

// PresentGroup returns the process's group, or the first if it has gone. Its only error is ErrWait.
func (r *Root) PresentGroup(t *node.Task, ask *node.Ask) (PID, error) {
	if r.Session == r.PID { // such a leader cannot move
		return r.Group, nil
	}
	m, err := MembershipOf(t, ask, r.PID)
	if err == nil || err == node.ErrWait {
		return m.Group, err
	}
	return r.Group, nil
}

func (r *Root) end(news report) {
	r.ended, r.status, r.Cost = true, news.Status, news.Cost
	r.waits.WakeAll()
}

// Wait returns ErrWait until the process has ended, by real time too.
func (r *Root) Wait(t *node.Task) (abi.WaitStatus, error) {
	if !r.ended {
		return 0, r.waits.Wait(t)
	}
	return r.status, r.lead.Step(t)
}
