package replica

import (
	"errors"
	"fmt"
	"slices"

	"rookery/internal/machine"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wire"
	"rookery/internal/storage/chunkfile"
)

// A seat pulls the chunks of the checkpoint on offer, and those of its own that it has found damaged (snapshot/chunks.go). A chunk
// is known by its hash, so any seat may give it, whatever its role or its term.

const (
	// A seat sends a marker after pullPatience (flow.go). It asks another once its source has been silent for sourcePatience, or
	// has answered and yet sent nothing for queuePatience.
	pullPatience, sourcePatience, queuePatience = 200 * millisecond, 2 * second, 60 * second
	// mostRemoved files are removed in each removalGap, since Linux frees their pages meanwhile.
	mostRemoved, removalGap = 32, 10 * millisecond
	// mendPatience is how long a leader waits for a copy of a damaged chunk that a backup needs.
	mendPatience = 5 * second
)

// A chunkPart is the bytes of a chunk from at up to end. With no data it asks for them, or as an answer says that the seat lacks them.
type chunkPart struct {
	chunk   machine.Chunk
	at, end int64
	// lacks, in a pull for the checkpoint on offer, is how much of that is yet to come.
	lacks int64
	data  []byte
}

func (p *chunkPart) Code(c *wire.Coder) {
	snapshot.CodeChunk(c, &p.chunk)
	wire.Number(c, &p.at)
	wire.Number(c, &p.end)
	wire.Number(c, &p.lacks)
	c.Rest(&p.data)
}

// chunkWork is what a seat is doing about its chunks.
type chunkWork struct {
	pull chunkPull
	// busy says that one is being checked or written in the background.
	busy bool
	// turn counts the pulls that no seat could serve. It does nothing more before restUntil, and removes nothing before removeAt.
	turn                int
	restUntil, removeAt int64
	// unserved is the chunk of the last such pull that was to mend one.
	unserved machine.Chunk
	// looked and scrubbed are how far those have gone round (chunkscrub.go).
	looked, scrubbed int
}

// A chunkPull is for one chunk, which is written only once all of it has come and is right.
type chunkPull struct {
	chunk machine.Chunk
	lacks int64
	data  []byte
	// The flow is from a seat, and so many have been given up before that. isMixed says that some of data came from those.
	flow
	from, givenUp int
	isMixed       bool
	// The source was last asked anything, last answered, and last sent a part or was turned to.
	askedAt, heardAt, servedAt int64
}

func (g *group) stepChunks() {
	w, n, chunks := &g.chunkWork, g.n, g.store.Chunks()
	if !chunks.HasChores() {
		w.pull.data = nil
		return
	}
	if n.reached(w.removeAt) && chunks.RemoveGarbage(g.store.Disk, mostRemoved) {
		w.removeAt = n.now + removalGap
		n.reached(w.removeAt) // so that the Node steps then
	}
	c, forOffer := chunks.Missing()
	needed := forOffer
	if forOffer = forOffer && g.wantsChunks(); !forOffer {
		c, needed = chunks.Damaged(w.turn)
	}
	p := &w.pull
	isPulling := p.chunk == c && p.data != nil
	switch {
	case w.busy || !needed || !n.reached(w.restUntil):
	case !isPulling && chunks.IsUnchecked(c): // a pull could write the file under the check
		disk, syncs := n.realDisk(), !forOffer && g.store.Syncs()
		g.workOnChunk(func() error {
			if !chunks.Check(c) || !syncs {
				return nil
			}
			return errors.Join(chunks.Sync(c), disk.Sync()) // whoever has put it back need not have
		})
	case !isPulling:
		*p = chunkPull{chunk: c, data: make([]byte, 0, c.Size), from: (g.seat + 1) % len(g.seats), flow: p.flow, heardAt: n.now, servedAt: n.now}
		g.restart(&p.flow, 0)
		if forOffer {
			p.from, p.lacks = seatOf(g.fetch.offer.from), chunks.MissingBytes()
		}
		g.askForParts()
	case n.now >= p.heardAt+n.stretch(sourcePatience) || n.now >= p.servedAt+queuePatience:
		g.askAnotherSeat()
	case n.reached(p.askedAt + n.stretch(pullPatience)):
		g.sendMarker(p.from, &p.flow)
		g.awaitParts()
	}
}

func (g *group) askForParts() {
	p := &g.chunkWork.pull
	for size := int64(p.chunk.Size); p.asked < min(size, p.reach(int64(len(p.data)), farChunks)); {
		end := min(size, p.asked+snapshot.ChunkSize)
		g.send(p.from, framePullPart, &chunkPart{chunk: p.chunk, at: p.asked, end: end, lacks: p.lacks})
		p.asked = end
	}
	g.awaitParts()
}

func (g *group) awaitParts() {
	p := &g.chunkWork.pull
	p.askedAt = g.n.now
	g.n.reached(p.askedAt + g.n.stretch(pullPatience)) // so that the Node steps then
}

func (g *group) askAnotherSeat() {
	w := &g.chunkWork
	p := &w.pull
	p.givenUp++
	if p.givenUp >= len(g.seats)-1 {
		if p.lacks == 0 {
			w.unserved = p.chunk
			g.store.Chunks().Reread(p.chunk)
		}
		w.pull, w.turn, w.restUntil = chunkPull{}, w.turn+1, g.n.now+pullPatience
		g.n.reached(w.restUntil) // so that the Node steps then
		return
	}
	p.from = (p.from + 1) % len(g.seats)
	if p.from == g.seat {
		p.from = (p.from + 1) % len(g.seats)
	}
	p.isMixed, p.heardAt, p.servedAt = len(p.data) > 0, g.n.now, g.n.now
	g.restart(&p.flow, int64(len(p.data)))
	g.askForParts()
}

func (g *group) noteSourceLives() {
	p := &g.chunkWork.pull
	if p.heardAt = g.n.now; p.lacks > 0 {
		g.fetch.heardAt = g.n.now
	}
}

func (g *group) onPullPart(seat int, p *chunkPart) {
	if p.at < 0 || p.at >= p.end || len(p.data) > 0 || p.end > min(int64(p.chunk.Size), p.at+snapshot.ChunkSize) {
		return
	}
	n, chunks := g.n, g.store.Chunks()
	// The data is the rest of the frame, so it can be read straight into place.
	head := appendFrame(n.buf, framePart, n.address(g.kernel), p)
	frame := slices.Grow(head, int(p.end-p.at))[:len(head)+int(p.end-p.at)]
	n.buf = wire.Reuse(frame)
	served := chunks.Has(p.chunk) && chunks.ReadAt(p.chunk, frame[len(head):], p.at) == nil
	if !served {
		chunks.Suspect(p.chunk)
		frame = frame[:len(head)]
	}
	n.dispatch(g.seats[seat], Bulk, frame)
	if g.lead != nil && p.lacks > 0 && seat != g.seat {
		g.lead.notePull(seat, p, served)
	}
}

// notePull is for a backup that is pulling the checkpoint. The leader may have had the only copy of a chunk that has rotted.
// It then gives way, since a replay makes that again.
func (l *leader) notePull(seat int, p *chunkPart, served bool) {
	b, g := l.tracker.backup(seat), l.g
	if served {
		b.pulledAt, b.chunksOwed, b.deniedSince = l.n.now, max(1, p.lacks-p.at), 0
		return
	}
	switch {
	case !slices.Contains(g.store.Chunks().Named(), p.chunk): // it is of an earlier offer
	case b.deniedSince == 0:
		b.deniedSince = l.n.now
	case l.n.now > b.deniedSince+l.n.stretch(mendPatience):
		g.logf("%s, and a backup needs it, so another seat is to lead", g.chunkTrouble())
		g.leave()
		l.n.again = true
	}
}

func (g *group) onPart(seat int, part *chunkPart) {
	p, s := &g.chunkWork.pull, g.store
	if p.data == nil || part.chunk != p.chunk || seat != p.from || part.at != int64(len(p.data)) {
		return
	}
	p.data, p.servedAt = append(p.data, part.data...), g.n.now
	p.noteProgress()
	g.noteSourceLives()
	switch c, data := p.chunk, p.data; {
	case len(part.data) == 0:
		g.askAnotherSeat()
	case len(data) < int(c.Size):
		g.askForParts()
	case !chunkfile.Is(c, data):
		if p.data = p.data[:0]; p.isMixed { // it may not be this seat's fault
			p.isMixed = false
			g.restart(&p.flow, 0)
			g.askForParts()
			return
		}
		g.send(seat, frameSuspect, &chunkPart{chunk: c})
		g.askAnotherSeat()
	default:
		chunks, disk, mends := s.Chunks(), g.n.realDisk(), p.lacks == 0
		if mends {
			g.logf("%s is replaced by instance %d's copy", disk.Path(chunks.Name(c)), g.seats[seat])
		}
		syncs := mends && s.Syncs() // those of an offer are synced with its chain
		*p = chunkPull{flow: p.flow}
		g.workOnChunk(func() error {
			if err := chunks.Put(c, data); err != nil || !syncs {
				return err
			}
			return errors.Join(chunks.Sync(c), disk.Sync())
		})
	}
}

// workOnChunk checks or writes one beside the loop.
func (g *group) workOnChunk(work func() error) {
	w, n := &g.chunkWork, g.n
	w.busy = true
	n.cfg.Host.Background(work, func(err error) {
		w.busy, g.stepAt = false, 0
		if n.groups == nil || n.byKernel[g.kernel] != g {
			return
		}
		defer n.catch()
		if n.cfg.Room != nil && err != nil && n.cfg.Room.Lacked(err) {
			w.restUntil, g.refusedAt, err = n.now+second, n.now, nil
		}
		diskio.Must(err)
		if f := &g.fetch; g.wantsChunks() {
			f.reserved, f.pulledAt = 0, n.now // it claims room anew, for what is left
		}
	})
}

// wantsChunks reports that the chain on offer has come, and that there is room for its chunks.
func (g *group) wantsChunks() bool {
	f := &g.fetch
	return f.offer != nil && f.listed == f.offer.checkpoint && !g.waitsForRoom()
}

// hasChunksOnOffer is for a chain that has come whole.
func (g *group) hasChunksOnOffer() bool {
	f, chunks := &g.fetch, g.store.Chunks()
	isNew := f.listed != f.offer.checkpoint
	if isNew {
		list, err := f.offer.checkpoint.ReadChunks(f.file)
		if err != nil {
			g.dropFetch()
			return false
		}
		f.listed, f.chunks = f.offer.checkpoint, list
		chunks.SetWanted(list)
	}
	if _, some := chunks.Missing(); !some {
		return true
	}
	if isNew {
		f.reserved = 0
		g.store.Sweep() // of what only an earlier offer had
	}
	f.syncing = nil
	g.tendClaim()
	return false
}

// chunkTrouble is empty unless the seat's checkpoint lacks a chunk.
func (g *group) chunkTrouble() string {
	chunks := g.store.Chunks()
	if c, some := chunks.Damaged(0); some {
		return fmt.Sprintf("%s is missing or damaged, and no other seat has given a copy yet", g.store.Disk.Path(chunks.Name(c)))
	}
	return ""
}

// lacksChunkForGood reports that the seat's checkpoint lacks a chunk, and that no other seat has given it when asked.
func (g *group) lacksChunkForGood() bool {
	c, chunks := g.chunkWork.unserved, g.store.Chunks()
	return !chunks.Has(c) && slices.Contains(chunks.Named(), c)
}

// giveUpForChunk is for an engine that has failed to read one. The log is sound, and the seat gets another copy as it joins again.
func (l *leader) giveUpForChunk(err error) {
	if len(l.g.seats) == 1 {
		l.halt(err.Error())
		return
	}
	l.g.logf("%v, so another seat is to lead", err)
	l.g.leave()
	l.n.again = true
}

// owe notes how a checkpoint's chunks differ from the last one's, and reports whether some backup's differ from it.
func (t *tracker) owe(change snapshot.ChunkChange) (some bool) {
	for _, b := range t.backups {
		b.chunksOwed = min(b.chunksOwed+change.Added+min(change.Freed, 1), t.g.store.Log.Base.ChunkBytes+1)
		some = some || b.chunksOwed > 0
	}
	return some
}

// namesDamage reports that the checkpoint which has been written names a chunk that is not whole, and that only the log can still make again.
func (v *saver) namesDamage() bool {
	chunks := v.store.Chunks()
	return slices.ContainsFunc(v.chain.Chunks, func(c machine.Chunk) bool { return !chunks.Has(c) && !slices.Contains(chunks.Named(), c) })
}

// chunksAreDue reports that only a checkpoint can free the chunks which the machine has dropped, or spare a successor making its new ones again.
func (v *saver) chunksAreDue(p *progress) bool {
	const much, rest = 128 << 20, 2 * second
	c := p.chunks
	return c != snapshot.ChunkChange{} &&
		(c.Refused || c.Added+c.Freed >= much || c.Freed > 0 && v.room.pressed() || p.idle && v.n.reached(v.orderedAt+rest))
}
