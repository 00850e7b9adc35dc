// Package coherence is the basic protocol for shared state (docs/design.md, section 4). Memory has its own,
// in package vm, which takes only turns and rounds of recalls from here.
//
// Every piece of OS state has one home, and a Line there. Other kernels hold grants: copies that they
// may use without asking. A change takes its turn on the line, recalls the grants that conflict with
// it from exactly those who hold them, in parallel, and only then happens.
//
// Invariant: a kernel that holds a copy is among the line's holders. A grant is listed before it is
// sent, no grant is made during a change, and grants and recalls travel on one ordered channel; so
// when the last holder has answered, no copy of the old state is left anywhere. The short cuts that
// internal/README.md lists each bend one of these premises, and say how they keep the conclusion.
//
// A row of the design's table needs three small types:
//
//	fetchX   a node.Request, for Task.Fetch. It calls Line.Grant, and answers with
//	grantX   a node.Installer, which puts the copy in the holder's cache, from where
//	recallX  a node.Request, given to Line.Change, removes it. It may wait for users of the copy.
package coherence

import (
	"slices"

	"rookery/internal/kernel/node"
)

// A Line orders the grants and changes of one piece of state, at its home. The zero value is a line
// that nobody holds, on which a change costs nothing.
type Line struct {
	holders node.Set
	// queue is the task whose turn it is, and then those that wait, first come first served.
	queue  []*node.Task
	recall *node.Round
}

// Holders are the kernels that may have a copy. The caller must not change or keep the set.
func (l *Line) Holders() node.Set { return l.holders }

// Busy reports whether some task has its turn.
func (l *Line) Busy() bool { return len(l.queue) > 0 }

// Waiting is how many tasks wait for their turn.
func (l *Line) Waiting() int { return max(len(l.queue)-1, 0) }

// Queued reports whether t has its turn, or waits for it.
func (l *Line) Queued(t *node.Task) bool { return slices.Contains(l.queue, t) }

// Unused reports whether the line is as good as a new one.
func (l *Line) Unused() bool { return !l.Busy() && len(l.holders) == 0 }

// Lock returns nil once it is t's turn, and ErrWait until then. From the first call on, every step
// of t must come back to it, until Unlock. Take several lines in one agreed order.
func (l *Line) Lock(t *node.Task) error {
	if len(l.queue) > 0 && l.queue[0] == t {
		return nil
	}
	if !l.Queued(t) {
		l.queue = append(l.queue, t)
	}
	if l.queue[0] != t {
		return node.ErrWait
	}
	return nil
}

// LockOnce is Lock for a request that remembers whether it has joined the queue, which may then be of any length.
func (l *Line) LockOnce(t *node.Task, joined *bool) error {
	if !*joined {
		*joined, l.queue = true, append(l.queue, t)
	}
	if l.queue[0] != t {
		return node.ErrWait
	}
	return nil
}

// Unlock ends t's turn, or gives up its place in the queue. Without either it does nothing.
func (l *Line) Unlock(t *node.Task) {
	i := slices.Index(l.queue, t)
	if i < 0 {
		return
	}
	const long = 16 // a short queue keeps its array
	if i == 0 && len(l.queue) > long {
		l.queue[0], l.queue = nil, l.queue[1:]
	} else {
		l.queue = slices.Delete(l.queue, i, i+1)
	}
	if i == 0 {
		l.recall = nil
		if len(l.queue) > 0 {
			l.queue[0].Wake()
		}
	}
}

// EndTurn is Unlock for whichever task has the turn.
func (l *Line) EndTurn() { l.Unlock(l.queue[0]) }

// HandOver gives the turn to another task, ahead of those that wait. That task ends it with Unlock.
func (l *Line) HandOver(to *node.Task) { l.queue[0] = to }

// Pass returns nil after the changes that came first, and keeps no turn. It is for a grant whose holders are
// listed in more detail than the line could.
func (l *Line) Pass(t *node.Task) error {
	if !l.Busy() {
		return nil
	}
	err := l.Lock(t)
	if err == nil {
		l.Unlock(t)
	}
	return err
}

// Grant lists the kernel that t serves as a holder, after the changes that came first. When it
// returns nil, the same step must answer with the copy.
func (l *Line) Grant(t *node.Task) error {
	if err := l.Pass(t); err != nil {
		return err
	}
	if t.From != t.Node.ID {
		l.Add(t.From)
	}
	return nil
}

// Add lists a holder. It is for the task whose turn it is, to go with an answer that is a grant.
func (l *Line) Add(holder node.ID) { l.holders.Add(holder) }

// Remove forgets a holder that is known to have given its copy up.
func (l *Line) Remove(holder node.ID) { l.holders.Remove(holder) }

// Change waits for t's turn, and then has every holder serve recall. When it returns nil, no copy is
// left: change the state, in this step or a later one, and Unlock.
func (l *Line) Change(t *node.Task, recall node.Request) error {
	if err := l.Lock(t); err != nil {
		return err
	}
	if err := l.Recall(t, l.holders, recall); err != nil {
		return err
	}
	l.holders = nil
	return nil
}

// Recall has some of the holders serve recall, in parallel, and returns nil when all have answered.
// It is for the task whose turn it is, which then says who is still a holder.
func (l *Line) Recall(t *node.Task, from node.Set, recall node.Request) error {
	if l.recall == nil {
		if len(from) == 0 {
			return nil
		}
		l.recall = new(node.Round)
	}
	if err := l.recall.AskAll(t, from, recall); err != nil {
		return err
	}
	l.recall = nil
	return nil
}

// Abandon wakes every task on a line whose state has ceased to exist, and returns its holders, from
// whom the caller must recall it. The tasks must notice, and not come back.
func (l *Line) Abandon() node.Set {
	for _, t := range l.queue {
		t.Wake()
	}
	holders := l.holders
	*l = Line{}
	return holders
}
