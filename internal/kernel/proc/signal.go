package proc

import (
	"math/bits"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(takeSignal{}, discardSignal{}, abi.SigInfo{}) }

// Sets of signals.
var (
	unblockable = abi.SIGKILL.Set() | abi.SIGSTOP.Set()
	stoppers    = abi.SIGSTOP.Set() | abi.SIGTSTP.Set() | abi.SIGTTIN.Set() | abi.SIGTTOU.Set()
	harmless    = abi.SIGCHLD.Set() | abi.SIGCONT.Set() | abi.SIGURG.Set() | abi.SIGWINCH.Set()
	synchronous = abi.SIGSEGV.Set() | abi.SIGBUS.Set() | abi.SIGILL.Set() | abi.SIGTRAP.Set() | abi.SIGFPE.Set() | abi.SIGSYS.Set()
	dumping     = synchronous | abi.SIGQUIT.Set() | abi.SIGABRT.Set() | abi.SIGXCPU.Set() | abi.SIGXFSZ.Set()
	// notFatalAtOnce end no process as they are sent, whatever their action.
	notFatalAtOnce = harmless | stoppers | dumping
	// forWholeProcess act at the home, whichever thread they are sent to.
	forWholeProcess = unblockable | abi.SIGCONT.Set()
)

// mostQueued bounds the signals that wait for one process or thread, as a want of memory would on Linux.
const mostQueued = 4096

type signalQueue struct {
	set      abi.SigSet
	infos    []abi.SigInfo
	arrivals uint32
}

func (q *signalQueue) put(info abi.SigInfo) error {
	if info.Code == abi.SI_TIMER && q.overrun(info) {
		return nil
	}
	if q.set.Has(info.Signal) && info.Signal < abi.SIGRTMIN {
		return nil
	}
	if q.set.Has(info.Signal) && len(q.infos) >= mostQueued {
		return abi.EAGAIN
	}
	q.set, q.infos = q.set|info.Signal.Set(), append(q.infos, info)
	q.arrivals++
	return nil
}

// take removes the oldest of the lowest signal that is wanted, which there must be.
func (q *signalQueue) take(wanted abi.SigSet) abi.SigInfo {
	if wanted &= q.set; wanted&synchronous != 0 {
		wanted &= synchronous
	}
	signal := abi.Signal(bits.TrailingZeros64(uint64(wanted)) + 1)
	same := func(info abi.SigInfo) bool { return info.Signal == signal }
	i := slices.IndexFunc(q.infos, same)
	info := q.infos[i]
	if q.infos = slices.Delete(q.infos, i, i+1); !slices.ContainsFunc(q.infos, same) {
		q.set &^= signal.Set()
	}
	return info
}

func (q *signalQueue) discard(set abi.SigSet) {
	q.set &^= set
	q.infos = slices.DeleteFunc(q.infos, func(info abi.SigInfo) bool { return set.Has(info.Signal) })
}

// ignores reports whether a signal does nothing when it is taken.
func (a *Attributes) ignores(signal abi.Signal) bool {
	return a.discards(signal) || a.Action(signal).Handler == abi.SIG_DFL && !a.leavesToDefault(signal)
}

// discards is the same, whoever the process is.
func (a *Attributes) discards(signal abi.Signal) bool {
	handler := a.Action(signal).Handler
	return handler == abi.SIG_IGN || handler == abi.SIG_DFL && harmless.Has(signal)
}

// leavesToDefault reports whether a signal that is sent has its default action. For an init only two ever do.
func (a *Attributes) leavesToDefault(signal abi.Signal) bool {
	return a.Action(signal).Handler == abi.SIG_DFL && (!a.IsReaper || unblockable.Has(signal))
}

// signal sends a signal to a process, at its home.
func (p *Process) signal(info abi.SigInfo) error {
	signal := info.Signal
	switch {
	case signal == abi.SIGKILL:
		p.terminate(abi.StatusKilled(signal))
		return nil
	case signal == 0 || p.Dying():
		return nil
	case signal == abi.SIGCONT:
		p.discard(stoppers)
		p.resume()
	case stoppers.Has(signal):
		p.discard(abi.SIGCONT.Set())
	}
	if signal == abi.SIGSTOP && p.groupState.Traced <= 0 {
		p.beginStop(signal)
		return nil
	}
	// As in Linux, the first thread's mask decides whether an ignored signal is kept.
	if first := p.table.threads[p.PID]; first != nil && first.ignoresNow(signal) {
		return nil
	}
	err := p.signals.put(info)
	p.publishPending()
	return err
}

func (t *Thread) ignoresNow(signal abi.Signal) bool {
	a := t.Process.attributes
	return a != nil && a.ignores(signal) && !t.keepsIgnored(signal)
}

func (t *Thread) keepsIgnored(signal abi.Signal) bool {
	return t.Trace != nil || t.Mask.Has(signal) || t.savedMask != nil && t.savedMask.Has(signal)
}

func (p *Process) publishPending() {
	m := p.groupState
	m.Pending, m.Ignored = p.signals.set, 0
	for rest := m.Pending; rest != 0 && m.Traced <= 0; rest &= rest - 1 {
		if signal := abi.Signal(bits.TrailingZeros64(uint64(rest)) + 1); p.attributes.ignores(signal) {
			m.Ignored |= signal.Set()
		}
	}
	p.setGroupState(m)
	p.voidInquiries()
}

// discard drops pending signals of the process, and of its threads at the home.
func (p *Process) discard(set abi.SigSet) {
	for _, t := range p.threads {
		t.signals.discard(set)
	}
	p.signals.discard(set)
	p.publishPending()
}

// discardSignal is discard for a thread that is away from the home.
type discardSignal struct {
	TID    PID
	Signal abi.Signal
}

func (r discardSignal) Serve(t *node.Task) (any, error) {
	thread, err := Of(t.Node).FindThread(t, r.TID)
	if err == nil {
		thread.signals.discard(r.Signal.Set())
	}
	return nil, err
}

// pokeTakers finds each of the process's pending signals a thread on this kernel that could take it.
// Other kernels do the same. Which of them has it is settled in offer.go.
//
// One that is ignored cuts no call short, since a write would return a part of its bytes with no handler to
// explain it. Whichever thread next leaves the kernel drops it.
func (p *Process) pokeTakers() {
	left := p.groupState.Pending &^ p.groupState.Ignored
	if left != 0 {
		// As in Linux, the first thread is asked first. Python wakes for no signal that another has taken.
		if first := p.table.threads[p.PID]; first != nil && left&^first.Mask != 0 && first.exit == nil {
			first.poke()
			left &= first.Mask
		}
	}
	for _, t := range p.threads {
		t.Attention = t.Attention || p.groupState.Ignored&^t.Mask != 0
		if left&^t.Mask != 0 && t.exit == nil {
			t.poke()
			left &= t.Mask
		}
	}
}

// leavesToHome reports whether a signal for the thread acts at the home. A tracer has its say on SIGSTOP first.
func (t *Thread) leavesToHome(signal abi.Signal) bool {
	return forWholeProcess.Has(signal) && (signal != abi.SIGSTOP || t.Trace == nil)
}

// Signal sends a signal to this thread alone.
func (t *Thread) Signal(info abi.SigInfo) error {
	p := t.Process
	if info.Signal == 0 {
		return nil
	}
	if t.leavesToHome(info.Signal) {
		p.table.node.Post(p.Home, kill{PID: p.PID, Info: info})
		return nil
	}
	if t.ignoresNow(info.Signal) {
		return nil
	}
	err := t.signals.put(info)
	if p.changed.WakeAll(); !t.Mask.Has(info.Signal) {
		t.poke()
	}
	return err
}

// Force sends a signal that an instruction caused. If it is blocked or ignored, it kills.
func (t *Thread) Force(info abi.SigInfo) {
	if t.taken, t.Attention = &info, true; t.Role != nil {
		t.Role.noteFault(t, info)
	}
}

// SetMask changes the signals that the thread blocks.
func (t *Thread) SetMask(mask abi.SigSet) {
	t.Mask, t.deferred = mask&^unblockable, false
	t.passOn(t.Mask)
	if t.signals.set&^t.Mask != 0 {
		t.poke()
	}
	if pending := t.Process.groupState.Pending; pending&^t.Mask != 0 {
		t.poke()
	} else if pending != 0 {
		t.Process.pokeTakers()
	}
}

// WaitMask sets the mask until the call returns.
func (t *Thread) WaitMask(mask abi.SigSet) {
	if t.savedMask == nil {
		saved := t.Mask
		t.savedMask = &saved
		t.SetMask(mask)
	}
}

func (t *Thread) restoreMask() {
	if saved := t.savedMask; saved != nil {
		t.savedMask = nil
		t.SetMask(*saved)
	}
}

// Pending returns the signals that wait for the thread or its process. It may return ErrWait.
func (t *Thread) Pending(ask *node.Ask) (abi.SigSet, error) {
	// Taking nothing brings the group state up to date.
	err := ask.Do(t.Task, t.Process.Home, takeSignal{PID: t.Process.PID})
	return t.signals.set | t.Process.groupState.Pending, err
}

// TakeSignal removes a pending signal that is wanted. It returns nil if there is none, and may return
// ErrWait.
func (t *Thread) TakeSignal(wanted abi.SigSet) (*abi.SigInfo, error) {
	return t.take(wanted&^unblockable, false)
}

func (t *Thread) take(wanted abi.SigSet, due bool) (*abi.SigInfo, error) {
	p := t.Process
	for {
		if !t.taking.Begun() && t.signals.set&wanted != 0 {
			return t.takeOwn(wanted), nil
		}
		if !t.taking.Begun() && p.groupState.Pending&wanted == 0 {
			return nil, nil
		}
		info, err := node.Do[abi.SigInfo](t.Task, &t.taking, p.Home, takeSignal{p.PID, wanted, due})
		if err != nil {
			return nil, err
		}
		if t.taking = (node.Ask{}); info.Signal != 0 {
			return &info, nil
		}
	}
}

// takeOwn removes a signal that was sent to this thread alone.
func (t *Thread) takeOwn(wanted abi.SigSet) *abi.SigInfo {
	info := t.signals.take(wanted)
	t.Process.noteTaken(info)
	return &info
}

// heedFatalSignals is for a thread that can take no signal, as in vfork. It ends the process if one is pending
// that would do so.
func (t *Thread) heedFatalSignals() {
	p := t.Process
	for rest := (t.signals.set | p.signals.set) &^ t.Mask; rest != 0; rest &= rest - 1 {
		if signal := abi.Signal(bits.TrailingZeros64(uint64(rest)) + 1); p.endsAtOnce(signal) {
			p.Terminate(abi.StatusKilled(signal))
			return
		}
	}
}

// endsAtOnce reports whether a signal that is not blocked ends the process with no help from a thread. As in Linux, one that
// would dump core waits to be taken, and so does any that a debugger must see.
func (p *Process) endsAtOnce(signal abi.Signal) bool {
	return p.attributes != nil && p.groupState.Debugger == 0 && p.groupState.Traced <= 0 && !notFatalAtOnce.Has(signal) &&
		p.attributes.leavesToDefault(signal)
}

// GiveWay is for a long call that no handler interrupts. It returns ERESTARTNOINTR if the thread is to stop or end, and
// otherwise nil or ErrWait.
func (t *Thread) GiveWay() error {
	p := t.Process
	if p.groupState.Dying || t.held() {
		return abi.ERESTARTNOINTR
	}
	due := (t.signals.set | p.groupState.Pending) &^ (t.Mask | harmless)
	if due == 0 {
		return nil
	}
	attributes, err := p.Attributes(t.Task)
	if err == nil && attributes.unhandled(due) != 0 {
		return abi.ERESTARTNOINTR
	}
	return err
}

// unhandled returns those of some signals that have their default action.
func (a *Attributes) unhandled(set abi.SigSet) abi.SigSet {
	for rest := set; rest != 0; rest &= rest - 1 {
		if !a.leavesToDefault(abi.Signal(bits.TrailingZeros64(uint64(rest)) + 1)) {
			set &^= rest & -rest
		}
	}
	return set
}

// AwaitSignal has the thread's task stepped when a signal arrives, blocked or not.
func (t *Thread) AwaitSignal() error {
	t.Task.Awaits(node.AwaitsEvent)
	return t.Process.changed.Wait(t.Task)
}

type takeSignal struct {
	PID    PID
	Wanted abi.SigSet
	// Due says that the thread will act on it, and is not reading it.
	Due bool
}

func (r takeSignal) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	if p.signals.set&r.Wanted == 0 {
		return nil, nil
	}
	info := p.signals.take(r.Wanted)
	p.publishPending()
	p.noteTaken(info)
	if r.Due && p.endsAtOnce(info.Signal) { // or another thread could fork while the signal is on its way, and the child live on
		p.terminate(abi.StatusKilled(info.Signal))
	} else if r.Due && dumping.Has(info.Signal) {
		p.dumpsTaken++
	}
	return info, nil
}
