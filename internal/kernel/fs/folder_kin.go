package fs

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A folder's kin are the other folders of one job. A lock in one may guard files in any, and a synced log may tell of them.
//
// Invariant: the host has a job's changes to all of them before it loses the job's lock, and before an fsync returns.
// The chip has the host's changes to all of them before a call that has gained a lock returns.

func init() { codec.Register(joinMounts{}, (*kinSync)(nil)) }

// JoinFolders says that some live folders are one job's. It follows the mount of each.
func JoinFolders(n *node.Node, volumes []Volume) {
	gateway := volumes[len(volumes)-1].Anchor
	if there := slices.DeleteFunc(slices.Clone(volumes), func(v Volume) bool { return v.Anchor != gateway }); len(there) > 1 {
		n.Tell(gateway, joinMounts{there})
	}
}

type joinMounts struct{ Volumes []Volume }

func (j joinMounts) Deliver(n *node.Node, _ node.ID) {
	g := gatewayPart.Of(n)
	for _, v := range j.Volumes {
		if f := g.folder(v.Number); f != nil {
			a := &f.absence
			if a.kin == nil {
				a.kin = map[uint32][]Volume{}
			}
			for _, mount := range slices.Sorted(maps.Keys(a.kin)) {
				if !g.isUsed(f, mount) {
					delete(a.kin, mount)
				}
			}
			a.kin[v.Mount] = slices.DeleteFunc(slices.Clone(j.Volumes), func(other Volume) bool { return other.Number == v.Number })
		}
	}
}

// isUsed reports whether a folder's mount has its job, or processes that the job has left.
func (g *gateway) isUsed(f *folder, mount uint32) bool {
	return g.isMounted(mount) || f.stragglers[mount] > 0
}

// kinOf returns the other folders of the jobs that have some locks in this one.
func (f *folder) kinOf(lockers []locker) (kin []Volume) {
	for _, l := range lockers {
		for _, v := range f.absence.kin[l.mount] {
			if !slices.Contains(kin, v) {
				kin = append(kin, v)
			}
		}
	}
	return kin
}

// A kinSync makes the changes to some folders Visible. It is a task of its own, so that the wait for it can be given up.
type kinSync struct {
	volumes []Volume
	round   node.Round
	done    bool
}

func syncKin(n *node.Node, volumes []Volume) *kinSync {
	s := &kinSync{volumes: volumes}
	n.Spawn(s)
	return s
}

func (s *kinSync) Serve(t *node.Task) (any, error) {
	TellOpenFiles(t.Node)
	for _, v := range s.volumes[s.round.Len():] {
		s.round.Ask(t, v.Anchor, &syncFolder{Volume: v, Depth: Visible, ForStragglers: true})
	}
	if err := s.round.Wait(); err != nil {
		return nil, err
	}
	s.done = true
	gatewayPart.Of(t.Node).changed.WakeAll()
	return nil, nil
}

// absentee returns one of its folders that is out of reach, with the mount, or nil.
func (s *kinSync) absentee(g *gateway) (*folder, uint32) {
	for _, v := range s.volumes {
		if f := g.folder(v.Number); f != nil && g.isUsed(f, v.Mount) && !f.reachable() {
			return f, v.Mount
		}
	}
	return nil, 0
}

// awaitKin goes before an fsync. It returns nil, ErrWait, or ERESTARTNOINTR if it is cut short.
func (r *syncFolder) awaitKin(t *node.Task, g *gateway) error {
	if kin := r.folder.absence.kin[r.Volume.Mount]; r.kin == nil && len(kin) > 0 {
		r.kin = syncKin(t.Node, kin)
	}
	if r.kin == nil || r.kin.done {
		return nil
	}
	away, mount := r.kin.absentee(g)
	if away == nil {
		return g.changed.Wait(t)
	} else if t.Killed() || t.Interrupted() && !r.Written {
		return abi.ERESTARTNOINTR
	}
	return g.awaitReturn(t, away, mount)
}

// A kinWait comes before one change of a live file's locks.
type kinWait struct {
	begun bool
	syncs []folderKinSync
}

type folderKinSync struct {
	folder *folder
	sync   *kinSync
}

// step returns nil or ErrWait. ends picks the locks that the change may end. A close must not wait for a server, so if one is
// missing the change is made on the chip alone, and the host keeps the lock until after an inquest.
func (w *kinWait) step(t *node.Task, file node.Name, ends func(lock) bool) error {
	g := gatewayPart.Of(t.Node)
	if !w.begun {
		w.begun = true
		for _, f := range g.folders {
			if len(f.absence.kin) == 0 || f.locked[file] == nil {
				continue
			}
			ending := slices.DeleteFunc(locksOn(t.Node, file), func(l lock) bool { return !ends(l) })
			if kin := f.kinOf(f.lockersOf(ending)); kin != nil {
				w.syncs = append(w.syncs, folderKinSync{f, syncKin(t.Node, kin)})
			}
		}
	}
	for ; len(w.syncs) > 0; w.syncs = w.syncs[1:] {
		f, s := w.syncs[0].folder, w.syncs[0].sync
		if s.done || g.folder(f.number) == nil {
			continue
		}
		if away, _ := s.absentee(g); away == nil && f.reachable() {
			return g.changed.Wait(t)
		}
		g.doubtLocks(t.Node, f)
	}
	return nil
}

// checkKin follows the gain of a lock through a volume. It returns nil, ErrWait, or ERESTARTNOINTR if it is cut short.
func (f *folder) checkKin(t *node.Task, round *node.Round, mount uint32) error {
	if kin := f.absence.kin[mount]; round.Len() <= len(kin) {
		_ = CheckFolders(t, round, kin) // the round says the same
	}
	if err := round.Wait(); err != nil {
		return err
	}
	for i := range round.Len() {
		if _, err := round.Answer(i); err == abi.ERESTARTNOINTR {
			return err
		}
	}
	return nil
}
