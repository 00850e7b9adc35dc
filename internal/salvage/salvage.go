// Package salvage copies out the jobs' files from what is left of a chip that cannot start.
//
// Invariant: a file is written whole, as its kernels had it, or is named as lost. None is given with a gap in it.
package salvage

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rookery/internal/abi"
	"rookery/internal/chip"
	"rookery/internal/image"
	"rookery/internal/image/store"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/vm"
)

// Job is one that has been copied out.
type Job struct {
	message.Job
	Folder string
	Files  int
	// Lost says, for each path that is missing or incomplete, why.
	Lost []string
}

// Run copies the whole of each job's folder into a folder of its own, under into, which must be empty or missing.
// others are state folders of hosts that do not run. It returns the troubles of chip.Remains too.
func Run(ctx context.Context, c *chip.Chip, others []string, into string) (jobs []Job, troubles []string, _ error) {
	if err := os.MkdirAll(into, 0o700); err != nil {
		return nil, nil, err
	}
	if names, err := os.ReadDir(into); err != nil || len(names) > 0 {
		return nil, nil, errors.Join(err, fmt.Errorf("%s is not an empty folder: give --into a new one", into))
	}
	scratch := filepath.Join(into, ".disks")
	defer os.RemoveAll(scratch)
	remains, err := c.Remains(ctx, others, scratch)
	if err != nil {
		return nil, remains.Troubles, err
	}
	for _, n := range remains.Kernels {
		if n == nil {
			continue
		}
		described, views := job.Anchored(n)
		for i, d := range described {
			w := writer{Job: Job{Job: d, Folder: filepath.Join(into, fmt.Sprint(d.ID))}, remains: remains.Kernels, disk: remains.Disk, seen: map[fs.Ref]bool{}}
			if err := w.copy(ctx, ".", w.remains.Top(views[i])); err != nil {
				return jobs, remains.Troubles, err
			}
			if err := w.copyMounts(ctx, views[i].Mounts); err != nil {
				return jobs, remains.Troubles, err
			}
			jobs = append(jobs, w.Job)
		}
	}
	return jobs, remains.Troubles, nil
}

type writer struct {
	Job
	remains fs.Remains
	disk    *store.Disk
	seen    map[fs.Ref]bool // directories: kernels that disagree about a rename may make a loop of them
}

func (w *writer) lose(path string, why any) {
	w.Lost = append(w.Lost, fmt.Sprintf("%s: %v", path, why))
}

// copyMounts puts the folders that the job could write beside its own, under their paths. One that is inside another
// comes later, and takes the place of its mount point.
func (w *writer) copyMounts(ctx context.Context, table *fs.Mounts) error {
	if table == nil {
		return nil
	}
	for _, m := range slices.Backward(table.List) {
		if m.Path == "" || !m.Top.Writable() {
			continue
		}
		path := filepath.Join("..", filepath.Base(w.Folder)+".mounts", m.Path)
		if err := makePlace(filepath.Dir(w.Folder), filepath.Join(filepath.Base(w.Folder)+".mounts", m.Path)); err != nil {
			w.lose(path, err)
		} else if err := w.copy(ctx, path, fs.Node{Ref: m.Top, Type: abi.S_IFDIR}); err != nil {
			return err
		}
	}
	return nil
}

// makePlace leaves a name free, in a folder that exists. No link that the job made can lead it out of top.
func makePlace(top, name string) error {
	root, err := os.OpenRoot(top)
	if err != nil {
		return err
	}
	defer root.Close()
	return errors.Join(root.MkdirAll(filepath.Dir(name), 0o700), root.RemoveAll(name))
}

// copy fails only if this machine cannot write, or ctx is done.
func (w *writer) copy(ctx context.Context, path string, f fs.Node) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	defer func() {
		if p := recover(); p != nil { // which is how a kernel's disk says that the store lacks a file
			w.lose(path, p)
		}
	}()
	target := filepath.Join(w.Folder, path)
	a, known := w.remains.Attributes(f)
	switch {
	case f.Type == abi.S_IFLNK:
		w.Files++
		return os.Symlink(f.Target, target)
	case f.Type == abi.S_IFDIR:
		if err := w.copyDirectory(ctx, path, f); err != nil || !known {
			return err
		}
		a.Mode |= 0o700
	case f.Type != abi.S_IFREG:
		return nil
	case !known:
		w.lose(path, fmt.Sprintf("it was on kernel %d", f.Inode.Home))
		return nil
	default:
		if whole, err := w.copyFile(path, a); err != nil || !whole {
			return err
		}
	}
	return errors.Join(os.Chmod(target, os.FileMode(a.Mode).Perm()), os.Chtimes(target, time.Time{}, time.Unix(0, a.Mtime)))
}

func (w *writer) copyDirectory(ctx context.Context, path string, dir fs.Node) error {
	if err := os.Mkdir(filepath.Join(w.Folder, path), 0o700); err != nil {
		return err
	}
	if w.seen[dir.Ref] {
		w.lose(path, "it was being moved, and its files are under its other name")
		return nil
	}
	w.seen[dir.Ref] = true
	names, files, whole := w.remains.List(dir)
	if !whole {
		w.lose(path+"/", "some of its names were on a kernel that is lost or behind")
	}
	for i, name := range names {
		if err := w.copy(ctx, filepath.Join(path, name), files[i]); err != nil {
			return err
		}
	}
	return nil
}

// copyFile finds all of a file before it writes any.
func (w *writer) copyFile(path string, a fs.Attributes) (whole bool, _ error) {
	var pieces [][]byte
	if a.Content != (image.Hash{}) {
		pieces = append(pieces, w.disk.Content(a.Content)[:a.Size])
	}
	for at := int64(0); at < a.Size && a.Object != (vm.ObjectID{}); at += vm.PageSize {
		page := vm.SalvagePage(w.remains, a.Object, uint64(at/vm.PageSize))
		if page == nil {
			w.lose(path, fmt.Sprintf("its page at %d was on a kernel that is lost or behind", at))
			return false, nil
		}
		pieces = append(pieces, page[:min(vm.PageSize, a.Size-at)])
	}
	f, err := os.OpenFile(filepath.Join(w.Folder, path), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return false, err
	}
	out := bufio.NewWriterSize(f, 256<<10)
	for _, piece := range pieces {
		_, _ = out.Write(piece) // Flush tells
	}
	w.Files++
	return true, errors.Join(out.Flush(), f.Truncate(a.Size), f.Close())
}
