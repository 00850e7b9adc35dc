package fs

import (
	"strings"

	"rookery/internal/kernel/node"
)

// A directory of the host's may take no notice of case. The chip has each of its names as the host lists it.
//
// Invariant: only the gateway says that a name is absent from such a directory, and it first looks for any other spelling.

// foldsCase reports, at the gateway, whether a directory is such.
func foldsCase(n *node.Node, dir *Ref) bool {
	if dir.Volume.Kind != Live {
		return false
	}
	return gatewayPart.Of(n).folds(dir.Inode)
}

func (g *gateway) folds(dir node.Name) bool {
	file := g.files.Look(dir)
	return file != nil && file.directory != nil && file.directory.folds
}

// spelling returns the name that the host takes another for.
func (g *gateway) spelling(n *node.Node, at hostName) hostName {
	if !g.folds(at.Dir) {
		return at
	}
	sh := part.Of(n).shards.Look(at.Dir)
	if sh == nil || sh.entry(at.Name).exists() {
		return at
	}
	n.Charge(16 * sh.slots.byName.Len())
	for sl := range sh.slots.added.all() {
		if sl.entry.exists() && strings.EqualFold(sl.name, at.Name) {
			return hostName{at.Dir, sl.name}
		}
	}
	return at
}

// respell is for a place whose directory's names may be used.
func (p *place) respell(n *node.Node) {
	if !foldsCase(n, &p.Dir) {
		return
	}
	if listed := gatewayPart.Of(n).spelling(n, p.hostName()).Name; listed != p.Name {
		p.Name, p.Dropped = listed, false // the asker has dropped only the name that it gave
	}
}
