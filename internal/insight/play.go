package insight

import (
	"cmp"
	"container/heap"
	"path"
	"slices"

	"rookery/internal/chip"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/proc"
)

// placement says who chooses the core of a thread that is not pinned.
type placement bool

const (
	asRun   placement = false
	byModel placement = true
)

// A player runs a script on the chip's cores, in the order of modelled time.
//
// Invariant: no core is idle while a thread that may use it is ready.
type player struct {
	Run
	script    *script
	placement placement
	omitted   doubts // steps with one of these take no time
	now       float64
	agenda    agenda
	turns     uint64 // orders what happens at one time

	counts  []int32 // by tally
	waiting map[mark][]*actor
	cores   []core
	fastest []int    // the cores, in that order
	ready   []*actor // for more cores than one
}

type core struct {
	cycle float64 // in nanoseconds
	runs  *actor
	ready []*actor // for this core only
}

// An actor is a thread as it is being played.
type actor struct {
	*thread
	next     int    // step
	delayed  bool   // that step has had its delay
	done     uint64 // of its instructions
	computed uint64 // in all
	credit   uint64 // what is left of its slice
	core     int    // that it is on, or -1
	since    float64
	turn     uint64
	due      float64
}

// play takes the steps that have one of the flipped doubts the other way than usual.
func play(d chip.Description, s *script, how placement, flipped doubts) Run {
	p := &player{script: s, placement: how, omitted: flipped ^ doubtUnseen, counts: make([]int32, s.tallies), waiting: map[mark][]*actor{}}
	p.Spans, p.Instructions, p.Waits = make([][]Span, d.Kernels()), make([]uint64, d.Kernels()), make([]float64, len(s.events))
	for id := range d.Kernels() {
		p.cores, p.fastest = append(p.cores, core{cycle: 1e9 / float64(d.Core(id).Clock)}), append(p.fastest, id)
	}
	slices.SortStableFunc(p.fastest, func(a, b int) int { return cmp.Compare(p.cores[a].cycle, p.cores[b].cycle) })
	for _, t := range s.threads {
		p.resumeAt(&actor{thread: t, core: -1}, 0)
	}
	for len(p.agenda) > 0 {
		a := heap.Pop(&p.agenda).(*actor)
		p.now = a.due
		p.advance(a)
	}
	p.Time = p.now
	return p.Run
}

func (p *player) resumeAt(a *actor, when float64) {
	p.turns++
	a.due, a.turn = when, p.turns
	heap.Push(&p.agenda, a)
}

// advance takes a thread through its steps, until one of them needs time.
func (p *player) advance(a *actor) {
	for ; a.next < len(a.steps); a.next, a.delayed, a.done, a.since = a.next+1, false, 0, p.now {
		s := &a.steps[a.next]
		switch {
		case s.doubt&p.omitted != 0:
		case !p.reached(s.after):
			p.leaveCore(a)
			p.waiting[s.after] = append(p.waiting[s.after], a)
			return
		case s.delay > 0 && !a.delayed && (s.unless == mark{} || !p.reached(s.unless)):
			p.leaveCore(a)
			a.delayed = true
			p.resumeAt(a, p.now+s.delay)
			return
		case a.done < s.instructions:
			p.seekCore(a, s)
			return
		case s.event >= 0 && s.program == nil:
			p.Waits[s.event] += p.now - a.since
		case s.event >= 0 && p.script.events[s.event].Kind == event.Leave:
			e := &p.script.events[s.event]
			p.Moves = append(p.Moves, Move{int(e.Kernel), int(e.Number), e.TID, p.now})
		}
		p.count(a.progress)
		if s.counts != 0 {
			p.count(s.counts)
		}
	}
	p.leaveCore(a)
	p.count(a.ends)
}

func (p *player) reached(m mark) bool { return p.counts[m.tally] >= m.count }

func (p *player) count(t tally) {
	p.counts[t]++
	reached := mark{t, p.counts[t]}
	for _, a := range p.waiting[reached] {
		p.resumeAt(a, p.now)
	}
	delete(p.waiting, reached)
}

// seekCore starts a thread's next instructions, or queues it. At the end of a slice it gives way to
// others, and may change cores.
func (p *player) seekCore(a *actor, s *step) {
	only, bound := int(p.script.events[s.event].Kernel), s.allowed.pinned() || p.placement == asRun
	if a.core >= 0 && a.credit > 0 && (bound && a.core == only || !bound && s.allowed.has(a.core)) {
		p.compute(a)
		return
	}
	p.leaveCore(a)
	p.turns++
	a.turn = p.turns
	if bound {
		p.cores[only].ready = append(p.cores[only].ready, a)
		p.fill(only)
		return
	}
	p.ready = append(p.ready, a)
	if id, found := p.coreFor(a); found {
		p.fill(id)
	}
}

// coreFor chooses an idle core. The fastest are for the threads that have computed most: if it were
// first come, first served, a microsecond could decide whether a long compile takes twice as long.
func (p *player) coreFor(a *actor) (best int, found bool) {
	elders := 0
	for _, c := range p.cores {
		if c.runs != nil && c.runs.computed > a.computed {
			elders++
		}
	}
	for rank, id := range p.fastest {
		if p.cores[id].runs == nil && a.mayUse(id) {
			if best, found = id, true; rank >= elders {
				break
			}
		}
	}
	return best, found
}

func (a *actor) mayUse(core int) bool { return a.steps[a.next].allowed.has(core) }

func (p *player) leaveCore(a *actor) {
	if id := a.core; id >= 0 {
		a.core, p.cores[id].runs = -1, nil
		p.fill(id)
	}
}

// fill gives a core, if it is idle, to the thread that has waited longest for it.
func (p *player) fill(id int) {
	c := &p.cores[id]
	if c.runs != nil {
		return
	}
	queue, place := &p.ready, slices.IndexFunc(p.ready, func(a *actor) bool { return a.mayUse(id) })
	if len(c.ready) > 0 && (place < 0 || c.ready[0].turn < p.ready[place].turn) {
		queue, place = &c.ready, 0
	}
	if place < 0 {
		return
	}
	a := (*queue)[place]
	copy((*queue)[1:], (*queue)[:place])
	*queue, c.runs, a.core, a.credit = (*queue)[1:], a, id, proc.Slice
	if p.placement == byModel { // a short life must not be spent on a core that was the best only at its birth
		a.credit = min(proc.Slice, proc.Slice/64+a.computed/8)
	}
	p.compute(a)
}

// compute runs a thread on its core, to the end of its step or of its slice.
func (p *player) compute(a *actor) {
	s := &a.steps[a.next]
	e, count := &p.script.events[s.event], min(s.instructions-a.done, a.credit)
	a.done, a.computed, a.credit = a.done+count, a.computed+count, a.credit-count
	p.Instructions[a.core] += count
	span := Span{p.now, p.now + float64(count)*p.cores[a.core].cycle, e.PID, e.TID, path.Base(*s.program)}
	p.resumeAt(a, span.End)
	spans := p.Spans[a.core]
	if n := len(spans) - 1; n >= 0 && spans[n].TID == span.TID && spans[n].Program == span.Program && spans[n].End == span.Start {
		spans[n].End = span.End
	} else if p.placement == asRun { // of the other playing, only the time is kept
		p.Spans[a.core] = append(spans, span)
	}
}

// agenda is a heap of the threads that will go on at a known time.
type agenda []*actor

func (h agenda) Len() int      { return len(h) }
func (h agenda) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h agenda) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].turn < h[j].turn
}
func (h *agenda) Push(a any) { *h = append(*h, a.(*actor)) }
func (h *agenda) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
