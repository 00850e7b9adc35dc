package folder

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/wait"
)

// A linkSearch looks through a folder for files that a replay must write, under names that no change mentions.
//
// Invariant: it takes a file to have no name only once every directory is still as it was when that was read.
type linkSearch struct {
	*server
	sought map[foldermsg.FileID]*replayedFile
	// read has the state in which each directory was read. It is zero for a path that could not be reached.
	read map[string]foldermsg.State
	// hasRead says that a directory has been read in this pass.
	hasRead bool
}

func (s *server) newLinkSearch(sought map[foldermsg.FileID]*replayedFile) *linkSearch {
	return &linkSearch{server: s, sought: sought, read: map[string]foldermsg.State{".": {}}}
}

// finish makes passes until all have been found, or the host has left the folder's names alone for one.
func (l *linkSearch) finish(ctx context.Context) error {
	const pause = 10 * time.Millisecond // more than a tick of the clock that dates directories
	for {
		if err := l.pass(); err != nil || !l.hasRead || len(l.sought) == 0 {
			return err
		} else if !wait.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

func (l *linkSearch) pass() error {
	l.hasRead = false
	for _, at := range slices.Sorted(maps.Keys(l.read)) {
		if err := l.visit(at); err != nil {
			return err
		}
	}
	return nil
}

// visit looks at a path, and below it if that is a directory which is new or has changed.
func (l *linkSearch) visit(at string) error {
	if len(l.sought) == 0 {
		return nil
	}
	found, _, err := l.findByPath(at)
	var names []string
	if now := (foldermsg.State{ID: found.id, Version: found.version}); found.isDir() && l.read[at] != now {
		if names, err = readNames(found); err == nil {
			l.read[at], l.hasRead = now, true
		}
	}
	found.close()
	if err != nil && !isOutOfReach(err) {
		return fmt.Errorf("%s: %w", l.hostPath(at), err)
	} else if err != nil {
		l.read[at] = foldermsg.State{}
	}
	if f := l.sought[found.id]; f != nil {
		f.path, f.inStep, f.ctime = at, true, found.version.Ctime
		delete(l.sought, found.id)
	}
	for _, name := range names {
		if err := l.visit(path.Join(at, name)); err != nil {
			return err
		}
	}
	return nil
}
