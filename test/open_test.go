package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// openBugs are the README's known issues. Each has a folder in open/, whose `run` is expected to fail: it exits with 1 and
// names its symptom while the bug is there, with 0 once it is gone, and with 2 if it could not set the case up.
var openBugs = []struct {
	id, symptom string
	// racy says that the bug need not show in every run, or on a crowded host, or that not every host can set it up.
	racy bool
}{
	{id: "n195", symptom: "has replaced a newer file"},
	{id: "n220", symptom: "an old version has passed for the new one", racy: true},
	{id: "n225", symptom: "left a stale product"},
	{id: "n218", symptom: "an old version has passed for the new one"},
	{id: "e2", symptom: "left a stale product"},
	{id: "n184", symptom: "left a stale directory"},
	{id: "n103", symptom: "left a stale product"},
	{id: "n278", symptom: "left a stale product", racy: true},
	{id: "n167", symptom: "left a stale product"},
	{id: "n151", symptom: "left a stale product"},
	{id: "n169", symptom: "left a stale product"},
	{id: "n113", symptom: "left a stale product"},
	{id: "n303", symptom: "left a stale product", racy: true},
	{id: "n176", symptom: "has read rotten bytes", racy: true},
	{id: "e15", symptom: "a kernel has halted", racy: true},
	{id: "c7", symptom: "the next bad disk ended the chip", racy: true},
	{id: "p2", symptom: "past its --host-memory", racy: true},
	{id: "n293", symptom: "past its --host-memory", racy: true},
	{id: "d4", symptom: "the store keeps"},
	{id: "n260", symptom: "its kernel did not take", racy: true},
	{id: "n161", symptom: "takes no more room was refused", racy: true},
	{id: "n161b", symptom: "got SIGBUS", racy: true},
	{id: "a7", symptom: "no job ran"},
	{id: "a7b", symptom: "no job ran", racy: true},
	{id: "n131", symptom: "gives a wrong name"},
	{id: "n129", symptom: "the chip still runs", racy: true},
	{id: "n142", symptom: "host c still runs"},
	{id: "n189", symptom: "a redirected stdout cannot seek"},
	{id: "n261", symptom: "gave the old size of stdin"},
	{id: "n95", symptom: "a closed stdout has succeeded"},
	{id: "n237", symptom: "mode of a directory was overwritten"},
	{id: "n163", symptom: "the time of a directory was set back", racy: true},
	{id: "n281", symptom: "has the time of a failed client"},
	{id: "k26", symptom: "sysinfo counts only", racy: true},
	{id: "n56", symptom: "was not given as a byte"},
	{id: "n309", symptom: "still waits for its dead client", racy: true},
}

// TestOpenBugs is not parallel, so that its chips do not crowd those of other tests.
func TestOpenBugs(t *testing.T) {
	environment := append(os.Environ(), "ROOKERY="+rookery(t).Path, "IMAGE="+must(rig.Unpacked(debian(t)))(t))
	_, issues, _ := strings.Cut(string(must(os.ReadFile("../README.md"))(t)), "## Known issues")
	if folders := must(filepath.Glob("open/*/run"))(t); len(folders) != len(openBugs) {
		t.Errorf("there are %d reproducers in open/, and %d in the table", len(folders), len(openBugs))
	}
	for _, bug := range openBugs {
		t.Run(bug.id, func(t *testing.T) {
			t.Parallel()
			scripts := must(filepath.Glob("open/" + bug.id + "-*/run"))(t)
			if len(scripts) != 1 || !strings.Contains(issues, filepath.Dir(scripts[0])) {
				t.Fatalf("it needs one folder, which the README's known issues link to; it has %q", scripts)
			}
			cmd := exec.CommandContext(within(t, 2), "./"+scripts[0])
			cmd.Env, cmd.WaitDelay = environment, time.Minute
			cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it takes its chips down
			said, _ := cmd.CombinedOutput()
			switch status := cmd.ProcessState.ExitCode(); {
			case status == 1 && regexp.MustCompile(bug.symptom).Match(said):
				t.Skipf("fails as expected: %s", regexp.MustCompile(".*"+bug.symptom+".*").Find(said))
			case bug.racy:
				t.Skipf("did not show this time (status %d): %s", status, said)
			case status == 0:
				t.Errorf("it is gone: give it a test of its own, and take it out of open/ and the README\n%s", said)
			default:
				t.Errorf("it ended with %d, and not with its symptom %q:\n%s", status, bug.symptom, said)
			}
		})
	}
}
