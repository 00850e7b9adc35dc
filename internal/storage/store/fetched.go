package store

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"os"
	"sync"

	"rookery/internal/storage/image"
)

// Private returns a store inside this one for the files that a temporary chip reads from its jobs' folders. The chip removes
// it when it ends, so that nothing of a folder outlives `rookery run`. Prune removes one that a reboot has left.
func (s Store) Private(state string) Store {
	return Store(s.path("tmp", "chip-"+image.Sum([]byte(state)).String()))
}

// OpenCopy opens a file of the store, and does not check it.
func (s Store) OpenCopy(h image.Hash) (*os.File, error) { return os.Open(s.object(h)) }

// Has is for a caller that will name the file if it is there.
func (s ForFolders) Has(h image.Hash) bool {
	s.Hold.Files(h)
	return s.Store.Has(h)
}

// PutOpen calls fill, which may have any number of open files copied at once. They are in the store when it returns.
func (s ForFolders) PutOpen(fill func(put func(*os.File) (image.Entry, error)) error) error {
	return s.inOwnBatch(func(b *batch) error {
		return fill(func(f *os.File) (image.Entry, error) {
			e, err := b.putOpen(f)
			return e, s.writeError(err) // fill may go on without that file
		})
	})
}

// PutOne is PutOpen for one file.
func (s ForFolders) PutOne(f *os.File) (image.Entry, error) { return s.putOne(f, nil) }

func (s ForFolders) putOne(f *os.File, read func(image.Hash, []byte)) (e image.Entry, err error) {
	err = s.inOwnBatch(func(b *batch) error {
		b.read = read
		e, err = b.putOpen(f)
		return err
	})
	return e, err
}

// PutTwice puts a small file in the store and in a spare side by side, and returns when both, and the hold, would outlast a loss of power.
// If it reports false, it has only done as PutOne does.
func (s ForFolders) PutTwice(f *os.File, spare Spare) (e image.Entry, secured bool, _ error) {
	var others sync.WaitGroup
	var spareErr, holdErr error
	e, err := s.putOne(f, func(h image.Hash, data []byte) {
		secured = true
		others.Go(func() { spareErr = spare.keepRead(h, data) })
		others.Go(func() { holdErr = s.Hold.Sync() })
	})
	if err == nil && secured {
		err = s.Sync()
	}
	others.Wait()
	return e, secured, cmp.Or(err, spareErr, holdErr)
}

// PutTree keeps the index of what b holds, and returns its name.
func (s ForFolders) PutTree(b *image.Builder) (image.Hash, error) { return s.PutBytes(b.Index()) }

// PutBytes keeps some bytes as a file, and returns its name.
func (s ForFolders) PutBytes(data []byte) (image.Hash, error) {
	h := image.Sum(data)
	return h, s.inOwnBatch(func(b *batch) error { return b.putNamed(h, data) })
}

// PutLists keeps trees that together have some files, and returns their names. A file's content decides which tree it is in. So if
// nearly the same files are listed again, nearly all the trees are the same, and take no more room.
func (s ForFolders) PutLists(files []image.Entry) (trees []image.Hash, _ error) {
	const most = 256 // on average
	lists := make([]image.Builder, 1<<bits.Len(uint(len(files)/most)))
	for _, f := range files {
		list := &lists[binary.LittleEndian.Uint32(f.Content[:])%uint32(len(lists))]
		if err := list.Add(f.Content.String(), image.Entry{Mode: image.Regular | 0o400, Size: f.Size, Content: f.Content}); err != nil {
			return nil, err
		}
	}
	err := s.inOwnBatch(func(b *batch) error {
		for i := range lists {
			h, err := b.put(lists[i].Index())
			if err != nil {
				return err
			}
			trees = append(trees, h)
		}
		return nil
	})
	return trees, err
}

func (s ForFolders) inOwnBatch(fill func(*batch) error) error {
	if err := s.makeParts("objects", "tmp", "checked", "folders"); err != nil {
		return s.writeError(err)
	}
	return s.inBatch(func(b *batch) error {
		b.reserved, b.unsynced, b.hold = s.Reserved, s.Unsynced, s.Hold
		return fill(b)
	})
}
