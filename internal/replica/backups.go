package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// A commit needs a quorum and no more. So the leader sends each window at once only to that many
// backups, the eager ones. What is for the others, and every bare notice of a commit, is held back
// and merged, until the next chores or until an eager backup turns out to be slow.
const (
	choresEvery = 200 * millisecond
	// hedge is how much later than usual an eager backup may be. On a full host one often waits that long
	// for a core, and turning to another would only add to the queue.
	hedge        = 4 * millisecond
	maxHeldBytes = 256 << 10
)

// backup is what a leader knows of another seat.
type backup struct {
	seat    int
	id      uint64 // the last that was heard from the seat
	outside bool   // it has not been welcomed yet
	heard   int64
	match   uint64 // its log is the leader's up to here
	steady  bool   // it accepted the last append
	eager   bool

	held      raftMessage // an append, unless its addressee is zero
	heldBytes int

	checkpoint uint64 // the index of the one that it has
	damaged    uint64 // the last chain that it could not copy
	pulledAt   int64
	// noted is the index of the last quiet note that it was sent, and lastMatch its match at the
	// last chores.
	noted, lastMatch uint64
}

type backupSet struct {
	backups []*backup
	// changing is the index that must commit before the members may change.
	changing uint64
	// rush sends all that is held, and hurryAt is when it will be set if the last window has not
	// committed by then.
	rush     bool
	hurryAt  int64
	choresAt int64
	released uint64 // the last index as of the last chores, which all have had time to acknowledge
	// retries counts the heartbeats since every backup was last up to date, and retryAt is the next.
	retries int
	retryAt int64
	beatAt  int64
}

func (l *leader) initBackups() {
	g := l.g
	for seat := range g.seats {
		if seat != g.seat {
			l.backups = append(l.backups, &backup{seat: seat, id: g.members.voterAt(seat)})
		}
	}
	l.changing, l.hurryAt, l.choresAt = g.store.log.last().index+1, never, l.n.now+choresEvery
}

func (l *leader) backup(seat int) *backup {
	if seat > l.g.seat {
		seat--
	}
	return l.backups[seat]
}

// identify notes who speaks for a seat. Of a new id nothing is known.
func (l *leader) identify(seat int, id uint64) *backup {
	b := l.backup(seat)
	if b.id != id {
		*b = backup{seat: seat, id: id}
		l.retries, l.retryAt, l.rush = 0, 0, true
		l.scheduleChores()
	}
	b.heard = l.n.now
	return b
}

func (l *leader) onAnswer(seat int, m *raftMessage) {
	b := l.identify(seat, m.from)
	b.outside = false
	if m.kind != pb.MsgAppResp {
		b.steady = (b.steady || b.seat == 0) && b.match >= l.g.store.log.last().index
		return
	}
	if b.steady = !m.reject; b.steady {
		b.match = max(b.match, m.index)
		return
	}
	if m.hint < l.g.store.log.before.index {
		l.offer(b)
	}
	l.scheduleChores() // the refusal may be a late one, which nothing else answers
}

// replicate sends an append, or holds it back.
func (l *leader) replicate(m raftMessage) {
	if m.term != l.term || seatOf(m.to) == l.g.seat {
		return // the latter is for this seat's former id
	}
	b := l.backup(seatOf(m.to))
	if m.to != b.id && b.heard != 0 {
		return
	}
	if h := &b.held; h.to == m.to && h.index+uint64(len(h.entries)) == m.index {
		h.entries, h.commit = append(h.entries, m.entries...), m.commit
	} else {
		l.release(b)
		m.entries = append(b.held.entries, m.entries...)
		b.held = m
	}
	for _, e := range m.entries {
		b.heldBytes += len(e.Data) + entryOverhead
	}
	if !b.steady || b.eager && len(m.entries) > 0 || b.heldBytes > maxHeldBytes || !l.g.members.votes(m.to) {
		l.release(b)
	}
	l.scheduleChores()
}

func (l *leader) release(b *backup) {
	if b.held.to != 0 {
		l.g.sendRaft(b.held)
		clear(b.held.entries)
		b.held, b.heldBytes = raftMessage{entries: b.held.entries[:0]}, 0
	}
}

// committed makes eager those backups that committed the window at index.
func (l *leader) committed(index uint64) {
	l.hurryAt = never
	wanted := len(l.g.seats) / 2
	for _, b := range l.backups {
		if b.eager = wanted > 0 && b.match >= index && l.g.members.votes(b.id); b.eager {
			wanted--
		}
	}
}

func (l *leader) down(instance int) {
	for _, b := range l.backups {
		if l.g.seats[b.seat] == instance && b.steady {
			b.steady, b.eager, l.rush = false, false, true
			l.scheduleChores()
		}
	}
	l.reroute(instance)
}

// heartbeat makes Raft find out where each backup is, and send what it lacks.
func (l *leader) heartbeat() {
	if l.n.now-l.beatAt >= millisecond {
		l.beatAt, l.rush, l.g.stirred = l.n.now, true, true
		l.g.raft.Tick()
	}
}

func (l *leader) scheduleChores() {
	l.choresAt = min(l.choresAt, l.n.now+choresEvery+2*l.n.lag.ofHost(l.n.now))
}

func (l *leader) stepBackups() {
	g := l.g
	l.admit()
	chores := l.n.fire(&l.choresAt)
	if g.drain(); g.lead != l {
		return
	}
	urgent := l.n.fire(&l.hurryAt) || l.rush || g.commit < l.changing || len(g.members.outgoing) > 0
	if urgent || chores {
		l.rush = false
		for _, b := range l.backups {
			// A busy kernel's next window will carry the notice of a commit.
			if urgent || !b.eager || l.progress.idle {
				l.release(b)
			}
		}
	}
	if chores {
		l.chores()
	}
}

// chores retries whatever may have been lost, and tells the backups when all is quiet. They stop
// when there is nothing left to do, so an idle group sends nothing.
func (l *leader) chores() {
	log, note := l.g.store.log, l.note(0)
	retry, behind := l.n.now >= l.retryAt || l.g.commit < l.last.index, false
	for _, b := range l.backups {
		// A late word of a closed socket, or a late refusal, leaves a backup unsteady with nothing more to be sent.
		// The kernel's own seat is asked again, or an idle kernel would never be handed back.
		stuck := b.match < l.released && b.match == b.lastMatch || b.seat == 0 && !b.steady && b.match == note.index
		lacking := b.checkpoint < log.base.index && l.n.now-b.pulledAt > choresEvery
		if retry && (stuck || lacking) {
			l.heartbeat()
			l.offer(b)
		}
		behind = behind || stuck || lacking
		b.lastMatch = b.match
		if note.quiet > 0 && b.noted != note.index {
			b.noted = note.index
			l.g.send(b.seat, frameNote, note)
		}
		moving := b.match < note.index && !stuck || b.checkpoint < log.base.index && !lacking
		if moving || b.noted != note.index && l.halted == "" {
			l.scheduleChores()
		}
	}
	if l.released = note.index; !behind {
		l.retries, l.retryAt = 0, 0
		return
	}
	if retry {
		l.retryAt = l.n.now + l.n.stretch(backoff(choresEvery/2, 2*second, l.retries))
		l.retries++
	}
	l.choresAt = min(l.choresAt, l.retryAt)
}

// note says how long the backups may go without news. A kernel is quiet if nothing would be
// overlooked were it to hang: no thread can run, and every message has been acknowledged.
func (l *leader) note(echo int64) *note {
	m := &note{term: l.term, index: l.g.store.log.last().index, echo: echo}
	if p := &l.progress; l.caughtUp() && p.idle && l.queued == 0 && len(l.inbox)+len(l.quarantine) == 0 && l.halted == "" {
		m.quiet = max(0, p.timer-l.n.now)
	}
	return m
}
