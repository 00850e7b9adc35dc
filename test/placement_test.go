package test

import (
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// Field 39 of /proc/PID/stat is the processor. Each stage of the pipeline is moved at most until it has been seen to be brief.
func TestAScriptStaysOnItsKernel(t *testing.T) {
	t.Parallel()
	const rounds, stages = 100, 3
	chip := up(t, 8)
	out := run(t, chip.Command(within(t, 1), rig.Shell(t.TempDir(), `
		for i in $(seq 100); do
			echo $i | sed s/1/2/ | tr 2 3 | cat >word
			cut -d' ' -f39 /proc/$$/stat
		done`)))
	places := strings.Fields(out)
	if len(places) != rounds || strings.Count(out, places[0]) != rounds {
		t.Errorf("the shell ran on kernels %v", places)
	}
	if moves := status(t, chip).Counters["migrations"]; moves > 2*stages {
		t.Errorf("%d pipelines took %v moves", rounds, moves)
	}
}
