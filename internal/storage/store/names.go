package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// CheckName refuses what cannot be the name of an image.
func CheckName(name string) error {
	if name == "" || len(name) > 200 || name[0] == '.' || strings.ContainsAny(name, "/\x00") {
		return fmt.Errorf("%q cannot name an image: use a short word with no slash, that does not start with a dot", name)
	}
	return nil
}

// SetName makes name stand for the tree h. Chips that were started from an earlier image of that
// name go on using it, since they know it by its hash.
func (s Store) SetName(name string, h image.Hash) error {
	if err := CheckName(name); err != nil {
		return err
	}
	if err := s.Sync(); err != nil {
		return err
	}
	return s.writeError(hostfile.Write(s.path("images", name), []byte(h.String()+"\n")))
}

// RemoveName forgets the name of an image, even a damaged one. Its files stay.
func (s Store) RemoveName(name string) error {
	if _, err := s.Named(name); errors.Is(err, ErrNoImage) {
		return err
	}
	return os.Remove(s.path("images", name))
}

// Names lists the named images, in order.
func (s Store) Names() ([]string, error) {
	entries, err := os.ReadDir(s.path("images"))
	var names []string
	for _, e := range entries {
		if CheckName(e.Name()) == nil {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// ErrNoImage says that no image has some name.
var ErrNoImage = errors.New("no such image")

// Named returns the tree that name stands for.
func (s Store) Named(name string) (h image.Hash, err error) {
	text, err := []byte(nil), fs.ErrNotExist
	if CheckName(name) == nil {
		text, err = os.ReadFile(s.path("images", name))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return h, fmt.Errorf("%w: %q; make one with `rookery image debian NAME` or `rookery image import NAME DIR`", ErrNoImage, name)
	}
	if err != nil {
		return h, err
	}
	if h.UnmarshalText(bytes.TrimSpace(text)) != nil || s.isWithout(h) {
		return h, fmt.Errorf("image %q is damaged in the store %s: make it again", name, s)
	}
	return h, nil
}

// Resolve returns the tree that the argument of --image stands for: a named image, or else a folder,
// which it takes in. The empty string stands for the bare one. The tree stays until this process ends.
func (s Store) Resolve(nameOrDir string) (image.Hash, error) {
	if nameOrDir == "" {
		return s.bare()
	}
	h, err := s.Named(nameOrDir)
	if s.process().hold.Trees(h); err == nil && !s.IsWhole(h) {
		return h, fmt.Errorf("image %q has lost files in the store %s: make it again", nameOrDir, s)
	}
	if errors.Is(err, ErrNoImage) {
		if info, statErr := os.Stat(nameOrDir); statErr == nil && info.IsDir() {
			if h, err = s.TakeInImage(nameOrDir); err == nil {
				return s.WithMachineNames(h)
			}
		}
	}
	return h, err
}

// Remake puts back the files of a tree that Resolve once gave for nameOrDir, if what that stands for still has them.
// A relative path stood for a folder that cannot be told any more.
func (s Store) Remake(nameOrDir string, tree image.Hash) bool {
	if nameOrDir != "" && !filepath.IsAbs(nameOrDir) {
		return false
	}
	_, err := s.Resolve(nameOrDir)
	if errors.Is(err, errDamaged) { // the index of the folder itself, which has now been removed
		_, err = s.Resolve(nameOrDir)
	}
	return err == nil && s.IsWhole(tree)
}
