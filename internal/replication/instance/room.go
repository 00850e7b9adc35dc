package instance

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// An instance whose disk is full or has failed stops its replicas, and stays to say so. When it can write again it ends, and its
// supervisor starts another: that is the one way into a group that trusts nothing of what failed to be written.

const (
	roomEvery = time.Second
	// spareRoom is wanted beyond the logs, which a new process writes again before it removes them. It leaves its chains as they are.
	spareRoom = 1 << 20
)

// diskFailed is replica.Config's Failed.
func (s *server) diskFailed(ctx context.Context, err error, journalled int64) {
	s.failed, s.waitsForRoom = true, hostfile.IsFull(err)
	go func() {
		dir := s.cfg.Chip.Dir(s.cfg.ID)
		need := roomToStart(dir, journalled)
		log.Printf("it starts anew when the disk works, and has %d MiB free", need>>20+1)
		if !hostfile.IsFull(err) {
			wait.Sleep(ctx, respite(s.cfg.Relapses))
		}
		for wait.Sleep(ctx, roomEvery) {
			if err := os.Mkdir(dir, 0o700); (err == nil || errors.Is(err, fs.ErrExist)) && hasRoom(dir, need) {
				log.Print("the disk works, and has room: starting anew")
				s.stop()
				return
			}
		}
	}()
}

// respite is for a disk that takes writes, and yet fails each process. Every one of those leaves its logs behind, and costs its groups a change of members.
func respite(relapses int) time.Duration {
	const tolerated, doublings = 3, 5
	return roomEvery<<min(max(relapses-tolerated, 0), doublings) - roomEvery
}

func roomToStart(dir string, journalled int64) int64 {
	return spareRoom + cmp.Or(journalled, sizeOf(dir, "k*.log.*")+sizeOf(dir, "journal.*"))
}

func hasRoom(dir string, need int64) bool {
	var st unix.Statfs_t
	if unix.Statfs(dir, &st) != nil || st.Blocks > 0 && hostfile.Free(&st) < uint64(need) {
		return false
	}
	return tryWriting(filepath.Join(dir, "room"), &injected) == nil // a quota shows only so
}

// ProbeDisk writes and syncs a little in the state folder, as an instance would, and under the same faults.
func ProbeDisk(chip hostnet.Chip) error {
	faults, _ := hostnet.CurrentFaults(chip) // instances cannot apply what cannot be read
	var d diskFaults
	d.load(faults, chip)
	return tryWriting(filepath.Join(chip.State, "probe"), &d)
}

// Room is what is free on the disk of the state folder.
func Room(chip hostnet.Chip) int64 {
	var st unix.Statfs_t
	return freeIn(&st, unix.Statfs(chip.State, &st) == nil)
}

// Reserve is what instances that start now keep of that for their logs. With less they refuse files and checkpoints, long before
// a write fails. It is no less than one kernel would like, since the disk may be nearly full already.
func Reserve(chip hostnet.Chip) int64 {
	_, space := sizeLogs(chip, Room(chip))
	return max(space, logsEach*maxLog(chip.Kernels))
}

// tryWriting gives the file's block back and takes a new one each time, or it would never find the disk full.
func tryWriting(path string, d *diskFaults) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(make([]byte, 4096))
	d.beforeSync()
	return errors.Join(d.beforeWrite(path), err, f.Sync(), f.Close(), os.Remove(path))
}

// diskFaults are those of the Faults that are for one host's disk.
type diskFaults struct {
	full  atomic.Bool
	delay atomic.Int64
	chip  atomic.Pointer[hostnet.Chip] // whose they are
}

// injected is for all the files of an instance, which its engines write too.
var injected diskFaults

func (d *diskFaults) load(f hostnet.Faults, chip hostnet.Chip) {
	d.chip.Store(&chip)
	d.full.Store(slices.Contains(f.FullDisks, chip.Here))
	d.delay.Store(int64(f.SlowDisks[chip.Here]))
}

func (d *diskFaults) beforeWrite(path string) error {
	if d.full.Load() {
		return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

// beforeSync reads the faults again as it waits, since its caller may be the very loop that would hear of their end.
func (d *diskFaults) beforeSync() {
	const lookEvery = 100 * time.Millisecond
	left := time.Duration(d.delay.Load())
	for began := time.Now(); left > lookEvery; left -= lookEvery {
		time.Sleep(lookEvery)
		chip := d.chip.Load()
		if f, err := hostnet.CurrentFaults(*chip); err == nil {
			left = min(left, f.SlowDisks[chip.Here]-time.Since(began)+lookEvery)
		}
	}
	time.Sleep(left)
}
