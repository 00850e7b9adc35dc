// Package hostfile writes files on the host so that a crash leaves the old or the new, shares the
// work of checking them, and tells whether another program is writing one, or another user could.
package hostfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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

// fewFiles returns how many are worth syncing one by one. Syncing the whole file system is faster for
// more, but it also waits for what other programs have written, such as the logs of a busy chip.
func fewFiles() int {
	const always, kilobytesPerFile = 256, 64
	var dirty int
	text, _ := os.ReadFile("/proc/meminfo")
	_, rest, _ := strings.Cut(string(text), "Dirty:")
	_, _ = fmt.Sscan(rest, &dirty) // without it, none
	return always + dirty/kilobytesPerFile
}

// SyncAll returns when n files, which open gives one at a time, are on the disk.
func SyncAll(n int, open func(i int) (*os.File, error)) error {
	var synced sync.Map // devices
	few := n <= fewFiles()
	return parallel.Each(n, 32, func(i int) error {
		f, err := open(i)
		if err != nil {
			return err
		}
		defer f.Close()
		if few {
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
