package proc

import (
	"slices"

	"rookery/internal/kernel/node"
)

// Slice is how many ticks a thread may run before others have their turn.
const Slice = 2 << 20

// RunQueue orders the threads that want the core. One that has slept and has some of its slice left
// goes first. The others take turns job by job, so a job with thousands cannot starve the rest (shares.go).
//
// Invariant: the urgent pass the others over for little more than mostPassedOver. Their own slices would not bound that, since
// a parent and its children, as in a shell's loop, bring each other new ones.
type RunQueue struct {
	urgent []*Thread
	jobs   []*jobQueue
	// dozing are those that a sibling has woken, and that found next to nothing to do the last time. A pool has a worker for each
	// kernel of the chip, and while they share one core, a few do all the work. The others would be woken for each item only to sleep
	// again, and as long as they stay here nobody need wake them. They run when nobody else wants the core, or else all at the
	// first end of a slice after the tick dozeEnds.
	dozing   []*Thread
	dozeEnds uint64
	length   int
	// passingEnds is the tick from which the urgent may pass the others over no longer, or 0 while they are not doing so.
	passingEnds uint64
}

const mostPassedOver = 2 * Slice

type jobQueue struct {
	job     node.Name
	threads []*Thread
}

// Len is the number of threads in the queue.
func (q *RunQueue) Len() int { return q.length }

// Urgent reports whether a thread is waiting that has just woken.
func (q *RunQueue) Urgent() bool { return len(q.urgent) > 0 }

// IsInteractive reports whether a thread has run for less than a slice since it last waited, or has something else than
// its instructions to attend to.
func (q *RunQueue) IsInteractive(t *Thread) bool {
	return (t.Ticks-t.Plans.Woke < Slice || t.Attention || t.Mem.Pinning()) && !q.InSwarm(t)
}

// Interactive reports whether any such thread is urgent, or among the next few of its job.
func (q *RunQueue) Interactive() bool {
	const few = 4
	return slices.ContainsFunc(q.urgent, func(t *Thread) bool { return !q.InSwarm(t) }) || slices.ContainsFunc(q.jobs, func(j *jobQueue) bool {
		return slices.ContainsFunc(j.threads[:min(few, len(j.threads))], q.IsInteractive)
	})
}

// Woken lists the threads that have slept, and are next.
func (q *RunQueue) Woken() []*Thread { return q.urgent }

// Party stands for the set of jobs that want the core for a long computation. current may be nil.
func (q *RunQueue) Party(current *Thread) (party uint64) {
	add := func(job node.Name) {
		const odd = 0x9e3779b97f4a7c15
		hash := (job.Serial<<16 + uint64(job.Home) + 1) * odd
		party += (hash ^ hash>>32) * odd
	}
	for _, j := range q.jobs {
		add(j.job)
	}
	if current != nil && q.crowd(current.Process.Job) == 0 {
		add(current.Process.Job)
	}
	return party
}

// Wake adds a thread that has not been running.
func (q *RunQueue) Wake(t *Thread) {
	t.Plans.Woke = t.Ticks
	if t.Credit <= 0 && !t.Mem.Pinning() {
		q.Yield(t)
		return
	}
	q.urgent = append(q.urgent, t)
	q.length++
}

const (
	// futileTicks is about what it takes to look at an empty queue of work.
	futileTicks = 4000
	// longestDoze is about as long as a window.
	longestDoze = 64 * Slice
)

// WakeBeside is Wake for a thread that another of its process has woken, which still has the core.
func (q *RunQueue) WakeBeside(t *Thread) {
	const few = 2
	futile := t.Ticks-t.Plans.Woke < futileTicks && t.Credit > 0 && !t.Attention && !t.Mem.Pinning() && t.Stride == nil
	if !futile || len(q.urgent)+len(q.dozing) < few {
		q.Wake(t)
		return
	}
	if len(q.dozing) == 0 {
		q.dozeEnds = t.Task.Node.Ticks + longestDoze
	}
	t.Plans.Woke, q.dozing = t.Ticks, append(q.dozing, t)
	q.length++
}

// Yield adds a thread at the back, with a new slice.
func (q *RunQueue) Yield(t *Thread) {
	j := q.of(t.Process.Job)
	if t.Credit = t.slice(); len(q.jobs) > 1 { // no nice value takes from another job
		t.Credit = min(t.Credit, Slice)
	}
	j.threads = append(j.threads, t)
	q.length++
	if len(q.dozing) > 0 && t.Task.Node.Ticks >= q.dozeEnds {
		q.urgent, q.dozing = append(q.urgent, q.dozing...), nil
	}
}

// Preempt adds a thread that has had to make way, to be next but for the urgent ones.
func (q *RunQueue) Preempt(t *Thread) {
	j := q.of(t.Process.Job)
	j.threads = slices.Insert(j.threads, 0, t)
	q.length++
}

func (q *RunQueue) of(job node.Name) *jobQueue {
	for _, j := range q.jobs {
		if j.job == job {
			return j
		}
	}
	q.jobs = append(q.jobs, &jobQueue{job: job})
	return q.jobs[len(q.jobs)-1]
}

// Next removes and returns the thread to run, or nil.
func (q *RunQueue) Next() (t *Thread) {
	if q.length == 0 {
		return nil
	}
	q.limitPassing()
	if q.length--; q.length < len(q.dozing) {
		t = q.dozing[q.length] // the last to have been woken is the last to have run
		q.dozing = slices.Delete(q.dozing, q.length, q.length+1)
		return t
	}
	if len(q.urgent) > 0 {
		t = q.urgent[0]
		q.urgent = slices.Delete(q.urgent, 0, 1)
		if !q.InSwarm(t) {
			t.Process.Account.Effort = 0 // such turns are bounded by limitPassing
		}
		return t
	}
	q.settleTurns()
	j := q.jobs[0]
	t, j.threads[0], j.threads = j.threads[0], nil, j.threads[1:]
	if q.jobs = slices.Delete(q.jobs, 0, 1); len(j.threads) > 0 {
		q.jobs = append(q.jobs, j)
	}
	return t
}

// limitPassing sends the urgent to the back once they have had their time.
func (q *RunQueue) limitPassing() {
	if len(q.urgent) == 0 || len(q.urgent) == q.length {
		q.passingEnds = 0
		return
	}
	now := q.urgent[0].Task.Node.Ticks
	if q.passingEnds == 0 {
		q.passingEnds = now + mostPassedOver
	}
	if now < q.passingEnds {
		return
	}
	urgent := q.urgent
	q.urgent, q.passingEnds = nil, 0
	for _, t := range urgent {
		if t.Mem.Pinning() { // another kernel waits for its pages
			q.urgent = append(q.urgent, t)
		} else {
			q.length--
			q.Yield(t)
		}
	}
}

// Waiting visits the threads that have used up a slice, those with longest to wait first.
func (q *RunQueue) Waiting(yield func(*Thread) bool) {
	for _, j := range q.jobs {
		for _, t := range slices.Backward(j.threads) {
			if !yield(t) {
				return
			}
		}
	}
}

// Hurry makes a thread that is waiting urgent. It does nothing to any other.
func (q *RunQueue) Hurry(t *Thread) {
	if at := slices.Index(q.dozing, t); at >= 0 {
		q.dozing, q.urgent = slices.Delete(q.dozing, at, at+1), append(q.urgent, t)
	}
	for i, j := range q.jobs {
		at := slices.Index(j.threads, t)
		if at < 0 {
			continue
		}
		if j.threads = slices.Delete(j.threads, at, at+1); len(j.threads) == 0 {
			q.jobs = slices.Delete(q.jobs, i, i+1)
		}
		q.urgent = append(q.urgent, t)
		return
	}
}

// crowd is how many threads of a job are waiting.
func (q *RunQueue) crowd(job node.Name) int {
	for _, j := range q.jobs {
		if j.job == job {
			return len(j.threads)
		}
	}
	return 0
}
