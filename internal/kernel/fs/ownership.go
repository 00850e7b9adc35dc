package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// A walk for any user but root needs the mode and the owner of each directory on its way. They are among its attributes,
// but those change with every name that is made, and to read them polls every shard. So these are granted by themselves,
// on a line of their own, and only a chmod or a chown recalls them.

func init() { codec.Register(fetchOwnership{}, grantOwnership{}, recallOwnership{}, cred.File{}) }

// ownershipLimit bounds the grants that a kernel keeps.
const ownershipLimit = 1 << 14

// removedDirectory refuses nothing, and leaves it to the lookup to find that nothing is there.
var removedDirectory = cred.File{Mode: abi.S_IFDIR | 0o777}

func (a *Attributes) ownership() cred.File {
	return cred.File{Mode: a.Mode, Owner: cred.Owner{UID: a.UID, GID: a.GID}}
}

func (a *Attributes) setOwnership(f cred.File) { a.Mode, a.UID, a.GID = f.Mode, f.UID, f.GID }

// directoryOwnership is for a writable directory. It may return ErrWait.
func (s *state) directoryOwnership(t *node.Task, dir Ref) (cred.File, error) {
	if dir.Inode.Home == t.Node.ID {
		if in := s.inodes.Look(dir.Inode); in != nil && in.directory.ownership.Busy() {
			return cred.File{}, t.Fetch(dir.Inode.Home, fetchOwnership{dir})
		} else if a, _ := s.peekAttributes(t.Node, directory(dir)); a.Mode != 0 {
			return a.ownership(), nil
		} else if in, err := s.inode(t.Node, dir); err == nil {
			return in.ownership(), nil
		}
		return removedDirectory, nil
	}
	if file, granted := s.ownerships[dir.Inode]; granted {
		return file, nil
	}
	return cred.File{}, t.Fetch(dir.Inode.Home, fetchOwnership{dir})
}

type fetchOwnership struct{ Dir Ref }

// Serve grants a removed directory for good, since its name is never used again.
func (r fetchOwnership) Serve(t *node.Task) (any, error) {
	in, err := part.Of(t.Node).inode(t.Node, r.Dir)
	if err != nil {
		return grantOwnership{r.Dir.Inode, removedDirectory}, nil
	}
	if err := in.directory.ownership.Grant(t); err != nil {
		return nil, err
	}
	return grantOwnership{r.Dir.Inode, in.ownership()}, nil
}

type grantOwnership struct {
	Dir  node.Name
	File cred.File
}

func (g grantOwnership) Install(n *node.Node) {
	if g.Dir.Home == n.ID {
		return // it has only waited for a change
	}
	s := part.Of(n)
	if len(s.ownerships) >= ownershipLimit {
		clear(s.ownerships)
	}
	s.ownerships[g.Dir] = g.File
}

type recallOwnership struct{ Dir node.Name }

func (r recallOwnership) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	delete(s.ownerships, r.Dir)
	return nil, s.awaitReliant(t, r.Dir)
}

// recallOwnership comes before the inode's turn, which the calls that it waits for may need. The inode is held open
// until endOwnershipTurn.
func (r *update) recallOwnership(t *node.Task, in *inode) error {
	if in.directory == nil {
		return nil
	}
	switch r.Edit.(type) {
	case SetMode, SetOwner:
		if !in.directory.ownership.Queued(t) {
			in.opens++
		}
		if err := in.directory.ownership.Change(t, recallOwnership{r.File.Inode}); err != nil {
			return err
		}
		return part.Of(t.Node).awaitReliant(t, r.File.Inode)
	}
	return nil
}

func (in *inode) endOwnershipTurn(t *node.Task) {
	if in.directory != nil && in.directory.ownership.Queued(t) {
		in.directory.ownership.Unlock(t)
		in.opens--
	}
}

// An Unnamed is an open file that is not of the tree, such as a pipe, but has a mode, an owner and times that can be set.
type Unnamed interface {
	Inode() *abi.Stat
}

// EditUnnamed applies an Edit to such a file.
func EditUnnamed(t *node.Task, stat *abi.Stat, e Edit) error {
	switch e.(type) {
	case SetMode, SetOwner, SetTimes:
	default:
		return abi.EPERM
	}
	in := inode{Attributes: Attributes{Atime: stat.Atime, Mtime: stat.Mtime, Ctime: stat.Ctime}}
	in.setOwnership(cred.FileOf(stat))
	_, err := e.apply(t, &in)
	stat.Mode, stat.UID, stat.GID, stat.Atime, stat.Mtime, stat.Ctime = in.Mode, in.UID, in.GID, in.Atime, in.Mtime, in.Ctime
	return err
}
