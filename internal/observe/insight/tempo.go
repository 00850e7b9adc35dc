package insight

import (
	"cmp"
	"runtime"
	"slices"

	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/event"
	"rookery/internal/observe/pipeline"
	"rookery/internal/parallel"
)

// Counts of instructions are exact, but what each takes is known only from samples. Each sample is timed on every type of core that
// has a model, since it is not yet known where its thread will run.

// A tempo has the cycles of an instruction at each of the chip's paces, from a thread's count of instructions on.
type tempo struct {
	from   uint64
	cycles []float64
}

// A timer turns samples into tempos, and adds up their cycles by function.
type timer struct {
	paces   []config.Pace
	profile *Profile // names the functions

	pending      []event.Sample
	pendingBytes int
	lives        recentLives
	// coming has those of each thread that it has not reached, in order.
	coming recent[int32, []*tempo]

	// These have a cost for each pace, in which a sample counts for all that it stands for.
	all       []pipeline.Cost
	programs  recent[string, []pipeline.Cost]
	functions map[site]*timedSite
	variance  []float64 // of all's cycles
	samples   int
}

type timedSite struct {
	costs   []pipeline.Cost
	sampled float64 // instructions
}

// A life is one thread's run of one program.
type life struct {
	cores []*pipeline.Core
	last  *tempo
}

type lifeKey struct {
	tid     int32
	started uint64
	program string
}

// recentLives keeps those that were sampled last, within a bound.
type recentLives struct {
	young, old map[lifeKey]*life
	youngBytes int
}

const (
	// Samples are timed together, once they have so many bytes.
	mostPendingBytes = 8 << 20
	bytesOfLives     = 32 << 20
	mostTimedSites   = 50_000
)

func newTimer(d config.Description) *timer {
	paces := d.Paces()
	return &timer{paces: paces, all: make([]pipeline.Cost, len(paces)), variance: make([]float64, len(paces)), functions: map[site]*timedSite{}}
}

func (t *timer) lifeOf(s *event.Sample) *life {
	r, key := &t.lives, lifeKey{s.TID, s.Started, s.Program}
	if l := r.young[key]; l != nil {
		return l
	}
	l := r.old[key]
	if l == nil {
		l = new(life)
		for _, pace := range t.paces {
			l.cores = append(l.cores, pipeline.New(pace))
		}
	}
	if r.young == nil || r.youngBytes > bytesOfLives {
		r.young, r.old, r.youngBytes = map[lifeKey]*life{}, r.young, 0
	}
	r.young[key] = l
	for _, c := range l.cores {
		r.youngBytes += c.Bytes()
	}
	return l
}

func (t *timer) add(samples []event.Sample) error {
	for _, s := range samples {
		if len(t.paces) > 0 {
			t.pending, t.pendingBytes = append(t.pending, s), t.pendingBytes+len(s.Warmth)+len(s.Steps)+256
		}
	}
	if t.pendingBytes < mostPendingBytes {
		return nil
	}
	return t.flush()
}

// A timing is a sample on its way to being timed.
type timing struct {
	*event.Sample
	life      *life
	functions []*functions // of each of its Code
	// owners are the functions that it ran in, and costs has what each took, by pace.
	owners []owner
	costs  [][]pipeline.Cost
}

// An owner is an index of a sample's Code, or -1, and one of that file's functions.
type owner struct{ code, function int }

// flush times the pending samples. Those of different threads are independent, and so are timed side by side.
func (t *timer) flush() error {
	slices.SortStableFunc(t.pending, func(a, b event.Sample) int { return cmp.Or(cmp.Compare(a.TID, b.TID), cmp.Compare(a.From, b.From)) })
	var threads [][]timing
	var held int
	for i := range t.pending {
		s := &t.pending[i]
		if i == 0 || s.TID != t.pending[i-1].TID {
			if held > bytesOfLives {
				if err := t.timeAll(threads); err != nil {
					return err
				}
				threads, held = nil, 0
			}
			threads = append(threads, nil)
		}
		one, own := timing{Sample: s, life: t.lifeOf(s)}, &threads[len(threads)-1]
		for _, code := range s.Code {
			one.functions = append(one.functions, t.profile.functionsOf(code.Place))
		}
		if len(*own) == 0 {
			held += len(t.paces) * one.life.cores[0].Bytes()
		}
		*own = append(*own, one)
	}
	t.pending, t.pendingBytes = nil, 0
	return t.timeAll(threads)
}

func (t *timer) timeAll(threads [][]timing) error {
	workers := min(runtime.GOMAXPROCS(0), len(threads))
	windows := make(chan *pipeline.Window, workers)
	for range workers {
		windows <- new(pipeline.Window)
	}
	err := parallel.Each(len(threads), workers, func(i int) (err error) {
		defer contain(&err)
		w := <-windows
		defer func() { windows <- w }()
		for j := range threads[i] {
			threads[i][j].time(w)
		}
		return nil
	})
	for i := 0; i < len(threads) && err == nil; i++ {
		for j := range threads[i] {
			t.count(&threads[i][j])
		}
	}
	return err
}

func (s *timing) time(w *pipeline.Window) {
	numbers := map[owner]int{}
	number, first, last := 0, uint64(1), uint64(0) // the last answer holds from first to last
	w.Load(s.Warmth, s.Steps, s.Resident, func(pc uint64) int {
		if first <= pc && pc <= last {
			return number
		}
		o := owner{slices.IndexFunc(s.Code, func(c event.Code) bool { return c.Start <= pc && pc < c.End }), noFunction}
		if first, last = pc, pc; o.code >= 0 {
			code := &s.Code[o.code]
			offset := pc - code.Start + code.Offset
			var end uint64
			o.function, end = s.functions[o.code].at(offset)
			if last = pc + min(end-offset, code.End-1-pc); o.function != noFunction {
				first -= offset - s.functions[o.code].list[o.function].Offset
			}
		}
		var known bool
		if number, known = numbers[o]; !known {
			number, s.owners = len(s.owners), append(s.owners, o)
			numbers[o] = number
		}
		return number
	})
	for _, core := range s.life.cores {
		costs := make([]pipeline.Cost, len(s.owners))
		core.Time(w, costs)
		s.costs = append(s.costs, costs)
	}
}

// count takes in a sample that has been timed.
func (t *timer) count(s *timing) {
	totals := make([]pipeline.Cost, len(t.paces))
	for pace, costs := range s.costs {
		for i := range costs {
			totals[pace].Add(&costs[i], 1)
		}
	}
	if totals[0].Instructions == 0 || s.Until <= s.From {
		return
	}
	period, program := float64(s.Until-s.From), t.programs.get(s.Program)
	if program == nil {
		program = make([]pipeline.Cost, len(t.paces))
		t.programs.put(s.Program, program)
	}
	weight, found := period/totals[0].Instructions, tempoOf(totals)
	for pace := range totals {
		t.all[pace].Add(&totals[pace], weight)
		program[pace].Add(&totals[pace], weight)
		if s.life.last != nil { // neighbours differ by about as much as two samples of one period would
			step := period * (found.cycles[pace] - s.life.last.cycles[pace])
			t.variance[pace] += step * step / 2
		}
	}
	found.from, s.life.last, t.samples = s.From, found, t.samples+1
	coming := t.coming.get(s.TID)
	place, _ := slices.BinarySearchFunc(coming, s.From, func(other *tempo, from uint64) int { return cmp.Compare(other.from, from) })
	t.coming.put(s.TID, slices.Insert(coming, place, found))
	for i, o := range s.owners {
		var at site
		if o.code >= 0 {
			at = s.functions[o.code].site(s.Code[o.code].Place, o.function)
		}
		if at.program = ""; t.functions[at] == nil && len(t.functions) < mostTimedSites {
			t.functions[at] = &timedSite{costs: make([]pipeline.Cost, len(t.paces))}
		}
		if f := t.functions[at]; f != nil {
			f.sampled += s.costs[0][i].Instructions
			for pace := range f.costs {
				f.costs[pace].Add(&s.costs[pace][i], weight)
			}
		}
	}
}

// tempoOf returns nil if there are no instructions.
func tempoOf(costs []pipeline.Cost) *tempo {
	if len(costs) == 0 || costs[0].Instructions == 0 {
		return nil
	}
	found := new(tempo)
	for i := range costs {
		found.cycles = append(found.cycles, costs[i].Total()/costs[i].Instructions)
	}
	return found
}

// tempoUntil returns the mean tempo of a thread's instructions from one count to another, or nil if nothing has been sampled.
// Until its program's first sample, a thread goes as others in that program do, or else as the whole job.
func (t *timer) tempoUntil(th *thread, from, until uint64) *tempo {
	if len(t.paces) == 0 {
		return nil
	}
	coming := t.coming.get(th.tid)
	var mean *tempo
	for done := from; ; {
		for len(coming) > 0 && coming[0].from <= done {
			th.tempo, coming = coming[0], coming[1:]
			t.coming.put(th.tid, coming)
		}
		if th.tempo == nil {
			th.tempo = cmp.Or(tempoOf(t.programs.get(th.layout.files[0].Path)), tempoOf(t.all))
		}
		next := until
		if len(coming) > 0 {
			next = min(until, coming[0].from)
		}
		if done == from && next == until {
			return th.tempo
		} else if mean == nil {
			mean = &tempo{cycles: make([]float64, len(t.paces))}
		}
		for pace, cycles := range th.tempo.cycles {
			mean.cycles[pace] += cycles * float64(next-done) / float64(until-from)
		}
		if done = next; done == until {
			return mean
		}
	}
}

// at returns the cycles of an instruction on a core with an index of the paces, or with -1 for none.
func (t *tempo) at(pace int) float64 {
	if t == nil || pace < 0 {
		return 1
	}
	return t.cycles[pace]
}
