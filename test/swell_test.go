package test

import (
	"crypto/rand"
	"io"
	"os"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// Whatever a guest leaves behind, a checkpoint must still fit, or the log could never be cut.
func TestGuestsCannotMakeAKernelTooLargeToSave(t *testing.T) {
	t.Parallel()
	needMounts(t)
	swell := compile(t, crossCompiler, "testdata/swell.c")
	for _, kind := range []string{"file", "rewrite", "stores", "segment", "messages", "semaphores", "pipes", "far-pipes", "watched-pipes", "anonymous"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			chip := &rig.Chip{Binary: rookery(t), State: must(os.MkdirTemp(scratch, ""))(t)}
			t.Cleanup(func() { must(0, chip.Down())(t) })
			const smallDisk = "mkdir instances; mount -t tmpfs -o size=100m none instances"
			run(t, (&book{chip: chip}).up(t, smallDisk, "--kernels", "3", "--host-memory", "8g"))
			before := status(t, chip)
			guest := begin(t, on(t, chip, "exec", "--via", "0", swell, kind))
			stays := strings.HasSuffix(kind, "pipes") || kind == "anonymous"
			if stays {
				guest.await("ready")
			} else if guest.ends(0); t.Failed() {
				return
			}
			cmd := on(t, chip, "exec", "--via", "0", "cat")
			cmd.Stdin, cmd.Stdout = io.LimitReader(rand.Reader, 60<<20), io.Discard
			must(0, cmd.Run())(t)
			if stays {
				guest.ends(137, "no room to save process")
			}
			if said := guest.stderr.String(); kind == "watched-pipes" && strings.Count(said, "so it was killed") != 1 {
				t.Errorf("not just the holder was killed: %s", said)
			}
			unharmed(t, chip, before)
		})
	}
}

func TestAStoreThatSwellsNothingIsNotRefused(t *testing.T) {
	t.Parallel()
	needMounts(t)
	stores := compile(t, crossCompiler, "testdata/stores.c")
	for beside, size := range map[string]string{"heap": "200m", "noise": "100m"} {
		t.Run(beside, func(t *testing.T) {
			t.Parallel()
			chip := &rig.Chip{Binary: rookery(t), State: must(os.MkdirTemp(scratch, ""))(t)}
			t.Cleanup(func() { must(0, chip.Down())(t) })
			smallDisk := "mkdir instances; mount -t tmpfs -o size=" + size + " none instances"
			run(t, (&book{chip: chip}).up(t, smallDisk, "--kernels", "3", "--host-memory", "8g"))
			before := status(t, chip)
			run(t, on(t, chip, "exec", "--via", "0", stores, beside))
			if beside == "heap" { // the kernel must still be saved, or its log would fill the disk
				cmd := on(t, chip, "exec", "--via", "0", "cat")
				cmd.Stdin, cmd.Stdout = io.LimitReader(rand.Reader, 60<<20), io.Discard
				must(0, cmd.Run())(t)
			}
			unharmed(t, chip, before)
		})
	}
}

func TestAHeapIsNotTakenForSwollenFiles(t *testing.T) { overwrite(t, "900m", "32") }

func TestAHeapIsKnownFromFilesOnAFullDisk(t *testing.T) { overwrite(t, "400m", "15") }

func TestOverwritesNeedNoRoomForACheckpoint(t *testing.T) { overwrite(t, "200m", "15") }

func TestAFileIsFilledInAfterStoresThatCompress(t *testing.T) {
	runOnSmallDisk(t, "200m", "testdata/fill_in.c")
}

func overwrite(t *testing.T, size, heap string) {
	runOnSmallDisk(t, size, "testdata/overwrite.c", heap)
}

func runOnSmallDisk(t *testing.T, size, source string, args ...string) {
	t.Parallel()
	needMounts(t)
	chip := &rig.Chip{Binary: rookery(t), State: must(os.MkdirTemp(scratch, ""))(t)}
	t.Cleanup(func() { must(0, chip.Down())(t) })
	smallDisk := "mkdir instances; mount -t tmpfs -o size=" + size + " none instances"
	run(t, (&book{chip: chip}).up(t, smallDisk, "--kernels", "3", "--host-memory", "8g"))
	before := status(t, chip)
	run(t, on(t, chip, "exec", append([]string{"--via", "0", compile(t, crossCompiler, source)}, args...)...))
	unharmed(t, chip, before)
}
