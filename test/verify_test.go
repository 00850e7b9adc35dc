package test

import (
	"crypto/rand"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"rookery/internal/storage/store"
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
	isStored := func() (bool, error) {
		stored, err := exec.Command("dd", "if="+chunk, "iflag=direct", "bs=2M", "count=1").Output()
		return string(stored) == string(right[:2*place]), err
	}
	for must(isStored())(t) { // the journal may have the same bytes
		rotSectors(t, disk, diskImage, string(right[place:place+32]), "rot")
	}
	run(t, on(t, chip, "up"))
	waitUntil(t, "the disk has the right bytes", func() bool { // one that no log names yet may still be on its way
		stored, err := isStored()
		return stored && err == nil // the file is made anew
	})
}

func TestALostFileOfTheImageIsTakenFromAnyCopy(t *testing.T) {
	t.Parallel()
	home, root := t.TempDir(), smallImage(t)
	onHost(t, root, "echo telltale >note")
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", root)
	onHost(t, root, "rm note") // or the image could be made again
	spare := objectIn(chip.State+"/files", "telltale\n")
	read := func() { expect(t, "the note", run(t, on(t, chip, "exec", "cat", "/note")), "telltale\n") }
	read()
	waitUntil(t, "there is a second copy", func() bool { return isThere(spare) })
	run(t, on(t, chip, "down"))
	onHost(t, home, "rm "+objectIn(home, "telltale\n"))
	run(t, on(t, chip, "up"))
	read()
	onHost(t, home, "rm -f "+objectIn(home, "telltale\n")+" "+spare) // which leaves an instance's
	read()
}
