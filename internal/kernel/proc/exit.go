package proc

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/ipc/terminal"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register(terminate{}, (*threadEnded)(nil), orphan{}, (*bury)(nil)) }

// Exit ends the thread, when its call returns.
func (t *Thread) Exit(status abi.WaitStatus) {
	t.exit, t.Attention = &threadExit{status: status}, true
}

// ExitGroup ends the thread, and has the home end all the others.
func (t *Thread) ExitGroup(status abi.WaitStatus) {
	t.Exit(status)
	t.exit.withOthers = true
	t.Process.Terminate(status)
}

// Terminate ends a process, from any kernel that has a record of it.
func (p *Process) Terminate(status abi.WaitStatus) {
	p.table.node.Tell(p.Home, terminate{p.PID, status})
}

type terminate struct {
	PID    PID
	Status abi.WaitStatus
}

func (r terminate) Deliver(n *node.Node, _ node.ID) {
	if p := Of(n).processes[r.PID]; p != nil && p.atHome() {
		p.terminate(r.Status)
	}
}

func (p *Process) terminate(status abi.WaitStatus) {
	m := p.groupState
	if p.Debugged() {
		p.lastDebugger = new(m.tracing)
	}
	if !p.Dying() {
		p.status, m = status, groupState{Dying: true, Status: status, SharesMemory: !p.Space.Sole()}
	}
	m.Killed = m.Killed || status == abi.StatusKilled(abi.SIGKILL)
	p.setGroupState(m)
}

// Dying reports that the process is on its way out.
func (p *Process) Dying() bool { return p.groupState.Dying && p.groupState.Survivor == 0 }

// threadExit is the end of a thread, where it is.
type threadExit struct {
	status abi.WaitStatus
	// withOthers says that the other threads end too. None of them may see that this one has: see effect.go.
	withOthers bool
	others     node.Ask
	shown      bool // to its tracer
	robust     robustWalk
	clearing   tidClearing
}

// A tidClearing tells the others that use a thread's memory that it has done with it, through the word at ClearTID.
type tidClearing struct {
	begun bool
	wake  node.Ask
}

// step returns ErrWait or nil. With nobody left to see it, it begins nothing.
func (c *tidClearing) step(t *Thread, seen bool) error {
	if !c.begun {
		if t.ClearTID == 0 || !seen {
			return nil
		}
		t.Mem.Write(t.ClearTID, make([]byte, 4))
		c.begun = true
	}
	if t.Mem.Flush() == node.ErrWait || wakeOne(t, &c.wake, t.ClearTID) == node.ErrWait {
		return node.ErrWait
	}
	t.ClearTID, c.begun = 0, false
	return nil
}

func (e *threadExit) step(t *Thread) error {
	p := t.Process
	if e.withOthers {
		if err := e.others.Do(t.Task, p.Home, &effect{PID: p.PID}); err != nil {
			return err
		}
	}
	if err := e.showExit(t); err != nil {
		return err
	}
	if err := e.robust.step(t); err != nil {
		return err
	}
	if err := e.clearing.step(t, !p.Dying() || p.groupState.SharesMemory); err != nil {
		return err
	}
	t.passOn(^abi.SigSet(0))
	t.Record(event.Event{Kind: event.End})
	if t.remove(); p.director != nil {
		p.director.dismiss(t)
	}
	p.table.forgetAll(traveller{t.TID, true}, t.life, t.visited, t.TID != p.PID)
	p.table.node.Post(p.Home, &threadEnded{PID: p.PID, TID: t.TID, Tracer: t.Tracer(), Status: e.status, undo: undoExit{list: t.UndoList, at: t.UndoAt}})
	return nil
}

// wakeOne wakes a thread that sleeps on a futex.
func wakeOne(t *Thread, ask *node.Ask, addr uint64) error {
	var key vm.FutexKey
	if !ask.Begun() {
		var err error
		if key, err = t.Mem.FutexKey(addr, false); err != nil {
			return err
		}
	}
	return ask.Do(t.Task, key.Home(), vm.FutexWake{Key: key, Bits: abi.FUTEX_BITSET_MATCH_ANY, Count: 1})
}

// threadEnded tells the home. After the last thread, it goes on to end the process.
type threadEnded struct {
	PID, TID PID
	Tracer   PID
	Status   abi.WaitStatus

	undo     undoExit
	quota    node.Ask
	news     node.Ask
	tracees  node.Round
	counted  bool
	members  node.Round
	hangUp   node.Ask
	released bool
	unmapped vm.Aftermath
	holds    caps.Closing
	leaving  node.Ask
	heirs    []PID     // the children that it listed in its group
	orphans  *handOver // if it has children
	signals  node.Round
	groups   node.Round
	lastNews node.Ask
	reaping  *lastReaping // if it is an init
	// countedOut says that its director no longer waits for it.
	countedOut bool
}

func (r *threadEnded) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	answer, err := r.serve(t, p)
	if p.director != nil && !r.countedOut && (err != node.ErrWait || r.reaping != nil && r.reaping.emptying.Begun()) {
		r.countedOut = true
		p.director.countOutEnding()
	}
	return answer, err
}

func (r *threadEnded) serve(t *node.Task, p *Process) (any, error) {
	if !r.counted {
		if err := p.dischargeThread(t, &r.quota); err != nil {
			return nil, err
		}
		if err := r.undo.step(t, p); err != nil {
			return nil, err
		}
		if r.Tracer != 0 && r.tellTracer(t, p) != nil {
			return nil, node.ErrWait
		}
		r.counted, p.tids = true, remove(p.tids, r.TID)
		if r.TID == r.PID && !p.groupState.Dying {
			p.status = r.Status
		}
		if p.changed.WakeAll(); len(p.tids) > 0 {
			p.noteStill(r.TID)
			p.haltIfNoneRuns()
			return nil, nil
		}
		p.terminate(p.status)
	}
	return nil, r.endProcess(t, p)
}

// endProcess gives up all that the process has, before its parent can hear that it has ended.
func (r *threadEnded) endProcess(t *node.Task, p *Process) error {
	k := p.table
	if err := p.dismissMembers(t, &r.members); err != nil {
		return err
	}
	if a := p.attributes; (a.Session == p.PID || a.Founder == p.PID) && a.Terminal != (node.Name{}) {
		if err := r.hangUp.Do(t, a.Terminal.Home, &terminal.Release{Terminal: a.Terminal, Session: a.Session, Leader: p.PID}); err != nil {
			return err
		}
	}
	if !r.released {
		if err := p.Files.CloseAll(t); err != nil {
			return err
		}
		r.released, p.peak = true, p.peakMemory()
		p.Space.Leave(&r.unmapped)
		p.Space = vm.NoSpace(k.node) // others can find the process for as long as it waits below
		sysv.Attribute(k.node, p.PID)
		p.setTimers(nil)
		p.releaseVfork()
	}
	if err := r.unmapped.Wait(t); err != nil {
		return err
	}
	if parent := p.table.processes[p.attributes.Parent]; parent != nil {
		parent.directories.cwd.Absorb(&p.directories.cwd)
		parent.directories.root.Absorb(&p.directories.root)
	}
	if err := p.directories.release(t, &p.attributes.FS, &r.holds); err != nil {
		return err
	}
	if err := r.endTracing(t, p); err != nil {
		return err
	}
	if d := p.lastDebugger; d != nil { // its parent may end the job as soon as it hears, and that news must not come first
		news := debug.Halted{PID: p.PID, Event: debug.Ended, Code: int(p.status >> 8), Signal: int(p.status & 0x7f)}
		if err := r.lastNews.Do(t, d.At, &lastNews{tellDebugger{d.Debugger, news}}); err != nil {
			return err
		}
	}
	if p.attributes.IsReaper {
		if r.reaping = cmp.Or(r.reaping, new(lastReaping)); r.reaping.killAll(t, p) != nil {
			return node.ErrWait
		}
	}
	if p.anchors > 0 {
		return p.changed.Wait(t)
	}
	if !r.leaving.Begun() {
		r.heirs = p.livingIn(p.attributes.Group)
	}
	if err := p.leaveGroup(t, &r.leaving, p.attributes.Group, r.heirs); err != nil {
		return err
	}
	if err := r.handOverChildren(t, p); err != nil {
		return err
	}
	if err := AwaitAftermath(t, &r.signals); err != nil { // of its closes, and of its children's wishes
		return err
	}
	if err := p.abandonGroups(t, &r.groups); err != nil {
		return err
	}
	for _, pid := range p.reports {
		if p.children[pid].ended {
			k.node.Post(k.maker(pid), &reap{PID: pid, By: p.PID})
		}
	}
	if r.reaping != nil && r.reaping.awaitAll(t, p) != nil {
		return node.ErrWait
	}
	p.line.Abandon()
	delete(k.processes, p.PID)
	k.dropCommand(p.attributes.Command)
	remains := p.describe()
	remains.State, remains.Attributes.Command, remains.Attributes.Actions = Zombie, nil, nil
	remains.rooted, remains.execed = p.rooted, p.execed
	k.node.Tell(k.maker(p.PID), &bury{Report: p.report(p.status), Remains: remains})
	p.visited.Remove(k.maker(p.PID))
	k.forgetAll(traveller{ID: p.PID}, node.Name{}, p.visited, false)
	return nil
}

func (r *threadEnded) handOverChildren(t *node.Task, p *Process) error {
	if r.orphans == nil && len(p.children) == 0 {
		return nil
	} else if r.orphans == nil {
		r.orphans = new(handOver)
	}
	return r.orphans.step(t, p, false, func() (all []orphan) {
		for _, pid := range slices.Sorted(maps.Keys(p.children)) {
			_, listed := slices.BinarySearch(r.heirs, pid)
			all = append(all, orphan{PID: pid, Parent: Init, Group: p.attributes.Group, Listed: listed, By: p.PID, ByUser: p.attributes.Credentials.Real().UID})
		}
		return all
	})
}

// orphan tells a process of its new Parent, and that its group, if it is that one, lists it now. It answers with its group.
type orphan struct {
	PID, Parent, Group PID
	Listed             bool // the old parent has just listed it, and could not know whether it had left already
	Sibling            bool // the old parent has not ended: see becomeSibling
	Clone              bool // it is a sibling whose signal on exit is not SIGCHLD

	// By is the parent that has ended. It and its user send the signal of a DeathWish.
	By     PID
	ByUser uint32
}

func (r orphan) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	p, err := k.find(t, r.PID)
	if err == abi.ESRCH && k.zombies[r.PID] != nil && (r.Parent != Init || r.Sibling) {
		return r.adoptZombie(k)
	} else if err == abi.ESRCH && r.Listed {
		k.unlist(r.PID, r.Group)
	}
	if err != nil {
		return nil, err
	}
	err = p.edit(t, func(a *Attributes) error {
		a.Parent, p.rooted = r.Parent, p.rooted || a.Group == r.Group
		return nil
	})
	if err == nil && r.Listed {
		p.noteListed(r.Group)
	}
	if err == nil && !r.Sibling {
		p.exitSignal = abi.SIGCHLD
		p.signal(abi.SigInfo{Signal: p.deathWish, Code: abi.SI_USER, HasPID: true, PID: r.By, UID: int32(r.ByUser)})
		if p.deathWish != 0 && (p.groupStateUnderWay() || p.mayDieOf(p.deathWish)) {
			k.send(p.PID, p.Home, &effect{Signal: p.deathWish, process: p})
			k.node.NoteAftermath()
		}
	}
	return p.attributes.Group, err
}

// bury leaves a zombie with the kernel that made its pid, which is most often the parent's, and passes
// the news on. It is a notice, so that no search falls between the process and its zombie.
type bury struct {
	Report  report
	Remains Description
}

func (b *bury) Deliver(n *node.Node, _ node.ID) {
	k, pid := Of(n), b.Report.Child
	k.forgetTrail(traveller{ID: pid})
	k.zombies[pid], b.Remains.end = &b.Remains, new(b.Report)
	k.crowd.add(b.Remains.Job, 1)
	k.tellWatchers(pid, false)
	if root := k.roots[pid]; root != nil {
		delete(k.roots, pid)
		if root.end(b.Report); root.Session != pid {
			k.groups[root.Session].ledFromOutside = false
			k.dropIfEmpty(root.Session)
		}
	}
	k.node.Post(k.node.ID, b.Report)
}
