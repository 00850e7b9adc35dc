package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/parallel"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// copiers is how many files are read at once. More would only queue for the store's folders.
const copiers = 8

// found is one name in a folder.
type found struct {
	path  string // from the top of the folder
	entry image.Entry
	stamp stamp
	// unvouched says that it may change and keep its stamp: see stamp.
	unvouched bool
}

// scan lists a folder.
type scan struct {
	top     string // its real path
	skip    []inode
	systems map[uint64]system // by device
	found   []found
	// linked numbers the files that have other names.
	linked map[inode]uint64
	// The owner of the top, and its group, stand for root.
	topUID, topGID uint32
	// size holds an image within its limits.
	size imageSize
}

// TakeInImage keeps a copy of the root file system in dir, and returns the name of its tree. It follows no link inside
// dir, and leaves out devices, sockets and FIFOs, and the store itself. It reads only files that may have changed since
// dir was last taken in.
func (s Store) TakeInImage(dir string) (image.Hash, error) {
	var h image.Hash
	real, _, err := hostfile.Resolve(dir)
	if err == nil {
		h, err = s.scanAndCopy(new(scan), real, []string{string(s)})
	}
	if err != nil {
		return h, fmt.Errorf("taking in %s: %w", dir, err)
	}
	return h, nil
}

// ImportImage is TakeInImage for a folder that may be removed next. So it also reads the files that the store had already,
// and takes in again those that are damaged, or that another process has put aside meanwhile.
func (s Store) ImportImage(dir string) (h image.Hash, err error) {
	for range 3 { // once more for the index, and once for the files that it names
		if h, err = s.TakeInImage(dir); err != nil {
			return h, err
		}
		if sound, err := s.areSound(h); err != nil {
			return h, err
		} else if !sound {
			continue
		}
		files, err := s.Contents(h)
		if err != nil {
			return h, err
		}
		if sound, err := s.areSound(files...); err != nil || sound {
			return h, err
		}
	}
	return h, fmt.Errorf("the store %s does not keep its files whole: set %s to a folder on another disk", s, HomeVariable)
}

func (s Store) scanAndCopy(sc *scan, dir string, skip []string) (h image.Hash, err error) {
	began := time.Now()
	top, err := sc.list(dir, skip)
	if err != nil {
		return h, err
	}
	defer top.Close()
	unknown := s.readStamps(sc.top).fill(s, sc.found)
	if err := s.copyAll(top, unknown); err != nil {
		return h, err
	}
	sc.found = slices.DeleteFunc(sc.found, func(f found) bool { return f.entry.Mode == 0 }) // removed before it could be read
	if h, err = s.putFound(sc.found); err != nil || len(unknown) == 0 {
		return h, err
	}
	return h, s.writeStamps(sc.top, sc.found, began)
}

// list finds all the names in a folder, and reads no file. It returns the folder open.
func (sc *scan) list(dir string, skip []string) (*os.File, error) {
	sc.top, sc.systems, sc.linked = dir, map[uint64]system{}, map[inode]uint64{}
	top, err := hostfile.OpenReal(dir, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	for _, path := range skip {
		var st unix.Stat_t
		if unix.Stat(path, &st) == nil {
			sc.skip = append(sc.skip, stampOf(&st).inode)
		}
	}
	if err = sc.visit(int(top.Fd()), ".", "."); err == nil && len(sc.found) == 0 {
		err = fs.ErrNotExist
	}
	if err != nil {
		top.Close()
		return nil, err
	}
	return top, nil
}

func (s Store) putFound(files []found) (image.Hash, error) {
	var b image.Builder
	for _, f := range files {
		if err := b.Add(f.path, f.entry); err != nil {
			return image.Hash{}, err
		}
	}
	return s.PutTree(&b)
}

// visit lists the entry name of the open directory parent, and all below it.
func (sc *scan) visit(parent int, name, path string) error {
	var st unix.Stat_t
	if err := unix.Fstatat(parent, name, &st, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return unlessGone(err, path)
	}
	f := found{path: path, stamp: stampOf(&st)}
	f.entry = image.Entry{Mode: image.Mode(st.Mode), Mtime: f.stamp.mtime}
	f.entry.UID, f.entry.GID = sc.ownerOf(path, &st)
	if err := sc.size.add(path, st.Size, st.Size-st.Blocks*512); err != nil {
		return err
	}
	switch f.entry.Mode.Type() {
	case image.Regular:
		on := sc.systemOf(st.Dev, parent, name)
		f.entry.Size, f.unvouched = st.Size, !on.keepsTimes
		// Two images of a file system may have all of a stamp in common, if their makers set the ctimes. Linux's own clock hardly ever gives a whole second.
		if on.isImage || st.Ctim.Nsec == 0 {
			f.stamp.mount, f.unvouched = on.mount, f.unvouched || on.mount == 0
		}
		if st.Nlink > 1 {
			f.entry.Inode = sc.numberOf(f.stamp.inode)
		}
		if st.Size == 0 { // it has no stamp, and is never read
			if err := f.noteXattrs(hostfile.Xattrs(hostfile.At(parent, name), isOwnXattr)); err != nil {
				return unlessGone(err, path)
			}
		}
		sc.found = append(sc.found, f)
	case image.Symlink:
		var buf [unix.PathMax]byte
		n, err := unix.Readlinkat(parent, name, buf[:])
		if err != nil {
			return unlessGone(err, path)
		}
		if f.entry.Target = string(buf[:n]); st.Nlink > 1 {
			f.entry.Inode = sc.numberOf(f.stamp.inode)
		}
		sc.found = append(sc.found, f)
	case image.Dir:
		if path == "." || !slices.Contains(sc.skip, f.stamp.inode) {
			if err := f.noteXattrs(hostfile.Xattrs(hostfile.At(parent, name), isOwnXattr)); err != nil {
				return unlessGone(err, path)
			}
			sc.found = append(sc.found, f)
			return sc.visitChildren(parent, name, path)
		}
	}
	return nil
}

func (sc *scan) numberOf(file inode) uint64 {
	if sc.linked[file] == 0 {
		sc.linked[file] = uint64(len(sc.linked)) + 1
	}
	return sc.linked[file]
}

func (sc *scan) ownerOf(path string, st *unix.Stat_t) (uid, gid uint32) {
	if path == "." {
		sc.topUID, sc.topGID = st.Uid, st.Gid
	}
	if st.Uid != sc.topUID {
		uid = st.Uid
	}
	if st.Gid != sc.topGID {
		gid = st.Gid
	}
	return uid, gid
}

// system is what a scan knows of a file system. Its zero value has every file read, which only costs time.
type system struct {
	keepsTimes, isImage bool
	mount               uint64 // or 0
}

func (sc *scan) systemOf(device uint64, parent int, name string) system {
	on, known := sc.systems[device]
	var facts unix.Statfs_t
	if !known && unix.Statfs(hostfile.At(parent, name), &facts) == nil {
		on = system{hostfile.KeepsTimes(&facts), hostfile.IsImage(&facts), hostfile.MountOf(parent, name)}
		sc.systems[device] = on
	}
	return on
}

func (sc *scan) visitChildren(parent int, name, path string) error {
	fd, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return unlessGone(err, path)
	}
	dir := os.NewFile(uintptr(fd), path)
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	if err != nil && path == "." {
		return err
	} else if err != nil {
		return unlessGone(err, path)
	}
	for _, name := range names {
		if err := sc.visit(fd, name, path+"/"+name); err != nil {
			return err
		}
	}
	return nil
}

// unlessGone lets a name vanish between being listed and being looked at.
func unlessGone(err error, path string) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}

// copyAll puts files in the store, and fills in their size and content.
func (s Store) copyAll(top *os.File, files []*found) error {
	return s.inHeldBatch(func(b *batch) error {
		return parallel.Each(len(files), copiers, func(i int) error { return files[i].copy(b, top) })
	})
}

// copy reads the file that is at f's path now. That may be another than the scan saw, if it or a directory above it has been
// replaced. So all that is said of it comes from the one descriptor: a stamp must never be tied to another file's bytes.
func (f *found) copy(b *batch, top *os.File) error {
	file, err := hostfile.OpenBeneath(top, f.path, os.O_RDONLY|unix.O_NONBLOCK)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		f.entry.Mode = 0
		return nil
	case errors.Is(err, unix.ENOTDIR), errors.Is(err, unix.ELOOP):
		return fmt.Errorf("%w: something on that path was replaced just now, so try again", err)
	case err != nil:
		return err
	}
	defer file.Close()
	var st unix.Stat_t
	fd := int(file.Fd())
	if err := unix.Fstat(fd, &st); err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	if stampOf(&st).inode != f.stamp.inode {
		f.unvouched, f.entry.Inode = true, 0
	}
	// This comes before the reading, or a writer could finish in between.
	f.unvouched = f.unvouched || !hostfile.ChangesWillShow(fd)
	mount := f.stamp.mount
	f.stamp = stampOf(&st)
	f.stamp.mount = mount
	if err := f.noteXattrs(hostfile.XattrsOf(fd, isOwnXattr)); err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	e, err := b.putOpen(file)
	f.entry.Mode, f.entry.Mtime, f.entry.Size, f.entry.Content = image.Mode(st.Mode), f.stamp.mtime, e.Size, e.Content
	return err
}

// noteXattrs is for every file that has no remembered stamp. One that has any attributes never gets one.
func (f *found) noteXattrs(values map[string]string, err error) error {
	f.entry.Xattrs = image.MakeXattrs(values)
	f.unvouched = f.unvouched || f.entry.Xattrs != ""
	return err
}

// isOwnXattr leaves out what belongs to a host rather than to the file: ACLs, and the labels of its security modules.
func isOwnXattr(name string) bool {
	return image.IsXattrName(name) && (!strings.HasPrefix(name, "security.") || name == "security.capability")
}
