package proc

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

func init() { codec.Register(halt{}, (*Debug)(nil), (*debugThread)(nil)) }

// tracing is the part of a process's group state that belongs to a debugger. So it reaches every kernel that the
// process's threads are on, and moves with the process.
type tracing struct {
	Debugger machine.Peer // or 0
	At       node.ID      // whose client that is
	// Follows says that all this outlasts exec, and that children inherit it.
	Follows bool
	Events  uint32 // the last debug.Halted.Serial
	// Halted holds every thread but Only.
	Halted bool
	Only   PID
	// Watchpoints is a pointer, so that group states can be compared.
	Watchpoints *[]riscv.Watchpoint
}

// Debugged reports whether the process has a debugger.
func (p *Process) Debugged() bool { return p.groupState.Debugger != 0 }

// Watchpoints are those of the process's debugger, if it has one.
func (p *Process) Watchpoints() []riscv.Watchpoint {
	if p.groupState.Watchpoints == nil {
		return nil
	}
	return *p.groupState.Watchpoints
}

// held reports that the thread must not run now.
func (t *Thread) held() bool {
	m := &t.Process.groupState
	return m.Stopped && t.Trace == nil || t.owesNotice() || m.Halted && m.Only != t.TID && (m.Only == 0 || t.Role == nil) // no debugger overrules a seed
}

// LapsedCovers are the breakpoints in its memory that no debugger waits at.
func (p *Process) LapsedCovers() []riscv.Cover {
	if p.groupState.Covers == nil || p.groupState.Debugger != 0 {
		return nil
	}
	return *p.groupState.Covers
}

// setCovers also tells the children that share its memory, which stay at its home while they do.
func (p *Process) setCovers(covers *[]riscv.Cover) {
	for _, sharer := range p.table.Processes() {
		if sharer.Space == p.Space && sharer.atHome() {
			m := sharer.groupState
			m.Covers = covers
			sharer.setGroupState(m)
		}
	}
}

// metLapsedTrap reports whether a fault was for a breakpoint or a watchpoint of a debugger that has since gone.
func (t *Thread) metLapsedTrap(info abi.SigInfo) bool {
	_, covered := riscv.CoverAt(t.Process.LapsedCovers(), t.Registers.PC)
	return info.Signal == abi.SIGTRAP && t.Process.groupState.Debugger == 0 && (covered || info.Code == abi.TRAP_HWBKPT)
}

// haltsFor has a traced process halt for a fault, or for a signal that would kill it, and reports whether
// the thread is done with it for now. It comes back to the signal when it is resumed.
func (t *Thread) haltsFor(info abi.SigInfo, fault, fatal bool) bool {
	if t.passed != nil && *t.passed == info {
		t.passed = nil
		return false
	}
	if fault && t.metLapsedTrap(info) {
		return true
	}
	if t.Process.groupState.Debugger == 0 || t.shown != nil || !fault && !fatal {
		return false
	}
	t.shown = &info
	why := debug.Halted{TID: t.TID, Signal: int(info.Signal)}
	if info.Signal == abi.SIGTRAP && info.Code == abi.TRAP_HWBKPT {
		why.Watched = new(faultAddress(info))
	}
	t.askHome(halt{t.Process.PID, why})
	return true
}

// resumeSignal takes up the signal that the debugger has given. One that the thread halted for, and that the debugger has
// not been told of, comes up again: a fault when its instruction is tried.
func (t *Thread) resumeSignal() {
	switch {
	case t.passed != nil && !isFault(*t.passed) && t.Mask.Has(t.passed.Signal):
		_ = t.Signal(*t.passed) // as on Linux, it waits to be unblocked
		t.passed = nil
	case t.passed != nil:
		t.taken = t.passed
	case isFault(*t.shown):
		t.shown = nil
	default:
		t.taken, t.shown = t.shown, nil
	}
}

// setSignal serves debug.SetSignal.
func (t *Thread) setSignal(signal, reported abi.Signal) error {
	if signal > abi.MaxSignal {
		return abi.EINVAL
	}
	if t.Attention = true; signal != 0 {
		t.passed = &abi.SigInfo{Signal: signal}
	}
	if t.shown != nil && t.shown.Signal == reported {
		if signal == reported {
			t.passed = t.shown
		}
		t.shown = nil
	}
	return nil
}

// halt is served at the home. Only the first of several threads that halt at once is reported.
type halt struct {
	PID PID
	Why debug.Halted
}

func (h halt) Serve(t *node.Task) (any, error) {
	Of(t.Node).processes[h.PID].halt(h.Why)
	return nil, nil
}

func (p *Process) halt(why debug.Halted) {
	if m := p.groupState; m.Debugger != 0 && (!m.Halted || m.Only != 0) {
		why.PID = p.PID
		p.pause()
		m.tell(p.table.node, why)
	}
}

// haltIfNoneRuns tells the debugger if the one thread that it has resumed is gone, or it would wait for ever.
func (p *Process) haltIfNoneRuns() {
	if m := p.groupState; m.Only != 0 && !m.Dying && !slices.Contains(p.tids, m.Only) {
		p.halt(debug.Halted{TID: p.tids[0]})
	}
}

// Debug serves a debugger's request, from any kernel. It answers with a debug.Answer.
type Debug struct {
	Client machine.Peer
	At     node.ID
	debug.Request

	thread node.Ask
	memory *vm.Intrusion
	file   *vm.FileIntrusion
	path   *fs.Path // of that file, until it has been walked
}

// Serve implements node.Request.
func (d *Debug) Serve(t *node.Task) (any, error) {
	if d.memory != nil {
		data, err := d.memory.Step()
		return debug.Answer{Data: data}, err
	}
	if d.path != nil {
		stat, err := d.path.Stat(t)
		if err == node.ErrWait {
			return nil, err
		}
		d.path, d.file.Device, d.file.Inode = nil, stat.Dev, stat.Ino
	}
	if d.file != nil {
		data, err := d.file.Step()
		return debug.Answer{Data: data}, err
	}
	if d.Op == debug.ReadRegisters || d.Op == debug.WriteRegisters || d.Op == debug.SetSignal {
		return node.Do[debug.Answer](t, &d.thread, t.Node.ID, &debugThread{Request: d.Request})
	}
	p, err := Of(t.Node).find(t, d.PID)
	if err != nil {
		return nil, err
	}
	m := p.groupState
	if d.Op == debug.Attach && m.Debugger == 0 && m.Traced <= 0 && !m.Dying {
		p.groupState.tracing = tracing{Debugger: d.Client, At: d.At}
		p.halt(debug.Halted{TID: p.tids[0], Signal: int(abi.SIGTRAP)})
		return debug.Answer{}, nil
	}
	if m.Debugger != d.Client || m.At != d.At || p.Dying() || d.Op == debug.Attach {
		return nil, abi.ESRCH
	}
	switch d.Op {
	case debug.Halt:
		p.halt(debug.Halted{TID: cmp.Or(m.Only, p.tids[0]), Signal: int(abi.SIGINT)})
	case debug.Kill:
		p.terminate(abi.StatusKilled(abi.SIGKILL))
	case debug.Pause:
		p.pause()
	case debug.Resume:
		if d.Heard != m.Events {
			break
		}
		m.Halted, m.Only, m.Follows = d.TID != 0, d.TID, d.Follows
		if m.Watchpoints = nil; len(d.Watchpoints) > 0 {
			m.Watchpoints = new(d.Watchpoints)
		}
		p.setGroupState(m)
		p.haltIfNoneRuns()
	case debug.Detach:
		m.tracing = tracing{}
		p.setGroupState(m)
	case debug.ListCovers:
		return debug.Answer{Covers: slices.Clone(*cmp.Or(m.Covers, new([]riscv.Cover)))}, nil
	case debug.SetCovers:
		p.setCovers(new(d.Covers))
	case debug.ListThreads:
		return debug.Answer{Threads: slices.Clone(p.tids)}, nil
	case debug.ReadAux:
		return debug.Answer{Data: p.attributes.Command.Aux, Path: p.attributes.Exe}, nil
	case debug.ReadMapped:
		d.path = new(fs.NewPath(fs.Caller{Context: p.attributes.FS, PID: p.PID, TID: p.PID, SeesSysroot: true}, abi.AT_FDCWD, string(d.Data), 0))
		d.file = vm.IntrudeOnFile(p.Space, t, string(d.Data), d.Addr, d.Size)
		return d.Serve(t)
	default:
		d.memory = vm.Intrude(p.Space, t, d.Addr, d.Size, d.Data)
		return d.Serve(t)
	}
	return debug.Answer{}, nil
}

// debugThread serves a request about one thread, wherever that is.
type debugThread struct {
	debug.Request

	deadline int64
}

// callPatience is how long a thread is given to leave its call. Only one that no signal interrupts, as vfork, takes long.
const callPatience = 2 * node.Second

func (r *debugThread) Serve(task *node.Task) (any, error) {
	t, err := Of(task.Node).FindThread(task, r.TID)
	now := task.Node.Now()
	r.deadline = cmp.Or(r.deadline, now+callPatience)
	switch {
	case err != nil:
		return nil, err
	case t.Process.PID != r.PID || t.Process.groupState.Debugger == 0:
		return nil, abi.ESRCH
	case !t.held():
		// The news of the halt has not come yet, and the thread may move before it does.
		return nil, task.WakeAt(now + node.Millisecond)
	case r.Op == debug.SetSignal:
		return debug.Answer{}, t.setSignal(abi.Signal(r.Signal), abi.Signal(r.Reported))
	case !t.Calling && !t.inCall():
	case now < r.deadline && !t.awaitsVfork() && (t.Role == nil || !t.Role.asleep): // the call's result would overwrite what is written, or be lost if what is read were put back
		return nil, task.WakeAt(now + node.Millisecond)
	case r.Op == debug.WriteRegisters:
		return nil, abi.EBUSY
	}
	regs, vectorSize := &t.Registers, task.Node.Config.LongestVector()
	if r.Op == debug.WriteRegisters && len(r.Data) >= debug.RegistersSize {
		if err := t.changeVectors(r.Data[debug.RegistersSize:], vectorSize); err != nil {
			return nil, err
		}
		word := func(i int) uint64 { return le.Uint64(r.Data[8*i:]) }
		for i := range 32 {
			regs.X[i], regs.F[i] = word(i), word(33+i)
		}
		if pc := word(32) &^ 1; pc != t.nextPC() {
			regs.PC, t.interrupted, t.deadline = pc, 0, 0 // it must not step back to its call there
		}
		regs.X[0], regs.FCSR = 0, uint32(word(65))&0xff
	}
	answer := debug.Answer{Kernel: int(task.Node.ID)}
	for _, word := range slices.Concat(regs.X[:], []uint64{t.nextPC()}, regs.F[:], []uint64{uint64(regs.FCSR)}) {
		answer.Data = le.AppendUint64(answer.Data, word)
	}
	answer.Data = append(answer.Data, t.showVectors(vectorSize)...)
	return answer, nil
}

// nextPC is where the thread goes on unless a handler comes first. A call that the halt has interrupted is made again, and
// so it also is if a debugger puts these registers back after it has run something else.
func (t *Thread) nextPC() uint64 {
	if t.interrupted != 0 {
		return t.Registers.PC - ecallSize
	}
	return t.Registers.PC
}
