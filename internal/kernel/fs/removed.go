package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A directory that has been removed lives on while it is open, or is some process's working directory or root. It has no
// names, but its ".." still leads to where it was.
//
// Invariant: a removed directory that was made keeps that parent alive in turn.

func init() { codec.Register(askLastParent{}, askOpenOfBase{}) }

// Directory returns a reference that keeps a directory alive, and must be used up once, however often it is returned. It is
// zero for a directory that cannot be removed. The errors are ErrWait, and ESTALE for one that has ceased to exist.
func (h *Holding) Directory(t *node.Task, dir Ref) (caps.Ticket, error) {
	if n := t.Node; !h.begun && dir.Volume.writable() && !dir.isTop() && dir != dir.Volume.root() {
		h.begin(t, dir, caps.NewRoot(n, &pathOnly{part.Of(n).held(n, opened{Node: directory(dir)})}, abi.O_PATH, ""))
	}
	return h.wait(t)
}

// Enter is Directory, with a reference as from a Holding.
func (p *Path) Enter(t *node.Task) (Ref, caps.Ticket, error) {
	for {
		dir, err := p.Directory(t)
		if err != nil {
			return Ref{}, caps.Ticket{}, err
		}
		if hold, err := p.progress().holding.Directory(t, dir); !p.stale(err) {
			return dir, hold, p.tooLate(err)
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
	in := part.Of(t.Node).inodes.Get(r.Dir.Inode)
	if !r.parent.begun && (in == nil || in.kept) {
		return nil
	}
	hold, err := r.parent.Directory(t, r.At.Dir)
	switch {
	case err == node.ErrWait:
		return err
	case in == nil:
		r.parent.Drop(t.Node)
	default:
		in.directory.parentHold = hold
	}
	return nil
}

// askLastParent answers with the Entry that a removed directory had as "..".
type askLastParent struct{ Dir Ref }

func (r askLastParent) Serve(t *node.Task) (any, error) {
	if in := part.Of(t.Node).inodes.Look(r.Dir.Inode); in != nil && in.directory.lastParent.exists() {
		return in.directory.lastParent, nil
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
