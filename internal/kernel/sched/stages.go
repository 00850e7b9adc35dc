package sched

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/tuning"
)

// The stages of a pipeline mostly begin on their shell's kernel, since each waits for input as it starts. There they take turns of
// one pipe's worth, so none uses up a slice and the balancer never sees them. Nor should it part them blindly: a byte that crosses between
// kernels is logged three times. So a stage is reviewed whenever it has computed for a slice in all. It leaves a kernel that has had no rest if
// its bytes pass more slowly here than they would cross. journal/pipelines.md has the measurements.

const (
	// LeastStreamed is the least that a call must move for its thread to count as a stage.
	LeastStreamed = 1 << 10
	// ticksPerCrossing is about what each end of a stream pays for a byte that crosses.
	ticksPerCrossing = 16
	// stagePause is how long a stage may wait for its next batch, and still keep others from its kernel.
	stagePause = 20 * node.Millisecond
)

// stages is what a kernel remembers for this.
type stages struct {
	rested uint64 // the last tick at which no thread wanted the core
	until  int64  // it counts as having a stage
}

// NoteStream follows a read or write of a pipe or the like. isLocal says that its other end is on this kernel too.
func (s *Scheduler) NoteStream(t *proc.Thread, bytes int, isLocal bool) {
	n, g := s.node, &t.Plans.Stage
	if g.Calls++; g.Since == 0 {
		g.Since, g.Ticks = n.Ticks, t.Ticks
	}
	if isLocal {
		g.Local += uint64(bytes)
	}
	own, all := t.Ticks-g.Ticks, n.Ticks-g.Since
	if own < proc.Slice || s.isPaced() || !n.Switches.On(tuning.Stages) {
		return
	}
	shares := s.stages.rested < g.Since && 2*all > 3*own
	*g = proc.Stage{Calls: g.Calls, IsLight: all < g.Local*ticksPerCrossing*uint64(s.distance())}
	if s.stages.until = n.Now() + stagePause; shares && !g.IsLight && s.mayPart(t) {
		n.Switches.Count(tuning.Stages)
		s.propose(t, onlyIfIdle)
	}
}

func (s *Scheduler) mayPart(t *proc.Thread) bool {
	p, ran, now := t.Process, (t.Ticks-t.Plans.Arrived)/uint64(s.distance()), s.node.Now()
	if !free(t) || !p.Solitary() || now < max(truceEnd(p), t.Truce, s.balancer.next) || s.balancer.seeking >= mostSeeking {
		return false
	}
	size, fileCalls := p.Space.Resident(), t.Plans.FileCalls-min(t.Plans.Stage.Calls, t.Plans.FileCalls)
	return p.Movable() && size <= mostMovedToBalance && ran >= max(proc.BriefTicks, size*ticksPerByte, fileCalls*ticksPerFileCall)
}

// restingStages is 1 if a stage will probably want the core again soon, and a search can still be choosy.
func (s *Scheduler) restingStages(r *seek) int {
	if s.node.Now() < s.stages.until && len(r.Seen) < mostHops {
		return 1
	}
	return 0
}
