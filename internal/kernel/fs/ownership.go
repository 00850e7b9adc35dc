package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// A walk for any user but root needs the mode and the owner of each directory on its way. They are among its attributes,
// but those change with every name that is made, and to read them polls every shard. So these are granted by themselves,
// on a line of their own, and only a chmod or a chown recalls them. The owner of any other file is granted so to whoever
// would take its name from a sticky directory.

func init() { codec.Register(fetchOwnership{}, grantOwnership{}, recallOwnership{}, cred.File{}) }

// ownershipLimit bounds the grants that a kernel keeps.
const ownershipLimit = 1 << 14

// removedDirectory refuses nothing, and leaves it to the lookup to find that nothing is there.
var removedDirectory = cred.File{Mode: abi.S_IFDIR | 0o777}

func (a *Attributes) ownership() cred.File {
	return cred.File{Mode: a.Mode, Owner: cred.Owner{UID: a.UID, GID: a.GID}}
}

func (a *Attributes) setOwnership(f cred.File) { a.Mode, a.UID, a.GID = f.Mode, f.UID, f.GID }

func (a *Attributes) owner() cred.Owner     { return cred.Owner{UID: a.UID, GID: a.GID} }
func (a *Attributes) setOwner(o cred.Owner) { a.UID, a.GID = o.UID, o.GID }

// grantedOwnership leaves out, for any file but a directory, all that a sticky directory does not look at.
func (a *Attributes) grantedOwnership() cred.File {
	if a.Mode&abi.S_IFMT == abi.S_IFDIR {
		return a.ownership()
	}
	return cred.File{Owner: cred.Owner{UID: a.UID}}
}

// ownershipOf is for a file of a writable volume. It may return ErrWait.
func (s *state) ownershipOf(t *node.Task, file Ref) (cred.File, error) {
	ownership, err := s.storedOwnership(t, file)
	ownership.Owner = file.Volume.shown(ownership.Owner)
	return ownership, err
}

func (s *state) storedOwnership(t *node.Task, file Ref) (cred.File, error) {
	if file.Inode.Home == t.Node.ID {
		// Only a change is waited for. Two that waited for each other's fetches would do so for ever.
		if in := s.inodes.Look(file.Inode); in != nil && in.ownersChanger != nil {
			return cred.File{}, t.Fetch(file.Inode.Home, fetchOwnership{file})
		} else if a, _ := s.peekAttributes(t.Node, Node{Ref: file}); a.Mode != 0 {
			return a.grantedOwnership(), nil
		} else if in, err := s.inode(t.Node, file); err == nil {
			return in.grantedOwnership(), nil
		}
		return removedDirectory, nil
	}
	if ownership, granted := s.ownerships[file.Inode]; granted {
		return ownership, nil
	}
	return cred.File{}, t.Fetch(file.Inode.Home, fetchOwnership{file})
}

func (in *inode) ownershipBusy() bool { return in.owners != nil && in.owners.Busy() }

type fetchOwnership struct{ File Ref }

// Serve grants a removed file for good, since its name is never used again.
func (r fetchOwnership) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	in, err := s.inode(t.Node, r.File)
	if err != nil {
		return grantOwnership{r.File.Inode, removedDirectory}, nil
	}
	waited := in.ownershipBusy()
	if err := allocate(&in.owners).Grant(t); err != nil {
		return nil, err
	}
	grant := grantOwnership{r.File.Inode, in.grantedOwnership()}
	if in.endOwnershipTurn(t); waited {
		s.reap(t.Node, r.File.Inode, in)
	}
	return grant, nil
}

type grantOwnership struct {
	Inode node.Name
	File  cred.File
}

func (g grantOwnership) Install(n *node.Node) {
	if g.Inode.Home == n.ID {
		return // it has only waited for a change
	}
	s := part.Of(n)
	if len(s.ownerships) >= ownershipLimit {
		clear(s.ownerships)
	}
	s.ownerships[g.Inode] = g.File
}

type recallOwnership struct{ Inode node.Name }

func (r recallOwnership) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	delete(s.ownerships, r.Inode)
	if failpoint.On(failpoint.AnswerModeRecallEarly) {
		return nil, nil
	}
	return nil, s.awaitReliant(t, r.Inode)
}

// recallOwnership comes before the inode's turn, which the calls that it waits for may need. The inode is not reaped
// until endOwnershipTurn.
func (r *update) recallOwnership(t *node.Task, in *inode) error {
	switch r.Edit.(type) {
	case SetMode, SetOwner:
		if _, chmod := r.Edit.(SetMode); chmod && (in.directory == nil || failpoint.On(failpoint.ChmodWithoutRecall)) {
			return nil
		}
		if err := allocate(&in.owners).Lock(t); err != nil {
			return err
		}
		in.ownersChanger = t
		if err := in.owners.Change(t, recallOwnership{r.File.Inode}); err != nil {
			return err
		}
		if failpoint.On(failpoint.ChownWhileRelied) {
			return nil
		}
		return part.Of(t.Node).awaitReliant(t, r.File.Inode)
	}
	return nil
}

func (in *inode) endOwnershipTurn(t *node.Task) {
	if in.owners == nil {
		return
	}
	if in.ownersChanger == t {
		in.ownersChanger = nil
	}
	if in.owners.Unlock(t); in.owners.Unused() {
		in.owners = nil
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
