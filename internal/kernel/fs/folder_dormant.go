package fs

import (
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/storage/image"
)

// A name of a live folder may be dormant: it has its place in the shard, and only a Stat stands for its file. That takes a fraction
// of the memory of an inode and a record. A name wakes when a call wants it. folder_evict.go puts it back to sleep.
//
// Invariant: no grant covers a dormant name, and no claim that has its turn sees one. So it can wake, or take another Stat, with no recall.

type dormantFile struct {
	stat foldermsg.Stat
	news newsOrder
}

// mayBeStale reports whether a file can have changed with no word of its dormant name. One with several may have been written by another.
func (g *gateway) mayBeStale(d *dormantFile) bool {
	if d.stat.Mode&abi.S_IFMT == abi.S_IFDIR {
		return d.news.last < g.passedOverAt
	}
	return d.stat.Links > 1
}

// isOf reports whether the name still stands for the same file.
func (d *dormantFile) isOf(stat *foldermsg.Stat) bool {
	was := &d.stat
	return was.ID == stat.ID && was.Mode&abi.S_IFMT == stat.Mode&abi.S_IFMT && was.Target == stat.Target && was.Traits == stat.Traits
}

// lacks reports whether a Stat of the same file says anything new.
func (d *dormantFile) lacks(stat *foldermsg.Stat) bool {
	was := &d.stat
	return was.Version != stat.Version || was.Mode != stat.Mode || was.Links != stat.Links || was.Shift != stat.Shift ||
		stat.Content != image.Hash{} && stat.Content != was.Content
}

// dormantSerial names no inode.
const dormantSerial = math.MaxUint64

func (e Entry) isDormant() bool { return e.Inode.Serial == dormantSerial }

// dormantAt returns nil unless the name is dormant.
func (sh *shard) dormantAt(name string) *dormantFile {
	if sh.dormant == 0 {
		return nil
	} else if sl := sh.slots.byName.Look(name); sl != nil {
		return sl.dormant
	}
	return nil
}

// putDormant is putName for a file that is to have no inode.
func (g *gateway) putDormant(n *node.Node, at hostName, file *dormantFile) (nameless bool) {
	stat := &file.stat
	nameless = g.putName(n, at, Entry{Inode: node.Name{Home: n.ID, Serial: dormantSerial}, Type: stat.Mode & abi.S_IFMT, Target: stat.Target, Traits: stat.Traits})
	part.Of(n).shards.Get(at.Dir).slots.byName.Get(at.Name).dormant = file
	vm.Of(n).AddOverhead(recordOverhead)
	return nameless
}

// wake does nothing to a name that is not dormant. It may leave one in doubt, or take it away until the host has been asked.
func (g *gateway) wake(n *node.Node, f *folder, at hostName) {
	dormant := part.Of(n).shards.Look(at.Dir).dormantAt(at.Name)
	if dormant == nil {
		return
	}
	n.Charge(256)
	name, inDoubt := g.recogniseAt(f, Entry{}, &dormant.stat), g.mayBeStale(dormant)
	switch known := g.files.Look(name); {
	case known == nil:
		name = g.addFile(n, f, &dormant.stat)
		g.files.Get(name).news = dormant.news
	case known.directory != nil && (len(known.names) > 0 || g.isBeneath(at.Dir, name) || g.isMoving(at.Dir)):
		g.putName(n, at, Entry{})
		g.doubt(n, f, at)
		return
	case known.directory != nil:
		postRecalls(n, name)
		fallthrough
	default:
		inDoubt = inDoubt || len(known.names) == 0
	}
	if g.putName(n, at, g.files.Look(name).entryWith(name, &dormant.stat)); inDoubt {
		g.doubt(n, f, at)
	}
}

// wakeIn is wake for whoever has only the directory's Ref, which may be of a folder that is no more. It fails if no other has the directory.
func wakeIn(n *node.Node, dir Ref, name string) error {
	g := gatewayPart.Of(n)
	f := g.folder(dir.Volume.Number)
	if f == nil {
		f = g.sharer(dir.Inode, nil)
	}
	if f == nil {
		return abi.ENOENT
	}
	g.wake(n, f, hostName{dir.Inode, name})
	return nil
}

// mostAwake is how many names a small directory has. They wake together, since only so can they be granted by classes.
func mostAwake(n *node.Node) int { return min(largestScan, int(n.Self().Memory/inodeOverhead/8)) }

func isSmall(n *node.Node, names int) bool { return names <= mostAwake(n) }

// A company is some names of a directory that wake together.
type company struct {
	positions positionRange
	dormant   []string
	bytes     uint64 // that it takes to wake those
}

// companyOf is all the names of a small directory, and otherwise those that are listed near one.
func (sh *shard) companyOf(n *node.Node, near *slot) (c company) {
	if c.positions = everyPosition; !isSmall(n, sh.present) {
		c.positions = blockOf(near, min(neighbourhood, mostAwake(n)))
	}
	for sl := range sh.slots.added.within(c.positions) {
		if sl.dormant != nil {
			c.dormant, c.bytes = append(c.dormant, sl.name), c.bytes+overheadOf(sl.entry.Type)
		}
	}
	return c
}

func (g *gateway) wakeCompany(n *node.Node, f *folder, dir node.Name, c company) {
	for _, name := range c.dormant {
		g.wake(n, f, hostName{dir, name})
	}
	g.noteCached(n, dir, c.positions, len(c.dormant))
}

// wakeIfSmall wakes a small directory that may be used, if there is room at once.
func (g *gateway) wakeIfSmall(n *node.Node, f *folder, dir node.Name) {
	sh, d := part.Of(n).shards.Look(dir), g.files.Look(dir).directory
	if sh.dormant == 0 || d.frozen || !isSmall(n, sh.present) || !g.hasRoom(n, uint64(sh.dormant)*inodeOverhead) {
		return
	}
	if c := sh.companyOf(n, nil); g.hasRoom(n, c.bytes) {
		g.wakeCompany(n, f, dir, c)
	}
}

// wakeFor follows stepFor. It reports whether it has woken anything, and then that must be repeated. The errors are ErrWait and ENOMEM.
func wakeFor(t *node.Task, at place) (woke bool, _ error) {
	n := t.Node
	if at.Dir.Volume.Kind != Live {
		return false, nil
	}
	g, sh := gatewayPart.Of(n), part.Of(n).shards.Look(at.Dir.Inode)
	f := g.folder(at.Dir.Volume.Number)
	if g.noteUsed(at.Dir.Inode, at.Dir.Volume.Mount); f == nil || sh == nil || sh.dormant == 0 {
		return false, nil
	}
	if before := sh.dormant; sh.dormantAt(at.Name) == nil {
		g.wakeIfSmall(n, f, at.Dir.Inode)
		return sh.dormant < before, nil
	}
	c := sh.companyOf(n, sh.slots.byName.Look(at.Name))
	err := g.awaitRoom(t, c.bytes)
	if err == abi.ENOMEM {
		c.dormant = []string{at.Name}
		err = g.awaitRoom(t, overheadOf(sh.entry(at.Name).Type))
	}
	if err == nil {
		g.wakeCompany(n, f, at.Dir.Inode, c)
	}
	return err == nil, g.explainNoRoom(f, &at.Dir, err)
}

// isUnknown reports whether the gateway cannot say what a name stands for. Its directory's names may have been forgotten between a call's two claims.
func isUnknown(n *node.Node, sh *shard, name string) bool {
	file := gatewayPart.Of(n).files.Look(sh.dir.Inode)
	return file != nil && file.directory.forgotten && !file.directory.unreadable && file.directory.vouched[name] == 0 && !sh.entry(name).exists()
}

// wakeMentioned wakes the names of a listing that a Stat cannot stand for: the file has an inode by another name, or watchers may have to be told.
func (m *listingMerge) wakeMentioned(n *node.Node, g *gateway, f *folder, gone []string) {
	sh := part.Of(n).shards.Look(m.dir)
	if sh.dormant == 0 {
		return
	}
	for i := range m.listing.Entries {
		e := &m.listing.Entries[i]
		d := sh.dormantAt(e.Name)
		if d == nil {
			continue
		}
		isKnown := d.isOf(&e.Stat) && g.recogniseAt(f, Entry{}, &e.Stat) != node.Name{}
		if isKnown || n.Watching && (!d.isOf(&e.Stat) || d.lacks(&e.Stat) || m.listing.Stories[e.Name] != 0) {
			g.wake(n, f, hostName{m.dir, e.Name})
		}
	}
	for i := 0; i < len(gone) && n.Watching; i++ {
		g.wake(n, f, hostName{m.dir, gone[i]})
	}
}

// revise is refresh for a dormant name.
func (g *gateway) revise(n *node.Node, f *folder, at hostName, stat *foldermsg.Stat, asked uint64) {
	switch d := part.Of(n).shards.Look(at.Dir).dormantAt(at.Name); {
	case !d.isOf(stat) || !d.lacks(stat):
	case !d.news.admits(f.number, asked):
		g.doubt(n, f, at)
	default:
		d = part.Of(n).shards.Get(at.Dir).slots.byName.Get(at.Name).dormant
		d.stat = *stat
		d.news.note(f.number, g.clock)
	}
}
