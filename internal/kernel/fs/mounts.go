package fs

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// The volumes are mounted at fixed places, whether or not the image has those names. A job that wants others has a table (table.go).

// tops are the top directories of the shared volume. They are spread from the start.
var tops = [...]struct {
	name string
	mode uint32
}{tmp: {"tmp", 0o1777}, varTmp: {"tmp", 0o1777}, devShm: {"shm", 0o1777}, rootHome: {"root", 0o700}}

const (
	tmp = iota
	varTmp
	devShm
	rootHome
)

// top returns one of the tops. Their homes are away from kernel 0 and from each other.
func top(n *node.Node, which int) Node {
	home := node.ID((2*which + 1) * n.Kernels() / (2 * len(tops)))
	return directory(Ref{Volume{Kind: Shared}, node.Name{Home: home, Serial: topBit | uint64(which)}})
}

// madeUpVar is /var, in an image that has no such directory.
var madeUpVar = Ref{Inode: node.Name{Serial: 1 << 32}}

// isMadeUp is true of that, and of the directories beneath a job's mounts. No tree has them, and they are empty.
func (r *Ref) isMadeUp() bool {
	return r.Inode.Serial >= madeUpVar.Inode.Serial && r.Volume.Kind == Image
}

func (s *state) varDirectory(n *node.Node) Ref {
	if e := lookupTree(s.tree(n, Volume{}), Ref{}, "var"); e.isDir() {
		return Ref{Inode: e.Inode}
	}
	return madeUpVar
}

// mountNames are all the names that mounted may know.
var mountNames = [...]string{"dev", "host", "job", "proc", "root", "shm", "sys", "tmp", "var"}

// mounted returns what is mounted at a name in a directory that is not writable, if anything.
func (s *state) mounted(n *node.Node, c *Context, dir Ref, name string) (Node, bool) {
	switch {
	case dir.Inode.Serial == 0 && dir == Ref{}:
	case name == "tmp" && dir == s.varDirectory(n):
		return top(n, varTmp), true
	case name == "shm" && dir == Ref{Volume: Volume{Kind: Dev}}:
		return top(n, devShm), true
	default:
		return Node{}, false
	}
	switch name {
	case "tmp":
		return top(n, tmp), true
	case "root":
		return top(n, rootHome), true
	case "var":
		return directory(s.varDirectory(n)), true
	case "dev":
		return directory(Ref{Volume: Volume{Kind: Dev}}), true
	case "proc":
		return directory(Ref{Volume: Volume{Kind: Proc}}), providers[Proc] != nil
	case "sys":
		return directory(Ref{Volume: Volume{Kind: Sys}}), providers[Sys] != nil
	case "job":
		return directory(c.Job.root()), c.Job.Kind == Job
	case "host":
		return directory(Ref{Volume: Volume{Base: c.Carried, Owner: c.Job.Owner}}), c.Carried != image.Hash{}
	}
	return Node{}, false
}

// admits reports whether a path may lead into a volume. What one job has at /job and /host is not mounted for another,
// so a walk could only get there from a descriptor, or by a link of /proc. Both ask here.
func (c *Context) admits(v *Volume) bool {
	switch v.Kind {
	case Job, Live:
		return *v == c.Job || c.Mounts.has(*v)
	case Image:
		return v.Base == image.Hash{} || v.Base == c.Carried || v.Number&rootNumber != 0 || c.Mounts.has(*v)
	}
	return !v.isNamed() || c.Mounts.has(*v) || v.Device == uint64(c.firstNamespace())
}

// mountPoint returns the ".." of a directory that is mounted, and so has none of its own.
func (s *state) mountPoint(n *node.Node, table *Mounts, dir Ref) (Node, bool) {
	if up, is := table.above(dir); is {
		return up, true
	}
	up := directory(Ref{})
	switch v := dir.Volume; {
	case table.isRoot(dir):
		up.Ref = dir
	case dir.isTop():
		switch up.Target = tops[dir.node()].name; dir.node() {
		case varTmp:
			up.Ref = s.varDirectory(n)
		case devShm:
			up.Volume.Kind = Dev
		}
	case dir.isMadeUp():
		up.Target = "var"
	case (v.Kind == Job || v.Kind == Live || v.isNamed()) && dir == v.root():
		up.Target = "job"
	case v.writable() || dir.Inode.Serial != 0:
		return Node{}, false
	case v.computed():
		up.Target = [...]string{Dev: "dev", Proc: "proc", Sys: "sys"}[v.Kind]
	case v.Base != image.Hash{}:
		up.Target = "host"
	}
	return up, true
}

func (s *state) imageAttributes(n *node.Node, r Ref) Attributes {
	if r.isMadeUp() {
		return Attributes{Mode: abi.S_IFDIR | 0o755, Links: uint32(2 + count(r == madeUpVar)), Size: abi.BlockSize}
	}
	a := treeAttributes(s.tree(n, r.Volume), r)
	if r == (Ref{}) {
		a.Links = 1 // which tells find not to count on it
	}
	return a
}
