package fs

import (
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// From a directory or an open file back to its path.

// A Namer finds the path of a directory, by following ".." to the root. Its zero value is ready.
type Namer struct {
	// Root, if it is not nil, is where paths start.
	Root *Ref
	// Mounts are those of the job that asks.
	Mounts *Mounts

	table   *tableNamer // or nil
	finder  finder
	begun   bool
	at      Ref
	path    string
	removed bool
}

// Step returns the path. It fails with ENOENT if the directory has been removed.
func (m *Namer) Step(t *node.Task, dir Ref) (string, error) {
	path, err := m.lastPath(t, dir)
	if err != node.ErrWait && m.removed {
		return "", abi.ENOENT
	}
	return path, err
}

// Cwd is Step for a process's working directory.
func (m *Namer) Cwd(t *node.Task, c *Context) (string, error) {
	m.Root, m.Mounts = c.Root, c.Mounts
	if m.useTable(t.Node, c, c.CwdMount, true); m.table != nil {
		c = &m.table.context // as it was at the first step
	}
	return m.Step(t, c.Cwd)
}

// lastPath is Step, but gives the path that a removed directory had.
func (m *Namer) lastPath(t *node.Task, dir Ref) (string, error) {
	if m.table != nil {
		return m.pathByTable(t, directorySite(dir))
	}
	if !m.begun {
		m.begun, m.at = true, dir
	}
	for !m.Mounts.isRoot(m.at) && (m.Root == nil || m.at != *m.Root) {
		if !m.finder.ask.Begun() && m.at.Volume.checkIndex(t.Node) != nil {
			return "", abi.EIO
		}
		up, removed, err := m.finder.lookupEvenIfRemoved(t, &Caller{Context: Context{Mounts: m.Mounts}}, m.at, "..", wantName)
		m.removed = m.removed || removed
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

// Unreachable reports, after Step, that the directory is not under Root.
func (m *Namer) Unreachable() bool {
	if m.table != nil {
		return !m.table.namer.reached
	}
	return m.Root != nil && m.at != *m.Root
}

// knownPath is the path of a name, as far up as this kernel knows it without asking.
func (s *state) knownPath(n *node.Node, table *Mounts, dir Ref, name string) string {
	var names [32]string
	first := len(names) - 1
	names[first] = name
	mountPath, inMount := "", 0
	for !table.isRoot(dir) && first > 1 {
		if path := table.pathOf(dir); path != "" {
			mountPath, inMount = path, first
		}
		up, ok := s.knownParent(n, table, dir)
		if !ok {
			break
		}
		first--
		dir, names[first] = up.Ref, up.Target
	}
	if first--; !table.isRoot(dir) && mountPath != "" {
		first = inMount - 1
		names[first] = mountPath
	} else if !table.isRoot(dir) {
		names[first] = "..."
	}
	return strings.Join(names[first:], "/")
}

func (s *state) knownParent(n *node.Node, table *Mounts, dir Ref) (Node, bool) {
	if mount := table.withTop(dir); mount != nil && mount.Point != (node.Name{}) {
		dir = mount.point()
	}
	if up, ok := s.mountPoint(n, table, dir); ok || dir.Volume.computed() {
		return up, ok
	}
	if dir.Volume.checkIndex(n) != nil {
		return Node{}, false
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

// path names an open file. A directory is followed through renames; any other file is said to be at
// its Dir and Name, which a locator can bring up to date.
func (o *opened) path(t *node.Task, namer *Namer) (string, error) {
	dir, name := o.Dir, o.Name
	switch {
	case o.Type == abi.S_IFDIR:
		dir, name = o.Ref, ""
	case name == "" || strings.HasPrefix(name, standIn):
		return o.Path, nil
	}
	var path string
	var err error
	if namer.table != nil && name != "" { // the file itself may be mounted
		path, err = namer.pathByTable(t, site{Ref: o.Ref, At: Location{dir, name}})
		name = ""
	} else {
		path, err = namer.lastPath(t, dir)
	}
	switch {
	case err == abi.ENOENT && o.Path != "":
		return o.Path + " (deleted)", nil
	case err != nil:
		return "", err
	case name != "":
		path = strings.TrimSuffix(path, "/") + "/" + name
	}
	if namer.removed {
		path += " (deleted)"
	}
	return path, nil
}
