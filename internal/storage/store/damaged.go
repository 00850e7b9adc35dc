package store

import (
	"io/fs"
	"os"
	"time"

	"rookery/internal/storage/image"
)

// A damaged file loses its name, so that the next import or fetch puts it in again.
//
// Invariant: only the very file that was found damaged does. Names are given under a shared lock of objects/, and are looked at and
// taken away under an exclusive one.

// removeIfDamaged reads all of a file, and reports whether it was damaged. It leaves one that it cannot read.
func (s Store) removeIfDamaged(h image.Hash) bool {
	f, err := os.Open(s.object(h))
	if err != nil {
		return false
	}
	defer f.Close()
	if sum, _, err := Sum(f); err != nil || sum == h {
		return false
	}
	read, err := f.Stat()
	return err != nil || !s.putAside(h, read)
}

// putAside is given a damaged file that is still open, and reports whether another has taken its place already. What is left of it may be
// all that there is, and stays for a day, or until Prune. If this fails, the next reader finds the damage too.
func (s Store) putAside(h image.Hash, damaged fs.FileInfo) (mended bool) {
	lock, err := lockFolderWithin(s.path("objects"), time.Second) // its holder may have been stopped
	if err != nil {
		return false
	}
	defer lock.Close()
	if now, err := os.Stat(s.object(h)); err == nil && !os.SameFile(damaged, now) {
		return true
	}
	_ = os.Rename(s.object(h), s.path("tmp", "damaged-"+h.String()))
	return false
}
