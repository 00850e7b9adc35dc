package proc

import (
	"strconv"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/chaos"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

func init() { codec.Register((*LoadError)(nil)) }

// Exec replaces a process's program. It runs at the process's home.
type Exec struct {
	loader   loader
	loaded   *loaded
	robust   robustWalk
	clearing tidClearing
	alone    bool // the other threads have been told to end
	members  node.Round
	closed   bool
	parent   node.Ask

	// Failure is set if the program could not be loaded.
	Failure *LoadError

	committed bool
	traced    *tracedExec
	unmapped  vm.Aftermath
}

// NewExec prepares an execveat.
func NewExec(dirfd int, path string, flags int, command Command) *Exec {
	execfn, through := path, (*int)(nil)
	if dirfd != abi.AT_FDCWD && !strings.HasPrefix(path, "/") {
		execfn, through = strings.TrimSuffix("/dev/fd/"+strconv.Itoa(dirfd)+"/"+path, "/"), new(dirfd)
	}
	if len(command.Argv) == 0 {
		command.Argv = []string{""}
	}
	return &Exec{loader: loader{dirfd: dirfd, path: path, flags: flags, execfn: execfn, through: through, Command: command}}
}

// Step returns ErrWait, an errno with nothing changed, or nil with the thread at the new entry point.
func (e *Exec) Step(t *Thread) error {
	err := e.step(t)
	t.exec = nil
	if err == node.ErrWait {
		t.exec = e
	}
	return err
}

func (e *Exec) step(t *Thread) (err error) {
	if e.committed {
		return e.finish(t)
	}
	p := t.Process
	if e.loaded == nil {
		e.loader.pid, e.loader.by, e.loader.noNewPrivileges = p.PID, t.Credentials, t.NoNewPrivileges || t.Trace != nil && !t.Trace.privileged
		e.loader.supervised = t.Trace != nil || t.Filters != nil
		e.loader.guardian, e.loader.vectorsOff, e.loader.cpu = t, t.VectorControl.afterExec().Off, t.CPU
		if e.loaded, err = e.loader.step(t.Task, p.attributes, p.Files); err == node.ErrWait {
			return err
		} else if err != nil {
			e.Failure = err.(*LoadError)
			return e.Failure.Errno
		}
	}
	// The files have been opened. One of the threads that must end may be in a revoke that waits for these guards.
	if err := t.Guards.Release(); err != nil {
		return err
	}
	if err := e.endOthers(t); err != nil {
		if err != node.ErrWait {
			e.loaded.space.Release()
		}
		return err
	}
	if err := e.robust.step(t); err != nil {
		return err
	}
	if err := e.clearing.step(t, !p.Space.Sole()); err != nil {
		return err
	}
	if err := p.dismissMembers(t.Task, &e.members); err != nil {
		return err
	}
	if !e.closed {
		if p.Files, err = p.Files.Unshare(t.Task); err != nil {
			return err
		}
		if err := p.Files.CloseOnExec(t.Task); err != nil {
			return err
		}
		e.closed = true
	}
	if p.exitSignal != abi.SIGCHLD || e.parent.Begun() {
		if err := e.parent.Do(t.Task, t.Task.Node.ID, childExeced{p.attributes.Parent, p.PID}); err == node.ErrWait {
			return err
		}
	}
	if err := p.edit(t.Task, e.describe); err != nil {
		return err
	}
	if t.Trace != nil || p.firstTracer != 0 {
		e.traced = &tracedExec{former: t.TID}
	}
	e.commit(t)
	e.committed = true
	return e.finish(t)
}

// OnHost reports, once Step has returned nil, that the program is the host's. The thread must then never run again.
func (e *Exec) OnHost() bool { return e.loaded.onHost }

func (e *Exec) finish(t *Thread) error {
	if err := e.unmapped.Wait(t.Task); err != nil || e.traced == nil {
		return err
	}
	return e.traced.step(t)
}

// endOthers returns nil once t is the only thread.
func (e *Exec) endOthers(t *Thread) error {
	p := t.Process
	if !e.alone {
		if p.groupState.Dying {
			return abi.EAGAIN // nobody sees it
		}
		e.alone = true
		m := p.groupState
		if m.Dying, m.Survivor = true, t.TID; !m.Follows {
			m.tracing = tracing{}
		}
		p.setGroupState(m)
	}
	if len(p.tids) > 1 {
		return p.changed.Wait(t.Task)
	}
	return nil
}

// describe gives the attributes the new program's name, and the default for each signal that was caught.
func (e *Exec) describe(a *Attributes) error {
	l := &e.loader
	a.Exe, a.ExeFile, a.ExeAt, a.Command = e.loaded.exe, e.loaded.exeFile, e.loaded.exeAt, new(l.Command)
	a.FS = a.FS.Running(a.ExeFile, e.loaded.standIn)
	a.Execs++
	a.Name = ShortName(l.execfn[strings.LastIndexByte(l.execfn, '/')+1:])
	a.NewMarks, a.Barriers, a.MayGrow, a.StackGrows = 0, 0, e.loaded.stackGrows, e.loaded.stackGrows
	a.Credentials, a.Undumpable = e.loaded.credentials, e.loaded.secure || e.loaded.unreadable
	a.VectorLength, a.OffersDescriptors = 0, false
	a.dropHandlers()
	return nil
}

// dropHandlers gives each signal that is caught its default action.
func (a *Attributes) dropHandlers() {
	old := *a
	a.Actions = nil
	for signal := abi.Signal(1); signal <= abi.MaxSignal; signal++ {
		if old.Action(signal).Handler != abi.SIG_IGN {
			continue
		}
		if a.Actions == nil {
			a.Actions = new([abi.MaxSignal]abi.SigAction)
		}
		a.Actions[signal-1].Handler = abi.SIG_IGN
	}
}

// ShortName cuts a name to what a thread can have.
func ShortName(name string) string { return name[:min(len(name), 15)] }

func (e *Exec) commit(t *Thread) {
	p, k := t.Process, t.Process.table
	t.Mem.Unpin()
	if p.Space.Sole() { // what a child of vfork has borrowed is not its own
		p.peak = p.peakMemory()
	}
	p.Space.Leave(&e.unmapped)
	sysv.Attribute(k.node, p.PID)
	p.Space, p.execed, p.exitSignal = e.loaded.space, true, abi.SIGCHLD
	p.Settled, p.Gatherings, p.Score, p.sharesFS = 0, 0, Score{}, 0
	p.Gather(false)
	t.endPOSIXTimers()
	t.ownership.execed = k.node.Now()
	if t.Credentials = e.loaded.credentials; e.loaded.secure {
		p.deathWish = 0
	}
	if t.TID != p.PID {
		delete(k.threads, t.TID)
		k.forgetAll(traveller{t.TID, true}, t.life, t.visited, true)
		t.TID, t.visited, p.tids[0], k.threads[p.PID] = p.PID, nil, p.PID, t
		t.life, t.numbers.TID = k.node.NewName(), t.numbers.PID
		if p.stopping != nil {
			p.stopping.awaited = []PID{p.PID}
		}
	}
	*t.Mem = *vm.NewAccessor(p.Space, t.Task)
	t.Mem.Grower = t
	t.Registers, t.AltStack, t.ClearTID, t.Name, t.Needs = e.loaded.registers, abi.SignalStack{}, 0, "", 0
	t.Vectors, t.Gauge.Surcharge, t.Gauge.Work = nil, 0, 0
	t.VectorControl, t.Rseq = t.VectorControl.afterExec(), Rseq{}
	if e.loaded.onHost {
		t.Mask, p.sentToGroup = ^unblockable, p.sentToGroup&abi.SIGKILL.Set()
	}
	t.Profiler.exec(e.loaded.exe)
	t.Stride.exec(e.loaded.exe, t.Ticks)
	t.Newborn, t.Attention, t.Plans = true, true, Plans{Arrived: t.Ticks, Reviewed: t.Ticks}
	switch {
	case e.loader.scripts > 0: // no trial: the last run of its interpreter says nothing, and it would make its files meanwhile
	case e.loaded.dynamic: // the dynamic linker alone would outlast a short one
		t.Plans.Trial = LongTrialDue
	default:
		t.Plans.Trial = TrialDue
	}
	if m := p.groupState; !p.Dying() {
		m.Dying, m.Survivor, m.Covers = false, 0, nil
		p.setGroupState(m)
		p.haltForEvent(debug.Halted{TID: t.TID, Event: debug.Execed, Path: e.loaded.exe})
	}
	p.releaseVfork()
	if e.loaded.tooLarge { // Linux finds that out only when the old program has gone
		p.terminate(abi.StatusKilled(abi.SIGSEGV))
	}
}

// Program is what a job starts with.
type Program struct {
	Quota       Quota
	Path        string
	Argv, Env   []string
	FS          fs.Context
	Credentials *cred.Credentials
	// Limits replace those that a job begins with, as far as the chip allows, and Ignored are the signals that it begins by ignoring.
	Limits  map[int]abi.Rlimit
	Ignored []abi.Signal
	Blocked abi.SigSet
	// CPU is as in Settings.
	CPU riscv.Extensions
	// Jostled is too. Chaos, unless it is nil, gives the job a director instead.
	Jostled bool
	Chaos   *chaos.Options
	// HostMachine, unless it is 0, is as in HostAccess.
	HostMachine uint16
	// HostPID is as in Settings.
	HostPID PID
	// Follows says what it does not lead: see found.
	Follows struct{ Group, Session bool }
	// Files becomes the process's, if it starts.
	Files *caps.Table
	// Terminal is its controlling terminal, if it has one.
	Terminal node.Name
	// Observer is the client to tell of its events, or 0.
	Observer machine.Peer
	// Profiled says that the Observer wants samples too, and Lockstep that it wants threads to keep pace with each other.
	Profiled, Lockstep bool
	Detail             event.Detail
	// Debugger is the client that debugs it, or 0. If there is one, it starts halted.
	Debugger machine.Peer
	// ToldOfCrashes is the client to tell of those of all its descendants too, or 0.
	ToldOfCrashes machine.Peer
}

// inherit gives a job's first process what its client's would have passed on.
func (a *Attributes) inherit(program *Program) {
	for resource, most := range a.Limits {
		if limit, given := program.Limits[resource]; given {
			a.Limits[resource] = abi.Rlimit{Cur: min(limit.Cur, most.Max), Max: min(limit.Max, most.Max)}
		}
	}
	for _, signal := range program.Ignored {
		if signal >= 1 && signal <= abi.MaxSignal && signal != abi.SIGKILL && signal != abi.SIGSTOP {
			if a.Actions == nil {
				a.Actions = new([abi.MaxSignal]abi.SigAction)
			}
			a.Actions[signal-1].Handler = abi.SIG_IGN
		}
	}
}

// Spawn starts the first process of a job on this kernel, in a new session.
type Spawn struct {
	exec *Exec
	cwd  fs.Holding
}

// Step returns the process, ErrWait or a *LoadError. After an error it may be given another program.
func (s *Spawn) Step(t *node.Task, program Program) (*Root, error) {
	if s.exec == nil {
		s.exec = NewExec(abi.AT_FDCWD, program.Path, 0, Command{Argv: program.Argv, Env: program.Env})
	}
	e, k := s.exec, Of(t.Node)
	a := &Attributes{FS: program.FS, Parent: Init, Terminal: program.Terminal, ToldOfCrashes: program.ToldOfCrashes, Limits: firstLimits()}
	if a.inherit(&program); program.HostMachine != 0 {
		a.Host = &HostAccess{program.HostMachine, program.Credentials}
	}
	cwd, err := s.cwd.Directory(t, a.FS.Cwd)
	if err == node.ErrWait { // a job may start in a directory that is gone, and will find nothing there
		return nil, err
	}
	e.loader.pid, e.loader.by, e.loader.cpu = fs.Unborn, program.Credentials, program.CPU
	if program.Chaos != nil {
		t.Secret = secretFor(forFirstProgram, &program)
		defer func() { t.Secret = nil }()
	}
	if e.loaded, err = e.loader.step(t, a, program.Files); err == node.ErrWait {
		return nil, err
	} else if err != nil {
		s.cwd.Drop(t.Node)
	}
	if *s = (Spawn{}); err != nil {
		return nil, err
	}
	root := k.found(&program)
	a.Group, a.Session, a.Founder = root.Group, root.Session, root.PID
	_ = e.describe(a)
	p := k.newProcess(root.PID, root.Job, a)
	p.Space, p.Files, p.rooted = e.loaded.space, program.Files, true
	p.directories.cwd = cwd
	p.publishTimed()
	root.ledger = p.openLedger(program.Quota)
	first := Context{TID: root.PID, Settings: firstSettings, Observer: program.Observer, Registers: e.loaded.registers, UndoList: k.node.NewName()}
	first.Credentials, first.CPU, first.Mask = a.Credentials, program.CPU, program.Blocked&^unblockable
	first.HostPID = program.HostPID
	if program.Chaos != nil {
		root.director = k.newDirector(&program)
		p.director, program.Lockstep, program.Profiled = root.director, false, false
		number := p.isolate(a, &program)
		first.Credentials, first.numbers = a.Credentials, Numbers{number, number}
	}
	if first.Jostled = program.Jostled && program.Chaos == nil; program.Lockstep {
		first.Stride = newStride(program)
	}
	if program.Profiled {
		first.Profiler = &Profiler{program: a.Exe}
	}
	p.undoList(first.UndoList).threads++
	thread := p.addThread(first)
	k.Queue.Yield(thread)
	if program.Debugger != 0 {
		p.groupState.tracing = tracing{Debugger: program.Debugger, At: k.node.ID}
		p.halt(debug.Halted{TID: root.PID, Signal: int(abi.SIGTRAP)})
	}
	return root, nil
}

// found gives a job's first process its pid, group and session. What it is not to lead has the number of a leader who is outside the chip.
func (k *Table) found(program *Program) *Root {
	root := &Root{PID: k.newPID(program.HostPID), Job: k.node.NewName()}
	root.Group, root.Session = root.PID, root.PID
	if program.Follows.Session {
		root.Session = k.newPID(program.HostPID)
		k.latest.PID, k.forks = root.PID, k.forks-1 // nobody is born
		k.groups[root.Session] = &group{session: root.Session, roots: map[PID]bool{}, ledFromOutside: true}
		if k.free(root.Session); program.Follows.Group {
			root.Group = root.Session
		}
	}
	if root.Group == root.PID {
		k.groups[root.PID] = &group{session: root.Session, roots: map[PID]bool{}}
	}
	k.roots[root.PID], k.groups[root.Group].roots[root.PID] = root, true
	return root
}
