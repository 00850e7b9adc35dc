package test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
)

// A file that nobody uses leaves the host's memory, and is whole when it is mapped, read, or taken over.
func TestIdleFilesLeaveMemory(t *testing.T) {
	t.Parallel()
	const size = 256 << 20
	chip, greed := upWith(t, rookery(t), "--kernels", "8", "--durability", "crash"), compile(t, crossCompiler, greedSource)
	job := begin(t, on(t, chip, "exec", greed, "leave_alone", fmt.Sprint(size>>20)))
	job.await("round 0")
	if !eventually(func() bool { return status(t, chip).HostMemory() < size }) {
		t.Errorf("with an idle file of %d MiB, the chip keeps %d MiB", size>>20, status(t, chip).HostMemory()>>20)
	}
	for round := 1; round <= 3; round++ {
		job.enter("\n")
		job.await(fmt.Sprint("round ", round))
		run(t, on(t, chip, "fault", "restart", "0"))
		awaitWhole(t, chip)
	}
	job.enter(".")
	job.ends(0)
}

// A kernel whose large process has gone keeps it on no disk, though it never runs anything again.
func TestDisksForgetWhatHasEnded(t *testing.T) {
	t.Parallel()
	const size = 64 << 20
	chip, greed := upWith(t, rookery(t), "--kernels", "8", "--durability", "crash"), compile(t, crossCompiler, greedSource)
	onDisk := func() (bytes int64) {
		paths, _ := rig.FilesIn(chip.State) // they come and go
		for _, path := range paths {
			if info, err := os.Stat(chip.State + path); err == nil && path != "/rookery.bin" { // the copy of the program
				bytes += info.Size()
			}
		}
		return bytes
	}
	job := begin(t, on(t, chip, "exec", greed, "churn", fmt.Sprint(size>>20)))
	if !eventually(func() bool { return onDisk() > 3*size }) {
		t.Fatal("the process is never saved")
	}
	job.cmd.Process.Signal(syscall.SIGINT)
	if !eventually(func() bool { return onDisk() < size/64 }) {
		t.Errorf("the disks keep %d KiB", onDisk()>>10)
	}
}
