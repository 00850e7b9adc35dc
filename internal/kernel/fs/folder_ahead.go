package fs

import (
	"rookery/internal/kernel/node"
)

// A walk of a tree would make a round trip to the host for each directory. So once a job has had to wait for several in a short time,
// the gateway asks for those that a walk comes to next.

const (
	// A walk is leastWalk waits, with no more than scanGap from one to the next, and lasts until it has paused for as long.
	leastWalk = 8
	// mostAhead is how many directories are asked for at once, among at most so many names as a page has.
	mostAhead = 16
)

type treeWalk struct {
	waits int
	last  int64
}

func (w *treeWalk) underWay(n *node.Node) bool {
	return w.waits >= leastWalk && n.Now() <= w.last+scanGap
}

// noteWait follows the start of a lister that a job waits for.
func (g *gateway) noteWait(n *node.Node, f *folder, dir Ref) {
	if f.name.Sparse { // it has the host's /proc, and whatever else is mounted there
		return
	}
	w := &f.walk
	if n.Now() > w.last+scanGap {
		w.waits = 0
	}
	w.waits, w.last = w.waits+1, n.Now()
	if names := g.files.Look(dir.Inode).names; w.underWay(n) && dir.Inode != f.top {
		if sl := part.Of(n).shards.Look(names[0].Dir).slots.byName.Look(names[0].Name); sl != nil {
			g.listAhead(n, Ref{dir.Volume, names[0].Dir}, sl.position)
		}
	}
}

// listAhead asks for the subdirectories that follow a position, if a walk is under way.
func (g *gateway) listAhead(n *node.Node, dir Ref, after uint64) {
	f, sh, asked := g.folder(dir.Volume.Number), part.Of(n).shards.Look(dir.Inode), 0
	if !f.walk.underWay(n) {
		return
	}
	f.walk.last = n.Now()
	following := sh.slots.added[sh.firstAfter(after):]
	for _, added := range following[:min(len(following), pageNames)] {
		if sl := added.slot; sl != nil && sl.entry.isDir() && asked < mostAhead && !isCurrent(n, &Ref{dir.Volume, sl.entry.Inode}) {
			g.list(n, f, sl.entry.Inode, true)
			asked++
		}
	}
}
