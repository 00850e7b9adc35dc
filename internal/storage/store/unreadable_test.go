package store

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// obstruct puts a link to itself in the place of a file. Not even root can open that.
func obstruct(t *testing.T, path string) (mend func()) {
	aside := t.TempDir() + "/aside"
	check(t, errors.Join(os.Rename(path, aside), os.Symlink(path, path)))
	return func() {
		if err := errors.Join(os.Symlink(aside, path+".new"), os.Rename(path+".new", path)); err != nil {
			t.Error(err)
		}
	}
}

func TestAKernelWaitsForAFileThatIsUnreadable(t *testing.T) {
	for name, use := range map[string]func(*Disk, image.Hash) bool{
		"CanGive": func(d *Disk, h image.Hash) bool { return d.CanGive(h) && string(d.Content(h)) == "text" },
		"Content": func(d *Disk, h image.Hash) bool { return string(d.Content(h)) == "text" },
	} {
		s := must(Open(t.TempDir()))
		h, disk := must(s.Put([]byte("text"))), s.Disk()
		mend, tries := obstruct(t, s.object(h)), 0
		disk.Fetch = func(h image.Hash, into Receiver) error {
			if tries++; tries == 3 { // each read asks twice
				mend()
			}
			return s.CopyTo(into, []image.Hash{h})
		}
		if !use(disk, h) {
			t.Errorf("%s has not given the file", name)
		}
	}
}

// A file that is cut short under its mapping faults as a bad sector does. The lock on its receipt keeps the reader from it until then.
func TestAFileThatFaultsAsItIsCheckedIsTakenFromAnotherCopy(t *testing.T) {
	s, other, want := must(Open(t.TempDir())), must(Open(t.TempDir())), bytes.Repeat([]byte("text"), checkedEachTime)
	h, disk := must(s.Put(want)), s.Disk()
	must(other.Put(want))
	disk.mappings = new(atomic.Int64)
	fetched := false
	disk.Fetch = func(h image.Hash, into Receiver) error {
		fetched = true
		return other.CopyTo(into, []image.Hash{h})
	}
	receipt := must(os.Create(s.path("checked", h.String())))
	check(t, errors.Join(os.Chmod(s.object(h), 0o600), unix.Flock(int(receipt.Fd()), unix.LOCK_EX)))
	var got []byte
	done, began := make(chan error, 1), time.Now()
	go func() {
		var err error
		got, err = disk.Read(h)
		done <- err
	}()
	for disk.mappings.Load() == 0 && len(done) == 0 {
		time.Sleep(time.Millisecond)
	}
	check(t, errors.Join(os.Truncate(s.object(h), 1), receipt.Close()))
	if err := <-done; err == nil && !fetched && time.Since(began) >= hostfile.CheckPatience {
		t.Skip("the reader gave up on the lock, and checked the file first")
	} else if err != nil || !bytes.Equal(got, want) {
		t.Errorf("it reads as %d bytes: %v", len(got), err)
	}
}

func TestAFileThatStaysUnreadableIsNotEmpty(t *testing.T) {
	defer func(was time.Duration) { readPatience = was }(readPatience)
	readPatience = 50 * time.Millisecond
	s := must(Open(t.TempDir()))
	h, disk := must(s.Put([]byte("text"))), s.Disk()
	obstruct(t, s.object(h))
	disk.Fetch = func(image.Hash, Receiver) error { return nil }
	if data, err := disk.Read(h); err == nil || disk.CanGive(h) {
		t.Errorf("it reads as %q", data)
	}
	if s.Send(io.Discard, []image.Hash{h}) == nil || s.CopyTo(must(Open(t.TempDir())), []image.Hash{h}) == nil {
		t.Error("another store is told that this one lacks it")
	}
}

func TestACopyThatIsNotKeptLeavesNothing(t *testing.T) {
	s := must(Open(t.TempDir()))
	disk := s.Disk()
	disk.mappings = new(atomic.Int64)
	disk.mappings.Store(1 << 40)
	bad, good := must(s.Put([]byte("bad"))), must(s.Put([]byte("good")))
	check(t, errors.Join(os.Remove(s.object(bad)), os.WriteFile(s.object(bad), bytes.Repeat([]byte("x"), 9000), 0o600)))
	if disk.CanGive(bad) {
		t.Fatal("a damaged file is given")
	}
	if data := disk.Content(good); string(bytes.TrimRight(data[:cap(data)], "\x00")) != "good" || len(disk.spare) != firstChunk-image.PageSize {
		t.Errorf("the page begins with %q, and %d bytes are spare", data[:8], len(disk.spare))
	}
}

func TestPruneRemovesNothingThatItCannotJudge(t *testing.T) {
	for _, part := range []string{"users", "displaced"} {
		s := must(Open(t.TempDir()))
		h := must(s.Put([]byte("text")))
		obstruct(t, s.path(part))
		if _, err := s.Prune(); err == nil || !s.Has(h) {
			t.Errorf("it has pruned without reading %s: %v", part, err)
		}
	}
}

func TestADiskThatGivesUpDoesNotWaitForAnIndex(t *testing.T) {
	s := must(Open(t.TempDir()))
	h, disk := must(s.Put([]byte("text"))), s.Disk()
	mend := obstruct(t, s.object(h))
	defer time.AfterFunc(5*time.Second, mend).Stop()
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, ErrUnreadable) {
			t.Errorf("it has ended with %v", err)
		}
	}()
	disk.GivesUp = true
	disk.Tree(h)
}
