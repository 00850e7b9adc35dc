package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(setThreadTimer{}, threadTimerDue{}, copyState{}) }

// A timer on a thread's CPU clock is named at the process's home, like any other. While it is set, a copy
// travels with the thread, which is the only one that knows that clock.

// serveAtClock is SetTimer.Serve for such a timer, or for one of foreigntimer.go. The timer is nil if it has been deleted meanwhile.
func (r *SetTimer) serveAtClock(t *node.Task, timer *Timer) (TimerState, error) {
	var request node.Request
	if !r.ask.Begun() && timer.Watched != 0 {
		request = newSetForeignTimer(r.PID, *timer, *r)
	} else if !r.ask.Begun() {
		request = setThreadTimer{*timer, *r}
	}
	old, err := node.Do[copyState](t, &r.ask, t.Node.ID, request)
	if timer != nil {
		if old.Overruns = timer.overruns; r.To != nil {
			timer.copySet = max(timer.copySet, old.At)
		}
	}
	return old.TimerState, err
}

// copyState is the state of a timer's copy at some time, which is before any signal of the setting that follows.
type copyState struct {
	TimerState
	At int64
}

// setThreadTimer is SetTimer for such a timer, served where the thread is.
type setThreadTimer struct {
	Timer Timer
	Set   SetTimer
}

func (r setThreadTimer) Serve(t *node.Task) (any, error) {
	thread, err := Of(t.Node).FindThread(t, r.Timer.Clock)
	if err != nil {
		return nil, err
	}
	timer := r.Timer
	if i := slices.IndexFunc(thread.timers, func(old Timer) bool { return old.ID == timer.ID }); i >= 0 {
		timer = thread.timers[i]
		thread.timers = slices.Delete(thread.timers, i, i+1)
	}
	old := copyState{r.Set.apply(&timer, timer.reading(thread.CPUTime())), t.Node.Now()}
	if timer.due != 0 {
		thread.timers = append(thread.timers, timer)
		thread.fireTimers()
	}
	thread.Process.settleSignals()
	return old, nil
}

// threadTimerDue takes a signal that is not for the clock's own thread to the home, which knows whether the timer is still there.
type threadTimerDue struct {
	PID  PID
	ID   int
	Info abi.SigInfo
	Sent int64
}

func (r threadTimerDue) Deliver(n *node.Node, _ node.ID) {
	p := Of(n).processes[r.PID]
	if timer := p.timer(r.ID); timer != nil {
		p.relayTimerSignal(timer, r.Info, r.Sent)
	}
}

// fireTimers sends the signals of the timers on the thread's clock.
func (t *Thread) fireTimers() {
	for i := range t.timers {
		timer := &t.timers[i]
		if now := timer.reading(t.CPUTime()); timer.due != 0 && timer.due <= now {
			t.Process.fire(timer, now, t.TID)
		}
	}
}
