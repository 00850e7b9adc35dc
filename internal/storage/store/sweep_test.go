package store

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rookery/internal/storage/image"
)

// newChip returns the file by which a store knows a chip that needs nothing yet.
func newChip(t *testing.T, s Store) (path string, c Claim) {
	path = t.TempDir() + "/uses-store"
	c = must(s.ClaimOf(path))
	check(t, c.Begin(image.Hash{}))
	check(t, s.NeededBy(path))
	return path, c
}

// dropAll is a census that finds nothing.
func dropAll(t *testing.T, c Claim) {
	r := must(c.Review())
	defer r.Close()
	check(t, r.Keep(Needs{}, image.Hash{}))
	must(c.store.Prune())
}

func TestAFileStaysUntilACensusHasBegunAfterItsHold(t *testing.T) {
	s := must(Open(t.TempDir()))
	chip, c := newChip(t, s)
	_, tree := stampedFolder(t, s, "one")
	hold := s.HoldFor(chip)
	hold.Trees(tree)
	stays := func(when string) {
		if must(s.Prune()); !s.IsWhole(tree) {
			t.Fatal("the tree has gone ", when)
		}
	}
	dropAll(t, c)
	stays("while it was held")
	r := must(c.Review())
	hold.Release()
	check(t, r.Keep(Needs{}, image.Hash{}))
	r.Close()
	stays("by a census that began while it was held")
	var tally Tally
	if check(t, tally.Merge(c)); tally.Weight != 2*weightOf(1) || len(must(os.ReadDir(c.path()))) != 2 {
		t.Errorf("after a merge the claim weighs %d, and has %v", tally.Weight, must(os.ReadDir(c.path())))
	}
	check(t, os.Rename(chip, chip+".moved"))
	stays("when its chip was moved")
	if dropAll(t, c); len(must(s.Objects())) > 0 {
		t.Error("it has never gone")
	}
}

func TestALeaseOutlastsItsCall(t *testing.T) {
	s := must(Open(t.TempDir()))
	chip, c := newChip(t, s)
	check(t, os.Remove(c.path(countedName)))
	files := map[string]image.Hash{}
	for _, holder := range []string{"polite", "dead"} {
		lease := s.LeaseFor(chip, holder)
		files[holder] = must(s.Put([]byte(holder)))
		lease.Files(files[holder])
		long := time.Now().Add(-2 * LeaseTerm)
		check(t, os.Chtimes(c.path(lease.prefix+lease.Name()), long, long))
		lease.Release()
	}
	check(t, c.EndLeases("polite"))
	if dropAll(t, c); s.Has(files["polite"]) || !s.Has(files["dead"]) {
		t.Error("the first census must free just the file whose lease was ended")
	}
	if dropAll(t, c); s.Has(files["dead"]) {
		t.Error("a lease never runs out")
	}
}

func TestAFileThatIsFoundUnderAHoldIsNotSweptAway(t *testing.T) {
	t.Parallel()
	s := must(Open(t.TempDir()))
	chip, _ := newChip(t, s)
	var files, found []image.Hash
	for i := range 2000 {
		files = append(files, image.Sum(fmt.Append(nil, i)))
		check(t, os.WriteFile(s.object(files[i]), nil, 0o400))
	}
	var sweeping sync.WaitGroup
	sweeping.Go(func() { must(s.Prune()) })
	holder := ForFolders{Store: s, Hold: s.HoldFor(chip)}
	for _, h := range files {
		if holder.Has(h) {
			found = append(found, h)
		}
	}
	sweeping.Wait()
	if lost := s.Lacking(found); len(lost) > 0 {
		t.Errorf("%d of the %d that were found have gone", len(lost), len(found))
	}
}

func TestARemoverThatWasStoppedRemovesNothingThatIsHeldMeanwhile(t *testing.T) {
	t.Parallel()
	s := must(Open(t.TempDir()))
	chip, _ := newChip(t, s)
	h := must(s.Put([]byte("one")))
	holder, found := ForFolders{Store: s, Hold: s.HoldFor(chip)}, false
	must(s.fence().remove(s.path("objects"), "", []image.Hash{h}, func() (Needs, error) {
		if _, err := os.Lstat(string(s.fence())); err == nil { // it has read the holds, and is stopped
			found = holder.Has(h)
		}
		return nil, nil
	}))
	if !found || !s.Has(h) {
		t.Errorf("found: %v; there now: %v", found, s.Has(h))
	}
}

func TestTrimKeepsTheNewestOfWhatNothingNeeds(t *testing.T) {
	s := must(Open(t.TempDir()))
	put := func(path string, days int) string {
		then := time.Now().AddDate(0, 0, -days)
		check(t, os.WriteFile(path, make([]byte, 1<<20), 0o600))
		check(t, os.Chtimes(path, then, then))
		return path
	}
	name := func(text string) image.Hash { return image.Sum([]byte(text)) }
	s.KeepWhileRunning(name("in use"))
	stays := map[string]bool{
		put(s.object(name("dropped")), 0): false, put(s.object(name("new")), 1): true, put(s.object(name("old")), 2): false, put(s.object(name("in use")), 3): true,
		put(s.path("rig", "newest"), 1): true, put(s.path("rig", "new"), 2): true, put(s.path("rig", "old"), 3): false, put(s.Rig("in use"), 4): true,
		put(s.path("tmp", "debs-1"), 0): true, put(s.path("tmp", "debs-2"), 2): false,
	}
	if freed := must(s.trim(Needs{name("dropped"): plainFile}, 0, 1<<20)); freed != 4<<20 {
		t.Errorf("it has freed %d bytes", freed)
	}
	for path, should := range stays {
		if _, err := os.Stat(path); (err == nil) != should {
			t.Errorf("%s should stay: %v, but: %v", path, should, err)
		}
	}
}

func TestAForgottenFileIsMappedOnlyUntilItsLastUse(t *testing.T) {
	s := must(Open(t.TempDir()))
	h, disk := must(s.Put([]byte("one"))), s.Disk()
	disk.mappings = new(atomic.Int64)
	disk.Guard()
	mapped := disk.Map(h)
	disk.Forget(func(image.Hash) bool { return true })
	must(s.Prune())
	runtime.GC()
	if used, _ := disk.UsedSince(0); string(mapped.Bytes) != "one" || len(used)+len(disk.Unstored()) > 0 {
		t.Errorf("the mapping has %q, and the disk would keep %v and put back %v", mapped.Bytes, used, disk.Unstored())
	}
	runtime.KeepAlive(mapped)
	isOpen := func() bool {
		disk.guard.mu.Lock()
		defer disk.guard.mu.Unlock()
		return len(disk.guard.leases) > 0 || disk.mappings.Load() > 0
	}
	for began := time.Now(); isOpen(); runtime.GC() {
		if time.Since(began) > time.Minute {
			t.Fatal("it stays mapped or open")
		}
	}
}
