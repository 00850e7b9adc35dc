package bench

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// onHost runs jobs with the host's own shell.
type onHost struct{}

func (onHost) Command(ctx context.Context, job rig.Job) *exec.Cmd {
	return exec.CommandContext(ctx, job.Args[0], job.Args[1:]...)
}

func TestOnlyTheMiddleOfALapIsTimed(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	s := &session{ctx: t.Context()}
	began := time.Now()
	c, _, err := s.timeLap(onHost{}, lap{before: "echo noise; sleep 0.2", timed: "sleep 0.1; echo 42 >made", after: "sleep 0.2; cat made"})
	if err != nil || c.output != "42\n" || c.wall < 100*time.Millisecond || c.wall > time.Since(began)-400*time.Millisecond {
		t.Errorf("it took %v of %v, and gave %q, %v", c.wall, time.Since(began), c.output, err)
	}
	for _, broken := range []lap{{before: "ls nowhere && :", timed: ":", after: ":"}, {timed: "ls nowhere && :", after: ":"}} {
		if _, _, err := s.timeLap(onHost{}, broken); err == nil || !strings.Contains(err.Error(), "nowhere") {
			t.Errorf("%+v ended with %v", broken, err)
		}
	}
}
