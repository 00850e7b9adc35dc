package client

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/store"
)

// Of some files the host cannot tell whether a program is about to write them. Treating each as a conflict would leave
// every old output in its place, and so a stale build. The job's version gets the name instead, and the old file is moved
// to a folder of its own, where such a write still reaches it.

// oldPrefix starts the name of that folder.
const oldPrefix = store.OldPrefix

// oldFiles is what one installer has kept.
type oldFiles struct {
	dir         string   // a path through the open top of the job's folder; "" until it is needed
	count       int      // of the files in dir
	maybeMapped []string // those of them that a look at the host's processes may yet clear
	doubtful    string   // in the store, and likewise "" until it is needed
}

// retire disposes of a displaced file, which is as it was taken in, and is now at the path hidden.
// It was the job's file at the path name, whose directory on the host is dir.
func (in *installer) retire(hidden string, writers hostfile.Writers, dir int, name string) error {
	why := "the host cannot tell whether a program is still writing the old %s, so it is kept as %s"
	if in.partial {
		writers, why = hostfile.CannotTell, "the old %s may be among what did not come back, so it is kept as %s"
	}
	if writers == hostfile.NoWriter {
		return unix.Unlink(hidden)
	}
	if in.keepOld(name, hidden, writers) == nil {
		return nil
	}
	// The top of the job's folder cannot be written, or is on another mount.
	if writers == hostfile.MaybeMapped {
		if unused, certain := hostfile.Unused([]string{hidden}); len(unused) > 0 && in.dispose(hidden, name, certain) == nil {
			return nil
		}
	}
	aside, err := firstFree(path.Base(name)+".old", func(aside string) error { return renameNew(unix.AT_FDCWD, hidden, dir, aside) })
	if err != nil {
		return fmt.Errorf("the old one is left as %s: %w", path.Base(hidden), err)
	}
	in.notes = append(in.notes, fmt.Sprintf(why, path.Join(in.top, name), path.Join(in.top, parentOf(name), aside)))
	return nil
}

// keepOld moves the old version of a file from the path hidden to the folder of old files.
func (in *installer) keepOld(name, hidden string, writers hostfile.Writers) error {
	o := &in.old
	kept, err := o.makePlace(at(in.dirs.top, ""), name)
	if err != nil {
		return err
	}
	if err := renameIntoOwn(hidden, kept); err != nil {
		return err
	}
	o.count++
	if writers == hostfile.MaybeMapped {
		o.maybeMapped = append(o.maybeMapped, kept)
	}
	return nil
}

// makePlace returns where the old version of a file is to be kept.
func (o *oldFiles) makePlace(top, name string) (string, error) {
	if o.dir == "" {
		dir, err := store.MakeClientsFolder(top, oldPrefix)
		if err != nil {
			return "", err
		}
		o.dir = dir
	}
	place := filepath.Join(o.dir, name)
	return place, os.MkdirAll(filepath.Dir(place), 0o700)
}

// sortOutOld removes the old files that turn out to have no writer, and tells the user of the rest. It comes after all
// have left their names, so that one look at the processes will do.
func (in *installer) sortOutOld() {
	o := &in.old
	if o.dir == "" {
		return
	}
	unused, certain := hostfile.Unused(o.maybeMapped)
	for _, file := range unused {
		if in.dispose(file, strings.TrimPrefix(file, o.dir), certain) == nil {
			o.count--
		}
	}
	if o.count == 0 {
		os.RemoveAll(o.dir)
		return
	}
	why := "the host cannot rule out that a program is still writing %d of the files that the job replaced or removed, so the old ones are kept in %s: remove it if none was"
	if in.partial {
		why = "%d files that the job replaced may be among what did not come back, so the old ones are kept in %s"
	}
	in.notes = append(in.notes, fmt.Sprintf(why, o.count, path.Join(in.top, path.Base(o.dir))))
}

// dispose gets rid of an old file that no process is known to use, which was the job's file at the path name. Unless it is
// certain that none does, the file goes to the store.
func (in *installer) dispose(file, name string, certain bool) (err error) {
	if certain {
		return os.Remove(file)
	}
	if in.refuge == nil {
		return errors.ErrUnsupported
	}
	if in.old.doubtful == "" {
		if in.old.doubtful, err = in.refuge(); err != nil {
			return err
		}
	}
	place := filepath.Join(in.old.doubtful, name)
	if err := os.MkdirAll(filepath.Dir(place), 0o700); err != nil {
		return err
	}
	hostfile.CleanPages(file)
	return renameIntoOwn(file, place)
}

// noteLateWrites tells the user of what has been written to files that an earlier job replaced in dir.
func (s *session) noteLateWrites(dir string) {
	for _, path := range s.chip.Store.WrittenLate(dir) {
		s.note("a program has written to a file of %s after an earlier job replaced or removed it; that version is %s: save or remove it", dir, path)
	}
}
