package chip

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/storage/folder"
	"rookery/internal/storage/store"
)

// ownFolders implements folder.OwnFolders.
type ownFolders struct{}

func (ownFolders) IsOwn(dir string) bool {
	return isLedgersName(filepath.Base(dir)) || statedir.IsState(dir) || store.IsStore(dir)
}

func (ownFolders) ForgedByName(dir, name string) bool {
	return isLedgersName(name) || store.MakesStore(dir, name)
}

func (ownFolders) IsTrustedName(name string) bool      { return statedir.IsDescriptionName(name) }
func (ownFolders) ForgedByFile(name, file string) bool { return statedir.MakesState(name, file) }

// ledgersPrefix and a user's number name a ledgerFolder. That goes by its name, since any server may make it while a job runs.
const ledgersPrefix = "rookery-ledgers-"

func isLedgersName(name string) bool {
	user, is := strings.CutPrefix(name, ledgersPrefix)
	return is && user != "" && strings.Trim(user, "0123456789") == ""
}

// trustedFolders lists the chip's state, and those parts of its store and of that store's other chips that it can find.
func (c *Chip) trustedFolders() []string {
	others := slices.DeleteFunc(c.Store.Users(), func(dir string) bool { return !statedir.IsState(dir) })
	return slices.Concat([]string{c.State}, c.Store.Parts(), others)
}

// FolderLimits keeps the chip's own files from a job, should they be in its folders.
func (c *Chip) FolderLimits() (limits folder.Limits) {
	for _, dir := range c.trustedFolders() {
		limits.Hide(dir)
	}
	if c.KeyFile != "" {
		limits.Hide(c.KeyFile)
	}
	limits.HideKeys(c.notedKeys(), ownFolders{})
	return limits
}

// recentLimits are FolderLimits that are at most a second old, and no older than any chip or key of the store.
type recentLimits struct {
	chip   *Chip
	mu     sync.Mutex
	found  time.Time
	limits folder.Limits
}

func (r *recentLimits) get() folder.Limits {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now := time.Now(); now.Sub(r.found) > time.Second || r.chip.Store.UsersChangedSince(r.found) || r.chip.keysChangedSince(r.found) {
		r.found, r.limits = now, r.chip.FolderLimits()
	}
	return r.limits
}

// CheckNotOwn fails for a real path that is, or is inside, a state folder or a part of a store.
func (c *Chip) CheckNotOwn(real string) error {
	var trusted []os.FileInfo
	for _, dir := range append(c.Store.Parts(), c.State) {
		if info, err := os.Stat(dir); err == nil {
			trusted = append(trusted, info)
		}
	}
	for dir, below := real, ""; ; dir, below = filepath.Dir(dir), filepath.Base(dir) {
		info, _ := os.Stat(dir) // nil is the same file as no other
		isTrusted := slices.ContainsFunc(trusted, func(other os.FileInfo) bool { return os.SameFile(info, other) })
		if isTrusted || statedir.IsState(dir) || store.IsStore(dir) && (below == "" || store.IsPart(below)) {
			return fmt.Errorf("a job cannot be given %s to write, since %s is Rookery's own: use a folder outside it", real, dir)
		}
		if dir == "/" {
			return nil
		}
	}
}
