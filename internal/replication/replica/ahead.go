package replica

import (
	"slices"

	"rookery/internal/machine"
)

// Between hosts, or where it needs a sync, a commit takes milliseconds. A leader that waited for each would leave mail unread meanwhile, and would
// have to guess how far its kernel gets by then. So there it runs its own window as soon as it has proposed it, and has
// a few in flight. spec/windows has the model, and journal/running-ahead.md the reasons.
//
// Invariant: nothing that a window has made leaves this seat's charge until the window has committed, and no
// input is acknowledged before then. The engine is dropped with the term. So from outside it is as if each window had run
// only once it was committed. escort.go has the one way in which a message can leave sooner than the leader knows.

// mostInFlight bounds the windows that have been proposed and not committed.
const mostInFlight = 8

// ahead is what a leader has run and not yet committed.
type ahead struct {
	// last is the index of the last window that the engine was given before its commit.
	last uint64
	// expedited is the last window whose commit has been hastened.
	expedited uint64
	// made is what the engine has made and the channels have not been given, in order.
	made []output
}

// runsAhead reports whether this leader would run a window before it commits. On one host a kernel that is paced does not:
// it would make more windows, and has time to wait.
func (l *leader) runsAhead() bool {
	cfg := &l.n.cfg
	return cfg.RunAhead && l.g.seat == 0 && (cfg.FarApart || !l.progress.hints.Paced)
}

// mayRun reports whether a window with these inputs may run before it commits, and if so counts them as given to the engine.
// Of messages, only a kernel's next is sure to be taken when the window does commit.
func (p *post) mayRun(inputs []input) bool {
	for _, in := range inputs {
		if in.kind == inputDisk || in.isVerdict() {
			continue
		}
		c := p.link(in.from)
		if in.from.IsClient() || in.kind != inputMessage || in.number != max(c.Taken, c.foreseen)+1 {
			return false
		}
		c.foreseen = in.number
	}
	return true
}

// run gives the engine a window that has just been proposed.
func (a *ahead) run(e *Engine, w *Window) {
	inputs := make([]machine.Input, 0, len(w.inputs))
	for _, in := range w.inputs {
		switch in.kind {
		case inputMessage:
			inputs = append(inputs, machine.Input{From: in.from, Payload: in.payload})
		case inputDisk:
			inputs = append(inputs, machine.Input{Disk: machine.Disk(in.number)})
		}
	}
	a.last = w.Index
	e.feed(job{window: w, inputs: inputs, early: true, firstRun: true}, true)
}

// withhold keeps an output until its window has committed.
func (l *leader) withhold(out output) {
	if out.waited = out.observe == nil; out.waited {
		if urgent := l.post.await(out, l.tracker.escorter(out.window), l.windows.manner()); urgent && l.n.cfg.FarApart && out.window > l.ahead.expedited {
			l.ahead.expedited = l.ahead.last
			l.tracker.expedite()
		}
	}
	l.ahead.made = append(l.ahead.made, out)
}

// release emits what was withheld and has now committed.
func (l *leader) release() {
	made, count := l.ahead.made, 0
	for ; count < len(made) && made[count].window <= l.fed; count++ {
		l.emit(made[count])
	}
	l.ahead.made = slices.Delete(made, 0, count)
}

// expedite hastens the commit of windows that have gone at leisure.
func (t *tracker) expedite() {
	for _, b := range t.backups {
		if b.eager {
			t.g.send(b.seat, frameExpedite, nil)
		}
	}
}
