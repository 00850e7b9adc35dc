package store

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/image"
)

// bytesRead counts those of the whole process.
func bytesRead(t *testing.T) (count int) {
	text, _ := os.ReadFile("/proc/self/io")
	if _, err := fmt.Sscanf(string(text), "rchar: %d", &count); err != nil {
		t.Skip("Linux does not count them")
	}
	return count
}

// Kernels stand still meanwhile. What takes the time is to read the list of mappings, and that can be counted on a crowded host too.
func TestLeasesThatBreakTogetherAreYieldedTogether(t *testing.T) {
	const files = 100
	skipWithoutLeases(t)
	defer func(was func() int64) { mostLeases = was }(mostLeases)
	mostLeases = func() int64 { return 4 * files }
	defer log.SetOutput(log.Writer())
	log.SetOutput(io.Discard)
	s, disk, _, _ := guardedFile(t)
	contents := map[image.Hash][]byte{}
	check(t, s.inBatch(func(b *batch) error {
		for i := range files {
			contents[must(b.put(fmt.Append(nil, i)))] = fmt.Append(nil, i)
		}
		return nil
	}))
	old := t.TempDir() + "/"
	for h := range contents {
		disk.Content(h)
		check(t, os.Chmod(s.object(h), 0o600))
		check(t, os.Link(s.object(h), old+h.String()))
	}
	list, before := len(must(os.ReadFile("/proc/self/maps"))), bytesRead(t)
	disk.guard.mu.Lock()
	for h := range contents {
		if _, err := unix.Open(s.object(h), unix.O_WRONLY|unix.O_NONBLOCK, 0); err != unix.EWOULDBLOCK { // as touch does
			t.Errorf("a file has no lease: %v", err)
		}
	}
	disk.guard.mu.Unlock()
	disk.guard.yieldAll()
	if times := (bytesRead(t) - before) / list; times > files/10 {
		t.Errorf("it has read as much as the list of mappings %d times", times)
	}
	for h, want := range contents {
		check(t, os.WriteFile(old+h.String(), []byte("wrong"), 0))
		if !bytes.Equal(disk.Content(h), want) || !bytes.Equal(must(os.ReadFile(s.object(h))), want) {
			t.Errorf("file %s has changed", want)
		}
	}
}

func TestTheLastLeasesAreKeptForHugeFiles(t *testing.T) {
	skipWithoutLeases(t)
	defer func(was func() int64) { mostLeases = was }(mostLeases)
	mostLeases = func() int64 { return 4 }
	s, disk, _, _ := guardedFile(t)
	for i := range 4 {
		disk.Content(must(s.Put(bytes.Repeat([]byte{byte(i)}, 100<<10))))
	}
	compiler := must(s.Put(make([]byte, 5<<20)))
	disk.Content(compiler)
	if !slices.Contains(slices.Collect(maps.Values(disk.guard.leases)), compiler) {
		t.Error("every instance would have a copy of its own")
	}
}
