package queue

import (
	"cmp"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// Nobody knows beforehand whether a job is short, or will sleep. So one that somebody waits for starts at once (start.go), and only its long computations queue.
// One goes on while its claim is on the way, and is parked at the end of a slice if it is told to wait. The job's other
// threads still run, and so do its signal handlers.

func init() { codec.Register((*computation)(nil)) }

const (
	// trialSlices is how long a job computes on a kernel before it makes a claim there. Most commands end sooner.
	trialSlices = 8
	// A computation is looked at after firstLook, and then ever more seldom. It is over once it has not wanted the core for lull.
	firstLook, rarestLook = 50 * node.Millisecond, node.Second
	lull                  = 10 * node.Millisecond

	// leastJobs is how many jobs of one priority run side by side, however many cores each wants.
	leastJobs = 4
	// fewestCores keeps a small host busy while some of its jobs wait for other kernels.
	fewestCores = 8
	// taste is how long a claim stays in a lane.
	taste = 500 * node.Millisecond
)

// EndSlice is called when a thread has used up a slice.
func EndSlice(t *proc.Thread) {
	isBrief := t.Ticks-t.Plans.Woke < proc.Slice/2 && !proc.Of(t.Task.Node).Queue.InSwarm(t)
	if isBrief || t.Observer != 0 { // a wait would show in the observer's report
		return
	}
	a := t.Process.Account
	if a.Slices++; a.Slices == trialSlices {
		t.Task.Node.Spawn(&computation{job: t.Process.Job, account: a, pause: firstLook})
	}
	t.GiveWayIfQueued()
}

// A computation is the task that has a job's claim on this kernel's core.
type computation struct {
	job      node.Name
	account  *proc.Account
	rank     node.Ask
	claimant *claimant

	pause, nextLook int64
	// endsAt is set while it does not want the core.
	endsAt int64
}

func (c *computation) Serve(t *node.Task) (any, error) {
	now, a := t.Node.Now(), c.account
	if c.claimant == nil {
		if a.Rank == (proc.Rank{}) {
			rank, err := node.Do[proc.Rank](t, &c.rank, c.job.Home, askRank{Job: c.job})
			if err != nil {
				return nil, err
			}
			a.Rank = rank
		}
		c.claimant, c.nextLook = newClaimant(t, claim{Rank: a.Rank}), now+c.pause
	}
	switch {
	case proc.Of(t.Node).WantsCore(c.job, a):
		c.endsAt = 0
	case c.endsAt == 0:
		c.endsAt = now + lull
	case now >= c.endsAt:
		c.claimant.withdraw()
		a.Slices = 0
		a.QueueForCore(false)
		return nil, nil
	}
	c.claimant.follow()
	waits := c.claimant.claim.Standing == waiting
	a.QueueForCore(waits)
	if now >= c.nextLook {
		if !waits {
			c.pause = min(2*c.pause, rarestLook)
		}
		c.nextLook = now + c.pause
	}
	if !waits || c.endsAt != 0 {
		_ = t.WakeAt(cmp.Or(c.endsAt, c.nextLook))
	}
	return nil, a.ThreadLeft.Wait(t)
}

// coresOf is how many computations the host of a dispatcher should have at once.
func coresOf(n *node.Node) int {
	cores, first := n.Config.HostCores, n.Config.PoolCores
	if pool := n.PoolOf(n.ID); pool < len(first) {
		cores = first[pool]
	} else if len(first) > 0 { // a host that has come later is taken for as large as any
		cores = slices.Max(first)
	}
	return max(cores, fewestCores)
}

// shareCores grants whole jobs, in order, until the cores are taken. A job loses them only to one of a higher priority.
func (d *dispatcher) shareCores(t *node.Task) {
	n, cores := t.Node, coresOf(t.Node)
	jobs := slices.Collect(byJob(inTouch(t, d.cores, node.BriefPatience)))
	isNew := func(claims []*entry) int {
		if slices.ContainsFunc(claims, func(e *entry) bool { return e.Standing == granted && !e.tastes }) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(jobs, func(a, b []*entry) int {
		return cmp.Or(cmp.Compare(b[0].Rank.Priority, a[0].Rank.Priority), isNew(a)-isNew(b))
	})
	var rest []*entry
	wanted, taken := 0, 0
	// Those that are starting count only while others wait, so that any number may start that do nothing much.
	isLong := slices.ContainsFunc(d.cores, func(e *entry) bool { return e.passedOver })
	for i, claims := range jobs {
		if i > 0 && claims[0].Rank.Priority != jobs[i-1][0].Rank.Priority {
			taken = wanted
		}
		if taken >= cores {
			rest = append(rest, claims...)
			continue
		}
		if isLong || len(claims) > 1 || !claims[0].Starts {
			wanted, taken = wanted+len(claims), taken+min(len(claims), cores/leastJobs)
		}
		for _, e := range claims {
			e.tastes, e.passedOver = false, false
			e.tell(n, granted)
		}
	}
	d.fillLanes(t, rest)
	for _, e := range rest {
		e.passedOver = true
		if e.tastes {
			e.tell(n, granted)
		} else {
			e.tell(n, waiting)
		}
	}
}

// A lane lets one claim run out of turn for a moment. The first goes round, so nothing starves behind jobs that never end,
// or that spin until it has run. The second prefers the latest job that has had no taste, which may well need no more.
type lane struct {
	entry *entry
	until int64
}

func (d *dispatcher) fillLanes(t *node.Task, rest []*entry) {
	now := t.Node.Now()
	for i := range d.lanes {
		l := &d.lanes[i]
		if l.entry != nil && (now >= l.until || !slices.Contains(rest, l.entry)) {
			l.entry.tastes, l.entry = false, nil
		}
		if l.entry == nil {
			mayStart := d.mayStartOutOfTurn(now, rest)
			for _, e := range rest {
				if best := l.entry; !e.tastes && (mayStart || !e.Starts) && (best == nil || e.tasted < best.tasted || i > 0 && e.tasted == 0 && e.Rank.Submitted > best.Rank.Submitted) {
					l.entry = e
				}
			}
			if l.entry == nil {
				continue
			}
			l.entry.tastes, l.entry.tasted, l.until = true, now, now+taste
			if l.entry.Starts {
				d.startedOutOfTurn = now
			}
		}
		_ = t.WakeAt(l.until)
	}
}
