// Package pipeline works out how many cycles a sample of instructions takes on a core that a config.Timing describes, and why.
//
// It takes each instruction once, in order, and finds the earliest that it can start: after it has been fetched, when its operands are
// ready, and when its unit is free. In a core that issues in order, the next starts no earlier. In another, only the window holds it up.
// journal/modelled-cores.md has what it leaves out.
package pipeline

import (
	"cmp"

	"rookery/internal/control/chip/config"
	"rookery/internal/riscv"
	"rookery/internal/riscv/trace"
	"rookery/internal/riscv/vector"
)

// A Cause is what a cycle was spent on.
type Cause uint8

// The causes, in the order of CauseNames.
const (
	Issue Cause = iota
	Operands
	Division
	Vectors
	Branches
	CodeMisses
	CacheMisses
	Memory
	Custom
	causes
)

// CauseNames are as in a report.
var CauseNames = [causes]string{"issue", "operands", "division", "vectors", "branches", "code misses", "l2 and l3", "memory", "custom"}

// A Cost is that of some instructions.
type Cost struct {
	Instructions float64
	Cycles       [causes]float64
}

// Add adds another, so many times.
func (c *Cost) Add(other *Cost, times float64) {
	c.Instructions += other.Instructions * times
	for cause, cycles := range other.Cycles {
		c.Cycles[cause] += cycles * times
	}
}

// Total is the cycles of all causes.
func (c *Cost) Total() (cycles float64) {
	for _, some := range c.Cycles {
		cycles += some
	}
	return cycles
}

// A unit does the instructions of some classes, one after the other.
type unit uint8

const (
	noUnit unit = iota
	multiplier
	divider
	memoryUnit
	floatUnit
	floatDivider
	vectorUnit
	storeUnit
	customUnit
	units
)

// A price is that of a class. For vectors, the interval is multiplied by their size.
type price struct {
	latency, interval float64
	unit              unit
	// cause is that of a wait for its result, and crowding that of one for its unit.
	cause, crowding Cause
}

// A Core times the samples of one thread, whose caches it keeps from one to the next.
type Core struct {
	timing  config.Timing
	prices  [classes]price
	customs []config.CustomPace
	// lines has what a line from each level adds to a load, and the least time between two.
	lines [levels]struct{ latency, interval float64 }
	caches
}

// New returns a core whose caches are not known.
func New(pace config.Pace) *Core {
	t := pace.Timing
	c, s, v := &Core{timing: t, customs: pace.Customs[:]}, t.Cycles, t.Vector
	c.caches = caches{newCache(t.L1I, t.L1Ways), newCache(t.L1D, t.L1Ways), newCache(t.L2, t.L2Ways), newCache(t.L3, t.L3Ways), t.Prefetch == "streams"}
	computes := func(cycles float64) price { return price{v.Latency, cycles, vectorUnit, Vectors, Vectors} }
	moves := func(cycles float64) price { return price{v.LoadLatency, cycles, memoryUnit, Vectors, Vectors} }
	c.prices = [classes]price{
		integer:     {s.Integer, 0, noUnit, Operands, Issue},
		multiply:    {s.Multiply, s.MultiplyInterval, multiplier, Operands, Issue},
		divide:      {s.Divide, s.Divide, divider, Division, Division},
		load:        {s.Load, s.LoadInterval, memoryUnit, Operands, Issue},
		store:       {1, s.StoreInterval, memoryUnit, Operands, Issue},
		atomic:      {s.Atomic, s.Atomic, memoryUnit, Operands, Issue},
		float:       {s.Float, s.FloatInterval, floatUnit, Operands, Issue},
		floatDivide: {s.FloatDivide, s.FloatDivide, floatDivider, Division, Division},
		setLength:   {v.SetLength, 0, noUnit, Vectors, Vectors},

		vectorAdd: computes(v.Add), vectorLogic: computes(v.Logic), vectorShift: computes(v.Shift),
		vectorSlide: computes(cmp.Or(v.Slide, v.Shift)), vectorCompare: computes(cmp.Or(v.Compare, v.Shift)), vectorExtend: computes(cmp.Or(v.Extend, v.Shift)),
		vectorMultiply: computes(v.Multiply), vectorMultiply64: computes(v.Multiply64), vectorDivide: computes(v.Divide),
		vectorFloat: computes(v.Float), vectorFloatDivide: computes(v.FloatDivide),
		vectorReduce: computes(v.Reduce), vectorGather: computes(v.Gather), vectorCompress: computes(v.Compress),
		vectorToScalar: {v.ToScalar, v.ToScalarInterval, vectorUnit, Vectors, Vectors},
		vectorLoad:     moves(v.Load), vectorStore: moves(v.Store), segmentLoad: moves(v.SegmentLoad), segmentStore: moves(v.SegmentStore),
		strided: moves(v.Strided), stridedStore: moves(cmp.Or(v.StridedStore, v.Strided)), indexed: moves(v.Indexed),
	}
	if v.StoreUnit {
		c.prices[vectorStore].unit, c.prices[segmentStore].unit = storeUnit, storeUnit
	}
	c.lines[inL2].latency, c.lines[inL2].interval = s.L2, s.L2Interval
	c.lines[inL3].latency, c.lines[inL3].interval = s.L3, s.L3Interval
	c.lines[inMemory].latency = float64(t.MemoryLatency) * float64(pace.Clock) / 1e9
	c.lines[inMemory].interval = config.CacheLine * float64(pace.Clock) / float64(t.MemoryBandwidth)
	return c
}

// Bytes is about how much of the host's memory it holds.
func (c *Core) Bytes() int {
	return 2048 + c.code.bytes() + c.data.bytes() + c.second.bytes() + c.third.bytes()
}

// A moment is a time in cycles, and the cause of a wait until then.
type moment struct {
	at    float64
	cause Cause
}

func (m *moment) await(other moment) {
	if other.at > m.at {
		*m = other
	}
}

// A run is the state of the core during one window.
type run struct {
	*Core
	window  *Window
	inOrder bool
	// cycle is that in which instructions are being issued, of which there have been so many.
	cycle  float64
	issued int
	// The next has been fetched at front, and may be issued at open.
	front, open moment
	fetched     int    // in the cycle of front
	fetch       uint64 // the line of the last

	scalars [scalarRegisters]moment
	vectors [32]moment
	units   [units]moment
	storing bool                      // the last vector access did
	retired [config.MaxWindow]float64 // by the instruction's number
	// begun has, for each of the last vector instructions, when it and all before it had started. There have been so many.
	begun       [config.MaxQueue]float64
	vectorCount uint

	buses  [levels]float64
	misses [config.MaxMisses]float64
	// coming has lines that were missed, and stored words that were stored to, by a hash.
	coming, stored [64]struct {
		key uint64
		moment
	}
}

// leadIn is the part of a window that is not counted, since the pipeline begins empty.
const leadIn = 8

// Time adds what the window's instructions take to the costs of their owners.
func (c *Core) Time(w *Window, costs []Cost) {
	for _, u := range w.warmth {
		c.warm(u)
	}
	r := run{Core: c, window: w, inOrder: c.timing.Window == 1}
	var progress, started float64
	slot := 1 / float64(c.timing.IssueWidth)
	for i := range w.instructions {
		in := &w.instructions[i]
		r.fetchNext(in, started)
		ready := moment{r.cycle, Issue}
		ready.await(r.open)
		if ready.await(r.front); !r.inOrder {
			if i >= c.timing.Window {
				ready.await(moment{r.retired[(i-c.timing.Window)%config.MaxWindow], Issue})
			}
			if queue := uint(c.timing.Vector.Queue); in.vector != nil && queue > 0 {
				ready.await(moment{r.begun[(r.vectorCount-queue)%config.MaxQueue], Vectors})
			}
			r.issue(ready.at)
		}
		start, done := r.execute(in, ready)
		reached := done
		if started = start.at; r.inOrder {
			r.issue(start.at)
			reached = moment{r.cycle + float64(r.issued)*slot, start.cause}
		} else if start == ready && done.cause == Operands { // nothing but the front end has held it up
			reached.cause = ready.cause
		}
		if in.vector != nil {
			r.begun[r.vectorCount%config.MaxQueue] = max(start.at, r.begun[(r.vectorCount-1)%config.MaxQueue])
			r.vectorCount++
			r.open = moment{r.cycle + c.timing.Vector.Dispatch*(in.vector.registers-1), Vectors}
			if in.vector.firstFault { // which may change vl
				r.open.await(done)
			}
		}
		lost := max(reached.at-progress-slot, 0)
		progress += slot + lost
		if r.retired[i%config.MaxWindow] = progress; i >= len(w.instructions)/leadIn {
			cost := &costs[in.owner]
			cost.Instructions++
			cost.Cycles[Issue] += slot
			cost.Cycles[reached.cause] += lost
		}
	}
}

// issue takes the next slot at a time or after it.
func (r *run) issue(at float64) {
	if r.issued == r.timing.IssueWidth {
		r.cycle, r.issued = r.cycle+1, 0
	}
	if at > r.cycle {
		r.cycle, r.issued = at, 0
	}
	r.issued++
}

// fetchAhead is for how many cycles the front end may run ahead, which hides what a jump loses there.
const fetchAhead = 8

// fetchNext moves the front end on to an instruction. The one before it started at a time.
func (r *run) fetchNext(in *instruction, started float64) {
	if r.issued == r.timing.IssueWidth {
		r.cycle, r.issued = r.cycle+1, 0
	}
	switch {
	case in.mispredicted:
		r.front, r.fetched = moment{started + 1 + r.timing.Cycles.Mispredict, Branches}, 0
	case in.jumped:
		r.front, r.fetched = moment{r.front.at + 1 + r.timing.Cycles.TakenBranch, Branches}, 0
	case r.fetched == r.timing.IssueWidth:
		r.front.at, r.fetched = r.front.at+1, 0
	}
	r.fetched++
	r.front.await(moment{r.cycle - fetchAhead, Issue})
	if line := in.pc >> trace.LineShift; line != r.fetch {
		r.fetch = line
		if from := r.use(line, true, r.window.resident); from != inL1 {
			_, there := r.bring(line, true, from, r.front.at)
			r.front.await(moment{there, CodeMisses})
		}
	}
}

// execute returns when an instruction starts, and when it is done.
func (r *run) execute(in *instruction, ready moment) (start, done moment) {
	p, busy := &r.prices[in.class], r.prices[in.class].interval
	if in.vector != nil {
		busy = r.vectorCycles(in)
	}
	if start = ready; in.class == custom {
		p = r.priceCustom(in, &start)
		busy = p.interval
	}
	for _, source := range in.sources {
		start.await(r.scalars[source])
	}
	if in.vector != nil {
		r.awaitVectors(in.vector, busy, &start)
	}
	unit := &r.units[p.unit]
	start.await(*unit)
	done = moment{start.at + p.latency, p.cause}
	held := moment{0, p.crowding} // for how long its unit waits besides
	switch {
	case in.vector != nil:
		done, held = r.finishVector(in, start.at, busy)
	case in.firstLine < in.endLine:
		done = r.finishAccess(in, &start)
	}
	if p.unit != noUnit {
		// Out of order, a later instruction may use the unit while this one waits for its operands.
		from := start.at
		if !r.inOrder {
			from = max(unit.at, ready.at)
		}
		*unit = moment{from + busy + held.at, held.cause}
	}
	if in.result != 0 {
		r.scalars[in.result] = done
	}
	return start, done
}

// priceCustom also has the instruction wait for its rd, if it reads that.
func (r *run) priceCustom(in *instruction, start *moment) *price {
	for _, c := range r.customs {
		if c.Match == in.word&riscv.CustomMask {
			if c.ReadsRd {
				start.await(r.scalars[in.result])
			}
			return &price{c.Cycles, c.Interval, customUnit, Custom, Custom}
		}
	}
	return &r.prices[integer] // it has trapped
}

// finishAccess is for a scalar load or store, which may have to start later.
func (r *run) finishAccess(in *instruction, start *moment) (done moment) {
	word := &r.stored[in.address/8%uint64(len(r.stored))]
	if in.class != store && word.key == in.address/8 {
		start.await(word.moment)
	}
	there := moment{start.at, Operands}
	for _, line := range r.window.lines[in.firstLine:in.endLine] {
		sent, came := r.access(line, start.at)
		start.await(moment{sent, came.cause})
		there.await(came)
	}
	if in.class != load {
		word.key, word.moment = in.address/8, moment{start.at + 1, Operands}
	}
	if in.class == store { // which leaves its data in a buffer
		return moment{start.at + 1, start.cause}
	}
	return moment{there.at + r.prices[in.class].latency, there.cause}
}

// access uses a line of data at a time. It returns when the core can go on, and when the line is there.
func (r *run) access(line uint64, at float64) (sent float64, there moment) {
	coming := &r.coming[line*0x9e3779b97f4a7c15>>58]
	from := r.use(line, false, r.window.resident)
	if from == inL1 && coming.key == line {
		return at, coming.moment
	} else if from == inL1 {
		return at, moment{}
	}
	if coming.key, coming.cause = line, CacheMisses; from == inMemory {
		coming.cause = Memory
	}
	sent, coming.at = r.bring(line, false, from, at)
	return sent, coming.moment
}

// bring is for a line that the first level lacks.
func (r *run) bring(line uint64, code bool, from level, at float64) (sent, there float64) {
	price, bus := r.lines[from], &r.buses[from]
	if r.foresaw(line, code) { // it was asked for in time, and only the bandwidth counts
		*bus = max(*bus, at-price.latency) + price.interval
		return max(at, *bus-price.interval), max(at, *bus)
	}
	free := &r.misses[0]
	for i := range r.timing.Misses {
		if r.misses[i] < *free {
			free = &r.misses[i]
		}
	}
	sent = max(at, *free)
	left := max(sent, *bus)
	*bus, *free = left+price.interval, left+price.latency
	return sent, *free
}

// alignment is the bytes of the 128 bits for which a vector instruction has its cost.
const alignment = 16

// vectorCycles is for how long a vector instruction holds its unit.
func (r *run) vectorCycles(in *instruction) float64 {
	v := &r.timing.Vector
	size := in.vector.size
	if v.SkipsTail {
		size *= float64(in.filled)
	}
	rate := r.prices[in.class].interval
	switch {
	case in.class < vectorLoad || in.class > segmentStore || in.address%alignment == 0:
	case in.vector.stores:
		rate += v.MisalignedStore
	default:
		rate += v.MisalignedLoad
	}
	busy := max(rate*size, 1/float64(max(v.Units, 1)))
	if in.class >= vectorLoad && in.vector.stores != r.storing {
		busy, r.storing = busy+v.Turnaround, in.vector.stores
	}
	if in.vector.firstFault {
		busy += v.FirstFault
	}
	return busy
}

// awaitVectors lets an instruction go through its registers in turn, close behind the one that writes them.
func (r *run) awaitVectors(v *vectorOperation, busy float64, start *moment) {
	await := func(g vector.Group, spread float64) {
		for i := range g.Count {
			ready := r.vectors[(g.First+i)%32]
			ready.at -= spread * float64(i) / float64(g.Count)
			start.await(ready)
		}
	}
	await(v.table, 0)
	for _, g := range v.sources {
		await(g, busy)
	}
}

// finishVector returns when the last result is there, and for how long misses hold the unit.
func (r *run) finishVector(in *instruction, start, busy float64) (done, held moment) {
	lines, there := r.window.lines[in.firstLine:in.endLine], moment{}
	held.cause = Vectors
	for i, line := range lines {
		at := start + held.at + busy*float64(i)/float64(len(lines))
		sent, came := r.access(line, at)
		if sent > at {
			held = moment{held.at + sent - at, came.cause}
		}
		there.await(came)
	}
	latency, result := r.prices[in.class].latency, in.vector.result
	for i := range result.Count {
		part := float64(i+1) / float64(result.Count)
		ready := moment{start + latency + max(busy*part-1, 0), Vectors}
		ready.await(moment{start + latency + (there.at-start)*part, there.cause})
		r.vectors[(result.First+i)%32], done = ready, ready
	}
	if in.vector.stores {
		return moment{start + held.at + 1, held.cause}, held
	}
	done.await(moment{start + latency, Vectors})
	return done, held
}
