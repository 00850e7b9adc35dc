// Package salvage copies out the jobs' files, and the chip's own, from what is left of a chip that cannot start.
//
// Invariant: a file is written whole and synced by its writer, as its kernels had it, or is named as lost. None is given with a gap in it.
package salvage

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/control/chip"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// Job is one that has been copied out.
type Job struct {
	message.Job
	Folder string
	Files  int
	// Lost says, for each path that is missing or incomplete, why.
	Lost []string

	lacksRoom bool
}

// Result is what has been copied out, and what the user must be told.
type Result struct {
	Jobs []Job
	// Troubles say that something may be missing, or that the user must choose. Notes do not.
	Troubles, Notes []string
	// Archive has the chip's own Files, but for those that are Lost. No job of the chip has had a greater id than LastJobID.
	Archive   string
	Files     int
	Lost      []string
	LastJobID uint64
	// LacksRoom says that some job's file is lost only for want of room where it was to go.
	LacksRoom bool
	// LeftOut are the hosts whose disks were not read, or whose store could not be asked for a file that is lost.
	LeftOut []int
}

// Run copies the whole of each job's folder into a folder of its own, under into, which must be empty or missing. Those of any other
// history than the first are a level further down. others are state folders of hosts that do not run.
func Run(ctx context.Context, c *chip.Chip, others []string, into string) (r Result, _ error) {
	into, err := hostfile.Abs(into)
	if err != nil {
		return r, err
	}
	if err := os.MkdirAll(into, 0o700); err != nil {
		return r, err
	}
	if err := CheckFolder(into); err != nil {
		return r, err
	}
	return CopyOut(ctx, c, others, into)
}

// CopyOut is Run for a folder that the caller has made, and gives by its absolute path.
func CopyOut(ctx context.Context, c *chip.Chip, others []string, into string) (r Result, _ error) {
	scratch := filepath.Join(into, ".disks")
	defer os.RemoveAll(scratch)
	remains, err := c.Remains(ctx, others, scratch)
	if r.Troubles, r.LeftOut = remains.Troubles, remains.LeftOut; err != nil {
		return r, err
	}
	count := 0
	for h := range remains.Histories {
		folder, label := into, ""
		if count++; count > 1 {
			name := fmt.Sprintf("history-%d", count)
			folder, label = filepath.Join(into, name), name+": "
			r.tellOfAnother(h, folder)
		}
		for _, trouble := range h.Troubles {
			r.Troubles = append(r.Troubles, label+trouble)
		}
		if err := r.copyJobs(ctx, h.Kernels, remains.Disk, folder); err != nil {
			return r, err
		}
		if count == 1 {
			if err := r.archiveChip(ctx, c, h, remains.Disk, into); err != nil {
				return r, err
			}
		}
	}
	for _, host := range remains.Missed() {
		r.LeftOut = append(r.LeftOut, host)
		r.Troubles = append(r.Troubles, fmt.Sprintf("host %s went out of reach, and its store may have files that are named as lost: run this again", c.HostName(host)))
	}
	r.LacksRoom = slices.ContainsFunc(r.Jobs, func(j Job) bool { return j.lacksRoom })
	return r, errors.Join(hostfile.SyncDir(into), hostfile.SyncName(into))
}

// CheckFolder fails unless Run could write to it.
func CheckFolder(into string) error {
	if names, err := os.ReadDir(into); err != nil && !errors.Is(err, os.ErrNotExist) || len(names) > 0 {
		return errors.Join(err, fmt.Errorf("%s is not an empty folder: give --into a new one", into))
	}
	return nil
}

func (r *Result) tellOfAnother(h chip.History, folder string) {
	text := "some disks are of another history, as when a chip has gone on from a backup: its jobs are in " + folder
	if h.Outvoted {
		r.Notes = append(r.Notes, text+", and most disks in use are of the first")
	} else {
		r.Troubles = append(r.Troubles, text+", and the disks do not say which history was given up, so look at both")
	}
}

func (r *Result) copyJobs(ctx context.Context, kernels []*node.Node, disk *store.Disk, into string) error {
	if err := cmp.Or(ctx.Err(), os.MkdirAll(into, 0o700)); err != nil {
		return err
	}
	top, err := os.OpenRoot(into)
	if err != nil {
		return err
	}
	defer top.Close()
	if err := r.copyImported(ctx, writer{remains: kernels, disk: disk, top: top}, into); err != nil {
		return err
	}
	for _, n := range kernels {
		if n == nil {
			continue
		}
		for _, d := range job.Anchored(n) {
			w := writer{Job: Job{Job: d.Job, Folder: filepath.Join(into, fmt.Sprint(d.ID))}, remains: kernels, disk: disk, seen: map[fs.Ref]bool{}}
			w.top, w.linked = top, map[fs.Ref]string{}
			if err := w.copy(ctx, place{top, fmt.Sprint(d.ID), "."}, fs.Node{Ref: d.Top, Type: abi.S_IFDIR}); err != nil {
				return err
			}
			if err := w.copyMounts(ctx, d.Mounts, d.Top); err != nil {
				return err
			}
			r.Jobs = append(r.Jobs, w.Job)
		}
	}
	return hostfile.SyncDir(into)
}

type writer struct {
	Job
	remains fs.Remains
	disk    *store.Disk
	seen    map[fs.Ref]bool // directories: kernels that disagree about a rename may make a loop of them
	top     *os.Root
	linked  map[fs.Ref]string // where under top each file with several names has been written
}

func (w *writer) lose(path string, why any) {
	w.Lost = append(w.Lost, fmt.Sprintf("%s: %v", path, why))
}

// copyMounts puts the folders that the job could write beside its own, under their paths. One that is inside another
// comes later, and takes the place of its mount point.
func (w *writer) copyMounts(ctx context.Context, table *fs.Mounts, own fs.Ref) error {
	if table == nil {
		return nil
	}
	for _, m := range slices.Backward(table.List) {
		if m.Path == "" || m.Top == own || !m.Top.Writable() {
			continue
		}
		name := filepath.Join(filepath.Base(w.Folder)+".mounts", m.Path)
		at := place{w.top, name, filepath.Join("..", name)}
		clear(w.linked) // some of those names may be about to go
		if err := errors.Join(w.top.MkdirAll(filepath.Dir(name), 0o700), w.top.RemoveAll(name)); err != nil {
			w.lose(at.path, err)
		} else if err := w.copy(ctx, at, fs.Node{Ref: m.Top, Type: abi.S_IFDIR}); err != nil {
			return err
		}
	}
	return nil
}

// A place is a name in an open folder. So no link that a job made can lead out of it, and no path is too long.
type place struct {
	dir  *os.Root
	name string
	path string // for people
}

// copy names what it cannot write as lost. It fails only if this machine can write nothing at all, or ctx is done.
func (w *writer) copy(ctx context.Context, at place, f fs.Node) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	defer func() {
		if p := recover(); p != nil { // which is how a kernel's disk says that the store lacks a file
			w.lose(at.path, p)
		}
	}()
	err := w.write(ctx, at, f)
	if err == nil || ctx.Err() != nil || hostfile.IsFull(err) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EIO) {
		return err
	}
	w.lose(at.path, err)
	return nil
}

func (w *writer) write(ctx context.Context, at place, f fs.Node) error {
	a, known := w.remains.Attributes(f)
	path := filepath.Join(filepath.Base(w.Folder), at.path)
	if first := w.linked[f.Ref]; first != "" && w.top.Link(first, path) == nil { // a disk that has no hard links gets a copy
		w.Files++
		return nil
	}
	written := func() {
		if w.Files++; a.Links > 1 {
			w.linked[f.Ref] = path
		}
	}
	switch {
	case f.Type == abi.S_IFLNK:
		err := at.dir.Symlink(f.Target, at.name)
		if err == nil {
			written()
		}
		return err
	case f.Type == abi.S_IFDIR:
		if err := w.copyDirectory(ctx, at, f); err != nil || !known {
			return err
		}
		a.Mode |= 0o700
	case f.Type != abi.S_IFREG:
		return nil
	case !known:
		return fmt.Errorf("it was on kernel %d", f.Inode.Home)
	case a.Unfetched:
		return w.copyAppended(at, f)
	default:
		if whole, err := w.copyFile(at, a); err != nil || !whole {
			return err
		}
		written()
	}
	if a.Extended {
		w.copyXattrs(at, f)
	}
	mode := os.FileMode(a.Mode).Perm() // no set-id bit: a guest must not grant the privileges of whoever salvages
	if a.Mode&unix.S_ISVTX != 0 {
		mode |= os.ModeSticky
	}
	mtime := time.Unix(0, a.Mtime)
	return errors.Join(at.dir.Chmod(at.name, mode), at.dir.Chtimes(at.name, mtime, mtime)) // some file systems take both times or none
}

// copyAppended is for a file whose bytes only the host has.
func (w *writer) copyAppended(at place, f fs.Node) error {
	data := w.remains.Appended(f)
	if len(data) == 0 {
		return nil
	}
	w.Files++
	file, err := at.dir.OpenFile(at.name+".rookery-appended", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// copyXattrs sets only the user's own, since others can grant privileges too.
func (w *writer) copyXattrs(at place, f fs.Node) {
	file, err := at.dir.Open(at.name)
	if err != nil {
		w.lose(at.path, fmt.Errorf("its extended attributes: %w", err))
		return
	}
	defer file.Close()
	for _, x := range w.remains.Xattrs(f) {
		if !strings.HasPrefix(x.Name, "user.") {
			continue
		}
		if err := unix.Fsetxattr(int(file.Fd()), x.Name, x.Value, 0); err != nil {
			w.lose(at.path, fmt.Errorf("its extended attribute %s: %w", x.Name, err))
		}
	}
}

func (w *writer) copyDirectory(ctx context.Context, at place, dir fs.Node) error {
	if err := at.dir.Mkdir(at.name, 0o700); err != nil {
		return err
	}
	if w.seen[dir.Ref] {
		w.lose(at.path, "it was being moved, and its files are under its other name")
		return nil
	}
	w.seen[dir.Ref] = true
	inside, err := at.dir.OpenRoot(at.name)
	if err != nil {
		return err
	}
	defer inside.Close()
	names, files, whole := w.remains.List(dir)
	if !whole {
		w.lose(at.path+"/", "some of its names were on a kernel that is lost or behind, or in an index that the store has lost")
	}
	for i, name := range names {
		if err := w.copy(ctx, place{inside, name, filepath.Join(at.path, name)}, files[i]); err != nil {
			return err
		}
	}
	written, err := inside.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(written.Sync(), written.Close())
}

// copyFile leaves nothing of a file that it cannot write whole. One that is too large for the disk is lost, and the next may fit.
func (w *writer) copyFile(at place, a fs.Attributes) (whole bool, _ error) {
	f, err := at.dir.OpenFile(at.name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return false, err
	}
	defer func() {
		if f.Close(); !whole {
			_ = at.dir.Remove(at.name) // it has been named as lost
		}
	}()
	if err := errors.Join(w.fill(f, a), f.Truncate(a.Size)); err != nil {
		w.lacksRoom = w.lacksRoom || hostfile.IsFull(err)
		w.lose(at.path, err)
		return false, nil
	}
	err = errors.Join(f.Sync(), f.Close())
	return err == nil, err
}

// fill leaves holes for pages of zeros.
func (w *writer) fill(f *os.File, a fs.Attributes) error {
	if a.Content != (image.Hash{}) {
		return w.disk.CopyOut(f, a.Content)
	}
	if a.Object == (vm.ObjectID{}) {
		return nil
	}
	out, end := bufio.NewWriterSize(f, 256<<10), int64(0)
	for index := uint64(0); ; index++ {
		index = vm.SalvageNext(w.remains, a.Object, index)
		at := int64(index) * vm.PageSize
		if at >= a.Size {
			return out.Flush()
		}
		page := vm.SalvagePage(w.remains, a.Object, index)
		if page == nil {
			return fmt.Errorf("its page at %d was on a kernel that is lost or behind", at)
		}
		if *page == ([vm.PageSize]byte{}) {
			continue
		}
		if at != end {
			if err := out.Flush(); err != nil {
				return err
			}
			out.Reset(io.NewOffsetWriter(f, at))
		}
		n, err := out.Write(page[:min(vm.PageSize, a.Size-at)])
		if end = at + int64(n); err != nil {
			return err
		}
	}
}
