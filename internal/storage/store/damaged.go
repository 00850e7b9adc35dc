package store

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/parallel"
	"rookery/internal/storage/image"
)

// A damaged file loses its name, so that the next import or fetch puts it in again.
//
// Invariant: only the very file that was found damaged does. Names are given under a shared lock of objects/, and are looked at and
// taken away under an exclusive one.

// RemoveDamaged reads some files from the disk itself, as far as they are not mapped, and returns those that were damaged.
// It goes through all, and fails unless each is then sound or gone.
func (s Store) RemoveDamaged(files []image.Hash) ([]image.Hash, error) {
	damaged, err := s.readAll(files, s.readBack)
	damaged = slices.DeleteFunc(damaged, func(h image.Hash) bool {
		stays := s.removeIfDamaged(h) && s.Has(h)
		if stays {
			err = cmp.Or(err, fmt.Errorf("%s is damaged, and could not be removed", s.object(h)))
		}
		return stays
	})
	return damaged, err
}

// FindDamaged is RemoveDamaged, but leaves them in place.
func (s Store) FindDamaged(files []image.Hash) ([]image.Hash, error) {
	return s.readAll(files, s.isDamaged)
}

func (s Store) readAll(files []image.Hash, read func(image.Hash) (damaged bool, _ error)) ([]image.Hash, error) {
	found, failures := make([][]image.Hash, len(files)), make([]error, len(files))
	_ = parallel.Each(len(files), copiers, func(i int) error {
		h := files[i]
		if f, err := os.Open(s.object(h)); err == nil {
			_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // or else only the cache is checked
			f.Close()
		}
		switch damaged, err := read(h); {
		case err != nil:
			failures[i] = fmt.Errorf("a copy of one of the chip's files: %w; if that lasts, remove the file, and another copy will be looked for", unreadable(err))
		case damaged:
			found[i] = files[i : i+1]
		}
		return nil
	})
	return slices.Concat(found...), cmp.Or(failures...)
}

// removeIfDamaged reads all of a file, and reports whether it was damaged. It leaves one that it cannot read.
func (s Store) removeIfDamaged(h image.Hash) bool {
	damaged, _ := s.readBack(h)
	return damaged
}

// areSound reports whether all of some files are there, and read back right. It removes those that are damaged.
func (s Store) areSound(files ...image.Hash) (bool, error) {
	sound := true
	for _, h := range files {
		damaged, err := s.readBack(h)
		if err != nil {
			return false, fmt.Errorf("a file of the store: %w; if that lasts, remove the file, and try again", unreadable(err))
		}
		sound = sound && !damaged && s.Has(h) // one that has got its name since the read is new, and so whole
	}
	return sound, nil
}

// readBack is removeIfDamaged, and fails for a file that is there and cannot be read.
func (s Store) readBack(h image.Hash) (damaged bool, _ error) {
	f, err := os.Open(s.object(h))
	if err != nil {
		return false, unlessAbsent(err)
	}
	defer f.Close()
	if sum, _, err := Sum(f); err != nil || sum == h {
		return false, err
	}
	read, err := f.Stat()
	return err != nil || !s.putAside(h, read), nil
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
