package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register((*Tally)(nil), audit{}, Account{}) }

// An Account is one kernel's record of a job.
//
// Invariant: a thread never leaves for a kernel that is not in sent. So following sent from the anchor
// finds every kernel that the job has been on, and no other is ever asked.
type Account struct {
	// Effort is what the job has cost since its last turn began, or still owes: see shares.go.
	Effort uint64
	// Counters has only what a thread is plainly the cause of: not messages, nor page transfers.
	Counters machine.Counters
	Queueing
	// ToldOfDryPool says that the job has been told why a call failed here for want of memory.
	ToldOfDryPool bool
	sent          node.Set
	left, came    uint64 // threads
	// held keeps its threads from their next instruction, until they are released: see Census.
	held     bool
	released node.Queue
	// doomed kills whatever is born or arrives after the rest of the job was killed.
	doomed bool
	// culledUntil is a while after one of its processes was killed here for want of memory.
	culledUntil int64
	diary       *diary // if the job is observed
	pacer       *pacer // and if it is in lockstep
}

func (k *Table) account(job node.Name) *Account {
	a := k.accounts[job]
	if a == nil {
		a = new(Account)
		k.accounts[job] = a
	}
	return a
}

// A tour visits every kernel that a job has been on, from its anchor.
type tour struct {
	found node.Set
	wave  node.Round
}

func (r *tour) begun() bool { return len(r.found) > 0 }

// step returns ErrWait or nil. It gives each visit's answer to take, once, which returns that kernel's sent.
func (r *tour) step(t *node.Task, visit func() node.Request, take func(answer any) node.Set) error {
	next := node.Set{t.Node.ID}
	for {
		if err := r.wave.Wait(); err != nil {
			return err
		}
		for i := range r.wave.Len() {
			answer, _ := r.wave.Answer(i)
			next.AddAll(take(answer))
		}
		r.wave = node.Round{}
		for _, id := range next {
			if !r.found.Has(id) {
				r.found.Add(id)
				r.wave.Ask(t, id, visit())
			}
		}
		if r.wave.Len() == 0 {
			return nil
		}
	}
}

// A Tally adds up a job's accounts and closes them, or with Kill ends all of its processes.
type Tally struct {
	Job  node.Name
	Kill bool
	// Keep leaves the accounts open, for a Census. Another Tally must follow.
	Keep     bool
	Counters machine.Counters

	tour tour
}

// Serve returns ErrWait or nil.
func (r *Tally) Serve(t *node.Task) (any, error) {
	return nil, r.tour.step(t, func() node.Request { return audit{r.Job, r.Kill, r.Keep} }, func(answer any) node.Set {
		r.add(answer.(Account).Counters)
		return answer.(Account).sent
	})
}

func (r *Tally) add(c machine.Counters) {
	r.Counters.Instructions += c.Instructions
	r.Counters.StateChanges += c.StateChanges
	r.Counters.CrossKernelChanges += c.CrossKernelChanges
	r.Counters.Migrations += c.Migrations
	r.Counters.UnknownCalls += c.UnknownCalls
}

// audit is a Tally's visit. It answers with the Account.
type audit struct {
	Job        node.Name
	Kill, Keep bool
}

func (r audit) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	a := k.account(r.Job)
	a.diary.sendAll(t.Node) // ahead of the answer, and so of the job's last word
	a.leaveLockstep(t.Node)
	if r.Kill {
		a.doomed = true
		for _, p := range k.Processes() {
			if p.Job == r.Job {
				p.Terminate(abi.StatusKilled(abi.SIGKILL))
			}
		}
	}
	if !a.doomed && !r.Keep { // a thread of a doomed job may still be on its way here
		delete(k.accounts, r.Job)
	}
	return Account{Counters: a.Counters, sent: slices.Clone(a.sent)}, nil
}
