package fs

import (
	"slices"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A file can change and keep its version, which a server finds by comparing it with the bytes that it has given the chip. Where
// folders overlap, the chip may since have had other bytes from another server. A Hold tells a server which it has.
//
// Invariant: a doubt is judged against the bytes that the chip has. So once those have come through one folder, a job of another
// gets no open, lock or input before its own server has been told of them.

// noteBytesFrom follows the chip's coming by a file's bytes, or changing them, through a folder.
func (g *gateway) noteBytesFrom(n *node.Node, from *folder, name node.Name, file *hostFile) {
	file.newTo = nil
	for _, f := range g.folders {
		if f == from || f.holds[name] == nil && !g.isIn(f, file) {
			continue
		}
		file.newTo = append(file.newTo, f.number)
		f.endLingering(n, func(c closedFile) bool { return c.name == name })
		if f.retention.has(name) {
			g.unretain(n, name)
		}
		if h := f.holds[name]; f.held[name] > 0 && f.reachable() {
			if h == nil || h.done || h.question != nil {
				f.hold(n, []node.Name{name})
			}
			f.holds[name].compares = true
		}
	}
}

// introduceBytes completes the Targets of a Hold that is about to be put.
func (g *gateway) introduceBytes(f *folder, open []foldermsg.Target) {
	for i := range open {
		if name := fileOf(open[i].Handle); slices.Contains(g.files.Look(name).newTo, f.number) {
			file := g.files.Get(name)
			open[i].Elsewhere, file.newTo = true, slices.DeleteFunc(file.newTo, func(number uint32) bool { return number == f.number })
		}
	}
}

// beginComparing follows the answer to a Check or a Lock, and returns the Holds without which that is not complete. Bytes that are
// on their way from another server may be older than the answer, so the folder's own is asked for them too.
func (g *gateway) beginComparing(n *node.Node, f *folder) (holders []*holder) {
	for _, other := range g.folders {
		if other == f || len(other.fetchers) == 0 || other.name.Account != f.name.Account {
			continue
		}
		for _, r := range inOrder(other.fetchers) {
			if f.held[r.file] > 0 {
				g.fetch(n, f, r.file).forOpenFile = true
			}
		}
	}
	for _, h := range f.holders {
		if h.compares {
			h.hurry(n)
			holders = append(holders, h)
		}
	}
	return holders
}
