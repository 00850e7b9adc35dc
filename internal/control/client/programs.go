package client

import (
	"bytes"
	"os"
	"path"
	"syscall"

	"rookery/internal/kernel/debug"
	"rookery/internal/storage/image"
)

// readProgram looks for a program where it may have come from. It is only for naming addresses, so it may miss one that is in
// the chip's own folders, or was started from another working directory. But what a folder of the host's covers is never taken for it.
func (s *session) readProgram(name string) debug.Reader {
	dir, last := path.Split(name)
	carried := s.readInTree(s.start.Carried, last)
	if carried != nil && (dir == "/host/" || !path.IsAbs(name)) {
		return carried
	}
	if read := s.readInJob(name); read != nil || name != s.start.Args[0] {
		return read
	}
	return carried // a report knows it by the name that the user gave
}

func (s *session) readInJob(name string) debug.Reader {
	real := s.realPath(name)
	f, local := s.folderOf(real)
	if path.IsAbs(name) && f != nil {
		return readOnHost(f, local)
	} else if path.IsAbs(name) {
		name = real
	}
	for _, above := range []string{"", "usr/", "usr/bin/"} {
		if read := s.readInTree(s.image(), above+name); read != nil {
			return read
		}
	}
	if f == nil {
		return nil
	}
	return readOnHost(f, local)
}

// readProgramLater is readProgram for a job whose folders have been closed.
func (s *session) readProgramLater(name string) debug.Reader {
	later := session{chip: s.chip, start: s.start, disk: s.disk}
	later.openFolders()
	defer later.closeFolders()
	return later.readProgram(name)
}

func (s *session) readInTree(h image.Hash, name string) debug.Reader {
	tree, err := s.disk.OpenTree(h)
	if err != nil {
		return nil
	}
	n, ok := findFollowing(tree, name)
	if !ok || tree.Mode(n).Type() != image.Regular || tree.Size(n) == 0 {
		return nil
	}
	data, _ := s.disk.Read(tree.Content(n))
	return bytes.NewReader(data).ReadAt
}

// readOnHost keeps the file open for as long as its reader is in use, so that stays right if the program is built again.
func readOnHost(f *hostFolder, local string) debug.Reader {
	file, err := f.open(local, os.O_RDONLY|syscall.O_NONBLOCK) // a FIFO must not hold the client up
	if err != nil {
		return nil
	}
	if _, err := file.ReadAt(make([]byte, 1), 0); err != nil {
		file.Close()
		return nil
	}
	return file.ReadAt
}

// findFollowing finds a path, following symbolic links at its end.
func findFollowing(tree *image.Tree, name string) (image.Node, bool) {
	const mostLinks = 8
	n, ok := tree.Find(name)
	for links := 0; ok && tree.Mode(n).Type() == image.Symlink && links < mostLinks; links++ {
		if target := tree.Target(n); path.IsAbs(target) {
			name = target
		} else {
			name = path.Join(path.Dir(name), target)
		}
		n, ok = tree.Find(name)
	}
	return n, ok
}
