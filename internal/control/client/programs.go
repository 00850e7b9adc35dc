package client

import (
	"bytes"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"rookery/internal/kernel/debug"
	"rookery/internal/storage/image"
)

// readProgram looks for a program where it may have come from. It is only for naming addresses, so it may miss one that is in
// the chip's own folders, or was started from another working directory. But what a folder of the host's covers is never taken for it.
func (s *session) readProgram(name string, inFolder folderReader) debug.Reader {
	dir, last := path.Split(name)
	carried := s.readInTree(s.start.Carried, last)
	if carried != nil && (dir == "/host/" || !path.IsAbs(name)) {
		return carried
	}
	if read := s.readInJob(name, inFolder); read != nil || name != s.start.Args[0] {
		return read
	}
	return carried // a report knows it by the name that the user gave
}

func (s *session) readInJob(name string, inFolder folderReader) debug.Reader {
	if path.IsAbs(name) {
		trees := s.mounted()
		name = trees.follow(name)
		at, _, _ := trees.find(name)
		for _, f := range slices.Backward(s.folders) {
			if at != "/" && f.dir != "" && trees.follow(f.guest) == at {
				return inFolder(f, strings.TrimPrefix(name, at+"/"))
			}
		}
	}
	for _, above := range []string{"", "usr/", "usr/bin/"} {
		if read := s.readInTree(s.chip.Image, above+name); read != nil {
			return read
		}
	}
	return inFolder(s.inFolder(name))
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

// A folderReader returns a reader of a file in one of the job's folders, or nil.
type folderReader func(f *folder, local string) debug.Reader

// readAsGiven is for a job that still runs. The host may have built the file again since it was taken in.
func (s *session) readAsGiven(f *folder, local string) debug.Reader {
	if read := s.readInTree(f.taken, local); read != nil {
		return read
	}
	return readOnHost(f, local) // which also follows a link to a directory
}

// readOnHost is for a job whose files are back, with any program that it has built.
func readOnHost(f *folder, local string) debug.Reader {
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
