package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"rookery/internal/storage/image"
)

// A Mender is a Receiver for files that a store has, but damaged. Each stays until a good copy takes its place.
type Mender Store

// Lacking implements Receiver.
func (m Mender) Lacking(hashes []image.Hash) []image.Hash {
	return slices.DeleteFunc(slices.Clone(hashes), func(h image.Hash) bool {
		damaged, err := Store(m).isDamaged(h)
		return err == nil && !damaged && Store(m).Has(h)
	})
}

// Receive implements Receiver.
func (m Mender) Receive(r io.Reader, hashes []image.Hash) (err error) {
	source := &watchedReader{Reader: r, store: Store(m)}
	failure := Store(m).inBatch(func(b *batch) error {
		for i := 0; i < len(hashes) && err == nil; i++ {
			var size int64
			if err = binary.Read(source, binary.LittleEndian, &size); err == nil && size > 0 {
				_, _, err = b.copyIn(io.LimitReader(source, size)) // a wrong one gets another name
			}
		}
		return nil
	})
	if failure == nil && (err == nil || source.failed) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCannotKeep, cmp.Or(failure, err))
}

// SendSound is Send for a Mender. It says that it lacks a damaged file, and leaves that in place.
func (s Store) SendSound(w io.Writer, hashes []image.Hash) error {
	for _, h := range hashes {
		if damaged, _ := s.isDamaged(h); damaged {
			h = image.Hash{} // which names no file
		}
		if err := s.sendOne(w, h); err != nil {
			return err
		}
	}
	return nil
}

// isDamaged only reads. It fails for a file that is there and cannot be read.
func (s Store) isDamaged(h image.Hash) (bool, error) {
	f, err := os.Open(s.object(h))
	if err != nil {
		return false, unlessAbsent(err)
	}
	defer f.Close()
	sum, _, err := Sum(f)
	return err == nil && sum != h, err
}
