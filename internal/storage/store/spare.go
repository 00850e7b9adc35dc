package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A Spare is a folder with second copies of files, laid out as a store. A chip keeps one beside its logs, which name
// those files and cannot be replayed without them: the store is a cache, and has each only once.
//
// The logs need that disk too. So the spares never take more than a quarter of the room or the inodes that it would have
// without them, and those that no job has been given for longest make way for new ones.
type Spare string

const (
	spareShare = 4
	// blockSize is what a file is taken to be rounded up to.
	blockSize = 4096
)

// Restore gives a Receiver those of some files that it lacks and that there are spares of.
func (p Spare) Restore(into Receiver, files []image.Hash) error { return Store(p).CopyTo(into, files) }

// Keep returns when the spares of some trees of a store are on the disk, as far as there is room. It leaves out the
// files of the chip's image, which a job's own root has too: those are many, and few are ever used (KeepUsed).
func (p Spare) Keep(from Store, trees []image.Hash, chipImage image.Hash) error {
	files, err := from.Files(trees...)
	ofImage, unread := from.Contents(chipImage)
	if err = cmp.Or(err, unread); err != nil {
		return err
	}
	leftOut := make(map[image.Hash]bool, len(ofImage))
	for _, h := range ofImage {
		leftOut[h] = true
	}
	return p.keepFiles(from, slices.DeleteFunc(files, func(h image.Hash) bool { return leftOut[h] }), evictOldest)
}

// KeepUsed is Keep for single files, which an instance has read. It passes over those that the store has lost.
// All of a host's instances read the same compiler, so they take turns.
func (p Spare) KeepUsed(from Store, files []image.Hash) error {
	return p.keepInTurn(from, files, evictOldest)
}

// Refill is KeepUsed, but takes only room that is free, and does not make any spare count as newer.
func (p Spare) Refill(from Store, files []image.Hash) error {
	return p.keepInTurn(from, Store(p).Lacking(files), evictNone)
}

// An eviction says which spares may make way for new ones.
type eviction bool

const evictOldest, evictNone eviction = true, false

func (p Spare) keepInTurn(from Store, files []image.Hash, evict eviction) error {
	lacking := slices.DeleteFunc(slices.Clone(files), func(h image.Hash) bool { return p.renew(h) || !from.Has(h) })
	if len(lacking) == 0 {
		return nil
	}
	if made, err := p.make(); !made {
		return err
	}
	dir, err := os.Open(string(p))
	if err != nil {
		return err
	}
	defer dir.Close()
	hostfile.AwaitLock(dir, 5*time.Second) // its holder may have been stopped
	return p.keepFiles(from, lacking, evict)
}

func (p Spare) keepFiles(from Store, files []image.Hash, evict eviction) error {
	sizeOf := func(h image.Hash) (int64, error) {
		info, err := os.Stat(from.object(h))
		if unlessAbsent(err) != nil {
			return 0, fmt.Errorf("one of the job's files: %w", unreadable(err))
		} else if err != nil {
			return 0, fmt.Errorf("the store has just lost one of the job's files, so it was not started; run it again: %w", err)
		}
		return info.Size(), nil
	}
	return p.keep(files, evict, sizeOf, func(fits []image.Hash) error { return from.CopyTo(Store(p), fits) })
}

// keepRead is keepFiles for a file that is in memory.
func (p Spare) keepRead(h image.Hash, data []byte) error {
	if made, err := p.make(); !made {
		return err
	}
	sizeOf := func(image.Hash) (int64, error) { return int64(len(data)), nil }
	return p.keep([]image.Hash{h}, evictOldest, sizeOf, func(fits []image.Hash) error {
		if len(fits) == 0 {
			return nil
		}
		return Store(p).inBatch(func(b *batch) error { return b.putNamed(h, data) })
	})
}

// make makes the folder, if there is room. It does not make its parent, which may have been removed on purpose.
func (p Spare) make() (made bool, _ error) {
	if err := os.Mkdir(string(p), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return false, unlessFull(err)
	}
	return true, nil
}

// keep has those of some files copied that it lacks and has room for.
func (p Spare) keep(files []image.Hash, evict eviction, sizeOf func(image.Hash) (int64, error), copyIn func([]image.Hash) error) error {
	if err := Store(p).makeParts("objects", "tmp"); err != nil {
		return unlessFull(err)
	}
	var lacking []image.Hash
	var sizes []int64
	var need int64
	onDisk := p.measure()
	for _, h := range slices.Backward(files) { // an index comes first, since it is of most use
		if p.renew(h) {
			continue
		}
		size, err := sizeOf(h)
		if err != nil {
			return err
		}
		lacking, sizes, need = append(lacking, h), append(sizes, onDisk(size)), need+onDisk(size)
	}
	if len(lacking) == 0 {
		return Store(p).Sync() // whoever put them there may not have got so far
	}
	booking.Lock()
	room, fits, used := p.makeRoom(need, files, evict), lacking[:0], int64(0)
	for i, h := range lacking {
		if used+sizes[i] <= room {
			fits, used = append(fits, h), used+sizes[i]
		}
	}
	err := p.book(os.O_APPEND, used)
	booking.Unlock()
	if err != nil {
		return unlessFull(err)
	}
	switch err := copyIn(fits); {
	case errors.Is(err, errCameWrong):
		return fmt.Errorf("the store's copy of one of the job's files was damaged, so it was not started; run it again: %w", err)
	case err != nil:
		return unlessFull(err)
	}
	return errors.Join(Store(p).Sync(), p.syncFolders())
}

// booking keeps this process's copies from counting on the same room.
var booking sync.Mutex

// syncedSpares has the stamp that each Spare had before this process last synced it.
var syncedSpares sync.Map

// syncFolders returns when the names that lead to the spares' objects are on the disk.
func (p Spare) syncFolders() error {
	var st unix.Stat_t
	now := time.Now()
	settled := unix.Stat(string(p), &st) == nil && stampOf(&st).settled(now)
	if synced, _ := syncedSpares.Load(p); settled && synced == stampOf(&st) {
		return nil
	}
	err := errors.Join(hostfile.SyncDir(string(p)), hostfile.SyncName(string(p)))
	if err == nil && settled {
		syncedSpares.Store(p, stampOf(&st))
	}
	return err
}

func unlessFull(err error) error {
	if hostfile.IsFull(err) {
		return nil
	}
	return fmt.Errorf("keeping a second copy of the job's files: %w", err)
}

// measure returns what a file counts for. That is at least the disk's free bytes for each free inode, so one bound serves for both.
func (p Spare) measure() func(size int64) int64 {
	var disk unix.Statfs_t
	var least int64
	if unix.Statfs(string(p), &disk) == nil && disk.Files > 0 {
		least = int64(hostfile.Free(&disk)) / int64(max(disk.Ffree, 1))
	}
	return func(size int64) int64 { return max(least, (size+blockSize-1)&^(blockSize-1)) }
}

// renew reports whether there is a spare of a file, and notes in its time that it has been wanted.
func (p Spare) renew(h image.Hash) bool {
	info, err := os.Lstat(Store(p).object(h))
	if now := time.Now(); err == nil && now.Sub(info.ModTime()) > time.Minute {
		_ = os.Chtimes(Store(p).object(h), now, now) // or else it only goes sooner
	}
	return err == nil
}

// book writes a number in the ledger, whose sum is at least what the spares take. That saves listing them for each
// job, and needs no lock that a stopped client could hold.
func (p Spare) book(how int, size int64) error {
	f, err := os.OpenFile(Store(p).path("ledger"), os.O_WRONLY|os.O_CREATE|how, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(f, binary.LittleEndian, size), f.Close())
}

// makeRoom returns how much more the spares may take. If that is less than is needed, it may first remove some that are not wanted.
func (p Spare) makeRoom(need int64, wanted []image.Hash, evict eviction) int64 {
	var disk unix.Statfs_t
	if unix.Statfs(string(p), &disk) != nil || disk.Blocks == 0 {
		return need
	}
	free, held := int64(hostfile.Free(&disk)), int64(0)
	ledger, _ := os.ReadFile(Store(p).path("ledger"))
	for ; len(ledger) >= 8; ledger = ledger[8:] {
		held += int64(binary.LittleEndian.Uint64(ledger))
	}
	if room := (free+held)/spareShare - held; held > 0 && len(ledger) == 0 && room >= need {
		return room
	}
	const abandoned = 24 * time.Hour
	for _, info := range p.list("tmp") {
		if time.Since(info.ModTime()) > abandoned {
			os.Remove(Store(p).path("tmp", info.Name()))
		}
	}
	all, keep, onDisk := p.list("objects"), map[string]bool{}, p.measure()
	for _, h := range wanted {
		keep[h.String()] = true
	}
	held = 0
	for _, info := range all {
		held += onDisk(info.Size())
	}
	most := (free + held) / spareShare
	for _, info := range all {
		if evict == evictOldest && held+min(need, most) > most && !keep[info.Name()] && os.Remove(Store(p).path("objects", info.Name())) == nil {
			held -= onDisk(info.Size())
		}
	}
	_ = p.book(os.O_TRUNC, held) // or else they are listed again
	return most - held
}

// list has the oldest first.
func (p Spare) list(part string) (all []fs.FileInfo) {
	entries, _ := os.ReadDir(Store(p).path(part))
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			all = append(all, info)
		}
	}
	slices.SortFunc(all, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	return all
}
