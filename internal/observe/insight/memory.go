package insight

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/proc"
)

// A thread that finds a flag set in memory makes no call, and its run cannot be told from that of one which never looks.
// All that is known is that it got no further ahead of whoever set the flag than lockstep allows. So in one playing
// threads that share memory keep that pace, and the job is unsound if this makes it much longer.
//
// Threads that work between barriers are taken to wait only there (barrier.go).
//
// A thread that waits keeps no pace, but what it hears it may relay through memory. So in another playing, what the others
// ran after it was woken on the host must wait until it is woken on the chip.

// A company is the threads that may have memory in common.
type company struct {
	// latest has their last steps, and played has those that were the last before the script's nth part.
	latest, played latest
	part           int
	news           []news // in order: the last few, and a choice of the earlier
}

// news is the end of a thread's wait for something outside its company.
type news struct {
	heard mark
	time  int64 // on the host
	from  int64 // the time of the first of that thread's that it stands for
}

// A company keeps mostNews. The last latestNews are always among them, and only those hold up brief work.
const mostNews, latestNews = 64, 4

// thinNews forgets one. A thread's later news stands for its earlier, but does not hold up what ran between the two.
// So it forgets where that leaves the shortest gap. If even that is long, too many threads have had some, and the oldest goes.
func (c *company) thinNews() {
	gone, heir, gap := 0, 0, (c.news[len(c.news)-1].time-c.news[0].time)/(mostNews/4)+1
	for i, old := range c.news[:len(c.news)-latestNews] {
		next := i + 1 + slices.IndexFunc(c.news[i+1:], func(n news) bool { return n.heard.tally == old.heard.tally })
		if next > i && c.news[next].time-old.from < gap {
			gone, heir, gap = i, next, c.news[next].time-old.from
		}
	}
	c.news[heir].from = c.news[gone].from
	c.news = slices.Delete(c.news, gone, gone+1)
}

// noteNews follows an event's end, which has added some steps. What was there at once on the host may have to be waited for
// on the chip. Whoever wakes a futex is of the same company.
func (t *thread) noteNews(e *event.Event, added []step) {
	waits := e.Waited || slices.ContainsFunc(added, func(s step) bool { return s.after != mark{} && s.doubt&guesses == 0 })
	if c := t.layout.company; waits && e.Kind == event.Call && nameOf(e) != "futex" {
		if c.news = append(c.news, news{t.sofar(), e.Ended, e.Ended}); len(c.news) > mostNews {
			c.thinNews()
		}
	}
}

// followNews cuts a thread's work, which ended at a time of the host's, wherever another had news. It adds all but the last
// piece, and returns that. The host is taken to have run it at an even pace.
func (t *thread) followNews(work step, ended int64) step {
	from, all := t.since, work.company.news
	if work.instructions < longCompute {
		all = all[max(len(all)-latestNews, 0):]
	}
	for _, n := range all {
		if n.heard.tally == &t.progress || n.time <= min(t.since, t.last.Began) || n.time >= ended || work.instructions == 0 {
			continue
		}
		if n.time > from && work.instructions >= longCompute {
			piece := work
			piece.instructions = uint64(float64(work.instructions) * float64(n.time-from) / float64(ended-from))
			t.steps = append(t.steps, piece)
			work.instructions, from = work.instructions-piece.instructions, n.time
		}
		t.steps = append(t.steps, step{after: n.heard, doubt: doubtRelay})
	}
	return work
}

// several reports whether it has had more than one thread.
func (c *company) several() bool { return c.latest[1] != mark{} }

// noteCompany follows a thread's instructions.
func (s *script) noteCompany(t *thread) {
	c := t.layout.company
	if c.latest.note(t.sofar()); c.several() {
		s.doubts |= doubtMemory
	}
}

// sharesMemory reports whether a call maps memory that another process may store to, or watch. Which process is not
// known, so all such are one company. The C library maps its tables under /usr in that way, to read them.
func (l *layout) sharesMemory(e *event.Event) bool {
	if name := nameOf(e); name != "mmap" || e.Args[3]&abi.MAP_SHARED == 0 {
		return name == "shmat"
	}
	return e.Args[2]&abi.PROT_WRITE != 0 || !strings.HasPrefix(l.opened[e.Args[4]].path, "/usr/")
}

// keepBehind goes before a thread's instructions. If those began in a part that has been played, they can no longer keep
// pace with the others' there, and follow them instead.
func (s *script) keepBehind(t *thread, instructions uint64) {
	c := t.layout.company
	if c.part != s.parts {
		c.played, c.part = c.latest, s.parts
	}
	if c.several() && t.part != s.parts && instructions > 0 {
		t.steps = append(t.steps, step{after: c.played.besides(t), doubt: doubtMemory})
	}
}

// A convoy is those of a company that have instructions to run, in one playing. They run them in laps.
//
// Invariant: each is in the convoy's lap or the next, or is held before the one after. Unless it is empty, one is in its lap.
type convoy struct {
	size  int
	lap   int
	inLap [3]int // how many, by the lap's remainder
	held  []*actor
	// together is the length of all laps since there has been more than one.
	together uint64
}

// lapLength is a small part of the way so far, since a short job is to be judged as closely as a long one.
func (c *convoy) lapLength() uint64 { return min(1024+c.together/32, proc.Slice/2) }

// mayRun reports whether an actor is near enough to the rest of a company to go on. If not, it is resumed when it is.
func (p *player) mayRun(a *actor, with *company) bool {
	if p.convoys == nil || !with.several() || a.inPhases {
		p.leaveConvoy(a)
		return true
	}
	if p.convoys[with] == nil {
		p.convoys[with] = new(convoy)
	}
	c := p.convoys[with]
	if a.convoy != c {
		p.leaveConvoy(a)
		if c.size++; c.size <= 2 {
			c.together = 0
		}
		a.convoy, a.lap, a.lapLeft = c, c.lap, c.lapLength()
		c.inLap[a.lap%3]++
	}
	if a.lapLeft == 0 {
		c.inLap[a.lap%3]--
		a.lap, a.lapLeft, a.credit = a.lap+1, c.lapLength(), 0 // with no credit it may take a faster core
		c.inLap[a.lap%3]++
		p.closeUp(c)
	}
	if a.lap > c.lap+1 {
		p.leaveCore(a)
		c.held = append(c.held, a)
		return false
	}
	return true
}

// leaveConvoy is for an actor that waits or ends, and so holds nobody up.
func (p *player) leaveConvoy(a *actor) {
	if c := a.convoy; c != nil {
		c.inLap[a.lap%3]--
		a.convoy, c.size = nil, c.size-1
		p.closeUp(c)
	}
}

func (p *player) closeUp(c *convoy) {
	for c.size > 0 && c.inLap[c.lap%3] == 0 {
		c.lap, c.together = c.lap+1, c.together+c.lapLength()
		for _, a := range c.held {
			p.resumeAt(a, p.now)
		}
		c.held = nil
	}
}

// inConvoy bounds what an actor is about to run by its lap, and says how many cycles each instruction takes. Within one quantum
// of lockstep, threads run on the host in any order. So the first that they spend together may be one after the other.
func (p *player) inConvoy(a *actor, count uint64) (_ uint64, cycles float64) {
	c := a.convoy
	if c == nil || c.size == 1 {
		return count, 1
	}
	count = min(count, a.lapLeft)
	a.lapLeft -= count
	if c.together < proc.Quantum(uint64(p.now/p.cores[p.fastest[0]].cycle)) {
		return count, 2
	}
	return count, 1
}
