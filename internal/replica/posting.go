package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A commit by Raft's own rule wakes a backup, and then the leader again. On one host neither is needed. A write to
// a queue that has returned is the reader's, so it can stand for the backup's acknowledgement, and the backup can sleep.
// A window that is so posted to every backup, and written to the leader's disk, is committed there and then.
//
// This is the leader's side, and queue.go the backup's. spec/posted is the model. The rules are:
//   - A queue is for one term and one pair of ids, and counts only once the backup has accepted it.
//   - Each post follows an entry that the backup has acknowledged, or that is before it in the queue. So none can be refused.
//   - If any backup's queue does not take a window, it is committed by Raft's own rule.
//   - A post is no word from the backup. It renews no lease.
//
// Raft is told of posted entries only when it is next needed, all at once, and then of the acknowledgements that they stand for.

const (
	// A queue has room for queueRoom, of which a post takes postOverhead more than its size. The backup is woken when
	// a quarter is used.
	queueRoom    = 384 << 10
	postOverhead = 1 << 10
	// handshakeGap is the least time from one try at opening a queue to the next.
	handshakeGap = choresEvery
)

// handshake names a queue.
type handshake struct{ to, from, term, nonce uint64 }

func (h *handshake) code(c *coder) {
	for _, v := range [...]*uint64{&h.to, &h.from, &h.term, &h.nonce} {
		c.uint(v)
	}
}

// posted is one write to a queue.
type posted struct {
	previous position
	commit   uint64
	entries  []*pb.Entry
}

func (p *posted) code(c *coder) {
	p.previous.code(c)
	c.uint(&p.commit)
	codeEntries(c, &p.entries)
}

// outlet is the leader's end of a backup's queue.
type outlet struct {
	writer   QueueWriter
	nonce    uint64
	accepted bool
	retryAt  int64
	// index is the last entry that was written, to this queue or an earlier one of the same backup.
	index uint64
	// unread is the room that may be in use. Of that, the backup has been woken to read nudged, which goes up to nudgedIndex.
	unread, nudged int
	nudgedIndex    uint64
}

func (o *outlet) close() {
	if o.writer != nil {
		o.writer.Close()
	}
	*o = outlet{index: o.index, retryAt: o.retryAt}
}

func (o *outlet) acknowledged(match uint64) {
	switch {
	case match >= o.index:
		o.unread, o.nudged = 0, 0
	case match >= o.nudgedIndex:
		o.unread, o.nudged = o.unread-o.nudged, 0
	}
}

func (t *tracker) onHandshake(seat int, h *handshake) {
	if o := &t.backup(seat).outlet; o.writer != nil && o.nonce == h.nonce {
		o.accepted = true
	}
}

// openQueue tries for a queue, if b has none that it has accepted.
func (t *tracker) openQueue(b *backup) {
	g, n, o := t.g, t.n, &b.outlet
	if o.accepted || !b.steady || n.now < o.retryAt {
		return
	}
	o.close()
	o.nonce, o.retryAt = n.cfg.Rand.Uint64(), n.now+n.stretch(handshakeGap)
	o.writer = n.cfg.OpenQueue(g.seats[b.seat], appendFrame(nil, frameQueue, g.kernel, &handshake{b.id, g.id, t.term, o.nonce}))
}

// post commits e, which is the next entry of the log, or reports that Raft must.
func (t *tracker) post(e *pb.Entry) bool {
	g, log := t.g, t.g.store.log
	if t.n.cfg.OpenQueue == nil || g.seat != 0 || t.n.cfg.Layout.Keepers() == 0 {
		return false
	}
	// Backups that have been told of a quiet spell do not watch. They must really hear that it is over.
	possible := !t.toldQuiet && max(g.commit, t.posted) == log.lastIndex() && len(g.members.outgoing) == 0
	t.toldQuiet = false
	for _, b := range t.backups {
		t.openQueue(b)
		possible = possible && b.outlet.accepted && b.steady && g.members.votes(b.id) && t.hasRoom(b, e)
	}
	if !possible || slices.ContainsFunc(t.backups, func(b *backup) bool { return !t.write(b, e) }) {
		return false
	}
	t.n.cfg.Breakpoint.atEntries(Proposed, g.kernel, t.postRecord.entries[len(t.postRecord.entries)-1:])
	g.store.append(append(t.postRecord.entries[:0], e))
	g.ahead, t.posted, t.n.again = g.ahead+1, e.GetIndex(), true
	t.scheduleChores()
	return true
}

// hasRoom reports whether b's queue can take e, and all before it that b may lack.
func (t *tracker) hasRoom(b *backup, e *pb.Entry) bool {
	log, has := t.g.store.log, max(b.match, b.outlet.index)
	if has < log.before.index || has >= e.GetIndex() {
		return false
	}
	room := queueRoom - b.outlet.unread - postOverhead - len(e.Data)
	for _, earlier := range log.since(has) {
		if room < 0 {
			break
		}
		room -= len(earlier.Data) + entryOverhead
	}
	return room >= 0
}

func (t *tracker) write(b *backup, e *pb.Entry) bool {
	log, o, p := t.g.store.log, &b.outlet, &t.postRecord
	has := max(b.match, o.index)
	p.previous.index, p.commit = has, e.GetIndex()-1
	p.previous.term, _ = log.Term(has)
	p.entries = append(append(p.entries[:0], log.since(has)...), e)
	t.postBuf = appendRecord(t.postBuf[:0], p)
	if !o.writer.Write(t.postBuf) {
		o.close()
		return false
	}
	o.index, o.unread = e.GetIndex(), o.unread+len(t.postBuf)+postOverhead
	if o.nudged == 0 && o.unread > queueRoom/4 {
		t.nudge(b)
	}
	return true
}

// nudge wakes a backup, which then reads its queue, and acknowledges what was there.
func (t *tracker) nudge(b *backup) {
	o := &b.outlet
	o.nudged, o.nudgedIndex = o.unread, o.index
	t.g.send(b.seat, frameNote, &note{term: t.term, index: o.index})
}

// toRaft returns the Raft node for a change, once that knows of all that has been posted. Nothing else may change it.
func (g *group) toRaft() *raft.RawNode {
	g.reportPosts()
	g.stirred = true
	return g.raft
}

// reportPosts tells Raft of the entries that have been posted.
func (g *group) reportPosts() {
	if g.ahead == 0 {
		return
	}
	g.drain()
	log, t := g.store.log, &g.lead.tracker
	proposal := inbound{raftMessage: raftMessage{kind: pb.MsgProp, from: g.id, entries: slices.Clone(log.entries[len(log.entries)-g.ahead:])}}
	if err := g.raft.Step(proposal.forRaft()); err != nil {
		panic(err)
	}
	g.ahead, g.stirred = 0, true
	for _, id := range g.members.voters {
		if id != g.id {
			g.stepRaft(&raftMessage{kind: pb.MsgAppResp, to: g.id, from: id, term: g.term, index: t.posted})
		}
	}
	g.drain()
}
