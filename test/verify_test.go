package test

import (
	"crypto/rand"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The cache still has the right bytes, and nothing has a new date.
func TestUpMendsRotBeneathTheCache(t *testing.T) {
	t.Parallel()
	disk, diskImage := ownDisk(t)
	chip := upIn(t, t.TempDir()+"/state", 8)
	run(t, on(t, chip, "down"))
	onHost(t, chip.State, "mv instances/8 "+disk+" && ln -s "+disk+"/8 instances/8")
	run(t, on(t, chip, "up"))
	fill := on(t, chip, "exec", "--volume", "v:/v", "sh", "-c", "cat >/v/noise")
	fill.Stdin = io.LimitReader(rand.Reader, 48<<20)
	run(t, fill)
	const place = 1 << 20
	var chunk string
	var right []byte
	waitUntil(t, "the keeper has a chunk", func() bool {
		if chunks := must(filepath.Glob(disk + "/8/*.chunk.*"))(t); len(chunks) > 1 {
			chunk, right = chunks[0], must(os.ReadFile(chunks[0]))(t)
		}
		return len(right) > 2*place
	})
	isStored := func() bool {
		stored, _ := exec.Command("dd", "if="+chunk, "iflag=direct", "bs=2M", "count=1").Output()
		return string(stored) == string(right[:2*place])
	}
	for isStored() { // the journal may have the same bytes
		rotSectors(t, disk, diskImage, string(right[place:place+32]), "rot")
	}
	run(t, on(t, chip, "up"))
	waitUntil(t, "the disk has the right bytes", isStored) // one that no log names yet may still be on its way
}
