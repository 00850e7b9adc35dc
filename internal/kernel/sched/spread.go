package sched

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// Threads that share much run slower on many kernels than on one, and nothing tells that beforehand. So a process's
// threads are let spread on trial, and its home keeps the score: how long they computed, on all kernels together, against
// how long that took. When the time lost exceeds the process's credit they are gathered at the home, until it
// has earned another and longer trial.
//
// Invariant: beyond its first trial, a process loses only what it has gained by spreading, or one part in
// earnings of the time that it computes. Threads that may not run at the home take no part.

func init() { codec.Register(progress{}) }

const (
	// A member reports to the home every reportGap, and the home settles the score every reviewGap.
	reportGap = 10 * node.Millisecond
	reviewGap = 3 * reportGap
	// firstTrial is the credit that a process starts with. Each later trial is twice as long as the last, since threads
	// that have run for long have more to fetch before they can show a gain.
	firstTrial    = 50 * node.Millisecond
	mostDoublings = 6
	// A trial costs about twice what the score shows, since the core's caches are emptied as pages come and go.
	earnings = 32
	// mostSaved bounds the credit from gains, so that a process that has begun to fight does not go on for long.
	mostSaved = 500 * node.Millisecond
	// mostPasses bounds how many threads may leave at once: see mayLeave.
	mostPasses = 4
	// For aftermath after the last report, the home's waits still count: its threads are fetching their pages back.
	aftermath = node.Second

	// waitCost is about the host's CPU time for a round trip, which other work could have used.
	waitCost = 30 * node.Microsecond
	// A call that has waited for longer than longestCall has been asleep, as it would have been on one kernel.
	longestCall = node.Millisecond
)

// speedometer measures how many ticks this kernel runs in a nanosecond, by the windows in which it never stopped.
type speedometer struct {
	// The present window began at these.
	began   int64
	beganAt uint64
	// Sums that decay.
	time  int64
	ticks uint64
}

const (
	speedMemory = 500 * node.Millisecond
	// A kernel that takes longer than slowestTick is waiting for the host. More kernels would only take its cores from others.
	slowestTick = 2 // nanoseconds
)

func (m *speedometer) beginWindow(n *node.Node, now int64, running bool) {
	if running {
		m.time, m.ticks = m.time+min(now-m.began, speedMemory), m.ticks+n.Ticks-m.beganAt
	}
	if m.time > speedMemory {
		m.time, m.ticks = m.time/2, m.ticks/2
	}
	m.began, m.beganAt = now, n.Ticks
}

// duration is how long so many ticks take.
func (m *speedometer) duration(ticks uint64) int64 {
	if m.ticks == 0 {
		return int64(ticks)
	}
	return int64(float64(ticks) * min(float64(m.time)/float64(m.ticks), slowestTick))
}

// Blocked notes that a thread has begun to wait in a trap.
func (s *Scheduler) Blocked(t *proc.Thread) {
	m := &s.speed // the kernel's own clock hardly moves within a window
	t.Plans.Blocked = m.began + m.duration(s.node.Ticks-m.beganAt)
	t.Plans.Cold = t.Mem.Waits.Cold
}

// Waited notes that a thread's wait has ended, and was for another kernel.
func (s *Scheduler) Waited(t *proc.Thread, inCall bool) {
	if !t.Process.Space.Spans() {
		return
	}
	waited := max(s.node.Now()-t.Plans.Blocked, waitCost)
	if inCall {
		waited = min(waited, longestCall*s.distance())
	}
	score := &t.Process.Score
	score.Waits, score.Waited = score.Waits+1, score.Waited+waited
	if t.Mem.Waits.Cold <= t.Plans.Cold {
		score.Fought += waited
	}
	s.Score(t)
}

// distance is how many times longer a message takes than it does on one host.
func (s *Scheduler) distance() int64 {
	if s.node.Config.ManyHosts {
		return farther
	}
	return 1
}

// Score reports or settles the score of a thread's process, if that is due. It is called between slices.
func (s *Scheduler) Score(t *proc.Thread) {
	n, p := s.node, t.Process
	score := &p.Score
	switch {
	case !p.Space.Spans():
	case p.Home == n.ID:
		s.review(p)
	case n.Now() >= score.Since+reportGap:
		report := progress{p.PID, s.speed.duration(score.Ticks), score.Waited, score.Fought, score.Waits}
		if t.MayRunOn(n, p.Home) {
			n.Tell(p.Home, report)
			t.Attention = t.Attention || p.Gathered() // its first try to go home may have been refused
		}
		*score = proc.Score{Since: n.Now(), Passes: report.passes(score.Passes)}
	}
}

// gatheredSlices is how many slices in a row a gathered thread gets. The program has made a thread for each kernel, and
// each that takes the core must fill the host's caches again.
const gatheredSlices = 8

// Requeue puts a thread back in the run queue at the end of its slice.
func (s *Scheduler) Requeue(t *proc.Thread, yielded bool) {
	t.Plans.Slices++
	if yielded || !t.Process.Gathered() || t.Plans.Slices >= gatheredSlices {
		t.Plans.Slices = 0
		s.table.Queue.Yield(t)
		return
	}
	t.Credit = proc.Slice
	s.table.Queue.Preempt(t)
}

// progress is a member's report.
type progress struct {
	PID                        proc.PID
	Ran, Waited, Fought, Waits int64
}

// slight reports whether the threads have mostly slept, which tells nothing of how others would fare.
func (r progress) slight() bool { return r.Ran+r.Waited < reportGap/4 }

// passes returns how many threads may leave a kernel after this report, if so many might before.
func (r progress) passes(before int) int {
	if r.slight() {
		return before
	}
	if r.Ran <= r.Waited {
		return 0
	}
	return min(before+1, mostPasses)
}

// mayLeave reports whether a thread of a process that has several may leave this kernel now, and if so counts it.
//
// They leave as TCP's slow start sends: the first alone, and one more for each report of a kernel that has computed for longer
// than it waited. So the home stays busy during a trial, and little is lost if that fails.
func (s *Scheduler) mayLeave(p *proc.Process) bool {
	score, now := &p.Score, s.node.Now()
	switch {
	case p.Solitary():
	case score.Passes > 0:
		score.Passes--
	case p.Home == s.node.ID && now >= score.Probed+reviewGap: // nothing is on trial
		score.Probed = now
	default:
		return false
	}
	return true
}

func (r progress) Deliver(n *node.Node, _ node.ID) {
	if p := proc.Of(n).Process(r.PID); p != nil && p.Home == n.ID {
		score := &p.Score
		if n.Now() > score.Heard+aftermath {
			Of(n).review(p) // what came before was none of this trial's doing
		}
		score.Ran, score.Waited, score.Waits, score.Heard = score.Ran+r.Ran, score.Waited+r.Waited, score.Waits+r.Waits, n.Now()
		score.Fought, score.Passes = score.Fought+r.Fought, r.passes(score.Passes)
		if !r.slight() {
			score.Probed = n.Now()
		}
		Of(n).review(p)
	}
}

// review settles the score at the home, and acts on it.
func (s *Scheduler) review(p *proc.Process) {
	score, now := &p.Score, s.node.Now()
	if now < score.Since+reviewGap {
		return
	}
	if score.Strewn { // the threads have had time to come
		p.Space.Regain()
	}
	score.Ran += s.speed.duration(score.Ticks)
	gathered := settleScore(score, now, p.Gathered())
	score.Strewn = gathered && !p.Gathered()
	p.Gather(gathered)
}

// settleScore turns a period's figures into credit, and reports whether the threads are to be gathered from now on.
func settleScore(score *proc.Score, now int64, gathered bool) bool {
	elapsed, credit := now-score.Since, score.Credit+score.Ran/earnings
	if now <= score.Heard+aftermath {
		// Threads that fight must beat one kernel by a quarter. First touches get more patience, since they come to an end.
		// And threads that slept, and did not wait, have lost nothing.
		credit += max(score.Ran-score.Waits*waitCost-elapsed-min(elapsed/4, score.Fought), -score.Waited)
	}
	trial := firstTrial << min(score.Trials, mostDoublings)
	score.Since, score.Ticks, score.Ran, score.Waits, score.Waited, score.Fought = now, 0, 0, 0, 0, 0
	score.Credit = min(credit, max(trial, mostSaved))
	left := firstTrial + score.Credit
	if gathered {
		return left < trial
	}
	if left < 0 {
		score.Trials++
	}
	return left < 0
}
