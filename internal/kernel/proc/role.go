package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/chaos"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

// A Role is a thread's part in a job that has a director. Such a thread never moves.
type Role struct {
	director *director
	// weak has its number in the job, from 1 on.
	weak riscv.WeakThread
	// Affinity is the one that it has asked for, and is shown. Its real one is its kernel.
	Affinity node.Set

	// Its CPU time counts calls, and padding beside its instructions.
	calls, padding uint64
	given          chaos.Turn
	turn           turn
	// ready says that it waits for its cue, and cued that it has had it.
	ready, cued bool
	cues        node.Queue
	// deadline is that of its call, by the job's clock, or machine.Never.
	deadline int64
	// asleep says that the job has settled with it in its call, first after so many turns. overdue says that patience has run out for that.
	asleep, overdue bool
	sleptAfter      uint64
}

// A call takes callTime by the job's clock. The job's second thread or process begins at a multiple of firstBirthAt, so that a longer path
// or one more variable shifts no later reading. The first one's CPU time is rounded up then too.
const (
	callTime, firstBirthAt     = 500, 100 * node.Millisecond
	grainOfCalls, grainOfTicks = 1 << 10, 1 << 21
)

func (d *director) admit(t *Thread) {
	d.births++
	t.Role = &Role{director: d, deadline: machine.Never}
	t.Role.weak.ID, t.Affinity, t.Task.Secret = d.births, node.Set{d.table.node.ID}, d.secret
	if d.lead != nil {
		d.search.Born(d.births, d.lead.Role.weak.ID)
	}
	if d.cast = append(d.cast, t); d.births == 2 && d.time.Next() == machine.Never {
		d.time.Advance(firstBirthAt - d.time.Now()%firstBirthAt)
		first := d.cast[0]
		first.Role.calls += grainOfCalls - first.Role.calls%grainOfCalls
		first.Role.padding = grainOfTicks - first.Ticks%grainOfTicks
	}
}

// dismiss is for a thread that has ended. Its threadEnded must follow.
func (d *director) dismiss(t *Thread) {
	d.cast, d.endings, d.restBegan = remove(d.cast, t), d.endings+1, 0
}

// countOutEnding is for one that is over, or that waits for a guest and so is asleep.
func (d *director) countOutEnding() {
	d.endings--
	d.overdueEndings = min(d.overdueEndings, d.endings)
}

func (r *Role) cue() {
	r.ready, r.cued = false, true
	r.cues.WakeAll()
}

// awaitCue is the last of Attend. It returns ErrWait until the thread is to run, or to begin its interrupted call again.
func (t *Thread) awaitCue() error {
	r, d := t.Role, t.Role.director
	if r.asleep && (d.isWatching() || r.overdue && r.sleptAfter != d.turns) {
		d.disturb("a wait in %s was ended from outside the job, or by the real clock", callName(t.Registers.X[abi.RegA7]))
	}
	r.asleep, r.overdue, r.deadline = false, false, machine.Never
	if !r.cued && !t.Calling && (!d.performing || d.lead != t) {
		r.ready = true
		return r.cues.Wait(t.Task)
	}
	// The kernel may have a call begin again for reasons of its own. Its ecall must then not count twice.
	if r.cued = false; t.interrupted != 0 && !t.Supervised() {
		t.interrupted, t.Calling = 0, true
	} else if t.interrupted != 0 {
		t.restartCall()
	}
	return nil
}

// isStopped reports whether only another guest can let the thread go on: its tracer, or one that sends SIGCONT.
func (t *Thread) isStopped() bool {
	return t.Task.Busy() && (t.traceStop != nil && !t.traceStop.over || t.parked() && t.held() && !t.inCall())
}

// Perform is Core.RunWithVectors for a thread that has a Role. It may stop before the budget is used up, or a little after.
// The kernel has yet to count those instructions, so it must not look at the kernel's clock.
func (t *Thread) Perform(budget uint64) (executed uint64, trap riscv.Trap) {
	const yieldCall, mmapCall = 124, 222
	r, d := t.Role, t.Role.director
	if !d.performing || d.lead != t { // it has been cued only to begin a call again, and its tracer is to see that
		t.Task.Node.Ticks++
		t.Attention = true
		return 0, riscv.Trap{Cause: riscv.Budget}
	}
	stepped := !r.turn.running
	if r.turn.isOver() {
		t.Task.Node.Ticks++
	} else if d.memory != nil {
		executed, trap = r.turn.run(t, budget, &riscv.WeakMemory{Model: d.memory, Thread: &r.weak, Name: t.Process.Space.WordAt, Section: t.Rseq.sectionAt()})
	} else {
		executed, trap = r.turn.run(t, budget, nil)
	}
	d.time.Advance(int64(executed))
	d.search.Ran(r.weak.ID, r.given, executed, stepped)
	switch {
	case trap.Cause == riscv.Ecall:
		r.calls++
		d.time.Advance(callTime)
		t.Task.Node.Charge(1 << 10) // so that the kernel's clock, by which epoll orders events, tells any two calls apart
		switch t.Registers.X[abi.RegA7] {
		case yieldCall:
			d.endTurn(chaos.Yielded)
		case mmapCall:
			d.search.Maps(r.weak.ID)
		}
		d.endTurn(chaos.Called)
	case trap.Cause == riscv.Pause:
		d.endTurn(chaos.Yielded)
		trap.Cause = riscv.Budget
	case trap.Cause != riscv.Budget || !r.turn.isOver():
	case t.Process.groupState.Only == t.TID && riscv.AtBreakpoint(&t.Registers, t.Process.Space.Look):
		trap.Cause = riscv.Breakpoint // a debugger's step ends before another thread runs
	default:
		d.endTurn(chaos.Expired)
	}
	return executed, trap
}

// noteFault is for a signal that an instruction has caused. A debugger's own are none of the job's business.
func (r *Role) noteFault(t *Thread, info abi.SigInfo) {
	if info.Signal != abi.SIGTRAP || !t.Process.Debugged() && !t.metLapsedTrap(info) {
		r.director.endTurn(chaos.Called)
	}
}

// noteSignal is for any other.
func (r *Role) noteSignal(t *Thread) {
	if d := r.director; d.isWatching() && !t.isFated() {
		d.disturb("a signal came from outside the job")
		d.endTurn(chaos.Called)
	}
}

// Timeline is the job's, or nil if it has the kernel's clocks.
func (p *Process) Timeline() *node.Timeline {
	if p.director == nil {
		return nil
	}
	return p.director.time
}

// Show is node.Show, by the thread's clocks.
func (t *Thread) Show(c node.Clock) int64 {
	if t.Role == nil {
		return t.Task.Node.Show(c)
	}
	return t.Task.Node.ReadOn(t.Role.director.time, c)
}

// Until turns a time by one of the thread's clocks into a deadline for its call, by the kernel's. With a Role that is long past or
// never: the director interrupts the call when the time has come, and it begins again.
func (t *Thread) Until(c node.Clock, time int64) int64 {
	const longPast = 1
	if t.Role == nil {
		return time
	}
	l := t.Role.director.time
	if time = l.Monotonic(c, time); time <= l.Now() {
		return longPast
	}
	if time-l.Now() < farthest {
		t.Role.deadline = time
	}
	return machine.Never
}

// farthest is the longest timeout, which stands for none.
const farthest = 1 << 62

// TimeLeft is how much of the timeout is left that was given to Deadline, which returned this.
func (t *Thread) TimeLeft(deadline int64) int64 {
	if t.Role != nil {
		deadline = t.deadline
	}
	return max(0, deadline-t.Task.Node.ReadOn(t.Process.Timeline(), node.Monotonic))
}

// ShownAffinity is the one that guests set and get.
func (t *Thread) ShownAffinity() *node.Set {
	if t.Role != nil {
		return &t.Role.Affinity
	}
	return &t.Affinity
}

// isPinnedWith reports whether another thread is kept to the same one CPU. On a real machine they would share a hart, so a switch is a fence.
func (t *Thread) isPinnedWith(other *Thread) bool {
	return other != t && len(t.Role.Affinity) == 1 && slices.Equal(t.Role.Affinity, other.Role.Affinity)
}

// ShownCPU is the one that it is told that it runs on.
func (t *Thread) ShownCPU() node.ID {
	switch {
	case t.Role == nil:
		return t.Task.Node.ID
	case len(t.Role.Affinity) > 0:
		return t.Role.Affinity[0]
	}
	return 0
}

// cost leaves out all that depends on the host, for a thread with a Role.
func (t *Thread) cost() Cost {
	if t.Role == nil {
		return t.Context.cost()
	}
	return Cost{User: t.Ticks + t.Role.padding, System: t.Role.calls * callTime, Events: Events{Reads: t.charged.Reads, Writes: t.charged.Writes}}
}
