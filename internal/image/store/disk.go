package store

import (
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/image"
)

// Linux gives a process 65,530 mappings, and a Disk's stay for ever. So it maps only so many files,
// keeping half of that budget for large ones, and copies any others into chunks of its own memory.
const (
	mappingBudget = 32 << 10
	smallFile     = 64 << 10
	chunkSize     = 64 << 20
)

// Disk is a store as kernels see it. It opens nothing until asked, and is safe for concurrent use.
type Disk struct {
	// Fetch, if it is set before the first use, is given a chance to put a missing file in the store.
	Fetch func(image.Hash) error

	store Store

	mu       sync.RWMutex
	contents map[image.Hash][]byte
	trees    map[image.Hash]*image.Tree
	mappings int
	spare    []byte // the unused end of the newest chunk
}

// Disk returns a new view of the store. What it maps stays until the process ends.
func (s Store) Disk() *Disk {
	return &Disk{store: s, contents: map[image.Hash][]byte{}, trees: map[image.Hash]*image.Tree{}}
}

// Content implements image.Disk.
func (d *Disk) Content(h image.Hash) []byte {
	d.mu.RLock()
	data := d.contents[h]
	d.mu.RUnlock()
	if data != nil {
		return data
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	data, err := d.loadLocked(h)
	if err != nil {
		panic(err)
	}
	return data
}

// Tree implements image.Disk.
func (d *Disk) Tree(h image.Hash) *image.Tree {
	t, err := d.OpenTree(h)
	if err != nil {
		panic(err)
	}
	return t
}

// OpenTree is Tree for callers that can handle an error.
func (d *Disk) OpenTree(h image.Hash) (*image.Tree, error) {
	d.mu.RLock()
	t := d.trees[h]
	d.mu.RUnlock()
	if t != nil {
		return t, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	t = image.Empty()
	if h != (image.Hash{}) {
		index, err := d.loadLocked(h)
		if err != nil {
			return nil, err
		}
		if t, err = image.Open(index); err != nil {
			return nil, fmt.Errorf("%s: %w", d.store.object(h), err)
		}
	}
	d.trees[h] = t
	return t, nil
}

func (d *Disk) loadLocked(h image.Hash) ([]byte, error) {
	if data := d.contents[h]; data != nil {
		return data, nil
	}
	data, err := d.readLocked(d.store.object(h))
	if err == unix.ENOENT && d.Fetch != nil {
		if err = d.Fetch(h); err == nil {
			data, err = d.readLocked(d.store.object(h))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the store %s cannot give file %v (%w): import the image or folder that held it again",
			d.store, h, err)
	}
	d.contents[h] = data
	return data, nil
}

func (d *Disk) readLocked(path string) ([]byte, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		unix.Close(fd)
		return nil, err
	}
	size := int(st.Size)
	room := (size + image.PageSize - 1) &^ (image.PageSize - 1)
	if d.mappings < mappingBudget/2 || size > smallFile && d.mappings < mappingBudget {
		defer unix.Close(fd)
		data, err := unix.Mmap(fd, 0, room, unix.PROT_READ, unix.MAP_SHARED) // so that the core can map it again
		if err != nil {
			return nil, err
		}
		d.mappings++
		return data[:size], nil
	}
	f := os.NewFile(uintptr(fd), path)
	defer f.Close()
	data, err := d.allocateLocked(room)
	if err != nil {
		return nil, err
	}
	_, err = io.ReadFull(f, data[:size])
	return data[:size], err
}

func (d *Disk) allocateLocked(room int) ([]byte, error) {
	if room > len(d.spare) {
		chunk, err := unix.Mmap(-1, 0, max(room, chunkSize), unix.PROT_READ|unix.PROT_WRITE,
			unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
		if err != nil {
			return nil, err
		}
		d.spare = chunk
	}
	data := d.spare[:room:room]
	d.spare = d.spare[room:]
	return data, nil
}
