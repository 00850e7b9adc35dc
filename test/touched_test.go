package test

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The file is too large to be read back at each status.
func TestALargeFileThatIsDamagedUnderItsInstance(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.found("3", "crash")
	fill := on(t, d.Chip, "exec", "--via", "0", "sh", "-c", "cat >/tmp/noise")
	fill.Stdin = io.LimitReader(rand.Reader, 12<<20)
	run(t, fill)
	d.write("confirmed")
	if !eventually(func() bool { return onHost(t, d.disk(1), "find . -size +2M || true") != "" }) {
		t.Fatal("the noise has not come to a backup")
	}
	d.do("fault", "pause", "1") // so that its files stay
	onHost(t, d.disk(1), "for f in $(find . -size +2M); do printf wrong | dd of=$f bs=1 seek=1500000 conv=notrunc status=none; done")
	d.do("fault", "resume", "1")
	awaitWhole(t, d.Chip)
	d.do("fault", "kill", "0,1,2")
	d.do("fault", "wipe", "0")
	d.do("up")
	d.holds("confirmed")
}

// A second store to a mapped page changes no date of the file, and nor does rot. The files are too large for a quick look.
func TestStatusFindsDamageThatLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for kind, noise := range map[string]int64{"chain": 12 << 20, "log": 1600 << 10} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			const place = 1500000
			d := newDesk(t)
			d.found("3", "crash")
			d.write("confirmed")
			fill := on(t, d.Chip, "exec", "--via", "0", "sh", "-c", "cat >/tmp/noise")
			fill.Stdin = io.LimitReader(rand.Reader, noise)
			run(t, fill)
			var mappings [][]byte
			if !eventually(func() bool {
				mappings = mapFiles(t, d.disk(1)+"/k0."+kind+".*", place+1)
				return len(mappings) > 0
			}) {
				t.Fatal("the noise has not come to a backup")
			}
			flip := func() {
				for _, mapping := range mappings {
					mapping[place] ^= 1
				}
			}
			d.do("fault", "pause", "1")
			flip()
			flip()
			d.do("fault", "resume", "1")
			awaitWhole(t, d.Chip) // so that it has looked into the new date
			flip()
			awaitWhole(t, d.Chip)
			d.do("fault", "kill", "0,1,2")
			d.do("fault", "wipe", "0")
			d.do("up")
			d.holds("confirmed")
		})
	}
}

// mapFiles maps the start of each file that matches a pattern and is long enough, for writing.
func mapFiles(t *testing.T, pattern string, size int) (mappings [][]byte) {
	for _, path := range must(filepath.Glob(pattern))(t) {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			continue // it has been replaced
		}
		if must(f.Stat())(t).Size() >= int64(size) {
			mapping := must(unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))(t)
			t.Cleanup(func() { must(0, unix.Munmap(mapping))(t) })
			mappings = append(mappings, mapping)
		}
		f.Close()
	}
	return mappings
}
