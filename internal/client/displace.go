package client

import (
	"fmt"
	"path"

	"golang.org/x/sys/unix"

	"rookery/internal/hostfile"
	"rookery/internal/image"
)

// The host may write a file at any moment, so looking at it and then destroying it would lose what
// comes in between. A file is therefore first moved to a name that nobody else knows, and destroyed only
// if it is unchanged there, and no program has it open for writing. Otherwise it is put back.

// disposable reports whether what is at a name is as it was taken in, and is not about to be written.
func disposable(dir int, name string, taken image.Entry) bool {
	// In this order, or a writer could finish between the two.
	if taken.Mode.Type() == image.Regular && hostfile.OpenForWriting(dir, name) {
		return false
	}
	now, _ := look(dir, name, true)
	return now == taken
}

// swap puts staged in the place of a disposable file. If it reports false, staged is still there.
func (in *installer) swap(staged string, dir int, name string, taken image.Entry) (bool, error) {
	exchange := func() error { return unix.Renameat2(unix.AT_FDCWD, staged, dir, name, unix.RENAME_EXCHANGE) }
	switch err := exchange(); {
	case err == unix.EINVAL || err == unix.ENOENT: // the file system cannot swap, or the file has gone
		if gone, err := in.unlink(dir, name, taken); !gone {
			return false, err
		}
		if err := renameNew(unix.AT_FDCWD, staged, dir, name); err != unix.EEXIST {
			return err == nil, err
		}
		return false, nil
	case err != nil:
		return false, err
	case disposable(unix.AT_FDCWD, staged, taken):
		return true, unix.Unlink(staged)
	}
	if err := exchange(); err != unix.ENOENT {
		return false, err
	}
	return true, renameNew(unix.AT_FDCWD, staged, dir, name) // the host has removed the job's already
}

// unlink removes a disposable file, and reports whether the name is now free.
func (in *installer) unlink(dir int, name string, taken image.Entry) (bool, error) {
	in.unlinked++
	hidden := fmt.Sprintf("%s-old-%d", path.Base(in.dir), in.unlinked)
	if err := unix.Renameat(dir, name, dir, hidden); err != nil {
		return err == unix.ENOENT, unlessAbsent(err)
	}
	if disposable(dir, hidden, taken) {
		return true, unix.Unlinkat(dir, hidden, 0)
	}
	putBack := func(name string) error { return renameNew(dir, hidden, dir, name) }
	err := putBack(name)
	if err == unix.EEXIST { // the host has made yet another
		_, err = firstFree(name, putBack)
	}
	if err != nil {
		return false, fmt.Errorf("it changed on the host, and is now beside its place as %s: rename it: %w", hidden, err)
	}
	return false, nil
}
