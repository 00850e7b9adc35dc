package fs

import (
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A lock in one of a job's folders may guard files in another. Their servers come back in any order, so a file that has changed
// is blamed on a lock before it is known whether that was kept.

func init() { codec.Register(joinMounts{}) }

// JoinFolders says that some live folders are one job's. It follows the mount of each.
func JoinFolders(n *node.Node, volumes []Volume) {
	gateway := volumes[len(volumes)-1].Anchor
	var join joinMounts
	for _, v := range volumes {
		if v.Anchor == gateway {
			join.Mounts = append(join.Mounts, folderMount{v.Number, v.Mount})
		}
	}
	if len(join.Mounts) > 1 {
		n.Tell(gateway, join)
	}
}

type folderMount struct{ Folder, Mount uint32 }

type joinMounts struct{ Mounts []folderMount }

func (j joinMounts) Deliver(n *node.Node, _ node.ID) {
	g := gatewayPart.Of(n)
	for _, m := range j.Mounts {
		if f := g.folder(m.Folder); f != nil {
			a := &f.absence
			if a.kin == nil {
				a.kin = map[uint32][]folderMount{}
			}
			for _, mount := range slices.Sorted(maps.Keys(a.kin)) {
				if g.mounts[mount] == nil {
					delete(a.kin, mount)
				}
			}
			a.kin[m.Mount] = j.Mounts
		}
	}
}

// A kinLock is a lostLock of another folder. taken has the mount by which its job has this one.
type kinLock struct {
	lock  *lostLock
	taken mountRead
}

// tellKin follows the loss of a lock.
func (g *gateway) tellKin(f *folder, l *lostLock, lockers []mountRead) {
	for _, taken := range lockers {
		for _, m := range f.absence.kin[taken.Mount] {
			if other := g.folder(m.Folder); other != nil && m.Mount != taken.Mount {
				other.absence.kinLocks = append(other.absence.kinLocks, kinLock{l, mountRead{m.Mount, taken.Date}})
			}
		}
	}
}

// A blame is a Problem, if some lock was not kept.
type blame struct {
	mount   uint32
	problem string
}

func (g *gateway) blameKinLocks(f *folder, read mountRead, isOpen bool, problem string) {
	for _, k := range f.absence.kinLocks {
		if read.isUnder(k.taken, isOpen) {
			k.lock.blames = append(k.lock.blames, blame{read.Mount, problem})
			g.reportBlames(k.lock)
		}
	}
}

func (g *gateway) reportBlames(l *lostLock) {
	for ; l.forGood && len(l.blames) > 0; l.blames = l.blames[1:] {
		g.report(l.blames[0].mount, l.blames[0].problem, "")
	}
}
