package insight

import (
	"cmp"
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
	byTID     map[int32]*thread
	processes map[int32]*process
	written   map[event.File]mark // the last write, by the end that reads it
	peers     map[event.File]event.File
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
	instructions uint64
	event        int32 // that it leads up to or ends, or -1
	pinned       bool
	sleeps       bool // its delay is a sleep
	program      *string
}

type thread struct {
	steps    []step
	progress tally // of steps done
	ends     tally // that counts its end, or 0

	layout       *layout
	instructions uint64
	pinned       bool
	exits        bool  // it ends by its own call
	needed       int32 // how many of its steps others are known to wait for
	last         *event.Event
}

func newScript(program string, events []event.Event, latency float64) *script {
	s := &script{
		events: events, latency: latency, tallies: 1, byTID: map[int32]*thread{}, processes: map[int32]*process{},
		written: map[event.File]mark{}, peers: map[event.File]event.File{},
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
			t.compute(index, e)
			s.noteLayout(t, e)
			s.cause(t, e)
		} else {
			s.effect(t, index, e)
			t.last, t.pinned = e, e.Pinned
		}
	}
	for _, t := range s.threads {
		t.dropIdleSleeps()
	}
	return s
}

func (s *script) newTally() tally {
	s.tallies++
	return tally(s.tallies - 1)
}

func (s *script) newThread(l *layout, after mark) *thread {
	t := &thread{progress: s.newTally(), layout: l, steps: []step{{after: after, event: -1}}}
	s.threads = append(s.threads, t)
	return t
}

func (s *script) threadOf(e *event.Event, program string) *thread {
	t, p := s.byTID[e.TID], s.process(e.PID)
	if t == nil { // the first, or one whose birth was not told
		t = s.newThread(newLayout(program), p.lastExit)
		s.byTID[e.TID] = t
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
func (t *thread) compute(index int32, e *event.Event) {
	count := e.Instructions - min(t.instructions, e.Instructions)
	t.instructions = e.Instructions
	t.steps = append(t.steps, step{instructions: count, event: index, pinned: t.pinned, program: t.layout.program})
}

func (t *thread) await(index int32, marks ...mark) {
	for _, m := range marks {
		if m != (mark{}) {
			t.steps = append(t.steps, step{after: m, event: index})
		}
	}
}

func (t *thread) delay(index int32, nanoseconds float64, sleeps bool) {
	t.steps = append(t.steps, step{delay: nanoseconds, event: index, sleeps: sleeps})
}

// sofar is the moment when the thread has done all that it has by now.
func (t *thread) sofar() mark { return mark{t.progress, int32(len(t.steps))} }

// offer is sofar, for a step that another thread may be woken by.
func (t *thread) offer() mark {
	t.needed = int32(len(t.steps))
	return t.sofar()
}

// dropIdleSleeps is for a thread that only ticks in the background until it is killed. How often it
// did so depends on the host, and would stretch the job to the host's time.
func (t *thread) dropIdleSleeps() {
	for i := int(t.needed); i < len(t.steps) && !t.exits; i++ {
		if t.steps[i].sleeps {
			t.steps[i].delay = 0
		}
	}
}
