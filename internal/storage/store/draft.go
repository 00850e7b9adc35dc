package store

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"rookery/internal/storage/image"
)

// A Draft is an image on its way into the store.
//
// Invariant: none of its files gets a name there until it is complete, and then only those that it still has. So one that
// fails leaves nothing behind.
type Draft struct {
	*image.Builder
	files *batch
	// leftOut has the clean paths of the devices and FIFOs that archives have had. A hard link may name one.
	leftOut map[string]bool
	// layers sums up the layers that have been added.
	layers imageSize
}

// Compose has fill make an image, and returns the name of its tree.
func (s Store) Compose(fill func(*Draft) error) (h image.Hash, err error) {
	err = s.inHeldBatch(func(files *batch) error {
		files.wary = true // its source may be gone by the time that a chip finds any damage
		d := &Draft{Builder: new(image.Builder), files: files, leftOut: map[string]bool{}}
		if err := fill(d); err != nil {
			return err
		}
		index := d.Index()
		tree, err := image.Open(index)
		if err != nil {
			return err
		}
		files.keepOnly(tree)
		h, err = files.put(index)
		return err
	})
	return h, err
}

// keepOnly drops the files that a tree does not have.
func (b *batch) keepOnly(tree *image.Tree) {
	used := map[image.Hash]bool{}
	for n := range image.Node(tree.Len()) {
		used[tree.Content(n)] = true
	}
	for h, tmp := range b.pending {
		if !used[h] {
			os.Remove(tmp)
			delete(b.pending, h)
		}
	}
}

// Opener returns a way to read what the draft holds now, which stays good if it is given another Builder.
func (d *Draft) Opener() func(path string) (io.ReadCloser, error) {
	b := d.Builder
	return func(path string) (io.ReadCloser, error) {
		resolved, err := b.Resolve(path)
		e, _ := b.Get(resolved)
		switch {
		case err != nil || e.Mode.Type() != image.Regular:
			return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
		case e.Size == 0:
			return io.NopCloser(new(bytes.Reader)), nil
		case d.files.pending[e.Content] != "":
			return os.Open(d.files.pending[e.Content])
		}
		return os.Open(d.files.store.object(e.Content))
	}
}

// AddText puts a file at a path, with the time of the directory that is to hold it.
func (d *Draft) AddText(path, text string, perm image.Mode) error {
	dir, _ := d.Get(filepath.Dir(path))
	h, err := d.files.put([]byte(text))
	if err != nil {
		return err
	}
	return d.Add(path, image.Entry{Mode: image.Regular | perm, Mtime: dir.Mtime, Size: int64(len(text)), Content: h})
}
