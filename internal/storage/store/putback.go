package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"

	"rookery/internal/storage/image"
)

// A file that a Disk has read outlives its name in the store, for as long as that process does. The process may have the last
// copy, and a kernel that has used a file cannot do without it, on whichever instance it runs next.

// Hold reads a file only so that it can be put back. Its first use checks it anew, since a mapping shows the damage that is done meanwhile.
func (d *Disk) Hold(h image.Hash) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.contents[h] != nil {
		return
	}
	if f, err := d.readLocked(h); err == nil {
		d.unused[h] = f.Bytes
		d.noteUseLocked(h)
	}
}

func copyIfWhole(to, mapped []byte, h image.Hash) bool {
	_, err := io.ReadFull(mapping{bytes.NewReader(mapped)}, to)
	return err == nil && image.Sum(to) == h
}

// A use is the reading of a file. Uses are numbered from 0.
type use struct {
	number int
	file   image.Hash
}

func (d *Disk) noteUseLocked(h image.Hash) {
	d.used, d.uses = append(d.used, use{d.uses, h}), d.uses+1
}

// UsedSince lists the files that the Disk has read and not forgotten, oldest first. It is given 0, or what it last returned as next.
func (d *Disk) UsedSince(first int) (files []image.Hash, next int) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	at, _ := slices.BinarySearchFunc(d.used, first, func(u use, first int) int { return u.number - first })
	for _, u := range d.used[at:] {
		files = append(files, u.file)
	}
	return files, d.uses
}

// Unstored lists the files that the Disk has read, and that the store has lost since.
func (d *Disk) Unstored() []image.Hash {
	d.mu.RLock()
	held := slices.AppendSeq(slices.Collect(maps.Keys(d.contents)), maps.Keys(d.unused))
	d.mu.RUnlock()
	return slices.DeleteFunc(held, func(h image.Hash) bool {
		_, spoilt := d.spoilt.Load(h)
		return spoilt || d.holder(h).Has(h)
	})
}

// PutBack gives the store those of some files that it lacks and the Disk has read, and returns when they are on the disk.
// It leaves so much room there, as ForFolders does.
func (d *Disk) PutBack(reserved uint64, files ...image.Hash) (failure error) {
	some := false
	for _, h := range files {
		d.mu.RLock()
		data, f := d.unused[h], d.contents[h]
		if f != nil {
			data = f.Bytes
		}
		d.mu.RUnlock()
		if data == nil || d.holder(h).Has(h) {
			continue
		}
		size := binary.LittleEndian.AppendUint64(nil, uint64(len(data)))
		err := d.store.receive(io.MultiReader(bytes.NewReader(size), mapping{bytes.NewReader(data)}), []image.Hash{h}, reserved)
		runtime.KeepAlive(f)
		if errors.Is(err, errCameWrong) { // the file was damaged in place, which its mapping shows
			d.spoilt.Store(h, true)
		}
		if some = some || err == nil; err != nil {
			failure = cmp.Or(failure, fmt.Errorf("putting file %v back in the store: %w", h, err))
		}
	}
	if some {
		return errors.Join(failure, d.store.Sync())
	}
	return failure
}

// A mapping reads memory that faults if its file has been cut short, or cannot be read.
type mapping struct{ from io.Reader }

func (m mapping) Read(b []byte) (n int, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			n, err = 0, errCameWrong
		}
	}()
	return m.from.Read(b)
}
