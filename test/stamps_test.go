package test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/harness/stamp"
)

func TestAReplayOfACallWhoseStampIsLostIsNoWait(t *testing.T) {
	t.Parallel()
	stamps := t.TempDir()
	chip := upWith(t, rookery(t).With(stamp.Variable, stamps), "--kernels", "3")
	job := begin(t, on(t, chip, "exec", compile(t, crossCompiler, "testdata/stamps.c")))
	job.enter("first\n")
	job.await("first")
	for _, instance := range status(t, chip).Instances {
		if file := fmt.Sprint(stamps, "/", instance.PID); isThere(file) {
			must(0, rig.Signal(instance.PID, syscall.SIGKILL))(t)
			must(0, os.Remove(file))(t)
			break
		}
	}
	job.enter("second\n")
	job.await("second")
	if waits := stamp.Earliest(must(stamp.Read(stamps))(t), false); len(waits) != 1 || waits[0].Ticket != 2 {
		t.Errorf("the waits are %+v, want only the second", waits)
	}
}
