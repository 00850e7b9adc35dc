package image

import (
	"fmt"
	"unsafe"
)

// MemoryDisk is a Disk for tests and simulations. The zero value is an empty one.
// It is safe for concurrent use once nothing more is put in.
type MemoryDisk struct {
	trees    map[Hash]*Tree
	contents map[Hash][]byte
}

// PutFile keeps a copy of data, and returns an entry for a Builder.
func (d *MemoryDisk) PutFile(perm Mode, data []byte) Entry {
	e := Entry{Mode: Regular | perm, Size: int64(len(data)), Content: Sum(data)}
	if len(data) == 0 {
		return e
	}
	if d.contents == nil {
		d.contents = map[Hash][]byte{}
	}
	room := (len(data) + PageSize - 1) &^ (PageSize - 1)
	buf := make([]byte, room+PageSize)
	skip := int(-uintptr(unsafe.Pointer(&buf[0])) & (PageSize - 1))
	d.contents[e.Content] = append(buf[skip:skip:skip+room], data...)
	return e
}

// PutTree keeps what b holds now, and returns its name.
func (d *MemoryDisk) PutTree(b *Builder) Hash {
	index := b.Index()
	if d.trees == nil {
		d.trees = map[Hash]*Tree{}
	}
	h := d.PutFile(0, index).Content
	d.trees[h], _ = Open(index)
	return h
}

// PutFiles keeps a tree of executable files, given by path, and returns its name.
// It panics on a path that a Builder refuses.
func (d *MemoryDisk) PutFiles(files map[string][]byte) Hash {
	var b Builder
	for path, data := range files {
		if err := b.Add(path, d.PutFile(0o755, data)); err != nil {
			panic(err)
		}
	}
	return d.PutTree(&b)
}

// Tree implements Disk.
func (d *MemoryDisk) Tree(h Hash) *Tree {
	if h == (Hash{}) {
		return Empty()
	}
	t := d.trees[h]
	if t == nil {
		panic(fmt.Sprintf("tree %v is not on the disk", h))
	}
	return t
}

// Map implements Disk.
func (d *MemoryDisk) Map(h Hash) *Mapped { return &Mapped{Bytes: d.Content(h)} }

// ReadAt implements Disk.
func (d *MemoryDisk) ReadAt(h Hash, to []byte, offset int64) int {
	data := d.Content(h)
	return copy(to, data[min(offset, int64(len(data))):])
}

// CanGive implements Disk.
func (d *MemoryDisk) CanGive(h Hash) bool { return d.contents[h] != nil }

// Content implements Disk.
func (d *MemoryDisk) Content(h Hash) []byte {
	data := d.contents[h]
	if data == nil {
		panic(fmt.Sprintf("file %v is not on the disk", h))
	}
	return data
}
