package fs

import (
	"path"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// A job that asks for more folders, or for a root that it can write, has a table of mounts in the place of the fixed ones
// (mounts.go). Its root is a volume of its own, whose tree is the image with a directory at each mount point. So listings
// and mkdir need know nothing of mounts. As on Linux, a mount point moves with the directories above it.

// Mounts is such a table. It is complete before the job's first process starts, and never changes afterwards.
// All its methods take nil for the table of a plain job, which is empty.
type Mounts struct {
	Root   Ref
	List   []Mount
	stakes []stake
	host   *hostRoot // nil unless Root is the host's (hostroot.go)
}

// A Mount puts the directory Top at a name in another.
type Mount struct {
	Dir  Ref
	Name string
	Top  Ref
	// Path is where the job asked for it, and is empty for one that every job has.
	Path string
	// Under is the top that Dir is beneath, if that is in the shared volume.
	Under node.Name
	// Point is the directory that it hides, if that is in a live folder. The host can move such a one, and the mount goes with it.
	Point node.Name
}

// FixedMountPoints are the directories that the tree of a job's own root must have, beside those of its folders.
var FixedMountPoints = []string{"dev", "job", "proc", "root", "sys", "tmp", "var", "var/tmp"}

func (m *Mounts) all() []Mount {
	if m == nil {
		return nil
	}
	return m.List
}

// at returns what is mounted at a name, if anything.
func (m *Mounts) at(dir Ref, name string) Node {
	for i := range m.all() {
		if mount := &m.List[i]; mount.Name == name && mount.Dir == dir {
			return directory(mount.Top)
		}
	}
	return Node{}
}

// onPoint returns what is mounted on a directory of a live folder, wherever that is now, or else the directory.
func (m *Mounts) onPoint(dir Node) Node {
	for i := range m.all() {
		if mount := &m.List[i]; mount.Point == dir.Inode && mount.Dir.Volume == dir.Volume {
			return directory(mount.Top)
		}
	}
	return dir
}

// hasMovedFrom reports whether the host has moved the mount at a name to another. It may return ErrWait.
func (m *Mounts) hasMovedFrom(t *node.Task, ask *node.Ask, dir Ref, name string) (bool, error) {
	mount := m.List[slices.IndexFunc(m.List, func(mount Mount) bool { return mount.Name == name && mount.Dir == dir })]
	up, err := mount.whereNow(t, ask)
	return err == nil && (up.Ref != dir || up.Target != name), err
}

// whereNow returns the ".." of a mount's top, or ErrWait. One whose point has been removed, or has left the folder, is at its first name.
func (mount *Mount) whereNow(t *node.Task, ask *node.Ask) (Node, error) {
	if mount.Point != (node.Name{}) {
		up, err := part.Of(t.Node).lookupWritable(t, ask, mount.point(), "..", wantName)
		if err == node.ErrWait || err == nil && up.exists() {
			return mount.Dir.Volume.node(up), err
		}
	}
	return mount.firstPlace(), nil
}

func (mount *Mount) point() Ref { return Ref{mount.Dir.Volume, mount.Point} }

func (mount *Mount) firstPlace() Node {
	return Node{Ref: mount.Dir, Type: abi.S_IFDIR, Target: mount.Name}
}

// withTop returns nil if a directory is not mounted.
func (m *Mounts) withTop(top Ref) *Mount {
	for i := range m.all() {
		if m.List[i].Top == top {
			return &m.List[i]
		}
	}
	return nil
}

// covers is asked at every name of every walk, so for a plain job it is one comparison.
func (m *Mounts) covers(dir Ref, name string) bool { return m != nil && m.at(dir, name).Type != 0 }

// isRoot reports whether a directory is "/" to this job, or to some other.
func (m *Mounts) isRoot(dir Ref) bool { return dir.isRoot() || m != nil && dir == m.Root }

// above returns the ".." of a directory, if that is mounted.
func (m *Mounts) above(top Ref) (Node, bool) {
	if mount := m.withTop(top); mount != nil {
		return mount.firstPlace(), true
	}
	return Node{}, false
}

// pathOf returns where the job asked for a directory to be mounted, if it did.
func (m *Mounts) pathOf(top Ref) string {
	if mount := m.withTop(top); mount != nil {
		return mount.Path
	}
	return ""
}

func (m *Mounts) has(v Volume) bool {
	return m != nil && (m.Root.Volume == v || slices.ContainsFunc(m.List, func(mount Mount) bool { return mount.Top.Volume == v }))
}

// Writable reports whether the file is in a volume that can be changed.
func (r Ref) Writable() bool { return r.Volume.mayChange() }

// MountRoot gives a job a table, and a root that starts as a tree which has the FixedMountPoints. If the root is
// writable, /root is a part of it. So it is if it is a link. /var may be one too: varPath is where the tree has the
// directory that it leads to, or "" if it leads into a mount.
func MountRoot(n *node.Node, ctx Context, base image.Hash, varPath string, writable bool) Context {
	s := part.Of(n)
	root := s.newVolume(n, Contents{Base: base, Writable: writable}, rootNumber).root()
	table, tree := &Mounts{Root: root}, s.tree(n, root.Volume)
	sharesHome := !writable && lookupTree(tree, root, "root").isDir()
	for _, name := range mountNames {
		mount, exists := s.mounted(n, &ctx, Ref{}, name)
		isLink := name == "job" && !lookupTree(tree, root, name).isDir()
		if exists && !isLink && name != "var" && (name != "root" || sharesHome) {
			table.List = append(table.List, Mount{Dir: root, Name: name, Top: mount.Ref})
		}
	}
	if varPath != "" {
		varDir := root
		for name := range strings.SplitSeq(varPath, "/") {
			varDir = root.Volume.node(lookupTree(tree, varDir, name)).Ref
		}
		table.List = append(table.List, Mount{Dir: varDir, Name: "tmp", Top: top(n, varTmp).Ref})
	}
	ctx.Mounts, ctx.Root = table, &root
	return ctx
}

// WithCarried returns a view that has another tree at /host.
func WithCarried(n *node.Node, ctx Context, carried image.Hash) Context {
	if ctx.Carried = carried; ctx.Mounts != nil {
		host, _ := part.Of(n).mounted(n, &ctx, Ref{}, "host")
		table := *ctx.Mounts
		table.List = append([]Mount{{Dir: table.Root, Name: "host", Top: host.Ref}}, table.List...)
		ctx.Mounts = &table
	}
	return ctx
}

// A Mounting adds a folder to a job's table. It makes the directories that the mount point lacks, where they can be made.
// Its zero value is ready, and so it is after each answer.
type Mounting struct {
	made    int // how much of the path is known to exist
	path    *Path
	staking node.Round
	way     way
	point   Ref
}

// Step mounts a volume at a clean, absolute path. It calls volume only when it is going to succeed.
func (m *Mounting) Step(t *node.Task, ctx Context, at string, volume func() Volume) error {
	err := m.reach(t, ctx, at)
	if err == node.ErrWait {
		return err
	}
	p, under, point := m.path, m.way.top, m.point
	if *m = (Mounting{}); err != nil {
		return err
	}
	if p.namesNoEntry() {
		return abi.EINVAL
	}
	mount := Mount{Dir: p.dir, Name: p.name, Top: volume().root(), Path: at, Under: under}
	if p.dir.Volume.Kind == Live && point.Volume == p.dir.Volume {
		mount.Point = point.Inode
	}
	table := ctx.Mounts
	// The latest of those at one name is found first.
	table.List = slices.Insert(table.List, 0, mount)
	return nil
}

// reach leaves m.path at the mount point.
func (m *Mounting) reach(t *node.Task, ctx Context, at string) error {
	ctx.Umask = 0 // those in /tmp are on the way to other jobs' folders too
	for m.made < len(at) {
		next, _, _ := strings.Cut(at[m.made+1:], "/")
		prefix := path.Join(at[:m.made+1], next)
		if m.path == nil {
			m.path = new(NewPath(Caller{Context: ctx}, abi.AT_FDCWD, prefix, 0))
		}
		if err := ctx.Mounts.stake(t, &m.staking, m.path); err != nil {
			return err
		}
		if _, err := m.path.Make(t, NewFile{Mode: abi.S_IFDIR | 0o755}); err != nil && err != abi.EEXIST {
			return err
		}
		m.made, m.path, m.way.rest = len(prefix), nil, at
	}
	if err := m.way.stake(t, ctx); err != nil {
		return err
	}
	if m.path == nil {
		m.path = new(NewPath(Caller{Context: ctx}, abi.AT_FDCWD, at, 0))
	}
	var err error
	m.point, err = m.path.Directory(t)
	return err
}
