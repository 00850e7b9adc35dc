package chip

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// Nothing in a chip's key shows that it is one. So the store has a symbolic link to each key that a command has written or used
// with it, of any chip, and no job sees those.

func (c *Chip) keyNotes() string { return filepath.Join(string(c.Store), "keys") }

// NoteKey keeps the key at a path from jobs.
func (c *Chip) NoteKey(path string) error {
	path, _, err := hostfile.Resolve(path)
	if err == nil {
		err = os.MkdirAll(c.keyNotes(), 0o700)
	}
	if err == nil {
		if err = os.Symlink(path, filepath.Join(c.keyNotes(), image.Sum([]byte(path)).String())); errors.Is(err, fs.ErrExist) {
			return nil
		}
		err = cmp.Or(err, hostfile.SyncDir(c.keyNotes()))
	}
	if err != nil {
		return fmt.Errorf("noting where the key is, so that no job reads it: %w", err)
	}
	return nil
}

// notedKeys has the paths that have no key any more too. Their notes stay, since a disk may be away.
func (c *Chip) notedKeys() (paths []string) {
	notes, _ := os.ReadDir(c.keyNotes()) // there may be none
	for _, note := range notes {
		if path, err := os.Readlink(filepath.Join(c.keyNotes(), note.Name())); err == nil {
			paths = append(paths, path)
		}
	}
	return paths
}

func (ownFolders) IsKey(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	key, _ := hostfile.ReadFileWithin(path, maxKeyFile) // what this user cannot read, no job can
	return isKey(key)
}

func (c *Chip) keysChangedSince(when time.Time) bool {
	return hostfile.Exists(c.keyNotes()) && c.Store.PartChangedSince("keys", when)
}
