package proc

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

func init() { codec.Register(halt{}, tellDebugger{}, (*Debug)(nil), registers{}) }

// tracing is the part of a process's mood that belongs to a debugger. So it reaches every kernel that the
// process's threads are on, and moves with the process. It ends at exec, and a child does not inherit it.
type tracing struct {
	Debugger machine.Peer // attached to the job's anchor, or 0
	// Halted holds every thread but Only.
	Halted bool
	Only   PID
	Pass   PID // see debug.Request
	// Watchpoints is a pointer, so that moods can be compared.
	Watchpoints *[]riscv.Watchpoint
}

// Watchpoints are those of the process's debugger, if it has one.
func (p *Process) Watchpoints() []riscv.Watchpoint {
	if p.mood.Watchpoints == nil {
		return nil
	}
	return *p.mood.Watchpoints
}

// held reports that the thread must not run now.
func (t *Thread) held() bool {
	m := &t.Process.mood
	return m.Stopped || m.Halted && m.Only != t.TID
}

// haltsFor has a traced process halt for a fault, or for a signal that would kill it, and reports whether
// it did. The thread comes back to the signal when it is resumed.
func (t *Thread) haltsFor(info abi.SigInfo, fault, fatal bool) bool {
	if t.shown != nil && *t.shown == info {
		t.shown = nil
		return false
	}
	if t.Process.mood.Debugger == 0 || t.shown != nil || !fault && !fatal {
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

// resumeSignal takes up the signal that the thread halted for, unless it is a fault that is not passed on.
func (t *Thread) resumeSignal() {
	if isFault(*t.shown) && t.Process.mood.Pass != t.TID {
		t.shown = nil
		return
	}
	t.taken = t.shown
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
	if m := p.mood; m.Debugger != 0 && (!m.Halted || m.Only != 0) {
		m.tracing = tracing{Debugger: m.Debugger, Halted: true}
		p.setMood(m)
		p.table.node.Tell(p.Job.Home, tellDebugger{m.Debugger, why})
	}
}

type tellDebugger struct {
	Debugger machine.Peer
	Halted   debug.Halted
}

func (t tellDebugger) Deliver(n *node.Node, _ node.ID) { n.TellClient(t.Debugger, t.Halted) }

// Debug serves a debugger's request, from any kernel. It answers with a debug.Answer.
type Debug struct {
	PID PID
	debug.Request

	thread node.Ask
	memory *vm.Intrusion
}

// Serve implements node.Request.
func (d *Debug) Serve(t *node.Task) (any, error) {
	if d.memory != nil {
		data, err := d.memory.Step()
		return debug.Answer{Data: data}, err
	}
	if d.Op == debug.ReadRegisters || d.Op == debug.WriteRegisters {
		return node.Do[debug.Answer](t, &d.thread, t.Node.ID, registers{d.PID, d.Request})
	}
	p, err := Of(t.Node).find(t, d.PID)
	if err != nil {
		return nil, err
	}
	m := p.mood
	if m.Debugger == 0 || m.Dying {
		return nil, abi.ESRCH
	}
	switch d.Op {
	case debug.Halt:
		p.halt(debug.Halted{TID: cmp.Or(m.Only, p.tids[0]), Signal: int(abi.SIGINT)})
	case debug.Resume:
		m.Halted, m.Only, m.Pass = d.TID != 0, d.TID, d.Pass
		if m.Watchpoints = nil; len(d.Watchpoints) > 0 {
			m.Watchpoints = new(d.Watchpoints)
		}
		p.setMood(m)
	case debug.Detach:
		m.tracing = tracing{}
		p.setMood(m)
	case debug.ListThreads:
		return debug.Answer{Threads: slices.Clone(p.tids)}, nil
	case debug.ReadAux:
		return debug.Answer{Data: p.attributes.Command.Aux, Path: p.attributes.Exe}, nil
	default:
		d.memory = vm.Intrude(p.Space, t, d.Addr, d.Size, d.Data)
		return d.Serve(t)
	}
	return debug.Answer{}, nil
}

// registers reads or writes those of a thread, wherever it is.
type registers struct {
	PID PID
	debug.Request
}

func (r registers) Serve(task *node.Task) (any, error) {
	t, err := Of(task.Node).FindThread(task, r.TID)
	switch {
	case err != nil:
		return nil, err
	case t.Process.PID != r.PID || t.Process.mood.Debugger == 0:
		return nil, abi.ESRCH
	case !t.held():
		// The news of the halt has not come yet, and the thread may move before it does.
		return nil, task.WakeAt(task.Node.Now() + node.Millisecond)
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
		if regs.PC != word(32) {
			t.interrupted = 0 // it is sent somewhere else, and must not step back to its call there
		}
		regs.X[0], regs.PC, regs.FCSR = 0, word(32)&^1, uint32(word(65))&0xff
	}
	answer := debug.Answer{Kernel: int(task.Node.ID)}
	for _, word := range slices.Concat(regs.X[:], []uint64{regs.PC}, regs.F[:], []uint64{uint64(regs.FCSR)}) {
		answer.Data = le.AppendUint64(answer.Data, word)
	}
	answer.Data = append(answer.Data, t.showVectors(vectorSize)...)
	return answer, nil
}
