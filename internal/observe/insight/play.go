package insight

import (
	"cmp"
	"container/heap"
	"slices"

	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/proc"
)

// placement says who chooses the core of a thread that is not pinned.
type placement bool

const (
	asRun   placement = false
	byModel placement = true
)

// A player runs a part of a script on the chip's cores, in the order of modelled time.
//
// Invariant: no core is idle while a thread that may use it is ready.
type player struct {
	ending
	playing int
	placement
	usage    *usage   // if it is to be told
	bill     *bill    // likewise
	transfer float64  // of a page, in nanoseconds
	traffic  *traffic // decides that instead, if there is a fabric
	bounces  bool     // hot pages do
	demands  []demand // by contested page
	omitted  doubts   // steps with one of these take no time
	now      float64
	agenda   agenda
	turns    uint64 // orders what happens at one time

	counters []counter // by tally
	passed   []bool    // by mark
	waiting  []*actor  // the last to wait for each
	cores    []core
	fastest  []int                // the cores, in that order
	ready    []*actor             // for more cores than one
	convoys  map[*company]*convoy // if it has doubtMemory
}

// A counter is how often a tally has been counted in this part, and when last.
type counter struct {
	count int
	at    float64
	path  *chain
}

type core struct {
	cycle float64 // in nanoseconds
	pace  int     // an index of the chip's, or -1
	runs  *actor
	// interrupted is how long messages have taken from that, beyond when it is due.
	interrupted float64
	ready       []*actor // for this core only
}

// An actor is a stretch of a thread's steps as it is being played.
type actor struct {
	*thread
	after      mark     // which it waits for first
	next, stop int      // steps
	delayed    bool     // the next has had its delay
	done       uint64   // of its cycles
	computed   uint64   // in all
	credit     uint64   // what is left of its slice
	core       int      // that it is on, or -1
	lastCore   int      // that it was on, or noCore
	company    *company // that it was in then
	walk       walk
	since      float64
	turn       uint64
	due        float64
	using      *footprint // while it is on a core
	before     *actor     // among those that wait for one mark

	convoy  *convoy // that it is in, if any
	lap     int
	lapLeft uint64 // instructions
}

func (s *stage) play(part *part, playing int) *player {
	how, before := playings[playing], s.ends[playing]
	p := &player{
		playing: playing, placement: how.placement, omitted: (how.flipped ^ guesses) &^ doubtOrder,
		counters: make([]counter, len(part.tallies)), passed: make([]bool, part.marks), waiting: make([]*actor, part.marks),
		transfer: float64(s.chip.ModelCosts().PageTransfer), demands: make([]demand, part.contested), bounces: s.chip.OS.HotPages == config.Bounce,
	}
	if how == billed {
		p.bill, p.ending.time, p.ending.path = &s.usage.bill, before.time, before.path
	}
	if how.placement == asRun {
		p.usage = s.usage
	}
	if how.flipped&doubtMemory != 0 {
		p.convoys = map[*company]*convoy{}
	}
	p.ending.cores = make([]float64, s.chip.Kernels())
	for _, c := range s.chip.Cores {
		one := core{cycle: 1e9 / float64(c.Clock), pace: slices.Index(s.timer.paces, s.chip.PaceOf(c))}
		for range c.Count {
			p.cores, p.fastest = append(p.cores, one), append(p.fastest, len(p.cores))
		}
	}
	usual := tempoOf(s.timer.all)
	instruction := func(id int) float64 { return p.cores[id].cycle * usual.at(p.cores[id].pace) }
	slices.SortStableFunc(p.fastest, func(a, b int) int { return cmp.Compare(instruction(a), instruction(b)) })
	if s.fabric != nil {
		p.connect(s.fabric.Empty())
	}
	for id, busyUntil := range before.cores {
		p.cores[id].runs = &actor{core: id}
		p.resumeAt(p.cores[id].runs, busyUntil)
	}
	for _, t := range part.threads {
		p.cast(t, how.flipped&doubtOrder != 0)
	}
	for len(p.agenda) > 0 {
		a := heap.Pop(&p.agenda).(*actor)
		p.now = a.due
		p.advance(a)
	}
	if p.ending.time = max(before.time, p.now); p.bill != nil && p.traffic != nil {
		s.usage.traffic.add(p.traffic.Network)
	}
	return p
}

// A turn of fewer than lightTurn instructions is that of a thread which hands work out, and does none.
const lightTurn = 2_000_000

// cast makes a thread's actors. There is one, unless it may take its turns in any order. A turn is what it does
// each time that it is woken. It then waits only for what woke it, and for the last turn that did real work.
func (p *player) cast(t *thread, anyOrder bool) {
	steps, played := t.inPart(), t.progress.played
	a := &actor{thread: t, after: mark{&t.progress, played}, computed: t.computed, core: -1, lastCore: noCore}
	a.walk.leg.tid = t.tid
	computed, slept := a.computed, false
	for i := range steps {
		if anyOrder && steps[i].doubt == doubtOrder && i > 0 {
			next := &actor{thread: t, after: a.after, next: i, computed: computed, core: -1, lastCore: noCore}
			if slept || computed-a.computed >= lightTurn || a.next == 0 {
				next.after.count = played + i
			}
			a.stop, slept = i, false
			p.resumeAt(a, 0)
			a = next
		}
		computed, slept = computed+steps[i].instructions, slept || steps[i].sleeps && steps[i].delay > 0
	}
	a.stop = len(steps)
	p.resumeAt(a, 0)
}

func (p *player) resumeAt(a *actor, when float64) {
	p.turns++
	a.due, a.turn = when, p.turns
	heap.Push(&p.agenda, a)
}

// advance takes a thread through its steps, until one of them needs time.
func (p *player) advance(a *actor) {
	if a.walk.reach(p.now); a.core >= 0 && p.cores[a.core].interrupted > 0 {
		c := &p.cores[a.core]
		if length := c.interrupted; a.thread != nil {
			c.interrupted = 0
			p.delay(a, awaitingMessages, p.now+length)
			return
		}
	}
	if a.after != (mark{}) {
		if p.awaits(a, a.after) {
			return
		}
		a.after, a.since = mark{}, p.now
	}
	for ; a.next < a.stop; a.next, a.delayed, a.done, a.since = a.next+1, false, 0, p.now {
		s := &a.steps[a.next]
		switch {
		case s.doubt&p.omitted != 0, s.onlyAsRun && p.placement == byModel:
		case p.awaits(a, s.after):
			return
		case (s.delay > 0 || s.exchange != nil) && !a.delayed && (s.unless == mark{} || !p.reached(s.unless)):
			p.beginDelay(a, s)
			return
		case a.done < s.instructions+s.kernelCycles:
			if p.mayRun(a, s.company) {
				p.seekCore(a, s)
			}
			return
		case p.usage == nil:
		case s.call != nil:
			s.call.Seconds += (p.now - a.since) / 1e9
		case s.leaves:
			p.usage.timeline.move(a.thread, int(s.kernel), p.now)
		}
		p.pass(a, &a.progress, a.next)
		if s.counts != nil {
			p.pass(a, s.counts, p.counters[s.counts.index].count)
		}
	}
	p.leaveCore(a)
	p.leaveConvoy(a)
	if p.bill != nil && a.stop > 0 && p.now >= p.ending.time {
		p.ending.time, p.ending.path = p.now, a.walk.sofar()
	}
}

// beginDelay takes a thread off its core for a step's delay, or its exchange.
func (p *player) beginDelay(a *actor, s *step) {
	what, end := awaitingMessages, p.now+s.delay
	if p.leaveCore(a); s.exchange != nil {
		end = p.exchange(a, s)
	}
	if a.delayed = true; s.sleeps {
		what = sleeping
		p.leaveConvoy(a)
	} else if p.bill != nil && s.call != nil && s.call.Name == PageFault {
		what, p.bill.stalled = awaitingPages, p.bill.stalled+end-p.now
	}
	p.delay(a, what, end)
}

func (p *player) delay(a *actor, what occupation, end float64) {
	a.walk.doing = what
	p.resumeAt(a, end)
}

// locate returns a mark's place in this part, or else -1 and its time in an earlier one. A mark of a later part stands for the
// last of this.
func (p *player) locate(m mark) (place int, time float64) {
	switch t := m.tally; {
	case t != nil && min(m.count, t.total) > t.played:
		return t.first + min(m.count, t.total) - t.played - 1, 0
	case t != nil && t.at != nil:
		return -1, t.at[p.playing]
	}
	return -1, 0
}

func (p *player) reached(m mark) bool {
	place, time := p.locate(m)
	return place < 0 && time <= p.now || place >= 0 && p.passed[place]
}

// awaits reports whether a mark is yet to come, and if so has the actor go on then.
func (p *player) awaits(a *actor, m mark) bool {
	if p.reached(m) {
		return false
	}
	p.leaveCore(a)
	p.leaveConvoy(a)
	if place, time := p.locate(m); place < 0 {
		a.walk.follow(m.tally.path, time)
		p.resumeAt(a, time)
	} else {
		a.before, p.waiting[place] = p.waiting[place], a
	}
	return true
}

// pass has an actor reach the nth of a tally's marks in this part.
func (p *player) pass(by *actor, t *tally, nth int) {
	var path *chain
	if p.bill != nil && (p.waiting[t.first+nth] != nil || t.played+nth+1 == t.total) {
		path = by.walk.sofar()
	}
	p.counters[t.index] = counter{p.counters[t.index].count + 1, p.now, path}
	p.passed[t.first+nth] = true
	var waiters []*actor
	for a := p.waiting[t.first+nth]; a != nil; a = a.before {
		waiters = append(waiters, a)
	}
	for _, a := range slices.Backward(waiters) {
		a.walk.follow(path, p.now)
		p.resumeAt(a, p.now)
	}
}

// seekCore starts a thread's next instructions, or queues it. At the end of a slice it gives way to
// others, and may change cores.
func (p *player) seekCore(a *actor, s *step) {
	only, bound := int(s.kernel), s.allowed.pinned() || p.placement == asRun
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
// Those of one convoy overtake each other in every lap, and so would for ever keep a fast core idle for each other.
func (p *player) coreFor(a *actor) (best int, found bool) {
	elders := 0
	for _, c := range p.cores {
		if c.runs != nil && c.runs.computed > a.computed && (a.convoy == nil || c.runs.convoy != a.convoy) {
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
		p.use(a, nil)
		a.core, p.cores[id].runs, p.cores[id].interrupted, p.ending.cores[id] = -1, nil, 0, p.now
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
	left := s.instructions - min(a.done, s.instructions)
	most := min(s.instructions+s.kernelCycles-a.done, a.credit)
	cycle, slow, holder := p.cores[a.core].cycle, slowdown{factor: 1}, noCore
	instruction := cycle * s.tempo.at(p.cores[a.core].pace)
	if a.lastCore, a.company = a.core, s.company; p.traffic != nil {
		p.traffic.seat(s.company, a.core)
	}
	if s.sharing == nil {
		p.use(a, nil)
	} else {
		p.use(a, s.sharing.footprint)
		transfer := p.transfer
		if p.traffic != nil {
			holder = p.traffic.partner(s.company, a.core, len(p.cores))
			transfer = p.traffic.RoundTrip(a.core, holder, pageMessage)
		}
		slow = p.slowdown(s.sharing, transfer/instruction)
		if a.using != nil && len(a.using.contested) > 0 {
			most = min(most, contestedChunk, leastContestedChunk+a.done/4)
		}
	}
	count, turns := p.inConvoy(a, most)
	instructions := min(count, left)
	a.done, a.computed, a.credit = a.done+count, a.computed+instructions, a.credit-count
	// Threads that take turns with a page already run one after the other.
	own, kernel := float64(instructions)*instruction*turns, float64(count-instructions)*cycle*turns
	stalled := float64(instructions) * max(slow.factor-turns, 0) * instruction
	end := p.now + own + kernel + stalled
	if holder != noCore && slow.pages > 0 {
		p.traffic.Now = p.now
		came := p.traffic.fetch(a.core, holder, float64(instructions)*slow.pages, p.now, end-p.now)
		stalled, end = stalled+came-end, came
	}
	p.resumeAt(a, end)
	if p.usage != nil {
		p.usage.countSpan(a.core, instructions, stalled, span{p.now, end, a.thread, s.program})
	}
	if p.bill != nil {
		s.program.Seconds += (own + kernel) / 1e9
		p.bill.kernel += kernel
		p.bill.addStall(stalled, a.using, slow.culprit)
		a.walk.reach(p.now)
		a.walk.run(s.program)
		a.walk.spend(computing, own)
		a.walk.spend(inKernel, kernel)
		a.walk.spend(awaitingPages, stalled)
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
