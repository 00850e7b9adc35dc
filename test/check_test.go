package test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"rookery/internal/harness/check"
	"rookery/internal/harness/rig"
)

// -planted shows that `rookery check` can fail: it found ten bugs of ten, in 2 minutes. It is off because a find is a matter of
// chance, and one bug has been missed in nine runs. Turn it on after a change to the checker. See journal/audit.md.
var planted = flag.Bool("planted", false, "build rookery with each of some bugs, and want `rookery check` to find them")

// verdict runs `rookery check`, and returns its report and the beginning of its explanations.
func verdict(t *testing.T, b rig.Binary, flags ...string) (report check.Report, explained string) {
	t.Helper()
	evidence := t.TempDir()
	s := begin(t, b.Command(within(t, 6), append([]string{"check", "--json", "--evidence", evidence}, flags...)...))
	_ = s.cmd.Wait() // the report tells
	if err := json.Unmarshal([]byte(s.stdout.String()), &report); err != nil {
		t.Fatalf("no verdict: %v; stderr: %s", err, &s.stderr)
	}
	s.ends(min(len(report.Violations), 1))
	text, _ := os.ReadFile(filepath.Join(evidence, "violations.txt"))
	return report, string(text[:min(len(text), 30_000)])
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

func edit(file, old, new string) rig.Edit { return rig.Edit{File: file, Old: old, New: new} }

var plantedBugs = []struct {
	name, flags, symptom string
	edits                []rig.Edit
}{
	{"running an entry before it commits", "--kernels 5 --faults cut", "promise [136]|out of step|halted", []rig.Edit{
		edit("replication/replica/leader.go", "committed := l.committed()", "committed := l.g.store.log.lastIndex()"),
	}},
	{"voting from an old disk", "--kernels 3 --faults age", "promise [136]|out of step|halted|panic", []rig.Edit{
		edit("replication/replica/group.go", "\t\tg.leave()\n\t\treturn g", "\t\tg.id = firstID(seat)\n"+
			"\t\tg.follow(max(foundingTerm(firstEpoch), g.store.log.last().term), firstID(0), "+
			"members{voters: []uint64{firstID(0), firstID(1), firstID(2)}})\n\t\treturn g"),
	}},
	{"ignoring the majority rule", "--kernels 16 --faults cut", "promise 4", []rig.Edit{
		edit("replication/replica/majority.go", "return age < majorityLease", "return true || age < majorityLease"),
		edit("replication/replica/majority.go", "t-m.stamp < majorityLease", "true"),
	}},
	{"skipping a holder in the recall of a mapping", "--kernels 5 --faults=", "promise 2.*mapping", []rig.Edit{
		edit("kernel/vm/reclaim.go", "\treturn holders, nil", "\treturn holders[min(1, len(holders)):], nil"),
	}},
	{"skipping a holder in a revoke", "--kernels 5 --faults=", "promise 2.*capability", []rig.Edit{
		edit("kernel/caps/grant.go", "range holders {", "range holders[min(1, len(holders)):] {"),
	}},
	{"returning from a revoke before the holders have answered", "--kernels 16 --faults strand", "promise 2.*capability", []rig.Edit{
		edit("kernel/caps/revoke.go", "r.recalls.Wait(); err != nil", "r.recalls.Wait(); err != nil && err != node.ErrWait"),
	}},
	{"returning from an unmap before the holders have answered", "--kernels 16 --faults strand", "promise 2.*mapping", []rig.Edit{
		edit("kernel/vm/edit.go", "\tif o.fence == nil && (", "if e.Action == Unmap {\n"+
			"for _, id := range holders {\nvar b batch\nb.add(id, &recall)\nb.start(t.Node)\n}\nreturn nil\n}\nif o.fence == nil && ("),
	}},
	{"carrying a right with a thread", "--kernels 5 --faults=", "promise 2.*capability", []rig.Edit{
		edit("kernel/caps/grant.go", "\t\tdelete(part.Of(t.Node).granted, c)", "\t\tpart.Of(t.Node).granted[c] = false"),
		edit("kernel/caps/grant.go", "\treturn t.Fetch(c.Home, fetchGrant{c})", "if _, recalled := part.Of(n).granted[c]; !recalled {\n"+
			"part.Of(n).granted[c] = true\nreturn nil\n}\nreturn t.Fetch(c.Home, fetchGrant{c})"),
	}},
	{"delivering a hand-off twice", "--kernels 5 --faults=", "promise [36]|halted|status 139", []rig.Edit{
		edit("kernel/sched/migrate.go", "\ts.node.Tell(to, a)", "\ts.node.Tell(to, a)\nif a.Parcel.Whole == nil {\ns.node.Tell(to, a)\n}"),
	}},
	{"losing a register in a hand-off", "--kernels 5 --faults=", "promise 3.*registers", []rig.Edit{
		edit("kernel/proc/move.go", "t.Registers.Reservation = 0", "t.Registers.Reservation, t.Registers.F[17] = 0, 0"),
	}},
}

// TestCheckFindsPlantedBugs is not part of every run, since a race may need many tries to show. A chip
// that merely stands still does not count as a find.
func TestCheckFindsPlantedBugs(t *testing.T) {
	const tries = 10
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			overlay := must(rig.Plant(dir, "../internal", bug.edits))(t)
			if !*planted { // it must still compile, so that it keeps up with the code
				run(t, exec.Command("go", "build", "-overlay", overlay, "../internal/"+filepath.Dir(bug.edits[0].File)))
				t.Skip("give -planted")
			}
			b := rig.Binary{Path: filepath.Join(dir, "rookery")}
			run(t, exec.Command("go", "build", "-overlay", overlay, "-o", b.Path, "rookery/cmd/rookery"))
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
