// Package hostfile writes files on the host so that a crash leaves the old or the new, and shares the
// work of checking them.
package hostfile

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"rookery/internal/parallel"
)

// Write replaces the file at path, and returns when the new one is on the disk under that name.
func Write(path string, data []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		os.Remove(f.Name())
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// SyncDir returns when the names in a directory are on the disk.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// IsFull reports whether err comes from a disk, or a quota, that has no room left.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// fewFiles is as many as are worth syncing one by one. Syncing the whole file system is faster for
// more, though it also waits for what other programs have written.
const fewFiles = 256

// SyncAll returns when n files, which open gives one at a time, are on the disk.
func SyncAll(n int, open func(i int) (*os.File, error)) error {
	var synced sync.Map // devices
	return parallel.Each(n, 32, func(i int) error {
		f, err := open(i)
		if err != nil {
			return err
		}
		defer f.Close()
		if n <= fewFiles {
			return f.Sync()
		}
		var st unix.Stat_t
		if err := unix.Fstat(int(f.Fd()), &st); err != nil {
			return err
		}
		if _, done := synced.LoadOrStore(st.Dev, true); done {
			return nil
		}
		return os.NewSyscallError("syncfs", unix.Syncfs(int(f.Fd())))
	})
}
