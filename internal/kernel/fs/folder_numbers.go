package fs

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A file of a live folder shows the host's inode number, and keeps it. But the host may give that to another while guests still have the
// first: a lost server has let go of a removed file, or a reboot has had one made anew. Such a number is a stray.
//
// Invariant: no new inode of a folder is given a stray.

// numberFor is the st_ino of a new inode that guests see on a device. A copy of a folder shows the original's, and must not repeat its numbers.
func (g *gateway) numberFor(f *folder, id foldermsg.FileID, device uint64) uint64 {
	if device != 0 && device != id.Device {
		id.Inode ^= (id.Device%65521 + 1) << 47
	}
	number := max(1, id.Inode)
	for g.isStray(f, number) {
		number += 1 << 47
	}
	return number
}

func (g *gateway) isStray(f *folder, number uint64) bool {
	name, was := f.strays[number]
	file := g.files.Look(name)
	return was && (f.held[name] > 0 || file != nil && !file.released)
}

// noteStray is for a file whose number the host may come to reuse.
func (g *gateway) noteStray(f *folder, name node.Name, file *hostFile) {
	if file.number == 0 {
		return
	} else if f.strays == nil {
		f.strays = map[uint64]node.Name{}
	}
	if f.strays[file.number] = name; len(f.strays) < 2*f.straysKept+1024 {
		return
	}
	for _, number := range slices.Sorted(maps.Keys(f.strays)) {
		if !g.isStray(f, number) {
			delete(f.strays, number)
		}
	}
	f.straysKept = len(f.strays)
}

// reidentify is identify for a file that a server may have made anew.
func (g *gateway) reidentify(f *folder, name node.Name, file *hostFile, id foldermsg.FileID) {
	if file.seen.ID.Inode != id.Inode {
		g.noteStray(f, name, file)
	}
	g.identify(name, file, id)
}

// isOpenFIFO is for a file that a guest removes. No server need have been told so, so its record stays until it is closed.
func isOpenFIFO(n *node.Node, name node.Name, file *hostFile) bool {
	in := part.Of(n).inodes.Look(name)
	return file.mode&abi.S_IFMT == abi.S_IFIFO && in != nil && in.isOpen()
}
