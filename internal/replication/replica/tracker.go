package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/failpoint"
	"rookery/internal/replication/commit"
	"rookery/internal/replication/wal"
	"rookery/internal/tuning"
)

// A commit needs a quorum and no more. So the leader ships each window at once only to that many backups, the eager
// ones (shipping.go). What Raft has for the others, and every bare notice of a commit, is held back and merged, until the next chores
// or until an eager backup turns out to be slow.
const (
	choresEvery = 200 * millisecond
	// hedge is how much later than usual an eager backup may be. On a full host one often waits that long
	// for a core, and turning to another would only add to the queue.
	hedge = 4 * millisecond
	// syncHedge is that for a leader whose way out is to sync its own disk. If all do so whenever the keepers are a little
	// late, the keepers' syncs queue behind theirs, and stay late for good.
	syncHedge = 50 * millisecond
	// mostSpared is how long a leader leaves an entry off its own disk.
	mostSpared   = second
	maxHeldBytes = 256 << 10
	// mostBehind is how many committed entries a keeper may owe an answer for, and still be waited for.
	mostBehind = 1
)

// backup is what a leader knows of another seat.
type backup struct {
	seat    int
	id      uint64 // the last that was heard from the seat
	outside bool   // it has not been welcomed yet
	heard   int64
	match   uint64 // its log is the leader's up to here
	steady  bool   // it accepted the last append
	lost    bool   // its socket has closed since it was heard
	eager   bool
	// seatless says that the group has no such seat at present, though Raft may have an id for it.
	seatless bool
	shipping
	tardy bool // the last chores found it without what it was sent by the ones before

	held      raftMessage // an append, unless its addressee is zero
	heldBytes int

	checkpoint uint64 // the index of the one that it has
	chainSize  int64  // when it last had the newest
	// chunksOwed is about how many bytes of chunks it has yet to pull, and at least 1 while its chunks are not the checkpoint's.
	// deniedSince is when it first asked for one that is damaged here, or zero.
	chunksOwed, deniedSince int64
	hunger                  hunger
	lodging                 lodging
	surety                  surety
	damaged                 uint64 // the last chain that it could not copy
	pulledAt                int64
	arrears                 arrears
	passedOver              bool // it has been told that it is spared, and has had no offer since
	// noted is the index of the last quiet note that it was sent, and lastMatch its match at the
	// last chores.
	noted, lastMatch uint64
	// stuckFor counts the chores in a row that have found it behind, and no further on.
	stuckFor int
}

// tracker is what a leader knows of its backups, and has yet to send them.
type tracker struct {
	g    *group
	n    *Node
	term uint64

	backups []*backup
	bySeat  [maxSeats]*backup
	// changing is the index that must commit before the members may change.
	changing uint64
	// rush sends all that is held, and hurryAt is when it will be set if the last window has not
	// committed by then.
	rush     bool
	hurryAt  int64
	expected uint64 // the last index that hurryAt was set for
	choresAt int64
	writeAt  int64  // when the leader writes what it has spared its disk
	released uint64 // the last index as of the last chores, which all have had time to acknowledge
	// retries counts the heartbeats since every backup was last up to date, and RetryAt is the next.
	retries  int
	retryAt  int64
	beatAt   int64
	beatLast uint64 // the last index at that time
	// lapsed says that a relay may have lost mail whose stamp is after lapsedAfter.
	lapsed      bool
	lapsedAfter uint64
	shipsToFit  bool            // during that call
	views       []commit.Backup // scratch
	route       []uint64        // scratch
	// sparing says that only the successors need the checkpoint, and logged counts this term's bytes of log: see successor.go.
	sparing         bool
	logged, yieldAt int64
	stalled         stall // see needs
}

func newTracker(g *group) tracker {
	t := tracker{g: g, n: g.n, term: g.term}
	t.listBackups()
	t.changing, t.hurryAt, t.writeAt, t.choresAt = g.store.Log.LastIndex()+1, never, never, t.n.now+choresEvery
	t.noteCheckpoint(true)
	return t
}

func (t *tracker) backup(seat int) *backup { return t.bySeat[seat] }

// identify notes who speaks for a seat. Of a new id nothing is known.
func (t *tracker) identify(seat int, id uint64) *backup {
	b := t.backup(seat)
	if b.id != id {
		t.g.feedRaft() // what the old id has acknowledged may have been counted
		t.lapse(b, 0)
		*b = backup{seat: seat, id: id}
		t.retries, t.retryAt, t.rush = 0, 0, true
		t.scheduleChores()
	}
	b.heard, b.lost = t.n.now, false
	return b
}

func (t *tracker) onAnswer(seat int, m *raftMessage) {
	b := t.identify(seat, m.from)
	b.outside = false
	if m.kind != pb.MsgAppResp {
		b.steady = (b.steady || b.seat == 0) && b.match >= max(t.beatLast, 1)
		return
	}
	b.steady = !m.reject
	if b.steady {
		t.matched(b, m.index)
		return
	}
	t.lapse(b, b.match)
	b.sent = b.match
	if m.hint < t.g.store.Log.Before.Index {
		t.offer(b)
	}
	t.scheduleChores() // the refusal may be a late one, which nothing else answers
}

// replicate sends an append, or holds it back.
func (t *tracker) replicate(m raftMessage) {
	if m.term != t.term || seatOf(m.to) == t.g.seat {
		return // the latter is for this seat's former id
	}
	b := t.backup(seatOf(m.to))
	if m.to != b.id && b.heard != 0 || b.seatless {
		return
	}
	if h := &b.held; h.to == m.to && h.index+uint64(len(h.entries)) == m.index {
		h.entries, h.commit = append(h.entries, m.entries...), m.commit
	} else {
		t.release(b)
		m.entries = append(b.held.entries, m.entries...)
		b.held = m
	}
	for _, e := range m.entries {
		b.heldBytes += len(e.Data) + wal.EntryOverhead
	}
	if !b.steady || b.eager && m.index+uint64(len(m.entries)) > b.sent || b.heldBytes > maxHeldBytes || !t.g.members.votes(m.to) {
		t.release(b)
	}
	t.scheduleChores()
}

func (t *tracker) release(b *backup) {
	if m := b.held; m.to != 0 {
		for m.to == b.id && len(m.entries) > 0 && (m.index < b.match || b.steady && m.index < b.sent) {
			m.logTerm, m.index, m.entries = m.entries[0].GetTerm(), m.index+1, m.entries[1:]
		}
		b.sent = max(b.sent, m.index+uint64(len(m.entries)))
		t.g.sendRaft(m)
		clear(b.held.entries)
		b.held, b.heldBytes = raftMessage{entries: b.held.entries[:0]}, 0
	}
}

// sparesDisk reports whether the leader may leave a window off its own disk for now, and have its keepers make the
// quorum. A keeper syncs once for all its logs, and a sync for each kernel would be most of what the disk does.
func (t *tracker) sparesDisk() bool {
	if !t.keepersSync() {
		return false
	}
	return !t.rush && t.g.commit >= t.changing && t.keepingUp(t.onDisks()) > commit.Relays(t.g.size()) && !t.g.hasSeatlessVoters()
}

func (t *tracker) ails(b *backup) bool { return t.n.ails(t.g.seats[b.seat]) }

func (t *tracker) keepersSync() bool {
	return t.g.seat == 0 && t.n.cfg.Mode.SavesBySync() && t.n.cfg.Layout.Keepers() > 0
}

// fans reports whether mail goes through seats side by side. A stand-in's always has its own among them.
func (t *tracker) fans() bool {
	return t.keepersSync() || t.n.journal != nil && t.n.cfg.Mode.SavesBySync() && t.n.cfg.Switches.On(tuning.OwnCopies)
}

// onDisks is the last entry that is known to be committed. Raft may not have heard of that yet, or may count a write that the leader has put off.
func (t *tracker) onDisks() uint64 {
	written := t.g.store.Written()
	if failpoint.On(failpoint.CountUnwrittenEntry) {
		written = t.g.store.Log.LastIndex()
	}
	index := min(t.g.commit, written)
	if !t.isChanging() {
		return max(index, t.quorum(written).Committed())
	}
	if t.g.hasSeatlessVoters() {
		return index
	}
	everywhere := t.g.commit
	for _, b := range t.backups {
		everywhere = min(everywhere, b.match)
	}
	return max(index, everywhere)
}

// isChanging reports that the term's first entry or a change of members has yet to commit. Only Raft counts a quorum then.
func (t *tracker) isChanging() bool {
	return t.g.commit < t.changing || len(t.g.members.outgoing) > 0 || t.g.hasSeatlessVoters()
}

func (t *tracker) down(instance int) {
	for _, b := range t.backups {
		if t.g.seats[b.seat] == instance {
			b.lost = true
			t.lapse(b, 0)
		}
		if t.g.seats[b.seat] == instance && b.steady {
			b.steady, b.eager, t.rush = false, false, true
			t.scheduleChores()
		}
	}
}

// heartbeat makes Raft find out where each backup is, and send what it lacks.
func (t *tracker) heartbeat() {
	if t.n.now-t.beatAt >= millisecond {
		t.beatAt, t.beatLast, t.rush = t.n.now, t.g.store.Log.LastIndex(), true
		t.shipToEager(lazily)
		t.g.toRaft().Tick()
	}
}

func (t *tracker) scheduleChores() {
	t.choresAt = min(t.choresAt, t.n.now+choresEvery+2*t.n.lag.ofHost(t.n.now))
}

// step sends what can be held back no longer, and reports whether the chores are due. idle says that the kernel may have no window for long.
func (t *tracker) step(idle bool) (chores bool) {
	g := t.g
	t.admit()
	t.endSparing()
	chores = t.n.fire(&t.choresAt)
	if !t.stillLeads() {
		return false
	}
	t.findLate()
	urgent := t.n.fire(&t.hurryAt) || t.rush || t.isChanging() || !t.hasEagerQuorum() && t.onDisks() < g.store.Log.LastIndex()
	catchUp := urgent || chores && (idle || !t.shipAtLeisure())
	if catchUp || g.unfed.isLong() {
		g.feedRaft()
	}
	if catchUp {
		t.rush = false
		for _, b := range t.backups {
			// A busy kernel's next window will carry the notice of a commit.
			if urgent || !b.eager || idle {
				t.release(b)
			}
		}
	}
	if (t.n.fire(&t.writeAt) || urgent && t.onDisks() < g.store.Log.LastIndex()) && g.store.Flush() {
		t.n.again = true
	}
	return chores
}

// shipAtLeisure brings the backups of a kernel with slack up to date, if all take entries as they come, and reports whether it did.
// Raft's own append would wake a keeper, and its answer the leader.
func (t *tracker) shipAtLeisure() bool {
	if t.g.lead.progress.timer > t.n.now+choresEvery {
		return false // its note that all is quiet must not overtake the entries
	}
	for _, b := range t.backups {
		if !t.isFit(b) || t.laneTo(b, true) != Mail {
			return false
		}
	}
	if !t.n.cfg.Switches.Use(tuning.QuietChores) {
		return false
	}
	for _, b := range t.backups {
		if !b.eager {
			t.ship(b, lazily, true)
		}
	}
	return true
}

// stillLeads lets Raft catch up with what it has been told, which may end the term.
func (t *tracker) stillLeads() bool {
	t.g.drain()
	return t.g.lead != nil && t.g.term == t.term
}

// chores retries whatever may have been lost, and tells the backups when all is quiet. They stop
// when there is nothing left to do, so an idle group sends nothing.
//
// inFlight says that a commit is late, and halted that there will be no more.
func (t *tracker) chores(note *note, inFlight, halted bool) {
	log := t.g.store.Log
	t.preferFirstSeats()
	retry, behind := t.n.now >= t.retryAt || inFlight, false
	for _, b := range t.backups {
		// A late word of a closed socket, or a late refusal, leaves a backup unsteady with nothing more to be sent.
		// The kernel's own seat is asked again, or an idle kernel would never be handed back.
		stuck := b.match < t.released && b.match == b.lastMatch || b.seat == 0 && !b.steady && b.match == note.index
		owed := t.owes(b)
		lacking := owed && t.n.now-b.pulledAt > choresEvery
		if retry && (stuck || lacking) {
			t.heartbeat()
			if !t.spares(b) || b.match < log.Before.Index {
				t.offer(b)
			}
			if t.retries > 0 {
				t.n.detours.doubt(t.g.seats[b.seat])
			}
		}
		behind = behind || stuck || lacking
		b.lastMatch, b.stuckFor, b.tardy = b.match, b.stuckFor+1, b.match < t.released
		if !stuck {
			b.stuckFor = 0
		}
		if note.quiet > 0 && b.noted != note.index {
			b.noted = note.index
			t.g.send(b.seat, frameNote, note)
		}
		moving := b.match < note.index && !stuck || owed && !lacking
		if moving || b.noted != note.index && !halted {
			t.scheduleChores()
		}
		if b.checkpoint < log.Base.Index && !owed {
			t.choresAt = min(t.choresAt, b.arrears.since+sparedFor)
		}
	}
	t.released = note.index
	if !behind {
		t.retries, t.retryAt = 0, 0
		return
	}
	if retry {
		t.retryAt = t.n.now + t.n.stretch(backoff(choresEvery/2, 2*second, t.retries))
		t.retries++
	}
	t.choresAt = min(t.choresAt, t.retryAt)
}
