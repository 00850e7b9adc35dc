package queue

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// A job that has begun its compilers holds their memory while it waits for cores. So one that nobody is attached to claims a core
// before its first instruction, and waits for that with nothing but its first process.

func init() { codec.Register((*Admission)(nil)) }

const (
	// runUp is how long the claim stands after the start, until the job has made its own or shown that it needs none.
	runUp = 250 * node.Millisecond
	// While leastJobs that have started are waiting, one more starts out of turn only every rarestStart.
	rarestStart = 5 * node.Second
)

// An Admission is the task that has that claim, at the job's anchor.
type Admission struct {
	root     *proc.Root
	claimant *claimant
	task     *node.Task
	// endsAt is set once the job has started.
	endsAt int64
	over   bool
}

// Admit parks a job that has just been spawned, until its host has a core for it.
func Admit(n *node.Node, root *proc.Root) *Admission {
	a := &Admission{root: root}
	root.AwaitStart(n, true)
	a.task = n.Spawn(a)
	return a
}

// Release is for the job's end. a may be nil.
func (a *Admission) Release() {
	if a != nil {
		a.over = true
		a.task.Wake()
	}
}

// Serve implements node.Request.
func (a *Admission) Serve(t *node.Task) (any, error) {
	n := t.Node
	if a.claimant == nil {
		a.claimant = newClaimant(t, claim{Rank: proc.Of(n).RankOf(a.root.Job), Starts: true, Standing: waiting})
	}
	if a.endsAt == 0 && (a.over || a.claimant.claim.Standing != waiting) {
		a.root.AwaitStart(n, false)
		a.endsAt = n.Now() + runUp
	}
	switch {
	case a.endsAt == 0:
		a.claimant.follow()
		return nil, node.ErrWait
	case !a.over && n.Now() < a.endsAt:
		return nil, t.WakeAt(a.endsAt)
	}
	a.claimant.withdraw()
	return nil, nil
}

// mayStartOutOfTurn is given the claims for which there are no cores. It keeps the lanes from starting every job in the end.
func (d *dispatcher) mayStartOutOfTurn(now int64, rest []*entry) bool {
	started := 0
	for claims := range byJob(rest) {
		if len(claims) > 1 || !claims[0].Starts || claims[0].tasted != 0 {
			started++
		}
	}
	return started < leastJobs || now >= d.startedOutOfTurn+rarestStart
}
