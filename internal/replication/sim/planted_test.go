package sim_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"rookery/internal/failpoint"
	"rookery/internal/harness/rig"
)

type failpoints = []failpoint.Name

// With each of these bugs switched on, the named test must fail as described. IgnoreContradictions and IgnoreLineage
// switch off guards that would halt the chip first, where it is the simulator's own check that is on trial.
var plantedBugs = []struct {
	name, test, symptom string
	failpoints          failpoints
}{
	{"running an entry before it commits", "TestChaos", "has two histories",
		failpoints{failpoint.RunUncommitted}},
	{"a successor cutting the window that it inherits", "TestChaos", "has two histories",
		failpoints{failpoint.CutInheritedWindow, failpoint.IgnoreContradictions}},
	{"a successor cutting the window that it inherits, with the guards on", "TestChaos", "diverged|history is lost|has two histories",
		failpoints{failpoint.CutInheritedWindow}},
	{"running past a proposed cut", "TestChaos", "has two histories",
		failpoints{failpoint.RunPastCut}},
	{"delivering a message twice", "TestChaos", "is not the message that was sent|came in place of",
		failpoints{failpoint.DeliverTwice}},
	{"acknowledging a message before it commits", "TestChaos", "history is lost|not answered",
		failpoints{failpoint.AckUncommitted}},
	{"acknowledging an entry before it is synced", "TestChaos", "has two histories|history is lost|cannot be recovered",
		failpoints{failpoint.AckUnsynced}},
	{"recovering from the first log and not the greatest", "TestChaos", "has two histories|history is lost|panic",
		failpoints{failpoint.RecoverFromFirstLog, failpoint.IgnoreLineage}},
	{"leaving out a seat whatever the other disks are like", "TestARecoveryWaitsForASeatThatMayHaveTheOnlyCopy", "has two histories|history is lost|went on without",
		failpoints{failpoint.LeaveOutAnySeat}},
	{"believing a memo whatever the disk holds", "TestARecoveryWaitsForASeatThatMayHaveTheOnlyCopy", "has two histories|history is lost|went on without",
		failpoints{failpoint.TrustMemoOverDisk}},
	{"taking a seat's own word that its memo counts", "TestTheMemoOfAReplacedMachineDoesNotCount", "has two histories|history is lost|went on without",
		failpoints{failpoint.TrustOwnMemoName}},
	{"taking a moved seat for new under any name", "TestAMovedSeatIsSureOnlyOnce", "has two histories|history is lost|went on without",
		failpoints{failpoint.TrustAnyMemoName}},
	{"forgetting the round of a fence", "TestAWinnerThatIsLeftOutKeepsItsDisk", "other of two histories",
		failpoints{failpoint.ForgetFenceRound}},
	{"voting from an old disk", "TestOldDiskDoesNotVote", "has two histories|without the one good copy",
		failpoints{failpoint.VoteFromOldDisk}},
	{"a keeper acknowledging before its journal is written", "TestAKeeperAnswersOnlyForWhatItHasWritten", "on no disk",
		failpoints{failpoint.AckBeforeJournal}},
	{"a keeper leaving its journal unsynced", "TestChaosWithKeepers", "has two histories|history is lost|cannot be recovered",
		failpoints{failpoint.SkipJournalSync}},
	{"truncating a log behind a checkpoint that is not synced", "TestChaos", "cannot be recovered",
		failpoints{failpoint.SkipCheckpointSync}},
	{"a leader counting an entry that it has not written", "TestSparedDiskIsNotCounted", "has two histories|counts",
		failpoints{failpoint.CountUnwrittenEntry}},
	{"sending what was run ahead before it commits", "TestChaosRunningAhead", "has two histories|history is lost|diverged",
		failpoints{failpoint.SendUncommitted}},
	{"sending what was run ahead before it is synced", "TestChaosAheadOfSyncs", "has two histories|history is lost|diverged",
		failpoints{failpoint.SendUncommitted}},
	{"taking a record that was written in part for a damaged one", "TestAJournalOutlivesEveryTornWrite", "cannot be recovered",
		failpoints{failpoint.TornIsDamaged}},
	{"writing a record over blanks that are not synced", "TestAJournalOutlivesATornWriteThatLengthensIt", "cannot be recovered",
		failpoints{failpoint.SkipBlankSync}},
	{"appending to a log that syncs", "TestATornLogIsNoBadDisk", "has a good disk only for",
		failpoints{failpoint.AppendWithoutBlanks}},
	{"a relay passing on the messages of a window that it lacks", "TestMailWhoseEntryIsLost", "has two histories|history is lost|diverged",
		failpoints{failpoint.RelayUnwritten}},
	{"reporting a sync of the logs that was never made", "TestARollbackMayBeCutShortAnywhere", "a client has seen|cannot be recovered",
		failpoints{failpoint.SkipLaterSync}},
	{"taking a hole in an unsynced tail for damage", "TestARollbackMayBeCutShortAnywhere", "cannot be recovered",
		failpoints{failpoint.HoleIsDamage}},
	{"taking damage for such a hole", "TestARollbackRefusesTwoBadDisks", "does not refuse",
		failpoints{failpoint.DamageIsHole}},
	{"removing a log before its successor is synced", "TestChaosWithOrphans", "cannot be recovered|a client has seen",
		failpoints{failpoint.SweepUnsynced}},
	{"keeping orphans", "TestChaosWithOrphans", "is not the message that was sent|has two histories|history is lost",
		failpoints{failpoint.KeepOrphans}},
	{"keeping what rests on an orphan", "TestChaosWithOrphans", "is not the message that was sent|has two histories|history is lost",
		failpoints{failpoint.DropOrphansOnce}},
	{"matching a stamp by its index alone", "TestChaosWithOrphans", "is not the message that was sent|has two histories|history is lost",
		failpoints{failpoint.StampByIndex}},
	{"rolling back without the rescue copies", "TestARollbackReadsTheRescueCopies", "a client has seen|cannot be recovered",
		failpoints{failpoint.IgnoreRescue}},
	{"rolling back what is known to be stable", "TestARollbackRefusesToUndoWhatWasShown", "does not refuse",
		failpoints{failpoint.RollBackStable}},
	{"giving no seat the entries that it lacks", "TestARollbackReadsTheRescueCopies", "has two histories|history is lost",
		failpoints{failpoint.OnlyTruncate}},
	{"rolling back with no entry of a new epoch", "TestADiskThatMissedARollbackBringsNoOrphanBack", "has two histories|history is lost|is not the message",
		failpoints{failpoint.RollBackInSameEpoch}},
	{"starting after half a rollback", "TestHalfARollbackIsBegunAgain", "has halted|counts|cannot be recovered",
		failpoints{failpoint.TrustBootID}},
	{"one relay where a quorum needs more", "TestAMinorityCommitsNoMail", "has two histories|history is lost|diverged",
		failpoints{failpoint.OneRelay}},
	{"a fan that is a quorum only with the leader's disk", "TestMailThatTooFewKeepersHaveSynced", "has two histories|history is lost|diverged",
		failpoints{failpoint.NarrowFan}},
	{"a leader's own copy of mail whose entry it has not written", "TestMailThatTooFewKeepersHaveSynced", "has two histories|history is lost|diverged",
		failpoints{failpoint.OwnCopyUnwritten}},
	{"voting without the entries that Raft has not been fed", "TestChaosOnPaths", "has two histories|history is lost|diverged",
		failpoints{failpoint.VoteUnfed}},
	{"appending for a leader after voting for the next", "TestALeaderReturnsAtEachStepOfAnElection", "has two histories",
		failpoints{failpoint.AppendInOldTerm}},
	{"stamping mail with less than the verdict that it waited for", "TestMailWaitsForItsVerdict", "diverged|history is lost|wrong answer|has two histories",
		failpoints{failpoint.StampOwnWindow}},
	{"keeping a standby whose leader is heard again", "TestKeepersStandByWarm", "standbys are left",
		failpoints{failpoint.KeepStandby}},
	{"showing a read before its find has committed", "TestChaosWithLostFiles", "diverged|history is lost|wrong answer",
		failpoints{failpoint.SkipFindVerdict}},
	{"relying on a find from before a checkpoint", "TestChaosWithLostFiles", "diverged|history is lost|wrong answer",
		failpoints{failpoint.KeepFindsPastCheckpoint}},
	{"keeping a detour that leads nowhere", "TestDetoursHideNoPartition", "lead nowhere",
		failpoints{failpoint.KeepDeadDetour}},
	{"removing a host whatever the other disks are like", "TestASecondLostHostIsWaitedFor", "it was removed",
		failpoints{failpoint.RemoveAnyHost}},
	{"removing a host while another's disk may be old", "TestALateHostIsWaitedForBesideAnOldDisk", "it was removed",
		failpoints{failpoint.RemoveOnTrust}},
	{"counting a drained host's seats as lost disks", "TestAHostIsLostWhileAnotherIsDrained", "never permitted",
		failpoints{failpoint.DrainedSeatsAreLost}},
	{"adding two seats while two of three still commit", "TestTwoDisksAreLostAsTheGroupsWiden", "has two histories|history is lost",
		failpoints{failpoint.WidenWithoutPhantoms}},
	{"counting a lost host's seats as good disks", "TestASecondLostHostIsWaitedFor", "takes an empty seat for sound",
		failpoints{failpoint.LostSeatsAreGood}},
	{"recovering from the log of a host that was put back", "TestOldHostsWhileHostsChange", "has two histories|history is lost|panic",
		failpoints{failpoint.RecoverFromFirstLog, failpoint.IgnoreLineage}},
	{"letting output leave when it is committed", "TestAnAnswerOutlivesABlackoutAndABadDisk", "a client has seen",
		failpoints{failpoint.NoGate}},
	{"letting output leave with a flush that is under way", "TestAnAnswerOutlivesABlackoutAndABadDisk", "a client has seen|cannot be recovered",
		failpoints{failpoint.JoinFlush}},
	{"flushing only the coordinator's log", "TestABlockedKernelHoldsUpNoOthersOutput", "a client has seen|cannot be recovered",
		failpoints{failpoint.FlushOwnLogOnly}},
	{"answering a flush with no sync", "TestAnAnswerOutlivesABlackoutAndABadDisk", "a client has seen|cannot be recovered",
		failpoints{failpoint.ReportUnsynced}},
	{"ending a flush with one synced log", "TestASeatThatIsBehindEndsNoFlush", "a client has seen|cannot be recovered",
		failpoints{failpoint.OneSyncedCopy}},
	{"taking a flush's target from one seat", "TestASeatThatIsBehindEndsNoFlush", "a client has seen|cannot be recovered",
		failpoints{failpoint.OneReport}},
	{"ending a flush when any majority has synced", "TestASeatThatIsBehindEndsNoFlush", "a client has seen|cannot be recovered",
		failpoints{failpoint.SyncAnyMajority}},
	{"counting on a flush that was ahead of an entry", "TestAFlushThatIsAheadOfAnEntryDoesNotCount", "a client has seen|cannot be recovered",
		failpoints{failpoint.ShowUnsyncedAhead}},
	{"acknowledging input that is not stable", "TestInputThatWasAcknowledgedOutlivesABlackout", "a client has seen",
		failpoints{failpoint.AckUnstable}},
	{"confirming a detachment that is not stable", "TestAnAttachmentAndItsEndOutliveABlackout", "the kernel counts",
		failpoints{failpoint.ExpireUnstable}},
	{"naming a checkpoint that is not stable", "TestACheckpointOutlivesABlackout", "is not the message that was sent|cannot be recovered|history is lost|has two histories",
		failpoints{failpoint.CheckpointUnstable}},
	{"naming a checkpoint that rests on rescue copies", "TestRescueCopiesStayUntilTheSeatsHaveSynced", "rests on copies",
		failpoints{failpoint.CheckpointOnCopies}},
	{"having no rescuer", "TestABlockedKernelHoldsUpNoOthersOutput", "nothing came of waiting",
		failpoints{failpoint.NoRescuer}},
	{"a rescuer that copies nothing", "TestRescueCopiesStayUntilTheSeatsHaveSynced", "nothing came of waiting",
		failpoints{failpoint.NoRescueCopies}},
	{"a rescuer that syncs nothing", "TestABlockedKernelHoldsUpNoOthersOutput", "a client has seen|cannot be recovered",
		failpoints{failpoint.RescueUnsynced}},
	{"a rescuer that believes any disk", "TestTheRescuerBelievesNoDiskThatMayBeOld", "the answer has come: true",
		failpoints{failpoint.RescueWithoutMemo}},
	{"ignoring the majority rule", "TestMinorityStops", "the minority side ran",
		failpoints{failpoint.IgnoreMajority}},
	{"believing hearsay for ever", "TestMinorityThatStillHearsStops", "the minority side ran",
		failpoints{failpoint.BelieveHearsayForEver}},
	{"denying grace for hearsay that is not believed", "TestSlowSenderThatHearsWellCarriesOn", "though a majority answers it",
		failpoints{failpoint.HearsayDeniesGrace}},
	{"giving a client's call the slack of an overloaded host", "TestMinorityAnswersNothingAfterManyPauses", "was answered",
		failpoints{failpoint.IgnoreMajorityForClients}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it compiles the simulator again, and runs a test for each bug")
	}
	tests, err := rig.BuildTestsWithFailpoints(t.TempDir(), ".")
	if err != nil {
		t.Fatal(err)
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			buggy := tests.WithFailpoints(bug.failpoints...).With("GOMAXPROCS", "2")
			cmd := buggy.Command(t.Context(), "-test.timeout=10m", "-test.run=^"+bug.test+"$")
			if strings.HasPrefix(bug.test, "TestChaos") {
				cmd.Args = append(cmd.Args, "-seeds=2000", "-failures=1")
			}
			if slices.Contains(bug.failpoints, failpoint.RecoverFromFirstLog) { // it can also keep a kernel from ever running again
				cmd.Args = append(cmd.Args, "-uncounted=jobs are not answered")
			}
			out, err := cmd.CombinedOutput()
			if err == nil || !regexp.MustCompile("(?s)--- FAIL.*("+bug.symptom+")").Match(out) {
				t.Errorf("%s does not report %q:\n%s", bug.test, bug.symptom, out)
			}
		})
	}
}
