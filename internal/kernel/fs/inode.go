package fs

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/storage/image"
)

// Attributes are what is granted of an inode.
type Attributes struct {
	Mode, Links, UID, GID uint32
	Size                  int64
	Atime, Mtime, Ctime   int64
	// Overwrites grows with each call that changes or removes bytes, and is odd during it (long.go).
	Overwrites uint32
	// Moved is when a name of it was last changed or removed, by Now, or 0 (trails.go).
	Moved int64
	// Far is kept only in live folders.
	Far abi.FarTimes
	// Holes is at most the number of pages that take no room, less those that do beyond the end (holes.go).
	Holes int64
	// A regular file's bytes are in Object. Until it needs one, they are the immutable Content.
	Object  vm.ObjectID
	Content image.Hash
	// Packed says that they are only a part of that, from its page PackPage on. Then only an Object can be mapped or run.
	PackPage uint32
	Packed   bool
	Seals    uint8
	// Mapped says that the bytes may change while the attributes do not, by stores to a shared mapping.
	Mapped bool
	// Shown says that a mapping of any kind may show its Object. It is kept only in live folders.
	Shown bool
	// Storing says that such stores may have moved the times since they were last collected (stores.go).
	Storing bool
	// WasProgram says that it has had a right to execute. Written, in a grant, says that it may be open for writing (busy.go).
	WasProgram, Written bool
	// Streamed, in a grant, says that it is read by stretches (stretch.go).
	Streamed bool
	// Restless, in a grant, says that it serves no call by itself (folder_restless.go).
	Restless bool
	// Idle, in a grant, says that it is a live folder's, and was neither open nor a program (folder_unlink.go).
	Idle bool
	// Extended says that it has extended attributes (xattr.go).
	Extended bool
	// Unfetched says that its bytes are only on the host, whatever Object has. Denied, Foreign and ReadOnly are as in a foldermsg.Stat.
	Unfetched, Foreign, ReadOnly bool
	Denied                       uint8
	Device                       uint64
	// Endpoint is what was bound to a socket's node.
	Endpoint node.Name
	// Number is the st_ino of a file that is the host's, or has moved and so has a new name. Otherwise it is zero.
	Number uint64
	// HostDevice is the host's for a file in a live folder, or 0 for the folder's own.
	HostDevice uint64
}

// deviceIn is st_dev.
func (a *Attributes) deviceIn(v Volume) uint64 {
	if a.HostDevice != 0 {
		return HostDevice(a.HostDevice)
	}
	return v.device()
}

func (a *Attributes) hasObject() bool { return a.Object != vm.ObjectID{} }

func (a *Attributes) setContent(content image.Hash, pack foldermsg.Pack) {
	if a.Packed = (content != image.Hash{} && pack.Name != image.Hash{}); a.Packed {
		a.Content, a.PackPage = pack.Name, pack.Page
	} else {
		a.Content, a.PackPage = content, 0
	}
}

// ownContent is zero unless it names just the file's bytes.
func (a *Attributes) ownContent() image.Hash {
	if a.Packed {
		return image.Hash{}
	}
	return a.Content
}

// isSmall reports whether the file's bytes can be granted with its attributes, and recalled with them.
func (a *Attributes) isSmall() bool {
	return a.hasObject() && !a.Mapped && !a.Unfetched && a.Size > 0 && a.Size <= smallFile
}

func (a *Attributes) stat(r Ref) abi.Stat {
	return abi.Stat{
		Dev: a.deviceIn(r.Volume), Ino: cmp.Or(a.Number, r.number()), Mode: a.Mode, Nlink: a.Links, UID: a.UID, GID: a.GID,
		Rdev: a.Device, Size: a.Size, Atime: a.Atime, Mtime: a.Mtime, Ctime: a.Ctime, Far: a.Far, Holes: a.Holes,
	}
}

func treeAttributes(tree *image.Tree, r Ref) Attributes {
	at := r.node()
	time := tree.Mtime(at)
	a := Attributes{
		Mode: uint32(tree.Mode(at)), Links: uint32(tree.Names(at)), Size: tree.Size(at), Content: tree.Content(at),
		Atime: time, Mtime: time, Ctime: time, Extended: tree.Xattrs(at) != "",
	}
	a.UID, a.GID = tree.Owner(at)
	if owner := r.Volume.Owner; owner != (cred.Owner{}) {
		a.UID, a.GID = owner.UID, owner.GID
	}
	if tree.Mode(at).Type() == image.Dir {
		a.Links, a.Size = 2+uint32(tree.Subdirs(at)), abi.BlockSize
	}
	return a
}

// An inode is a file at its home.
type inode struct {
	Attributes
	line      coherence.Line
	object    *vm.Object `codec:"-"` // what Attributes.Object names
	directory *directoryState
	live      *liveInode
	xattrs    *xattrs
	trail     []trailStep // see trails.go
	lostName  bool        // some name of it has been removed
	longTrail *longTrail
	// owners lists those who have been granted the ownership alone (ownership.go). It is nil while it is unused.
	owners *coherence.Line
	// ownersChanger is the chmod or chown that has begun its turn on that line, if any.
	ownersChanger *node.Task

	opens   int32    // on this kernel
	volume  uint32   // the Number of its named volume, or 0 (quota.go)
	charged int64    // against that
	users   node.Set // other kernels that have it open, and may have no grant
	shownTo node.Set // of a file of the base, which has no users: the kernels that were told of its object
	writers node.Set // other kernels that may have it open for writing (busy.go)

	// kept is set on a file of a running job's base. It outlives its links, since it may have been
	// opened from the base, which nobody is told of.
	kept      bool
	hidden    bool // of the base, and its names do not all differ yet: see exposeName
	modified  bool
	storable  bool   // its pages may go to the disk
	streamed  uint32 // the bytes of its stretches so far
	writeHint uint8
	anonymous bool // NewAnonymous has made it
	linkable  bool // though it has no link, since it has never had a name
	// recordsCount says that its names and extended attributes count against its volume's quota.
	recordsCount bool
}

// inode finds a file that is homed here. ESTALE says that it has ceased to exist since it was named.
func (s *state) inode(n *node.Node, r Ref) (*inode, error) {
	in := s.inodes.Get(r.Inode)
	switch {
	case in != nil:
		return in, nil
	case r.isTop():
		in = newInode(n, abi.S_IFDIR|tops[r.node()].mode)
	case r.inBase() && s.job(n, r.Volume) != nil:
		if err := r.Volume.checkIndex(n); err != nil {
			return nil, err
		}
		in = &inode{Attributes: treeAttributes(s.tree(n, r.Volume), r), kept: true, storable: true}
		if in.hidden = in.Mode&abi.S_IFMT != abi.S_IFDIR; !in.hidden {
			in.directory = &directoryState{subdirs: int32(in.Links - 2)}
		}
		if in.Extended {
			in.xattrs = &xattrs{list: s.treeXattrs(n, r)}
		}
		job := s.job(n, r.Volume)
		job.inodes = append(job.inodes, r.Inode)
	default:
		return nil, abi.ESTALE
	}
	s.inodes.Set(r.Inode, in)
	return in, nil
}

func newInode(n *node.Node, mode uint32) *inode {
	now := n.ChangeTime()
	in := &inode{Attributes: Attributes{Mode: mode, Links: 1, Atime: now, Mtime: now, Ctime: now, Seals: abi.F_SEAL_SEAL}}
	if mode&abi.S_IFMT == abi.S_IFDIR {
		in.Links, in.Size, in.directory = 2, abi.BlockSize, new(directoryState)
	}
	return in
}

// makeInode makes a file that is homed here, with the one link that it is about to be given in dir. It may return ErrWait first.
func (s *state) makeInode(t *node.Task, dir Ref, mode uint32, owner cred.Owner) (Ref, *inode, error) {
	v := dir.Volume
	if err := AwaitInode(t); err != nil {
		return Ref{}, nil, err
	}
	if v.isNamed() {
		if err := awaitCredit(t, v.Number, quotaWeight(0)); err != nil {
			return Ref{}, nil, err
		}
	}
	vm.Of(t.Node).AddOverhead(overheadOf(mode))
	r, in := Ref{v, t.Node.NewName()}, newInode(t.Node, mode)
	if dir.isInShm() {
		r.Inode.Serial |= shmBit
	} else {
		in.storable = v.Kind == Shared || v.Kind == Job || v.Kind == Live
	}
	if v.isNamed() {
		in.volume, in.recordsCount = v.Number, !v.isTmpfs()
		in.charge(t.Node, quotaWeight(0))
	}
	if in.setOwner(v.stored(owner)); v.Kind == Live {
		in.live, in.Denied = &liveInode{gateway: v.Anchor, filler: v.fillerOf(mode)}, v.deniedBy(mode)
	}
	s.inodes.Set(r.Inode, in)
	return r, in, nil
}

// pages returns the file's object, which it makes if need be. Only a change may call it, and only if the Content can be read.
func (in *inode) pages(n *node.Node) *vm.Object {
	if in.object == nil {
		in.object = vm.NewObject(n, in.Content, in.Size)
		in.object.StartAt(in.PackPage)
		in.Object = in.object.ID()
		in.setContent(image.Hash{}, foldermsg.Pack{})
		if in.storable && in.live != nil {
			in.object.MayStoreIfShort()
		} else if in.storable {
			in.object.MayStore()
		}
	}
	return in.object
}

// alone returns an inode that is homed here and may be changed at once, since nobody need be told or waited for.
func (s *state) alone(name node.Name) *inode {
	if in := s.inodes.Get(name); in != nil && !in.kept && in.line.Unused() {
		return in
	}
	return nil
}

func (s *state) endTurn(t *node.Task, name node.Name, in *inode) {
	in.Overwrites += in.Overwrites % 2
	in.line.Unlock(t)
	s.reap(t.Node, name, in)
}

// failTurn ends the turn, unless err is ErrWait. It returns err.
func (s *state) failTurn(t *node.Task, name node.Name, in *inode, err error) error {
	if err != node.ErrWait {
		s.endTurn(t, name, in)
	}
	return err
}

// reap frees an inode that nothing keeps alive. If only grants do, it recalls them, and so learns
// whether their holders have it open.
func (s *state) reap(n *node.Node, name node.Name, in *inode) {
	switch {
	case in.isLinked() || in.kept || in.isOpen() || in.line.Busy() || in.ownershipBusy():
	case in.live != nil && in.live.kept:
		in.tellIfUnused(n, name)
	case len(in.line.Holders()) > 0:
		n.Spawn(&update{File: Ref{Inode: name}, Edit: dropAllLinks{}})
	default:
		in.charge(n, -in.charged)
		if in.object != nil {
			in.object.Destroy()
		}
		if in.xattrs != nil {
			caps.Unreserve(n, in.xattrs.bytes)
			vm.Of(n).Keep(-int64(in.xattrs.bytes))
		}
		in.cutTrail(n)
		s.inodes.Delete(name)
		s.anonymous -= count(in.anonymous)
		s.cached -= count(in.live != nil && in.live.listed)
		if d := in.directory; d != nil && d.parentHold.Cap != (caps.Cap{}) {
			d.parentHold.Drop(n)
		}
	}
}
