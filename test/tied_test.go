package test

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// withState returns a command that is told of its chip by the environment alone.
func withState(t *testing.T, chip *rig.Chip, args ...string) *exec.Cmd {
	cmd := rookery(t).Command(within(t, 1), args...)
	cmd.Env = append(os.Environ(), "ROOKERY_STATE="+chip.State)
	return cmd
}

// killOnceItPrints sends SIGKILL after the first line.
func killOnceItPrints(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	out := must(cmd.StdoutPipe())(t)
	must(0, cmd.Start())(t)
	must(bufio.NewReader(out).ReadString('\n'))(t)
	must(0, cmd.Process.Kill())(t)
	if cmd.Wait() == nil {
		t.Fatal("it had ended by itself")
	}
}

func TestAJobWithRmEndsWithItsClient(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	killOnceItPrints(t, withState(t, chip, "exec", "--rm", "sh", "-c", "setsid sleep 1000 & echo; sleep 1000"))
	run(t, withState(t, chip, "exec", "--rm", "sh", "-c", "setsid sleep 1000 >/dev/null 2>&1 &"))
	awaitNoJobs(t, chip)
	waitUntil(t, "no process is left", func() bool { return !strings.Contains(run(t, withState(t, chip, "ps")), "sleep") })

	if out, err := withState(t, chip, "ps", "--state", t.TempDir()).CombinedOutput(); err == nil {
		t.Errorf("the variable has overridden the flag: %s", out)
	}
}
