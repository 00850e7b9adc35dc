package fs

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// A walk of a tree would make round trips to the host for each directory. So once a job has had to wait for several in a short time,
// the gateway has those listed that a walk comes to next, and has what it will open there retained.

const (
	// A walk is leastWalk waits, with no more than scanGap from one to the next, and lasts until it has paused for walkGap.
	leastWalk, walkGap = 4, 5 * scanGap
	// Each later wait looks twice as far ahead, from leastAhead directories up to mostAhead, and at no more than namesAhead of their names.
	leastAhead, mostAhead, namesAhead = 16, 256, 1024
)

type treeWalk struct {
	waits int
	last  int64
	// reads says that it opens regular files.
	reads bool
}

func (w *treeWalk) underWay(n *node.Node) bool {
	return w.waits >= leastWalk && n.Now() <= w.last+walkGap
}

// noteWait follows a question about a directory, or about its files, that a job waits for.
func (g *gateway) noteWait(n *node.Node, f *folder, dir Ref) {
	if f.name.Sparse { // it has the host's /proc, and whatever else is mounted there
		return
	}
	w := &f.walk
	if n.Now() > w.last+scanGap && !w.underWay(n) {
		*w = treeWalk{}
	}
	if w.waits, w.last = w.waits+1, n.Now(); !w.underWay(n) {
		return
	}
	ahead := lookahead{g, n, f, dir.Volume, min(leastAhead<<min(w.waits-leastWalk, 8), mostAhead), namesAhead}
	if l := f.listers[dir.Inode]; l != nil {
		l.ahead = true
	}
	ahead.beneath(dir.Inode, 0)
	for at := dir.Inode; at != f.top && g.isBeneath(at, f.top); {
		name := g.files.Look(at).names[0]
		if sl := part.Of(n).shards.Look(name.Dir).slots.byName.Look(name.Name); sl != nil {
			ahead.beneath(name.Dir, sl.position)
		}
		at = name.Dir
	}
}

// listAhead follows the reading of a directory from a position on. It asks for subdirectories before the walk has to wait for them.
func (g *gateway) listAhead(n *node.Node, dir Ref, after uint64) {
	f, sh, asked := g.folder(dir.Volume.Number), part.Of(n).shards.Look(dir.Inode), 0
	if !f.walk.underWay(n) {
		return
	}
	f.walk.last = n.Now()
	for sl := range sh.slots.added.next(after, pageNames) {
		if sl.entry.isDir() && asked < leastAhead && g.isDirectory(sl.entry.Inode) && !g.files.Look(sl.entry.Inode).directory.listed {
			g.list(n, f, sl.entry.Inode, true).ahead = true
			asked++
		}
	}
}

// A lookahead goes through the tree as the chip last saw it, in the order of a walk. dirs and names are what it has left.
type lookahead struct {
	g           *gateway
	n           *node.Node
	f           *folder
	volume      Volume
	dirs, names int
}

// beneath visits the subdirectories that follow a position, and all that is in them.
func (a *lookahead) beneath(dir node.Name, after uint64) {
	sh, file := part.Of(a.n).shards.Look(dir), a.g.files.Look(dir)
	if sh == nil || !file.directory.listed {
		const sizeOfName = 64 // a guess
		a.names -= int(min(max(file.seen.Version.Size, abi.BlockSize)/sizeOfName, namesAhead))
		return
	}
	for sl := range sh.slots.added.after(after) {
		if a.dirs <= 0 || a.names <= 0 {
			return
		}
		if a.names--; !sl.entry.isDir() || !a.g.isDirectory(sl.entry.Inode) || sl.name[0] == '.' { // few walks go into hidden ones
			continue
		}
		if a.dirs--; isCurrent(a.n, &Ref{a.volume, sl.entry.Inode}) {
			a.g.offerAhead(a.n, a.f, sl.entry.Inode)
		} else {
			a.g.list(a.n, a.f, sl.entry.Inode, true).ahead = true
		}
		a.beneath(sl.entry.Inode, 0)
	}
}

// offerAhead has the first of what a walk will open in a directory retained.
func (g *gateway) offerAhead(n *node.Node, f *folder, dir node.Name) {
	if sh := part.Of(n).shards.Look(dir); sh != nil && g.isDirectory(dir) {
		g.wakeIfSmall(n, f, dir)
		reads := f.walk.reads && f.retention.hasRoomAhead()
		if g.offer(n, f, dir, sh.slots.added.next(0, retainedAtOnce), func(e Entry) bool { return e.isDir() || reads && e.Type == abi.S_IFREG }) {
			g.send(n, f)
		}
	}
}
