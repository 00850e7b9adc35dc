package store

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A chip is found by a symbolic link to a file in its folder. That leads nowhere once the folder has been moved, so a hard link to
// the same file is a witness: its count of links shows that the chip is still somewhere. Across file systems there can be none, and
// a chip that cannot be found may be on a disk that is not mounted. Then its image and its jobs' folders are kept.
const witnessPrefix, imageSuffix = "witness-", ".image-"

// NeededBy says that a chip needs the store for as long as the file at path exists, which it makes if need be: see ClaimOf.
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
	if c, err := s.claimAt(path); err == nil {
		_ = os.RemoveAll(c.path())
	}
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
		// A copy of the store may have followed it. Prune refuses for as long as that file stays, so the name must never be missing.
		if info, err := os.Lstat(link); err == nil && info.Mode().IsRegular() {
			draft := s.path("users", "draft-"+rand.Text())
			if os.Symlink(path, draft) == nil && os.Rename(draft, link) != nil {
				os.Remove(draft)
			}
		}
		if err := os.Symlink(path, link); err != nil && !errors.Is(err, fs.ErrExist) {
			return s.writeError(err)
		}
	}
	return hostfile.SyncDir(s.path("users"))
}

// Users lists the state folders of the chips that need the store, and are where they were.
func (s Store) Users() []string {
	folder, err := os.Open(s.path("users"))
	if err != nil {
		return nil
	}
	defer folder.Close()
	names, _ := folder.Readdirnames(0) // it is only for advice
	var dirs []string
	for _, name := range names {
		if !strings.Contains(name, "-") { // those are of witnesses and trees, and may be many
			if target, _ := os.Readlink(s.path("users", name)); target != "" && s.standsForChip(userLink{name, target}) {
				dirs = append(dirs, filepath.Dir(target))
			}
		}
	}
	return dirs
}

// claimsLink is in the stores that 0.2.0 and 0.3.0 have used. It stands for no chip.
const claimsLink = "later-releases"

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
		if e.Name() != claimsLink {
			links = append(links, userLink{e.Name(), target})
		}
	}
	return links, nil
}

func isNoLink(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.EINVAL)
}

func (l userLink) isWitness() bool { return strings.HasPrefix(l.name, witnessPrefix) }

// treeOfLink is for a link that KeepFor has made for a tree.
func treeOfLink(name string) (tree image.Hash, is bool) {
	_, text, _ := strings.Cut(name, imageSuffix)
	return hashNamed(text)
}

// standsForChip is false for a link that leads nowhere, and for a witness of a file that has been removed.
func (s Store) standsForChip(link userLink) bool {
	var st unix.Stat_t
	err := unix.Stat(s.path("users", link.name), &st)
	return err != unix.ENOENT && (err != nil || !link.isWitness() || st.Nlink > 1)
}

// whereChipsWere ends a sentence with the folders that chips have left.
func (s Store) whereChipsWere(links []userLink) (text string) {
	for _, link := range links {
		if _, isOfTree := treeOfLink(link.name); link.target != "" && !isOfTree && !s.standsForChip(link) {
			text += ", or have come from " + filepath.Dir(link.target)
		}
	}
	return text
}

// removeDeadLinks removes the witnesses of chips that have gone, and the links to them that are of some age.
// Those of trees stay for nameOrphans.
func (s Store) removeDeadLinks(links []userLink, age time.Duration) (err error) {
	for _, link := range links {
		info, gone := os.Lstat(s.path("users", link.name))
		if _, isOfTree := treeOfLink(link.name); gone == nil && !isOfTree && (link.isWitness() || time.Since(info.ModTime()) >= age) && !s.standsForChip(link) {
			err = errors.Join(err, unlessAbsent(os.Remove(s.path("users", link.name))))
		}
	}
	return err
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
	var trees []image.Hash
	var lost []string
	for _, link := range links {
		if tree, is := treeOfLink(link.name); is && (link.target == "" || !s.standsForChip(link)) {
			trees, lost = append(trees, tree), append(lost, link.name)
		}
	}
	err := s.nameTogether(trees)
	for i := 0; i < len(lost) && err == nil; i++ {
		err = unlessAbsent(os.Remove(s.path("users", lost[i])))
	}
	return err
}

func (s Store) nameTogether(trees []image.Hash) error {
	var orphans image.Builder
	for _, tree := range trees {
		if s.isWithout(tree) {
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
