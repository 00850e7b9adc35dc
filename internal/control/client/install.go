package client

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// installer moves staged changes into the job's folder.
//
// Invariant: it destroys only what is still as it was taken in, and so is also in the store (displace.go).
// It follows no symbolic link, whoever made it, and keeps within its limits.
type installer struct {
	*staging
	limits
	base    *image.Tree
	dirs    *directories
	notes   []string
	removed map[image.Node]bool // or kept with a note
	brought map[string]fileID   // the copies that bringNear has made, by the job's paths
	old     oldFiles
	// spellings is asked while removing is set, which is once all else is in place.
	spellings *spellings
	removing  bool
	// hiddenNames counts those that have been given out, and canName has the devices that have passed checkNaming.
	hiddenNames int
	canName     []uint64
	// partial says that some of the job's files did not come. What it removed or replaced may be among them, and so is kept.
	partial bool
	// again says that an earlier client may have been killed at this work, before it had given the directories their modes.
	again    bool
	failures []error
}

func newInstaller(st *staging, base *image.Tree, l limits) (in *installer, err error) {
	in = &installer{staging: st, limits: l, base: base, removed: map[image.Node]bool{}, brought: map[string]fileID{}}
	in.dirs, err = openDirectories(in)
	in.spellings = newSpellings(in)
	return in, err
}

// installAll puts in place what a job changed in all its folders, and leaves notes and failures in each installer. One failure
// does not hold up the other files. But removals come last, once all that might be the same data under a new name is on the disk.
func installAll(all []*installer) {
	for _, in := range all {
		in.applyAll(false)
	}
	if !slices.ContainsFunc(all, func(in *installer) bool { return in.partial || len(in.failures) > 0 }) {
		for _, in := range all {
			in.applyAll(true)
		}
	}
	for _, in := range all {
		if len(in.failures) == 0 {
			in.discard()
		}
		in.sortOutOld()
	}
	for _, in := range all {
		in.fail(in.dirs.settle())
		in.dirs.close()
	}
}

// applyAll makes either the removals or all the other changes, and returns when they are on the disk.
func (in *installer) applyAll(removals bool) {
	in.removing = removals
	for i, c := range in.changes {
		if removals != (c.Mode == 0) {
			continue
		}
		if err := in.apply(i); err != nil {
			in.fail(fmt.Errorf("%s: %w", c.Path, err))
		}
	}
	in.dirs.shorten(0) // another installer may remove them
	in.fail(in.dirs.sync())
}

// mostFailures is how many the user is told of, for one folder.
const mostFailures = 5

func (in *installer) fail(err error) {
	if err != nil && len(in.failures) < mostFailures {
		in.failures = append(in.failures, err)
	}
}

func (in *installer) apply(index int) error {
	switch c := in.changes[index]; c.Mode.Type() {
	case 0:
		if node, ok := in.base.Find(c.Path); ok {
			return in.remove(node)
		}
	case image.Dir:
		return in.dirs.set(c)
	case image.Regular, image.Symlink:
		return in.place(index)
	}
	return nil
}

// place gives a staged file or link its name.
func (in *installer) place(index int) error {
	c, staged := in.changes[index], in.path(index)
	node, known := in.base.Find(c.Path)
	dir, err := in.dirs.open(parentOf(c.Path), true)
	if err != nil {
		return err
	}
	in.dirs.keepTime(parentOf(c.Path))
	name := path.Base(c.Path)
	if known && in.base.Mode(node).Type() == image.Dir {
		if theirs, _ := look(dir, name, false); theirs.Mode.Type() == image.Dir { // or an earlier client has replaced it
			if err := in.remove(node); err != nil {
				return err
			}
		}
		in.removed[node] = true
	}
	forged := forges(dir, name, staged)
	if in.dirs.sameMount(dir) {
		// One mount can have borders too, which only a rename shows: those of a subvolume, or of a directory with a quota.
		own := idOf(unix.AT_FDCWD, staged)
		if err := in.giveName(staged, dir, c, forged); !errors.Is(err, unix.EXDEV) || idOf(unix.AT_FDCWD, staged) != own {
			if _, apart := in.brought[c.Link]; apart {
				in.copies = append(in.copies, c.Path)
			}
			return err
		}
	}
	near, err := in.bringNear(staged, dir, c)
	if err == nil {
		err = in.giveName(near, dir, c, forged)
	}
	// The staging folder has the file too. This copy would take the room that the user is to make for the next try.
	if err != nil && near != "" && idOf(unix.AT_FDCWD, near) == in.brought[c.Path] {
		os.Remove(near) // the first error is the one to tell
	}
	return err
}

// giveName moves a file of the job's from the path staged to its name in dir, or beside that.
func (in *installer) giveName(staged string, dir int, c message.Change, forged bool) error {
	if isUnreadable(c.Mode) {
		if err := unix.Chmod(staged, hostPerm(c.Mode)); err != nil {
			return err
		}
	}
	in.noteInPlace(unix.AT_FDCWD, staged)
	name := path.Base(c.Path)
	rename := func(name string) error { return renameNew(unix.AT_FDCWD, staged, dir, name) }
	putAside := func(why reason) error {
		aside, err := firstFree(name, rename)
		if err == nil {
			in.conflict(c.Path, aside, why)
		}
		return err
	}
	if forged && !sameBytes(staged, dir, name) {
		return putAside(isForged)
	}
	if !isReserved(name) {
		if err := rename(name); err == nil {
			in.noteInPlace(dir, name) // again, since sshfs gives a link an inode number of its own
			return nil
		} else if err != unix.EEXIST {
			return err
		}
	}
	node, known := in.base.Find(c.Path)
	if known && in.disposable(dir, name, in.entry(node)) && mergeXattrs(staged, hostfile.At(dir, name), in.base.Xattrs(node), c.Xattrs) {
		if swapped, err := in.swap(staged, dir, c.Path, in.entry(node)); swapped {
			in.noteInPlace(dir, name)
			return err
		} else if err != nil {
			return err
		}
	} else if sameBytes(staged, dir, name) || in.again && sameUnreadable(staged, dir, name) {
		if in.mustRelink(staged, dir, name) {
			return unix.Renameat(unix.AT_FDCWD, staged, dir, name)
		}
		in.noteInPlace(dir, name)
		return unix.Unlink(staged)
	}
	return putAside(in.whyKept(dir, name))
}

// isUnreadable reports whether a mode is that of a file which its owner may not read.
func isUnreadable(mode image.Mode) bool { return mode.Type() == image.Regular && mode&0o400 == 0 }

// mustRelink is for a staged file whose bytes are at its name already. It reports whether it has other names, and an
// earlier client of the job put this one in place, as its time shows. If that were left, the names would be two files.
func (in *installer) mustRelink(staged string, dir int, name string) bool {
	var ours, theirs unix.Stat_t
	return unix.Lstat(staged, &ours) == nil && unix.Fstatat(dir, name, &theirs, unix.AT_SYMLINK_NOFOLLOW) == nil &&
		ours.Nlink > 1 && ours.Mtim == theirs.Mtim && !in.isSpared(dir, name) && hostfile.FindWriters(dir, name) != hostfile.SomeWriter
}

// conflict tells that the job's version of name has been put aside.
func (in *installer) conflict(name, aside string, why reason) {
	in.notes = append(in.notes, fmt.Sprintf("conflict: %s %s, so both are kept: the job's is %s",
		path.Join(in.top, name), why, path.Join(in.top, parentOf(name), aside)))
}

// remove takes away a node of the base, and all below it, as far as the host has not changed them.
func (in *installer) remove(node image.Node) error {
	if in.removed[node] {
		return nil
	}
	in.removed[node] = true
	first, count := in.base.Children(node)
	for i := range count {
		if err := in.remove(first + image.Node(i)); err != nil {
			return err
		}
	}
	full, name := in.base.Path(node), in.base.Name(node)
	dir, err := in.dirs.open(parentOf(full), false)
	if err != nil {
		return unlessAbsent(err)
	}
	if in.removing && in.spellings.standsForAnother(full) {
		in.noteInPlace(dir, name)
	}
	isDir := in.base.Mode(node).Type() == image.Dir
	switch _, err := look(dir, name, false); {
	case err != nil:
		return unlessAbsent(err)
	case in.isSpared(dir, name):
	case isDir:
		if err = unix.Unlinkat(dir, name, unix.AT_REMOVEDIR); err == nil || err == unix.ENOTDIR {
			in.dirs.forget(full)
		}
		if err != unix.ENOTEMPTY && err != unix.ENOTDIR {
			return err
		}
	case in.disposable(dir, name, in.entry(node)):
		if gone, err := in.unlink(dir, full, in.entry(node)); gone || err != nil {
			return err
		}
	}
	in.notes = append(in.notes, fmt.Sprintf("conflict: the job removed %s, but it %s, so it is kept",
		path.Join(in.top, full), in.whyKept(dir, name)))
	return nil
}

func unlessAbsent(err error) error {
	if err == unix.ENOENT || err == unix.ENOTDIR || err == unix.ELOOP {
		return nil
	}
	return err
}

// bringNear copies a staged file to a hidden name in dir, where a rename can reach.
func (in *installer) bringNear(staged string, dir int, c message.Change) (string, error) {
	name := path.Base(in.dir) + "-" + path.Base(staged)
	near, listed := hostfile.At(dir, name), hiddenName{path.Join(parentOf(c.Path), name), c.Path, anyInode}
	if err := in.list(false, listed); err != nil {
		return "", err
	}
	seen, err := look(unix.AT_FDCWD, staged, false)
	if err != nil {
		return "", err
	}
	undated := false
	if seen.Mode.Type() == image.Symlink {
		if undated, err = followsLinks(near); err != nil {
			return "", err
		}
	}
	switch {
	case c.Link != "" && in.linkNear(c, near):
	case seen.Mode.Type() == image.Symlink:
		err = os.Symlink(seen.Target, near)
	case isUnreadable(seen.Mode): // giveName has had it, perhaps by another name that is in place
		err = cmp.Or(unix.Chmod(staged, hostPerm(seen.Mode|0o400)), copyFile(staged, near, seen.Mode|0o400), unix.Chmod(staged, hostPerm(seen.Mode)))
	default:
		err = copyFile(staged, near, seen.Mode)
	}
	in.brought[c.Path] = idOf(unix.AT_FDCWD, near)
	listed.own = inodeOf(near)
	if !undated {
		err = errors.Join(err, setMtime(unix.AT_FDCWD, near, seen.Mtime))
	}
	return near, errors.Join(err, in.list(true, listed))
}

// linkNear makes near another name of the copy that bringNear made of a file's first, if that is in its place.
func (in *installer) linkNear(c message.Change, near string) bool {
	dir, err := hostfile.OpenBeneath(in.dirs.top, in.dirs.hostPath(parentOf(c.Link)), unix.O_PATH|unix.O_DIRECTORY)
	if err == nil {
		defer dir.Close()
		if first := at(dir, path.Base(c.Link)); idOf(unix.AT_FDCWD, first) == in.brought[c.Link] && os.Link(first, near) == nil {
			return true
		}
	}
	in.copies = append(in.copies, c.Path)
	return false
}

// copyFile makes a file like a staged one, all but its time.
func copyFile(from, to string, mode image.Mode) error {
	src, err := os.Open(from)
	if err != nil {
		return err
	}
	defer src.Close()
	dst, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = copyData(dst, src)
	for key, value := range hostfile.Xattrs(from) {
		if strings.HasPrefix(key, "user.") {
			_ = unix.Fsetxattr(int(dst.Fd()), key, []byte(value), 0) // the file matters more
		}
	}
	a, _ := readAccess(from, image.Regular)
	return cmp.Or(err, unix.Fchmod(int(dst.Fd()), hostPerm(a.give(to, mode))), dst.Sync(), dst.Close())
}

// copyData copies a file to an empty one, and passes over its holes.
func copyData(dst, src *os.File) error {
	size, err := src.Seek(0, io.SeekEnd)
	for end := int64(0); err == nil && end < size; {
		var start int64
		if start, err = src.Seek(end, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
			return dst.Truncate(size)
		} else if err != nil {
			return err
		}
		if end, err = src.Seek(start, unix.SEEK_HOLE); err == nil {
			_, err = io.Copy(io.NewOffsetWriter(dst, start), io.NewSectionReader(src, start, end-start))
		}
	}
	return err
}

func parentOf(name string) string {
	dir, _ := path.Split(name)
	return dir[:max(0, len(dir)-1)]
}

// entry describes a node of the base as look would.
func (in *installer) entry(node image.Node) image.Entry {
	t := in.base
	return image.Entry{Mode: t.Mode(node), Mtime: t.Mtime(node), Size: t.Size(node), Content: t.Content(node), Target: t.Target(node)}
}
