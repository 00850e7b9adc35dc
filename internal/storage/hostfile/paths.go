package hostfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A job can put a link at any name in its folders. So a path that the user gave is resolved once, before the job, and from
// then on only its real path is used, and is opened with no link followed.

// Resolve follows a path as Linux would. It returns the real path, which is absolute and has no link or ".." in it, and the
// way there: the real path of each name that was passed, links included, also if it fails. The last names need not exist.
func Resolve(path string) (real string, way []string, err error) {
	here := "/"
	if !filepath.IsAbs(path) {
		if here, err = unix.Getwd(); err != nil {
			return "", nil, os.NewSyscallError("getcwd", err)
		}
	}
	real, err = follow(here, path, func(_, next string) error {
		way = append(way, next)
		return nil
	})
	if err != nil {
		return "", way, err
	}
	// The links in /proc do not always lead where they say.
	if meant, err := os.Stat(path); err == nil {
		if found, err := os.Lstat(real); err != nil || !os.SameFile(meant, found) {
			return "", way, fmt.Errorf("%s leads to something that has no path of its own here", path)
		}
	}
	return real, way, nil
}

// follow returns the real path that a path leads to from another. It asks step before it goes from a directory to a name in it.
func follow(real, path string, step func(dir, next string) error) (string, error) {
	const maxLinks = 40
	for links := 0; path != ""; {
		var name string
		var st unix.Stat_t
		name, path, _ = strings.Cut(path, "/")
		next := filepath.Join(real, name)
		if name == ".." {
			if err := lstat(real+"/.", &st); err != nil {
				return "", err
			}
		}
		if name == "" || name == "." || name == ".." {
			real = next
			continue
		}
		if err := step(real, next); err != nil {
			return "", err
		}
		if err := lstat(next, &st); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		if st.Mode&unix.S_IFMT != unix.S_IFLNK {
			real = next
			continue
		}
		target, err := os.Readlink(next)
		if err != nil {
			return "", err
		}
		if links++; links > maxLinks {
			return "", &fs.PathError{Op: "open", Path: next, Err: unix.ELOOP}
		}
		if filepath.IsAbs(target) {
			real = "/"
		}
		path = target + "/" + path
	}
	return real, nil
}

// Abs is filepath.Abs, but takes ".." as Linux does: from where a link leads, and not from where it is. It keeps the links
// that come after the last "..".
func Abs(path string) (string, error) {
	end := strings.LastIndex("/"+path+"/", "/../")
	if end < 0 {
		return filepath.Abs(path)
	}
	real, _, err := Resolve(path[:end+len("..")])
	return filepath.Join(real, path[end+len(".."):]), err
}

// Within reports whether a real path is that of dir, or of something below it.
func Within(path, dir string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
}

// OpenReal opens a real path, and fails if any of its names has become a link.
func OpenReal(path string, flags int) (*os.File, error) {
	root, err := os.OpenFile("/", unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	return OpenBeneath(root, path, flags)
}

// OpenBeneath opens a path of any length from an open directory, one name at a time. It follows no link and no "..".
func OpenBeneath(top *os.File, path string, flags int) (*os.File, error) {
	name := filepath.Join(top.Name(), path)
	fd, err := openBeneath(int(top.Fd()), path, flags)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return os.NewFile(uintptr(fd), name), nil
}

func openBeneath(dir int, path string, flags int) (int, error) {
	for opened := false; ; opened = true {
		name, rest, _ := strings.Cut(path, "/")
		how := unix.O_PATH | unix.O_DIRECTORY
		if rest == "" {
			how = flags
		}
		fd, err := openName(dir, name, how)
		if opened {
			unix.Close(dir)
		}
		if err != nil || rest == "" {
			return fd, err
		}
		dir, path = fd, rest
	}
}

func openName(dir int, name string, flags int) (int, error) {
	switch name {
	case "..":
		return -1, unix.EXDEV
	case "":
		name = "."
	}
	for {
		if fd, err := unix.Openat(dir, name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o666); err != unix.EINTR {
			return fd, err
		}
	}
}

// At is a path for a name in an open directory, wherever that is by now. It is for calls that take no descriptor.
func At(dir int, name string) string { return "/proc/self/fd/" + strconv.Itoa(dir) + "/" + name }
