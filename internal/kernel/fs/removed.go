package fs

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// A directory that has been removed lives on while it is open, or is some process's working directory or root. It has no
// names, but its ".." still leads to where it was.
//
// Invariant: a removed directory keeps that parent alive in turn. One of the base outlives its use, so it does that only if
// it is in use as it is removed. It lets go when the job ends, or sooner if a watcher could tell the difference.

func init() {
	codec.Register(askLastParent{}, askOpenOfBase{}, listOpenOfBase{}, openDirectories{}, (*releaseParents)(nil))
}

// Directory returns a reference that keeps a directory alive, and must be used up once, however often it is returned. It is
// zero for a directory that cannot be removed. The errors are ErrWait, and ESTALE for one that has ceased to exist.
func (h *Holding) Directory(t *node.Task, dir Ref) (caps.Ticket, error) {
	if n := t.Node; !h.begun && dir.Volume.writable() && !dir.isTop() && dir != dir.Volume.root() {
		h.begin(t, dir, caps.NewRoot(n, &pathOnly{part.Of(n).held(n, opened{Node: directory(dir)})}, abi.O_PATH, ""))
	}
	return h.wait(t)
}

// Enter is Directory, with a reference as from a Holding.
func (p *Path) Enter(t *node.Task) (Entered, error) {
	p.purpose = toKeep
	for {
		if p.more == nil || p.more.heldOpen == nil { // or else it has been found and permitted, and must be let go of
			if _, err := p.Directory(t); err != nil {
				return Entered{}, err
			}
		}
		dir, err := p.found.Ref, error(nil)
		entered := Entered{Dir: dir}
		switch err = p.holdOnHost(t, dir); {
		case err != nil:
		case p.mounts != nil:
			entered, err = p.progress().holding.enter(t, &p.mounts.found)
		default:
			entered.Hold, err = p.progress().holding.Directory(t, dir)
		}
		p.endHoldOnHost(t.Node, dir, err)
		if !p.stale(err) {
			return entered, p.tooLate(err)
		}
	}
}

// tooLate gives the error of a Holding as a guest should see it. What was found by a name is looked up again instead.
func (p *Path) tooLate(err error) error {
	if err == abi.ESTALE && !p.byName() {
		return abi.ENOENT
	}
	return err
}

// IsGone reports whether a directory has been removed, and is held no more. Its only error is ErrWait.
func IsGone(t *node.Task, ask *node.Ask, dir Ref) (bool, error) {
	_, err := part.Of(t.Node).attributesOf(t, ask, directory(dir))
	if err == node.ErrWait {
		return false, err
	}
	return err == abi.ESTALE, nil
}

// holdParent follows the removal of a directory, whose inode is gone by now if nobody has it. The parent cannot be removed
// meanwhile, since it still has the name. The only error is ErrWait.
func (r *removeDirectory) holdParent(t *node.Task) error {
	s := part.Of(t.Node)
	in := s.inodes.Get(r.Dir.Inode)
	if !r.parent.begun && r.Dir.inBase() && r.At.Dir.canCease() {
		if used, err := s.usedOfBase(t, &r.opens, r.Dir.Volume); !used[r.Dir.Inode] {
			return err
		}
	} else if !r.parent.begun && (in == nil || in.kept) {
		return nil
	}
	hold, err := r.parent.Directory(t, r.At.Dir)
	switch {
	case err == node.ErrWait:
		return err
	case in == nil, hold.Cap == caps.Cap{}:
		r.parent.Drop(t.Node)
	default:
		in.directory.parentHold = hold
		if job := s.job(t.Node, r.Dir.Volume); job != nil && in.kept {
			job.holding = append(job.holding, r.Dir.Inode)
		}
	}
	return nil
}

// usedOfBase returns, at its anchor, the directories of a base that are open, or that ".." leads to from a removed one that is.
// Its only error is ErrWait.
func (s *state) usedOfBase(t *node.Task, round *node.Round, v Volume) (map[node.Name]bool, error) {
	if err := round.AskAll(t, t.Node.Everyone(), listOpenOfBase{v}); err != nil {
		return nil, err
	}
	used := map[node.Name]bool{}
	for i := range round.Len() {
		answer, _ := round.Answer(i)
		for _, dir := range answer.(openDirectories).Inodes {
			for !used[dir] {
				used[dir] = true
				if in := s.inodes.Look(dir); in != nil && in.kept && in.directory.lastParent.exists() {
					dir = in.directory.lastParent.Inode
				}
			}
		}
	}
	return used, nil
}

// listOpenOfBase answers with the openDirectories that a kernel has of a volume's base.
type listOpenOfBase struct{ Volume Volume }

type openDirectories struct{ Inodes []node.Name }

func (r listOpenOfBase) Serve(t *node.Task) (any, error) {
	all := slices.SortedFunc(maps.Keys(part.Of(t.Node).openOfBase), compareInodes)
	return openDirectories{slices.DeleteFunc(all, func(dir node.Name) bool { return dir != r.Volume.baseInode(image.Node(dir.Serial)) })}, nil
}

// releaseParents follows the close of a directory of the base while something is watched. It is served at the anchor, where
// those that are no longer in use let go of their last parents.
type releaseParents struct {
	Volume Volume

	holding []node.Name // as the question was put
	opens   node.Round
	closing caps.Closing
}

func (r *releaseParents) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	job := s.job(t.Node, r.Volume)
	if r.opens.Len() == 0 {
		if job == nil || len(job.holding) == 0 {
			return nil, nil
		}
		r.holding = slices.Clone(job.holding)
	}
	used, err := s.usedOfBase(t, &r.opens, r.Volume)
	if err != nil {
		return nil, err
	}
	for _, dir := range r.holding {
		if job != nil && !used[dir] && slices.Contains(job.holding, dir) {
			job.holding = slices.DeleteFunc(job.holding, func(other node.Name) bool { return other == dir })
			d := s.inodes.Get(dir).directory
			r.closing.Add(t.Node, d.parentHold)
			d.parentHold = caps.Ticket{}
		}
	}
	return nil, r.closing.Wait(t)
}

// askLastParent answers with the Entry that a removed directory had as "..".
type askLastParent struct{ Dir Ref }

func (r askLastParent) Serve(t *node.Task) (any, error) {
	if in := part.Of(t.Node).inodes.Look(r.Dir.Inode); in != nil && in.directory.lastParent.exists() {
		return in.directory.lastParent, nil
	}
	if sh := part.Of(t.Node).shards.Look(r.Dir.Inode); sh != nil && r.Dir.Volume.Kind == Live && isOrphan(t.Node, r.Dir) && !leadsOut(t.Node, r.Dir) {
		return sh.entry(".."), nil
	}
	if parent := rememberedParent(t.Node, r.Dir.Inode); parent.exists() {
		return parent, nil
	}
	if r.Dir.Volume.Kind != Live && nameHistoryPart.Of(t.Node).forgot {
		return nil, abi.ENOMEM // it has been forgotten, and the path that it was opened by may not be its last
	}
	return nil, abi.ENOENT
}

// lookupEvenIfRemoved is lookup, and also finds the ".." of a directory that has been removed.
func (f *finder) lookupEvenIfRemoved(t *node.Task, c *Caller, dir Ref, name string, w want) (_ Node, removed bool, _ error) {
	if !f.removed {
		found, err := f.lookup(t, c, dir, name, w)
		if f.removed = err == abi.ENOENT && name == ".." && dir.Volume.writable(); !f.removed {
			return found, false, err
		}
	}
	up, err := node.Do[Entry](t, &f.ask, dir.Inode.Home, askLastParent{dir})
	if err != node.ErrWait {
		f.removed, f.ask = false, node.Ask{}
	}
	return dir.Volume.node(up), true, err
}

// askOpenOfBase answers whether a kernel has a directory of the base open. Its home is not told of that, and need know it
// only if the directory has been removed and is watched.
type askOpenOfBase struct{ Dir node.Name }

func (r askOpenOfBase) Serve(t *node.Task) (any, error) {
	return part.Of(t.Node).openOfBase[r.Dir] > 0, nil
}
