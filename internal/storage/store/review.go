package store

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A Review is the right to take files out of a claim. A claim has one at a time.
type Review struct {
	Claim
	lock *os.File
	// ended are the holds that had when it began.
	ended []string
	// held follows the others, and all that are made later.
	held *reader
}

// ErrUnderReview says that another has that right.
var ErrUnderReview = errors.New("another census is under way")

// Review begins one, which lasts until Close.
func (c Claim) Review() (*Review, error) {
	if err := c.make(); err != nil {
		return nil, err
	}
	lock, err := lockFolder(c.path(), unix.LOCK_EX|unix.LOCK_NB)
	if err == unix.EWOULDBLOCK {
		return nil, ErrUnderReview
	} else if err != nil {
		return nil, err
	}
	r := &Review{Claim: c, lock: lock, held: newReader(c.store)}
	if r.ended, _, err = c.holds(); err != nil {
		r.Close()
		return nil, err
	}
	slices.Sort(r.ended)
	return r, nil
}

// Close ends the review.
func (r *Review) Close() { r.lock.Close() }

// Claimed is all that the chip may have been told of before the review began.
func (r *Review) Claimed() (Needs, error) { return r.read(append(slices.Clip(r.ended), keptName)...) }

// Held is all that anybody has held since the review began, with the files of its trees. The caller must not change it.
func (r *Review) Held() (Needs, error) {
	locked, err := r.lock.Stat()
	if now, gone := os.Stat(r.path()); err != nil || gone != nil || !os.SameFile(locked, now) {
		return nil, errors.New("the store has been emptied")
	}
	err = r.held.readClaim(r.Claim, func(name string) bool {
		_, hadEnded := slices.BinarySearch(r.ended, name)
		return !hadEnded && name != keptName
	})
	return r.held.needs, err
}

// Keep puts what a census has found in the place of what was Claimed.
func (r *Review) Keep(n Needs, chipImage image.Hash) error {
	ofImage := Needs{chipImage: maybeTree}
	if err := errors.Join(r.store.Unfold(ofImage), r.keep(n)); err != nil {
		return err
	}
	hostfile.Leave(r.path(countedName), strconv.AppendInt(nil, r.store.Weight(n.Without(ofImage)), 10))
	return r.removeEnded()
}

func (r *Review) removeEnded() (err error) {
	for _, name := range r.ended {
		err = errors.Join(err, unlessAbsent(os.Remove(r.path(name))))
	}
	return err
}

// RemoveFrom removes the names of some files from a folder that is the chip's alone, but for those that are Held.
func (r *Review) RemoveFrom(dir string, files []image.Hash) error {
	_, err := fence(r.path(fenceName)).remove(dir, "", files, r.Held)
	return err
}

// RemoveSpares is RemoveFrom for second copies.
func (r *Review) RemoveSpares(p Spare, files []image.Hash) error {
	if len(files) > 0 {
		os.Remove(Store(p).path("ledger")) // so that they are listed again
	}
	return r.RemoveFrom(Store(p).path("objects"), files)
}

// RemoveLinks undoes KeepFor for all trees of the chip at path that are neither needed nor Held.
func (r *Review) RemoveLinks(path string, needed Needs) error {
	prefix := image.Sum([]byte(path)).String() + imageSuffix
	names, err := namesIn(r.store.path("users"))
	if err != nil {
		return err
	}
	var trees []image.Hash
	for _, name := range names {
		if tree, is := treeOfLink(name); is && name == prefix+tree.String() && !needed.Has(tree) {
			trees = append(trees, tree)
		}
	}
	_, err = fence(r.path(fenceName)).remove(r.store.path("users"), prefix, trees, r.Held)
	return err
}

// A Tally follows how a claim grows, and keeps its holds few.
type Tally struct {
	// Image is the chip's. It has no weight, since no census could free it.
	Image image.Hash
	// Weight is that of the claim, as of the last Merge.
	Weight int64
	// GrewAt is when that last found more.
	GrewAt time.Time

	kept Needs
	of   stamp // of the file that has those
}

// Merge moves the files of holds that have ended to those that the claim keeps.
func (t *Tally) Merge(c Claim) error {
	var st unix.Stat_t
	if ended, _, err := c.holds(); err != nil || unix.Stat(c.path(keptName), &st) != nil || len(ended) == 0 && stampOf(&st) == t.of {
		return err
	}
	r, err := c.Review()
	if err != nil {
		return err
	}
	defer r.Close()
	f, err := os.OpenFile(c.path(keptName), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	if err = unix.Fstat(int(f.Fd()), &st); err != nil {
		return err
	}
	if stampOf(&st) != t.of {
		t.kept, t.Weight = Needs{t.Image: maybeTree}, 0
		if err = c.store.Unfold(t.kept); err == nil {
			_, err = t.add(c, keptName)
		}
	}
	t.of = stamp{}
	more, failure := t.add(c, r.ended...)
	if err = errors.Join(err, failure); err == nil && len(more) > 0 {
		_, err = f.WriteAt(more.records(), st.Size-st.Size%int64(recordSize))
		err = errors.Join(err, f.Sync(), unix.Fstat(int(f.Fd()), &st))
	}
	if err != nil {
		return err
	}
	t.of = stampOf(&st)
	return r.removeEnded()
}

// add reads some files of a claim, and returns what is new in them.
func (t *Tally) add(c Claim, names ...string) (Needs, error) {
	all, err := c.read(names...)
	isNew := func(h image.Hash) bool { return !t.kept.Has(h) || t.kept[h] < all[h] }
	if all = all.Where(isNew); err == nil {
		err = c.store.Unfold(all)
	}
	more := all.Where(isNew)
	if len(more) > 0 {
		t.Weight, t.GrewAt = t.Weight+c.store.Weight(more), time.Now()
	}
	t.kept.Add(more)
	return more, err
}
