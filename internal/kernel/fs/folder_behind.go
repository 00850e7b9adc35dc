package fs

import (
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// To write a name through costs a round trip to the host, which is most of the time of tar x, cp -r and rm -r. So two kinds of change are
// written behind, as bytes are. No program of the host's can be competing for those names, and the chip knows that the host permits them:
//
//   - a new name in a directory that the same job has only just made, and in which the host has done nothing;
//   - a removal in a long run of removals.
//
// If one fails all the same, the job ends with a Problem.

const (
	// newDirectory is for how long a directory has only just been made.
	newDirectory = node.Second
	// longRun is how many removals, with no other change of a name between them, are written through.
	longRun = 16
	// mostBehind bounds the changes that have no Result, so that the host is never far behind.
	mostBehind = 256
)

// A birth says when a directory was made, and through which mount.
type birth struct {
	mount uint32
	time  int64
}

// goesBehind reports whether the change need not be awaited. It is called once for each.
func (c *nameChange) goesBehind(n *node.Node, g *gateway, f *folder) bool {
	if f.removals++; c.op != foldermsg.Remove {
		f.removals = 0
	}
	dir, born := part.Of(n).inodes.Look(c.names[0].Dir), g.files.Look(c.names[0].Dir).directory.born
	switch {
	case dir.Denied != 0 || dir.Foreign || f.journal.last-f.journal.answered >= mostBehind || f.refused:
		return false
	case c.op == foldermsg.Create:
		return born.mount == c.volume.Mount && n.Now() < born.time+newDirectory
	}
	return f.removals > longRun
}
