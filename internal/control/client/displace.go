package client

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// The host may write a file at any moment, so looking at it and then destroying it would lose what
// comes in between. A file is therefore first moved to a name that nobody else knows, and destroyed only
// if it is unchanged there, and no program has it open for writing. Otherwise it is put back. If the host cannot
// tell about writers, it is kept under another name (retire.go).

// disposable reports whether what is at a name is as it was taken in, is not known to be about to be written, and is
// not to be spared.
func (in *installer) disposable(dir int, name string, taken image.Entry) bool {
	if in.isSpared(dir, name) {
		return false
	}
	_, is := examine(dir, name, taken)
	return is
}

// examine is disposable for a file that is not spared, and also says how sure it is that there is no writer.
func examine(dir int, name string, taken image.Entry) (writers hostfile.Writers, disposable bool) {
	writers = hostfile.NoWriter
	if taken.Mode.Type() == image.Regular { // first, or a writer could finish between the two looks
		writers = hostfile.FindWriters(dir, name)
	}
	if writers == hostfile.SomeWriter {
		return writers, false
	}
	now, _ := look(dir, name, true)
	return writers, now == taken
}

// swap puts staged in the place of a disposable file, given by the job's path and its directory on the host. If it
// reports false, staged is still there.
func (in *installer) swap(staged string, dir int, full string, taken image.Entry) (bool, error) {
	name := path.Base(full)
	exchange := func() error { return unix.Renameat2(unix.AT_FDCWD, staged, dir, name, unix.RENAME_EXCHANGE) }
	switch err := exchange(); {
	case err == unix.EINVAL || err == unix.ENOENT: // the file system cannot swap, or the file has gone
		if err := in.checkNaming(dir, full); err != nil {
			return false, err
		}
		gone, failure := in.unlink(dir, full, taken)
		if !gone {
			return false, failure
		}
		// The name is free even after a failure, which has left the old file under its hidden one for the next client.
		if err := renameNew(unix.AT_FDCWD, staged, dir, name); err != unix.EEXIST {
			return err == nil, cmp.Or(failure, err)
		}
		return false, failure
	case err != nil:
		return false, err
	}
	if writers, ok := examine(unix.AT_FDCWD, staged, taken); ok {
		return true, in.retire(staged, writers, dir, full)
	}
	if err := exchange(); err != unix.ENOENT {
		return false, err
	}
	return true, renameNew(unix.AT_FDCWD, staged, dir, name) // the host has removed the job's already
}

// checkNaming fails where renameNew does, so that no file leaves its name for one that cannot take it. It tries once for each file system.
func (in *installer) checkNaming(dir int, full string) error {
	device := idOf(dir, ".").device
	if slices.Contains(in.canName, device) {
		return nil
	}
	from, to := in.newHiddenName(), in.newHiddenName()
	if err := in.list(false, hiddenName{path.Join(parentOf(full), from), full, anyInode}, hiddenName{path.Join(parentOf(full), to), full, anyInode}); err != nil {
		return err
	}
	fd, err := unix.Openat(dir, from, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	unix.Close(fd)
	if err := renameNew(dir, from, dir, to); err != nil {
		return errors.Join(err, unix.Unlinkat(dir, from, 0))
	}
	in.canName = append(in.canName, device)
	_ = unix.Unlinkat(dir, to, 0) // it is empty, so one that stays is only litter
	return nil
}

func (in *installer) newHiddenName() string {
	in.hiddenNames++
	return fmt.Sprintf("%s-old-%d", path.Base(in.dir), in.hiddenNames)
}

// unlink removes a disposable file, and reports whether the name is now free.
func (in *installer) unlink(dir int, full string, taken image.Entry) (bool, error) {
	name := path.Base(full)
	hidden := in.newHiddenName()
	if err := in.list(false, hiddenName{path.Join(parentOf(full), hidden), full, noInode}); err != nil {
		return false, err
	}
	if err := unix.Renameat(dir, name, dir, hidden); err != nil {
		return err == unix.ENOENT, unlessAbsent(err)
	}
	if writers, ok := examine(dir, hidden, taken); ok {
		return true, in.retire(hostfile.At(dir, hidden), writers, dir, full)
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
