package client

import (
	"cmp"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

const openFileFlags = unix.O_RDONLY | unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_CLOEXEC

// sameBytes reports whether a staged file and what is at a name differ only in their times.
func sameBytes(staged string, dir int, name string) bool {
	ours, _ := look(unix.AT_FDCWD, staged, true)
	theirs, err := look(dir, name, true)
	ours.Mtime = theirs.Mtime
	return err == nil && ours == theirs
}

// sameUnreadable is sameBytes for a file that its owner may not read, which an earlier client may have put at the name.
// The two are readable while they are compared.
func sameUnreadable(staged string, dir int, name string) bool {
	fd, err := unix.Openat(dir, name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	ours, _ := look(unix.AT_FDCWD, staged, false)
	theirs, _ := look(fd, "", false)
	if !isUnreadable(ours.Mode) || theirs.Mode != ours.Mode || theirs.Size != ours.Size {
		return false
	}
	chmod := func(mode image.Mode) error {
		return cmp.Or(unix.Chmod(staged, hostPerm(mode)), unix.Chmod(path.Clean(hostfile.At(fd, "")), hostPerm(mode)))
	}
	same := chmod(ours.Mode|0o400) == nil && sameBytes(staged, dir, name)
	return chmod(ours.Mode) == nil && same
}

// look describes what is at a name, with its content if that is wanted. On an error it returns the
// zero entry, which matches nothing. The name "" is dir itself, which unlike "." takes no right to search it.
func look(dir int, name string, content bool) (image.Entry, error) {
	var st unix.Stat_t
	if err := unix.Fstatat(dir, name, &st, unix.AT_SYMLINK_NOFOLLOW|unix.AT_EMPTY_PATH); err != nil {
		return image.Entry{}, err
	}
	s := image.Entry{Mode: image.Mode(st.Mode), Mtime: hostfile.Nanoseconds(st.Mtim), Size: st.Size}
	switch {
	case s.Mode.Type() == image.Symlink:
		var buf [unix.PathMax]byte
		n, err := unix.Readlinkat(dir, name, buf[:])
		if err != nil {
			return image.Entry{}, err
		}
		s.Target, s.Size = string(buf[:n]), int64(n)
	case s.Mode.Type() == image.Regular && content:
		if err := store.CheckHoles(st.Size, st.Blocks); err != nil {
			return image.Entry{}, err
		}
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
