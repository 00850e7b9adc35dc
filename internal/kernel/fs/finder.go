package fs

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// A finder is what a lookup remembers while it waits.
type finder struct {
	ask       node.Ask
	query     *Query
	uncovered bool // ask is for a name whose mount has moved away
	removed   bool // ask is for the last parent of a directory that is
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
		if c.Root != nil && dir == *c.Root {
			return directory(dir), nil
		}
		if mount := c.Mounts.withTop(dir); mount != nil {
			return mount.whereNow(t, &f.ask)
		}
		if up, ok := s.mountPoint(n, c.Mounts, dir); ok {
			return up, nil
		}
	case f.uncovered:
	case c.Mounts.covers(dir, name):
		var err error
		if f.uncovered, err = c.Mounts.hasMovedFrom(t, &f.ask, dir, name); err != nil {
			return Node{}, err
		} else if !f.uncovered {
			return c.Mounts.at(dir, name), nil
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
		if f.uncovered = f.uncovered && err == node.ErrWait; v.Kind == Live && e.isDir() && name != ".." {
			return c.Mounts.onPoint(v.node(e)), nil
		}
	case v.computed():
		e, err = providers[v.Kind].Lookup(t, f.begin(c, v), dir.Inode.Serial, name)
		f.end(err)
	case !dir.isMadeUp():
		e = lookupTree(s.tree(n, v), dir, name)
	}
	return dir.Volume.node(e), err
}

// begin and end go around each step of a call of a Provider.
func (f *finder) begin(c *Caller, v Volume) *Query {
	if f.query == nil {
		f.query = &Query{PID: c.PID, TID: c.TID, Files: c.Files, Job: c.Job, PIDs: c.pidsOf(v), Credentials: c.Credentials}
		if c.PID == Unborn {
			f.query.Unborn = new(c.Context)
		}
	}
	return f.query
}

func (f *finder) end(err error) {
	if err != node.ErrWait {
		f.query = nil
	}
}
