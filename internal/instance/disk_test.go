package instance

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"rookery/internal/hostfile"
)

// A file is only as durable as the names that lead to it.
func TestSyncCoversTheFoldersThatWereMade(t *testing.T) {
	var synced []string
	syncDir = func(path string) error {
		synced = append(synced, path)
		return hostfile.SyncDir(path)
	}
	defer func() { syncDir = hostfile.SyncDir }()
	chip := Chip{State: t.TempDir()}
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

func TestAnothersWriteShowsAmidTheInstancesOwn(t *testing.T) {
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
