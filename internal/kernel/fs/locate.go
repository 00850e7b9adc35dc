package fs

import (
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// The present path of an open or mapped file, for /proc. trails.go has what its inode knows.

// A locator brings the Dir and the Name of an open file up to date. Its zero value is ready.
type locator struct {
	lookup, trail node.Ask
	done, lost    bool
}

// mayMove reports whether it was opened by a name that can change.
func (o *opened) mayMove() bool {
	return o.Type != abi.S_IFDIR && o.Name != "" && !strings.HasPrefix(o.Name, standIn) && o.Volume.writable() && o.Dir.Volume == o.Volume
}

// step may return ErrWait. After nil, lost says that the name has been removed.
func (l *locator) step(t *node.Task, o *opened) error {
	if l.done || !o.mayMove() {
		return nil
	}
	ask := askTrail{File: o.Inode, From: trailName{o.Dir.Inode, o.Name}, Since: o.Since}
	if !l.trail.Begun() {
		s := part.Of(t.Node)
		if !l.lookup.Begun() && o.Volume.checkIndex(t.Node) != nil {
			return abi.EIO
		}
		e, err := s.lookupWritable(t, &l.lookup, o.Dir, o.Name, wantName)
		if err == node.ErrWait {
			return err
		}
		ask.Missing = err != nil || !e.exists() || e.Inode != o.Inode
		if !ask.Missing {
			// The name may have been given to the file again, unless none of its names has moved.
			a, known := s.peekAttributes(t.Node, o.Node)
			l.done = known && a.Moved <= o.Since
		}
		if l.done {
			return nil
		}
	}
	end, err := node.Do[trailEnd](t, &l.trail, o.Inode.Home, ask)
	if err == nil {
		o.Dir.Inode, o.Name, l.done, l.lost = end.Dir, end.Name, true, end.Removed
	}
	return err
}

// presentPath is path, as /proc shows it now.
func (o *opened) presentPath(t *node.Task, l *locator, namer *Namer) (string, error) {
	if err := l.step(t, o); err != nil {
		return "", err
	}
	namer.removed = namer.removed || l.lost
	return o.path(t, namer)
}

// mapped is the File of a vm.Source.
func (o opened) mapped() any {
	if !o.mayMove() {
		return nil
	}
	return o
}

// A MappedName finds the present path of a mapped file. Set it to its zero value for another.
type MappedName struct {
	open    opened
	locator locator
	namer   Namer
}

// Step returns no error but ErrWait.
func (m *MappedName) Step(t *node.Task, source *vm.Source, c *Context) (string, error) {
	open, mayMove := source.File.(opened)
	if !mayMove {
		return source.Path, nil
	}
	if m.open.Type == 0 {
		open.Path = source.Path
		m.open, m.namer.Mounts = open, c.Mounts
		m.namer.useTable(t.Node, c, open.Mount, false)
	}
	path, err := m.open.presentPath(t, &m.locator, &m.namer)
	if err == abi.ENOMEM {
		return "//enomem", nil // as Linux's perf calls a mapping whose name it has no memory for
	} else if err != nil && err != node.ErrWait {
		return source.Path, nil
	}
	return path, err
}
