package proc

import (
	"math"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() {
	codec.Register(alarm{}, timerTaken{}, CreateTimer{}, (*SetTimer)(nil), DeleteTimer{}, TimerState{})
}

// A Timer sends a signal when a clock reaches a time. It is kept at the process's home.
type Timer struct {
	// ID is what timer_create returned, or IntervalTimer of one of setitimer's.
	ID int
	// CPU says that it runs on the process's CPU time, and not on Base.
	CPU  bool
	Base node.Clock
	// Clock, if not 0, is the thread on whose CPU time it runs instead.
	Clock PID
	// Watched, if not 0, is another process on whose CPU time it runs. Owner is set in the copy that is kept there.
	Watched, Owner PID
	// Info is the signal, which may be 0. It goes to Thread if that is not 0.
	Info   abi.SigInfo
	Thread PID

	// by is the clock that due is by, unless CPU is set. A length of time is always monotonic.
	by            node.Clock
	due, interval int64 // due is 0 while it is off
	// overruns is how often it came due while the signal that was last taken was waiting.
	overruns int64
	// copySet is when a copy that is kept with its clock was last set, by the kernel that had it then.
	copySet int64
}

// IntervalTimer is the ID of a timer of setitimer.
func IntervalTimer(which int) int { return -1 - which }

const mostTimers = 1024

// reading is what a timer of CPU time sees of it. It is never 0, which as a due time means off.
func (timer *Timer) reading(used Times) int64 {
	if timer.ID == IntervalTimer(abi.ITIMER_VIRTUAL) {
		return used.User + 1
	}
	return used.Total() + 1
}

func (p *Process) clock(timer *Timer) int64 {
	if timer.CPU {
		return timer.reading(p.cost().Times(p.table.node))
	}
	return p.table.node.ReadOn(p.Timeline(), timer.by)
}

// setTimers replaces the timers, and has the task that watches them look again.
func (p *Process) setTimers(timers []*Timer) {
	p.timers = timers
	p.publishTimed()
	if p.alarm != nil && p.alarm.Busy() {
		p.alarm.Wake()
	} else if len(timers) > 0 {
		p.alarm = p.table.node.Spawn(alarm{p})
	}
}

// alarm fires the timers that run on the kernel's clocks. The others are looked at as threads run: see cputime.go.
type alarm struct{ process *Process }

func (a alarm) Serve(t *node.Task) (any, error) {
	p := a.process
	var waiting error
	for _, timer := range p.timers {
		if timer.CPU {
			continue
		}
		if now := p.clock(timer); timer.due != 0 && timer.due <= now {
			p.fire(timer, now, 0)
		}
		if timer.due != 0 {
			waiting = t.WakeOn(p.Timeline(), timer.by, timer.due)
		}
	}
	return nil, waiting
}

// A timer has at most one signal waiting, whose PID is the timer's id and whose UID counts its overruns.

// advance sets a timer that is due for its next time, and returns its signal.
func (timer *Timer) advance(now int64) abi.SigInfo {
	info := timer.Info
	if timer.interval == 0 {
		timer.due = 0
		return info
	}
	missed := (now - timer.due) / timer.interval
	timer.due += (missed + 1) * min(timer.interval, 1<<61)
	if info.Code == abi.SI_TIMER {
		info.UID = int32(min(missed, math.MaxInt32))
	}
	return info
}

// overrun counts a timer's signal against the one that is waiting, and reports whether there was one.
func (q *signalQueue) overrun(info abi.SigInfo) bool {
	for i := range q.infos {
		if old := &q.infos[i]; old.Code == abi.SI_TIMER && old.PID == info.PID && old.Signal == info.Signal {
			old.UID = int32(min(int64(old.UID)+int64(info.UID)+1, math.MaxInt32))
			return true
		}
	}
	return false
}

// fire sends a timer's signal, from the home or from the thread on whose clock it runs. running is the thread
// whose CPU time has made it due, or 0.
func (p *Process) fire(timer *Timer, now int64, running PID) {
	p.sendTimerSignal(timer, timer.advance(now), running)
}

func (p *Process) sendTimerSignal(timer *Timer, info abi.SigInfo, running PID) {
	switch n := p.table.node; {
	case timer.Owner != 0:
		n.Post(n.ID, foreignTimerDue{*timer, info, n.Now()})
	case timer.ID < 0 && running != 0:
		p.table.send(p.PID, n.ID, &killVia{PID: p.PID, TID: running, Info: info})
	case !p.atHome() && timer.Thread != running:
		n.Tell(p.Home, threadTimerDue{p.PID, timer.ID, info, n.Now()})
	case timer.Thread != 0:
		p.table.send(p.PID, n.ID, &killThread{PID: p.PID, TID: timer.Thread, Info: info})
	default:
		p.signal(info)
	}
}

// relayTimerSignal is at the home, for a signal that a timer's copy sent at some time. It may have come by a slower way than the
// answer to a call that has set the timer since, and is then dropped, as Linux drops one that is still queued.
func (p *Process) relayTimerSignal(timer *Timer, info abi.SigInfo, sent int64) {
	if sent >= timer.copySet {
		p.sendTimerSignal(timer, info, 0)
	}
}

// endPOSIXTimers is for an exec, by the process's only thread and at its home. The new program gets no signal of the old one's
// timers: neither one that is waiting, nor one that is on its way (isOfEndedTimer). Those of setitimer stay, with their signals.
func (t *Thread) endPOSIXTimers() {
	p := t.Process
	p.setTimers(slices.DeleteFunc(p.timers, func(timer *Timer) bool { return timer.ID >= 0 && timer.Owner == 0 }))
	t.timers, t.firstTimer = nil, p.lastTimer
	t.signals.discardOfTimers()
	if p.signals.discardOfTimers() {
		p.publishPending()
	}
}

// discardOfTimers reports whether there were any.
func (q *signalQueue) discardOfTimers() bool {
	before := len(q.infos)
	q.infos = slices.DeleteFunc(q.infos, func(info abi.SigInfo) bool { return info.Code == abi.SI_TIMER })
	q.set = 0
	for _, info := range q.infos {
		q.set |= info.Signal.Set()
	}
	return len(q.infos) < before
}

// isOfEndedTimer is for a signal that no guest has sent.
func (t *Thread) isOfEndedTimer(info abi.SigInfo) bool {
	return info.Code == abi.SI_TIMER && int(info.PID) < t.firstTimer
}

// noteTaken keeps the overruns of a timer's signal, for timer_getoverrun.
func (p *Process) noteTaken(info abi.SigInfo) {
	if info.Code == abi.SI_TIMER {
		p.table.node.Tell(p.Home, timerTaken{p.PID, int(info.PID), int64(info.UID)})
	}
}

type timerTaken struct {
	PID      PID
	ID       int
	Overruns int64
}

func (r timerTaken) Deliver(n *node.Node, _ node.ID) {
	if timer := Of(n).processes[r.PID].timer(r.ID); timer != nil {
		timer.overruns = r.Overruns
	}
}

func (p *Process) timer(id int) *Timer {
	if i := slices.IndexFunc(p.timers, func(timer *Timer) bool { return timer.ID == id && timer.Owner == 0 }); i >= 0 {
		return p.timers[i]
	}
	return nil
}

// CreateTimer is timer_create, served at the process's home. It answers with the id.
type CreateTimer struct {
	PID   PID
	Timer Timer
	// ValueIsID makes the signal's value the id.
	ValueIsID bool
}

// Serve implements node.Request.
func (r CreateTimer) Serve(t *node.Task) (any, error) {
	p, timer := Of(t.Node).processes[r.PID], r.Timer
	if len(p.timers) >= mostTimers {
		return nil, abi.EAGAIN
	}
	if timer.Thread != 0 && !slices.Contains(p.tids, timer.Thread) || timer.Clock != 0 && !slices.Contains(p.tids, timer.Clock) {
		return nil, abi.EINVAL
	}
	timer.ID, timer.Info.Code, timer.Info.PID = p.lastTimer, abi.SI_TIMER, int32(p.lastTimer)
	if r.ValueIsID {
		timer.Info.Value = uint64(timer.ID)
	}
	p.lastTimer++
	p.timers = append(p.timers, &timer)
	return timer.ID, nil
}

// TimerState is a timer as a guest sees it, in nanoseconds.
type TimerState struct{ Left, Interval, Overruns int64 }

// SetTimer answers with a timer's state, and sets it if To is not nil. It is served at the home.
type SetTimer struct {
	PID PID
	ID  int
	To  *TimerState
	// Absolute says that To.Left is a time on the timer's clock.
	Absolute bool

	ask    node.Ask
	census census
}

// Serve implements node.Request.
func (r *SetTimer) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	old, err := r.serve(t, p)
	if err == nil {
		p.settleSignals()
	}
	return old, err
}

func (r *SetTimer) serve(t *node.Task, p *Process) (any, error) {
	timer := p.timer(r.ID)
	if r.ask.Begun() || timer != nil && (timer.Clock != 0 || timer.Watched != 0) {
		return r.serveAtClock(t, timer)
	}
	if timer == nil && r.ID >= 0 {
		return nil, abi.EINVAL
	} else if timer == nil {
		which := IntervalTimer(r.ID)
		signal := [...]abi.Signal{abi.SIGALRM, abi.SIGVTALRM, abi.SIGPROF}[which]
		timer = &Timer{ID: r.ID, CPU: which != abi.ITIMER_REAL, Info: abi.SigInfo{Signal: signal, Code: abi.SI_KERNEL}}
		p.timers = append(p.timers, timer)
	}
	if timer.CPU {
		if _, err := r.census.find(t, r.PID); err != nil {
			return nil, err
		}
	}
	old := r.apply(timer, p.clock(timer))
	if r.To != nil && !timer.CPU {
		r.rebase(p, timer)
	}
	if r.To != nil {
		p.setTimers(p.timers)
	}
	if r.Absolute && timer.CPU {
		p.checkCPUTime(0)
	}
	return old, nil
}

// rebase puts a timer that has just been set on the clock that it is to run by.
func (r *SetTimer) rebase(p *Process, timer *Timer) {
	if r.Absolute {
		timer.by = timer.Base
		return
	}
	if timer.due != 0 {
		timer.due += p.table.node.ReadOn(p.Timeline(), node.Monotonic) - p.clock(timer)
	}
	timer.by = node.Monotonic
}

func (r *SetTimer) apply(timer *Timer, now int64) TimerState {
	old := TimerState{Interval: timer.interval, Overruns: timer.overruns}
	if timer.due != 0 {
		old.Left = max(timer.due-now, node.Microsecond)
	}
	if r.To != nil {
		if timer.due, timer.interval = r.To.Left, r.To.Interval; timer.due != 0 && !r.Absolute {
			timer.due += now
		} else if timer.due == 0 && timer.ID >= IntervalTimer(abi.ITIMER_REAL) { // as on Linux, setitimer's other two keep it
			timer.interval = 0
		}
	}
	return old
}

// DeleteTimer is timer_delete, served at the home.
type DeleteTimer struct {
	PID PID
	ID  int
}

// Serve implements node.Request.
func (r DeleteTimer) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	timer := p.timer(r.ID)
	if timer == nil {
		return nil, abi.EINVAL
	}
	if p.setTimers(remove(p.timers, timer)); timer.Clock != 0 {
		p.table.send(p.PID, p.Home, setThreadTimer{*timer, SetTimer{To: new(TimerState)}})
	} else if timer.Watched != 0 {
		t.Node.Post(p.Home, newSetForeignTimer(p.PID, *timer, SetTimer{To: new(TimerState)}))
	}
	p.settleSignals()
	return nil, nil
}
