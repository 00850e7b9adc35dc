package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"rookery/internal/failpoint"
	"rookery/internal/replication/commit"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wal"
)

// Rescuer does for a flush what a silent instance does not (F6, F7). It is for a process of its own, since no instance may
// open another's files. That instance may be running meanwhile: what it removes, it has first replaced by what is synced (C8).
type Rescuer struct {
	Layout     Layout
	Chip, Boot string
	Folders    RescueFolders
}

// RescueFolders is the state folder of a chip on one host. Each Disk comes with a function that closes it.
type RescueFolders interface {
	// Instance opens the folder of an instance, so that nothing there can be made or written. It may fail with fs.ErrNotExist.
	Instance(id int) (Disk, func(), error)
	// Memo returns the memo of an instance, or zero if none is to be had. The instance may be writing to it.
	Memo(id int) Memo
	// Spare opens a folder for rescue copies, and makes it if need be. Spares lists them, and RemoveSpare removes one with its files.
	Spare(name string) (Disk, func(), error)
	Spares() ([]string, error)
	RemoveSpare(name string) error
}

// Do may be called by many goroutines.
func (r *Rescuer) Do(o commit.RescueOrder) *commit.RescueReport {
	report := &commit.RescueReport{RescueOrder: o}
	// Each spare folder has one writer, and one seat of any kernel. So a copy gives way only to a later one of the same log.
	owner := fmt.Sprintf("%d-%016x.", o.Owner, o.Flush.Process)
	var err error
	switch o.Task {
	case commit.SyncFiles:
		err = r.syncFiles(o.Instance)
	case commit.ProbeSpare:
		err = r.inSpare("probe", Disk.Sync)
	case commit.CopyLogs:
		report.Logs, err = r.copyLogs(o.Instance, o.Kernels, fmt.Sprint(owner, o.Instance, "."))
	case commit.DropCopies:
		err = r.dropCopies(o.Owner)
	}
	if err != nil {
		report.Failure = err.Error()
	}
	return report
}

// unlessGone is for a seat with no files, which counts as synced.
func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// syncFiles fails unless the disk is seen to have all that the instance has written (diskio.Confirm).
func (r *Rescuer) syncFiles(instance int) error {
	tails, isComplete := r.tailsOf(instance)
	disk, release, err := r.Folders.Instance(instance)
	if err != nil {
		return unlessGone(err)
	}
	defer release()
	names, err := disk.List()
	if err != nil {
		return unlessGone(err)
	}
	for _, name := range names {
		if !wal.HasEntries(name) || failpoint.On(failpoint.RescueUnsynced) {
			continue
		}
		tail := tails[name]
		if !isComplete {
			tail, err = wal.TailInCache(disk, name)
		}
		if err == nil {
			err = confirm(disk, name, tail.Extent)
		}
		if err = unlessGone(err); err != nil {
			return fmt.Errorf("%s: %w", disk.Path(name), err)
		}
	}
	return disk.Sync()
}

func confirm(disk Disk, name string, e diskio.Extent) error {
	f, err := disk.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(diskio.Confirm(f, e), f.Close())
}

// tailsOf returns, by their files, what an instance has acknowledged and may not have synced. That takes a mark for each of its seats.
func (r *Rescuer) tailsOf(instance int) (tails map[string]wal.Tail, isComplete bool) {
	memo, tails := r.copyMemo(instance), map[string]wal.Tail{}
	for kernel := range r.Layout.Kernels {
		if !slices.Contains(r.Layout.Seats(kernel), instance) {
			continue
		}
		mark, found := memo.mark(kernel)
		if !found {
			return nil, false
		}
		if mark.Tail.To > tails[mark.Tail.File].To {
			tails[mark.Tail.File] = mark.Tail
		}
	}
	return tails, true
}

// copyMemo comes before the files are read, or it could be ahead of them.
func (r *Rescuer) copyMemo(instance int) Memo {
	memo := r.Folders.Memo(instance)
	memo.Bytes = bytes.Clone(memo.Bytes)
	return memo
}

func (r *Rescuer) inSpare(name string, use func(Disk) error) error {
	disk, release, err := r.Folders.Spare(name)
	if err != nil {
		return err
	}
	defer release()
	return use(disk)
}

func (r *Rescuer) readLogs(instance int) (map[string]*wal.Store, error) {
	disk, release, err := r.Folders.Instance(instance)
	if err != nil {
		return nil, unlessGone(err)
	}
	defer release()
	return wal.ReadLogs(disk, r.Chip, wal.Policy{Mode: commit.SyncBeforeOutput, Boot: r.Boot})
}

// copyLogs puts the copies in folders whose names begin with spares.
func (r *Rescuer) copyLogs(instance int, kernels []int, spares string) (logs []commit.CopiedLog, err error) {
	memo := r.copyMemo(instance)
	stores, err := r.readLogs(instance)
	if err != nil {
		return nil, err
	}
	for _, kernel := range kernels {
		seats := r.Layout.Seats(kernel)
		copied := commit.CopiedLog{LogEnd: commit.LogEnd{Kernel: kernel}}
		if s := stores[wal.StorePrefix(kernel)]; s != nil {
			if s.Unread != nil {
				return nil, s.Unread.Err
			}
			for place := range len(seats)/2 + 1 {
				if err := r.inSpare(fmt.Sprint(spares, place), func(to Disk) error { return wal.Rescue(to, kernel, s) }); err != nil {
					return nil, err
				}
			}
			copied.End, copied.IsSure = s.Log.Last(), isSure(memo, kernel, slices.Index(seats, instance), s)
		}
		mark, found := memo.mark(kernel)
		copied.IsShort = found && mark.Reach.After(copied.End)
		logs = append(logs, copied)
	}
	return logs, nil
}

// isSure reports whether a memo shows that a seat has been settled, and that a log has all that it has acknowledged.
func isSure(memo Memo, kernel, seat int, s *wal.Store) bool {
	if failpoint.On(failpoint.RescueWithoutMemo) {
		return true
	}
	mark, found := memo.mark(kernel)
	return found && !s.Rebooted && bearsOut(s, &mark) && memoOf(mark.Holders[seat]) == memo.Name
}

func isSpareOf(owner int) func(name string) bool {
	return func(name string) bool { return strings.HasPrefix(name, fmt.Sprint(owner, "-")) }
}

func (r *Rescuer) dropCopies(owner int) error {
	names, err := r.Folders.Spares()
	for _, name := range names {
		if isSpareOf(owner)(name) {
			err = errors.Join(err, r.Folders.RemoveSpare(name))
		}
	}
	return err
}
