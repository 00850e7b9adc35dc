package bench

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The check sets the clock back by up to ten minutes.
func TestBackdatedSourcesAreOldByAClockThatIsBehind(t *testing.T) {
	dir := t.TempDir()
	source := filepath.Join(dir, "a.c")
	if err := os.WriteFile(source, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	if err := backdate(dir); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(source); err != nil || time.Since(info.ModTime()) < 10*time.Minute {
		t.Fatalf("got %v and %v, want a file that is more than ten minutes old", info, err)
	}
}
