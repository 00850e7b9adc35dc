package fs

import (
	"strings"

	"rookery/internal/abi"
	"rookery/internal/image"
	"rookery/internal/kernel/node"
)

// The volumes are mounted at fixed places, whether or not the image has those names.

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
		return directory(Ref{Volume: Volume{Base: c.Carried}}), c.Carried != image.Hash{}
	}
	return Node{}, false
}

// mountPoint returns the ".." of a directory that is mounted, and so has none of its own.
func (s *state) mountPoint(n *node.Node, dir Ref) (Node, bool) {
	up := directory(Ref{})
	switch v := dir.Volume; {
	case dir.isTop():
		switch up.Target = tops[dir.node()].name; dir.node() {
		case varTmp:
			up.Ref = s.varDirectory(n)
		case devShm:
			up.Volume.Kind = Dev
		}
	case dir == madeUpVar:
		up.Target = "var"
	case v.Kind == Job && dir == v.root():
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
	if r == madeUpVar {
		return Attributes{Mode: abi.S_IFDIR | 0o755, Links: 3, Size: abi.BlockSize}
	}
	a := treeAttributes(s.tree(n, r.Volume), r.node())
	if r == (Ref{}) {
		a.Links = 1 // which tells find not to count on it
	}
	return a
}

// A finder is what a lookup remembers while it waits.
type finder struct {
	ask   node.Ask
	query *Query
}

// lookup finds one name in any directory. What is not there is no error, but a Node without a Type.
func (f *finder) lookup(t *node.Task, c *Caller, dir Ref, name string, w want) (Node, error) {
	n, s := t.Node, part.Of(t.Node)
	switch {
	case name == "." || name == "":
		return directory(dir), nil
	case len(name) > abi.NAME_MAX:
		return Node{}, abi.ENAMETOOLONG
	case name == "..":
		if up, ok := s.mountPoint(n, dir); ok {
			return up, nil
		}
	case !dir.Volume.writable():
		if root, ok := s.mounted(n, &c.Context, dir, name); ok {
			return root, nil
		}
	}
	var e Entry
	var err error
	switch v := dir.Volume; {
	case v.writable():
		e, err = s.lookupWritable(t, &f.ask, dir, name, w)
	case v.computed():
		e, err = providers[v.Kind].Lookup(t, f.begin(c), dir.Inode.Serial, name)
		f.end(err)
	case dir.Inode != madeUpVar.Inode:
		e = lookupTree(s.tree(n, v), dir, name)
	}
	return dir.Volume.node(e), err
}

// begin and end go around each step of a call of a Provider.
func (f *finder) begin(c *Caller) *Query {
	if f.query == nil {
		f.query = &Query{PID: c.PID, TID: c.TID, Files: c.Files}
	}
	return f.query
}

func (f *finder) end(err error) {
	if err != node.ErrWait {
		f.query = nil
	}
}

// A Namer finds the path of a directory, by following ".." to the root. Its zero value is ready.
type Namer struct {
	finder finder
	begun  bool
	at     Ref
	path   string
}

// Step returns the path. It fails with ENOENT if the directory has been removed.
func (m *Namer) Step(t *node.Task, dir Ref) (string, error) {
	if !m.begun {
		m.begun, m.at = true, dir
	}
	for m.at != (Ref{}) {
		up, err := m.finder.lookup(t, new(Caller), m.at, "..", wantName)
		switch {
		case err != nil:
			return "", err
		case up.Type == 0:
			return "", abi.ENOENT
		case len(up.Target)+len(m.path)+1 >= abi.PATH_MAX:
			return "", abi.ENAMETOOLONG
		}
		m.at, m.path = up.Ref, "/"+up.Target+m.path
	}
	if m.path == "" {
		return "/", nil
	}
	return m.path, nil
}

// knownPath is the path of a name, as far up as this kernel knows it without asking.
func (s *state) knownPath(n *node.Node, dir Ref, name string) string {
	var names [32]string
	first := len(names) - 1
	names[first] = name
	for dir != (Ref{}) && first > 1 {
		up, ok := s.knownParent(n, dir)
		if !ok {
			break
		}
		first--
		dir, names[first] = up.Ref, up.Target
	}
	if first--; dir != (Ref{}) {
		names[first] = "..."
	}
	return strings.Join(names[first:], "/")
}

func (s *state) knownParent(n *node.Node, dir Ref) (Node, bool) {
	if up, ok := s.mountPoint(n, dir); ok || dir.Volume.computed() {
		return up, ok
	}
	e, how := Entry{}, asInBase
	if dir.Volume.writable() {
		e, how = s.peek(n, dir, "..")
	}
	if how == asInBase && (dir.inBase() || dir.Volume.Kind == Image) {
		e = lookupTree(s.tree(n, dir.Volume), dir, "..")
	}
	return dir.Volume.node(e), e.exists()
}
