package upgrade_test

import (
	"path/filepath"
	"testing"
)

// Only the first two releases let a guest make such links.
func TestLinksIntoDevShmAreCarried(t *testing.T) {
	t.Parallel()
	old, file := newChip(t, secondVersion(t)), filepath.Join(t.TempDir(), "backup")
	old.guest("write", "/dev/shm/f", "kept")
	old.guest("link", "/dev/shm/f", "/dev/shm/g", "/tmp/f", "/root/f")
	want := old.files()

	now := old.with(thisVersion(t))
	now.do("upgrade")
	same(t, "the upgraded chip", now.files(), want)
	now.do("export", file)

	restored := newSite(t, thisVersion(t))
	restored.do("up", "--from", file, "--kernels", "3", "--host-memory", "1GiB")
	same(t, "its backup", restored.files(), want)
	restored.guest("link", "/tmp/f", "/tmp/h")
	restored.guest("link", "/dev/shm/f", "/dev/shm/h")
}
