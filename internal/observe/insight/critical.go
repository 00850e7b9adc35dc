package insight

import (
	"cmp"
	"maps"
	"slices"
)

// The critical path is the chain of work and waits that ends with the job: nothing else makes it longer. Each actor of the playing
// that is billed carries the chain that has led to where it is, and takes over that of whoever it has to wait for.
//
// Invariant: an actor's chain and leg add up to its clock.

// An occupation is what a thread on the path is doing.
type occupation uint8

const (
	awaitingCore occupation = iota
	computing
	inKernel
	awaitingPages
	awaitingMessages
	sleeping
	occupations
)

// Times divides some seconds by what a thread did in them.
type Times struct {
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	Pages     float64 `json:"pages"`
	// Messages is its waits for its own, and what others' have taken from its core.
	Messages float64 `json:"messages"`
	Core     float64 `json:"waiting_for_a_core"`
	Sleeping float64 `json:"sleeping"`
}

// timeNames are in the order of Times.list.
var timeNames = []string{"computing", "kernel", "pages", "messages", "for a core", "sleeping"}

func (t Times) list() []float64 {
	return []float64{t.Computing, t.Kernel, t.Pages, t.Messages, t.Core, t.Sleeping}
}

// CriticalPath adds up to the modelled time. So do its Programs, but for those that are left out. Legs has its longest stretches, in order.
type CriticalPath struct {
	Times
	Programs []Leg `json:"programs"`
	Legs     []Leg `json:"legs"`
}

// A Leg is a stretch of the path in one thread, or all of it in one program.
type Leg struct {
	Program string  `json:"program"`
	TID     int32   `json:"tid,omitempty"`
	Start   float64 `json:"start,omitempty"`
	Seconds float64 `json:"seconds"`
	Times
}

// A leg has nanoseconds.
type leg struct {
	program *Program
	tid     int32
	start   float64
	spent   [occupations]float64
}

func (l *leg) length() (sum float64) {
	for _, some := range l.spent {
		sum += some
	}
	return sum
}

func (l *leg) add(other *leg) {
	for what, some := range other.spent {
		l.spent[what] += some
	}
}

func (l *leg) finished() Leg {
	s := func(what occupation) float64 { return l.spent[what] / 1e9 }
	done := Leg{others, l.tid, l.start / 1e9, l.length() / 1e9, Times{s(computing), s(inKernel), s(awaitingPages), s(awaitingMessages), s(awaitingCore), s(sleeping)}}
	if l.program != nil {
		done.Program = l.program.Name
	}
	return done
}

// A chain is never changed, so that many can share one. Nil is the job's start. A long one is replaced by its digest.
type chain struct {
	before *chain
	last   leg
	length int
	digest *digest
}

type digest struct {
	programs map[*Program]leg
	longest  []leg
}

const longestChain = 256

func (c *chain) with(l leg) *chain {
	switch {
	case l.length() == 0:
		return c
	case c == nil:
		return &chain{last: l}
	case c.digest == nil && c.last.tid == l.tid && c.last.program == l.program:
		longer := *c
		longer.last.add(&l)
		return &longer
	case c.length >= longestChain:
		c = &chain{digest: c.summed()}
	}
	return &chain{before: c, last: l, length: c.length + 1}
}

func (c *chain) summed() *digest {
	d := &digest{programs: map[*Program]leg{}}
	count := func(l leg) {
		sum := d.programs[l.program]
		sum.add(&l)
		sum.program = l.program
		d.programs[l.program] = sum
	}
	for ; c != nil && c.digest == nil; c = c.before {
		count(c.last)
		d.longest = append(d.longest, c.last)
	}
	if c != nil {
		for _, l := range c.digest.programs {
			count(l)
		}
		d.longest = append(d.longest, c.digest.longest...)
	}
	slices.SortFunc(d.longest, func(a, b leg) int { return cmp.Or(cmp.Compare(b.length(), a.length()), cmp.Compare(a.start, b.start)) })
	d.longest = slices.Clone(d.longest[:min(len(d.longest), mostRows)])
	return d
}

func (c *chain) finished() *CriticalPath {
	d, path := c.summed(), new(CriticalPath)
	programs := slices.SortedFunc(maps.Values(d.programs), func(a, b leg) int {
		return cmp.Or(cmp.Compare(b.length(), a.length()), cmp.Compare(a.finished().Program, b.finished().Program))
	})
	var all leg
	for i, l := range programs {
		if all.add(&l); i < mostRows {
			path.Programs = append(path.Programs, l.finished())
		}
	}
	slices.SortFunc(d.longest, func(a, b leg) int { return cmp.Compare(a.start, b.start) })
	for _, l := range d.longest {
		path.Legs = append(path.Legs, l.finished())
	}
	path.Times = all.finished().Times
	return path
}

// A walk is an actor's way along the path.
type walk struct {
	behind *chain
	leg    leg
	clock  float64
	doing  occupation // since then
}

// reach counts the time until then as what the actor was doing. Unless it says otherwise, it next waits for a core.
func (w *walk) reach(time float64) {
	w.spend(w.doing, max(time-w.clock, 0))
	w.doing = awaitingCore
}

func (w *walk) spend(what occupation, length float64) {
	w.leg.spent[what] += length
	w.clock += length
}

// follow is for an actor that goes on at a time because another has come so far.
func (w *walk) follow(cause *chain, time float64) {
	*w = walk{behind: cause, leg: leg{program: w.leg.program, tid: w.leg.tid, start: time}, clock: time}
}

// run goes before the actor spends time on a program.
func (w *walk) run(program *Program) {
	if w.leg.program != nil && w.leg.program != program {
		w.follow(w.sofar(), w.clock)
	}
	w.leg.program = program
}

func (w *walk) sofar() *chain { return w.behind.with(w.leg) }

func (p *CriticalPath) tables() []*table {
	if p == nil {
		return nil
	}
	programs, legs := &table{title: "The critical path, by program"}, &table{title: "The critical path's longest stretches, in order"}
	row := func(t *table, cells []any, times Times, name string) {
		for i, some := range times.list() {
			if p.list()[i] == 0 {
				continue
			} else if len(t.rows) == 0 {
				cells = append(cells, timeNames[i])
			} else {
				cells = append(cells, seconds(some))
			}
		}
		t.add(append(cells, name)...)
	}
	row(programs, []any{"time"}, Times{}, "program")
	for _, l := range p.Programs {
		row(programs, []any{seconds(l.Seconds)}, l.Times, l.Program)
	}
	row(legs, []any{"from", "time", "thread"}, Times{}, "program")
	for _, l := range p.Legs {
		row(legs, []any{seconds(l.Start), seconds(l.Seconds), l.TID}, l.Times, l.Program)
	}
	return []*table{programs, legs}
}
