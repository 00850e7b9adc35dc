// Package queue has jobs wait for a host's cores and memory.
//
// Each pool of kernels, which is to say each host, has a dispatcher: its last kernel that is not silent. The others send it
// their claims, and it answers with orders. A claim for a core is made by the kernel on which a job has begun a long
// computation (core.go), and by the anchor of a detached job before that starts (start.go). One for memory is made by the anchor of a job that has a limit (memory.go).
//
// Invariant: a claim belongs to its claimant, and the dispatcher has only a copy. So a claimant whose dispatcher is silent turns
// to the next, and a dispatcher does not count the claims of a kernel that is silent. No promise rests on any of it.
//
// Invariant: a job that sleeps keeps no core, and soon no more memory than it uses.
package queue

import (
	"cmp"

	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

func init() { codec.Register(claim{}, withdrawal{}, order{}, askRank{}, proc.Rank{}) }

// Queue is this package's part of a kernel.
type Queue struct {
	claimants map[node.Name]*claimant
	// dispatcher is nil while nobody has a claim here.
	dispatcher *dispatcher
}

var part = node.NewPart(func(*node.Node) *Queue { return &Queue{claimants: map[node.Name]*claimant{}} })

// Of returns a kernel's.
func Of(n *node.Node) *Queue { return part.Of(n) }

// Length counts the jobs that the kernel keeps waiting, as a dispatcher.
func (q *Queue) Length() machine.Queued {
	if q.dispatcher == nil {
		return machine.Queued{}
	}
	return q.dispatcher.length
}

// A claim replaces any of the same Name, whose home is the claimant.
type claim struct {
	node.Uncounted
	Name node.Name
	Rank proc.Rank
	// Wants is the bytes that it asks for, or 0 for a core. Has is those that the job may use meanwhile.
	Wants, Has uint64
	Standing   standing
	// Idle says that a dormant job hardly runs.
	Idle bool
	// Starts says that it is for the first instruction of a job.
	Starts bool
	// Moved says that the claimant's first choice of a dispatcher is silent, or has just changed.
	Moved bool
}

type standing uint8

const (
	// fresh is a computation that has been told nothing, and runs meanwhile.
	fresh standing = iota
	waiting
	granted
	// dormant is a job that has given back the memory that it does not use.
	dormant
)

// byRank puts the claims that are to be served first at the front.
func byRank(a, b *claim) int {
	return cmp.Or(cmp.Compare(b.Rank.Priority, a.Rank.Priority), cmp.Compare(a.Rank.Submitted, b.Rank.Submitted), cmp.Compare(a.Rank.Job, b.Rank.Job))
}

type withdrawal struct {
	node.Uncounted
	Claim node.Name
}

// An order goes from a dispatcher to a claimant.
type order struct {
	node.Uncounted
	Claim    node.Name
	Standing standing
	Has      uint64
	// Contended, if it is set, is all that it says: others wait for the memory.
	Contended bool
}

func (o order) Deliver(n *node.Node, from node.ID) {
	c := part.Of(n).claimants[o.Claim]
	if c == nil || c.dispatcher != from {
		return
	}
	if c.contended = o.Contended; !o.Contended {
		c.claim.Standing, c.claim.Has = o.Standing, o.Has
	}
	c.task.Wake()
}

// A claimant is the end of a claim that its maker has.
type claimant struct {
	claim      claim
	task       *node.Task
	dispatcher node.ID
	contended  bool
}

func newClaimant(t *node.Task, first claim) *claimant {
	c := &claimant{claim: first, task: t}
	c.dispatcher, c.claim.Moved = findDispatcher(t)
	c.lodge()
	return c
}

// lodge gives the claim a new name, so that no order for an earlier one is taken for its own.
func (c *claimant) lodge() {
	n := c.task.Node
	c.claim.Name = n.NewName()
	part.Of(n).claimants[c.claim.Name] = c
	c.send()
	c.claim.Moved = false
}

func (c *claimant) send() { c.tell(c.claim) }

// tell does not hurry the dispatcher for a computation, which goes on meanwhile. Each compiler has one.
func (c *claimant) tell(notice node.Notice) {
	if n := c.task.Node; c.claim.Wants == 0 && !c.claim.Starts {
		n.TellAtLeisure(c.dispatcher, notice)
	} else {
		n.Tell(c.dispatcher, notice)
	}
}

func (c *claimant) withdraw() {
	n := c.task.Node
	delete(part.Of(n).claimants, c.claim.Name)
	c.tell(withdrawal{Claim: c.claim.Name})
}

// follow must be called in each step. It takes the claim to another dispatcher if that is due.
func (c *claimant) follow() {
	if id, _ := findDispatcher(c.task); id != c.dispatcher {
		c.withdraw()
		c.dispatcher, c.claim.Moved = id, true
		c.lodge()
	}
}

// findDispatcher has t woken when the result may differ. It ends at this kernel, at the latest.
func findDispatcher(t *node.Task) (id node.ID, standsIn bool) {
	n := t.Node
	for id = node.ID(n.Kernels() - 1); ; id-- {
		if n.PoolOf(id) != n.PoolOf(n.ID) {
			continue
		}
		if t.Silence(id) < node.BriefPatience {
			return id, standsIn
		}
		standsIn = true
	}
}

// askRank answers, at a job's anchor, with its proc.Rank.
type askRank struct {
	node.Uncounted
	Job node.Name
}

func (r askRank) Serve(t *node.Task) (any, error) { return proc.Of(t.Node).RankOf(r.Job), nil }

// Waits lists the jobs that this kernel keeps waiting, as a dispatcher.
func Waits(n *node.Node) (waits []message.Waiter) {
	d := part.Of(n).dispatcher
	if d == nil {
		return nil
	}
	add := func(entries []*entry, resource string) {
		for i, job := range waitingJobs(entries) {
			waits = append(waits, message.Waiter{Job: job, For: resource, Place: i + 1})
		}
	}
	add(d.cores, message.ForCores)
	add(d.memory, message.ForMemory)
	return waits
}

func waitingJobs(entries []*entry) (jobs []message.JobID) {
	for claims := range byJob(entries) {
		if claims[0].isQueued() {
			jobs = append(jobs, message.JobID(claims[0].Rank.Job))
		}
	}
	return jobs
}
