package test

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"rookery/internal/failpoint"
	"rookery/internal/harness/check"
	"rookery/internal/harness/rig"
)

// -planted shows that `rookery check` can fail: it found ten bugs of ten, in 2 minutes. It is off because a find is a matter of
// chance, and one bug has been missed in nine runs. Turn it on after a change to the checker. See journal/audit.md.
var planted = flag.Bool("planted", false, "build rookery with each of some bugs, and want `rookery check` to find them")

// verdict runs `rookery check`, and returns its report and the beginnings of its evidence. If the test fails, all of that is kept.
func verdict(t *testing.T, b rig.Binary, flags ...string) (report check.Report, explained string) {
	t.Helper()
	evidence := must(os.MkdirTemp("", "rookery-evidence-"))(t)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the evidence is in", evidence)
		} else {
			os.RemoveAll(evidence)
		}
	})
	s := begin(t, b.Command(within(t, 6), append([]string{"check", "--json", "--evidence", evidence}, flags...)...))
	_ = s.cmd.Wait() // the report tells
	if err := json.Unmarshal([]byte(s.stdout.String()), &report); err != nil {
		t.Fatalf("no verdict: %v; stderr: %s", err, &s.stderr)
	}
	s.ends(min(len(report.Violations), 1))
	for _, name := range []string{"violations.txt", "status.json", "hosts.txt"} {
		text, _ := os.ReadFile(filepath.Join(evidence, name))
		explained += string(text[:min(len(text), 30_000)])
	}
	return report, explained
}

// TestPromises does one fault of each kind: to a chip on which every instance holds every log, and to
// ones on which the majority rule has work to do.
func TestPromises(t *testing.T) {
	for kernels, durability := range map[string]string{"5": "power", "9": "crash", "10": "crash"} {
		t.Run(kernels, func(t *testing.T) {
			t.Parallel()
			report, explained := verdict(t, rookery(t), "--kernels", kernels, "--durability", durability,
				"--duration", "0", "--seed", kernels, "--patience", patience.String())
			if len(report.Violations) > 0 {
				t.Fatal(explained)
			}
			if len(report.Faults) != len(check.FaultKinds) || report.Refusals == 0 || report.Moves == 0 || report.FolderLooks == 0 {
				t.Errorf("too little was tried: %+v", report)
			}
		})
	}
}

type failpoints = []failpoint.Name

var plantedBugs = []struct {
	name, flags, symptom string
	failpoints           failpoints
}{
	{"showing what is not synced", "--kernels 9 --faults power", "promise [1367]|out of step|halted|cannot be recovered",
		failpoints{failpoint.NoGate}},
	{"keeping orphans after a loss of power", "--kernels 9 --faults power", "promise [136]|out of step|halted",
		failpoints{failpoint.KeepOrphans}},
	{"running an entry before it commits", "--kernels 5 --faults cut", "promise [136]|out of step|halted",
		failpoints{failpoint.RunUncommitted}},
	{"voting from an old disk", "--kernels 3 --faults age", "promise [136]|out of step|halted|panic",
		failpoints{failpoint.VoteFromOldDisk}},
	{"ignoring the majority rule", "--kernels 16 --faults cut", "promise 4",
		failpoints{failpoint.IgnoreMajority, failpoint.IgnoreMajorityForClients}},
	{"skipping a holder in the recall of a mapping", "--kernels 5 --faults=", "promise 2.*mapping",
		failpoints{failpoint.SkipMappingHolder}},
	{"skipping a holder in a revoke", "--kernels 5 --faults=", "promise 2.*capability",
		failpoints{failpoint.SkipGrantHolder}},
	{"returning from a revoke before the holders have answered", "--kernels 16 --faults strand", "promise 2.*capability",
		failpoints{failpoint.RevokeReturnsEarly}},
	{"returning from an unmap before the holders have answered", "--kernels 16 --faults strand", "promise 2.*mapping",
		failpoints{failpoint.UnmapReturnsEarly}},
	{"carrying a right with a thread", "--kernels 5 --faults=", "promise 2.*capability",
		failpoints{failpoint.CarryRightWithThread}},
	{"delivering a hand-off twice", "--kernels 5 --faults=", "promise [36]|halted|status 139",
		failpoints{failpoint.HandOffTwice}},
	{"losing a register in a hand-off", "--kernels 5 --faults=", "promise 3.*registers",
		failpoints{failpoint.LoseRegister}},
}

// TestCheckFindsPlantedBugs is not part of every run, since a race may need many tries to show. A chip
// that merely stands still does not count as a find.
func TestCheckFindsPlantedBugs(t *testing.T) {
	if !*planted {
		t.Skip("give -planted")
	}
	const tries = 10
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			b := rookeryWithBugs(t, bug.failpoints...)
			for seed := 1; seed <= tries; seed++ {
				report, _ := verdict(t, b, append(strings.Fields(bug.flags), "--duration", "15s", "--patience", "30s", "--seed", strconv.Itoa(seed))...)
				for _, violation := range report.Violations {
					if regexp.MustCompile(bug.symptom).MatchString(violation) {
						t.Logf("found in run %d, among %d calls: %.300s", seed, report.Calls, violation)
						return
					}
				}
				t.Logf("run %d: %.300q", seed, report.Violations)
			}
			t.Errorf("not found in %d runs", tries)
		})
	}
}

func TestCheckRefusesAChipOfAnotherBuild(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	other := *chip
	other.Binary = otherSource(t)
	begin(t, on(t, &other, "check", "--duration", "1s", "--evidence", t.TempDir())).ends(125, "another build")
}
