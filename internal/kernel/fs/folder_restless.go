package fs

import (
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// While the host changes a directory faster than its server can report, the chip's names there may be older than those that a job
// has seen elsewhere.
//
// Invariant: no name of such a directory is granted, and each call that uses one first has the server report all that it has been
// notified of. So a job sees the host's changes in order.

// takeRestless returns ErrWait until the grants of the directories are back.
func (g *gateway) takeRestless(t *node.Task, f *folder, dirs []foldermsg.FileID, z *freeze) error {
	if len(z.dirs) == 0 {
		before := f.restless
		f.restless = map[foldermsg.FileID]bool{}
		for _, id := range dirs {
			f.restless[id] = true
			if known := g.inodes.Look(hostKey{f.name.Account, id}); known != nil && !before[id] && g.isDirectory(known.name) {
				z.add(t, known.name)
			}
		}
	}
	if err := z.round.Wait(); err != nil {
		return err
	}
	z.thaw(g)
	return nil
}

// isRestless is for the gateway.
func isRestless(n *node.Node, dir *Ref) bool {
	g := gatewayPart.Of(n)
	f := g.folder(dir.Volume.Number)
	if f == nil || len(f.restless) == 0 {
		return false
	}
	file := g.files.Look(dir.Inode)
	return file != nil && f.restless[file.seen.ID]
}

// awaitPresent returns ErrWait or nil. It asks at most once in a call.
func (w *listWait) awaitPresent(t *node.Task, dir *Ref) error {
	if g := gatewayPart.Of(t.Node); w.check == nil && isRestless(t.Node, dir) {
		f := g.folder(dir.Volume.Number)
		w.check = g.ask(t.Node, f, f.top, func(number uint64) any { return foldermsg.Check{Question: number, Brief: true} })
	}
	if w.check != nil && w.check.wait(t) == node.ErrWait {
		return node.ErrWait
	}
	return nil
}
