package proc

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// How threads are parked while their job waits for a core or for memory. Package queue decides when.

func init() { codec.Register(parkJob{}, readMeter{}) }

// A Rank orders the jobs that wait.
type Rank struct {
	Priority  int
	Submitted int64
	Job       uint64 // as users know it
}

// Queueing is part of a job's Account on one kernel.
type Queueing struct {
	// Rank is zero until it has been asked for.
	Rank Rank
	// Slices counts those of its present long computation.
	Slices uint64
	// ThreadLeft is woken when one of its threads ends or moves away.
	ThreadLeft node.Queue

	awaitsCore, awaitsMemory, awaitsStart bool
}

// RankOf is for a job's anchor. What a job has left running comes after all jobs so far.
func (k *Table) RankOf(job node.Name) Rank {
	if a := k.accounts[job]; a != nil && a.Rank != (Rank{}) {
		return a.Rank
	}
	return Rank{Submitted: k.node.Now()}
}

// SetRank is for a job that has just been spawned.
func (r *Root) SetRank(n *node.Node, rank Rank) { Of(n).account(r.Job).Rank = rank }

// QueueForCore has the job's long computations parked from now on, or lets them go.
func (a *Account) QueueForCore(waits bool) {
	if a.awaitsCore && !waits {
		a.released.WakeAll()
	}
	a.awaitsCore = waits
}

// GiveWayIfQueued is for a thread in a long computation. It is parked before its next instruction, unless that is a signal handler's.
func (t *Thread) GiveWayIfQueued() {
	if t.Process.Account.awaitsCore {
		t.givesWay, t.Attention = true, true
	}
}

// queued reports whether the thread must wait for its job's turn.
func (t *Thread) queued() bool {
	a := t.Process.Account
	t.givesWay = t.givesWay && a.awaitsCore
	return (t.givesWay || a.awaitsMemory || a.awaitsStart || t.Process.awaitsVerdict()) && t.MayRunOn(t.Task.Node, t.Task.Node.ID) // whoever has pinned it waits for its move
}

// AwaitMemory goes between the pieces of a long call that fills the thread's memory. It returns ErrWait while the job is parked for that, or
// its host can take no more. But a call that has been interrupted goes on, since only its end lets the signal in.
func (t *Thread) AwaitMemory() error {
	if t.Task.Interrupted() {
		return nil
	} else if a := t.Process.Account; a.awaitsMemory {
		t.Mem.Unpin()
		return a.released.Wait(t.Task)
	}
	return t.Process.Space.AwaitHost(t.Task)
}

// WantsCore reports whether a thread of a job runs here, or would.
func (k *Table) WantsCore(job node.Name, a *Account) bool {
	its := func(t *Thread) bool { return t != nil && t.Process.Job == job }
	return its(k.Current) || k.Queue.crowd(job) > 0 || slices.ContainsFunc(k.Queue.urgent, its) ||
		a.awaitsCore && len(a.released.Tasks()) > 0
}

// parkJob stops or continues all of a job's threads on a kernel.
type parkJob struct {
	node.Uncounted
	Job  node.Name
	Park bool
	// ForStart says that it waits for that, and not for memory.
	ForStart bool
}

func (r parkJob) Deliver(n *node.Node, _ node.ID) {
	k := Of(n)
	set := func(a *Account) {
		if r.ForStart {
			a.awaitsStart = r.Park
		} else {
			a.awaitsMemory = r.Park
		}
		a.released.WakeAll()
	}
	if a := k.accounts[r.Job]; a != nil {
		set(a)
	}
	for _, p := range k.Processes() {
		if p.Job == r.Job {
			set(p.Account) // which may have been closed
			for _, t := range p.threads {
				t.Attention = t.Attention || r.Park
			}
		}
	}
}

// AwaitStart stops a job before its first instruction, or lets it go.
func (r *Root) AwaitStart(n *node.Node, waits bool) {
	n.Tell(n.ID, parkJob{Job: r.Job, Park: waits, ForStart: true})
}

// Park stops a job with a Quota of memory before its first instruction, until Allow is called.
func (r *Root) Park(n *node.Node) { r.ledger.parkOn(n, n.ID) }

func (l *ledger) parkOn(n *node.Node, kernel node.ID) {
	if !l.parked.Has(kernel) {
		l.parked.Add(kernel)
		n.Tell(kernel, parkJob{Job: l.job, Park: true})
		l.outgrown.WakeAll()
	}
}

// Allow lets such a job run while it has at most so many bytes. If that is less than its Quota, it is parked wherever it grows beyond them.
func (r *Root) Allow(n *node.Node, bytes uint64) {
	l := r.ledger
	if l.allowed = bytes; !l.isOutgrown() {
		for _, id := range l.parked {
			n.Tell(id, parkJob{Job: l.job})
		}
		l.parked = nil
	}
}

// Outgrows reports whether the job has more than it is allowed, and has t woken when it does.
func (r *Root) Outgrows(t *node.Task) bool {
	_ = r.ledger.outgrown.Wait(t)
	return r.ledger.isOutgrown()
}

func (l *ledger) isOutgrown() bool { return l.allowed < l.quota.Memory && l.measured > l.allowed }

// Memory is what such a job holds, as its kernels last said.
func (r *Root) Memory() uint64 { return r.ledger.measured }

// A Meter counts the instructions of a running job, from its anchor.
type Meter struct {
	Job          node.Name
	Instructions uint64

	tour tour
}

// Step returns ErrWait or nil.
func (m *Meter) Step(t *node.Task) error {
	return m.tour.step(t, func() node.Request { return readMeter{Job: m.Job} }, func(answer any) node.Set {
		m.Instructions += answer.(Account).Counters.Instructions
		return answer.(Account).sent
	})
}

// readMeter answers with a part of the Account.
type readMeter struct {
	node.Uncounted
	Job node.Name
}

func (r readMeter) Serve(t *node.Task) (any, error) {
	if a := Of(t.Node).accounts[r.Job]; a != nil {
		return Account{Counters: a.Counters, sent: slices.Clone(a.sent)}, nil
	}
	return Account{}, nil
}
