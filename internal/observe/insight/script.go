package insight

import (
	"cmp"
	"math/bits"
	"slices"

	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/event"
)

// A script is a job with the host's timing taken out: what each thread did, and what that had to follow.
//
// Invariant: a step waits only for what came before it on the host, so playing never ends in a deadlock.
type script struct {
	program   string
	latency   float64
	costs     config.Costs
	os        config.OS
	hasFabric bool
	timer     *timer
	cores     int
	usage     *usage
	active    []*thread // that have steps to be played

	byTID     map[int32]*thread
	processes recent[int32, *process]
	files     recent[event.File, openFile]
	fifos     recent[string, *channel] // by path
	made      recent[string, mark]
	futexes   recent[futexKey, *futex]
	coreSets  recent[event.Kernels, *coreSet]
	latest    latest
	resumed   resumption
	executed  uint64  // instructions, by all threads
	lulls     []lull  // in the order of their ends
	sharers   company // the processes that have shared mappings
	ends      int     // how many threads have ended
	parts     int     // how many have been taken

	// doubts are those of the steps that have been played, of which so many were doubted sleeps.
	doubts doubts
	sleeps int
}

// A tally counts things that have happened.
type tally struct {
	owner *thread // if they are its steps
	// played is the count at the end of the last part, and total at the end of the one that is being played.
	played, total int
	// index is its place among that part's tallies, and first that of its first mark among the part's marks.
	index, first int
	// at is when it came to played, in each of the playings.
	at []float64
	// path is what led to that, in the one that is billed.
	path *chain
}

// A mark is the moment when a tally reaches a count. The zero mark is the job's start.
type mark struct {
	tally *tally
	count int
}

// A step waits for a mark, then for a delay or an exchange, and then computes: first its instructions, and then the kernel's cycles.
type step struct {
	after        mark
	delay        float64
	unless       mark // if this is set and has been reached, there is no delay
	exchange     *exchange
	instructions uint64
	tempo        *tempo
	kernelCycles uint64
	sharing      *sharing // nil if it shares no pages
	counts       *tally   // another that counts it, besides its thread's progress
	allowed      *coreSet
	program      *Program
	company      *company
	call         *Call  // that it holds up
	kernel       uint16 // on which it computed
	leaves       bool   // that kernel afterwards
	sleeps       bool   // its delay is a sleep
	onlyAsRun    bool   // it takes no time where the model places threads
	ofTeam       bool   // its doubt does not hold if its thread works between barriers
	doubt        doubts
}

type thread struct {
	steps    []step // that have not been played
	progress tally
	computed uint64 // the instructions of those that have
	active   bool
	part     int // in which it was last heard of
	trail    trail

	pid, tid     int32
	process      *process
	layout       *layout
	instructions uint64
	footprint    *footprint // the latest
	tempo        *tempo     // likewise
	peer         int        // the kernel that its pages have last come from, or noCore
	belongings   belongings
	endsBefore   int // the script's ends, at its last event
	allowed      *coreSet
	ended        bool
	exits        bool // it ends by its own doing
	awaited      int  // how many of its steps others are known to wait for
	last         *event.Event
	since        int64 // when that ended, or else when the thread was born
	call         *Call // of the event that is ending

	creator *thread
	// unmet has the ends, since its last event, of threads that it made. A join that comes late makes no call.
	unmet []mark

	hunches        []hunch
	filled         bool // its present write may have found no room
	vigil          vigil
	holding        holding
	polling        polling
	inPhases       bool         // it has come to a barrier
	clockRead      *event.Event // the last, unless it has slept since
	looks          int          // calls in a row that only looked
	executedBefore uint64       // the script's count, when its last event began
	// polled is how many sources its last poll had, and pollTime how long that took, until the next read.
	polled   uint64
	pollTime int64
}

func newScript(program string, d config.Description, u *usage) *script {
	return &script{
		program: program, latency: float64(d.MessageLatency()), costs: d.ModelCosts(), os: d.ModelOS(), hasFabric: d.HasFabric(), timer: newTimer(d),
		cores: d.Kernels(), usage: u, byTID: map[int32]*thread{},
	}
}

// add takes the halves of events in the order of their times.
func (s *script) add(e *event.Event, ends bool) {
	t := s.threadOf(e)
	s.activate(t)
	if !ends {
		s.compute(t, e)
		s.noteLayout(t, e)
		s.cause(t, e)
		return
	}
	t.call, t.part = s.usage.countCall(e), s.parts
	before := len(t.steps)
	s.effect(t, e)
	t.noteNews(e, t.steps[before:])
	t.last, t.since, t.allowed, t.call = e, e.Ended, s.coreSet(e.Allowed), nil
	if e.Kind == event.End {
		s.end(t)
	}
}

func (s *script) activate(t *thread) {
	if !t.active {
		t.active, s.active = true, append(s.active, t)
	}
}

func (s *script) newThread(l *layout, after mark) *thread {
	t := &thread{layout: l, steps: []step{{after: after}}, part: s.parts, endsBefore: s.ends, peer: noCore}
	t.progress.owner = t
	s.activate(t)
	return t
}

// isUnborn reports whether an event has overtaken the call that made its thread, which may return much later.
func (s *script) isUnborn(e *event.Event) bool {
	return s.byTID[e.TID] == nil && s.executed > 0 && (e.TID != e.PID || s.process(e.PID).born == 0)
}

func (s *script) threadOf(e *event.Event) *thread {
	t := s.byTID[e.TID]
	if t == nil { // the first, one that has taken its process's id at an exec, or one whose birth was not told
		t = s.newThread(s.newLayout(s.program), cmp.Or(s.process(e.PID).lastExit, s.latest[0]))
		s.byTID[e.TID], t.since = t, e.Began
	}
	if t.last == nil {
		p := s.process(e.PID)
		t.pid, t.tid, t.process, t.last = e.PID, e.TID, p, e
		if p.born++; p.born == 1 {
			p.layout = t.layout
		}
		t.layout, p.threads = p.layout, append(p.threads, t)
	}
	return t
}

// end forgets all of a thread that could keep others alive.
func (s *script) end(t *thread) {
	t.ended, t.creator, t.vigil, t.holding, t.hunches = true, nil, vigil{}, holding{}, nil
	t.polling = polling{}
	delete(s.byTID, t.tid)
	s.timer.coming.remove(t.tid)
	s.ends++
	if t.tid != t.pid {
		s.processes.remove(t.tid)
	}
	p := t.process
	s.processes.put(t.pid, p) // it may have been silent for long
	if len(p.threads) > mostEnded && p.born >= p.pruned+mostEnded {
		p.pruned, p.threads = p.born, slices.DeleteFunc(p.threads, func(old *thread) bool { return old.ended && !old.active })
	}
}

// compute adds the instructions that came before an event.
func (s *script) compute(t *thread, e *event.Event) {
	count := e.Instructions - min(t.instructions, e.Instructions)
	tempo, polled := s.timer.tempoUntil(t, t.instructions, t.instructions+count), min(e.Polled, count)
	t.instructions, count = t.instructions+count, count-polled
	s.addPolling(t, e, count, polled)
	s.noteMissedWake(t)
	s.awaitResumption(t)
	s.keepBehind(t, count)
	s.awaitFetches(t, e)
	l, first := t.layout, len(t.steps)
	work := step{instructions: count, tempo: tempo, allowed: t.allowed, program: l.program, company: l.company, kernel: e.Kernel}
	work = t.followNews(work, e.Began)
	work.leaves, work.kernelCycles = e.Kind == event.Leave, kernelCycles(s.costs, e)
	t.steps = append(t.steps, work)
	s.addSharing(t, e, first, count)
	t.endsBefore = s.ends
	s.noteCompany(t)
	t.noteLook(e)
	s.noteWork(t.since, count)
	t.executedBefore = s.executed
	if t.looks == 0 {
		s.latest.note(t.sofar())
	}
}

// await makes a thread wait for what another has done, unless that is nothing.
func (s *script) await(t *thread, m mark) {
	if m != (mark{}) {
		m.noteAwaited()
		t.endVigil(m)
		t.dropHunches()
		t.wait(step{after: m})
	}
}

func (m mark) noteAwaited() {
	if t := m.tally.owner; t != nil {
		t.awaited = max(t.awaited, m.count)
	}
}

// wait adds a step that holds up the thread's present call.
func (t *thread) wait(s step) {
	s.call = t.call
	t.steps = append(t.steps, s)
}

func (t *thread) doubtLast(d doubts) { t.steps[len(t.steps)-1].doubt = d }

// awaitTimer adds a wait whose length is known only by the host's clock.
func (t *thread) awaitTimer(length int64) {
	t.dropHunches()
	t.wait(step{delay: float64(length), sleeps: true, doubt: doubtTimer})
}

// sofar is the moment when the thread has done all that it has by now. Its count is the number of the next step.
func (t *thread) sofar() mark { return mark{&t.progress, t.progress.played + len(t.steps)} }

// step returns one by its number, or nil if it has been played and can no longer be changed.
func (t *thread) step(number int) *step {
	if number < t.progress.played {
		return nil
	}
	return &t.steps[number-t.progress.played]
}

// inPart returns the steps that are being played.
func (t *thread) inPart() []step { return t.steps[:t.progress.total-t.progress.played] }

// A coreSet is where a thread may run. Nil is everywhere.
type coreSet struct {
	event.Kernels
	count int
}

func (c *coreSet) has(core int) bool { return c == nil || c.Has(core) }
func (c *coreSet) pinned() bool      { return c != nil && c.count == 1 }

func (s *script) coreSet(k event.Kernels) *coreSet {
	set := s.coreSets.get(k)
	if k != "" && set == nil {
		set = &coreSet{Kernels: k}
		for _, b := range []byte(k) {
			set.count += bits.OnesCount8(b)
		}
		s.coreSets.put(k, set)
	}
	return set
}
