package client

import (
	"os"
	"path"

	"rookery/internal/image"
)

// readProgram looks for a program where it may have come from. It is only for naming addresses, so it may
// miss one that was started from another working directory, or through a link in the image.
func (s *session) readProgram(name string) []byte {
	for _, place := range []struct {
		tree image.Hash
		name string
	}{{s.start.Carried, path.Base(name)}, {s.chip.Image, name}, {s.chip.Image, "usr/" + name}, {s.chip.Image, "usr/bin/" + name}} {
		if tree, err := s.disk.OpenTree(place.tree); err == nil {
			if n, ok := findFollowing(tree, place.name); ok && tree.Mode(n).Type() == image.Regular && tree.Size(n) > 0 {
				data, _ := s.disk.Read(tree.Content(n))
				return data
			}
		}
	}
	f, local := s.inFolder(name)
	root, err := os.OpenRoot(f.dir)
	if err != nil {
		return nil
	}
	defer root.Close()
	data, _ := root.ReadFile(local)
	return data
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
