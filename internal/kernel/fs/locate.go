package fs

import (
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// An open file knows only the name by which it was opened, and its inode the name that the last rename gave it.
// A link of /proc shows the first of those that still leads to the file. If neither does, it says "(deleted)".
//
// Invariant: a name that is shown without that mark has been looked up during the call, and was the file's.

func init() { codec.Register(askNewName{}, Location{}) }

// A Location is a name in a directory.
type Location struct {
	Dir  Ref
	Name string
}

// A locator brings the Dir and the Name of an open file up to date. Its zero value is ready.
type locator struct {
	lookup, renamed node.Ask
	done, lost      bool
}

// step may return ErrWait. After nil, lost says that the file has gone from its last known name.
func (l *locator) step(t *node.Task, o *opened) error {
	if l.done || o.Type == abi.S_IFDIR || o.Name == "" || strings.HasPrefix(o.Name, standIn) || !o.Volume.writable() || o.Dir.Volume != o.Volume {
		return nil
	}
	if !l.renamed.Begun() {
		if !l.lookup.Begun() && o.Volume.checkIndex(t.Node) != nil {
			return abi.EIO
		}
		if err := l.check(t, o); err != nil || !l.lost {
			return err
		}
	}
	at, err := node.Do[Location](t, &l.renamed, o.Inode.Home, askNewName{o.Inode})
	if err != nil {
		return err
	}
	if at.Name != "" {
		o.Dir, o.Name = at.Dir, at.Name
	}
	err = l.check(t, o)
	l.done = err == nil
	return err
}

func (l *locator) check(t *node.Task, o *opened) error {
	e, err := part.Of(t.Node).lookupWritable(t, &l.lookup, o.Dir, o.Name, wantName)
	if err == node.ErrWait {
		return err
	}
	l.lost = err != nil || !e.exists() || e.Inode != o.Inode
	l.done = !l.lost
	return nil
}

// askNewName is answered by the Location that the last rename gave a file, which is zero if there was none.
type askNewName struct{ File node.Name }

func (a askNewName) Serve(t *node.Task) (any, error) {
	if in := part.Of(t.Node).inodes.Look(a.File); in != nil && in.renamedTo != nil {
		return *in.renamedTo, nil
	}
	return Location{}, nil
}
