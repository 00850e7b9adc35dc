package replica

import (
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/machine"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wal"
	"rookery/internal/replication/wire"
)

// Checkpoints travel beside Raft. The leader offers its newest to the backups (but see successor.go), and a backup pulls
// the part of the chain that it lacks, chunk by chunk: so a slow backup has little waiting for it, and holds up nobody.

// farChunks is how many chunks a backup asks for at once between hosts, where a round trip takes longer than one is in passing.
const farChunks = 8

// A leader that sends no chunk for chunkPatience has stopped.
const chunkPatience = 10 * second

type offer struct {
	to, from, term uint64
	checkpoint     snapshot.Checkpoint
	members        members
}

func (o *offer) Code(c *wire.Coder) {
	c.Uint(&o.to)
	c.Uint(&o.from)
	c.Uint(&o.term)
	o.checkpoint.Code(c)
	o.members.Code(c)
}

// chunk is the bytes of a chain from at up to end.
type chunk struct {
	chain   uint64
	at, end int64
	data    []byte
}

func (k *chunk) Code(c *wire.Coder) {
	c.Uint(&k.chain)
	wire.Number(c, &k.at)
	wire.Number(c, &k.end)
	c.Rest(&k.data)
}

// held says which checkpoint a backup has, or that a chain failed its checksum.
type held struct{ id, index, damaged uint64 }

func (h *held) Code(c *wire.Coder) {
	c.Uint(&h.id)
	c.Uint(&h.index)
	c.Uint(&h.damaged)
}

func (t *tracker) offer(b *backup) {
	g := t.g
	if base := g.store.Log.Base; b.checkpoint < base.Index || b.match < base.Index {
		g.send(b.seat, frameOffer, &offer{b.id, g.id, t.term, base, g.members})
	}
}

// passOver tells a backup that others have been offered the checkpoint at index.
type passOver struct{ index uint64 }

func (p *passOver) Code(c *wire.Coder) { c.Uint(&p.index) }

// offerAll tells every backup of a new checkpoint.
func (t *tracker) offerAll(transient bool) {
	t.noteCheckpoint(transient)
	for _, b := range t.backups {
		t.release(b)
		b.passedOver = t.spares(b)
		if b.passedOver {
			t.g.send(b.seat, framePassOver, &passOver{t.g.store.Log.Base.Index})
		} else {
			t.offer(b)
		}
	}
	t.scheduleChores()
}

// copying reports that some successor is in the middle of the checkpoint.
func (t *tracker) copying() bool {
	return slices.ContainsFunc(t.backups, func(b *backup) bool {
		return t.owes(b) && t.isSuccessor(b) && !t.n.reached(b.pulledAt+t.n.stretch(silence))
	})
}

func (l *leader) onPull(seat int, k *chunk) {
	s := l.g.store
	if k.chain != s.Log.Base.Chain || k.at < 0 || k.at >= k.end || len(k.data) > 0 || k.end > min(s.Log.Base.Size, k.at+snapshot.ChunkSize) {
		return
	}
	f := s.OpenChain(k.chain)
	defer f.Close()
	// The data is the rest of the frame, so it can be read straight into place.
	n := l.n
	head := appendFrame(n.buf, frameChunk, n.address(l.g.kernel), k)
	frame := slices.Grow(head, int(k.end-k.at))[:len(head)+int(k.end-k.at)]
	n.buf = wire.Reuse(frame)
	err := diskio.ReadFull(f, frame[len(head):], k.at)
	if errors.Is(err, diskio.ErrDamaged) {
		l.replaceDamaged(l.tracker.backup(seat))
		return
	}
	diskio.Must(err)
	l.tracker.backup(seat).pulledAt = n.now
	n.dispatch(l.g.seats[seat], Bulk, frame)
}

func (l *leader) onHeld(seat int, h *held) {
	b := l.tracker.backup(seat)
	if b.id != h.id {
		return
	}
	if h.index > b.checkpoint {
		b.checkpoint, b.hunger = h.index, hunger{}
	}
	if b.checkpoint >= l.g.store.Log.Base.Index {
		b.arrears, b.chainSize = arrears{}, l.g.store.Log.Base.Size
		b.chunksOwed, b.deniedSince = 0, 0
	}
	if base := l.g.store.Log.Base; h.damaged != 0 && h.damaged == base.Chain && !l.savesUnaided() {
		l.g.logf("the checkpoint here is damaged, and will be taken again")
		l.replaceDamaged(b)
	}
}

// savesUnaided reports that a checkpoint is under way, and waits for no commit.
func (l *leader) savesUnaided() bool { return l.saver.saving != nil && !l.unlogged.checkpoint }

// replaceDamaged asks for a new checkpoint, because b could not copy the present one. Taking it needs a
// commit. If every quorum needs a backup that is waiting for it, or an id that is gone, there will be none.
// The seat then does as it would after a restart with this disk, and recovery finds a good copy.
func (l *leader) replaceDamaged(b *backup) {
	g, log := l.g, l.g.store.Log
	l.saver.wanted, l.saver.wholeWanted, b.damaged = true, true, log.Base.Chain
	mayAcknowledge := func(id uint64) bool {
		if seatOf(id) == g.seat {
			return id == g.id
		}
		other := l.tracker.backup(seatOf(id))
		return other.id == id && (other.damaged != log.Base.Chain || other.match >= log.Before.Index)
	}
	if l.savesUnaided() || g.members.quorum(mayAcknowledge) {
		return
	}
	f := g.store.OpenChain(log.Base.Chain)
	err := log.Base.Verify(f)
	if f.Close(); err != nil {
		g.discard(err)
	}
}

// fetch is a backup's copy of the chain that is on offer.
type fetch struct {
	offer   *offer
	file    diskio.File
	size    int64
	sum     uint32
	syncing *chainSync // of all up to size
	// pulledAt is when it last got further, and heardAt when its source last showed that more is on its way.
	pulledAt, heardAt int64
	// chunks are those of listed, which is the last checkpoint whose chain has come whole (chunks.go).
	listed snapshot.Checkpoint
	chunks []machine.Chunk
	flow
	// gapAt is size+1 as it was when a chunk was last found to be lost.
	gapAt int64
	// There is room for all up to reserved. If that is less than is on offer, more is asked for at RetryAt.
	reserved, retryAt int64
	occupied          int64 // of the disk, by the file, when room was last asked for
}

// overfull reports that this backup gets entries faster than the checkpoints that would let it drop them.
// It then takes no more until it has one. That holds nobody up unless a quorum needs it, and then no new
// checkpoint is made, so it catches up. It never waits for a leader that has stopped sending chunks, and for room only if its log would fill the disk.
func (g *group) overfull() bool {
	f := &g.fetch
	return g.isCramped() || g.hasOffer() && !g.waitsForRoom() && !f.syncing.isDone() &&
		g.store.Log.Size > mostLogs*g.n.cfg.MaxLog+min(2*f.offer.checkpoint.Size, g.n.cfg.longestLog(f.offer.checkpoint.Size)) &&
		g.n.now-f.pulledAt < chunkPatience
}

func (g *group) dropFetch() {
	if g.fetch.file != nil {
		g.fetch.file.Close()
	}
	g.fetch, g.berth.pulling = fetch{}, Claim{}
	g.claimRoom()
}

func (g *group) onOffer(o *offer) {
	if g.raft == nil || g.lead != nil || o.to != g.id || o.term != g.term {
		return
	}
	f, s, wanted := &g.fetch, g.store, &o.checkpoint
	if wanted.Index <= s.Log.Base.Index {
		g.confirm(o)
		return
	}
	if s.IsShutOutOf(wanted.Chain) {
		g.send(seatOf(o.from), frameRotten, &held{id: g.id, index: wanted.Index, damaged: wanted.Chain}) // which asks for another
		return
	}
	if f.syncing != nil && !f.syncing.done && f.offer.term == o.term {
		return // or checkpoints that come faster than they are synced would keep it from ever using one
	}
	// A successor may offer an earlier checkpoint of the chain that its predecessor did, and nobody has the rest.
	if f.offer == nil || f.offer.checkpoint.Chain != wanted.Chain || f.offer.term != o.term {
		g.dropFetch()
		s.Growing, f.file, f.pulledAt = wanted.Chain, s.OpenChain(wanted.Chain), g.n.now
		f.retryAt = g.n.now + g.shyFor
		g.restart(&f.flow, 0)
		s.Sweep() // of any chain that was given up half way
		if base := s.Log.Base; base.Chain == wanted.Chain {
			s.CheckLength() // before the file is lengthened
			f.size, f.sum = base.Size, base.Sum
		}
	} else if f.offer.checkpoint.Size > wanted.Size {
		return
	}
	if f.offer != nil && f.offer.checkpoint == *wanted && f.asked > f.size {
		g.sendMarker(seatOf(o.from), &f.flow) // the leader has had no pull for a while
	}
	f.offer = o
	if g.pull(); f.size == wanted.Size && s.Log.Holds(wanted.Position) {
		g.confirm(o)
	}
}

func (g *group) pull() {
	f, ahead := &g.fetch, int64(1)
	if g.n.cfg.Layout.Hosts > 1 {
		ahead = farChunks
	}
	if g.waitsForRoom() && g.n.reached(f.retryAt) {
		g.reserveFetch()
	}
	f.asked = max(f.asked, f.size)
	for !g.waitsForRoom() && f.asked < min(f.offer.checkpoint.Size, f.reach(f.size, ahead)) {
		f.asked = g.askFor(f.asked)
	}
}

// reserveFetch asks for room for the rest of the chain, and for the end of the log, which is written again before the old chain goes.
// What an earlier leader's offer has left in the file is only written over.
func (g *group) reserveFetch() {
	f, size := &g.fetch, g.fetch.offer.checkpoint.Size
	var err error
	f.occupied, err = f.file.Size()
	diskio.Must(err)
	bytes := max(0, size-f.occupied) + g.store.Log.BytesAfter(f.offer.checkpoint.Position)
	if missing := g.store.Chunks().MissingBytes(); missing > 0 && f.listed == f.offer.checkpoint {
		bytes += missing + g.n.cfg.LogSpace/2 // unlike a chain, they take the place of nothing
	}
	if g.reserve(bytes, f.pulledAt) {
		f.reserved, f.pulledAt = size, g.n.now
	} else {
		f.retryAt, g.refusedAt = g.berth.room.retryAt(), g.n.now
		g.tellOfStarvation()
	}
}

// askFor pulls one chunk, and returns its end.
func (g *group) askFor(at int64) int64 {
	o := g.fetch.offer
	end := min(o.checkpoint.Size, at+snapshot.ChunkSize)
	g.send(seatOf(o.from), framePull, &chunk{chain: o.checkpoint.Chain, at: at, end: end})
	return end
}

func (g *group) onChunk(k *chunk) {
	f := &g.fetch
	if f.offer == nil || k.chain != f.offer.checkpoint.Chain || k.end <= f.size || k.end > f.offer.checkpoint.Size || k.end-k.at != int64(len(k.data)) {
		return
	}
	if k.at > f.size {
		if f.gapAt != f.size+1 {
			f.gapAt = f.size + 1
			f.slowDown()
			g.restart(&f.flow, f.size)
			g.pull()
		}
		return
	}
	k.at, k.data = f.size, k.data[f.size-k.at:]
	o := f.offer
	_, err := f.file.WriteAt(k.data, k.at)
	if g.berth.room.lacked(err) {
		g.refusedAt = g.n.now
		g.dropFetch()
		g.giveUpChain()
		return
	}
	diskio.Must(err)
	f.size, f.sum, f.pulledAt = f.size+int64(len(k.data)), wire.Checksum(f.sum, k.data), g.n.now
	whole := f.size == o.checkpoint.Size
	f.syncing = nil
	f.noteProgress()
	if whole && f.sum != o.checkpoint.Sum {
		g.send(seatOf(o.from), frameHeld, &held{id: g.id, damaged: k.chain})
		g.dropFetch()
		return
	}
	g.pull()
}

// tendClaim asks again for room that was refused. It gives back what no leader is going to fill, and half a chain that finds no room
// for the rest, since two such could wait for each other.
func (g *group) tendClaim() {
	f := &g.fetch
	abandoned := func() bool {
		if g.waitsForRoom() {
			return f.occupied > 0 && f.offer.checkpoint.Chain != g.store.Log.Base.Chain && g.n.now > f.pulledAt+roomWatch
		}
		return g.n.reached(max(f.pulledAt, f.heardAt) + g.n.stretch(chunkPatience))
	}
	switch {
	case g.berth.isPulling() && (f.offer.term != g.term || abandoned()):
		g.dropFetch()
		g.store.Growing = 0
		g.store.Sweep()
	case g.waitsForRoom():
		if g.pull(); g.waitsForRoom() {
			g.n.reached(f.retryAt) // so that the Node steps then
		}
	}
}

// stepFetch puts a checkpoint that has arrived whole to use.
func (g *group) stepFetch() {
	o, s := g.fetch.offer, g.store
	if o == nil {
		return
	}
	if g.fetch.size < o.checkpoint.Size {
		g.tendClaim()
		return
	}
	if !g.hasChunksOnOffer() {
		return
	}
	k := o.checkpoint
	if g.fetch.syncing == nil {
		g.fetch.syncing = g.n.syncChain(s, g.fetch.file, g.fetch.chunks)
	}
	if !g.fetch.syncing.isDone() {
		return
	}
	continues := s.Log.Holds(k.Position)
	if continues && !g.raftHasCommitted(k.Index) {
		return // Raft must first hear that the entries it covers are committed
	}
	g.shyFor = 0
	g.dropFetch()
	if continues {
		s.Rebase(k)
	} else {
		// Whatever is here is either covered by the checkpoint, or was never committed. To Raft this
		// is a restart that forgets neither term nor vote.
		s.Replace(wal.EmptyLog(k))
		if o.members.index > g.members.index {
			g.members = o.members
		}
		g.startRaft()
		g.leaderID = 0
		g.checkCaughtUp()
		g.takeNames()
	}
	g.confirm(o)
}

// confirm tells the leader, and its Raft, that all up to the checkpoint on offer is here.
func (g *group) confirm(o *offer) {
	seat := seatOf(o.from)
	g.send(seat, frameHeld, &held{id: g.id, index: g.store.Log.Base.Index})
	if o.term == g.term && o.checkpoint.Index > 0 {
		g.sendRaft(raftMessage{kind: pb.MsgAppResp, to: o.from, from: g.id, term: g.term, index: o.checkpoint.Index})
	}
}

// discard gives up a log whose checkpoint is damaged, or of another history. The seat then joins like one that was wiped. A read that merely failed stops the Node instead.
func (g *group) discard(why error) {
	if diskio.IsError(why) {
		diskio.Must(why)
	}
	g.logf("%v; the log here will be replaced", why)
	g.leave()
	s := g.store
	s.Doubt, s.Unread, s.Kept = wal.DoubtCorrupt, nil, append(s.Kept, s.Log.Name, s.ChainName(s.Log.Base.Chain))
	if s.Lineage = nil; why == wal.ErrForked {
		s.Doubt = wal.DoubtForked
	}
	s.Replace(wal.EmptyLog(snapshot.Checkpoint{}))
	g.openMark(false)
	g.n.again = true
}
