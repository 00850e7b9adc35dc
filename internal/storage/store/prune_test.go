package store

import (
	"os"
	"testing"
)

func TestPruneLeavesWhatNoStoreHasMade(t *testing.T) {
	s := must(Open(t.TempDir()))
	theirs := []string{s.path("tmp", "draft"), s.path("tmp", "2024"), s.path("objects", "model"), s.path("users", "ann"), s.path("folders", "tax")}
	ours := []string{s.path("tmp", "1234567890"), s.path("tmp", "debs-12"), s.path("tmp", ".rookery-incoming-12")}
	for _, name := range append(theirs, ours...) {
		check(t, os.WriteFile(name, []byte("x"), 0o600))
	}
	if freed := must(s.Prune()); freed != int64(len(ours)) {
		t.Errorf("%d files are gone, and %d were the store's", freed, len(ours))
	}
	for _, name := range theirs {
		must(os.Stat(name))
	}
}
