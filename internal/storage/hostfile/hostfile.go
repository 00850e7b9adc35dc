// Package hostfile writes files on the host so that a crash leaves the old or the new, shares the
// work of checking them, and tells whether another program is writing one, or another user could.
package hostfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"rookery/internal/parallel"
)

// Write replaces the file at path, and returns when the new one is on the disk under that name.
func Write(path string, data []byte) error {
	return WriteWith(path, 0o600, func(f *os.File) error {
		_, err := f.Write(data)
		return err
	})
}

// WriteWith is Write for contents that fill produces. If that fails, the old file stays.
func WriteWith(path string, mode os.FileMode, fill func(*os.File) error) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	err = fill(f)
	if err == nil && mode != 0o600 { // which CreateTemp has given it
		err = f.Chmod(mode)
	}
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

// SameContents reports whether two files can both be read, and have the same bytes. It compares checksums.
func SameContents(one, other string) bool {
	var sums [2]xxh3.Uint128
	for i, path := range []string{one, other} {
		f, err := os.Open(path)
		if err != nil {
			return false
		}
		sum := xxh3.New()
		_, err = io.Copy(sum, f)
		f.Close()
		if err != nil {
			return false
		}
		sums[i] = sum.Sum128()
	}
	return sums[0] == sums[1]
}

// IsFull reports whether err comes from a disk, or a quota, that has no room left.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// areFew reports whether so many files are worth syncing one by one. Syncing the whole file system is faster for
// more, but it also waits for what other programs have written, such as the logs of a busy chip.
func areFew(files int) bool {
	const always, kilobytesPerFile = 256, 64
	if files <= always {
		return true
	}
	var dirty int
	text, _ := os.ReadFile("/proc/meminfo")
	_, rest, _ := strings.Cut(string(text), "Dirty:")
	_, _ = fmt.Sscan(rest, &dirty) // without it, none
	return files <= always+dirty/kilobytesPerFile
}

// SyncAll returns when n files, which open gives one at a time, are on the disk.
func SyncAll(n int, open func(i int) (*os.File, error)) error {
	var synced sync.Map // devices
	few := areFew(n)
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
