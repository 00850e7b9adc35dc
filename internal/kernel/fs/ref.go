package fs

import (
	"cmp"
	"iter"
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// Kind tells volumes apart.
type Kind uint8

// The kinds of volume.
const (
	Image     Kind = iota
	Shared         // /tmp, /var/tmp, /dev/shm and /root, or with a Number a named volume (volume.go)
	Job            // a /job, a /root or a root that is one job's own
	Live           // a folder of the host's (folder.go)
	Anonymous      // files that never have a name
	Dev
	Proc
	Sys
	Namespaces // nsfs.go
	kinds
)

// A Volume is a file system. No link or rename leads out of one.
type Volume struct {
	Kind Kind
	// Anchor and Number name a job's volume, which is an Image if it is read-only. The anchor is home to all that was in its base.
	Anchor node.ID
	Number uint32
	// Base is the immutable tree of a job's volume, or of an image other than the chip's own.
	Base image.Hash
	// Owner, unless it is root, owns all that is in Base.
	Owner cred.Owner

	// A Live volume is one mount of a folder. Its Anchor is the gateway, and its Number the folder's. Other mounts may have the same inodes.
	// Top is the serial of the folder's own, Device is the host's for that, and Mount numbers the mount.
	Top, Device uint64
	Mount       uint32
	// Privileged and Bound are as in foldermsg.Serve. Offline is as in folder_visit.go.
	ReadOnly, Privileged, Bound, Offline bool
}

// Name tells the volume from all others, and names the job whose /job this is. Its home is the anchor.
func (v Volume) Name() node.Name {
	return node.Name{Home: v.Anchor, Serial: uint64(v.Mount)<<32 | uint64(v.Number)}
}

// rootNumber is set in the Number of a volume that is a job's root.
const rootNumber = 1

// isRoot reports whether r is "/" to some job.
func (r *Ref) isRoot() bool {
	if r.Volume.Number&rootNumber != 0 && r.Volume.Kind != Live {
		return *r == r.Volume.root()
	}
	return *r == Ref{}
}

// IsFolder reports whether it is a job's /job, or one of its mounts.
func (v Volume) IsFolder() bool { return v.Kind == Live || v.Number != 0 && v.Number&rootNumber == 0 }

// writable reports whether its files can change, and so have homes. mayChange reports whether they can be changed through it.
func (v Volume) writable() bool  { return v.Kind >= Shared && v.Kind <= Anonymous }
func (v Volume) mayChange() bool { return v.writable() && !v.ReadOnly }

// key is the same for all volumes that may share files.
func (v Volume) key() Volume {
	if v.Kind == Live {
		return Volume{Kind: Live}
	}
	v.ReadOnly = false
	return v
}

// key is what a file's locks and watches are filed under, whichever mount it is seen through.
func (r Ref) key() Ref { return Ref{r.Volume.key(), r.Inode} }

func liveKey(inode node.Name) Ref { return Ref{Volume{Kind: Live}, inode} }

func (v Volume) computed() bool { return v.Kind >= Dev }

// A Ref names a file of any type. It is a plain value that keeps nothing alive. The zero Ref is "/".
type Ref struct {
	Volume Volume
	// Inode is unique across all writable volumes, and its Home is the file's. In the image its Serial
	// is an image.Node, and in a computed volume whatever the Provider likes: either may equal a writable
	// file's, so test the volume before trusting a table that is keyed by Inode.
	Inode node.Name
}

// Inodes that exist before anyone makes them have serial numbers that Node.NewName never reaches.
const (
	baseBit = 1 << 63 // with the volume's number and an image.Node
	topBit  = 1 << 62 // with the place in tops
)

// shmBit is set in the serial number of what is made in /dev/shm, whose files stay in memory.
const shmBit = 1 << 61

func (r Ref) isInShm() bool {
	return r.Volume.Kind == Shared && (r.Inode.Serial&shmBit != 0 || r.Inode.Serial == topBit|devShm)
}

func (v Volume) baseInode(at image.Node) node.Name {
	if v.Kind == Image {
		return node.Name{Serial: uint64(at)}
	}
	return node.Name{Home: v.Anchor, Serial: baseBit | uint64(v.Number)<<32 | uint64(at)}
}

func (v Volume) root() Ref {
	if v.Kind == Live || v.isNamed() {
		return Ref{v, node.Name{Home: v.Anchor, Serial: v.Top}}
	}
	return Ref{v, v.baseInode(image.Root)}
}

func (r Ref) inBase() bool     { return r.Inode.Serial&baseBit != 0 }
func (r Ref) isTop() bool      { return r.Volume.Kind == Shared && r.Inode.Serial&topBit != 0 }
func (r Ref) node() image.Node { return image.Node(r.Inode.Serial) }

func compareInodes(a, b node.Name) int {
	return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Serial, b.Serial))
}

// number is st_ino.
func (r Ref) number() uint64 {
	switch serial := r.Inode.Serial; {
	case !r.Volume.writable():
		return serial + 2
	case r.inBase() || r.isTop():
		return uint64(uint32(serial)) + 2
	default:
		return 1<<48 + serial&^shmBit<<16 | uint64(r.Inode.Home)
	}
}

// device is st_dev.
func (v Volume) device() uint64 {
	if v.Kind == Live {
		return HostDevice(v.Device)
	}
	if v.Kind == Job || v.Number != 0 {
		return abi.Device(1+uint32(v.Anchor), v.Number)
	}
	if v.Base != (image.Hash{}) {
		return abi.Device(0, 15)
	}
	return abi.Device(0, 16+uint32(v.Kind))
}

// HostDevice is the st_dev that guests see for a device of a host's. Its major number is above those of the chip's own.
func HostDevice(device uint64) uint64 {
	major, minor := abi.SplitDevice(device)
	return abi.Device(major|1<<11, minor)
}

// MountID is the number that /proc/PID/mountinfo has for the first mount of a device. The next few are for its others.
func MountID(device uint64) int32 {
	major, minor := abi.SplitDevice(device)
	return int32(major<<19|minor&(1<<16-1)<<3) & math.MaxInt32
}

// An Entry is what a name stands for. It has all that a walk needs, and none of it but the Traits ever changes in a
// file's life. The zero Entry is "not there".
type Entry struct {
	Inode node.Name
	Type  uint32 // abi.S_IFREG and so on
	// Traits are set only in live folders.
	Traits foldermsg.Traits
	// Target is where a symbolic link points. In the entry "..", it is the directory's own name.
	Target string
}

func (e Entry) exists() bool { return e.Type != 0 }
func (e Entry) isDir() bool  { return e.Type == abi.S_IFDIR }

// A Node is the end of a walk. Its Type is zero if nothing is there.
type Node struct {
	Ref
	Type   uint32
	Traits foldermsg.Traits
	Target string
}

func (v Volume) node(e Entry) Node { return Node{Ref{v, e.Inode}, e.Type, e.Traits, e.Target} }
func directory(r Ref) Node         { return Node{Ref: r, Type: abi.S_IFDIR} }

// Context is a process's view of the tree. It is a plain value, with nothing to release: the process holds its directories apart.
type Context struct {
	// Job is what appears at /job. Without one, nothing does.
	Job Volume
	// Carried is an immutable tree that appears at /host, if it is set: what the job brought along.
	Carried image.Hash
	// Mounts is nil unless the job has a root of its own (table.go).
	Mounts *Mounts
	Cwd    Ref
	// Root is set with Mounts, and by chroot, and is never changed in place.
	Root *Ref
	// CwdMount and RootMount are nil unless a guest has mounted or unshared (mount_table.go).
	CwdMount, RootMount *MountName
	Umask               uint32
	// PIDs, unless it is 0, is the PID namespace in which the job began, and which the /proc that it was given shows.
	PIDs cred.NamespaceID
	// Network is the job's, if that is open. Like the rest, it is inherited.
	Network *netmsg.Rules
	// Aliases is nil unless a stream of the job's may be in its folders (alias.go). It is never changed in place.
	Aliases *[]Alias
}

// SetCwd and SetRoot leave the Hold to the caller.
func (c *Context) SetCwd(e *Entered)  { c.Cwd, c.CwdMount = e.Dir, e.Mount }
func (c *Context) SetRoot(e *Entered) { c.Root, c.RootMount = new(e.Dir), e.Mount }

// Top is the directory that appears as /job.
func (c *Context) Top() Ref { return c.Job.root() }

// baseEntry describes a node of an immutable tree. A file's inode is that of its first name.
func baseEntry(v Volume, tree *image.Tree, at image.Node) Entry {
	return Entry{Inode: v.baseInode(tree.FirstName(at)), Type: uint32(tree.Mode(at).Type()), Target: tree.Target(at)}
}

// lookupBase finds a name as it was before any change. A directory that was made started empty.
func (s *state) lookupBase(n *node.Node, dir Ref, name string) Entry {
	if !dir.inBase() {
		return Entry{}
	}
	return lookupTree(s.tree(n, dir.Volume), dir, name)
}

func lookupTree(tree *image.Tree, dir Ref, name string) Entry {
	if name == ".." {
		return Entry{Inode: dir.Volume.baseInode(tree.Parent(dir.node())), Type: abi.S_IFDIR, Target: tree.Name(dir.node())}
	}
	at, found := tree.Lookup(dir.node(), name)
	if !found {
		return Entry{}
	}
	return baseEntry(dir.Volume, tree, at)
}

// children yields the names of a directory of an immutable tree, in the order of listing.
func children(tree *image.Tree, dir image.Node) iter.Seq[image.Node] {
	return func(yield func(image.Node) bool) {
		first, count := tree.Children(dir)
		for i := 0; i < count && yield(first+image.Node(i)); i++ {
		}
	}
}
