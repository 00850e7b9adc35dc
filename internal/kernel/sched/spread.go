package sched

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// Threads that share much run slower on many kernels than on one, and little tells that beforehand. So a process's
// threads are let spread on trial (team.go), and its home keeps the score: how long they computed, on all kernels together, against
// how long that took. When the time lost exceeds the process's credit they are gathered at the home, until it
// has earned another and longer trial.
//
// Invariant: beyond its first trial and a few that are pardoned, a process loses only what it has gained by spreading, or one part in
// earnings of the time that it computes. Threads that may not run at the home take no part.

func init() { codec.Register(progress{}) }

const (
	// A member reports to the home after firstReportGap, and after twice as long for each report in a row that was good.
	// It does so at once after hastyFights.
	firstReportGap  = 2 * node.Millisecond
	mostGoodReports = 5
	hastyFights     = 12
	// The home settles the score every reviewGap, or as soon as the credit is used up.
	reviewGap = 30 * node.Millisecond
	// firstTrial is the credit that a process starts with. Each later trial is twice as long as the last, since threads
	// that have run for long have more to fetch before they can show a gain.
	firstTrial = 40 * node.Millisecond
	mostTrials = 3
	// A thread that has left must first fetch what it reads, and fights a little as it starts. So each that has not retreated
	// lets its process run up a debt of grace, up to mostGrace.
	grace, mostGrace = 40 * node.Millisecond, 600 * node.Millisecond
	// Threads that have long done well elsewhere have their heaps there, and are dear to gather. One part in settledShare of
	// their time is grace too, up to mostSettled. That outlasts a convoy at a lock, as when all come to a first use together.
	settledShare, mostSettled = 6, 8 * node.Second
	// A trial costs about twice what the score shows, since the core's caches are emptied as pages come and go.
	earnings = 32
	// A debt is pardoned at most mostPardons times, and only once the process has gone on for leastServed times as long.
	mostPardons, leastServed = 4, 4
	// mostSaved bounds the credit from gains, so that a process that has begun to fight does not go on for long. It must outlast
	// a checkpoint or a translation on a kernel that all the others wait for.
	mostSaved = 2500 * node.Millisecond
	// A period that loses more than mostLostAtOnce has had a kernel stand still, as it would have by itself.
	mostLostAtOnce = reviewGap * 5 / 4
	// For aftermath after the last report, the home's waits still count: its threads are fetching their pages back.
	aftermath = node.Second

	// About the home's time for serving a request and for sending a page, and a thread's for a round trip.
	waitCost, pageCost, tripCost = 30 * node.Microsecond, 5 * node.Microsecond, 200 * node.Microsecond
	// A call that has waited for longer than longestCall has been asleep, as it would have been on one kernel.
	longestCall = node.Millisecond
)

// Blocked notes that a thread has begun to wait in a trap.
func (s *Scheduler) Blocked(t *proc.Thread, calling bool) {
	if calling && !s.isBrief(t) {
		s.errand.begin(t, s.node.Now())
	}
	m := &s.speed // the kernel's own clock hardly moves within a window
	t.Plans.Blocked = m.began + m.duration(s.node.Ticks-m.beganAt)
	t.Plans.Cold, t.Plans.Hot = t.Mem.Waits.Cold, t.Mem.Waits.Hot
}

// Waited notes that a thread's wait has ended.
func (s *Scheduler) Waited(t *proc.Thread, inCall bool) {
	if s.errand.end(t); !t.Task.Crossed || !t.Process.Space.Spans() {
		return
	}
	s.Consulted(t)
	waited := max(s.node.Now()-t.Plans.Blocked, waitCost)
	if inCall {
		waited = min(waited, longestCall*s.distance())
	}
	effort := &t.Process.Score.Effort
	effort.Cost, effort.Waited = effort.Cost+waitCost, effort.Waited+waited
	if t.Mem.Waits.Cold <= t.Plans.Cold {
		effort.Fights, effort.Fought = effort.Fights+1, effort.Fought+waited
		if t.Mem.Waits.Hot > t.Plans.Hot {
			s.noteFight(t, waited)
		} else if inCall || t.Mem.Waits.ToWrite { // a reader only suffers what others do
			s.noteFight(t, tripCost)
		}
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
	if !p.Space.Spans() {
		return
	}
	if p.Home == n.ID {
		s.review(p)
		return
	}
	score := s.count(p)
	good := s.isGood(score.Effort)
	if score.Ran+score.Waited < firstReportGap<<score.GoodReports && (good || score.Fights < hastyFights) {
		return
	}
	if t.MayRunOn(n, p.Home) {
		n.Tell(p.Home, progress{p.PID, score.Effort})
		t.Attention = t.Attention || p.Gathered() // its first try to go home may have been refused
	}
	s.earnPasses(score, score.Effort)
	if score.Effort = (proc.Effort{}); good || !t.MayRunOn(n, p.Home) {
		score.GoodReports = min(score.GoodReports+1, mostGoodReports)
	} else {
		score.GoodReports = max(score.GoodReports-1, 0)
	}
}

// count brings the effort up to date with what the process has done on this kernel.
func (s *Scheduler) count(p *proc.Process) *proc.Score {
	score := &p.Score
	ran := s.speed.duration(score.Ticks)
	score.Ran, score.RanHere, score.Ticks = score.Ran+ran, score.RanHere+ran, 0
	score.Cost += p.Space.TakeFetched() * pageCost
	return score
}

// isGood reports whether threads would compute for longer than they wait, on a host with cores to spare. It goes by counts, since
// a few waits for a kernel that stands still say nothing of how much they share.
func (s *Scheduler) isGood(e proc.Effort) bool {
	return e.Ran > (e.Cost+e.Fights*tripCost)*s.distance()
}

// progress is a member's report.
type progress struct {
	PID proc.PID
	proc.Effort
}

func (r progress) Deliver(n *node.Node, _ node.ID) {
	s, p := Of(n), proc.Of(n).Process(r.PID)
	if p == nil || p.Home != n.ID {
		return
	}
	score := &p.Score
	if n.Now() > score.Heard+aftermath {
		s.review(p) // what came before was none of this trial's doing
	}
	if score.Add(r.Effort); s.isGood(r.Effort) && !p.Gathered() {
		score.Grace = min(score.Grace+r.Ran/settledShare, mostSettled)
	}
	if score.Heard = n.Now(); r.Ran+r.Fought >= r.Waited/4 {
		s.earnPasses(score, r.Effort)
	}
	s.review(p)
}

// review settles the score at the home, if that is due, and acts on it.
func (s *Scheduler) review(p *proc.Process) {
	score, now := s.count(p), s.node.Now()
	if now >= score.Since+reviewGap || !p.Gathered() && firstTrial+score.Grace+creditAt(score, now) < 0 {
		s.settleNow(p)
	}
	// Pinned threads never come.
	if score.Strewn != 0 && (p.Together() || now > score.Strewn+aftermath/4) {
		score.Strewn = 0
		p.Space.Regain()
	}
}

func (s *Scheduler) settleNow(p *proc.Process) {
	score := s.count(p)
	gathered := settleScore(score, s.node.Now(), p.Gathered())
	if gathered && !p.Gathered() {
		score.Strewn = s.node.Now()
		s.noteFailure(p)
	}
	p.Gather(gathered)
}

// pardon cancels a process's debt as it begins a new batch of threads, if those that ran it up have ended. The new ones may be
// of another kind, and will never again be so cheap to move.
func (s *Scheduler) pardon(p *proc.Process) {
	score := &p.Score
	inDebt := p.Gathered() || score.Credit < 0
	if p.Home != s.node.ID || !inDebt || score.Pardons == mostPardons || !p.Together() {
		return
	}
	remains := slices.ContainsFunc(p.Threads(), func(t *proc.Thread) bool { return t.TID == score.Last })
	if remains || len(computing(p, 2)) > 1 || s.node.Now() < score.Failed-score.Credit*leastServed {
		return
	}
	s.settleNow(p)
	score.Credit, score.Trials, score.Pardons = max(score.Credit, 0), 0, score.Pardons+1
	p.Gather(false)
}

// creditAt is the credit with what has been gained or lost since the score was last settled.
func creditAt(score *proc.Score, now int64) int64 {
	elapsed, credit := now-score.Since, score.Credit+score.Ran/earnings
	if now > score.Heard+aftermath {
		return credit
	}
	gain := min(score.Ran-elapsed, score.Ran-score.RanHere) // the home alone seems to gain whenever its speed is misjudged
	if score.Credit < mostSaved/2 {
		// Until they have shown a large gain, threads that fight must beat one kernel by a quarter. First touches get more
		// patience, since they come to an end. Afterwards it is enough to keep up: to gather them would cost seconds.
		gain -= score.Cost + min(elapsed/4, score.Fought)
	}
	return credit + max(gain, -score.Waited, -mostLostAtOnce) // threads that slept, and did not wait, have lost nothing
}

// settleScore turns a period's figures into credit, and reports whether the threads are to be gathered from now on.
func settleScore(score *proc.Score, now int64, gathered bool) bool {
	trial := firstTrial << min(score.Trials, mostTrials)
	score.Credit = min(creditAt(score, now), max(trial, mostSaved))
	score.Since, score.Effort, score.RanHere = now, proc.Effort{}, 0
	left := firstTrial + score.Credit
	if gathered {
		return left < trial
	}
	if left+score.Grace >= 0 {
		return false
	}
	score.Trials, score.Grace = score.Trials+1, 0
	return true
}
