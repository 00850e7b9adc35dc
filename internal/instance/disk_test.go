package instance

import (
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
