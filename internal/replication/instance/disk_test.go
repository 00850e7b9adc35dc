package instance

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
)

// A file is only as durable as the names that lead to it.
func TestSyncCoversTheFoldersThatWereMade(t *testing.T) {
	var synced []string
	syncDir = func(path string) error {
		synced = append(synced, path)
		return hostfile.SyncDir(path)
	}
	defer func() { syncDir = hostfile.SyncDir }()
	chip := hostnet.Chip{State: t.TempDir()}
	d, err := openDisk(chip.Dir(3))
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	for range 2 {
		if err := d.Sync(); err != nil {
			t.Fatal(err)
		}
	}
	if want := []string{filepath.Dir(chip.Dir(3)), chip.State}; !slices.Equal(synced, want) {
		t.Errorf("two calls of Sync covered %q, and should have covered %q", synced, want)
	}
}

func TestAnothersWriteShowsThoughTheInstanceWritesNext(t *testing.T) {
	d, err := openDisk(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	if !d.touches.shows {
		t.Skip("the file system is not known to keep dates")
	}
	log, err := d.Open("log")
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	for at := range int64(100) {
		touches := at%3 == 2
		if touches {
			time.Sleep(2 * time.Duration(clockTick))
			err = os.WriteFile(d.Path("log"), make([]byte, at), 0o600)
		}
		if _, own := log.WriteAt([]byte{1}, at); errors.Join(err, own) != nil {
			t.Fatal(err, own)
		}
		if got := d.touched("log", at+1); got != touches {
			t.Fatalf("after write %d, touched is %v", at, got)
		}
	}
}

// writtenLog returns a disk with a file that has just been written, and when that began by the clock that dates files and their copies.
func writtenLog(t *testing.T) (*disk, time.Time) {
	d, err := openDisk(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.close)
	if !d.touches.shows {
		t.Skip("the file system is not known to keep dates")
	}
	log, err := d.Open("log")
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	made, err := os.Stat(d.Path("log"))
	if err != nil {
		t.Fatal(err)
	}
	began := made.ModTime()
	if _, err := log.WriteAt([]byte("right"), 0); err != nil {
		t.Fatal(err)
	}
	return d, began
}

// As by cp -p, or by rsync.
func TestAnothersWriteShowsThoughItKeepsTheDate(t *testing.T) {
	d, _ := writtenLog(t)
	time.Sleep(50 * time.Millisecond) // longer than a tick of Linux's clock
	info, err := os.Stat(d.Path("log"))
	if err != nil || d.touched("log", 5) {
		t.Fatal("it is touched by its own write", err)
	}
	if err := errors.Join(os.WriteFile(d.Path("log"), []byte("wrong"), 0o600), os.Chtimes(d.Path("log"), time.Time{}, info.ModTime())); err != nil {
		t.Fatal(err)
	}
	if first, again := d.touched("log", 5), d.touched("log", 5); !first || again {
		t.Errorf("touched is %v, and then %v", first, again)
	}
}

// A look may pass over a chunk that is gone, so a scrub must not.
func TestARemovedFileIsTouched(t *testing.T) {
	d, _ := writtenLog(t)
	if err := os.Remove(d.Path("log")); err != nil || !d.touched("log", 5) {
		t.Error("it passes for untouched", err)
	}
}

// Or else cp -u would keep a copy that was taken just before.
func TestAFileIsNotDatedBeforeItsWrite(t *testing.T) {
	d, began := writtenLog(t)
	if info, err := os.Stat(d.Path("log")); err != nil || info.ModTime().Before(began) {
		t.Errorf("a write after %v has left %v (%v)", began, info.ModTime(), err)
	}
}

// A host that is shunned must not be heard again for a read that failed.
func TestAdviceThatCannotBeReadStaysAsItWas(t *testing.T) {
	chip := hostnet.Chip{State: t.TempDir(), Kernels: 3}
	n := &network{cfg: Config{Chip: chip}}
	if err := hostnet.SaveAdvice(chip, hostnet.Advice{Shunned: []int{2}}); err != nil {
		t.Fatal(err)
	}
	n.loadMembership()
	if err := errors.Join(os.Remove(chip.AdviceFile()), os.Symlink(chip.AdviceFile(), chip.AdviceFile())); err != nil {
		t.Fatal(err)
	}
	if n.loadMembership(); len(n.advice.Shunned) != 1 {
		t.Errorf("the advice is %+v", n.advice)
	}
}

// A mark that was overlooked would stay, and vouch for the disk if that was emptied later.
func TestAnInstanceDoesNotStartIfItCannotLookForItsMark(t *testing.T) {
	chip := hostnet.Chip{State: t.TempDir(), Kernels: 3, Durability: hostnet.Power}
	if err := os.Symlink(unbornDir(chip), unbornDir(chip)); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if err := Serve(ctx, Config{Chip: chip}, nil); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("it ends with %v", err)
	}
}
