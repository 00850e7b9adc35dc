package fs

import (
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// An open file knows only the name by which it was opened, and its inode the name that the last rename gave it.
// A link of /proc shows the first of those that still leads to the file. If neither does, it shows the last, and says
// "(deleted)" unless the file has never lost a name. Then a rename is under way, whose new name the inode has yet to hear.

func init() { codec.Register(askNewName{}, newName{}, Location{}) }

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
	at, err := node.Do[newName](t, &l.renamed, o.Inode.Home, askNewName{o.Inode})
	if err != nil {
		return err
	}
	if at.Name != "" {
		o.Dir, o.Name = at.Dir, at.Name
	}
	err = l.check(t, o)
	l.done, l.lost = err == nil, l.lost && !at.Intact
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

// askNewName is answered by a newName.
type askNewName struct{ File node.Name }

type newName struct {
	Location      // that the last rename gave the file, which is zero if there was none
	Intact   bool // no name of it has been removed
}

func (a askNewName) Serve(t *node.Task) (any, error) {
	var answer newName
	if in := part.Of(t.Node).inodes.Look(a.File); in != nil {
		if answer.Intact = in.Links > 0 && !in.lostName; in.renamedTo != nil {
			answer.Location = *in.renamedTo
		}
	}
	return answer, nil
}
