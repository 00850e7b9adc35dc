package store

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"rookery/internal/image"
)

// Between stores, files travel as a size and then the bytes, in the order in which they were asked for.
// No file is empty, so a size of zero says that the sender lacks it.

// Send writes the files that another store's Receive has been told to expect.
func (s Store) Send(w io.Writer, hashes []image.Hash) error {
	out := bufio.NewWriterSize(w, 256<<10)
	for _, h := range hashes {
		if err := s.sendOne(out, h); err != nil {
			return err
		}
	}
	return out.Flush()
}

func (s Store) sendOne(w io.Writer, h image.Hash) error {
	f, err := os.Open(s.object(h))
	if err != nil {
		return binary.Write(w, binary.LittleEndian, int64(0))
	}
	defer f.Close()
	info, err := f.Stat()
	if err == nil {
		err = binary.Write(w, binary.LittleEndian, info.Size())
	}
	if err == nil {
		_, err = io.CopyN(w, f, info.Size())
	}
	return err
}

// Receive keeps what Send wrote. Files that came whole are kept even if the rest does not come, and
// none is ever kept under a name that is not its own.
func (s Store) Receive(r io.Reader, hashes []image.Hash) (err error) {
	in := bufio.NewReaderSize(r, 256<<10)
	failure := s.inBatch(func(b *batch) error {
		for i := 0; i < len(hashes) && err == nil; i++ {
			err = b.receive(in, hashes[i])
		}
		return nil
	})
	if failure != nil {
		return failure
	}
	return s.writeError(err)
}

func (b *batch) receive(r io.Reader, want image.Hash) error {
	var size int64
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil || size <= 0 {
		return err
	}
	got, _, err := b.putReader(io.LimitReader(r, size), size)
	if err == nil && got != want {
		err = fmt.Errorf("file %v came damaged or cut short", want)
	}
	return err
}

// Lacking returns those of the files that the store does not hold.
func (s Store) Lacking(hashes []image.Hash) []image.Hash {
	return slices.DeleteFunc(slices.Clone(hashes), s.Has)
}

// Contents lists the files of a tree, each once.
func (s Store) Contents(tree image.Hash) (hashes []image.Hash, err error) {
	t, err := s.readTree(tree)
	if err != nil {
		return nil, err
	}
	seen := map[image.Hash]bool{{}: true}
	for n := range image.Node(t.Len()) {
		if h := t.Content(n); !seen[h] {
			seen[h], hashes = true, append(hashes, h)
		}
	}
	return hashes, nil
}

// readTree is for one use: unlike a Disk, it leaves nothing mapped.
func (s Store) readTree(h image.Hash) (*image.Tree, error) {
	if h == (image.Hash{}) {
		return image.Empty(), nil
	}
	index, err := os.ReadFile(s.object(h))
	if err != nil {
		return nil, err
	}
	return image.Open(index)
}
