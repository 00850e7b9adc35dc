package test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
)

// symptomLine is how a reproducer declares what it prints while its bug is there, and whether that takes luck.
var symptomLine = regexp.MustCompile(`(?m)^# Symptom(, on some runs)?: (.+)$`)

// The exit statuses of a reproducer.
const (
	bugIsGone  = 0
	bugIsThere = 1
)

// hostProgram finds the commands of a reproducer that a host may lack.
var hostProgram = regexp.MustCompile(`(?m)^(python3|gcc|strace)\b`)

// needsLine lists what else it needs: root, and time if it takes too long for every run.
var needsLine = regexp.MustCompile(`(?m)^# Needs: .+$`)

// slowVariable, in the environment, has those run too.
const slowVariable = "ROOKERY_TEST_SLOW"

// needWhatItUses skips a reproducer that this host cannot run. Any other failure to set it up fails the test.
func needWhatItUses(t *testing.T, script []byte) {
	needs := needsLine.Find(script)
	if bytes.Contains(needs, []byte("time")) && os.Getenv(slowVariable) == "" {
		t.Skip("expected to fail, and slow: set " + slowVariable)
	}
	if bytes.Contains(needs, []byte("root")) {
		need.Root(t, "for its namespaces and disks")
	}
	need.Programs(t, hostProgram.FindAllString(string(script), -1)...)
	if bytes.Contains(script, []byte("unshare -Urm")) {
		needMounts(t)
	}
	if bytes.Contains(script, []byte("\nstrace ")) {
		need.Root(t, "to trace a process that is not its child")
	}
}

// TestOpenBugs runs the reproducer of each known issue, open/NAME/run, and expects it to fail for its own symptom.
// It is not parallel, so that its chips do not crowd those of other tests.
func TestOpenBugs(t *testing.T) {
	environment := append(os.Environ(), "ROOKERY="+rookery(t).Path, "IMAGE="+must(rig.Unpacked(debian(t)))(t))
	for _, script := range must(filepath.Glob("open/*/run"))(t) {
		t.Run(filepath.Base(filepath.Dir(script)), func(t *testing.T) {
			t.Parallel()
			text := must(os.ReadFile(script))(t)
			needWhatItUses(t, text)
			declared := symptomLine.FindSubmatch(text)
			if declared == nil {
				t.Fatalf("%s has no line like %q", script, symptomLine)
			}
			racy, symptom := len(declared[1]) > 0, declared[2]
			cmd := exec.CommandContext(within(t, 2), "./"+script)
			cmd.Env, cmd.WaitDelay = environment, time.Minute
			cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it takes its chips down
			said, _ := cmd.CombinedOutput()
			switch status := cmd.ProcessState.ExitCode(); {
			case status == bugIsThere && bytes.Contains(said, symptom):
				t.Skipf("fails as expected: %s", symptom)
			case status == bugIsGone && racy:
				t.Skipf("did not show this time: %s", symptom)
			case status == bugIsGone:
				t.Errorf("it is gone: give it a test of its own, and take it out of open/ and the manual\n%s", said)
			default:
				t.Errorf("it ended with %d, and not with its symptom %q:\n%s", status, symptom, said)
			}
		})
	}
}
