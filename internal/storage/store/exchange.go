package store

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/parallel"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// Between stores, files travel as a size and then the bytes, in the order in which they were asked for.
// No file is empty, so a size of zero says that the sender lacks it. One that cannot read a file breaks off.

// Send writes the files that another store's Receive has been told to expect.
func (s Store) Send(w io.Writer, hashes []image.Hash) error {
	out := bufio.NewWriterSize(w, 256<<10)
	for _, h := range hashes {
		if err := s.sendOne(out, h); err != nil {
			return errors.Join(err, out.Flush()) // those before it are whole
		}
	}
	return out.Flush()
}

func (s Store) sendOne(w io.Writer, h image.Hash) error {
	f, err := os.Open(s.object(h))
	if isGone(err) {
		return binary.Write(w, binary.LittleEndian, int64(0))
	} else if err != nil {
		return unreadable(err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return unreadable(err)
	}
	if err := binary.Write(w, binary.LittleEndian, info.Size()); err != nil {
		return err
	}
	sent, size, err := Sum(io.TeeReader(io.LimitReader(storedFile{f}, info.Size()), w))
	if err == nil && size != info.Size() {
		return io.ErrUnexpectedEOF
	}
	if err == nil && sent != h && info.Mode().IsRegular() { // the receiver refuses it, and must not be offered it for ever
		s.putAside(h, info)
	}
	return err
}

// A storedFile tells its own failures from those of whoever is given its bytes.
type storedFile struct{ from io.Reader }

func (f storedFile) Read(b []byte) (int, error) {
	n, err := f.from.Read(b)
	if err != nil && err != io.EOF {
		err = unreadable(err)
	}
	return n, err
}

// A Receiver is where files go that another store sends.
type Receiver interface {
	Lacking(hashes []image.Hash) []image.Hash
	Receive(r io.Reader, hashes []image.Hash) error
}

// ErrCannotKeep is in the error of a Receive that has failed for its own disk, and not for the sender or the way.
var ErrCannotKeep = errors.New("the files cannot be kept")

// CopyTo gives a Receiver those of some files that it lacks and the store has.
func (s Store) CopyTo(into Receiver, hashes []image.Hash) error {
	if hashes = slices.DeleteFunc(slices.Clone(into.Lacking(hashes)), s.isWithout); len(hashes) == 0 {
		return nil
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(s.Send(w, hashes)) }()
	return into.Receive(r, hashes)
}

// Receive keeps what Send wrote. Files that came whole are kept even if the rest does not come, and
// none is ever kept under a name that is not its own.
//
// A chip's logs may need the same disk. So it leaves a quarter of the room that it finds, and keeps nothing if that is not
// enough: otherwise each new try would take more.
func (s Store) Receive(r io.Reader, hashes []image.Hash) error { return s.receive(r, hashes, 0) }

// ForFolders is a store that takes the folders of jobs. Those keep coming. A share
// of the room that each finds would come to nothing, so it also leaves the chip's logs a fixed amount.
type ForFolders struct {
	Store
	Reserved uint64
	// Unsynced has PutOpen skip the wait for the disk. It is for a Private store, which nobody reads after a reboot.
	Unsynced bool
	// Hold is given all that is put, or that Has is asked about.
	Hold *Hold
}

// Receive implements Receiver.
func (s ForFolders) Receive(r io.Reader, hashes []image.Hash) error {
	return s.receive(r, hashes, s.Reserved)
}

func (s Store) receive(r io.Reader, hashes []image.Hash, reserved uint64) (err error) {
	if err := s.makeParts("objects", "tmp"); err != nil { // it may have been cleaned away
		return fmt.Errorf("%w: %w", ErrCannotKeep, err)
	}
	source := &watchedReader{Reader: r, store: s, floor: max(s.Room()/4, reserved)}
	in := bufio.NewReaderSize(source, 256<<10)
	failure := s.inBatch(func(b *batch) error {
		for i := 0; i < len(hashes) && err == nil; i++ {
			err = b.receive(in, hashes[i])
		}
		if hostfile.IsFull(err) {
			return err
		}
		return nil
	})
	if failure == nil && (err == nil || source.failed || errors.Is(err, errCameWrong)) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCannotKeep, cmp.Or(failure, s.writeError(err)))
}

// Room is how many bytes are free on the store's disk, or 0 if that cannot be told. If a smaller part of its inodes is free,
// it is that part of the disk, so that one bound serves for both.
func (s Store) Room() uint64 {
	var disk unix.Statfs_t
	_ = unix.Statfs(s.path("objects"), &disk)
	blocks := disk.Bavail
	if disk.Files > 0 {
		blocks = min(blocks, uint64(float64(disk.Blocks)*float64(disk.Ffree)/float64(disk.Files)))
	}
	return hostfile.BytesIn(&disk, blocks)
}

// A watchedReader notes whether its source has failed, and stops when the store's room is below a floor.
type watchedReader struct {
	io.Reader
	failed bool
	store  Store
	floor  uint64
}

func (r *watchedReader) Read(b []byte) (int, error) {
	if r.store.Room() < r.floor {
		return 0, unix.ENOSPC
	}
	n, err := r.Reader.Read(b)
	r.failed = r.failed || err != nil
	return n, err
}

var errCameWrong = errors.New("came damaged or cut short")

func (b *batch) receive(r io.Reader, want image.Hash) error {
	var size int64
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil || size <= 0 {
		return err
	}
	got, _, err := b.putReader(io.LimitReader(r, size), size)
	if err == nil && got != want {
		err = fmt.Errorf("file %v %w", want, errCameWrong)
	}
	return err
}

// heldFile is a Receiver of one file, into memory that is laid out as a Disk's.
type heldFile struct{ data []byte }

func (f *heldFile) Lacking(hashes []image.Hash) []image.Hash {
	if f.data != nil {
		return nil
	}
	return hashes
}

func (f *heldFile) Receive(r io.Reader, hashes []image.Hash) error {
	var size int64
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil || size <= 0 {
		return err
	}
	room, err := unix.Mmap(-1, 0, int(size+image.PageSize-1)&^(image.PageSize-1), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCannotKeep, err)
	}
	if _, err := io.ReadFull(r, room[:size]); err != nil || image.Sum(room[:size]) != hashes[0] {
		return errors.Join(fmt.Errorf("file %v %w", hashes[0], errCameWrong), err, unix.Munmap(room))
	}
	f.data = room[:size]
	return nil
}

// Lacking returns those of the files that the store does not hold.
func (s Store) Lacking(hashes []image.Hash) []image.Hash {
	const share = 1024
	lacking := make([][]image.Hash, (len(hashes)+share-1)/share)
	_ = parallel.Each(len(lacking), copiers, func(i int) error {
		lacking[i] = slices.DeleteFunc(slices.Clone(hashes[i*share:min((i+1)*share, len(hashes))]), s.Has)
		return nil
	})
	return slices.Concat(lacking...)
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

// PathIn describes a file of a tree for a message: by a path that it has there, or else by its hash.
func (s Store) PathIn(tree, file image.Hash) string {
	if t, err := s.readTree(tree); err == nil {
		for n := range image.Node(t.Len()) {
			if t.Content(n) == file {
				return fmt.Sprintf("%q", t.Path(n))
			}
		}
	}
	return file.String()
}

// Files lists all that some trees consist of, each once: their indexes and their files.
func (s Store) Files(trees ...image.Hash) (files []image.Hash, err error) {
	seen := map[image.Hash]bool{{}: true}
	for _, tree := range trees {
		contents, err := s.Contents(tree)
		if err != nil {
			return nil, err
		}
		for _, h := range append(contents, tree) {
			if !seen[h] {
				seen[h], files = true, append(files, h)
			}
		}
	}
	return files, nil
}

// IsWhole reports whether the store has a tree, with all its files.
func (s Store) IsWhole(tree image.Hash) bool {
	files, err := s.Contents(tree)
	return err == nil && len(s.Lacking(files)) == 0
}

// readTree is for one use: unlike a Disk, it leaves nothing mapped.
func (s Store) readTree(h image.Hash) (*image.Tree, error) {
	if h == (image.Hash{}) {
		return image.Empty(), nil
	}
	index, err := os.ReadFile(s.object(h))
	if isGone(err) {
		return nil, err
	} else if err != nil {
		return nil, unreadable(err)
	}
	if s.checkCopy(h, index) == nil {
		s.removeIfDamaged(h)
		return nil, fmt.Errorf("%s: %w", s.object(h), errDamaged)
	}
	return image.Open(index)
}
