package store

import (
	"os"

	"rookery/internal/storage/image"
)

// Private returns a store inside this one for the files that a temporary chip reads from its jobs' folders. The chip removes
// it when it ends, so that nothing of a folder outlives `rookery run`. Prune removes one that a reboot has left.
func (s Store) Private(state string) Store {
	return Store(s.path("tmp", "chip-"+image.Sum([]byte(state)).String()))
}

// PutOpen calls fill, which may have any number of open files copied at once. They are in the store when it returns.
func (s ForFolders) PutOpen(fill func(put func(*os.File) (image.Entry, error)) error) error {
	return s.inOwnBatch(func(b *batch) error { return fill(b.putOpen) })
}

// PutTree keeps the index of what b holds, and returns its name.
func (s ForFolders) PutTree(b *image.Builder) (h image.Hash, err error) {
	err = s.inOwnBatch(func(files *batch) error {
		h, err = files.put(b.Index())
		return err
	})
	return h, err
}

func (s ForFolders) inOwnBatch(fill func(*batch) error) error {
	if err := s.makeParts("objects", "tmp", "checked"); err != nil {
		return s.writeError(err)
	}
	return s.inBatch(func(b *batch) error {
		b.reserved, b.unsynced = s.Reserved, s.Unsynced
		return fill(b)
	})
}
