package insight

import (
	"cmp"
	"math/bits"
	"slices"

	"rookery/internal/kernel/event"
)

// A script is a job with the host's timing taken out: what each thread did, and what that had to follow.
//
// Invariant: a step waits only for what came before it on the host, so playing never ends in a deadlock.
type script struct {
	events  []event.Event
	latency float64
	threads []*thread
	faults  []fault
	tallies int // how many there are

	// What is known while the script is being written.
	byTID      map[int32]*thread
	processes  map[int32]*process
	byProgress map[tally]*thread
	files      map[event.File]openFile
	fifos      map[string]*channel // by path
	coreSets   map[event.Kernels]*coreSet
	latest     latest
	executed   uint64 // instructions, by all threads
	lulls      []lull // in the order of their ends
}

// A tally counts things that have happened, and a mark is the moment when one reaches a count.
// The zero mark is the job's start.
type (
	tally int32
	mark  struct {
		tally tally
		count int32
	}
)

// A step waits for a mark, then for a delay, and then computes.
type step struct {
	after        mark
	delay        float64
	unless       mark // if this is set and has been reached, there is no delay
	instructions uint64
	event        int32 // that it leads up to or ends, or -1
	counts       tally // another that counts it, besides its thread's progress, or 0
	sleeps       bool  // its delay is a sleep
	doubt        doubts
	allowed      *coreSet
	program      *string
}

type thread struct {
	steps    []step
	progress tally // of steps done
	ends     tally // that counts its end, or 0

	layout       *layout
	instructions uint64
	allowed      *coreSet
	exits        bool  // it ends by its own doing
	awaited      int32 // how many of its steps others are known to wait for
	last         *event.Event
	since        int64 // when that ended, or else when the thread was born

	creator *thread
	// unmet has the ends, since its last event, of threads that it made. A join that comes late makes no call.
	unmet []mark

	vigil          vigil
	clockRead      *event.Event // the last, unless it has slept since
	looks          int          // calls in a row that only looked
	executedBefore uint64       // the script's count, when its last event began
	// polled is how many sources its last poll had, and pollTime how long that took, until the next read.
	polled   uint64
	pollTime int64
}

func newScript(program string, events []event.Event, latency float64) *script {
	s := &script{
		events: events, latency: latency, tallies: 1, byTID: map[int32]*thread{}, processes: map[int32]*process{},
		byProgress: map[tally]*thread{}, files: map[event.File]openFile{}, fifos: map[string]*channel{}, coreSets: map[event.Kernels]*coreSet{},
	}
	// Each event has two halves. A call wakes others when it begins, and is woken before it ends.
	when := func(half int) int64 { return [2]int64{events[half/2].Began, events[half/2].Ended}[half%2] }
	halves := make([]int, 2*len(events))
	for i := range halves {
		halves[i] = i
	}
	slices.SortStableFunc(halves, func(a, b int) int { return cmp.Compare(when(a), when(b)) })
	for _, half := range halves {
		index, e := int32(half/2), &events[half/2]
		t := s.threadOf(e, program)
		if half%2 == 0 {
			s.compute(t, index, e)
			s.noteLayout(t, e)
			s.cause(t, e)
		} else {
			s.effect(t, index, e)
			t.last, t.since, t.allowed = e, e.Ended, s.coreSet(e.Allowed)
		}
	}
	for _, t := range s.threads {
		t.trimBackground()
	}
	return s
}

func (s *script) newTally() tally {
	s.tallies++
	return tally(s.tallies - 1)
}

func (s *script) newThread(l *layout, after mark) *thread {
	t := &thread{progress: s.newTally(), layout: l, steps: []step{{after: after, event: -1}}}
	s.threads, s.byProgress[t.progress] = append(s.threads, t), t
	return t
}

func (s *script) threadOf(e *event.Event, program string) *thread {
	t, p := s.byTID[e.TID], s.process(e.PID)
	if t == nil { // the first, or one whose birth was not told
		t = s.newThread(newLayout(program), p.lastExit)
		s.byTID[e.TID], t.since = t, e.Began
	}
	if t.last == nil {
		t.last, p.threads = e, append(p.threads, t)
		if len(p.threads) > 1 {
			t.layout = p.threads[0].layout
		}
	}
	return t
}

// compute adds the instructions that came before an event.
func (s *script) compute(t *thread, index int32, e *event.Event) {
	count := e.Instructions - min(t.instructions, e.Instructions)
	t.instructions = e.Instructions
	s.noteMissedWake(t, index)
	if e.Kind == event.Call && e.IsFutexWait() && foundNothing(e) {
		t.vigil.futex, t.vigil.wake = e, s.process(e.PID).futexes[e.Args[0]]
	}
	t.steps = append(t.steps, step{instructions: count, event: index, allowed: t.allowed, program: t.layout.program})
	t.noteLook(e)
	s.noteWork(t.since, count)
	t.executedBefore = s.executed
	if t.looks == 0 {
		s.latest.note(t.sofar())
	}
}

// await makes a thread wait for what another has done, unless that is nothing.
func (s *script) await(t *thread, index int32, m mark) {
	if m != (mark{}) {
		s.noteAwaited(m)
		t.endVigil(m)
		t.await(index, m)
	}
}

func (s *script) noteAwaited(m mark) {
	if t := s.byProgress[m.tally]; t != nil {
		t.awaited = max(t.awaited, m.count)
	}
}

func (t *thread) await(index int32, m mark) { t.steps = append(t.steps, step{after: m, event: index}) }

func (t *thread) doubtLast(d doubts) { t.steps[len(t.steps)-1].doubt = d }

// cross adds the time that an event's messages took.
func (t *thread) cross(index int32, e *event.Event, latency float64) {
	s := step{event: index}
	if e.Crossed {
		s.delay = 2 * latency
	} else if e.Kind == event.Leave {
		s.delay = latency
	} else {
		return
	}
	if !t.allowed.pinned() {
		s.doubt = doubtPlacement
	}
	t.steps = append(t.steps, s)
}

// awaitTimer adds a wait whose length is known only by the host's clock.
func (t *thread) awaitTimer(index int32, length int64) {
	t.steps = append(t.steps, step{delay: float64(length), event: index, sleeps: true, doubt: doubtTimer})
}

// sofar is the moment when the thread has done all that it has by now.
func (t *thread) sofar() mark { return mark{t.progress, int32(len(t.steps))} }

// A coreSet is where a thread may run. Nil is everywhere.
type coreSet struct {
	event.Kernels
	count int
}

func (c *coreSet) has(core int) bool { return c == nil || c.Has(core) }
func (c *coreSet) pinned() bool      { return c != nil && c.count == 1 }

func (s *script) coreSet(k event.Kernels) *coreSet {
	if k != "" && s.coreSets[k] == nil {
		s.coreSets[k] = &coreSet{Kernels: k}
		for _, b := range []byte(k) {
			s.coreSets[k].count += bits.OnesCount8(b)
		}
	}
	return s.coreSets[k]
}
