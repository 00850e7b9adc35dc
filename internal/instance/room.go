package instance

import (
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

	"rookery/internal/hostfile"
)

// An instance whose disk is full or has failed stops its replicas, and stays to say so. When it can write again it ends, and its
// supervisor starts another: that is the one way into a group that trusts nothing of what failed to be written.

const (
	roomEvery = time.Second
	// spareRoom is wanted beyond what the folder holds, which a new process writes again before it removes it.
	spareRoom = 1 << 20
)

// diskFailed is replica.Config's Failed.
func (s *server) diskFailed(ctx context.Context, err error) {
	s.failed, s.waitsForRoom = true, hostfile.IsFull(err)
	go func() {
		for dir := s.cfg.Chip.Dir(s.cfg.ID); pause(ctx, roomEvery); {
			if err := os.Mkdir(dir, 0o700); (err == nil || errors.Is(err, fs.ErrExist)) && hasRoom(dir) {
				log.Print("the disk works, and has room: starting anew")
				s.stop()
				return
			}
		}
	}()
}

func hasRoom(dir string) bool {
	need := uint64(spareRoom)
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			need += uint64(info.Size())
		}
	}
	var st unix.Statfs_t
	if unix.Statfs(dir, &st) != nil || st.Blocks > 0 && st.Bavail*uint64(st.Bsize) < need {
		return false
	}
	return tryWriting(filepath.Join(dir, "room"), &injected) == nil // a quota shows only so
}

// ProbeDisk writes and syncs a little in the state folder, as an instance would, and under the same faults.
func ProbeDisk(chip Chip) error {
	faults, _ := CurrentFaults(chip) // instances cannot apply what cannot be read
	var d diskFaults
	d.load(faults, chip.Here)
	return tryWriting(filepath.Join(chip.State, "probe"), &d)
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
}

// injected is for all the files of an instance, which its engines write too.
var injected diskFaults

func (d *diskFaults) load(f Faults, host int) {
	d.full.Store(slices.Contains(f.FullDisks, host))
	d.delay.Store(int64(f.SlowDisks[host]))
}

func (d *diskFaults) beforeWrite(path string) error {
	if d.full.Load() {
		return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

func (d *diskFaults) beforeSync() { time.Sleep(time.Duration(d.delay.Load())) }
