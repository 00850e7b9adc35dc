package test

import (
	"crypto/rand"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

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
			chip := upOnSmallDisk(t, size)
			before := status(t, chip)
			run(t, on(t, chip, "exec", "--via", "0", stores, beside))
			if beside == "heap" {
				expectNoCrawl(t, chip, upOnSmallDisk(t, size))
			}
			unharmed(t, chip, before)
		})
	}
}

// A kernel that cannot be saved takes its mail at a crawl. It gets 15 s for 60 MiB, or more on a host so
// crowded that a new chip, at the same time, needs over a third of that.
func expectNoCrawl(t *testing.T, chip, fresh *rig.Chip) {
	var took [2]time.Duration
	var streams sync.WaitGroup
	for i, chip := range []*rig.Chip{chip, fresh} {
		cmd := on(t, chip, "exec", "--via", "0", "cat")
		cmd.Stdin, cmd.Stdout = io.LimitReader(rand.Reader, 60<<20), io.Discard
		streams.Go(func() {
			began := time.Now()
			if err := cmd.Run(); err != nil {
				t.Error(err)
			}
			took[i] = time.Since(began)
		})
	}
	streams.Wait()
	if t.Logf("it took %v, and a new chip %v", took[0], took[1]); took[0] > max(15*time.Second, 3*took[1]) {
		t.Error("the kernel crawls")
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

func upOnSmallDisk(t *testing.T, size string) *rig.Chip {
	chip := &rig.Chip{Binary: rookery(t), State: must(os.MkdirTemp(scratch, ""))(t)}
	t.Cleanup(func() { must(0, chip.Down())(t) })
	smallDisk := "mkdir instances; mount -t tmpfs -o size=" + size + " none instances"
	run(t, (&book{chip: chip}).up(t, smallDisk, "--kernels", "3", "--host-memory", "8g"))
	return chip
}

func runOnSmallDisk(t *testing.T, size, source string, args ...string) {
	t.Parallel()
	needMounts(t)
	chip := upOnSmallDisk(t, size)
	before := status(t, chip)
	run(t, on(t, chip, "exec", append([]string{"--via", "0", compile(t, crossCompiler, source)}, args...)...))
	unharmed(t, chip, before)
}

// The disk has room for the guest many times over, until another program takes nearly all of that.
func TestAGuestOutlivesADiskThatAnotherProgramFills(t *testing.T) {
	t.Parallel()
	needMounts(t)
	for name, c := range map[string]struct{ before, after, filled string }{
		"once":               {},
		"again":              {before: "fallocate -l 330m disk/filler", after: "rm disk/filler"},
		"after it has grown": {"mount -o remount,size=350m none disk", "mount -o remount,size=400m none disk", `"$0" fault --state disk/chip kill 0; "$0" up --state disk/chip`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script := `mkdir disk; mount -t tmpfs -o size=400m,mode=700 none disk; export ROOKERY_HOME=$PWD/store; ` + c.before + `
		trap 'rm -f disk/filler; "$0" down --state disk/chip' EXIT
		"$0" up --state disk/chip --kernels 3 --host-memory 8g; ` + c.after + `
		until ls disk/chip/claims | grep -Eq '^room-(3[5-9]|4[0-9])[0-9]{7}-'; do sleep 0.1; done
		fallocate -l 330m disk/filler; ` + c.filled + `
		{ head -c 30M /dev/urandom | "$0" exec --state disk/chip --via 0 "$1" 24 || echo status $?; touch ended; } &
		until [ -e ended ] || "$0" status --state disk/chip 2>&1 | grep -q "other programs have filled"; do sleep 0.1; done
		[ ! -e ended ] || echo it did not wait
		rm disk/filler
		wait`
			cmd := exec.CommandContext(within(t, 3), "unshare", "-Urm", "sh", "-ec", script, rookery(t).Path, compile(t, crossCompiler, "testdata/noisy_reader.c"))
			cmd.Dir = t.TempDir()
			expect(t, "the output", run(t, cmd), "ready\n30 MiB\n")
		})
	}
}
