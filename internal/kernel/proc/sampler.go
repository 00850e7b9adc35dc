package proc

import (
	"slices"

	"github.com/zeebo/xxh3"

	"rookery/internal/kernel/event"
	"rookery/internal/riscv"
	"rookery/internal/riscv/trace"
)

// A sampler makes a thread's event.Samples. It cuts the thread's life into periods, and has the interpreter trace a stretch of each.
// journal/modelled-cores.md has what that costs, and the errors.
//
// Invariant: a stretch begins, changes its part and ends by the thread's ticks alone.
type sampler struct {
	started       uint64 // the thread's Ticks at its exec
	from, until   uint64 // of the period
	warmth, steps uint64 // the lengths of its stretch's parts
	// due is when the stretch begins, or its present part ends. It is zero until a period is planned.
	due      uint64
	recorder *trace.Recorder // during the stretch
	polled   uint64          // the thread's count of such instructions, when the second part began
}

const (
	// A period is a part of the thread's life so far, so that a short one has enough samples and a long one pays little.
	periodsInLife, shortestPeriod, longestPeriod = 24, 1 << 13, 1 << 25
	// A job of many short threads would pay much. So a period is also a part of the job's life on this kernel, up to a bound.
	periodsInJob, longestForJob = 32, 1 << 22
)

// inherit returns the sampler of a child, or of a thread that starts a program.
func (s *sampler) inherit(ticks uint64) *sampler {
	if s == nil {
		return nil
	}
	return &sampler{started: ticks, until: ticks}
}

// plan begins the next period.
func (s *sampler) plan(ticks, ofJob uint64) {
	own := min(max((ticks-s.started)/periodsInLife, shortestPeriod), longestPeriod)
	period := max(own, min(ofJob/periodsInJob, longestForJob))
	s.from, s.until = s.until, s.until+period
	s.warmth, s.steps = min(max(min(period/4, 1<<16), own/16), 1<<19), min(max(period/32, 1<<10), 1<<12)
	s.due = max(s.from+xxh3.Hash(le.AppendUint64(nil, ticks^ofJob<<32))%(period-s.warmth-s.steps), ticks, 1)
}

// traceIfDue returns what the core is to tell of the thread's next instructions, or nil. It cuts the budget where that changes.
func (t *Thread) traceIfDue(budget *uint64) func(riscv.Traced) {
	if t.Stride == nil || t.Stride.sampler == nil {
		return nil
	}
	s, d := t.Stride.sampler, t.diary()
	if s.due == 0 {
		s.plan(t.Ticks, t.Process.Account.Counters.Instructions)
	}
	if s.recorder == nil && t.Ticks >= s.due {
		s.recorder, s.due = new(trace.Recorder), t.Ticks+s.warmth
	}
	if *budget = min(*budget, max(s.due, t.Ticks+1)-t.Ticks); s.recorder == nil {
		return nil
	}
	if d.predictor == nil {
		d.predictor = new(trace.Predictor)
	}
	recorder, predictor := s.recorder, d.predictor
	return func(at riscv.Traced) { recorder.Note(predictor, at) }
}

// advanceSample follows a run of the core.
func (t *Thread) advanceSample() {
	s := t.Stride.sampler
	switch {
	case s == nil || s.recorder == nil || t.Ticks < s.due:
	case !s.recorder.Detailed:
		s.recorder.Detailed, s.due, s.polled = true, t.Ticks+s.steps, t.Stride.polls.all
	default:
		if s.polled == t.Stride.polls.all { // or else it was waiting, which says nothing of its work
			t.diary().addSample(t.finishSample(s))
		}
		s.recorder, s.due = nil, 0
	}
}

func (t *Thread) finishSample(s *sampler) event.Sample {
	sample := event.Sample{
		TID: t.TID, From: s.from, Until: s.until, Program: t.Profiler.program, Started: s.started, Resident: t.Process.Space.Resident(),
		Warmth: s.recorder.Warmth(), Steps: s.recorder.Steps,
	}
	for _, page := range s.recorder.Pages {
		if !slices.ContainsFunc(sample.Code, func(c event.Code) bool { return c.Start <= page && page < c.End }) {
			region, place := t.placeAt(page)
			sample.Code = append(sample.Code, event.Code{Start: region.Start, End: region.End, Offset: region.Offset, Place: place})
		}
	}
	return sample
}

// addSample sends nothing: the core may have stopped where no step begins.
func (d *diary) addSample(s event.Sample) {
	d.batch.Samples = append(d.batch.Samples, s)
	d.bytes += bytesOfAnEvent + len(s.Program) + len(s.Warmth) + len(s.Steps)
	for _, c := range s.Code {
		d.bytes += len(c.Place.Program) + len(c.Place.Path)
	}
}
