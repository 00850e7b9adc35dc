package replica

import (
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/machine"
	"rookery/internal/replication/channel"
	"rookery/internal/replication/wire"
)

// A leader runs its own window as soon as it has proposed it, and has several in flight (C1). spec/windows has the model.
//
// Invariant: what the engine has made is stamped with the last entry that it had been given. Until that is known to be committed,
// mail leaves only through relays (relay.go), and nothing else leaves at all. No input is acknowledged before its commit, and the
// engine is dropped with the term. So from outside it is as if each window had run only once it was committed.

const (
	// mostInFlight and mostBytesInFlight bound the windows that have been proposed and are not known to be committed.
	// At half of either, the leader asks to hear of them at once.
	mostInFlight, mostBytesInFlight = 128, 1 << 20
	// longestInFlight bounds how long it goes on proposing with no commit. On a small chip, that is what stops the minority side of a cut.
	longestInFlight = 300 * millisecond
	// mostGathering bounds how long a window, and mail that is not urgent, wait for the rest of that window's mail.
	mostGathering = millisecond
)

// ahead is what a leader has run and does not know to be committed.
type ahead struct {
	// last is the index of the last window that the engine was given before its commit.
	last uint64
	// withheld is what the engine has made that is no mail, in order.
	withheld []stamped
	// awaited is the last stamp of a client's output among that.
	awaited uint64
}

type stamped struct {
	output
	stamp uint64
}

// early is a message that was made before its stamp was known to be committed.
type early struct {
	link  *link
	stamp uint64
}

// given is the index of the last entry that the engine has been given.
func (l *leader) given() uint64 { return max(l.fed, l.ahead.last) }

// mayRun reports whether a window with these inputs may run before it commits, and if so counts them as given to the engine.
// Only the next message of a channel is sure to be taken when the window does commit.
func (p *post) mayRun(inputs []input) bool {
	for _, in := range inputs {
		if in.kind == inputDisk || in.isVerdict() {
			continue
		}
		if in.kind != inputMessage {
			return false
		}
		c := p.link(in.from)
		if c == nil || in.number != max(c.Taken, c.foreseen)+1 {
			return false
		}
		c.foreseen = in.number
	}
	return true
}

// run gives the engine a window that has just been proposed.
func (a *ahead) run(e *Engine, w *proposal) {
	inputs := w.given[:0]
	for _, in := range w.inputs {
		switch in.kind {
		case inputMessage:
			inputs = append(inputs, machine.Input{From: in.from, Payload: in.payload})
			if in.from.IsClient() {
				a.awaited = w.Index // so is its acknowledgement, and most likely an answer
			}
		case inputDisk:
			inputs = append(inputs, in.ofDisk())
		}
	}
	a.last, w.given = w.Index, inputs
	e.feed(job{window: &w.Window, inputs: inputs, early: true, firstRun: true}, true)
}

// handOn takes an output as the engine makes it.
func (l *leader) handOn(out output) {
	a, stamp := &l.ahead, l.given()
	if failpoint.On(failpoint.StampOwnWindow) {
		stamp = out.window
	}
	isMessage := out.observe == nil && !out.saved
	if isMessage && out.to.IsClient() {
		l.post.expectOutput(out.to, stamp)
	}
	switch {
	case stamp <= l.fed || failpoint.On(failpoint.SendUncommitted) && isMessage:
		l.emit(out)
	case out.saved:
		panic("replica: a window has run ahead of a checkpoint")
	case !isMessage:
		a.withheld = append(a.withheld, stamped{out, out.window})
	case out.to.IsClient():
		a.withheld, a.awaited = append(a.withheld, stamped{out, stamp}), stamp
	default:
		l.saver.logged += int64(len(out.payload))
		c := l.post.enqueueEarly(out, stamp)
		if o, number := l.n.cfg.Observer, c.Sent; o != nil {
			to, payload := out.to, out.payload
			a.withheld = append(a.withheld, stamped{output{observe: func() { o.Sent(l.g.kernel, to, number, payload) }}, stamp})
		}
	}
}

// release emits what was withheld and has now committed.
func (l *leader) release() {
	withheld, count := l.ahead.withheld, 0
	for ; count < len(withheld) && withheld[count].stamp <= l.fed; count++ {
		l.emit(withheld[count].output)
	}
	l.ahead.withheld = slices.Delete(withheld, 0, count)
}

// gathers reports that the last window is about to make more mail, which should share a write with what there is.
// A kernel with no slack ships its entry at once, so that the relay wakes while the window runs.
func (l *leader) gathers() bool {
	p, ws := &l.progress, &l.windows
	working := !ws.begun(p) || !p.idle && p.hints.Urgent
	return p.hints.Paced && working && l.ahead.last == ws.last.Index && l.inFlight() && !l.n.reached(ws.proposedAt+mostGathering)
}

// haste says how soon the leader needs to hear of its last window's commit.
func (l *leader) haste() haste {
	ws := &l.windows
	switch {
	case !l.inFlight():
		return lazily
	case l.ahead.last != ws.last.Index, l.ahead.awaited > l.fed, l.progress.failure != nil:
		return atOnce
	case 2*len(ws.flying) >= mostInFlight, 2*ws.flyingBytes >= mostBytesInFlight:
		return atOnce
	}
	return l.post.haste
}

// cleared is the last message that rests only on what is known to be committed.
func (c *link) cleared() uint64 { return c.Sent - c.early }

// enqueueEarly takes mail whose stamp is not known to be committed.
func (p *post) enqueueEarly(out output, stamp uint64) *link {
	c := p.link(out.to)
	p.push(c, out.payload)
	c.madeAt, c.early, p.early = stamp, c.early+1, append(p.early, early{c, stamp})
	return c
}

// noteCommit lets the mail that rests on entries up to at go directly (C6).
func (p *post) noteCommit(at wire.Position) {
	count := 0
	for ; count < len(p.early) && p.early[count].stamp <= at.Index; count++ {
		c := p.early[count].link
		if c.early--; c.Posted < c.cleared() || c.Forked() {
			p.touch(c)
		}
		p.awaitAck(c)
	}
	if p.committed, p.early = at, slices.Delete(p.early, 0, count); len(p.early) == 0 {
		p.haste = lazily
	}
}

// relay sends through relays what it can of a link's early mail, and notes that the rest waits for a commit.
func (p *post) relay(c *link, t *tracker, manner channel.Flags) {
	most := mostRelayed
	if p.n.cfg.FarApart {
		most = mostRelayedFar
	}
	last := max(c.Posted, c.Acked)
	for last < c.Sent && len(c.Queue[last-c.Acked]) <= most {
		last++
	}
	if p.n.now >= c.directUntil && c.PendingUpTo(last) {
		if relays := t.relays(c.madeAt, c.Route.Instance); len(relays) > 0 {
			for b := &p.n.batchOut; c.PendingUpTo(last); {
				*b = p.next(c, last, manner)
				p.address(c, b)
				b.Stamp = wire.Position{Term: p.term, Index: c.madeAt}
				// A relay that is woken reads its mail too, so all of a hurried window may as well keep to one lane.
				t.sendThrough(relays, c, b, p.urge(c, b), p.leisure && !p.hurried)
			}
		}
	}
	if c.PendingUpTo(c.Sent) {
		if p.haste = max(p.haste, shortly); !p.leisure || c.hurried || !p.n.cfg.FarApart {
			p.haste = atOnce
		}
	}
}

// repeat sends again the mail that a relay may have failed to pass on, which has saved the log only up to an index.
func (p *post) repeat(saved uint64) {
	for _, c := range p.links {
		if c.madeAt > saved && c.Posted > c.Acked {
			c.Rewind()
			p.touch(c)
		}
	}
}
