package store

import (
	"bytes"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/image"
)

func importText(t *testing.T, s Store, text string) {
	if _, err := s.Compose(func(d *Draft) error { return d.AddText("file", text, 0o644) }); err != nil {
		t.Error(err)
	}
}

// The other import stands between its last look at the name and its rename.
func TestNoNameIsTakenAwayWhileAnImportGivesNames(t *testing.T) {
	s, h := must(Open(t.TempDir())), image.Sum([]byte("good"))
	check(t, os.WriteFile(s.object(h), []byte("evil"), 0o444))
	other := must(lockFolder(s.path("objects"), unix.LOCK_SH))
	defer other.Close()
	var readers sync.WaitGroup
	readers.Go(func() { _, _ = s.Disk().Read(h) })
	readers.Go(func() { _, _ = s.readTree(h) })
	readers.Go(func() { _ = s.Send(new(bytes.Buffer), []image.Hash{h}) })
	if readers.Wait(); !s.Has(h) {
		t.Error("a reader has taken the name away")
	}
	importText(t, s, "good")
	if got := string(must(os.ReadFile(s.object(h)))); got != "good" {
		t.Errorf("an import has left %q", got)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestAFileThatIsMendedWhileItIsSentStays(t *testing.T) {
	s, h := must(Open(t.TempDir())), image.Sum([]byte("good"))
	check(t, os.WriteFile(s.object(h), []byte("evil"), 0o444))
	check(t, s.sendOne(writerFunc(func(b []byte) (int, error) {
		importText(t, s, "good")
		return len(b), nil
	}), h))
	if !s.Has(h) {
		t.Error("the good copy has been put aside")
	}
}

// A crash may come at any moment, so the name may be missing at none.
func TestAFollowedLinkIsRemadeInOneStep(t *testing.T) {
	s, chip := must(Open(t.TempDir())), t.TempDir()+"/chip"
	name := image.Sum([]byte(chip)).String()
	check(t, os.WriteFile(s.path("users", name), nil, 0o600))
	events := must(unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC))
	defer unix.Close(events)
	must(unix.InotifyAddWatch(events, s.path("users"), unix.IN_DELETE|unix.IN_MOVED_FROM))
	check(t, s.KeepFor(chip))
	removed := make([]byte, 4096)
	_, _ = unix.Read(events, removed) // there may be none
	if target := must(os.Readlink(s.path("users", name))); target != chip || bytes.Contains(removed, []byte(name)) {
		t.Errorf("the name was missing for a moment, or leads to %s", target)
	}
}
