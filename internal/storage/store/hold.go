package store

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A Hold adds files to a Claim, for somebody who is about to name them to a chip. A file is held before it is looked for or put, and until the
// chip has committed the message that names it. No census takes it from the claim unless it has begun after that.
//
// It is a file in the claim's folder, which is locked until the hold ends, as it does with its process. A nil Hold holds nothing.
// It is safe for concurrent use.
type Hold struct {
	store  Store
	claim  func() (Claim, error)
	prefix string

	// syncing is taken before mu. Only that is kept while the disk is waited for.
	syncing, mu sync.Mutex
	// These are made at the first use.
	name, path string
	file       *os.File
	// failure is why the file lacks something. Then bar keeps anything from being removed at all.
	failure error
	bar     *os.File
	// added counts additions, of which the first synced are on the disk.
	added, synced uint64
	nameSynced    bool
}

// HoldFor returns a hold on behalf of the chip that has given the file at path to NeededBy.
func (s Store) HoldFor(path string) *Hold {
	return &Hold{store: s, prefix: holdPrefix, claim: func() (Claim, error) { return s.ClaimOf(path) }}
}

// LeaseFor is HoldFor for a holder on another machine. It lasts until EndLeases, or until it is sure to have been given up.
func (s Store) LeaseFor(path, holder string) *Hold {
	h := s.HoldFor(path)
	h.prefix = leasePrefixOf(holder)
	return h
}

// HoldForProcess returns a hold whose files stay until this process ends.
func (s Store) HoldForProcess() *Hold {
	return &Hold{store: s, prefix: holdPrefix, claim: s.processClaim}
}

// Files holds some files.
func (h *Hold) Files(files ...image.Hash) { h.add(files, plainFile) }

// Trees holds some trees, with all their files.
func (h *Hold) Trees(trees ...image.Hash) { h.add(trees, maybeTree) }

func (h *Hold) add(hashes []image.Hash, of kind) {
	var records []byte
	for _, hash := range hashes {
		records = appendRecord(records, hash, of)
	}
	if h == nil || len(records) == 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.name == "" {
		h.name = rand.Text()
		h.failure = h.create()
	}
	if h.added++; h.failure == nil {
		_, h.failure = h.file.Write(records)
	}
	if h.failure == nil {
		fence(filepath.Join(filepath.Dir(h.path), fenceName)).pass()
		h.store.fence().pass()
	} else if h.bar == nil {
		h.bar, _ = lockFolder(h.store.path("users"), unix.LOCK_SH) // where it cannot be had, a sweep cannot have its own
	}
}

// create locks the file before it has a name that a census would take for an ended hold's.
func (h *Hold) create() error {
	c, err := h.claim()
	if err == nil {
		err = c.make()
	}
	if err != nil {
		return err
	}
	draft := c.path(draftPrefix + h.name)
	if h.file, err = os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	h.path = c.path(h.prefix + h.name)
	return errors.Join(flock(h.file, unix.LOCK_EX), os.Rename(draft, h.path))
}

// Name tells the hold from all others. It is empty while that has nothing.
func (h *Hold) Name() string {
	if h == nil {
		return ""
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.name
}

// Sync returns when the claim would have the files after a loss of power.
func (h *Hold) Sync() error {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	wanted := h.added
	h.mu.Unlock()
	h.syncing.Lock()
	defer h.syncing.Unlock()
	h.mu.Lock()
	file, added, err := h.file, h.added, h.failure
	h.mu.Unlock()
	if err != nil || file == nil || h.synced >= wanted {
		return h.store.writeError(err)
	}
	err = file.Sync()
	if err == nil && !h.nameSynced {
		err = unlessAbsent(hostfile.SyncDir(filepath.Dir(h.path))) // a claim that has gone is for everything
	}
	if err == nil {
		h.synced, h.nameSynced = added, true
	}
	return h.store.writeError(err)
}

// Release lets go of all that has been held.
func (h *Hold) Release() { h.Cut()() }

// Cut returns the way to let go of all that has been held so far. The Hold begins anew.
func (h *Hold) Cut() (release func()) {
	if h == nil {
		return func() {}
	}
	h.syncing.Lock()
	defer h.syncing.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	file, bar := h.file, h.bar
	h.name, h.file, h.failure, h.bar, h.nameSynced = "", nil, nil, nil, false
	return func() {
		file.Close()
		bar.Close()
	}
}

func flock(f *os.File, how int) error {
	for {
		if err := unix.Flock(int(f.Fd()), how); err != unix.EINTR {
			return err
		}
	}
}

// lockFolderWithin takes an exclusive lock, or fails with EWOULDBLOCK.
func lockFolderWithin(path string, patience time.Duration) (*os.File, error) {
	for began := time.Now(); ; time.Sleep(fenceTurn / 5) {
		if lock, err := lockFolder(path, unix.LOCK_EX|unix.LOCK_NB); err != unix.EWOULDBLOCK || time.Since(began) >= patience {
			return lock, err
		}
	}
}

// lockFolder returns the folder open. To close it ends the lock.
func lockFolder(path string, how int) (*os.File, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := flock(f, how); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// isUnlocked reports that nobody has an exclusive lock on a file or folder.
func isUnlocked(path string) bool {
	f, err := lockFolder(path, unix.LOCK_SH|unix.LOCK_NB)
	f.Close()
	return err == nil
}
