package replica

import (
	"errors"
	"slices"
)

const (
	// windowTime is about how long a window would take in full, on a core of its own. An heir must run
	// that much blind. A busy kernel gets its next window, and with it a new reading of the clock, half
	// way through, or after renewEvery if it is kept waiting for a core.
	windowTime = 100 * millisecond
	renewEvery = 150 * millisecond
	// A kernel that has worked for trimWork is trimmed when it has been idle for trimAfter.
	trimWork  = 10 * millisecond
	trimAfter = 5 * second
	minWindow = 200_000
	// maxWindowBytes bounds the messages of one window, unless there is only one.
	maxWindowBytes = 1 << 20
	// maxOutbox is how much a kernel may have unacknowledged before its threads are held up.
	maxOutbox = 64 << 20
)

// leader is a seat's state during one term in which it leads. All of it is forgotten with the term.
//
// It has one window in flight at a time, and proposes the next only when the engine has begun the
// last. That batches whatever arrives meanwhile, and means that a cut is always of a window whose
// progress is known.
type leader struct {
	g    *group
	n    *Node
	term uint64

	engine   *Engine // nil until the log is known to be committed as far as last
	progress progress
	spare    []output
	fed      uint64 // the index up to which the engine has been given the log
	halted   string
	waiting  bool // for a majority

	last        position // of the last window in the log
	length      uint64   // of that window, if it is this term's
	inherited   bool     // it is not this term's
	unproven    bool     // this term's only window is its first
	proposedAt  int64
	committedAt int64
	roundTrip   int64 // of a commit, smoothed
	holdUntil   int64 // see coolOff
	trimmed     int64 // progress.worked at the last Trim

	pace
	post
	attachments
	quarantine
	backupSet
	saver
	handback
}

func newLeader(g *group) *leader {
	log := g.store.log
	l := &leader{g: g, n: g.n, term: g.term, last: log.base.position, fed: log.base.index}
	for _, e := range slices.Backward(log.since(log.base.index)) {
		if isWindow(e) {
			l.last = position{e.GetTerm(), e.GetIndex()}
			break
		}
	}
	// A kernel that has never run needs no first window, unless there is a take-over to record.
	l.inherited, l.holdUntil = l.last.index != 0 || g.seat != 0, g.coolOff()
	l.initPost()
	l.initBackups()
	if l.inherited {
		g.logf("led by instance %d from term %d.%d", g.n.cfg.ID, epochOf(l.term), uint32(l.term))
	}
	return l
}

func (l *leader) stop() {
	if l.engine != nil {
		l.engine.drop()
	}
	l.dropChain()
}

func (l *leader) step() {
	g := l.g
	if l.engine == nil && !l.inherited && g.commit >= l.last.index {
		l.startEngine()
	}
	if l.engine != nil && g.lead == l {
		l.feed()
		l.collect()
	}
	if g.lead != l {
		return
	}
	l.stepAttachments()
	l.stepQuarantine()
	l.stepPost()
	l.stepHandback()
	l.maybePropose()
	l.maybeTrim()
	l.listen()
	l.stepBackups()
}

func (l *leader) startEngine() {
	if err := l.loadEngine(); err != nil {
		l.g.discard(err)
		return
	}
	l.n.started = append(l.n.started, l.engine)
	l.feed()
	l.announce()
}

// loadEngine starts from the checkpoint. The leader reads the ledger, and the engine the rest.
func (l *leader) loadEngine() error {
	base := l.g.store.log.base
	var file File
	if base.chain != 0 {
		file = l.g.store.openChain(base.chain)
		var saved ledger
		if err := readPart(file, base.ledger, base.size, &saved); err != nil {
			file.Close()
			return err
		}
		l.restore(&saved)
	}
	l.engine = newEngine(&l.n.cfg, l.g.kernel, base, file)
	return nil
}

// feed gives the engine the windows that have been committed.
func (l *leader) feed() {
	g := l.g
	for _, e := range g.store.log.since(l.fed)[:g.commit-l.fed] {
		if !isWindow(e) {
			continue
		}
		w := windowOf(e)
		j := job{window: w, inputs: l.take(w)}
		l.logged += int64(len(e.Data)) + entryOverhead
		mine := w.Term == l.term
		if mine {
			l.timeCommit(l.n.now - l.proposedAt)
			j.save, l.committedAt = l.orderSave(), l.n.now
			l.committed(w.Index)
		}
		l.engine.feed(j, mine)
	}
	l.fed = g.commit
}

func (l *leader) timeCommit(took int64) {
	l.roundTrip += (min(took, 20*millisecond) - l.roundTrip) / 8
	if took < second { // any longer, and it was a fault
		l.n.lag.observe(l.n.now, took)
	}
}

func (l *leader) collect() {
	var outputs []output
	outputs, l.progress = l.engine.collect(l.spare)
	for _, out := range outputs {
		if out.saved {
			l.finishSave()
		} else {
			l.enqueue(out.to, out.payload)
		}
	}
	clear(outputs)
	l.spare = outputs
	switch err := l.progress.failure; {
	case errors.Is(err, errDamaged):
		l.g.discard(err)
	case err != nil:
		l.halt(err.Error())
	case l.caughtUp():
		l.testClaims()
	}
}

// caughtUp reports whether the engine has begun the last window of the log.
func (l *leader) caughtUp() bool { return l.progress.loaded && l.progress.begun == l.last.index }

func (l *leader) maybePropose() {
	l.waiting = false
	if l.halted != "" || l.leaving || !l.n.reached(l.holdUntil) || !l.inherited && !(l.caughtUp() && l.wantsWindow()) {
		return
	}
	if !l.n.reached(l.proposedAt + l.gap()) {
		return
	}
	if l.waiting = !l.n.majority.holds(); l.waiting {
		if !l.inherited && l.n.reached(l.committedAt+renewEvery) {
			l.engine.cut(0) // the window is taking longer than it was meant to
		}
		return
	}
	if l.g.drain(); l.g.lead == l {
		l.propose()
	}
}

func (l *leader) maybeTrim() {
	if p := &l.progress; p.idle && p.worked > l.trimmed+trimWork && l.n.reached(l.proposedAt+trimAfter) {
		l.trimmed = p.worked
		l.engine.trim()
	}
}

func (l *leader) wantsWindow() bool {
	p := &l.progress
	if len(l.inbox) > 0 || l.unproven || len(l.claims) > 0 || l.saveDue() || l.n.reached(p.timer) {
		return true
	}
	if p.idle || l.nextLength() == 0 && l.length == 0 {
		return false
	}
	return p.ran >= l.length/2 || l.n.reached(l.proposedAt+renewEvery)
}

func (l *leader) nextLength() uint64 {
	if l.queued > maxOutbox || l.frozen || l.inherited {
		return 0
	}
	return max(minWindow, l.ticksIn(windowTime))
}

func (l *leader) ticksIn(time int64) uint64 { return uint64(l.progress.rate * float64(time)) }

func (l *leader) propose() {
	g, n := l.g, l.n
	w := &Window{
		previous: l.last, Cut: inFull, heir: l.inherited, standIn: g.seat != 0,
		Now: n.now, Seed: n.cfg.Rand.Uint64(), Length: l.nextLength(),
	}
	ahead := l.roundTrip
	if !w.heir {
		w.ticks, w.hash = l.progress.ticks, l.progress.hash
		w.inputs = l.takeInbox()
		l.countCauses(w)
		// Cut ahead by what runs during the commit. With nobody waiting, leave room for a slow one.
		if len(w.inputs) == 0 && n.now < l.progress.timer {
			ahead = 2*ahead + millisecond
		}
		w.Cut = l.engine.cut(max(minSlice, l.ticksIn(ahead)))
		l.saveNext = l.saveDue()
		l.stakeClaims()
	}
	n.buf = encode(n.buf, w)
	g.propose(n.buf)
	n.buf = reuse(n.buf)
	clear(w.inputs)
	l.last = position{l.term, g.store.log.last().index + 1}
	l.length, l.proposedAt = w.Length, n.now
	l.inherited, l.unproven = false, w.heir
	l.hurryAt = n.now + hedge + 2*ahead
}
