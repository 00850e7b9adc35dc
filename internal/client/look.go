package client

import (
	"errors"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"rookery/internal/image"
	"rookery/internal/image/store"
)

const openFileFlags = unix.O_RDONLY | unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_CLOEXEC

// sameBytes reports whether a staged file and what is at a name differ only in their times.
func sameBytes(staged string, dir int, name string) bool {
	ours, _ := look(unix.AT_FDCWD, staged, true)
	theirs, err := look(dir, name, true)
	ours.Mtime = theirs.Mtime
	return err == nil && ours == theirs
}

// look describes what is at a name, with its content if that is wanted. On an error it returns the
// zero entry, which matches nothing.
func look(dir int, name string, content bool) (image.Entry, error) {
	var st unix.Stat_t
	if err := unix.Fstatat(dir, name, &st, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return image.Entry{}, err
	}
	s := image.Entry{Mode: image.Mode(st.Mode), Mtime: st.Mtim.Nano(), Size: st.Size}
	switch {
	case s.Mode.Type() == image.Symlink:
		var buf [unix.PathMax]byte
		n, err := unix.Readlinkat(dir, name, buf[:])
		if err != nil {
			return image.Entry{}, err
		}
		s.Target, s.Size = string(buf[:n]), int64(n)
	case s.Mode.Type() == image.Regular && content:
		fd, err := unix.Openat(dir, name, openFileFlags, 0)
		if err != nil {
			return image.Entry{}, err
		}
		f := os.NewFile(uintptr(fd), name)
		defer f.Close()
		if s.Content, _, err = store.Sum(f); err != nil {
			return image.Entry{}, err
		}
	}
	return s, nil
}

func copyFile(from, to string, mode image.Mode) error {
	src, err := os.Open(from)
	if err != nil {
		return err
	}
	defer src.Close()
	dst, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(dst, src)
	return errors.Join(err, unix.Fchmod(int(dst.Fd()), hostPerm(mode)), dst.Sync(), dst.Close())
}

// renameNew is a rename that fails with EEXIST rather than replace anything.
func renameNew(fromDir int, from string, dir int, name string) error {
	err := unix.Renameat2(fromDir, from, dir, name, unix.RENAME_NOREPLACE)
	if err != unix.EINVAL {
		return err
	}
	if err := unix.Linkat(fromDir, from, dir, name, 0); err != nil { // NFS has no other way
		return err
	}
	return unix.Unlinkat(fromDir, from, 0)
}

// firstFree calls take with one name after another, beside name, until it does not meet EEXIST.
func firstFree(name string, take func(string) error) (string, error) {
	stem := name[:min(len(name), unix.NAME_MAX-20)] + conflictSuffix
	aside := stem
	for n := 2; ; n++ {
		if err := take(aside); err != unix.EEXIST {
			return aside, err
		}
		aside = stem + "-" + strconv.Itoa(n)
	}
}
