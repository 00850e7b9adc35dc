package test

import (
	"io"
	"strings"
	"testing"
)

// The client has all of the job, and waits for its reader while the instance that it talks through is killed.
func TestAJobIsCollectedThoughItsClientLosesTouchAtTheEnd(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	cmd := on(t, chip, "exec", "--via", "0", "head", "-c", "200000", "/dev/zero")
	output, said := must(cmd.StdoutPipe())(t), new(transcript)
	cmd.Stderr = said
	s := begin(t, cmd)
	waitUntil(t, "the job's end", func() bool {
		jobs := jobsOf(t, chip)
		return len(jobs) == 1 && jobs[0].Status != nil
	})
	run(t, on(t, chip, "exec", "--via", "0", "true")) // whose end comes later by the same way
	run(t, on(t, chip, "fault", "kill", "0"))
	must(io.ReadAll(output))(t)
	s.ends(0)
	run(t, on(t, chip, "fault", "restart", "0"))
	if listed := len(jobsOf(t, chip)) > 0; listed && !strings.Contains(said.String(), "may still list job") {
		t.Errorf("the job is still listed, and the client said %q", said)
	}
}
