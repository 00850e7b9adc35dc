package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/failpoint"
	"rookery/internal/replication/commit"
	"rookery/internal/tuning"
)

// This is the leader's side of append.go: which backups are shipped each window, and which relay its mail.

const (
	// lapse is how long a backup has to acknowledge what it is shipped. After that another takes its place, and its mail is repeated.
	lapse = 2*ackTick + 20*millisecond
	// mostLapse bounds what a slow host or network adds to that.
	mostLapse = 200 * millisecond
	// disgrace is how long a backup that has lapsed is passed over for one that has not.
	disgrace = second
)

// shipping is what a leader has sent a backup.
type shipping struct {
	sent uint64 // by Raft or without it
	// asked is the last entry for which it has been asked to answer, with that haste.
	asked uint64
	haste haste
	// dueAt is when it must have answered what it has been shipped, or zero. It is late from then until it does.
	dueAt, lateAt int64
	late          bool
	// overdue takes the place of late for a keeper that syncs: it is given no mail, and still all entries.
	overdue bool
	// relays says that mail has gone through it since it last lapsed.
	relays bool
	// unfed says that Raft has not heard of its last acknowledgement.
	unfed bool
}

// isFit reports whether a backup takes entries as they come.
func (t *tracker) isFit(b *backup) bool {
	return b.steady && !b.late && b.sent >= t.g.store.Log.Before.Index && t.g.members.votes(b.id) && !t.ails(b)
}

func (t *tracker) quorum(saved uint64) commit.Quorum {
	t.views = t.views[:0]
	for _, b := range t.backups {
		t.views = append(t.views, commit.Backup{ID: b.id, Votes: t.g.members.votes(b.id), Match: b.match, Fit: t.isFit(b) && !b.overdue, Eager: b.eager})
	}
	return commit.Quorum{Saved: saved, Backups: t.views}
}

// relays returns those for mail to an instance, if there are any: a fan where keepers sync, and otherwise a path. It is good until the next call.
func (t *tracker) relays(stamp uint64, instance int) []uint64 {
	if t.isChanging() {
		return nil
	}
	var last uint64
	if seat := slices.Index(t.g.seats, instance); seat >= 0 && seat != t.g.seat {
		last = t.backup(seat).id
	}
	// A keeper that leads may have yet to write its journal, but no path or copy of its own leaves before it has.
	if q := t.quorum(t.g.store.Log.LastIndex()); t.fans() {
		var own uint64
		if (t.g.store.HasBeenGiven(stamp) || failpoint.On(failpoint.OwnCopyUnwritten)) && t.n.cfg.Switches.On(tuning.OwnCopies) {
			own = t.g.id
		}
		t.route = q.AppendFan(t.route[:0], own)
	} else {
		t.route = q.AppendPath(t.route[:0], stamp, last)
	}
	for _, id := range t.route {
		if id != t.g.id {
			t.backup(seatOf(id)).relays = true
		}
	}
	return t.route
}

// ship sends a fit backup the entries that it has not been sent, and asks for its answer unless h is lazily.
func (t *tracker) ship(b *backup, h haste, leisure bool) {
	g, last := t.g, t.g.store.Log.LastIndex()
	if b.match == last || b.sent == last && (h == lazily || b.asked == last && b.haste >= h) {
		return
	}
	a := appended{raftMessage: raftMessage{to: b.id, from: g.id, commit: t.onDisks()}, haste: h, everywhere: last}
	if h == shortly && !t.n.cfg.FarApart {
		a.haste = atOnce
	}
	for _, other := range t.backups {
		if !t.shipsToFit || !t.isFit(other) {
			a.everywhere = min(a.everywhere, other.sent)
		}
	}
	lane := t.laneTo(b, leisure)
	a.asMail = lane == Mail
	g.sendEntries(a, b.sent, last, lane)
	if b.sent, b.asked, b.haste = last, last, a.haste; b.dueAt == 0 {
		b.dueAt = t.nextDue()
	}
}

// laneTo is the lane for a backup's entries and parcels. leisure says that nobody is in a hurry for them.
func (t *tracker) laneTo(b *backup, leisure bool) Lane {
	cfg := &t.n.cfg
	if leisure && t.g.lead.post.leisure && !cfg.FarApart && cfg.Layout.IsKeeper(t.g.seats[b.seat]) {
		return Mail
	}
	return t.n.atLeisure(Urgent, leisure)
}

func (t *tracker) nextDue() int64 {
	due := t.n.now + min(t.n.stretch(lapse), lapse+mostLapse)
	if t.fans() {
		due += syncHedge
	}
	return due
}

func (t *tracker) shipToEager(h haste) {
	for _, b := range t.backups {
		if b.eager && t.isFit(b) {
			t.ship(b, h, h == lazily || h == shortly && t.n.cfg.FarApart)
		}
	}
}

// shipToFit asks only the eager backups to answer in haste. None has to forward what it gets.
func (t *tracker) shipToFit(h haste) {
	t.shipsToFit = true
	for _, b := range t.backups {
		if t.isFit(b) && b.eager {
			t.ship(b, h, false)
		} else if t.isFit(b) {
			t.ship(b, lazily, false)
		}
	}
	t.shipsToFit = false
}

func (t *tracker) shipToAll() {
	t.shipToFit(lazily)
	for _, b := range t.backups {
		if !t.isFit(b) {
			t.g.feedRaft()
			t.release(b)
		}
	}
}

func (t *tracker) onAck(seat int, a *ack) {
	if b := t.backup(seat); a.term == t.term && a.id == b.id && a.index <= t.g.store.Log.LastIndex() {
		b.heard, b.lost, b.steady = t.n.now, false, b.steady || a.index > b.match
		b.unfed = b.unfed || a.index > b.match
		t.matched(b, a.index)
	}
}

// matched notes that a backup has saved the log up to an index.
func (t *tracker) matched(b *backup, index uint64) {
	if index <= b.match && index < b.sent {
		return
	}
	b.match, b.sent, b.late, b.overdue = max(b.match, index), max(b.sent, index), false, false
	if b.match == b.sent {
		b.dueAt = 0
	} else if b.dueAt != 0 {
		b.dueAt = t.nextDue()
	}
}

// feedAcks tells Raft, which has all of the log, how far each backup has it.
func (t *tracker) feedAcks() {
	for _, b := range t.backups {
		if b.unfed {
			b.unfed = false
			t.g.tellRaft(&raftMessage{kind: pb.MsgAppResp, to: t.g.id, from: b.id, term: t.term, index: b.match})
			t.g.drain()
		}
	}
}

// expectCommit follows a call for an answer, which should take about one trip.
func (t *tracker) expectCommit(trip int64) {
	late := hedge
	if t.fans() {
		late = syncHedge
	}
	if last := t.g.store.Log.LastIndex(); t.expected < last {
		t.expected, t.hurryAt = last, min(t.hurryAt, t.n.now+late+2*trip)
	}
}

// committed follows the commit of a window. If eager backups are lacking, it takes those that have committed it.
func (t *tracker) committed(index uint64) {
	if t.hurryAt = never; t.expected > index {
		t.expected = index
	}
	if t.fans() {
		for _, b := range t.backups {
			b.eager = t.isFit(b)
		}
		return
	}
	wanted := commit.Relays(t.g.size())
	for _, b := range t.backups {
		if b.eager = b.eager && t.isFit(b); b.eager {
			wanted--
		}
	}
	for _, b := range t.backups {
		if !b.eager && wanted > 0 && b.match >= index && t.isFit(b) {
			b.eager, wanted = true, wanted-1
		}
	}
}

// keepsUp reports whether an eager keeper is worth waiting for.
func (t *tracker) keepsUp(b *backup, committed uint64) bool {
	return b.eager && t.isFit(b) && (b.match >= committed || !b.overdue && (b.match+mostBehind >= committed || !b.tardy))
}

func (t *tracker) keepingUp(committed uint64) (count int) {
	for _, b := range t.backups {
		if t.keepsUp(b, committed) {
			count++
		}
	}
	return count
}

func (t *tracker) hasEagerQuorum() bool {
	wanted := commit.Relays(t.g.size())
	for _, b := range t.backups {
		if b.eager && t.isFit(b) {
			wanted--
		}
	}
	return wanted <= 0
}

// preferFirstSeats turns back to a backup that is well again, so that the keepers share the work as they did.
func (t *tracker) preferFirstSeats() {
	first := slices.IndexFunc(t.backups, func(b *backup) bool {
		return !b.eager && t.isFit(b) && b.match >= t.released && t.n.now > b.lateAt+disgrace
	})
	for i, b := range slices.Backward(t.backups) {
		if b.eager && 0 <= first && first < i && !t.fans() {
			b.eager, t.backups[first].eager = false, true
			return
		}
	}
}

// findLate gives up on the backups that owe an answer for too long.
func (t *tracker) findLate() {
	for _, b := range t.backups {
		if b.dueAt != 0 && t.n.reached(b.dueAt) {
			b.dueAt, b.lateAt, b.late, b.overdue = 0, t.n.now, !t.fans(), t.fans()
			t.lapse(b, b.match)
		}
	}
}

// lapse notes that a backup may have lost the mail whose stamp is after an index.
func (t *tracker) lapse(b *backup, index uint64) {
	if !b.relays {
		return
	}
	if b.relays = false; !t.lapsed || index < t.lapsedAfter {
		t.lapsed, t.lapsedAfter = true, index
	}
}

// takeLapse returns that index, once.
func (t *tracker) takeLapse() (index uint64, lapsed bool) {
	lapsed, t.lapsed = t.lapsed, false
	return t.lapsedAfter, lapsed
}
