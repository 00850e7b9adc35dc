package node

import (
	"errors"
	"slices"
)

// question is a request that has left its task, and then the answer.
type question struct {
	task     *Task
	to       ID
	serial   uint64
	place    int32 // in its task's open
	answered bool
	answer   any
	err      error
	fetch    Request // set if Fetch asked
}

// An Installer is an answer that takes effect on arrival, before the asker's next step and before
// any later message. Grants are Installers, so that a recall can never overtake one.
type Installer interface {
	Install(n *Node)
}

// An Ask remembers one request, and then its answer, from step to step. Set it to its zero value
// to ask again.
type Ask struct {
	local    Request // being served here, as part of the asker's own steps
	remote   *question
	answered bool
	answer   any
	err      error
}

// Begun reports whether Do has been called.
func (a *Ask) Begun() bool { return a.answered || a.local != nil || a.remote != nil }

// Settle stands in for a request that its asker has served in passing. Do returns the answer from then on.
func (a *Ask) Settle(answer any) { a.Conclude(answer, nil) }

// Conclude is Settle for a request that may have failed.
func (a *Ask) Conclude(answer any, err error) { *a = Ask{answered: true, answer: answer, err: err} }

// Pending reports whether the request has left its task, and has no answer yet.
func (a *Ask) Pending() bool { return a.remote != nil && !a.remote.answered }

// Preempt answers a Pending request at the asker's kernel. Its home must be sure to end it with ErrPreempted.
// It may be called on a copy of the Ask.
func (a *Ask) Preempt(n *Node, answer any) { n.settle(a.remote.serial, answer, nil, true).Wake() }

// ErrPreempted ends a request without an answer: see Ask.Preempt.
var ErrPreempted = errors.New("the request has been answered where it was made")

// Do has r served at home, exactly once. It returns ErrWait until there is an answer, and that
// answer from then on. Only the first call looks at home and r. Once begun, a request must be
// seen through: later steps have to come back to it.
func Do[Answer any](t *Task, a *Ask, home ID, r Request) (Answer, error) {
	err := a.Do(t, home, r)
	answer, _ := a.answer.(Answer)
	return answer, err
}

// Do is the function Do, for when only the error matters.
func (a *Ask) Do(t *Task, home ID, r Request) error {
	switch {
	case a.Begun():
	case home == t.Node.ID:
		a.local = r
	default:
		a.remote = t.ask(home, r)
	}
	if a.local != nil {
		a.serveHere(t)
	}
	if q := a.remote; q != nil && q.answered {
		*a = Ask{answered: true, answer: q.answer, err: q.err}
	}
	if !a.answered {
		return ErrWait
	}
	return a.err
}

func (a *Ask) serveHere(t *Task) {
	from := t.From
	t.From = t.Node.ID
	answer, err := a.local.Serve(t)
	t.From = from
	if to, ok := err.(forward); ok {
		*a = Ask{remote: t.ask(ID(to), a.local)}
	} else if err != ErrWait {
		install(t.Node, answer)
		*a = Ask{answered: true, answer: answer, err: err}
	}
}

func install(n *Node, answer any) {
	if installer, ok := answer.(Installer); ok {
		installer.Install(n)
	}
}

// ask has r served by a task of its own, here or elsewhere.
func (t *Task) ask(to ID, r Request) *question {
	n := t.Node
	name := n.NewName()
	q := &question{task: t, to: to, serial: name.Serial, place: int32(len(t.open))}
	n.asked[q.serial] = q
	t.open = append(t.open, q)
	if to != n.ID {
		t.Crossed, t.Asked = true, to
	}
	if n.pose(to, name, r, t.interrupted); t.killed {
		n.interrupt(q)
	}
	return q
}

// settle gives a question its answer, and returns the task that asked, which must now be stepped.
func (n *Node) settle(serial uint64, answer any, err error, crossed bool) *Task {
	q := n.asked[serial]
	delete(n.asked, serial)
	install(n, answer)
	t := q.task
	q.answered, q.answer, q.err, q.task = true, answer, err, nil
	last := len(t.open) - 1
	t.open[q.place] = t.open[last]
	t.open[q.place].place = q.place
	t.open[last], t.open = nil, t.open[:last]
	t.Crossed = t.Crossed || crossed
	if t.fetching == q {
		t.fetching = nil
		if err != nil {
			t.refusals = append(t.refusals, refusal{q.fetch, err})
		}
	}
	return t
}

// refusal is a Fetch that failed. It is kept while the task goes from one Fetch to the next.
type refusal struct {
	request Request
	err     error
}

// Fetch asks home for a grant that the caller has just found missing, and needs no Ask. It returns
// ErrWait, which must end the step. The answer, an Installer, puts the copy where the next step will
// find it. If home refuses, the next step's Fetch of an equal request returns the error, so r must
// be a comparable value and not a pointer.
func (t *Task) Fetch(home ID, r Request) error {
	for _, refused := range t.refusals {
		if refused.request == r {
			return refused.err
		}
	}
	if t.fetching == nil {
		t.fetching = t.ask(home, r)
		t.fetching.fetch = r
	}
	return ErrWait
}

// Asking reports whether the task waits for the answer to a question.
func (t *Task) Asking() bool { return len(t.open) > 0 }

// Fetching reports whether this step has called Fetch.
func (t *Task) Fetching() bool { return t.fetching != nil }

// A Round is a number of requests that are served side by side, each by a task of its own.
// Set it to its zero value for another round.
type Round struct {
	questions []*question
	answered  int // so many at the front are known to be answered
}

// Ask adds a request to the round. Call it once for each: Len tells whether that has been done.
func (r *Round) Ask(t *Task, home ID, request Request) {
	r.questions = append(r.questions, t.ask(home, request))
}

// Len is the number of requests.
func (r *Round) Len() int { return len(r.questions) }

// Wait returns ErrWait until all have been answered, and then nil.
func (r *Round) Wait() error {
	for ; r.answered < len(r.questions); r.answered++ {
		if !r.questions[r.answered].answered {
			return ErrWait
		}
	}
	return nil
}

// Any reports whether some request has been answered.
func (r *Round) Any() bool {
	return slices.ContainsFunc(r.questions, func(q *question) bool { return q.answered })
}

// Interrupt interrupts the requests that have not been answered, and not the task that made them.
func (r *Round) Interrupt(t *Task) {
	for _, q := range r.questions {
		if !q.answered {
			t.Node.interrupt(q)
		}
	}
}

// Answer returns what came of request i, or two nils if nothing has yet.
func (r *Round) Answer(i int) (any, error) { return r.questions[i].answer, r.questions[i].err }

// AskAll has an equal request served at each of the kernels, once, and waits for them all.
func (r *Round) AskAll(t *Task, kernels Set, request Request) error {
	if r.Len() == 0 {
		for _, id := range kernels {
			r.Ask(t, id, request)
		}
	}
	return r.Wait()
}

// Gather has every kernel serve a request whose answer is a list, and joins those. It may return ErrWait.
func Gather[T any](t *Task, r *Round, request Request) (all []T, _ error) {
	if err := r.AskAll(t, t.Node.Everyone(), request); err != nil {
		return nil, err
	}
	for i := range r.Len() {
		answer, _ := r.Answer(i)
		some, _ := answer.([]T)
		all = append(all, some...)
	}
	return all, nil
}
