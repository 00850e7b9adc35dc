package sched

import (
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/tuning"
)

// The stages of a pipeline mostly begin on their shell's kernel, since each waits for input as it starts. There they take turns of
// one pipe's worth, so none uses up a slice and the balancer never sees them. Nor should it part them blindly: a byte that crosses between
// kernels is logged three times. So a stage is reviewed whenever it has computed for a slice in all. It leaves a kernel that has had no rest if
// its bytes pass more slowly there than they would cross. One that does less with a byte than sending it would cost goes to its writer,
// if that ends a crossing and begins none. journal/pipelines.md has the measurements.

const (
	// leastStreamed is the least that a call must move for its thread to count as a stage.
	leastStreamed = 1 << 10
	// ticksPerCrossing is about what each end of a stream pays for a byte that crosses. A stage is slight if it computes for less than slightTicks.
	ticksPerCrossing, slightTicks = 16, 4
	// stagePause is how long a stage may wait for its next batch, and still keep others from its kernel.
	stagePause = 20 * node.Millisecond
)

// stages is what a kernel remembers for this.
type stages struct {
	rested uint64 // the last tick at which no thread wanted the core
	until  int64  // it counts as having a stage
}

// NoteTransfer follows a read, or else a write, of so many bytes.
func NoteTransfer(t *proc.Thread, c caps.Cap, isRead bool, bytes int) {
	if bytes < leastStreamed || !c.Roams || c.Rights.Has(caps.MayMap) {
		return
	}
	n, g := t.Task.Node, &t.Plans.Stage
	if g.Calls++; g.Since == 0 {
		g.Since, g.Ticks = n.Ticks, t.Ticks
	}
	if caps.IsLocalStream(n, c) {
		g.Local += uint64(bytes)
	}
	if isRead {
		g.Read, g.Source = g.Read+uint64(bytes), c.Where(n)
	} else {
		g.Written += uint64(bytes)
	}
	if t.Ticks-g.Ticks >= proc.Slice && n.Switches.On(tuning.Stages) {
		Of(n).reviewStage(t)
	}
	if g.IsKnown {
		Of(n).stages.until = n.Now() + stagePause
	}
}

func (s *Scheduler) reviewStage(t *proc.Thread) {
	n, g, distance := s.node, t.Plans.Stage, uint64(s.distance())
	own, all, now := t.Ticks-g.Ticks, n.Ticks-g.Since, n.Now()
	isSlight := own < max(g.Read, g.Written)*slightTicks*distance
	if t.Plans.Stage = (proc.Stage{Calls: g.Calls}); s.isPaced() {
		return
	}
	t.Plans.Stage.IsKnown, t.Plans.Stage.Stays = true, isSlight || all < g.Local*ticksPerCrossing*distance
	switch {
	case !s.stageMayMove(t):
	case isSlight && 4*g.Local < g.Read && g.Source != n.ID && t.MayRunOn(n, g.Source):
		n.Switches.Count(tuning.Stages)
		t.Truce = now + (now-t.Process.Started())/2 // its writer may leave it again
		s.proposeAmong(t, 0, node.Set{g.Source})
	case !t.Plans.Stage.Stays && s.stages.rested < g.Since && 2*all > 3*own:
		n.Switches.Count(tuning.Stages)
		s.propose(t, onlyIfIdle)
	}
}

func (s *Scheduler) stageMayMove(t *proc.Thread) bool {
	p, ran, now := t.Process, (t.Ticks-t.Plans.Arrived)/uint64(s.distance()), s.node.Now()
	if !free(t) || !p.Solitary() || now < max(truceEnd(p), t.Truce, s.balancer.next) || s.balancer.seeking >= mostSeeking {
		return false
	}
	size, fileCalls := p.Space.Resident(), t.Plans.FileCalls-min(t.Plans.Stage.Calls, t.Plans.FileCalls)
	return p.Movable() && size <= mostMovedToBalance && ran >= max(proc.BriefTicks, size*ticksPerByte, fileCalls*ticksPerFileCall)
}

// hasStage reports whether one will probably want the core again soon.
func (s *Scheduler) hasStage() bool { return s.node.Now() < s.stages.until }

// restingStages is 1 for such a kernel, while a search can still be choosy.
func (s *Scheduler) restingStages(r *seek) int {
	if s.hasStage() && len(r.Seen) < mostHops {
		return 1
	}
	return 0
}
