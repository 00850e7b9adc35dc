package proc

import (
	"slices"

	"rookery/internal/dice"
	"rookery/internal/kernel/chaos"
	"rookery/internal/riscv"
)

// A slice is longer than most tests of atomics, and ends only at a jump. Threads that share a core would thus never lose an update.
// So a thread that is Jostled hands the rest of its slice to a rival, often and between any two instructions. Its job gets no more
// of the core by that, and no less.

// A Jostle is such a thread's part of its Plans.
type Jostle struct {
	jostler chaos.Jostler
	turn    turn
	// Due says that its turn is over.
	Due bool
}

// HasRival reports whether a Jostled thread on the core is to be run by RunJostled.
func (t *Thread) HasRival() bool {
	_, at := t.Process.table.Queue.rivalOf(t)
	return at >= 0 && t.Profiler == nil && t.Stride == nil
}

// RunJostled is Core.RunWithVectors for such a thread. It may stop before the budget is used up, or a little after.
func (t *Thread) RunJostled(budget uint64) (executed uint64, trap riscv.Trap) {
	j := &t.Plans.Jostle
	if j.turn.isOver() {
		j.turn = t.beginTurn(j.jostler.Next(dice.Dice(t.Task.Node.Random()), t.Ticks))
	}
	executed, trap = j.turn.run(t, budget, nil)
	j.Due = j.turn.isOver()
	return executed, trap
}

// rivalOf finds one of the next few threads that can write what t reads.
func (q *RunQueue) rivalOf(t *Thread) (list *[]*Thread, at int) {
	const few = 8
	p := t.Process
	lists := [...]*[]*Thread{&q.urgent, &q.dozing, nil}
	for _, j := range q.jobs {
		if j.job == p.Job {
			lists[2] = &j.threads
		}
	}
	for _, list := range lists {
		if list == nil {
			break
		}
		if at := slices.IndexFunc((*list)[:min(few, len(*list))], func(other *Thread) bool {
			o := other.Process
			return o.Space == p.Space || o.Job == p.Job && o.Space.Contested() && p.Space.Contested()
		}); at >= 0 {
			return list, at
		}
	}
	return nil, -1
}

// SwapForRival puts a thread whose Jostle is Due in the queue, and returns the one that is to have its slice. It returns nil if there is none.
func (q *RunQueue) SwapForRival(t *Thread) *Thread {
	t.Plans.Jostle.Due = false
	list, at := q.rivalOf(t)
	if at < 0 || t.Mem.Pinning() {
		return nil
	}
	rival, j := (*list)[at], q.of(t.Process.Job)
	*list = slices.Delete(*list, at, at+1)
	j.threads = append(j.threads, t)
	t.Credit, rival.Credit = rival.Credit, t.Credit
	return rival
}
