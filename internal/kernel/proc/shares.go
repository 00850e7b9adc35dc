package proc

import "slices"

// A slice is counted in ticks, and what a tick costs the host varies a hundredfold: a fork that fails is a few dozen. So jobs that
// take turns on a core do so by their Effort, which is about what they cost in ticks of plain instructions. One whose turn has cost
// several slices sits out as many rounds.
//
// And a job with a crowd of threads that have used up their slices is one long computation, however little each has run. It is
// urgent for nobody, so it waits for its turn at the host's cores, and in the queue.

const (
	// systemEffort is that of a tick of system time, which is counted as Linux would take it.
	systemEffort = 4
	// mostSatOut bounds the rounds for one turn.
	mostSatOut = 32
	// leastSwarm is how many threads make such a crowd.
	leastSwarm = 32
)

// settleTurns leaves a job first whose turn it is, and takes the slice off its Effort.
func (q *RunQueue) settleTurns() {
	for {
		j := q.jobs[0]
		effort := &j.threads[0].Process.Account.Effort
		if len(q.jobs) == 1 {
			*effort = 0
			return
		}
		*effort = min(max(*effort, Slice)-Slice, mostSatOut*Slice)
		if *effort < Slice {
			return
		}
		q.jobs = append(slices.Delete(q.jobs, 0, 1), j)
	}
}

// InSwarm reports whether a thread's job has such a crowd here, and no other kernel waits for the thread.
func (q *RunQueue) InSwarm(t *Thread) bool {
	return q.length >= leastSwarm && q.crowd(t.Process.Job) >= leastSwarm && !t.Mem.Pinning()
}
