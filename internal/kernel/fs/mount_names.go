package fs

import (
	"cmp"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// From a station back to its path, and from a table to /proc/PID/mountinfo.

// A stationNamer follows a station up to a root. Its zero value is ready.
type stationNamer struct {
	at     station
	finder finder
	path   string
	// removed says that a directory on the way has been, and reached that the way has led to the root.
	removed, reached bool
}

func (m *stationNamer) step(t *node.Task, from, root *station) (string, error) {
	if m.at.mount == nil {
		m.at = *from
	}
	for m.at.leave(root) {
		up := Node{Ref: m.at.At.Dir, Type: abi.S_IFDIR, Target: m.at.At.Name}
		if m.at.IsDir {
			parent, removed, err := m.finder.parent(t, m.at.table, m.at.Ref)
			if up, m.removed = parent, m.removed || removed; err != nil {
				return "", err
			}
		}
		if up.Type == 0 {
			break
		} else if len(up.Target)+len(m.path)+1 >= abi.PATH_MAX {
			return "", abi.ENAMETOOLONG
		}
		m.at.site, m.path = directorySite(up.Ref), "/"+up.Target+m.path
	}
	m.reached = m.at.is(root)
	return cmp.Or(m.path, "/"), nil
}

// knownPath is as much of that as this kernel knows without asking.
func (s station) knownPath(n *node.Node, root *station) (path string) {
	for len(path) < abi.PATH_MAX && s.leave(root) {
		up, known := Node{Ref: s.At.Dir, Type: abi.S_IFDIR, Target: s.At.Name}, true
		if s.IsDir && !isEntryName(s.At.Name) {
			if up, known = s.table.fixedParent(n, s.Ref); !known {
				up, known = part.Of(n).knownParent(n, nil, s.Ref)
			}
		}
		if !known {
			return "..." + path
		} else if up.Type == 0 {
			break
		}
		s.site, path = directorySite(up.Ref), "/"+up.Target+path
	}
	return cmp.Or(path, "/")
}

// A tableNamer is the part of a Namer that only one which goes by a table has.
type tableNamer struct {
	context    Context
	mount      *MountName
	entered    bool
	root, from settling
	namer      stationNamer
	origin     rootNamer
}

// useTable has the Namer go by a table if it must, for a process and a file that was reached through a mount.
func (m *Namer) useTable(n *node.Node, c *Context, mount *MountName, entered bool) {
	if !m.begun && m.table == nil && (mount != nil || c.hasTable(n)) {
		m.table = &tableNamer{context: *c, mount: mount, entered: entered}
	}
}

func (m *Namer) pathByTable(t *node.Task, file site) (string, error) {
	by := m.table
	if err := by.root.step(t, &by.context, by.context.rootMark()); err != nil {
		return "", err
	}
	if err := by.from.step(t, &by.context, mark{by.mount, file, by.entered}); err != nil {
		return "", err
	}
	if by.from.isMountRoot() {
		if err := by.origin.step(t, &by.from.station); err != nil {
			return "", err
		}
	}
	path, err := by.namer.step(t, &by.from.station, &by.root.station)
	m.removed = m.removed || by.namer.removed || by.origin.removed
	return path, err
}

// A Mounted is a line of /proc/PID/mountinfo.
type Mounted struct {
	ID, Parent int32
	Device     uint64
	// Root is the path, in its file system, of what is mounted at Path.
	Root, Path, Options         string
	Type, Source, SystemOptions string
}

// A MountLister lists the mounts that a process can reach. Its zero value is ready.
type MountLister struct {
	root   settling
	next   int
	point  stationNamer
	origin rootNamer
	list   []Mounted
}

// Step has no error but ErrWait.
func (l *MountLister) Step(t *node.Task, c *Context) ([]Mounted, error) {
	if err := l.root.step(t, c, c.rootMark()); err != nil {
		return nil, err
	}
	tb := l.root.table
	if tb.Private && l.root.Ref == tb.Top { // which needs no lookup
		for i, given := range c.given(t.Node) {
			l.list = append(l.list[:i], tb.Mounts[i].line("/", given.Path))
		}
		return l.list, nil
	}
	for ; l.next < len(tb.Mounts); *l = (MountLister{root: l.root, next: l.next + 1, list: l.list}) {
		m := tb.Mounts[l.next]
		path, err := l.point.step(t, &station{tb, m, m.Root}, &l.root.station)
		if err == node.ErrWait {
			return nil, err
		} else if err != nil || !l.point.reached || l.point.removed || !tb.isWithin(m, tb.Root) {
			continue
		}
		if err := l.origin.step(t, &station{tb, m, m.Root}); err != nil {
			return nil, err
		}
		l.list = append(l.list, m.line(l.origin.path, path))
	}
	return l.list, nil
}

// A rootNamer finds where the root of a mount now is in its file system, once. Its zero value is ready.
type rootNamer struct {
	path    string
	removed bool

	file    *opened // if it is no directory
	locator locator
	namer   stationNamer
}

// step has no error but ErrWait.
func (r *rootNamer) step(t *node.Task, at *station) error {
	m := at.mount
	if m.Root.Volume.Kind == Namespaces {
		r.path = namespaceText(m.Root.Ref)
	}
	if r.path != "" {
		return nil
	}
	whole := station{at.table, &mount{Root: site{Ref: m.Root.Volume.systemTop()}}, m.Root}
	if !m.Root.IsDir {
		if r.file == nil {
			r.file = &opened{Node: Node{Ref: m.Root.Ref, Type: m.RootType}, Dir: m.Root.At.Dir, Name: m.Root.At.Name, Since: m.Since}
		}
		if err := r.locator.step(t, r.file); err == node.ErrWait {
			return err
		}
		whole.At = Location{r.file.Dir, r.file.Name}
	}
	path, err := r.namer.step(t, &whole, &station{whole.table, whole.mount, whole.mount.Root})
	if err == node.ErrWait {
		return err
	}
	if r.path, r.removed = path, err != nil || r.namer.removed || r.locator.lost; r.removed {
		r.path += "//deleted"
	}
	return nil
}

func (m *mount) line(root, path string) Mounted {
	options, system := []string{"rw"}, "rw"
	if m.Flags&abi.MS_RDONLY != 0 {
		options[0] = "ro"
	}
	if m.System.ReadOnly {
		system = "ro"
	}
	for _, option := range []struct {
		flag uint32
		name string
	}{{abi.MS_NOSUID, "nosuid"}, {abi.MS_NODEV, "nodev"}, {abi.MS_NOEXEC, "noexec"}, {0, "noatime"}, {abi.MS_NOSYMFOLLOW, "nosymfollow"}} {
		if m.Flags&option.flag == option.flag {
			options = append(options, option.name)
		}
	}
	return Mounted{
		m.ID, cmp.Or(m.Parent, m.ID), m.Root.Volume.device(), root, path, strings.Join(options, ","),
		m.System.Type, m.System.Source, system + m.System.Options,
	}
}
