package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"rookery/internal/replication/commit"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wire"
)

// A rescue copy is a log whose own disk will not sync, copied to one that has no seat of its kernel (F7). It has no checkpoint: a
// rollback gives its entries to the seats that hold that.

// RescuePrefix begins the names of a kernel's rescue copies.
func RescuePrefix(kernel int) string { return "rescue." + StorePrefix(kernel) }

// HasEntries reports whether a file is a log, or a segment of a journal.
func HasEntries(name string) bool { return inJournal(name) || strings.HasPrefix(name, segmentPrefix) }

// TailInCache is for a file with entries of which nothing else is known. It has all that the cache has, but for the blanks.
func TailInCache(disk diskio.Disk, name string) (Tail, error) {
	data, err := diskio.ReadFile(disk, name)
	data = TrimBlanks(data, 0)
	return Tail{name, diskio.Extent{To: int64(len(data)), Sum: wire.Checksum(0, data)}}, err
}

// ReadLogs returns the logs of a folder by their prefixes, rescue copies too. It writes nothing, and takes the checkpoints on trust.
// If the folder is in use, a log that is being replaced may be missed, and is then in doubt.
func ReadLogs(disk diskio.Disk, chip string, p Policy) (stores map[string]*Store, err error) {
	defer diskio.Catch(&err)
	j := ReadJournal(disk, chip, p)
	if len(j.Segments) > 0 {
		disk = j
	}
	names, err := disk.List()
	diskio.Must(err)
	stores = map[string]*Store{}
	for _, name := range names {
		if prefix, _, isLog := strings.Cut(name, "log."); isLog && stores[prefix] == nil {
			stores[prefix] = readStore(disk, prefix, chip, p, false)
		}
	}
	if j.Unread != nil {
		return stores, j.Unread.Err
	}
	return stores, nil
}

// Rescue sees to it that a folder has a synced copy of a kernel's log that ends no sooner than from's.
func Rescue(to diskio.Disk, kernel int, from *Store) (err error) {
	defer diskio.Catch(&err)
	s := readStore(to, RescuePrefix(kernel), from.Chip, Policy{Mode: commit.SyncBeforeOutput, Boot: from.Boot}, false)
	if s.Unread != nil {
		return s.Unread.Err
	}
	if !s.Log.Last().After(from.Log.Last()) {
		s.Log, s.Lineage = from.Log.Rebased(from.Log.Base), from.Lineage
	}
	s.Standing, s.Kept = Standing{Fence: max(s.Fence, from.Fence), Lineage: s.Lineage, boot: from.Boot}, nil
	defer s.create(s.Log).File.Close()
	s.Sweep()
	return nil
}

// DropRescues removes for good the rescue copies that a folder has of some kernels, or of all if none is named.
func DropRescues(disk diskio.Disk, kernels ...int) error {
	names, err := disk.List()
	removed := false
	for _, name := range names {
		var kernel int
		if _, other := fmt.Sscanf(name, "rescue.k%d.", &kernel); other != nil || len(kernels) > 0 && !slices.Contains(kernels, kernel) {
			continue
		}
		if failure := disk.Remove(name); !errors.Is(failure, fs.ErrNotExist) {
			removed, err = true, errors.Join(err, failure)
		}
	}
	if removed {
		err = errors.Join(err, disk.Sync())
	}
	return err
}
