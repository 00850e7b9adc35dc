package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/hostfile"
	"rookery/internal/image"
)

// A chip's log may name any file that was ever in the store, so nothing is removed while there is a chip.
// A process that has opened the store holds a shared lock on it until it ends, which covers temporary
// chips and files on their way in. A chip that outlives its command leaves a link to its state.

var locks sync.Map // of each open Store, an *os.File

func (s Store) lock(how int) error {
	dir, held := locks.Load(s)
	if !held {
		f, err := os.Open(string(s))
		if err != nil {
			return err
		}
		if dir, held = locks.LoadOrStore(s, f); held {
			f.Close()
		}
	}
	for {
		if err := unix.Flock(int(dir.(*os.File).Fd()), how); err != unix.EINTR {
			return err
		}
	}
}

// NeededBy keeps Prune from removing anything for as long as the file at path exists.
func (s Store) NeededBy(path string) error {
	err := os.Symlink(path, s.path("users", image.Sum([]byte(path)).String()))
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return s.writeError(err)
	}
	return hostfile.SyncDir(s.path("users"))
}

// pruned lists the folders that Prune goes through. Stamps go first, and for good: one must never name a file
// that is not there.
var pruned = []string{"folders", "histories", "marks", "displaced", "objects", "checked", "translations", "rig", "tmp", "users"}

// Prune removes all but the named images and the histories of folders that exist, and returns how many bytes that freed.
func (s Store) Prune() (freed int64, err error) {
	defer func() { err = errors.Join(err, s.lock(unix.LOCK_SH)) }()
	if s.lock(unix.LOCK_EX|unix.LOCK_NB) != nil {
		return 0, fmt.Errorf("another rookery command is using the store %s: try again when it has ended", s)
	}
	if users := s.Users(); len(users) > 0 {
		return 0, fmt.Errorf("these chips may need any file of the store; stop and remove them first: %s", strings.Join(users, ", "))
	}
	if err := s.checkDisplaced(); err != nil {
		return 0, err
	}
	keep, err := s.namedFiles()
	if err != nil {
		return 0, err
	}
	for _, sub := range pruned {
		entries, _ := os.ReadDir(s.path(sub))
		for _, e := range entries {
			if sub == "objects" && keep[e.Name()] || sub == "histories" && s.isLiveHistory(e.Name()) || sub == "marks" && s.isLiveMark(e.Name()) {
				continue
			}
			size := sizeOfFiles(s.path(sub, e.Name()))
			if err := os.RemoveAll(s.path(sub, e.Name())); err != nil {
				return freed, err
			}
			freed += size
		}
		if err := hostfile.SyncDir(s.path(sub)); err != nil {
			return freed, err
		}
	}
	return freed, nil
}

// sizeOfFiles adds up the file at path, or all those below it. It is only for telling the user.
func sizeOfFiles(path string) (size int64) {
	_ = filepath.WalkDir(path, func(_ string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			if info, err := e.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// Users lists the state folders of the chips that need the store.
func (s Store) Users() (dirs []string) {
	links, _ := os.ReadDir(s.path("users"))
	for _, link := range links {
		if _, err := os.Stat(s.path("users", link.Name())); !errors.Is(err, fs.ErrNotExist) {
			target, _ := os.Readlink(s.path("users", link.Name()))
			dirs = append(dirs, filepath.Dir(target))
		}
	}
	return dirs
}

func (s Store) namedFiles() (map[string]bool, error) {
	files := map[string]bool{}
	names, err := s.Names()
	for _, name := range names {
		tree, err := s.Named(name)
		if err != nil {
			return nil, err
		}
		contents, err := s.Contents(tree)
		if err != nil {
			return nil, err
		}
		for _, h := range append(contents, tree) {
			files[h.String()] = true
		}
	}
	return files, err
}
