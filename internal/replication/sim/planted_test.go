package sim_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

type edit struct{ file, old, new string }

// The chip would refuse the disks of the history that a wrong recovery has left, before the shadow could object. It is the shadow that is on trial.
var (
	noForksSetAside = edit{"recovery.go", "forksAmong(rd.reports)", "forksAmong(nil)"}
	noDisksDisowned = edit{"join.go", "if w.lineage.disowns(g.store) {", "if false {"}
)

// Each of these is compiled into internal/replication/replica, and the named test must then fail as described.
var plantedBugs = []struct {
	name, test, symptom string
	edits               []edit
}{
	{"running an entry before it commits", "TestChaos", "has two histories", []edit{
		{"leader.go", "committed := l.committed()", "committed := l.g.store.log.lastIndex()"},
	}},
	{"a successor cutting the window that it inherits", "TestChaos", "has two histories", []edit{
		{"windows.go", "ws.last, inFull,", "ws.last, 0,"},
		// The chip's own guards would halt it first, and it is the shadow that is on trial.
		{"post.go", "range p.staked {", "range p.staked[:0] {"},
		{"post.go", "if c.forked() && breach", "if false && breach"},
	}},
	{"a successor cutting the window that it inherits, with the guards on", "TestChaos", "diverged|history is lost|has two histories", []edit{
		{"windows.go", "ws.last, inFull,", "ws.last, 0,"},
	}},
	{"running past a proposed cut", "TestChaos", "has two histories", []edit{
		{"engine.go", "e.limit = min(e.limit, e.claimed+ahead)\n\treturn e.limit", "return min(e.limit, e.claimed+ahead)"},
	}},
	{"delivering a message twice", "TestChaos", "is not the message that was sent|came in place of", []edit{
		{"channel.go", "repeats := min(c.got+1-b.first, uint64(len(b.messages)))", "repeats := uint64(0)"},
	}},
	{"acknowledging a message before it commits", "TestChaos", "history is lost|not answered", []edit{
		{"channel.go", "taken: c.taken, got", "taken: c.got, got"},
	}},
	{"acknowledging an entry before it is synced", "TestChaos", "has two histories|history is lost|cannot be recovered", []edit{
		{"store.go", "\tif s.syncs() {\n\t\tmust(l.file.Sync())", "\tif s.syncs() && r.kind != recordEntries {\n\t\tmust(l.file.Sync())"},
	}},
	{"recovering from the first log and not the greatest", "TestChaos", "has two histories|history is lost|panic", []edit{
		{"recovery.go", "r.last.after(best.last)", "false"},
		noForksSetAside, noDisksDisowned,
	}},
	{"leaving out a seat whatever the other disks are like", "TestARecoveryWaitsForASeatThatMayHaveTheOnlyCopy", "has two histories|history is lost|went on without", []edit{
		{"absent.go", "if bad > len(reports)/2 {", "if false {"},
	}},
	{"believing a memo whatever the disk holds", "TestARecoveryWaitsForASeatThatMayHaveTheOnlyCopy", "has two histories|history is lost|went on without", []edit{
		{"memo.go", " && !old.reach.after(s.mark.reach)", ""},
	}},
	{"taking a seat's own word that its memo counts", "TestTheMemoOfAReplacedMachineDoesNotCount", "has two histories|history is lost|went on without", []edit{
		{"memo.go", "r.names[seat] != name", "other.names[seat] != name"},
	}},
	{"taking a moved seat for new under any name", "TestAMovedSeatIsSureOnlyOnce", "has two histories|history is lost|went on without", []edit{
		{"memo.go", "r.names[seat] != name", "r.names[seat] == 0"},
		{"recovery.go", "g.noteHolder(id)", "_ = id"},
	}},
	{"forgetting the round of a fence", "TestAWinnerThatIsLeftOutKeepsItsDisk", "other of two histories", []edit{
		{"recovery.go", "lineage{{epoch: o.epoch, round: o.round}}", "nil"},
	}},
	{"voting from an old disk", "TestOldDiskDoesNotVote", "has two histories|without the one good copy", []edit{
		{"group.go", "\t\tg.leave()\n\t\treturn g", "\t\tg.id = firstID(seat)\n" +
			"\t\tg.follow(max(foundingTerm(firstEpoch), g.store.log.last().term), firstID(0), " +
			"members{voters: []uint64{firstID(0), firstID(1), firstID(2)}})\n\t\treturn g"},
	}},
	{"a keeper acknowledging before its journal is written", "TestAKeeperAnswersOnlyForWhatItHasWritten", "on no disk", []edit{
		{"barrier.go", "if n.journal != nil && (", "if false && ("},
	}},
	{"a keeper leaving its journal unsynced", "TestChaosWithKeepers", "has two histories|history is lost|cannot be recovered", []edit{
		{"journal.go", "f.journal.syncWanted = true", ""},
	}},
	{"truncating a log behind a checkpoint that is not synced", "TestChaos", "cannot be recovered", []edit{
		{"sync.go", "done: !s.syncs()", "done: true"},
	}},
	{"a leader counting an entry that it has not written", "TestSparedDiskIsNotCounted", "has two histories|counts", []edit{
		{"tracker.go", "if commit <= written {", "if true {"},
	}},
	{"sending what was run ahead before it commits", "TestChaosRunningAhead", "has two histories|history is lost|diverged", []edit{
		{"leader.go", "out.window <= l.fed {", "out.window <= l.fed || out.observe == nil && !out.saved {"},
	}},
	{"sending what was run ahead before it is synced", "TestChaosAheadOfSyncs", "has two histories|history is lost|diverged", []edit{
		{"leader.go", "out.window <= l.fed {", "out.window <= l.fed || out.observe == nil && !out.saved {"},
	}},
	{"taking a record that was written in part for a damaged one", "TestAJournalOutlivesEveryTornWrite", "cannot be recovered", []edit{
		{"blank.go", "if bytes.HasSuffix(sector, blankMark) {", "if false && bytes.HasSuffix(sector, blankMark) {"},
	}},
	{"writing a record over blanks that are not synced", "TestAJournalOutlivesATornWriteThatLengthensIt", "cannot be recovered", []edit{
		{"blank.go", "if b.synced < end {", "if false {"},
	}},
	{"appending to a log that syncs", "TestATornLogIsNoBadDisk", "has a good disk only for", []edit{
		{"store.go", "if s.syncs() && !journalled {", "if false && !journalled {"},
	}},
	{"a keeper escorting the messages of a window that it lacks", "TestChaosRunningAhead", "has two histories|history is lost|diverged", []edit{
		{"escort.go", "|| !g.store.log.holds(e.window) ||", "||"},
		{"escort.go", "b.eager && b.steady && len(b.held.entries) == 0 &&", "!b.eager &&"},
	}},
	{"keeping a standby whose leader is heard again", "TestKeepersStandByWarm", "standbys are left", []edit{
		{"standby.go", "heard && n.reached(s.dropAt) || ", ""},
	}},
	{"showing a read before its find has committed", "TestChaosWithLostFiles", "diverged|history is lost|wrong answer", []edit{
		{"losses.go", "if !r.found[file] {", "if false {"},
	}},
	{"relying on a find from before a checkpoint", "TestChaosWithLostFiles", "diverged|history is lost|wrong answer", []edit{
		{"leader.go", "w.saves = l.saver.next", "w.saves = false"},
		{"leader.go", "&& !w.saves &&", "&& !l.saver.next &&"},
	}},
	{"keeping a detour that leads nowhere", "TestDetoursHideNoPartition", "lead nowhere", []edit{
		{"detour.go", "\t\tq.via = direct\n\t\treturn", "\t\tq.round, q.due = 0, n.now+hailRest\n\t\treturn"},
	}},
	{"removing a host whatever the other disks are like", "TestASecondLostHostIsWaitedFor", "it was removed", []edit{
		{"reseat.go", "lost > 0 && lost+bad > len(seats)/2", "false"},
	}},
	{"counting a drained host's seats as lost disks", "TestAHostIsLostWhileAnotherIsDrained", "never permitted", []edit{
		{"reseat.go", "t.covered && unheld > 0", "false && unheld > 0"},
	}},
	{"counting a lost host's seats as good disks", "TestASecondLostHostIsWaitedFor", "it was removed", []edit{
		{"reseat.go", "t.covered && unheld > 0", "unheld > 0"},
	}},
	{"recovering from the log of a host that was put back", "TestOldHostsWhileHostsChange", "has two histories|history is lost|panic", []edit{
		{"recovery.go", "r.last.after(best.last)", "false"},
		noForksSetAside, noDisksDisowned,
	}},
	{"ignoring the majority rule", "TestMinorityStops", "the minority side ran", []edit{
		{"majority.go", "return age < majorityLease", "return true || age < majorityLease"},
	}},
	{"believing hearsay for ever", "TestMinorityThatStillHearsStops", "the minority side ran", []edit{
		{"majority.go", "min(m.hearsay, m.hearsayEnds)", "m.hearsay"},
	}},
	{"denying grace for hearsay that is not believed", "TestSlowSenderThatHearsWellCarriesOn", "though a majority answers it", []edit{
		{"majority.go", "m.timely(m.believed())", "m.timely(m.hearsay)"},
	}},
	{"giving a client's call the slack of an overloaded host", "TestMinorityAnswersNothingAfterManyPauses", "was answered", []edit{
		{"majority.go", "t-m.stamp < majorityLease", "true"},
	}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it compiles the survival layer once for each bug")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			cmd := exec.Command("go", "test", "-vet=off", "-overlay", overlay(t, bug.edits), "-run", "^"+bug.test+"$", ".")
			if strings.HasPrefix(bug.test, "TestChaos") {
				cmd.Args = append(cmd.Args, "-seeds=2000", "-failures=1")
			}
			cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
			out, err := cmd.CombinedOutput()
			if err == nil || !regexp.MustCompile("(?s)--- FAIL.*("+bug.symptom+")").Match(out) {
				t.Errorf("%s does not report %q:\n%s", bug.test, bug.symptom, out)
			}
		})
	}
}

// overlay writes the edited files, and returns the name of the file that tells the compiler of them.
func overlay(t *testing.T, edits []edit) string {
	var all []rig.Edit
	for _, e := range edits {
		all = append(all, rig.Edit{File: e.file, Old: e.old, New: e.new})
	}
	name, err := rig.Plant(t.TempDir(), "../replica", all)
	if err != nil {
		t.Fatal(err)
	}
	return name
}
