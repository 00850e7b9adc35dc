package proc

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/node"
)

// Attend does what is due before the thread's next instruction: it ends, stops, or enters signal
// handlers. It returns ErrWait until nothing is, or the thread is Gone.
func (t *Thread) Attend() error {
	// A new process may still have its id to write, which no one can be told has failed.
	if !t.framing && t.exit == nil && t.Mem.Flush() == node.ErrWait {
		return node.ErrWait
	}
	if t.Role != nil {
		t.Role.ready = false
	}
	t.CheckCPUTime() // a thread that moves often may never use up a slice
	for !t.gone {
		if done, err := t.attendOnce(); done || err != nil {
			return err
		}
	}
	return nil
}

func (t *Thread) attendOnce() (done bool, err error) {
	switch {
	case t.core != nil:
		if err = t.core.step(t); err == nil {
			t.core = nil
		}
		return false, err
	case t.crashReport != nil:
		return false, t.crashReport.step(t)
	case t.framing:
		return false, t.finishFrame()
	case t.exit != nil && !t.taking.Begun():
		return false, t.exit.step(t)
	case t.traceStop != nil:
		return false, t.awaitTracer()
	case t.leavingCall:
		t.leavingCall = false
		t.stopForCall(abi.PTRACE_SYSCALL_INFO_EXIT)
		return false, nil
	case t.claiming.Begun():
		return false, t.claimHandler()
	case t.taken != nil:
		t.givesWay = false
		return false, t.act()
	case t.taking.Begun():
	case t.doomed():
		t.exit = &threadExit{withOthers: true}
		return false, nil
	case t.passed != nil && t.Trace != nil:
		t.resumeSignal()
		return false, nil
	case t.owesNotice():
		t.stopForNotice()
		return false, nil
	case t.held():
		return false, t.park()
	case t.shown != nil || t.passed != nil:
		t.resumeSignal()
		return false, nil
	}
	wanted := ^t.Mask
	if t.shown != nil {
		wanted = 0 // it only waits for the home to hear of that, and must halt where it is
	}
	if t.taken, err = t.takeDue(wanted); t.taken != nil || err != nil {
		return false, err
	}
	if t.doomed() || t.held() || t.shown != nil || t.passed != nil {
		return false, nil // learnt while asking the home
	}
	if t.savedMask != nil {
		t.restoreMask()
		return false, nil
	}
	if t.interrupted != 0 && t.Role == nil {
		t.restartCall()
	}
	if t.Profiler.hasUnnamed() {
		return false, t.NameCode()
	}
	t.notePoll()
	if err := t.awaitObserver(); err != nil {
		return true, err
	}
	if err := t.awaitRelease(); err != nil {
		return true, err
	}
	if t.Role != nil {
		return true, t.awaitCue()
	}
	return true, t.awaitRound()
}

const ecallSize = 4

func (t *Thread) restartCall() {
	t.Registers.PC -= ecallSize
	t.interrupted = 0
}

func (t *Thread) failCall() {
	errno := uint64(abi.EINTR)
	t.Registers.X[abi.RegA0], t.interrupted, t.deadline = -errno, 0, 0
}

// isFault tells a signal that an instruction caused from one that was sent.
func isFault(info abi.SigInfo) bool { return synchronous.Has(info.Signal) && info.Code > 0 }

func faultAddress(info abi.SigInfo) uint64 { return uint64(uint32(info.PID)) | uint64(info.UID)<<32 }

// act does what the process wants done about the signal that the thread has taken.
func (t *Thread) act() error {
	if err := t.showSender(t.taken); err != nil {
		return err
	}
	t.EndTranslation()
	p, info := t.Process, *t.taken
	attributes, err := p.Attributes(t.Task)
	if err != nil {
		return err
	}
	action := attributes.Action(info.Signal)
	if action.Handler > abi.SIG_IGN && t.abortSequence() != nil {
		return node.ErrWait
	}
	forced := isFault(info)
	if forced && (t.Mask.Has(info.Signal) || action.Handler == abi.SIG_IGN) {
		action.Handler = abi.SIG_DFL
	}
	t.taken = nil
	if t.stopsForSignal(info) || t.haltsFor(info, forced, action.Handler == abi.SIG_DFL && (forced || attributes.leavesToDefault(info.Signal)) && !(harmless|stoppers).Has(info.Signal)) {
		return nil
	}
	if isOneShot(action) {
		t.taken = &info
		return t.claimHandler()
	}
	t.Record(event.Event{Kind: event.Signal, Number: uint64(info.Signal)})
	switch {
	case action.Handler > abi.SIG_IGN:
		t.enterHandler(info, action)
	case !forced && attributes.ignores(info.Signal):
	case stoppers.Has(info.Signal):
		t.askHome(&stop{PID: p.PID, Signal: info.Signal, Continues: t.continues})
	default:
		t.die(info, attributes)
	}
	return nil
}

// claimHandler enters a handler that has SA_RESETHAND, once the home has reset it for this thread and no other. If the action
// has changed by then, the thread still has the signal, and acts on it afresh.
func (t *Thread) claimHandler() error {
	p, info := t.Process, *t.taken
	action, err := node.Do[abi.SigAction](t.Task, &t.claiming, p.Home, resetHandler{p.PID, info.Signal})
	if err == node.ErrWait {
		return err
	}
	if t.claiming = (node.Ask{}); err == nil {
		t.taken = nil
		t.Record(event.Event{Kind: event.Signal, Number: uint64(info.Signal)})
		t.enterHandler(info, action)
	}
	return nil
}

// die ends the process for a signal. The thread may first write a core file, and tell the user.
func (t *Thread) die(info abi.SigInfo, a *Attributes) {
	if dumping.Has(info.Signal) && a.leavesCore() && !t.Process.groupState.Dying {
		t.core = &coreDump{info: info, attributes: a}
	}
	if dumping.Has(info.Signal) && a.ToldOfCrashes != 0 {
		t.beginCrashReport(info, a)
	} else {
		t.ExitGroup(abi.StatusKilled(info.Signal))
	}
}

// askHome begins a request to the home that must be answered before the thread goes on. It borrows the
// Ask that takes signals, since its answer is none.
func (t *Thread) askHome(r node.Request) {
	if t.taking.Do(t.Task, t.Process.Home, r) != node.ErrWait {
		t.taking = node.Ask{}
	}
}
