package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/image"
)

// A reader gathers what some claims list. It reads again only what has changed.
type reader struct {
	store    Store
	needs    Needs
	seen     map[string]stamp // by path
	unfolded map[image.Hash]bool
}

func newReader(s Store) *reader {
	return &reader{s, Needs{}, map[string]stamp{}, map[image.Hash]bool{}}
}

func (r *reader) add(n Needs) error {
	r.needs.Add(n)
	return r.store.unfold(r.needs, n.Trees(), r.unfolded)
}

func (r *reader) readClaim(c Claim, wanted func(name string) bool) error {
	names, err := namesIn(c.path())
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, holdPrefix) && !strings.HasPrefix(name, leasePrefix)
	})
	for _, name := range append(names, keptName) {
		var st unix.Stat_t
		if err := unix.Stat(c.path(name), &st); isGone(err) && strings.HasPrefix(name, leasePrefix) { // it has another name now
			return r.readClaim(c, wanted)
		} else if !wanted(name) || err == nil && r.seen[c.path(name)] == stampOf(&st) {
			continue
		}
		n, err := c.read(name)
		if err == nil {
			err = r.add(n)
		}
		if err != nil {
			return err
		}
		r.seen[c.path(name)] = stampOf(&st)
	}
	return nil
}

// A sweep removes what no image, chip or process needs. A store has one at a time, by the lock on users/. Commands of
// earlier releases, which make no claims, share that lock for as long as they run.
type sweep struct {
	*reader
	lock  *os.File
	freed int64
	// chips has the claims of those that exist. doubt says that one of them may need any file.
	chips map[Claim]bool
	doubt error
	// oldestProcess is when the first of the living processes made its claim.
	oldestProcess time.Time
	// alone says that there is no chip, and that no other command can run.
	alone bool
}

func (s Store) beginSweep(patience time.Duration) (*sweep, error) {
	lock, err := lockFolderWithin(s.path("users"), patience)
	if err == unix.EWOULDBLOCK {
		err = fmt.Errorf("another rookery command is using the store %s, and is pruning it or is of an earlier release: try again when it has ended", s)
	}
	return &sweep{reader: newReader(s), lock: lock, oldestProcess: time.Now()}, err
}

func (w *sweep) end() { w.lock.Close() }

// findChips returns the claims of the chips that are known to have been removed.
func (w *sweep) findChips(links []userLink) (removed map[Claim]bool) {
	s := w.store
	w.chips, removed = map[Claim]bool{}, map[Claim]bool{}
	var unknown []string
	moved := false
	for _, link := range links {
		if _, isOfTree := treeOfLink(link.name); isOfTree || !link.isWitness() && link.target == "" {
			continue
		}
		c, err := s.claimAt(s.path("users", link.name))
		switch {
		case !s.standsForChip(link):
			removed[c] = true
		case err == nil && c.IsKnown():
			w.chips[c] = true
		case link.isWitness():
			w.chips[c], moved = true, true
		default:
			w.chips[c], unknown = true, append(unknown, filepath.Dir(link.target))
		}
	}
	const why = "as one of an earlier release may, or a copy that is not running"
	switch w.doubt = s.checkUnwitnessed(links); {
	case len(unknown) > 0:
		w.doubt = fmt.Errorf("these chips may need any file of the store, %s; remove them first: %s", why, strings.Join(unknown, ", "))
	case moved:
		w.doubt = fmt.Errorf("a chip that has been moved may need any file of the store, %s; remove it first. It may be in `previous` of one that was upgraded%s", why, s.whereChipsWere(links))
	}
	return removed
}

// removeDeadClaims also removes those that have not changed for some time, if their chip or process may be elsewhere.
func (w *sweep) removeDeadClaims(links []userLink, patience time.Duration) error {
	s := w.store
	names, err := namesIn(s.path("claims"))
	removed := w.findChips(links)
	for _, name := range names {
		c := Claim{s, name}
		info, gone := os.Lstat(c.path())
		if gone != nil || !info.IsDir() || w.chips[c] {
			continue
		}
		if isUnlocked(c.path()) && (removed[c] || strings.HasPrefix(name, thisBoot()) || time.Since(info.ModTime()) > patience) {
			err = errors.Join(err, os.RemoveAll(c.path()))
		} else if began, _ := strconv.ParseInt(name[strings.LastIndexByte(name, '-')+1:], 10, 64); strings.HasPrefix(name, processPrefix) {
			w.oldestProcess = time.Unix(min(began, w.oldestProcess.Unix()), 0)
		}
	}
	return err
}

// addImages comes after removeDeadClaims, since a process holds an image until it has named it.
func (w *sweep) addImages() error {
	trees := Needs{}
	links, err := w.store.userLinks()
	for _, link := range links {
		if tree, is := treeOfLink(link.name); is {
			trees.AddTrees(tree)
		}
	}
	names, unlisted := w.store.Names()
	for _, name := range names {
		tree, damage := w.store.Named(name)
		if damage == nil {
			_, damage = w.store.readTree(tree)
		}
		if trees.AddTrees(tree); !errors.Is(damage, ErrNoImage) {
			err = errors.Join(err, damage)
		}
	}
	return errors.Join(err, unlisted, w.add(trees))
}

// needed reads the claims as they are now.
func (w *sweep) needed() (Needs, error) {
	links, err := w.store.userLinks()
	names, unlisted := namesIn(w.store.path("claims"))
	for _, name := range names {
		if name != fenceName {
			err = errors.Join(err, w.readClaim(Claim{w.store, name}, func(string) bool { return true }))
		}
	}
	w.findChips(links)
	return w.needs, errors.Join(err, unlisted, w.doubt)
}

// removeObjects asks about each one that nothing needs, the newest first, whether it is to stay all the same.
func (w *sweep) removeObjects(stays func(image.Hash, os.FileInfo) bool) error {
	s := w.store
	all, err := s.Objects()
	if err = errors.Join(err, w.addImages()); err == nil {
		_, err = w.needed()
	}
	if err != nil {
		return err
	}
	infos := map[image.Hash]os.FileInfo{}
	all = slices.DeleteFunc(all, func(h image.Hash) bool {
		if !w.needs.Has(h) {
			infos[h], _ = os.Lstat(s.object(h)) // or else it stays
		}
		return infos[h] == nil
	})
	slices.SortFunc(all, func(a, b image.Hash) int { return infos[b].ModTime().Compare(infos[a].ModTime()) })
	var due []image.Hash
	for _, h := range all {
		if !stays(h, infos[h]) {
			due = append(due, h)
		}
	}
	removed, err := s.fence().remove(s.path("objects"), "", due, w.needed)
	for _, h := range removed {
		if w.freed += infos[h].Size(); infos[h].Size() > checkedEachTime {
			os.Remove(s.receipt(h))
			os.Remove(s.sumsFile(h))
		}
	}
	return err
}

// removeFrom asks the same about all that the store has put in one of its parts.
func (w *sweep) removeFrom(part string, stays func(os.FileInfo) bool) (err error) {
	for _, info := range slices.Backward(Spare(w.store).list(part)) {
		if own := ownNames[part]; own != nil && !own().MatchString(info.Name()) || stays(info) {
			continue
		}
		path := w.store.path(part, info.Name())
		w.freed += sizeOfFiles(path)
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
