package jit

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rookery/internal/riscv"
)

func TestALargeImageIsMadeOnTheDisk(t *testing.T) {
	text, dir := keepMany(newEngine(t, "").Engine, 0, 1)[0], t.TempDir()
	src, entry := textSource(text, riscv.NoSlot, false), cacheEntry(filepath.Join(dir, "image"))
	want := build(src, "", func() {})
	defer unmap(want[:cap(want)])
	defer LimitScratch(0)
	LimitScratch(1)
	if build(src, "", func() {}) != nil {
		t.Error("with no cache it was made in memory")
	}
	room, _ := scratchFor(src, entry)
	defer unmap(room)
	maps, _ := os.ReadFile("/proc/self/maps")
	if names, _ := os.ReadDir(dir); !strings.Contains(string(maps), dir) || len(names) > 0 {
		t.Fatalf("it is in no file of the cache, or that has a name: %v", names)
	}
	if d, err := translateOnAllCores(src, room); err != nil || !bytes.Equal(d.front, want) {
		t.Errorf("it differs from the one that was made in memory (%v)", err)
	}
}
