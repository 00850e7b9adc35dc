package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// Which thread has a signal that was sent to its process. As in Linux it is the first, unless that blocks it
// or has ended. The home knows no masks, so every other thread asks by way of the first, wherever that is.
//
// Invariant: what a thread has left to the first is among the first's claimed signals. When that blocks one
// of them or ends, the group state changes, and so the others look again.

func init() { codec.Register((*takeLeftSignal)(nil), offerAgain{}, (*offerIgnored)(nil)) }

// takeDue removes a pending signal that is wanted, and is this thread's to act on. It returns nil if there is none,
// and may return ErrWait.
func (t *Thread) takeDue(wanted abi.SigSet) (info *abi.SigInfo, err error) {
	p := t.Process
	if t.TID == p.PID {
		info, err = t.take(wanted, true)
	} else {
		info, err = t.takeAfterFirst(wanted)
	}
	t.continues = p.groupState.Continues
	return info, err
}

func (t *Thread) takeAfterFirst(wanted abi.SigSet) (*abi.SigInfo, error) {
	p := t.Process
	for {
		if !t.taking.Begun() {
			if t.signals.set&wanted != 0 {
				return t.takeOwn(wanted), nil
			}
			if t.deferred || p.groupState.Pending&wanted == 0 {
				return nil, nil
			}
			t.deferred = true
		}
		info, err := node.Do[abi.SigInfo](t.Task, &t.taking, p.table.node.ID, &takeLeftSignal{PID: p.PID, Wanted: wanted})
		if err != nil {
			return nil, err
		}
		if t.taking = (node.Ask{}); info.Signal != 0 {
			t.deferred = false
			return &info, nil
		}
	}
}

// takeLeftSignal goes to the first thread, and from there to the home, for a signal that the first does not claim.
type takeLeftSignal struct {
	PID             PID
	Wanted, Claimed abi.SigSet
	Asked           bool // the first thread has had its say
}

func (r *takeLeftSignal) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	if !r.Asked {
		first, err := k.FindThread(t, r.PID)
		if err != nil && err != abi.ESRCH {
			return nil, err
		}
		if r.Asked = true; first != nil && first.exit == nil {
			r.Claimed = r.Wanted &^ first.Mask
			first.claimed |= r.Claimed
		}
	}
	p, err := k.find(t, r.PID)
	if err != nil {
		return nil, err
	}
	// An ignored signal does not wake the first thread, so anyone may drop it.
	return takeSignal{r.PID, r.Wanted &^ (r.Claimed &^ p.groupState.Ignored), true}.Serve(t)
}

// hasDueSignal reports whether takeDue has anything to ask for.
func (t *Thread) hasDueSignal() bool {
	m := &t.Process.groupState
	return t.signals.set&^t.Mask != 0 || !t.deferred && m.Pending&^(m.Ignored|t.Mask) != 0
}

// passOn says that the thread will not take these signals after all.
func (t *Thread) passOn(set abi.SigSet) {
	if p := t.Process; t.claimed&set != 0 {
		t.claimed = 0
		p.table.node.Tell(p.Home, offerAgain{p.PID})
	}
}

type offerAgain struct{ PID PID }

func (r offerAgain) Deliver(n *node.Node, _ node.ID) {
	if p := Of(n).processes[r.PID]; p != nil && p.atHome() && p.groupState.Pending != 0 {
		m := p.groupState
		m.Offers++
		p.setGroupState(m)
	}
}

// signalOfChild is signal, for one that is mostly ignored. If the first thread is away, that is asked whether to keep it.
// To make it pending meanwhile would cost six messages for each member.
func (p *Process) signalOfChild(info abi.SigInfo) {
	if info.Signal == abi.SIGCHLD && p.attributes.ignores(info.Signal) && p.table.threads[p.PID] == nil && slices.Contains(p.tids, p.PID) {
		p.table.send(p.PID, p.Home, &offerIgnored{PID: p.PID, Info: info})
	} else {
		p.signal(info)
	}
}

// offerIgnored goes to the first thread, and from there to the home if that keeps the signal.
type offerIgnored struct {
	PID  PID
	Info abi.SigInfo
	Kept bool
}

func (r *offerIgnored) Serve(t *node.Task) (any, error) {
	if !r.Kept {
		first, err := Of(t.Node).FindThread(t, r.PID)
		if err != abi.ESRCH && (err != nil || !first.keepsIgnored(r.Info.Signal)) {
			return nil, err
		}
		r.Kept = true
	}
	return kill{PID: r.PID, Info: r.Info}.Serve(t)
}

// Disturbed is for a call that was interrupted with a part of its work done. It reports whether the thread has a
// signal to act on, or must stop or end. If not, another thread has had the signal, and the call may wait again.
// It may return ErrWait.
func (t *Thread) Disturbed() (_ bool, err error) {
	p := t.Process
	if t.taken, err = t.takeDue(^t.Mask &^ p.groupState.Ignored); err != nil {
		return false, err
	}
	t.Attention, t.deferred = true, false
	if t.taken != nil || t.held() || p.groupState.Dying {
		return true, nil
	}
	t.Task.Resume()
	return false, nil
}
