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

// Hold returns a reference that keeps a directory alive, and must be used up. It is zero for one that cannot be removed.
func Hold(n *node.Node, dir Ref) caps.Ticket {
	if !dir.Volume.writable() || dir.isTop() || dir == dir.Volume.root() {
		return caps.Ticket{}
	}
	return caps.NewRoot(n, &pathOnly{part.Of(n).held(n, opened{Node: directory(dir)})}, abi.O_PATH, "")
}

// IsGone reports whether a directory has been removed, and is held no more. Its only error is ErrWait.
func IsGone(t *node.Task, ask *node.Ask, dir Ref) (bool, error) {
	_, err := part.Of(t.Node).attributesOf(t, ask, directory(dir))
	if err == node.ErrWait {
		return false, err
	}
	return err == abi.ESTALE, nil
}

// holdParent follows the removal of a directory, whose inode is gone by now if nobody has it.
func (s *state) holdParent(n *node.Node, dir Ref) {
	if in := s.inodes.Get(dir.Inode); in != nil && !in.kept {
		in.directory.parentHold = Hold(n, Ref{dir.Volume, in.directory.lastParent.Inode})
	}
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
