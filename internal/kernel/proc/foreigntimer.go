package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A timer on another process's CPU clock is named at its owner's home, like any other. While it is set, a copy is among
// the timers of the process that it watches, where the clock is.

func init() { codec.Register((*setForeignTimer)(nil), foreignTimerDue{}) }

// setForeignTimer is SetTimer for such a timer, served at the home of the process that it watches.
type setForeignTimer struct {
	Timer Timer
	Set   SetTimer

	census census
}

func newSetForeignTimer(owner PID, timer Timer, set SetTimer) *setForeignTimer {
	timer.Owner = owner
	return &setForeignTimer{Timer: timer, Set: set}
}

func (r *setForeignTimer) Serve(t *node.Task) (any, error) {
	p, err := r.census.find(t, r.Timer.Watched)
	if err == abi.ESRCH && r.Set.To == nil {
		return copyState{}, nil
	} else if err != nil {
		return nil, err
	}
	timer := new(r.Timer)
	if i := slices.IndexFunc(p.timers, func(old *Timer) bool { return old.ID == timer.ID && old.Owner == timer.Owner }); i >= 0 {
		timer = p.timers[i]
	}
	old, timers := copyState{r.Set.apply(timer, p.clock(timer)), t.Node.Now()}, remove(p.timers, timer)
	if timer.due != 0 {
		timers = append(timers, timer)
	}
	p.setTimers(timers)
	p.checkCPUTime(0)
	return old, nil
}

// foreignTimerDue takes the signal to the owner. If the timer has gone with an exec or an exit, it removes the copy.
type foreignTimerDue struct {
	Timer Timer
	Info  abi.SigInfo
	Sent  int64
}

func (r foreignTimerDue) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.Timer.Owner)
	if err != nil && err != abi.ESRCH {
		return nil, err
	}
	if p != nil && p.timer(r.Timer.ID) != nil {
		p.relayTimerSignal(p.timer(r.Timer.ID), r.Info, r.Sent)
	} else {
		t.Node.Post(t.Node.ID, newSetForeignTimer(r.Timer.Owner, r.Timer, SetTimer{To: new(TimerState)}))
	}
	return nil, nil
}
