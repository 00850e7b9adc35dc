package replica

import (
	"slices"

	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wal"
)

// A file may be removed or damaged under a Node that has it open, or that will not read it until it is needed. The seat would
// count as a good disk, and be none. So its files are looked for often, and read back now and then, and
// as soon as another program is seen to have written to one. A log is all in memory, and is
// written anew. For a chain the leader takes a whole checkpoint, and the seat is catching up until it has that.

// remindEvery is how often a seat whose chain has rotted asks for another.
const remindEvery = second

// A holding is the start of a file, as it was written.
type holding struct {
	name string
	size int64
	sum  uint32
	// needed reports whether the Node still relies on it.
	needed func() bool
	mend   func()
}

func (n *Node) holdings() (all []holding) {
	j := n.journal
	if j.Spoilt() {
		return nil // the whole disk is in doubt already
	}
	if j != nil {
		for _, s := range j.Segments {
			needed := func() bool { return slices.Contains(j.Segments, s) }
			if s.File != nil {
				all = append(all, holding{s.Name(), s.Size, s.Sum, needed, n.rewriteJournal})
			}
		}
	}
	for _, g := range n.groups {
		s := g.store
		name, base := s.Log.Name, s.Log.Base
		held := func() bool { return n.byKernel[g.kernel] == g }
		if j == nil {
			all = append(all, holding{name, s.Log.Size, s.Log.Sum, func() bool { return held() && s.Log.Name == name }, s.Rewrite})
		}
		if base.Chain != 0 {
			needed := func() bool { return held() && s.Log.Base.Chain == base.Chain && !s.HasRotted() }
			all = append(all, holding{s.ChainName(base.Chain), base.Size, base.Sum, needed, g.noteRot})
		}
		if f := g.fetch; f.offer != nil {
			needed := func() bool { return held() && g.fetch.file == f.file }
			all = append(all, holding{s.ChainName(f.offer.checkpoint.Chain), f.size, f.sum, needed, g.dropFetch})
		}
	}
	return all
}

func (n *Node) mend(h *holding, why string) {
	if h.needed() {
		n.cfg.Host.Logf("%s %s, and will be replaced", n.cfg.Disk.Path(h.name), why)
		h.mend()
	}
}

// LookForFiles mends those that have been removed. It reads back there and then as many as fit in so many bytes.
// Those that have been touched are read in the background, and the Node is not up meanwhile.
func (n *Node) LookForFiles(bytes int64) {
	defer n.catch()
	if n.groups == nil {
		return
	}
	names, err := n.realDisk().List()
	diskio.Must(err)
	slices.Sort(names)
	for _, g := range n.groups {
		g.lookForChunks(names)
	}
	for _, h := range n.holdings() {
		if _, found := slices.BinarySearch(names, h.name); !found {
			n.mend(&h, "is gone")
		} else if n.isTouched(&h) {
			n.scrubTouched(h.name)
		} else if h.size <= bytes {
			bytes -= h.size
			n.scrubNow(&h)
		}
	}
}

// isTouched leaves news of a file that is being read back for the next look, since the read may be past the place.
func (n *Node) isTouched(h *holding) bool {
	return n.cfg.Touched != nil && h.needed() && !slices.Contains(n.touched, h.name) && n.cfg.Touched(h.name, h.size)
}

// scrubTouched reads back all that is held of one file: a chain may be both in use and growing.
func (n *Node) scrubTouched(name string) {
	n.touched = append(n.touched, name)
	n.scrub(slices.DeleteFunc(n.holdings(), func(h holding) bool { return h.name != name }), 0, func(int64) {
		n.touched = slices.DeleteFunc(n.touched, func(other string) bool { return other == name })
	})
}

// Scrub reads the files back in the background, one by one, and mends those that are not as they were written. Then it calls done
// with the bytes that it has read. One that is thorough reads every chunk, and from the disk itself.
func (n *Node) Scrub(thorough bool, done func(bytes int64)) {
	n.LookForFiles(0)
	scrubChunks := n.scrubChunks
	if thorough {
		scrubChunks = n.scrubAllChunks
	}
	scrubChunks(func(bytes int64) { n.scrub(n.holdings(), bytes, done) })
}

func (n *Node) scrub(rest []holding, bytes int64, done func(int64)) {
	for ; len(rest) > 0 && n.groups != nil; rest = rest[1:] {
		h := &rest[0]
		if !h.needed() {
			continue
		}
		f, err := n.realDisk().Open(h.name)
		if err != nil {
			continue // which says nothing of the file
		}
		n.cfg.Host.Background(func() error { return h.readBack(f) }, func(err error) {
			defer n.scrub(rest[1:], bytes+h.size, done)
			defer n.catch()
			if err != nil && n.groups != nil {
				n.mend(h, "cannot be read back")
			}
		})
		return
	}
	done(bytes)
}

// readBack closes f.
func (h *holding) readBack(f diskio.File) error {
	defer f.Close()
	return (&snapshot.Checkpoint{Size: h.size, Sum: h.sum}).Verify(f)
}

// scrubLogs is for a Node that is about to stop, and to forget what it could mend them from. Nothing could be done about a chain.
func (n *Node) scrubLogs() {
	for _, h := range n.holdings() {
		if !wal.IsChain(h.name) {
			n.scrubNow(&h)
		}
	}
}

func (n *Node) scrubNow(h *holding) {
	if h.size == 0 || !h.needed() {
		return
	}
	if f, err := n.realDisk().Open(h.name); err == nil && h.readBack(f) != nil {
		n.mend(h, "cannot be read back")
	}
}

// rewriteJournal gives all the logs a new segment, and removes the others.
func (n *Node) rewriteJournal() {
	n.commitJournal()
	n.journal.StartSegment()
	for _, g := range n.groups {
		g.store.Rewrite()
	}
	n.commitJournal()
	n.journal.Tidy(false)
}

func (g *group) noteRot() { g.store.Rotten, g.remindAt, g.stepAt = g.store.Log.Base.Chain, 0, 0 }

// stepRot asks for a checkpoint in another chain.
func (g *group) stepRot() {
	base := &g.store.Log.Base
	if !g.store.HasRotted() || !g.n.reached(g.remindAt) {
		return
	}
	g.remindAt, g.n.again = g.n.now+remindEvery, true
	if g.lead != nil {
		g.lead.saver.leave(base.Chain)
	} else if g.leaderID != 0 {
		g.send(seatOf(g.leaderID), frameRotten, &held{id: g.id, index: base.Index, damaged: base.Chain})
	}
}

func (l *leader) onRotten(seat int, h *held) {
	b, base := l.tracker.backup(seat), &l.g.store.Log.Base
	switch {
	case b.id != h.id:
	case base.Chain != h.damaged && base.Index > h.index:
		l.tracker.offer(b) // though it may have been spared
	default:
		l.saver.leave(h.damaged)
	}
}

// leave sees to it that a checkpoint is taken soon, in any chain but this.
func (v *saver) leave(chain uint64) {
	if v.saving == nil {
		v.wanted, v.wholeWanted = true, v.wholeWanted || v.chain != nil && v.chain.Tip.Chain == chain
	}
}
