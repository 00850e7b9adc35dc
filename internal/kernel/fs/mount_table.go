package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// The mounts that guests make are in a table for each mount namespace, as on Linux. A Ref does not say through which mount
// it was reached, so a walk, an open file and a working directory keep that beside it.
//
// A job has no table until one of its guests mounts or unshares, and its walks then know only what it was given
// (mounts.go, table.go). Its first table is made from that (mount_given.go).
//
// Invariant: a mount's root is a Ref that a walk of the job's own has found, or that of a new file system. Rights are in the Ref's
// Volume, and a mount can only take some away. So no mount leads out of what the job was given, or writes what it may only read.
//
// mount_walk.go goes through a table, mount_call.go has the calls, mount_edit.go their rules, mount_home.go orders them,
// and mount_use.go knows which mounts are busy.

func init() { codec.Register((*mountTable)(nil)) }

// A mountTable is the value of a mount namespace. Neither it nor a mount is changed in place.
type mountTable struct {
	ID  namespace.ID
	Job node.Name
	// Mounts are in the order of their making. One that Root is not above has been unmounted, and is still in use.
	Mounts       []*mount
	Root, LastID int32
	Pivots       pivots
	// Changes counts the calls that have changed it.
	Changes uint64
	// Top is the directory that the job was given for its root, and Hidden are the names at which it was given the others.
	Top    Ref
	Hidden []Location
	// Private says that no other kernel knows of it: the job's first namespace is still as it was given.
	Private bool

	byID    map[int32]*mount      `codec:"-"`
	byPoint map[mountPoint]*mount `codec:"-"`
	// covered has the serial number of each point, which is far quicker to look for.
	covered map[uint64]bool `codec:"-"`
}

const (
	// MostMounts bounds a table, since it is granted whole.
	MostMounts = 2048
	// mountBytes is what each is charged.
	mountBytes = 2 << 10
)

type mountPoint struct {
	parent int32
	file   Ref
}

// A site is a file, and the name by which it was found. A directory knows its own, so it may have none.
type site struct {
	Ref
	IsDir bool
	At    Location
}

func directorySite(dir Ref) site { return site{Ref: dir, IsDir: true} }

// directory is the site itself, or the one that it is in.
func (s *site) directory() Ref {
	if s.IsDir {
		return s.Ref
	}
	return s.At.Dir
}

// A mount shows Root in the place of Point, which is a file of the mount Parent unless that is 0.
type mount struct {
	ID, Parent  int32
	Root, Point site
	// RootType and Since are for a Root that is no directory. The latter is as in a Sighting.
	RootType uint32
	Since    int64
	System   fileSystem
	// Flags are some of restrictions. Those that are Locked, and a mount that is Pinned to its parent, came so from a
	// more privileged namespace.
	Flags, Locked uint32
	Pinned        bool
	Unbindable    bool
	// Given says that the job began with it, and so may have files open on it that nobody has counted.
	Given bool
}

// restrictions are the flags of mount that a mount keeps.
const restrictions = abi.MS_RDONLY | abi.MS_NOSUID | abi.MS_NODEV | abi.MS_NOEXEC | abi.MS_NOSYMFOLLOW

// A fileSystem is what a mount has in common with those that were bound from it.
type fileSystem struct {
	// First is the mount that began it.
	First                 int32
	Type, Source, Options string
	Owner                 *cred.UserNamespace
	ReadOnly              bool
}

// inForce are the restrictions on what is reached through the mount.
func (m *mount) inForce() uint32 {
	if m.System.ReadOnly {
		return m.Flags | abi.MS_RDONLY
	}
	return m.Flags
}

// A MountName says through which mount a file was reached. nil stands for the one that the job was given.
type MountName struct {
	Job       node.Name
	Namespace namespace.ID
	ID        int32
	// Pivots is how many the table had then.
	Pivots int32
}

// A pivot is a pivot_root. It has moved each root and working directory that was at the top of one mount to the top of
// another. Their processes are not told, and find that out whenever they start from there.
type pivot struct{ From, To int32 }

type pivots []pivot

// follow returns where those since a name was given have moved the top of its mount.
func (all pivots) follow(name MountName) int32 {
	for _, p := range all[min(int(name.Pivots), len(all)):] {
		if p.From == name.ID {
			name.ID = p.To
		}
	}
	return name.ID
}

func (tb *mountTable) index() {
	if tb.byID != nil {
		return
	}
	tb.byID, tb.byPoint = make(map[int32]*mount, len(tb.Mounts)), make(map[mountPoint]*mount, len(tb.Mounts))
	tb.covered = make(map[uint64]bool, len(tb.Mounts))
	for _, m := range tb.Mounts {
		tb.enter(m)
	}
}

func (tb *mountTable) enter(m *mount) {
	if tb.byID[m.ID] = m; m.Parent != 0 {
		tb.byPoint[mountPoint{m.Parent, m.Point.Ref}], tb.covered[m.Point.Inode.Serial] = m, true
	}
}

// find returns nil if there is no such mount.
func (tb *mountTable) find(id int32) *mount {
	tb.index()
	return tb.byID[id]
}

func (tb *mountTable) mayCover(serial uint64) bool {
	tb.index()
	return tb.covered[serial]
}

// topmost returns the last of the mounts that are stacked on a file of m, or nil.
func (tb *mountTable) topmost(m *mount, file Ref) (top *mount) {
	if !tb.mayCover(file.Inode.Serial) {
		return nil
	}
	for next := tb.byPoint[mountPoint{m.ID, file}]; next != nil; next = tb.byPoint[mountPoint{top.ID, top.Root.Ref}] {
		top = next
	}
	return top
}

// isWithin reports whether a mount is another, or beneath it.
func (tb *mountTable) isWithin(m *mount, above int32) bool {
	for m != nil && m.ID != above {
		m = tb.find(m.Parent)
	}
	return m != nil
}

// children lists the mounts by their parents.
func (tb *mountTable) children() map[int32][]*mount {
	children := map[int32][]*mount{}
	for _, m := range tb.Mounts {
		children[m.Parent] = append(children[m.Parent], m)
	}
	return children
}

// subtree lists a mount and those beneath it, each after its parent.
func subtree(children map[int32][]*mount, top *mount) []*mount {
	tree := []*mount{top}
	for i := 0; i < len(tree); i++ {
		tree = append(tree, children[tree[i].ID]...)
	}
	return tree
}

// draft returns a copy that may be changed, with its mounts, until reindex.
func (tb *mountTable) draft() *mountTable {
	next := *tb
	next.Mounts, next.Pivots = make([]*mount, len(tb.Mounts)), slices.Clip(tb.Pivots)
	for i, m := range tb.Mounts {
		next.Mounts[i] = new(*m)
	}
	next.reindex()
	return &next
}

// reindex follows a change of a draft.
func (tb *mountTable) reindex() { tb.byID, tb.byPoint = nil, nil }

// add gives a mount its number, and puts it in a draft.
func (tb *mountTable) add(m mount) *mount {
	// The numbers of MountID are below the first of these, or above the last.
	const first, last = 1 << 8, 1<<19 - 1
	for m.ID = 0; m.ID == 0 || tb.find(m.ID) != nil; m.ID = tb.LastID {
		tb.LastID = max(first, (tb.LastID+1)%last)
	}
	tb.Mounts = append(tb.Mounts, &m)
	tb.enter(&m)
	return &m
}
