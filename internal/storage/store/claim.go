package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A Claim is a folder that lists all the files that one chip or process may need:
//
//	kept        what the chip's last census found, and the holds that have been merged since. A chip without it may need any file
//	counted     the weight of what that census found, but for the chip's image
//	hold-NAME   a Hold
//	lease-NAME  one that is kept for another machine
//
// Invariant: no file is removed from the store while any claim lists it. Whoever reads a claim reads kept last.
type Claim struct {
	store Store
	name  string
}

const (
	keptName, countedName                = "kept", "counted"
	holdPrefix, leasePrefix, draftPrefix = "hold-", "lease-", "draft-"
	chipPrefix, processPrefix            = "chip-", "process-"
)

func (c Claim) path(names ...string) string {
	return filepath.Join(c.store.path("claims", c.name), filepath.Join(names...))
}

func (c Claim) make() error {
	err := os.Mkdir(c.path(), 0o700)
	if isGone(err) { // the store has been cleaned away
		err = errors.Join(c.store.makeParts("claims"), os.Mkdir(c.path(), 0o700))
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// ClaimOf returns the claim of the chip that has the file at path. That is named by a random text in the file, and by its inode. So it
// goes with a chip that is renamed, and not with a copy, which will have other needs.
func (s Store) ClaimOf(path string) (Claim, error) {
	c, err := s.claimAt(path)
	if isGone(err) {
		var f *os.File
		if f, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
			return c, err
		}
		_, err = f.WriteString(rand.Text()) // the first counts
		if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
			c, err = s.claimAt(path)
		}
	}
	return c, err
}

// claimAt fails with fs.ErrNotExist for the file of an earlier release, which is empty.
func (s Store) claimAt(path string) (Claim, error) {
	const textSize = 26
	text, err := os.ReadFile(path)
	var st unix.Stat_t
	if err == nil && len(text) < textSize {
		err = fs.ErrNotExist
	} else if err == nil {
		err = unix.Stat(path, &st)
	}
	if err != nil {
		return Claim{}, err
	}
	return Claim{s, fmt.Sprintf("%s%.16s-%d", chipPrefix, image.Sum(text[:textSize]), st.Ino)}, nil
}

// IsKnown reports whether the claim lists all that its chip needs.
func (c Claim) IsKnown() bool {
	_, err := os.Stat(c.path(keptName))
	return err == nil
}

// Begin is for a chip that has yet to run, and so needs nothing but its image.
func (c Claim) Begin(chipImage image.Hash) error {
	if err := c.make(); err != nil || c.IsKnown() {
		return err
	}
	hostfile.Leave(c.path(countedName), nil)
	return c.keep(Needs{chipImage: maybeTree})
}

func (c Claim) keep(n Needs) error {
	return c.store.writeError(errors.Join(hostfile.Write(c.path(keptName), n.records()), hostfile.SyncDir(c.store.path("claims"))))
}

// LastCount is when the last census ended, and the weight of what it kept. Begin counts as one that has kept nothing.
func (c Claim) LastCount() (time.Time, int64) {
	info, err := os.Stat(c.path(countedName))
	if err != nil {
		return time.Time{}, 0
	}
	weight, _ := strconv.ParseInt(string(hostfile.ReadUpTo(c.path(countedName), 32)), 10, 64) // or else the next comes sooner
	return info.ModTime(), weight
}

func leasePrefixOf(holder string) string {
	return fmt.Sprintf("%s%.32s-", leasePrefix, image.Sum([]byte(holder)))
}

// EndLeases ends those of a holder.
func (c Claim) EndLeases(holder string) error {
	names, err := namesIn(c.path())
	for _, name := range names {
		if rest, is := strings.CutPrefix(name, leasePrefixOf(holder)); is {
			err = errors.Join(err, unlessAbsent(os.Rename(c.path(name), c.path(holdPrefix+rest))))
		}
	}
	return err
}

// LeaseTerm is how long a holder on another machine has to name its files. The time may have passed while the chip could commit nothing.
// So a lease ends only once a census has succeeded after that, which shows that every kernel has run.
const LeaseTerm = 10 * time.Minute

// holds lists those that have ended, and the others.
func (c Claim) holds() (ended, open []string, _ error) {
	names, err := namesIn(c.path())
	counted, _ := c.LastCount()
	for _, name := range names {
		over := false
		switch {
		case strings.HasPrefix(name, holdPrefix):
			over = isUnlocked(c.path(name))
		case strings.HasPrefix(name, leasePrefix), strings.HasPrefix(name, draftPrefix):
			info, err := os.Stat(c.path(name))
			over = err == nil && counted.Sub(info.ModTime()) > LeaseTerm && isUnlocked(c.path(name))
		default:
			continue
		}
		if over {
			ended = append(ended, name)
		} else {
			open = append(open, name)
		}
	}
	return ended, open, err
}

// Listed is all that the claim lists now. It does not look inside trees.
func (c Claim) Listed() (Needs, error) {
	ended, open, err := c.holds()
	if err != nil {
		return nil, err
	}
	return c.read(slices.Concat(ended, open, []string{keptName})...)
}

func (c Claim) read(names ...string) (Needs, error) {
	n := Needs{}
	for _, name := range names {
		records, err := os.ReadFile(c.path(name))
		if unlessAbsent(err) != nil {
			return nil, err
		}
		n.addRecords(records)
	}
	return n, nil
}

// A process has one claim on each store, for the images that it makes or uses, and for its temporary chips. The folder is locked until it ends.
type process struct {
	mu    sync.Mutex
	claim Claim
	lock  *os.File
	hold  *Hold
}

var processes sync.Map // of each Store

func (s Store) process() *process {
	p, known := processes.Load(s)
	if !known {
		p, _ = processes.LoadOrStore(s, &process{hold: s.HoldForProcess()})
	}
	return p.(*process)
}

// KeepWhileRunning keeps files, which the store need not have yet, until this process ends.
func (s Store) KeepWhileRunning(files ...image.Hash) { s.process().hold.Files(files...) }

// thisBoot starts the names of the claims whose locks this process can see. The store may be shared with other machines.
var thisBoot = sync.OnceValue(func() string {
	return fmt.Sprintf("%s%.16s-", processPrefix, image.Sum(hostfile.ReadUpTo("/proc/sys/kernel/random/boot_id", 64)))
})

func (s Store) processClaim() (_ Claim, err error) {
	p := s.process()
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, err := os.Stat(p.claim.path()); p.lock != nil && err == nil {
		return p.claim, nil
	}
	p.lock.Close()
	name := fmt.Sprint(thisBoot(), rand.Text(), "-", time.Now().Unix())
	draft := Claim{s, draftPrefix + name} // which no sweep takes for a dead process's
	if p.lock, err = nil, draft.make(); err == nil {
		p.lock, err = lockFolder(draft.path(), unix.LOCK_EX)
	}
	if p.claim = (Claim{s, name}); err == nil {
		err = os.Rename(draft.path(), p.claim.path())
	}
	return p.claim, err
}

// endProcessClaim gives up all that this process has held.
func (s Store) endProcessClaim() {
	p := s.process()
	p.hold.Release()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lock.Close()
	p.lock = nil
}
