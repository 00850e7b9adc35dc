package fs

import (
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// Once its last name has gone, only those who hold a file can count its links. So if the gateway knows that nobody does, an unlink
// waits for the host alone, and the file's home is told afterwards. spec/unlinks is the model.
//
// Invariant: while the gateway has a grant that says Idle, no call that takes hold of the file returns before the gateway has heard of it.
// An open tells it, a mount recalls the grant, and so does the chmod that an exec would need. An open that it hears of
// only after the removal is answered behind the news of that.

// isIdle is for a grant. It may be wrong about the holders of other grants, who have opened the file by way of the gateway.
func (in *inode) isIdle() bool { return in.live != nil && !in.isOpen() && !in.isProgram() }

// postRemoval goes just before the release of a file whose last name a guest has removed. It reports whether it has done what dropLink would.
func (g *gateway) postRemoval(n *node.Node, file Ref, at hostName) bool {
	s := part.Of(n)
	if !s.attributes[file.Inode].Idle || g.isHeldApartFrom(nil, file.Inode) || n.Watching || !n.Switches.Use(tuning.PostedUnlinks) {
		return false
	}
	s.dropAttributes(n, file.Inode)
	lost := addLinks{Count: -1, Lost: Location{Ref{file.Volume, at.Dir}, at.Name}, File: file.Inode}
	n.Post(file.Inode.Home, &update{File: file, Edit: lost, Dropped: s.asking == 0})
	return true
}

// followRemoval is for an open that the gateway has heard of. It returns nil once no kernel has attributes from before the file's release, or ErrWait.
func (g *gateway) followRemoval(t *node.Task, ask *node.Ask, name node.Name) error {
	if !ask.Begun() && (name.Home == t.Node.ID || !g.isReleased(name)) {
		return nil
	} else if recallAll(t, ask, name) == node.ErrWait { // the open itself finds out if the inode has gone
		return node.ErrWait
	}
	return nil
}

// recallAll has every grant of a file's attributes recalled, once for each ask.
func recallAll(t *node.Task, ask *node.Ask, file node.Name) error {
	return ask.Do(t, file.Home, &update{File: Ref{Inode: file}, Edit: onlyRecall{}})
}
