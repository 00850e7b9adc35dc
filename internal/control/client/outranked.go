package client

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// For the sake of make, a job may see a file as older than one that the host dates before it (docs/time.md). `cp -u` then copies
// where it would not on the host, and its calls are those of a `cp` that is meant. So the job's file gets the name, and the host's is kept.
//
// Invariant: a file that is replaced by a copy of one which was only shown as newer is first put in the store under its own name,
// and the user is told. A copy of a file that has changed since is the rebuild that time.md's first rule asks for, so nothing is said
// of it, and if a recipe has made it nothing is kept.

// givenFile is a regular file of the host's, with the time that the job saw.
type givenFile struct {
	in    *folder
	node  image.Node
	shown int64
	ctime int64 // 0 until it has been looked up
}

func (g *givenFile) host() int64         { return g.in.base.Mtime(g.node) }
func (g *givenFile) content() image.Hash { return g.in.base.Content(g.node) }
func (g *givenFile) name() string        { return path.Join(g.in.dir, g.in.base.Path(g.node)) }

// changed is its ctime, or -1 if it has gone. It asks the host once: thousands of files may have the bytes of thousands that a job has written.
func (g *givenFile) changed() int64 {
	if g.ctime == 0 {
		var st unix.Stat_t
		if g.ctime = -1; unix.Lstat(g.name(), &st) == nil {
			g.ctime = st.Ctim.Nano()
		}
	}
	return g.ctime
}

// givenBySize lists the regular files of all the job's folders.
func (s *session) givenBySize() (map[int64][]*givenFile, error) {
	bySize := map[int64][]*givenFile{}
	for volume, f := range s.folders {
		if f.dir == "" || message.Volume(volume) == message.RootLayer {
			continue
		}
		shown, err := s.disk.OpenTree(f.shown)
		if err != nil {
			return nil, err
		}
		for node := range image.Node(shown.Len()) {
			if shown.Mode(node).Type() == image.Regular {
				bySize[shown.Size(node)] = append(bySize[shown.Size(node)], &givenFile{in: f, node: node, shown: shown.Mtime(node)})
			}
		}
	}
	return bySize, nil
}

// keepOutranked is for a folder whose changes are all staged, and not yet in place.
func (s *session) keepOutranked(f *folder) error {
	if s.diverted != nil || !slices.ContainsFunc(s.folders, func(f *folder) bool { return f.shown != f.taken }) {
		return nil
	}
	bySize, unread := s.givenBySize()
	shown, err := s.disk.OpenTree(f.shown)
	if err := cmp.Or(unread, err); err != nil {
		return err
	}
	place, dirs := sync.OnceValues(f.staging.refuge), map[string]bool{}
	for i, c := range f.staging.changes {
		node, given := f.base.Find(c.Path)
		if !given || c.Mode.Type() != image.Regular || f.base.Mode(node).Type() != image.Regular || f.base.Size(node) == 0 {
			continue
		}
		old := &givenFile{in: f, node: node, shown: shown.Mtime(node)}
		source, is := f.staging.outranking(i, old, bySize[c.Size])
		if !is {
			continue
		}
		dir, err := place()
		kept := filepath.Join(dir, c.Path)
		if err == nil {
			err = s.keepCopy(old, kept)
		}
		if err != nil {
			return fmt.Errorf("keeping the old %s in the store: %w", c.Path, err)
		}
		if source.changed() <= old.changed() {
			s.note("the job has replaced %s with %s, which is older but was shown as newer, so what it held is kept as %s", old.name(), source.name(), kept)
		}
		for dir := filepath.Dir(kept); len(dir) > len(s.chip.Store); dir = filepath.Dir(dir) {
			dirs[dir] = true
		}
	}
	for dir := range dirs {
		if err := hostfile.SyncDir(dir); err != nil {
			return fmt.Errorf("keeping old files in the store: %w", err)
		}
	}
	return nil
}

// outranking returns the one of the candidates that a staged file is a copy of, and that was only shown as newer than the old file of its name.
func (st *staging) outranking(index int, old *givenFile, candidates []*givenFile) (source *givenFile, found bool) {
	var staged *image.Entry
	for _, g := range candidates {
		if g.shown <= old.shown || g.host() > old.host() || g.content() == old.content() {
			continue
		}
		if staged == nil {
			seen, _ := look(unix.AT_FDCWD, st.path(index), true) // what cannot be read matches nothing
			staged = &seen
		}
		if staged.Content != g.content() {
			continue
		}
		built, since := st.changes[index].Built, old.changed()
		if built { // a product that was built while its source was edited has arrived after that, and is dated before
			since = min(since, old.host())
		}
		if g.changed() > since {
			return g, !built
		}
		source, found = g, true
	}
	return source, found
}

// keepCopy returns when a file is on the disk as it was taken in, at a path in the store. Its directories are not synced.
func (s *session) keepCopy(g *givenFile, kept string) error {
	if err := os.MkdirAll(filepath.Dir(kept), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(kept, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = errors.Join(s.disk.CopyOut(file, g.content()), file.Truncate(g.in.base.Size(g.node)), setMtime(unix.AT_FDCWD, kept, g.host()), file.Sync(), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(kept))
	}
	return nil
}
