package store

import (
	"rookery/internal/parallel"
	"rookery/internal/storage/image"
)

// An Edit says what is to be at a path of a tree. With no Mode, it removes what is there.
type Edit struct {
	Path string
	image.Entry
	// File is where the host has the bytes of a regular file, which give it its Size and Content.
	File string
	// Link, if it is set, is the path of an earlier Edit of the same file.
	Link string
}

// Derive keeps the tree that some edits make of another, and returns its name.
func (s Store) Derive(base image.Hash, edits []Edit) (h image.Hash, err error) {
	s.process().hold.Trees(base)
	tree, err := s.readTree(base)
	if err != nil {
		return h, err
	}
	b := image.BuilderOf(tree, image.Root)
	err = s.inHeldBatch(func(files *batch) error {
		files.wary = true // the job is forgotten next
		err := parallel.Each(len(edits), copiers, func(i int) error {
			e := &edits[i]
			if e.Mode.Type() != image.Regular || e.Link != "" {
				return nil
			}
			kept, err := files.putFile(e.File)
			e.Size, e.Content = kept.Size, kept.Content
			return err
		})
		for i := 0; i < len(edits) && err == nil; i++ {
			if e := edits[i]; e.Mode == 0 {
				b.Remove(e.Path)
			} else if e.Link != "" {
				err = b.Link(e.Path, e.Link)
			} else {
				err = b.Add(e.Path, e.Entry)
			}
		}
		return err
	})
	if err != nil {
		return h, err
	}
	return s.PutTree(b)
}
