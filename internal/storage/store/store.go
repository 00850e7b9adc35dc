// Package store keeps immutable files on the host, named by their content: images, job folders as
// they were taken in, and carried-in programs. Any number of processes may use one store at once.
//
// Invariant: a file under objects/ is whole and on the disk before it gets its name, and never
// changes afterwards. So a name that exists can be trusted, even after a loss of power. Against a disk that
// goes bad, a Disk checks each file by its name before it is used, and guards it against writers afterwards (guard.go).
//
//	objects/HASH   the bytes of a file, or the index of a tree
//	images/NAME    the hash of a tree
//	folders/HASH-N what stat said of each file of a folder when it was last taken in
//	displaced/     old files of jobs' folders that may yet be written
//	checked/HASH   a receipt for the last check of a large file
//	translations/  the translator's cache
//	rig/           what tests and benchmarks have unpacked, fetched or remembered
//	tmp/           files on their way in
//	users/         links to each chip that outlives its command
//	claims/        what each chip and process needs, so that the rest can be removed
//	identity       a link to a random name
package store

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/lazy"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// HomeVariable is the environment variable that moves the store.
const HomeVariable = "ROOKERY_HOME"

// Store is the absolute path of a store.
type Store string

// Default opens the user's store: $ROOKERY_HOME, or rookery in the user's cache folder. It refuses a folder that holds other things.
func Default() (Store, error) {
	dir := os.Getenv(HomeVariable)
	if dir == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return "", fmt.Errorf("no folder to keep images in (%w): set %s", err, HomeVariable)
		}
		dir = filepath.Join(cache, "rookery")
	}
	if hostfile.CheckPrivate(dir, parts...) == nil && !isFree(dir) && !IsStore(dir) { // in this order, since another command may be making it
		return "", fmt.Errorf("%s has files in it and is not a store, so `rookery image prune` could remove them: set %s to a new folder, such as one inside it",
			dir, HomeVariable)
	}
	return Open(dir)
}

// signName names the empty folder by which a store is known. It is made first.
const signName = ".is-a-rookery-store"

// isFree reports whether a folder has nothing in it but empty folders, and what a new file system has. Or it is what is left of a
// store that was removed under a running command: the identity that that has given it again, and parts that it was putting files in.
func isFree(dir string) bool {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return isGone(err)
	}
	identity, _ := os.Readlink(dir + "/identity")
	wasStore := identityForm().MatchString(identity)
	return !slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		inside, err := os.ReadDir(dir + "/" + e.Name())
		switch name := e.Name(); {
		case name == "lost+found", wasStore && name == "identity", slices.Contains(parts, name) && hasPartMode(e):
			return false
		case wasStore && (name == "objects" || name == "tmp"):
			inside = slices.DeleteFunc(inside, func(e os.DirEntry) bool { return ownNames[name]().MatchString(e.Name()) })
		}
		return err != nil || len(inside) > 0
	})
}

// partMode is that of the parts which a store has made itself. The sticky bit means nothing in a private folder. It is a mark
// that, unlike the sign, no removal can take while it leaves a file.
const partMode = fs.ModeSticky | 0o700

func hasPartMode(e os.DirEntry) bool {
	info, err := e.Info()
	return err == nil && info.Mode() == fs.ModeDir|partMode
}

var identityForm = lazy.Regexp(`^[A-Z2-7]{26,}$`)

// parts are the folders of a store.
var parts = []string{"images", "folders", "histories", "marks", "displaced", "objects", "checked", "translations", "rig", "tmp", "users", "claims"}

// Open opens the store in dir, and makes it if it is missing. It refuses one that another user could change.
func Open(dir string) (Store, error) {
	dir, err := hostfile.Abs(dir)
	if err != nil {
		return "", err
	}
	if err := hostfile.MakePrivate(dir, parts...); err != nil {
		return "", fmt.Errorf("the store: %w; %s says where it is", err, HomeVariable)
	}
	if err := Store(dir).makeParts(parts...); err != nil {
		return "", fmt.Errorf("making the store: %w; set %s to a folder that you can write", err, HomeVariable)
	}
	_ = os.Chmod(Store(dir).path("users"), partMode) // it is a lock
	_ = Store(dir).lock(unix.LOCK_SH)                // where it cannot be had, Prune cannot have its own
	return Store(dir), nil
}

// IsStore reports whether a folder is a store, whoever's it is.
func IsStore(dir string) bool {
	_, err := os.Lstat(dir + "/" + signName)
	return err == nil
}

// MakesStore reports whether a folder that is no store would pass for one if it had something at a name.
func MakesStore(dir, name string) bool {
	return strings.ToLower(name) == signName && !IsStore(dir) // some file systems ignore case
}

// IsPart reports whether a store trusts what it has under a name. Of its own folders, only the rig's are for jobs to write.
func IsPart(name string) bool { return name != "rig" && slices.Contains(parts, name) }

// Parts lists the folders that the store trusts. Any of them may be a link to another disk.
func (s Store) Parts() (dirs []string) {
	for _, name := range parts {
		if IsPart(name) {
			dirs = append(dirs, s.path(name))
		}
	}
	return dirs
}

// makeParts makes those that are missing. Somebody else may have made the folder itself anew, if that had gone.
func (s Store) makeParts(names ...string) error {
	for _, name := range append([]string{signName}, names...) {
		if _, err := os.Stat(s.path(name)); err == nil {
			continue
		}
		for _, dir := range []string{string(s), s.path(name)} {
			if err := hostfile.MakePrivate(dir); err != nil {
				return err
			}
		}
		_ = os.Chmod(s.path(name), partMode) // not every file system has that
	}
	return nil
}

// Identity is the same for hosts that share the store, and for no others. It is empty if it cannot be had.
func (s Store) Identity() string {
	identity, err := os.Readlink(s.path("identity")) // first, since even a write that must fail waits for a disk that hangs
	if err != nil {
		_ = os.Symlink(rand.Text(), s.path("identity")) // the first one stays
		identity, _ = os.Readlink(s.path("identity"))
	}
	return identity
}

// AreApart reports whether two identities are sure to be those of two stores.
func AreApart(one, other string) bool { return one != other && one != "" && other != "" }

// Probe returns when the store's disk has taken a write. It makes no name, which would be in the way of whoever empties the store.
func (s Store) Probe() error {
	now := time.Now()
	return errors.Join(os.Chtimes(s.Scratch(), now, now), hostfile.SyncDir(s.Scratch()))
}

// ChangedSince reports whether a file may have come or gone since then.
func (s Store) ChangedSince(when time.Time) bool { return s.PartChangedSince("objects", when) }

// UsersChangedSince does so for Users.
func (s Store) UsersChangedSince(when time.Time) bool { return s.PartChangedSince("users", when) }

// PartChangedSince is the same for any of its folders.
func (s Store) PartChangedSince(part string, when time.Time) bool {
	var st unix.Stat_t
	return unix.Stat(s.path(part), &st) != nil || !stampOf(&st).settled(when)
}

// CheckPrivate is Open's check, for a store that was opened by an earlier command. One that has gone passes.
func (s Store) CheckPrivate() error {
	if err := hostfile.CheckPrivate(string(s), parts...); errors.Is(err, hostfile.ErrNotPrivate) {
		return fmt.Errorf("the store: %w", err)
	}
	return nil
}

func (s Store) path(names ...string) string {
	return filepath.Join(append([]string{string(s)}, names...)...)
}

func (s Store) object(h image.Hash) string { return string(s) + "/objects/" + h.String() }

// Translations is a folder for the translator's cache.
func (s Store) Translations() string { return s.path("translations") }

// Scratch is a folder for files on their way in.
func (s Store) Scratch() string { return s.path("tmp") }

// ErrUnreadable is in the error for a file that a store may well have, but cannot read now: for want of descriptors or memory,
// or for a fault of the disk. Nobody may take that file for lost, absent or empty.
var ErrUnreadable = errors.New("it cannot be read just now")

// unreadable hides the cause from errors.Is, or a failure to read might pass for a full disk.
func unreadable(cause error) error { return fmt.Errorf("%w: %v", ErrUnreadable, cause) }

// isGone reports whether an error shows that there is nothing at a name. Any other leaves that open.
func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) }

// unlessAbsent is for one to whom a missing file is as good as an empty one.
func unlessAbsent(err error) error {
	if isGone(err) {
		return nil
	}
	return err
}

// isWithout reports whether the store is sure not to hold h.
func (s Store) isWithout(h image.Hash) bool {
	_, err := os.Lstat(s.object(h))
	return h != image.Hash{} && isGone(err)
}

// Has reports whether the store is sure to hold the file or index h.
func (s Store) Has(h image.Hash) bool {
	if h == (image.Hash{}) {
		return true
	}
	_, err := os.Lstat(s.object(h))
	return err == nil
}

// Sync returns when all that the store holds would survive a loss of power.
func (s Store) Sync() error { return hostfile.SyncDir(s.path("objects")) }

// Put keeps data, and returns its name.
func (s Store) Put(data []byte) (h image.Hash, err error) {
	err = s.inHeldBatch(func(b *batch) error {
		h, err = b.put(data)
		return err
	})
	return h, err
}

// PutFile keeps a copy of the regular file at path, and describes it.
func (s ForFolders) PutFile(path string) (e image.Entry, err error) {
	err = s.inBatch(func(b *batch) error {
		b.reserved, b.hold = s.Reserved, s.Hold
		e, err = b.putFile(path)
		return err
	})
	return e, err
}

// PutTree keeps the index of what b holds, and returns its name.
func (s Store) PutTree(b *image.Builder) (image.Hash, error) { return s.Put(b.Index()) }

// Sum returns the name and length of what r holds.
func Sum(r io.Reader) (image.Hash, int64, error) {
	sum := sha256.New()
	size, err := io.Copy(sum, r)
	if size == 0 {
		return image.Hash{}, 0, err
	}
	return image.Hash(sum.Sum(nil)), size, err
}

// A fullError says that the store's disk is full, and what to do.
type fullError struct {
	store Store
	cause error
}

func (e fullError) Error() string {
	return fmt.Sprintf("the disk of the store %s is full: make room, or set %s to a folder on another disk: %v", e.store, HomeVariable, e.cause)
}

func (e fullError) Unwrap() error { return e.cause }

// writeError adds the remedy, once, to an error that a full disk has caused.
func (s Store) writeError(err error) error {
	if _, said := errors.AsType[fullError](err); !said && hostfile.IsFull(err) {
		return fullError{s, err}
	}
	return err
}
