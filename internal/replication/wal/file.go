package wal

import (
	"sync"

	"rookery/internal/replication/diskio"
)

// A File is an open log or segment, which may be synced beside its writes.
type File struct {
	diskio.File
	// synced is how far it is known to be on the disk, and owed where the last write ends that a sync is to cover.
	synced, owed int64
	// syncs counts those under way, which put off its closing.
	syncs  int
	closed bool

	mu      sync.Mutex
	failure error
}

func openFile(disk diskio.Disk, name string) *File {
	f, err := disk.Open(name)
	diskio.Must(err)
	return &File{File: f}
}

// Sync may be called from any goroutine. Linux reports a failure to one caller only, so this remembers it for the others.
func (f *File) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failure == nil {
		f.failure = f.File.Sync()
	}
	return f.failure
}

// Close takes effect when the syncs under way have ended.
func (f *File) Close() error {
	if f.closed = true; f.syncs > 0 {
		return nil
	}
	return f.File.Close()
}

func (f *File) unsynced() int64 { return max(0, f.owed-f.synced) }
