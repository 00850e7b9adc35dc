// Package hostfile writes files on the host so that a crash leaves the old or the new, shares the
// work of checking them, and tells whether another program is writing one, or another user could.
package hostfile

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/zeebo/xxh3"
	"sync"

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
	return SyncName(path)
}

// SyncDir returns when the names in a directory are on the disk.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// SyncName returns when a name is on the disk. Its directory may be one that cannot be listed, as /home often is.
func SyncName(path string) error {
	err := SyncDir(filepath.Dir(path))
	if !errors.Is(err, os.ErrPermission) {
		return err
	}
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(f.Fd())), f.Close())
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

// SyncedAtOnce is how many written files are worth keeping open, so that they share the wait for the disk.
// They take at most an eighth of the descriptors that the process may have.
var SyncedAtOnce = sync.OnceValue(func() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it cannot fail
	return int(min(max(limit.Cur/8, 1), 64))
})

// SyncAndClose returns when some files are on the disk. It closes them all, whatever fails.
//
// Each must have been open since before its first write. Linux tells a failed write-back only to such descriptors for sure:
// a sync through a later one, or of the whole file system, can succeed though the bytes are on no disk.
func SyncAndClose(files []*os.File) error {
	err := parallel.Each(len(files), 32, func(i int) error { return files[i].Sync() })
	for _, f := range files {
		err = cmp.Or(err, f.Close())
	}
	return err
}
