package instance

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/wal"
	"rookery/internal/storage/hostfile"
)

// A rollback waits diskPatience for a disk that cannot be read, and then counts it as bad. A sync may have a fresh copy's checkpoint to write.
const diskPatience, syncPatience = 20 * time.Second, time.Minute

// ErrUnread says that a disk cannot be read, and is being waited for.
var ErrUnread = errors.New("a disk cannot be read")

// RollBack makes the logs agree if they may have lost what was not synced, and else does nothing. It comes before any
// instance of a chip is started while none runs, and none may be until it has returned nil. If it fails it may be tried again.
//
// It has been failing for so long. isWarm is as for replica.Boots.CallsForRollback.
func RollBack(chip hostnet.Chip, failingFor time.Duration, isWarm bool) error {
	if !chip.Mode().Flushes() {
		return nil
	}
	boot, err := chip.Boot()
	if err != nil {
		return err
	}
	r := newRollback(chip, boot)
	r.patient = failingFor < diskPatience
	switch boots, unread := r.look(); {
	case boots.CallsForRollback(isWarm) || unread && !isWarm:
		began := time.Now()
		orphans, err := r.run()
		if err != nil {
			return err
		}
		log.Printf("the chip had not stopped cleanly: its logs were rolled back by %d entries that no client had seen, in %v",
			orphans, time.Since(began).Round(time.Millisecond))
	case !boots.Any && !boots.IsDoubted:
		r.dropRescues()
	}
	_ = os.RemoveAll(stableDir(chip)) // notes that stay are wrong only if the disks have been put back
	return nil
}

type rollback struct {
	chip    hostnet.Chip
	cfg     replica.Config
	patient bool
}

func newRollback(chip hostnet.Chip, boot string) *rollback {
	return &rollback{chip: chip, cfg: replica.Config{Layout: chip.Layout(), Chip: chip.Name(), Mode: chip.Mode(), Boot: boot, MaxLog: maxLog(chip.Kernels)}}
}

// rollBackCopy is for a copy of a state folder that is to be salvaged. If it refuses, each kernel is taken as far as its own disks go.
func rollBackCopy(chip hostnet.Chip, boot string) {
	if r := newRollback(chip, boot); chip.Mode().Flushes() {
		if boots, _ := r.look(); boots.Other {
			_, _ = r.run()
		}
	}
}

// look is R1. unread says that some kernel has a majority of disks that cannot be read.
func (r *rollback) look() (all replica.Boots, unread bool) {
	each, failures := onEachDisk(r.chip.Size(), diskPatience, func(id int, alive func()) (replica.Boots, error) {
		dir, err := os.Open(r.chip.Dir(id))
		if errors.Is(err, fs.ErrNotExist) {
			return replica.Boots{IsDoubted: true}, nil
		} else if err != nil {
			return replica.Boots{}, err
		}
		defer dir.Close()
		cfg := r.cfg
		cfg.Disk = watchedDisk{newDisk(dir), alive}
		return replica.LookAtFolder(cfg)
	})
	for id, b := range each {
		all = all.With(b).With(replica.Boots{IsDoubted: failures[id] != nil})
	}
	for kernel := range r.chip.Kernels {
		seats := r.cfg.Layout.Seats(kernel)
		read := slices.DeleteFunc(slices.Clone(seats), func(id int) bool { return failures[id] != nil })
		unread = unread || 2*len(read) <= len(seats)
	}
	return all, unread
}

// A lockedFolder stays locked for as long as anything may write to it.
type lockedFolder struct {
	*replica.Folder
	disk  *disk
	alive *func()
}

// run is R3 to R7.
func (r *rollback) run() (orphans uint64, _ error) {
	locked, failures := onEachDisk(r.chip.Size(), diskPatience, r.read)
	folders, writing := make([]*replica.Folder, len(locked)), false
	defer func() {
		for _, l := range locked {
			if l.disk != nil && !writing {
				l.disk.close()
			}
		}
	}()
	for id, l := range locked {
		folders[id] = cmp.Or(l.Folder, &replica.Folder{Err: failures[id]})
		failures[id] = folders[id].Err
	}
	rescued, err := r.readRescues()
	if err = cmp.Or(cmp.Or(failures...), err); err != nil && r.patient {
		return 0, fmt.Errorf("%w: %w", ErrUnread, err)
	}
	plan, refusal := replica.PlanRollback(r.cfg.Layout, folders, rescued, rand.Uint64())
	if refusal == nil {
		refusal = plan.CheckStable(readStable(r.chip))
	}
	if refusal != nil {
		return 0, errors.Join(refusal, err)
	}
	writing = true
	cramped := r.cramped(plan)
	_, failures = onEachDisk(len(locked), syncPatience, func(id int, alive func()) (struct{}, error) {
		l := locked[id]
		if l.disk == nil {
			return struct{}{}, nil
		}
		defer l.disk.close()
		if cramped[id] {
			return struct{}{}, &fs.PathError{Op: "write", Path: r.chip.Dir(id), Err: unix.ENOSPC}
		}
		*l.alive = alive
		return struct{}{}, plan.Write(id, now())
	})
	if err := plan.Confirm(failures); err != nil {
		return 0, err
	}
	r.dropRescues()
	return plan.Orphans(), nil
}

// cramped has the instances that are sure to run out of room. To try would take all that the user has freed so far.
func (r *rollback) cramped(plan *replica.Rollback) map[int]bool {
	cramped, taken := map[int]bool{}, map[uint64]int64{}
	for id := range r.chip.Size() {
		var dir unix.Stat_t
		var disk unix.Statfs_t
		if need := plan.LeastRoom(id); need > 0 && unix.Stat(r.chip.Dir(id), &dir) == nil {
			if cramped[id] = taken[dir.Dev]+need > freeIn(&disk, unix.Statfs(r.chip.Dir(id), &disk) == nil); !cramped[id] {
				taken[dir.Dev] += need
			}
		}
	}
	return cramped
}

func (r *rollback) read(id int, alive func()) (l lockedFolder, err error) {
	cfg := r.cfg
	if cfg.Unborn, err = isUnborn(r.chip, id); err != nil {
		return l, err
	}
	if l.disk, err = openDisk(r.chip.Dir(id)); err != nil {
		return l, err
	}
	l.alive = &alive
	cfg.ID, cfg.Disk = id, watchedDisk{l.disk, func() { (*l.alive)() }}
	l.Folder = replica.ReadFolder(cfg)
	return l, nil
}

func (r *rollback) readRescues() ([]map[string]*wal.Store, error) {
	entries, err := os.ReadDir(rescueDir(r.chip))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return !e.IsDir() })
	rescued, failures := onEachDisk(len(entries), diskPatience, func(i int, alive func()) (map[string]*wal.Store, error) {
		dir, err := os.Open(filepath.Join(rescueDir(r.chip), entries[i].Name()))
		if err != nil {
			return nil, err
		}
		defer dir.Close()
		stores, err := wal.ReadLogs(watchedDisk{newDisk(dir), alive}, r.cfg.Chip, wal.Policy{Mode: r.cfg.Mode, Boot: r.cfg.Boot, IsCold: true})
		for _, s := range stores {
			if s.Unread != nil {
				err = s.Unread.Err
			}
		}
		return stores, err
	})
	return rescued, cmp.Or(err, cmp.Or(failures...))
}

// dropRescues may fail. The seats now have later logs, so a copy that stays only takes room.
func (r *rollback) dropRescues() {
	if _, err := os.Lstat(rescueDir(r.chip)); err == nil && os.RemoveAll(rescueDir(r.chip)) == nil {
		_ = hostfile.SyncDir(r.chip.State)
	}
}

// onEachDisk does some work for each of n disks, several at once. It does without any that stops calling alive, and leaves that work to itself.
func onEachDisk[T any](n int, patience time.Duration, work func(i int, alive func()) (T, error)) ([]T, []error) {
	type outcome struct {
		value T
		err   error
	}
	values, failures := make([]T, n), make([]error, n)
	places := make(chan struct{}, max(16, 2*runtime.NumCPU()))
	var all sync.WaitGroup
	for i := range n {
		places <- struct{}{}
		all.Go(func() {
			defer func() { <-places }()
			var idle atomic.Int64 // looks, and not time, so that a process which was itself held up blames no disk
			done := make(chan outcome, 1)
			go func() {
				value, err := work(i, func() { idle.Store(0) })
				done <- outcome{value, err}
			}()
			for idle.Add(1) <= int64(patience/time.Second) {
				select {
				case o := <-done:
					values[i], failures[i] = o.value, o.err
					return
				case <-time.After(time.Second):
				}
			}
			failures[i] = fmt.Errorf("it has not answered for %v", patience)
			go func() {
				if l, is := any((<-done).value).(lockedFolder); is && l.disk != nil {
					l.disk.close()
				}
			}()
		})
	}
	all.Wait()
	return values, failures
}

// A watchedDisk tells of each file that is opened and each read that returns.
type watchedDisk struct {
	replica.Disk
	alive func()
}

type watchedFile struct {
	replica.File
	alive func()
}

func (d watchedDisk) Open(name string) (replica.File, error) {
	defer d.alive()
	f, err := d.Disk.Open(name)
	if err != nil {
		return nil, err
	}
	return watchedFile{f, d.alive}, nil
}

func (f watchedFile) ReadAt(data []byte, at int64) (int, error) {
	defer f.alive()
	return f.File.ReadAt(data, at)
}

func (f watchedFile) Sync() error {
	defer f.alive()
	return f.File.Sync()
}
