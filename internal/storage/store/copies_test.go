package store

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/hostfile/disktest"
	"rookery/internal/storage/image"
)

// stampedFolder has one file, which the store remembers.
func stampedFolder(t *testing.T, s Store, content string) (dir string, tree image.Hash) {
	dir = t.TempDir()
	check(t, os.WriteFile(dir+"/a", []byte(content), 0o600))
	awaitSettled(t, dir)
	return dir, must(s.TakeInImage(dir))
}

func TestAFileThatTheStoreHasLostIsTakenInAgain(t *testing.T) {
	s := must(Open(t.TempDir()))
	dir, _ := stampedFolder(t, s, "one")
	h := image.Sum([]byte("one"))
	check(t, os.Remove(s.object(h)))
	if must(s.TakeInImage(dir)); !s.Has(h) {
		t.Error("the file is still missing")
	}
}

func TestAnImageThatHasLostAFileIsRefused(t *testing.T) {
	s := must(Open(t.TempDir()))
	_, tree := stampedFolder(t, s, "one")
	check(t, s.SetName("x", tree))
	check(t, os.Remove(s.object(image.Sum([]byte("one")))))
	if _, err := s.Resolve("x"); err == nil {
		t.Error("it is given to a chip")
	}
}

func TestPruneSparesAChipThatWasMoved(t *testing.T) {
	s, root := must(Open(t.TempDir())), t.TempDir()
	_, tree := stampedFolder(t, s, "one")
	check(t, os.Mkdir(root+"/old", 0o700))
	check(t, os.WriteFile(root+"/old/chip", nil, 0o600))
	check(t, s.NeededBy(root+"/old/chip"))
	check(t, os.Rename(root+"/old", root+"/new"))
	if _, err := s.Prune(); err == nil || !s.Has(tree) {
		t.Fatal("pruned under a chip")
	}
	check(t, s.NeededBy(root+"/new/chip"))
	check(t, os.RemoveAll(root+"/new"))
	if must(s.Prune()); s.Has(tree) {
		t.Error("a chip that was moved and then removed still counts")
	}
}

func TestPruneOfARestoredStoreSparesAChipThatWasMoved(t *testing.T) {
	s, root := must(Open(t.TempDir())), t.TempDir()
	_, tree := stampedFolder(t, s, "one")
	check(t, os.Mkdir(root+"/old", 0o700))
	check(t, s.NeededBy(root+"/old/chip", tree))
	for _, e := range must(os.ReadDir(s.path("users"))) {
		if e.Type().IsRegular() { // as a copy of the store has it
			check(t, os.Remove(s.path("users", e.Name())))
			check(t, os.WriteFile(s.path("users", e.Name()), nil, 0o600))
		}
	}
	check(t, s.NeededBy(root+"/old/chip", tree))
	check(t, os.Rename(root+"/old", root+"/new"))
	if _, err := s.Prune(); err == nil || !s.Has(tree) {
		t.Fatal("pruned under a chip")
	}
}

func TestPruneSparesAChipWhoseLinkACopyHasFollowed(t *testing.T) {
	s, chip := must(Open(t.TempDir())), t.TempDir()+"/chip"
	_, tree := stampedFolder(t, s, "one")
	check(t, s.NeededBy(chip, tree))
	for _, e := range must(os.ReadDir(s.path("users"))) {
		check(t, os.Remove(s.path("users", e.Name())))
		check(t, os.WriteFile(s.path("users", e.Name()), nil, 0o600))
	}
	spares := func(when string) {
		if _, err := s.Prune(); err == nil || !s.Has(tree) {
			t.Fatalf("pruned under a chip %s", when)
		}
	}
	spares("before it has claimed the store again")
	check(t, s.NeededBy(chip, tree))
	spares("that has claimed the store again")
	check(t, os.Remove(chip))
	if _, err := s.Prune(); err != nil || s.Has(tree) {
		t.Errorf("it has kept the files of a chip that is gone: %v", err)
	}
}

func TestPruneKeepsTheImageOfAChipOnAnotherDisk(t *testing.T) {
	s := must(Open(t.TempDir()))
	state, err := os.MkdirTemp("/dev/shm", "rookery-test-")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(state)
	var here, there unix.Stat_t
	if unix.Stat(string(s), &here) != nil || unix.Stat(state, &there) != nil || here.Dev == there.Dev {
		t.Skip("there is no second file system")
	}
	_, tree := stampedFolder(t, s, "one")
	check(t, s.NeededBy(state+"/chip", tree))
	check(t, os.Remove(state+"/chip")) // which is how a disk looks that is not mounted
	must(s.Prune())
	names := must(s.Names())
	if !s.IsWhole(tree) || len(names) != 1 {
		t.Fatalf("the images are %q", names)
	}
	check(t, s.RemoveName(names[0]))
	if must(s.Prune()); s.Has(tree) {
		t.Error("the image cannot be got rid of")
	}
}

func TestAFileThatTheStoreCannotKeepIsHeldInMemory(t *testing.T) {
	from, s := must(Open(t.TempDir())), must(Open(t.TempDir()))
	h := must(from.Put([]byte("one")))
	check(t, os.Remove(s.Scratch()))
	check(t, os.WriteFile(s.Scratch(), nil, 0o600)) // nothing can be written below that
	disk := s.Disk()
	disk.Fetch = func(h image.Hash, into Receiver) error { return from.CopyTo(into, []image.Hash{h}) }
	if data := must(disk.Read(h)); string(data) != "one" || cap(data) != image.PageSize {
		t.Errorf("got %q, with room for %d", data, cap(data))
	}
}

func TestAFetchHoldsUpNoOtherFile(t *testing.T) {
	s := must(Open(t.TempDir()))
	there, disk := must(s.Put([]byte("one"))), s.Disk()
	disk.Fetch = func(image.Hash, Receiver) error {
		if !disk.mu.TryLock() {
			t.Fatal("the Disk is locked")
		}
		disk.mu.Unlock()
		must(disk.Read(there))
		return os.ErrNotExist
	}
	if _, err := disk.Read(image.Sum([]byte("two"))); err == nil {
		t.Error("a file came from nowhere")
	}
}

func TestADamagedFileIsSentOnlyOnce(t *testing.T) {
	from, to := must(Open(t.TempDir())), must(Open(t.TempDir()))
	h := must(from.Put([]byte("one")))
	check(t, os.Chmod(from.object(h), 0o600))
	check(t, os.WriteFile(from.object(h), []byte("onf"), 0))
	var wire bytes.Buffer
	check(t, from.Send(&wire, []image.Hash{h}))
	if err := to.Receive(&wire, []image.Hash{h}); err == nil || from.Has(h) || to.Has(h) {
		t.Errorf("%v; the sender has it: %v", err, from.Has(h))
	}
}

func TestSparesMakeWayForNewOnes(t *testing.T) {
	s, p := must(Open(t.TempDir())), Spare(t.TempDir()+"/files")
	var files []image.Hash
	for i, letter := range []string{"a", "b", "c"} {
		content := strings.Repeat(letter, 1000)
		_, tree := stampedFolder(t, s, content)
		check(t, p.Keep(s, []image.Hash{tree}, image.Hash{}))
		files = append(files, image.Sum([]byte(content)))
		long := time.Now().Add(time.Duration(i-3) * time.Hour)
		check(t, os.Chtimes(Store(p).object(files[i]), long, long))
	}
	if p.makeRoom(blockSize, nil, evictOldest); len(Store(p).Lacking(files)) > 0 {
		t.Fatal("spares have gone though there is room")
	}
	p.makeRoom(1<<60, files[1:2], evictOldest)
	if lacking := Store(p).Lacking(files); !slices.Equal(lacking, []image.Hash{files[0], files[2]}) {
		t.Errorf("of %v, %v have gone", files, lacking)
	}
}

func TestFilesBeyondTheMappingsCanBeEvicted(t *testing.T) {
	s := must(Open(t.TempDir()))
	if f := s.namelessFile(chunkSize); f == nil {
		t.Skip("the disk is short of room")
	} else {
		f.Close()
	}
	disk := s.Disk()
	disk.mappings = new(atomic.Int64)
	disk.mappings.Store(hostfile.Mappings().Store)
	data := disk.Content(must(s.Put([]byte("one"))))
	check(t, unix.Madvise(data[:cap(data)], unix.MADV_DONTNEED)) // which leaves zeros of anonymous memory
	if string(data) != "one" {
		t.Errorf("it has become %q", data)
	}
}

func TestSparesLeaveTheImageOut(t *testing.T) {
	s, p := must(Open(t.TempDir())), Spare(t.TempDir()+"/files")
	dir, base := stampedFolder(t, s, "one")
	check(t, os.WriteFile(dir+"/b", []byte("two"), 0o600))
	root, one := must(s.TakeInImage(dir)), image.Sum([]byte("one"))
	check(t, p.Keep(s, []image.Hash{root}, base))
	if lacking := Store(p).Lacking(must(s.Files(root))); !slices.Equal(lacking, []image.Hash{one}) {
		t.Errorf("there are no spares of %v", lacking)
	}
}

func TestPruneKeepsTheFoldersOfAChipOnAnotherDisk(t *testing.T) {
	state := disktest.Small(t, "1m")
	if state == "" {
		return
	}
	s := must(Open(t.TempDir()))
	_, one := stampedFolder(t, s, "one")
	_, two := stampedFolder(t, s, "two")
	check(t, errors.Join(s.NeededBy(state+"/chip", one), s.NeededBy(state+"/chip", two), os.Rename(state+"/chip", state+"/moved")))
	must(s.Prune())
	must(s.Prune())
	if names := must(s.Names()); !s.IsWhole(one) || !s.IsWhole(two) || len(names) != 1 {
		t.Errorf("the images are %q", names)
	}
}
