package sim

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"

	"rookery/internal/replication/replica"
)

// disk is a folder in memory that knows what a loss of power would leave of it.
type disk struct {
	files   map[string]*file
	durable map[string]*file // the names as of the last Sync
	full    bool
	// takes, if set, reports whether there is room for so many more bytes.
	takes func(bytes int) bool
	// failing says which calls fail with EIO, and leave the files as they are.
	failing Calls
	// hung says that work in the background never ends.
	hung bool
	// sealed says that the rescuer's reads hang too.
	sealed bool
	// fuse, if positive, counts down the operations until the process dies, in the middle of the last.
	// It is negative from then on.
	fuse int
}

type file struct {
	disk   *disk
	data   []byte
	synced int
	// replaced has, by its offset, what each sector held at the last sync, if a write has changed that since.
	replaced map[int][]byte
	// dropped is the same for the sectors whose write-back has failed. No sync writes those.
	dropped map[int][]byte
	// unreadable is a bad sector, which only writing the file from its start mends.
	unreadable bool
	// forbidden says that it can be removed, but not opened.
	forbidden bool
}

// Calls is a set of the kinds of call on a disk.
type Calls int

// The kinds of call.
const (
	Reads Calls = 1 << iota
	Syncs
	Opens
	// WriteBacks fail as on Linux: a sync reports that once, and leaves the sectors to the cache alone.
	WriteBacks
)

const sectorSize = 512

var errDead = errors.New("the process is dead")

func newDisk() *disk { return &disk{files: map[string]*file{}} }

func (d *disk) blown() bool { return d.fuse < 0 }

// spend counts one operation.
func (d *disk) spend() error {
	if d.fuse == 1 || d.blown() {
		d.fuse = -1
		return errDead
	}
	d.fuse = max(0, d.fuse-1)
	return nil
}

// Path is part of replica.Disk, as are List, Open, Remove and Sync.
func (d *disk) Path(name string) string { return name }

func (d *disk) List() ([]string, error) { return slices.Sorted(maps.Keys(d.files)), nil }

func (d *disk) Open(name string) (replica.File, error) {
	if d.failing&Opens != 0 {
		return nil, syscall.EIO
	}
	if f := d.files[name]; f != nil && f.forbidden {
		return nil, syscall.EIO // and not EACCES, so that its instance starts again
	}
	if d.files[name] == nil {
		if err := d.spend(); err != nil {
			return nil, err
		}
		d.files[name] = &file{disk: d}
	}
	return d.files[name], nil
}

func (d *disk) Remove(name string) error {
	if d.files[name] == nil {
		return fs.ErrNotExist
	}
	err := d.spend()
	if err == nil {
		delete(d.files, name)
	}
	return err
}

func (d *disk) Sync() error {
	if d.failing&Syncs != 0 {
		return syscall.EIO
	}
	err := d.spend()
	if err == nil {
		d.durable = maps.Clone(d.files)
	}
	return err
}

// losePower keeps some part of what was not synced.
func (d *disk) losePower(r *rand.Rand) {
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		if d.durable[name] == nil && r.IntN(2) == 0 {
			delete(d.files, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.durable)) {
		if d.files[name] == nil && r.IntN(2) == 0 {
			d.files[name] = d.durable[name]
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		f := d.files[name]
		f.evict()
		for _, at := range slices.Sorted(maps.Keys(f.replaced)) {
			if r.IntN(2) == 0 {
				copy(f.data[at:], f.replaced[at])
			}
		}
		f.replaced = nil
		f.synced += r.IntN(len(f.data)-f.synced+1) * r.IntN(2)
		f.data = f.data[:f.synced]
	}
	d.durable = maps.Clone(d.files)
}

// tear is what a loss of power does first on a file system that may lengthen a file before it has written what is in it:
// each sector that was never synced reaches the disk, or reads as zeros.
func (d *disk) tear(r *rand.Rand) {
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		f := d.files[name]
		for at := f.synced; at < len(f.data); at = (at + sectorSize) &^ (sectorSize - 1) {
			if r.IntN(2) == 0 {
				clear(f.data[at:min(len(f.data), (at+sectorSize)&^(sectorSize-1))])
			}
		}
		f.synced = len(f.data)
	}
}

func (d *disk) clone() *disk {
	c := newDisk()
	for name, f := range d.files {
		c.files[name] = &file{disk: c, data: bytes.Clone(f.data), synced: len(f.data)}
	}
	c.durable = maps.Clone(c.files)
	return c
}

// corrupt flips a bit in about half of the files.
func (d *disk) corrupt(r *rand.Rand) {
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		if data := d.files[name].data; len(data) > 0 && r.IntN(2) == 0 {
			data[r.IntN(len(data))] ^= 1 << r.IntN(8)
		}
	}
}

// WriteAt is part of replica.File, as are the methods below.
func (f *file) WriteAt(data []byte, at int64) (int, error) {
	if f.disk.blown() {
		return 0, errDead
	}
	err := f.disk.spend()
	if more := int(at) + len(data) - len(f.data); more > 0 && f.disk.takes != nil && !f.disk.takes(more) {
		return 0, syscall.ENOSPC
	}
	if f.disk.full {
		err = syscall.ENOSPC
	}
	if err != nil {
		data = data[:len(data)*2/3]
	}
	f.unreadable = f.unreadable && at > 0
	f.remember(data, int(at))
	f.redirty(int(at), int(at)+len(data))
	if missing := int(at) + len(data) - len(f.data); missing > 0 {
		if missing > cap(f.data)-len(f.data) { // append alone would copy a long file five times over
			f.data = slices.Grow(f.data, max(missing, len(f.data)))
		}
		f.data = append(f.data, make([]byte, missing)...)
	}
	return copy(f.data[at:], data), err
}

// remember keeps the synced sectors that a write is about to change.
func (f *file) remember(data []byte, at int) {
	end := min(at+len(data), f.synced)
	if at >= end || bytes.Equal(f.data[at:end], data[:end-at]) {
		return
	}
	if f.replaced == nil {
		f.replaced = map[int][]byte{}
	}
	for sector := at &^ (sectorSize - 1); sector < end; sector += sectorSize {
		if f.replaced[sector] == nil {
			f.replaced[sector] = bytes.Clone(f.data[sector:min(sector+sectorSize, f.synced)])
		}
	}
}

// redirty has the next sync write the dropped sectors of a range.
func (f *file) redirty(from, to int) {
	for sector := from &^ (sectorSize - 1); sector < to && len(f.dropped) > 0; sector += sectorSize {
		if old, is := f.dropped[sector]; is {
			if f.replaced == nil {
				f.replaced = map[int][]byte{}
			}
			f.replaced[sector] = old
			delete(f.dropped, sector)
		}
	}
}

// failWriteBack reports whether there was anything to write.
func (f *file) failWriteBack() bool {
	if f.synced == len(f.data) && len(f.replaced) == 0 {
		return false
	}
	if f.dropped == nil {
		f.dropped = map[int][]byte{}
	}
	for sector := f.synced &^ (sectorSize - 1); sector < len(f.data) && f.synced < len(f.data); sector += sectorSize {
		f.dropped[sector] = make([]byte, min(sectorSize, len(f.data)-sector))
		copy(f.dropped[sector], f.data[sector:max(sector, f.synced)])
		copy(f.dropped[sector], f.replaced[sector])
		delete(f.replaced, sector)
	}
	maps.Copy(f.dropped, f.replaced)
	f.synced, f.replaced = len(f.data), nil
	return true
}

// evict has the cache forget what the disk did not take.
func (f *file) evict() {
	for at, old := range f.dropped {
		copy(f.data[min(at, len(f.data)):], old)
	}
	f.dropped = nil
}

func (f *file) ReadStored(data []byte, at int64) (int, error) {
	stored := file{disk: f.disk, data: f.data, dropped: f.dropped, unreadable: f.unreadable}
	if len(f.dropped) > 0 {
		stored.data = bytes.Clone(f.data)
		stored.evict()
	}
	return stored.ReadAt(data, at)
}

func (f *file) ReadAt(data []byte, at int64) (int, error) {
	if f.disk.failing&Reads != 0 || f.unreadable {
		return 0, syscall.EIO
	}
	n := copy(data, f.data[min(int(at), len(f.data)):])
	if n < len(data) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Sync() error {
	if f.disk.failing&Syncs != 0 || f.disk.failing&WriteBacks != 0 && f.failWriteBack() {
		return syscall.EIO
	}
	err := f.disk.spend()
	if err == nil {
		f.synced, f.replaced = len(f.data), nil
	}
	return err
}

func (f *file) Size() (int64, error) { return int64(len(f.data)), nil }
func (f *file) Close() error         { return nil }
