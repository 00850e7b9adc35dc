// Package warm makes the first run of an image's programs as fast as a later one. An image carries profiles of them, as files, and
// the host translates from those before any guest asks.
package warm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"

	"rookery/internal/riscv/jit"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// profilesDir is where an image has its profiles.
const profilesDir = "usr/share/rookery/profiles"

// sizes has the size of each regular file of a tree, by its content.
func sizes(tree *image.Tree) map[image.Hash]int64 {
	all := map[image.Hash]int64{}
	for n := range image.Node(tree.Len()) {
		if tree.Mode(n).Type() == image.Regular {
			all[tree.Content(n)] = tree.Size(n)
		}
	}
	return all
}

// Translate fills the store's cache from the profiles of an image. It passes over those that are of another format, or of a file
// that has since been replaced, and returns how many it has used.
func Translate(ctx context.Context, s store.Store, h image.Hash) (used int, _ error) {
	disk := s.Disk()
	tree, err := disk.OpenTree(h)
	if err != nil {
		return 0, err
	}
	dir, found := tree.Reach(profilesDir)
	if !found || tree.Mode(dir).Type() != image.Dir {
		return 0, nil
	}
	files := sizes(tree)
	first, count := tree.Children(dir)
	for n := first; n < first+image.Node(count) && ctx.Err() == nil; n++ {
		if tree.Mode(n).Type() != image.Regular || tree.Size(n) == 0 {
			continue
		}
		packed, err := disk.Read(tree.Content(n))
		if err != nil {
			return used, fmt.Errorf("reading %s: %w", tree.Path(n), err)
		}
		p, err := jit.ReadProfile(bytes.NewReader(packed))
		if err != nil || files[p.File()] == 0 {
			continue
		}
		program, err := checkedCopy(disk, p.File(), files[p.File()])
		if err != nil {
			return used, fmt.Errorf("reading the program of %s: %w", tree.Path(n), err)
		}
		p.Translate(s.Translations(), program)
		used++
	}
	return used, context.Cause(ctx)
}

// Carried serves a host that has yet to translate an image, or has lost its cache. It reads nothing until it is asked.
func Carried(disk *store.Disk, h image.Hash) jit.CarriedProfiles {
	return func(name string) []byte {
		tree, err := disk.OpenTree(h)
		if err != nil {
			return nil
		}
		n, found := tree.Reach(path.Join(profilesDir, name))
		if !found || tree.Mode(n).Type() != image.Regular || tree.Size(n) == 0 {
			return nil
		}
		packed, _ := disk.Read(tree.Content(n)) // the text will be sampled
		return packed
	}
}

// checkedCopy returns a file's bytes, with zeros to the end of their last page. The store's own could change while they are translated,
// and the cache would keep the wrong code under the right name.
func checkedCopy(disk *store.Disk, h image.Hash, size int64) ([]byte, error) {
	mapped, err := disk.Read(h)
	if err != nil {
		return nil, err
	}
	pages := make([]byte, (size+image.PageSize-1)&^(image.PageSize-1))
	if copy(pages[:size], mapped); image.Sum(pages[:size]) != h {
		return nil, errors.New("it has changed in the store")
	}
	return pages, nil
}

// Carry returns an image that also has the profiles which this store has gathered of its programs.
func Carry(s store.Store, h image.Hash) (image.Hash, error) {
	tree, err := s.Disk().OpenTree(h)
	if err != nil {
		return h, err
	}
	dir, err := image.BuilderOf(tree, image.Root).Resolve(profilesDir)
	if err != nil {
		return h, fmt.Errorf("the image has no room for /%s: %w", profilesDir, err)
	}
	files := sizes(tree)
	var edits []store.Edit
	for _, saved := range jit.SavedProfiles(s.Translations()) {
		packed, _ := os.ReadFile(saved) // a cache may lose any file
		if p, err := jit.ReadProfile(bytes.NewReader(packed)); err == nil && files[p.File()] > 0 {
			edits = append(edits, store.Edit{Path: path.Join(dir, filepath.Base(saved)), Entry: image.Entry{Mode: image.Regular | 0o644}, File: saved})
		}
	}
	return s.Derive(h, edits)
}
