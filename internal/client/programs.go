package client

import (
	"bytes"
	"os"
	"path"
	"syscall"

	"rookery/internal/image"
	"rookery/internal/kernel/debug"
)

// readProgram looks for a program where it may have come from. It is only for naming addresses, so it may
// miss one that was started from another working directory, or through a link in the image.
func (s *session) readProgram(name string) debug.Reader {
	for _, place := range []struct {
		tree image.Hash
		name string
	}{{s.start.Carried, path.Base(name)}, {s.chip.Image, name}, {s.chip.Image, "usr/" + name}, {s.chip.Image, "usr/bin/" + name}} {
		if tree, err := s.disk.OpenTree(place.tree); err == nil {
			if n, ok := findFollowing(tree, place.name); ok && tree.Mode(n).Type() == image.Regular && tree.Size(n) > 0 {
				data, _ := s.disk.Read(tree.Content(n))
				return bytes.NewReader(data).ReadAt
			}
		}
	}
	f, local := s.inFolder(name)
	// It may be a database of many gigabytes. It is opened for each read, so that nobody need close it.
	read := func(buf []byte, offset int64) (int, error) {
		root, err := os.OpenRoot(f.dir)
		if err != nil {
			return 0, err
		}
		defer root.Close()
		file, err := root.OpenFile(local, os.O_RDONLY|syscall.O_NONBLOCK, 0) // a FIFO must not hold the client up
		if err != nil {
			return 0, err
		}
		defer file.Close()
		return file.ReadAt(buf, offset)
	}
	if _, err := read(make([]byte, 1), 0); err != nil {
		return nil
	}
	return read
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
