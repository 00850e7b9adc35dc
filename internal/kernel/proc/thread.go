package proc

import (
	"math/bits"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/footprint"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/riscv"
	"rookery/internal/riscv/vector"
)

// Context is all that goes with a thread when it moves. It has names, and no rights.
type Context struct {
	TID       PID
	Registers riscv.Registers
	Mask      abi.SigSet
	AltStack  abi.SignalStack
	// ClearTID and RobustList are addresses that matter when the thread ends, or 0.
	ClearTID, RobustList uint64
	// Name is set if the thread has named itself.
	Name string
	Settings
	// Affinity is where it may run, or nil for anywhere. It is never changed in place.
	Affinity node.Set
	// Needs are the extensions that it has been seen to use.
	Needs riscv.Extensions
	// Vectors is nil until it has needed them.
	Vectors *vector.Registers
	Ticks   uint64
	// Gauge has the Surcharge that each of its instructions pays, as was found when its Ticks were At, and its Work on vectors since:
	// see kernel/surcharge.go.
	Gauge struct{ At, Surcharge, Work uint64 }
	// Truce is the time until which the balancer leaves it where it went to stop a fight, or a streak of calls.
	Truce int64
	// Started is when it was made, or 0 for a job's first thread.
	Started int64
	// Rested is when a timer last woke it, or the thread that made it.
	Rested int64
	// Observer is the client that is told of its events, or 0.
	Observer machine.Peer
	// Profiler is nil unless that client wants a profile, and Stride unless it wants lockstep.
	Profiler *Profiler
	Stride   *Stride
	Rseq     Rseq
	// Trace is nil unless it has a tracer.
	Trace *Trace
	// Calling says that it is in a system call that has done nothing yet, and must begin again.
	Calling bool
	// UndoList names its undo list (undo.go).
	UndoList node.Name
	// UndoAt are the homes of the semaphores on which it has used SEM_UNDO.
	UndoAt node.Set

	numbers     Numbers // zero in the first PID namespace
	accompanied bool    // it has made a thread, or is not a first one
	signals     signalQueue
	stopsAfter  uint32     // how many SIGCONTs came before the stop signals in that queue
	claimed     abi.SigSet // what others have left to it as the first thread, since it last passed signals on
	timers      []Timer    // on its own CPU clock
	firstTimer  int        // the lowest id of a timer that was made since it last called exec
	charged     Cost       // its CPU time, beyond Ticks
	discounts   discounts
	// deadline is that of the call in progress, or of the one about to start again.
	deadline  int64
	visited   node.Set
	life      node.Name // zero unless it has taken over the first thread's id: see pointer
	ownership ownership
}

// A Thread is on exactly one kernel, or in exactly one message.
//
// Here it is always in one of three states: in the run queue, on the core, or in the kernel, where its
// Task is busy.
type Thread struct {
	Context
	Process *Process
	Task    *node.Task
	Mem     *vm.Accessor

	// Attention says that it must pass through the kernel before its next instruction.
	Attention bool
	// Credit is what is left of its time slice, in ticks.
	Credit int64
	// Newborn says that it has not run since it was made as a thread or called exec, so it is cheap to place.
	Newborn bool
	// Plans belongs to the scheduler.
	Plans Plans
	// Role is nil unless its job has a seed.
	Role *Role
	// Left is woken when it is Gone.
	Left node.Queue
	// Guards are those of the system call that it is in.
	Guards caps.Guards
	// Following are the open files that were sent here after it: see caps.Table.SendAfter.
	Following []caps.Cap

	// interrupted is the error of a call that a signal has cut short, until that is dealt with.
	interrupted abi.Errno
	savedMask   *abi.SigSet // the mask to put back after a call that waits with another
	taking      node.Ask
	deferred    bool         // it has asked for the process's signals since the group state or its mask changed, and got none
	taken       *abi.SigInfo // a signal that is on its way to a handler
	claiming    node.Ask     // for that handler, if it may run only once
	continues   uint32       // the group state's, when that was taken
	shown       *abi.SigInfo // one that it has halted for, to show a debugger
	passed      *abi.SigInfo // one that the debugger has given it
	parkedUntil uint32       // the count of SIGCONTs that ends the last stop that it parked for
	framing     bool         // its frame is being written
	counted     Cost         // how much of its CPU time its process has been charged
	exec        *Exec        // while that waits
	exit        *threadExit
	traceStop   *traceStop
	translating *translating
	leavingCall bool // its tracer may want to see the end of its call
	crashReport *crashReport
	core        *coreDump
	gone        bool
	givesWay    bool   // see GiveWayIfQueued
	waits       uint32 `codec:"-"` // see NoteWait
}

func init() { codec.Register((*Thread)(nil)) }

// Guard implements fs.Guardian.
func (t *Thread) Guard(c caps.Cap) error { return t.Guards.Stand(t.Task, c) }

// A Stage is for sched/stages.go.
type Stage struct {
	// Calls counts the FileCalls that were on streams.
	Calls uint64
	// Its review began when the kernel's ticks were Since, or has yet to, and its own were Ticks.
	Since, Ticks uint64
	// It has since Read so many bytes, the last from Source, and Written so many. Local of them have stayed on this kernel.
	Read, Written, Local uint64
	Source               node.ID
	// IsKnown says that it has had a review, and Stays that the last found it better off here.
	IsKnown, Stays bool
}

// Detours are a thread's calls on names that have waited for its folder's gateway: see sched/driver.go.
type Detours struct {
	Count uint64
	// Ticks and FileCalls are the thread's, as of the last.
	Ticks, FileCalls uint64
	// AsksAfter is when it may next ask to go there.
	AsksAfter int64
}

// Plans is the scheduler's record of a thread on this kernel.
type Plans struct {
	// Reservation names the room that is kept for it on another kernel, if any.
	Reservation node.Name
	Reserved    int64  // when
	Room        uint64 // bytes
	// Joined says that the other kernel is a member of the process.
	Joined bool
	// Gathering says that it goes there to stop a fight over pages.
	Gathering bool
	Trial     Trial
	// Seeking says that room is being looked for.
	Seeking bool
	// TurnedAway says that it has come from a kernel that had no room for its process. If it must go
	// there, it goes alone.
	TurnedAway bool
	// Evicted says that it may not run here, and waits for room elsewhere.
	Evicted bool
	// Arrived is Ticks when it came here, and Reviewed when its waits for pages were last reset.
	Arrived, Reviewed uint64
	// Came is when it came here from another kernel, and CameBehind how long it had then gone without rest, unless it has rested since.
	Came, CameBehind int64
	// Stalled is Ticks when it last waited for another kernel.
	Stalled uint64
	// KeepsTime says that it has asked to sleep until a time that had passed.
	KeepsTime bool
	// Woke is Ticks when it last came back from any wait.
	Woke uint64
	// Blocked is when it last began to wait in a trap.
	Blocked int64
	// Cold is its count of waits for pages new to this kernel, and Hot of those for pages that others held, as of then.
	Cold, Hot int
	// SurveyedUntil is Ticks at the end of its part in a Survey.
	SurveyedUntil uint64
	// Unmoved says that its last two slices ended with the same Pose, so that it may be spinning.
	Unmoved bool
	// Slices counts those that it has had in a row.
	Slices int
	// HomeCalls counts the calls in this slice that would be round trips from afar. Quiet says that the last had few.
	HomeCalls uint64
	Quiet     bool
	// Debt is what its round trips have cost beyond what it had computed when Ticks was Counted. Retreating says that it has
	// given up, and is to go home (sched/retreat.go).
	Debt       int64
	Counted    uint64
	Retreating bool
	// Refused is when its home last had no room for it.
	Refused int64
	// Streak counts its calls in close succession that have waited for Callee.
	Streak  uint64
	Callee  node.ID
	Detours Detours
	// FileCalls counts its reads and writes since it came here.
	FileCalls uint64
	Stage     Stage
	// MadeFile says that it has asked to make a file since then. That stays here, and from afar each use would be a round trip.
	MadeFile bool
	// Yields counts its yields in a row, the last when Ticks was LastYield.
	Yields, LastYield uint64
	// ClockSpin counts its readings of the clock in a row, and has what it had done by the last.
	ClockSpin struct {
		Readings, Ticks, Work uint64
		Waiting               bool // for a fresh time
	}
	// Pose is a hash of its registers at the end of its last slice.
	Pose   uint64
	Jostle Jostle
	// Spin is for sched/spin.go.
	Spin struct {
		// Watched is what it was last found waiting on, and Doublings says how much later than usual it is first looked at.
		Watched   uint64
		Doublings uint8
		Until     uint64 // the Ticks at which it stops being looked at
		// Polls counts its calls in a row that found nothing ready, the last when Ticks was LastPoll.
		Polls, LastPoll uint64
	}
}

// A Trial is the short run that a new program has on a crowded kernel, before it is placed.
type Trial uint8

// The stages of a trial.
const (
	NoTrial Trial = iota
	TrialDue
	LongTrialDue // only if it seems brief
	OnTrial
	Tried
)

func (p *Process) addThread(c Context) *Thread {
	k := p.table
	t := &Thread{Context: c, Process: p, Task: k.node.NewTask(), Attention: true, counted: c.cost()}
	t.Mem = vm.NewAccessor(p.Space, t.Task)
	t.Mem.Grower = t
	t.Plans.Arrived, t.Plans.Reviewed = c.Ticks, c.Ticks
	t.dropStops(p.groupState.Continues)
	p.threads = append(p.threads, t)
	k.threads[t.TID] = t
	k.crowd.add(p.Job, 1)
	k.filterBytes += t.Filters.Weight()
	delete(k.went, traveller{t.TID, true})
	if p.director != nil {
		p.director.admit(t)
	}
	if p.Account.doomed {
		p.Terminate(abi.StatusKilled(abi.SIGKILL))
	}
	return t
}

func (t *Thread) remove() {
	p := t.Process
	t.Mem.Unpin()
	t.count()
	p.table.node.CatchUp()
	t.gone = true
	t.Left.WakeAll()
	p.Account.ThreadLeft.WakeAll()
	p.threads = remove(p.threads, t)
	delete(p.table.threads, t.TID)
	p.table.crowd.add(p.Job, -1)
	p.table.filterBytes -= t.Filters.Weight()
	p.pokeTakers()
}

// Gone reports that the thread has ended, or left this kernel.
func (t *Thread) Gone() bool { return t.gone }

// poke makes the thread look at its signals and its process's group state, and cuts a wait short for that.
func (t *Thread) poke() {
	if t.Attention = true; t.Role != nil {
		t.Role.noteSignal(t)
	}
	w, waits := t.Task.Request().(Waiter)
	if waits {
		if _, inCall := w.Awaited(); !inCall {
			t.Task.Wake() // a task is interrupted only once in a trap, which does not do for the waits on the way back from a call
		} else if t.isFated() {
			t.Task.Kill()
		}
	}
	t.Task.Interrupt()
}

// isFated reports whether the thread is known to end before its next instruction.
func (t *Thread) isFated() bool {
	a, due := t.Process.attributes, (t.signals.set|t.Process.groupState.Pending)&^(t.Mask|harmless|stoppers)
	for ; due != 0 && a != nil && t.Trace == nil; due &= due - 1 {
		if a.leavesToDefault(abi.Signal(bits.TrailingZeros64(uint64(due)) + 1)) {
			return true
		}
	}
	return t.doomed()
}

// MayRunOn reports whether the thread's affinity and needs allow a kernel.
func (c *Context) MayRunOn(n *node.Node, id node.ID) bool {
	return (c.Affinity == nil || c.Affinity.Has(id)) && n.Config.Cores[id].Extensions&c.Needs == c.Needs
}

// inherit returns the context of a child of t, as it returns from clone.
func (t *Thread) inherit(tid PID) Context {
	c := Context{
		Started: t.Task.Node.Now(), Rested: t.Rested, Profiler: t.Profiler.inherit(), Stride: t.Stride.inherit(t.Ticks),
		TID: tid, Registers: t.Registers, Observer: t.Observer, Mask: t.Mask, AltStack: t.AltStack, Name: t.Name,
		Affinity: slices.Clone(t.Affinity), Needs: t.Needs, Vectors: t.Vectors.Clone(), Settings: t.Settings.forChild(),
	}
	c.Registers.X[abi.RegA0], c.Registers.Reservation = 0, 0
	return c
}

// Deadline turns a timeout into a time, the same for every step of a call.
func (t *Thread) Deadline(timeout int64) int64 {
	return t.Until(node.Monotonic, t.DeadlineFrom(t.Task.Node.ReadOn(t.Process.Timeline(), node.Monotonic), timeout))
}

// DeadlineFrom is Deadline on a clock that shows now.
func (t *Thread) DeadlineFrom(now, timeout int64) int64 {
	if t.deadline == 0 {
		t.deadline = now + min(timeout, farthest)
	}
	return t.deadline
}

// Return ends a system call.
func (t *Thread) Return(result uint64, err error) {
	errno, _ := err.(abi.Errno)
	switch {
	case errno.Restarts():
		t.interrupted, t.Attention = errno, true
		return
	case errno != 0:
		result = -uint64(errno)
	case err != nil:
		panic("a system call failed with " + err.Error())
	}
	t.Registers.X[abi.RegA0], t.deadline = result, 0
	t.restoreMask()
}

// NoteWait is for a thread that leaves the core to wait, while its records are still in the processor's caches.
// Now and then it lists them, to be prefetched when the wait ends.
func (t *Thread) NoteWait() {
	const waitsPerTrace = 32
	if t.waits++; t.waits%waitsPerTrace != 1 {
		return
	}
	if t.Task.Footprint == nil {
		t.Task.Footprint = new(footprint.Footprint)
	}
	f, p := t.Task.Footprint, t.Process
	f.Clear()
	footprint.Add(f, t)
	footprint.Add(f, &p.Space)
	footprint.Add(f, &p.attributes)
	if a := p.attributes; a != nil {
		footprint.Add(f, &a.Limits)
	}
	t.Mem.Trace(f, t.Registers.X[abi.RegSP], t.Registers.X[abi.RegTP])
	p.Files.Trace(f)
}
