package fs

import (
	"fmt"
	"maps"
	"slices"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// An open file of a live folder that has lost its last name is still shared with the host, through the descriptor that the server holds.
//
// Invariant: that sharing never costs a job the file. The host's version replaces the chip's only together with its bytes.

// tellHostFiles goes before a name is removed or replaced. A file that a guest has just made is not told of, since it is most
// likely a temporary one, of which the host need have no bytes.
func tellHostFiles(n *node.Node, v Volume) {
	if v.Kind != Live {
		return
	}
	tellOpenFiles(n, func(file openFile) bool {
		return openFilesPart.Of(n).counts[file] == 0 || file.inode.Home == file.folder.Gateway && !isGuestMade(n, file.inode)
	})
}

func isGuestMade(n *node.Node, name node.Name) bool {
	in := part.Of(n).inodes.Look(name)
	return in != nil && in.Number == 0
}

// isShared reports whether a file is open, and either the host may have it open too or only the host has its bytes.
// It then keeps its record after a guest has removed it.
func (g *gateway) isShared(n *node.Node, name node.Name) bool {
	return slices.ContainsFunc(g.folders, func(f *folder) bool { return f.held[name] > 0 && (f.reachable() || isUnfetched(n, name)) })
}

func isUnfetched(n *node.Node, name node.Name) bool {
	in := part.Of(n).inodes.Look(name)
	return in != nil && in.Unfetched
}

// releaseRemoved follows the loss of a server, and so of its descriptors. No path leads the next to a file with no name.
func (g *gateway) releaseRemoved(n *node.Node, f *folder) {
	for _, name := range slices.SortedFunc(maps.Keys(f.held), compareInodes) {
		file := g.files.Look(name)
		if file == nil || file.released {
			continue
		}
		if file.openOnHost && len(file.names) == 0 {
			for _, open := range file.opens {
				g.report(open.Mount, fmt.Sprintf("the job and a program on the host both had a file open that was removed from %q, and the folder's server was lost: "+
					"neither has seen what the other wrote there since", f.path), "")
			}
		}
		if file.removed && !isUnfetched(n, name) {
			g.release(n, name)
		}
	}
}

// takeWritten fetches a file with no name, if the host has other bytes in it than the chip has seen.
func (g *gateway) takeWritten(n *node.Node, f *folder, name node.Name, now foldermsg.Version) {
	if file := g.files.Look(name); file != nil && file.isRegular() && hasOtherBytes(file.seen.Version, now) {
		g.fetch(n, f, name).forOpenFile = true
	}
}
