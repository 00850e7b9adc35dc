package backup

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// An archive is written under a hidden name, as a draft. An export that is killed leaves that, and the next to the same path removes it.
//
// Invariant: a draft is locked from before its first byte until its writer ends. One that cannot be locked is never removed.

func newDraft(path string) (*os.File, error) {
	dir, pattern := filepath.Dir(path), fmt.Sprintf(".rookery-export-%016x-*", xxh3.HashString(filepath.Base(path)))
	left, _ := fs.Glob(os.DirFS(dir), pattern) // which is well formed
	for _, name := range left {
		removeIfAbandoned(filepath.Join(dir, name))
	}
	for {
		f, err := os.CreateTemp(dir, pattern)
		if err != nil {
			return nil, fmt.Errorf("writing %s: %w", path, err)
		}
		for unix.Flock(int(f.Fd()), unix.LOCK_EX) == unix.EINTR {
		}
		if !hostfile.IsGone(f.Name()) { // or else another export has found it before it was locked
			return f, nil
		}
		f.Close()
	}
}

func removeIfAbandoned(draft string) {
	f, err := hostfile.Flock(draft, os.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK, unix.LOCK_EX|unix.LOCK_NB)
	if err != nil {
		return
	}
	defer f.Close()
	_ = os.Remove(draft) // or else it only takes room
}
