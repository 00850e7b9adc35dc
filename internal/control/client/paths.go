package client

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// The client follows a job's paths by itself, to find its programs. It knows the image and the job's folders, and not the
// chip's own files, such as those in /tmp.

// realPath follows the links in a path of the job's. It returns "" for a loop.
func (s *session) realPath(name string) string {
	if s.start.Emulated != nil { // whose paths are the host's
		real, _ := filepath.EvalSymlinks(s.absolute(name))
		return real
	}
	root, err := s.disk.OpenTree(s.image())
	if err != nil { // then the job does not start
		root = image.Empty()
	}
	real, err := image.Follow(s.absolute(name), "/", func(dir, name string) (place, target string) {
		place = path.Join(dir, name)
		if f, local := s.folderOf(place); f != nil {
			target, _ = f.look(local)
		} else if place == "/job" {
			target = s.start.JobPath
		} else if node, exists := root.Find(place[1:]); exists && root.Mode(node).Type() == image.Symlink {
			target = root.Target(node)
		}
		return place, target
	})
	if err != nil {
		return ""
	}
	return "/" + real
}

// folderOf returns the folder that has a real path of the job's, or nil, and the rest of the path.
func (s *session) folderOf(real string) (_ *hostFolder, local string) {
	for _, f := range slices.Backward(s.folders) { // a mount comes after those that it is in
		if real != "" && hostfile.Within(real, f.guest) {
			return f, strings.TrimPrefix(real[len(f.guest):], "/")
		}
	}
	return nil, ""
}

// isInFolder reports whether a path of the job's names something inside one of its folders.
func (s *session) isInFolder(name string) bool {
	dir, last := path.Split(s.absolute(name))
	f, local := s.folderOf(path.Join(s.realPath(dir), last))
	if f == nil || local == "" {
		return false
	}
	_, exists := f.look(local)
	return exists
}

// look reports whether anything can be seen at a real path in the folder, and gives the target if that is a link.
func (f *hostFolder) look(local string) (target string, exists bool) {
	file, err := f.open(local, unix.O_PATH)
	if err != nil {
		return "", false
	}
	defer file.Close()
	var buf [unix.PathMax]byte
	n, _ := unix.Readlinkat(int(file.Fd()), "", buf[:]) // it fails for anything but a link
	return string(buf[:max(n, 0)]), true
}

// open follows no link.
func (f *hostFolder) open(local string, flags int) (*os.File, error) {
	if f.top == nil {
		return nil, os.ErrNotExist
	}
	return hostfile.OpenBeneath(f.top, local, flags)
}

// absolute does not clean the path, since ".." may follow a link.
func (s *session) absolute(name string) string {
	for _, dir := range []string{s.start.Cwd, "/job"} {
		if dir != "" && !path.IsAbs(name) {
			name = dir + "/" + name
		}
	}
	return name
}
