package folder

import (
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

func isName(name string) bool { return name != "" && name != "." && name != ".." }

// openDir opens the directory at a path. It fails with ESTALE if the path leads to none.
func (s *server) openDir(path string) (file, error) {
	if dir := s.retrace(path); dir.exists() {
		return dir, nil
	}
	dir, err := s.walkFromTop(path)
	if err == unix.EACCES {
		return s.openFromFoothold(path)
	}
	return dir, err
}

// walk opens what some steps lead to from a directory, which stays open. Of its status they use only what never changes.
func (s *server) walk(from file, path string, step func(dir file, name string) (file, error)) (file, error) {
	if path == "." {
		return s.systems.duplicate(from.fd)
	}
	dir := from
	for name := range strings.SplitSeq(path, "/") {
		next, err := step(dir, name)
		if dir.fd != from.fd {
			dir.close()
		}
		if err != nil {
			return file{}, err
		}
		dir = next
	}
	return dir, nil
}

func (s *server) enter(dir file, name string) (file, error) {
	if !isName(name) {
		return file{}, unix.EINVAL
	}
	next, err := s.systems.open(dir.fd, name)
	switch {
	case err == unix.ENOENT:
		return file{}, unix.ESTALE
	case err != nil:
		return file{}, err
	case !next.isDir() || s.guard.hides(dir, name, next.status):
		next.close()
		return file{}, unix.ESTALE
	}
	return next, nil
}

// chipID is the chip's name for a file. That of the top stays the same when the folder is replaced by a copy.
func (s *server) chipID(st status) foldermsg.FileID {
	if s.isAlias(st) {
		st.id.Birth ^= int64(st.mount) << 32
	}
	if st.id == s.top.id {
		return s.folder.Top
	}
	return st.id
}

// shownDevice is the Device of a Stat. Like the top's id, it stays the same when the folder is replaced by a copy.
func (s *server) shownDevice(st status) uint64 {
	if st.id.Device == s.top.id.Device {
		return s.folder.Top.Device
	}
	return st.id.Device
}

// A place is a name in an open directory, and what was found there. That of the top is "." in the top.
type place struct {
	dir        file
	name, path string
	found      status
}

// locate returns the place of a path, which must be closed.
func (s *server) locate(path string) (place, error) {
	dirPath, name := ".", path
	if slash := strings.LastIndexByte(path, '/'); slash >= 0 {
		dirPath, name = path[:slash], path[slash+1:]
	}
	if path == "" {
		return place{}, unix.ESTALE
	} else if path != "." && !isName(name) {
		return place{}, unix.EINVAL
	}
	dir, err := s.openDir(dirPath)
	if err != nil {
		return place{}, err
	}
	p := place{dir, name, path, dir.status}
	if path == "." {
		return p, nil
	}
	p.found, err = s.systems.stat(dir.fd, name)
	switch {
	case err == unix.ENOENT:
		return p, nil
	case err != nil:
	case s.guard.hides(dir, name, p.found):
		err = errOwn
	default:
		return p, nil
	}
	dir.close()
	return place{}, err
}

func (p place) close() { p.dir.close() }

// open opens what was found at a place. It fails with ESTALE if that is no longer there.
func (s *server) open(p place) (file, error) {
	if p.name == "." { // which takes no right to search it
		return s.systems.duplicate(p.dir.fd)
	}
	f, err := s.systems.open(p.dir.fd, p.name)
	if err == unix.ENOENT || err == nil && f.id != p.found.id {
		f.close()
		return file{}, unix.ESTALE
	}
	return f, err
}

// expected is the state that the chip takes a file to have.
func (s *server) expected(t foldermsg.Target) foldermsg.State {
	left, known := s.ledger.left[t.Handle]
	if !known {
		return t.Seen
	} else if t.Follows || t.Seen.ID == (foldermsg.FileID{}) {
		return left
	}
	return foldermsg.State{ID: left.ID, Version: t.Seen.Version} // the file may have been made anew since the change was sent
}

// isExpected reports whether a file is the one that a Target stands for.
func (s *server) isExpected(t foldermsg.Target, st status) bool {
	return st.exists() && s.chipID(st) == s.expected(t).ID
}

// find opens the file that a Target stands for, or fails with ESTALE. It also returns its name, if it still has that.
func (s *server) find(t foldermsg.Target) (file, event, error) {
	p, err := s.locate(t.Path)
	defer p.close()
	if s.isExpected(t, p.found) {
		var f file
		if f, err = s.open(p); err != unix.ESTALE {
			return f, s.nameOf(p), err
		}
	}
	if fd, held := s.handles.get(t.Handle); held {
		f, err := s.systems.duplicate(fd)
		return f, event{}, err
	}
	if err == unix.EACCES { // a foothold may lead to a directory, and not to its name
		dir, _ := s.openDir(t.Path)
		if s.isExpected(t, dir.status) {
			return dir, event{}, nil
		}
		dir.close()
	} else if err == nil {
		err = unix.ESTALE
	}
	return file{}, event{}, err
}
