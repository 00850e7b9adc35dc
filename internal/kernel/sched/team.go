package sched

import (
	"rookery/internal/abi"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// Which threads of a process leave, when, and for where. spread.go judges what comes of it.
//
// They leave as TCP's slow start sends: the first few on trial, and more for each good report. So the home stays busy
// during a trial, and little is lost if that fails. Each kernel that a process takes up must fetch what its threads read, and answer
// every recall of that, so it takes up about as many as the host has cores. Those are its team, within which its threads are balanced.

func init() { codec.Register(teamIsFull{}) }

const (
	// A trial begins with firstPasses, and no sooner than probeGap after the last report that was not good.
	firstPasses = 2
	probeGap    = 30 * node.Millisecond
	// It begins only while the threads have computed for longer than their calls would take from afar, which Quietness counts in
	// ticks. Calls are remembered for longer: threads that read file after file come to a few large ones now and then.
	mostQuietness, leastQuietness = 12 * proc.Slice, -96 * proc.Slice
	// A slice that is given up counts as spinCost.
	spinCost = 3 * proc.Slice
	// Each good report lets passesPerReport more threads leave, up to mostPasses.
	passesPerReport, mostPasses = 2, 8
)

const futexCall = 98

// NoteCall counts the calls that would be round trips away from the home: those on files, sockets and futexes.
func (s *Scheduler) NoteCall(t *proc.Thread, number uint64) {
	const openat, lastFileCall, socket, recvmsg, statx = 56, 88, 198, 212, 291
	if number == openat && t.Registers.X[abi.RegA0+2]&abi.O_CREAT != 0 {
		noteMaking(t)
	}
	if number <= lastFileCall || number == futexCall || socket <= number && number <= recvmsg || number == statx {
		t.Plans.HomeCalls++
		addQuietness(t, -ticksPerFileCall*s.distance())
	}
}

// addQuietness leaves out the first thread, since it often only feeds the others.
func addQuietness(t *proc.Thread, ticks int64) {
	if p := t.Process; t.TID != p.PID {
		p.Score.Quietness = min(max(p.Score.Quietness+ticks, leastQuietness), mostQuietness)
	}
}

// A program makes a thread for each kernel of the chip. While they must share one core, each that takes it has to fill the
// host's caches again, and breaks into the work of the last. So they get several slices in a row: more if no other process is waiting, and there
// is much to fill the caches with. Long turns are unfair in the short run, and the threads of a small process would gain nothing.
const (
	sharingSlices, siblingSlices = 8, 64
	bytesPerSlice                = 512 << 10
)

// slicesInTurn is how many in a row a thread may have.
func (s *Scheduler) slicesInTurn(t *proc.Thread) int {
	p := t.Process
	sharesCore := p.Gathered() || p.Score.Entangled > 0 || p.Score.Quietness < leastQuietness/4
	if !sharesCore || t.Plans.Unmoved || p.Score.Survey != nil {
		return 1
	} else if t.Plans.Slices < sharingSlices {
		return sharingSlices
	}
	// One that sleeps by a timer is mostly a runtime's monitor, which shares the time out itself, and counts on the others to answer.
	if slices.ContainsFunc(p.Threads(), func(other *proc.Thread) bool { return other.Task.HasAlarm() }) {
		return sharingSlices
	}
	for other := range s.table.Queue.Waiting {
		if other.Process != p {
			return sharingSlices
		}
	}
	return int(min(max(p.Space.Resident()/bytesPerSlice, sharingSlices), siblingSlices))
}

// Requeue puts a thread back in the run queue at the end of its slice.
func (s *Scheduler) Requeue(t *proc.Thread, yielded bool) {
	t.Plans.Quiet = !yielded && t.Plans.HomeCalls*ticksPerFileCall*uint64(s.distance()) <= proc.Slice
	if score := &t.Process.Score; yielded { // it has probably been spinning, which is no progress
		score.Ticks -= min(score.Ticks, uint64(max(proc.Slice-t.Credit, 0)))
	}
	s.noteSlice(t, yielded)
	s.noteCrowding(t)
	s.concludeSurvey(t.Process)
	t.Plans.Slices, t.Plans.HomeCalls = t.Plans.Slices+1, 0
	if yielded || t.Plans.Slices >= s.slicesInTurn(t) {
		t.Plans.Slices = 0
		s.table.Queue.Yield(t)
		return
	}
	t.Credit = proc.Slice
	s.table.Queue.Preempt(t)
}

// noteSlice weighs a slice that has just ended. The short one with which a thread begins counts too: a trial that
// began any later would find the other threads with much to move.
func (s *Scheduler) noteSlice(t *proc.Thread, yielded bool) {
	if yielded {
		addQuietness(t, -spinCost)
	} else {
		addQuietness(t, proc.Slice)
	}
	if score := &t.Process.Score; score.Scouting && t.TID != t.Process.PID {
		score.Scouting = false
		s.nursery.waiting.WakeAll()
	}
}

// earnPasses follows a report, at the member that makes it and at the home.
func (s *Scheduler) earnPasses(score *proc.Score, report proc.Effort) {
	switch {
	case s.isGood(report):
		score.Passes = min(score.Passes+passesPerReport, mostPasses)
		s.nursery.waiting.WakeAll()
	case report.Waited > report.Fights*longestCall/2 || report.Fights >= hastyFights: // else they have mostly slept
		score.Passes, score.Probed = score.Passes/2, s.node.Now()
	}
}

// takePass reports whether a thread of a process may leave this kernel now, and if so counts it.
func (s *Scheduler) takePass(p *proc.Process) bool {
	if p.Solitary() {
		return true
	}
	has := p.Score.Passes > 0
	if has {
		p.Score.Passes--
	}
	return has
}

// probe begins a trial, unless one is in progress. It is for a process that has a thread which is worth moving.
func (s *Scheduler) probe(p *proc.Process) {
	if score, now := &p.Score, s.node.Now(); p.Home == s.node.ID && score.Quietness > 0 && score.Passes == 0 && now >= max(score.Probed, score.Failed)+probeGap {
		if now > score.Heard+aftermath {
			s.settleNow(p) // the trial's period begins here
		}
		if score.Credit > -firstTrial/2 && s.isCleared(p) {
			score.Passes, score.Probed = firstPasses, now
		}
	}
}

// youngest returns the thread to move in place of one that is worth it. That which has run least has least to take along.
func (s *Scheduler) youngest(t *proc.Thread) *proc.Thread {
	threads := t.Process.Threads()
	for _, other := range threads[max(len(threads)-mostExamined, 0):] {
		if other.Ticks < t.Ticks && !other.Task.Busy() && s.worthMoving(other) {
			t = other
		}
	}
	return t
}

// destinations returns where a thread may be sent for the sake of balance.
func (s *Scheduler) destinations(t *proc.Thread) node.Set {
	p, most := t.Process, s.node.Config.HostCores
	if team := p.Members(); p.Score.Team == nil && most > 0 && len(team)+s.balancer.seeking >= most-1 && len(team) > 0 {
		team = slices.Clone(team)
		if team.Add(p.Home); len(team) < most { // the rest are being sought
			return within(t.Affinity, team)
		}
		for _, id := range team {
			s.node.Tell(id, teamIsFull{p.PID, team})
		}
	}
	return within(t.Affinity, p.Score.Team)
}

// within returns the kernels of a team that an affinity allows, or the affinity if that leaves no choice.
func within(affinity, team node.Set) node.Set {
	allowed := slices.DeleteFunc(slices.Clone(team), func(id node.ID) bool { return affinity != nil && !affinity.Has(id) })
	if len(allowed) < 2 {
		return affinity
	}
	return allowed
}

type teamIsFull struct {
	PID  proc.PID
	Team node.Set
}

func (f teamIsFull) Deliver(n *node.Node, _ node.ID) {
	if p := proc.Of(n).Process(f.PID); p != nil {
		p.Score.Team = f.Team
	}
}
