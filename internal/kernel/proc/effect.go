package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// The group state goes to each member on a channel of its own, and a guest's news of its cause may find a shorter way.
//
// Invariant: a call that sends a signal returns, and a thread that ends with the others shows any sign of that, only when every
// member has the group state. No guest has a part in that wait, so it ends whenever the members' kernels run.

func init() {
	codec.Register((*effect)(nil), heedGroupState{}, findExposed{}, exposure{}, followExposed{}, fetchActions{})
}

// groupStateCount is how far the members are known to have followed the home.
type groupStateCount struct {
	sent, heeded uint64
	// asking says that a round of heedGroupState is out. All who wait share it, or each of 256 threads would ask 256 kernels.
	asking  bool
	waiters node.Queue
}

// groupStateUnderWay reports, at the home, whether some member may have an older group state.
func (p *Process) groupStateUnderWay() bool {
	return len(p.members) > 0 && p.groupStates.heeded < p.groupStates.sent
}

// awaitEffect adds to a round what the sender of a signal must wait for.
func (p *Process) awaitEffect(t *node.Task, round *node.Round, signal abi.Signal) {
	if signal != 0 && (p.groupStateUnderWay() || p.mayDieOf(signal)) {
		round.Ask(t, t.Node.ID, &effect{Signal: signal, process: p})
	}
	if c := p.continuation; signal == abi.SIGCONT && c != nil && !c.told {
		round.Ask(t, t.Node.ID, awaitContinuation{c})
	}
}

// effect is served at the home, and answered when every member has the group state of that moment.
//
// As in Linux, a fatal Signal that some thread does not block ends them all before its sender goes on. Left to the thread
// that is to take it, it would let the others run meanwhile.
type effect struct {
	PID    PID
	Signal abi.Signal

	process        *Process // kept, since it may end meanwhile
	members, heeds node.Round
	unseen         []PID      // threads that no kernel has answered for
	travellers     node.Round // follow those
	begun          bool
	wanted, asked  uint64
}

func (e *effect) Serve(t *node.Task) (any, error) {
	if e.process == nil {
		e.process = Of(t.Node).processes[e.PID]
	}
	p := e.process
	if p == nil {
		return nil, nil
	}
	if !e.begun {
		if err := e.endIfFatal(t, p); err != nil {
			return nil, err
		}
		e.begun, e.wanted = true, p.groupStates.sent
	}
	count := &p.groupStates
	if e.heeds.Len() == 0 {
		if !p.groupStateUnderWay() || count.heeded >= e.wanted {
			return nil, nil
		} else if count.asking {
			return nil, count.waiters.Wait(t)
		}
		count.asking, e.asked = true, count.sent
	}
	if err := e.heeds.AskAll(t, p.members, heedGroupState{}); err != nil {
		return nil, err
	}
	count.asking, count.heeded = false, e.asked
	count.waiters.WakeAll()
	return nil, nil
}

func (e *effect) endIfFatal(t *node.Task, p *Process) error {
	if e.members.Len() == 0 && p.mayDieOf(e.Signal) && !p.anyExposedTo(e.Signal) {
		p.inquiries = append(p.inquiries, e)
		e.unseen = without(slices.Clone(p.tids), p.tidsHere())
		for _, id := range p.members {
			e.members.Ask(t, id, findExposed{p.PID, e.Signal})
		}
	}
	if err := e.members.Wait(); err != nil {
		return err
	}
	exposedAway, err := e.anyExposedAway(t, p)
	if err != nil {
		return err
	}
	p.inquiries = remove(p.inquiries, e)
	if p.mayDieOf(e.Signal) && (p.anyExposedTo(e.Signal) || exposedAway) {
		p.terminate(abi.StatusKilled(e.Signal))
	}
	return nil
}

// anyExposedAway takes in the members' answers. A thread that none of them had was between two kernels, or has ended, or is
// yet to begin. It is sought as by tgkill, behind its hand-offs, and so is either found or known to be nowhere.
func (e *effect) anyExposedAway(t *node.Task, p *Process) (bool, error) {
	if e.travellers.Len() == 0 && slices.Contains(p.inquiries, e) {
		var seen []PID
		for i := range e.members.Len() {
			answer, _ := e.members.Answer(i)
			if answer.(exposure).Exposed {
				return true, nil
			}
			seen = append(seen, answer.(exposure).Threads...)
		}
		for _, tid := range without(e.unseen, seen) {
			e.travellers.Ask(t, t.Node.ID, followExposed{p.PID, tid, e.Signal})
		}
	}
	if err := e.travellers.Wait(); err != nil {
		return false, err
	}
	return slices.Contains(p.inquiries, e) && anyTrue(&e.travellers), nil
}

// without removes some ids from others, and may change both slices.
func without(all, some []PID) []PID {
	slices.Sort(some)
	return slices.DeleteFunc(all, func(id PID) bool {
		_, found := slices.BinarySearch(some, id)
		return found
	})
}

func (p *Process) tidsHere() (tids []PID) {
	for _, t := range p.threads {
		tids = append(tids, t.TID)
	}
	return tids
}

// voidInquiries follows a change of the pending signals or of the actions.
//
// Invariant: a member's answer counts only if the signal has been pending and fatal ever since the question. Otherwise a
// thread may have had it unblocked while that did no harm. One that is sent again has an effect of its own.
func (p *Process) voidInquiries() {
	p.inquiries = slices.DeleteFunc(p.inquiries, func(e *effect) bool { return !p.mayDieOf(e.Signal) })
}

// endsOthers reports whether a signal that a thread does not block must end the process without waiting for that thread.
// The only thread needs no such help, since it takes the signal before its next instruction.
func (p *Process) endsOthers(signal abi.Signal) bool {
	return signal != 0 && !p.Solitary() && !p.groupState.Dying && !p.groupState.Stopped && p.endsAtOnce(signal)
}

// mayDieOf is endsOthers at the home, for a signal that is still pending.
func (p *Process) mayDieOf(signal abi.Signal) bool {
	return p.endsOthers(signal) && p.signals.set.Has(signal)
}

// exposedTo leaves out a thread that is observed, which must take the signal so that its observer sees it.
func (t *Thread) exposedTo(signal abi.Signal) bool {
	return t.exit == nil && t.Observer == 0 && !t.Mask.Has(signal)
}

func (p *Process) anyExposedTo(signal abi.Signal) bool {
	return slices.ContainsFunc(p.threads, func(t *Thread) bool { return t.exposedTo(signal) })
}

// findExposed answers with a member's exposure.
type findExposed struct {
	PID    PID
	Signal abi.Signal
}

// An exposure says whether any of a kernel's Threads is exposed to a signal.
type exposure struct {
	Exposed bool
	Threads []PID
}

func (r findExposed) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	if p == nil {
		return exposure{}, nil
	}
	return exposure{p.anyExposedTo(r.Signal), p.tidsHere()}, nil
}

// followExposed answers with a thread's exposedTo, wherever it is.
type followExposed struct {
	PID, TID PID
	Signal   abi.Signal
}

func (r followExposed) Serve(t *node.Task) (any, error) {
	thread, err := Of(t.Node).FindThread(t, r.TID)
	if err != nil {
		return nil, err
	}
	return thread.Process.PID == r.PID && thread.exposedTo(r.Signal), nil
}

// signalFrom is Signal for a sender, who waits on the Ask if that ends the process.
func (t *Thread) signalFrom(sender *node.Task, ask *node.Ask, info abi.SigInfo) error {
	p := t.Process
	if p.attributes == nil && info.Signal != 0 && !notFatalAtOnce.Has(info.Signal) && t.exposedTo(info.Signal) {
		if err := sender.Fetch(p.Home, fetchActions{p.PID}); err == node.ErrWait {
			return err
		}
	}
	if !p.endsOthers(info.Signal) || !t.exposedTo(info.Signal) {
		return t.Signal(info)
	}
	p.Terminate(abi.StatusKilled(info.Signal))
	return ask.Do(sender, p.Home, &effect{PID: p.PID})
}

// fetchActions is fetchAttributes for the sender of a signal, who must know whether it is fatal. Unlike a thread of the process,
// that does not keep its kernel a member. So it is refused if the grant would come after a dismissal.
type fetchActions fetchAttributes

func (r fetchActions) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	if p == nil {
		return nil, abi.ESRCH
	} else if p.dismissing || !p.members.Has(t.From) {
		p.line.Unlock(t)
		return nil, abi.ESRCH
	}
	return fetchAttributes(r).Serve(t)
}

// heedGroupState does nothing, but is answered after the group state that was sent before it.
type heedGroupState struct{}

func (heedGroupState) Serve(*node.Task) (any, error) { return nil, nil }
