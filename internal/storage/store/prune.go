package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A chip's log may name any file that was ever in the store, so nothing is removed while there is a chip.
// A process that has opened the store holds a shared lock on it until it ends, which covers temporary
// chips and files on their way in. A chip that outlives its command leaves a link to its state.

var locks sync.Map // of each open Store, an *os.File

func (s Store) lock(how int) error {
	dir, held := locks.Load(s)
	if !held {
		f, err := os.Open(s.path("users")) // the store itself may be open for others to read, and so to lock
		if err != nil {
			return err
		}
		if dir, held = locks.LoadOrStore(s, f); held {
			f.Close()
		}
	}
	for {
		if err := unix.Flock(int(dir.(*os.File).Fd()), how); err != unix.EINTR {
			return err
		}
	}
}

// A chip is found by a symbolic link to a file in its folder. That leads nowhere once the folder has been moved, so a hard link to
// the same file is a witness: its count of links shows that the chip is still somewhere. Across file systems there can be none, and
// a chip that cannot be found may be on a disk that is not mounted. Then its image and its jobs' folders are kept.
const witnessPrefix, imageSuffix = "witness-", ".image-"

// NeededBy keeps Prune from removing anything for as long as the file at path exists, which it makes if need be.
// trees are kept even after that, if it cannot be told whether the file has only been moved.
func (s Store) NeededBy(path string, trees ...image.Hash) error {
	var st unix.Stat_t
	if unix.Stat(path, &st) != nil {
		if err := errors.Join(os.WriteFile(path, nil, 0o600), unix.Stat(path, &st)); err != nil {
			return err
		}
	}
	if s.witness(path, &st) {
		trees = nil
	}
	return s.KeepFor(path, trees...)
}

// Release undoes a NeededBy that had a witness, just before the file is removed for good. What it leaves goes with the next Prune.
func (s Store) Release(path string) {
	var st unix.Stat_t
	if unix.Stat(path, &st) == nil && s.witness(path, &st) {
		_ = os.Remove(s.path("users", fmt.Sprint(witnessPrefix, st.Ino)))
		_ = os.Remove(s.path("users", image.Sum([]byte(path)).String()))
	}
}

// witness reports whether the file at path has one. The name alone proves nothing: in a store that has been copied or restored, it is a copy's.
func (s Store) witness(path string, of *unix.Stat_t) bool {
	name := s.path("users", fmt.Sprint(witnessPrefix, of.Ino))
	var st unix.Stat_t
	if unix.Lstat(name, &st) == nil && st.Nlink == 1 {
		_ = os.Remove(name) // it stands for no chip
	}
	return os.Link(path, name) == nil || unix.Lstat(name, &st) == nil && st.Dev == of.Dev && st.Ino == of.Ino
}

// KeepFor keeps trees even if the file at path seems to have been removed, as it does after a move to another file system.
func (s Store) KeepFor(path string, trees ...image.Hash) error {
	links := []string{s.path("users", image.Sum([]byte(path)).String())}
	for _, h := range trees {
		links = append(links, links[0]+imageSuffix+h.String())
	}
	for _, link := range links {
		if info, err := os.Lstat(link); err == nil && info.Mode().IsRegular() {
			_ = os.Remove(link) // a copy of the store has followed it. If it stays, Prune refuses
		}
		if err := os.Symlink(path, link); err != nil && !errors.Is(err, fs.ErrExist) {
			return s.writeError(err)
		}
	}
	return hostfile.SyncDir(s.path("users"))
}

// pruned lists the folders that Prune goes through.
var pruned = []string{"folders", "histories", "marks", "displaced", "objects", "checked", "translations", "rig", "tmp", "users"}

// ownNames match what a store puts in those of its parts that are named as a person might name a folder. Earlier builds made a store of
// any folder, so the user may have files there.
var ownNames = map[string]*regexp.Regexp{
	"objects": regexp.MustCompile(`[0-9a-f]{64}`),
	"folders": regexp.MustCompile(`[0-9a-f]{64}`),
	"checked": regexp.MustCompile(`[0-9a-f]{64}`),
	"users":   regexp.MustCompile(`[0-9a-f]{64}|^` + witnessPrefix + `[0-9]+$`),
	"tmp":     regexp.MustCompile(`[0-9a-f]{64}|^(debs-|\.rookery-[a-z]+-)[0-9]+$|^[0-9]{5,10}$`),
}

// Prune removes all but the named images and the histories of folders that exist, and returns how many bytes that freed.
func (s Store) Prune() (freed int64, err error) {
	defer func() { err = errors.Join(err, s.lock(unix.LOCK_SH)) }()
	if s.lock(unix.LOCK_EX|unix.LOCK_NB) != nil {
		return 0, fmt.Errorf("another rookery command is using the store %s: try again when it has ended", s)
	}
	links, err := s.userLinks()
	if err != nil {
		return 0, err
	}
	if users, left := s.findUsers(links); len(users) > 0 {
		return 0, fmt.Errorf("these chips may need any file of the store; stop and remove them first: %s", strings.Join(users, ", "))
	} else if len(left) > 0 {
		return 0, fmt.Errorf("a chip that may need any file of the store has been moved from %s; stop and remove it first", strings.Join(left, " or "))
	}
	if err := s.checkUnwitnessed(links); err != nil {
		return 0, err
	}
	if err := s.checkDisplaced(); err != nil {
		return 0, err
	}
	if err := s.nameOrphans(links); err != nil {
		return 0, err
	}
	keep, err := s.namedFiles()
	if err != nil {
		return 0, err
	}
	for _, sub := range pruned {
		entries, _ := os.ReadDir(s.path(sub))
		for _, e := range entries {
			if own := ownNames[sub]; own != nil && !own.MatchString(e.Name()) {
				continue
			}
			if sub == "objects" && keep[e.Name()] {
				continue
			}
			size := sizeOfFiles(s.path(sub, e.Name()))
			if err := os.RemoveAll(s.path(sub, e.Name())); err != nil {
				return freed, err
			}
			freed += size
		}
		if err := hostfile.SyncDir(s.path(sub)); err != nil {
			return freed, err
		}
	}
	return freed, nil
}

// sizeOfFiles adds up the file at path, or all those below it. It is only for telling the user.
func sizeOfFiles(path string) (size int64) {
	_ = filepath.WalkDir(path, func(_ string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			if info, err := e.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// Users lists the state folders of the chips that need the store, and are where they were.
func (s Store) Users() []string {
	folder, err := os.Open(s.path("users"))
	if err != nil {
		return nil
	}
	defer folder.Close()
	names, _ := folder.Readdirnames(0) // it is only for advice
	var links []userLink
	for _, name := range names {
		if !strings.Contains(name, "-") { // those are of witnesses and trees, and may be many
			target, _ := os.Readlink(s.path("users", name))
			links = append(links, userLink{name, target})
		}
	}
	dirs, _ := s.findUsers(links)
	return dirs
}

// A userLink is what users/ has at a name. A witness has no target.
type userLink struct{ name, target string }

// userLinks fails unless it has read them all, since one that is overlooked would cost a chip its files.
func (s Store) userLinks() (links []userLink, _ error) {
	entries, err := os.ReadDir(s.path("users"))
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		target, err := os.Readlink(s.path("users", e.Name()))
		if err != nil && !isNoLink(err) {
			return nil, err
		}
		links = append(links, userLink{e.Name(), target})
	}
	return links, nil
}

func isNoLink(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.EINVAL)
}

// findUsers also says where chips may have been moved from, if some chip that cannot be found still exists.
func (s Store) findUsers(links []userLink) (dirs, left []string) {
	witnessed := false
	for _, link := range links {
		var st unix.Stat_t
		switch err := unix.Stat(s.path("users", link.name), &st); {
		case strings.HasPrefix(link.name, witnessPrefix):
			witnessed = witnessed || err != nil || st.Nlink > 1
		case link.target == "", strings.Contains(link.name, imageSuffix):
		case err == unix.ENOENT:
			left = append(left, filepath.Dir(link.target))
		default:
			dirs = append(dirs, filepath.Dir(link.target))
		}
	}
	if !witnessed {
		return dirs, nil
	}
	return dirs, left
}

// checkUnwitnessed fails for a link that a copy of the store has made a plain file of. Only the user can tell whether its chip still exists.
func (s Store) checkUnwitnessed(links []userLink) (err error) {
	for _, link := range links {
		if link.target == "" && new(image.Hash).UnmarshalText([]byte(link.name)) == nil {
			err = errors.Join(err, fmt.Errorf("%s was a link to a chip, which may need any file of the store, until the store was copied; "+
				"if that chip has been removed, remove this too", s.path("users", link.name)))
		}
	}
	return err
}

// OrphansPrefix starts the names that nameOrphans gives.
const OrphansPrefix = "of-lost-chips-"

// nameOrphans gathers in one image all that chips need which cannot be shown to be gone. Their user can then remove that.
func (s Store) nameOrphans(links []userLink) error {
	var orphans image.Builder
	for _, link := range links {
		var tree image.Hash
		if _, text, _ := strings.Cut(link.name, imageSuffix); tree.UnmarshalText([]byte(text)) != nil || s.isWithout(tree) {
			continue
		}
		files, err := s.Files(tree)
		if err != nil {
			return err
		}
		for _, h := range files {
			if info, lost := os.Lstat(s.object(h)); lost == nil {
				err = cmp.Or(err, orphans.Add(h.String(), image.Entry{Mode: image.Regular | 0o400, Content: h, Size: info.Size()}))
			} else {
				err = cmp.Or(err, unlessAbsent(lost))
			}
		}
		if err != nil {
			return err
		}
	}
	if len(orphans.Names("")) == 0 {
		return nil
	}
	all, err := s.PutTree(&orphans)
	if err != nil {
		return err
	}
	return s.SetName(OrphansPrefix+all.String()[:8], all)
}

func (s Store) namedFiles() (map[string]bool, error) {
	files := map[string]bool{}
	names, err := s.Names()
	for _, name := range names {
		tree, err := s.Named(name)
		if err != nil {
			return nil, err
		}
		contents, err := s.Contents(tree)
		if err != nil {
			return nil, err
		}
		for _, h := range append(contents, tree) {
			files[h.String()] = true
		}
	}
	return files, err
}
