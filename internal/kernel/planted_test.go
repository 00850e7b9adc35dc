package kernel_test

import (
	"regexp"
	"testing"

	"rookery/internal/failpoint"
	"rookery/internal/harness/rig"
)

type failpoints = []failpoint.Name

// With each of these bugs switched on, the named test must fail as described.
var plantedBugs = []struct {
	name, pkg, test, symptom string
	failpoints               failpoints
}{
	{"closing below the block that open is served from", "./caps", "TestDelegatedDescriptorsAreLinearizable", "no order of",
		failpoints{failpoint.CloseBelowBlock}},
	{"freeing what is set aside in a block that comes back", "./caps", "TestDelegatedDescriptorsAreLinearizable", "no order of|while it was delegated",
		failpoints{failpoint.ForgetAside}},
	{"passing over a brief block that may have been closed", "./caps", "TestDelegatedDescriptorsAreLinearizable", "no order of",
		failpoints{failpoint.StayFresh}},
	{"keeping a block that was given back ahead of its escort", "./caps", "TestAForkDoesNotWaitForAnEscort|TestEscortedDescriptors", "no order of|names|panic",
		failpoints{failpoint.KeepForgoneBlock}},
	{"giving out a descriptor that is delegated", "./caps", "TestDelegatedDescriptorsAreLinearizable", "no order of|while it was delegated",
		failpoints{failpoint.ReuseDelegatedDescriptor}},
	{"forking without the blocks", ".", "TestDescriptorsInSimulation/fork_inherits_what_a_far", `use\(far_fds`,
		failpoints{failpoint.ForkWithoutBlocks}},
	{"sending a delta against what another kernel was sent", "./node", "TestSeriesArriveWhole", "panic|did not arrive",
		failpoints{failpoint.KeepEndedSeries}},
	{"leaving the base of a series out of a checkpoint", ".", "TestKillAtEveryStep/series", "two histories|diverged|panic",
		failpoints{failpoint.UnsavedSeriesBase}},
	{"taking a delta against the first of its series", ".", "TestKillAtEveryStep/series", "with no fault",
		failpoints{failpoint.DeltaAgainstFirst}},
	{"bringing a shed page back without its bytes", ".", "TestFiles", "two histories|diverged|shadow of kernel . panicked",
		failpoints{failpoint.LoseShedPage}},
	{"changing a mapping that is on offer", ".", "TestKillAtEveryStep/offer", `peek\(small`,
		failpoints{failpoint.KeepOffersOpen}},
	{"not listing a kernel for the offers that it took", ".", "TestKillAtEveryStep/offer", `peek\(small`,
		failpoints{failpoint.UnlistedOfferTaker}},
	{"keeping a hole that is recalled", ".", "TestKillAtEveryStep/vacancy", `peek\(small`,
		failpoints{failpoint.KeepRecalledHole}},
	{"sparing a caller whose release has crossed a grant", "./vm", "TestEverythingAtOnce", "repeat with|panic",
		failpoints{failpoint.SpareCrossedRelease}},
	{"doing a remote atomic on a page that others read", "./vm", "TestCrowdedPageStaysAtHome|TestEverythingAtOnce", ".",
		failpoints{failpoint.AtomicOnSharedPage}},
	{"doing a remote atomic on a page that may not be written", "./vm", "TestCrowdedPageStaysAtHome|TestEverythingAtOnce", ".",
		failpoints{failpoint.AtomicOnReadOnlyPage}},
	{"granting a scan names without listing it", "./fs", "TestAScanAsksOnce", ".",
		failpoints{failpoint.UnlistedScanner}},
	{"granting a scan names without listing it, under kills", ".", "TestKillAtEveryStep/scan", "b.h",
		failpoints{failpoint.UnlistedScanner}},
	{"answering the recall of a mode at once, under kills", ".", "TestKillAtEveryStep/reliance", "wait status",
		failpoints{failpoint.AnswerModeRecallEarly}},
	{"granting a page to a storer without listing it", ".", "TestKillAtEveryStep/stores", "st_mtime",
		failpoints{failpoint.UnlistedPageStorer}},
	{"lifting a file's protection without listing the storer", ".", "TestKillAtEveryStep/stores", "st_mtime",
		failpoints{failpoint.UnlistedFileStorer}},
	{"telling only the watcher's kernel of a watch", ".", "TestKillAtEveryStep/watch", "watcher",
		failpoints{failpoint.AnnounceWatchLocally}},
	{"doing a remote atomic twice", ".", "TestKillAtEveryStep/atomic", "tickets",
		failpoints{failpoint.AtomicTwice}},
	{"taking a loan from an earlier pool", ".", "TestRegrouping", "more than their shares|ran out",
		failpoints{failpoint.LendFromEarlierPool}},
	{"not counting what is kept beyond a new share", ".", "TestRegrouping", "more than their shares",
		failpoints{failpoint.ForgetShareDebt}},
	{"leaving a prefix lent through a chmod", "./fs", "TestAFileUnderAPrefixHasItsDirectorysGroup", "has group 0",
		failpoints{failpoint.KeepPrefixThroughChmod}},
	{"recalling a name in the step that lends it", "./fs", "TestTheLoanThatMakesADirectoryHotComesBack", "a call never returned",
		failpoints{failpoint.RecallNameAtOnce}},
	{"changing a directory's mode with no recall", "./fs", "TestAUserPaysOnce", "granted the old mode",
		failpoints{failpoint.ChmodWithoutRecall}},
	{"answering the recall of a mode while a call relies on it", "./fs", "TestNoNameChangesAfterTheChmod", "after the chmod, and then",
		failpoints{failpoint.AnswerModeRecallEarly}},
	{"changing an owner while a call at the home relies on it", "./fs", "TestNoNameGoesAfterTheChown", "Ann took it",
		failpoints{failpoint.ChownWhileRelied}},
	{"removing another file than was checked", "./fs", "TestTheStickyBitHolds", "taken Bob's file",
		failpoints{failpoint.RemoveUnchecked}},
	{"renaming another file than was checked", "./fs", "TestTheStickyBitHolds", "taken Bob's file",
		failpoints{failpoint.RenameUnchecked}},
	{"writing to a merged frame in place", "./vm", "TestForkedPagesAreShared", "should (see|have)",
		failpoints{failpoint.WriteMergedFrame}},
	{"unmapping a loan whose page has left", "./vm", "TestLoanEndsWhenItsPageLeaves", "still",
		failpoints{failpoint.UnmapDepartedLoan}},
	{"handing over a page that is with a guest", "./vm", "TestPairsAmongEverything", "repeat with|panic",
		failpoints{failpoint.HandOverPairedPage}},
	{"answering the recall of a range while a guest has a page", "./vm", "TestPairsAmongEverything", "repeat with|panic",
		failpoints{failpoint.RecallIgnoresPairs}},
	{"sleeping on a page that stays paired", "./vm", "TestWakeCannotOvertakeASleepWithinAPair", "wake was missed",
		failpoints{failpoint.SleepOnPairedPage}},
	{"granting a page that is lent", "./vm", "TestLoansAmongEverything", "repeat with|panic",
		failpoints{failpoint.GrantLentPage}},
	{"enclosing a range that is disputed", "./vm", "TestEnclosuresAmongEverything", "repeat with|panic",
		failpoints{failpoint.EncloseDisputedRange}},
	{"forgetting what a borrower has opened", "./vm", "TestReservesAmongEverything", "repeat with",
		failpoints{failpoint.ForgetOpenedReserve}},
	{"sending the mapping of a reserve after a thread", "./vm", "TestWhatWasOpenedFollowsAThread", "kernel 2",
		failpoints{failpoint.SendReserveMapping}},
	{"granting a run to write that others read", "./vm", "TestReservesAmongEverything", "cannot go from",
		failpoints{failpoint.GrantSharedRun}},
	{"keeping the stores of a section that was not elided", ".", "TestALockThatIsTakenToRead", "sections is",
		failpoints{failpoint.KeepElidedStores}},
	{"writing behind bytes that are lent", ".", "TestCommunication/turns", "want ..abcde",
		failpoints{failpoint.WriteBehindLentBytes}},
	{"reading bytes that are lent", ".", "TestCommunication/turns", "is ..abc.., want|panic",
		failpoints{failpoint.ReadLentBytes}},
	{"polling a stream whose bytes are lent", ".", "TestCommunication/turns", `readable\(\) is false`,
		failpoints{failpoint.PollLentBytes}},
	{"taking a read that crossed a loan for a new one", ".", "TestCommunication/turns", "quick_turns|nothing came of waiting",
		failpoints{failpoint.IgnoreCrossedRead}},
	{"lending bytes past a read that is being relayed", ".", "TestCrossings/moved", "long_reply_comes_once",
		failpoints{failpoint.LendWhileRelaying}},
	{"reading short of what has been written", ".", "TestCommunication/flow", "read_gets_what_was_written_since",
		failpoints{failpoint.ReadShortOfAdvance}},
	{"refusing a write for which a reader has made room", ".", "TestCommunication/flow", "write_finds_the_room",
		failpoints{failpoint.RefuseBehindAdvance}},
	{"moving a file on which a call waits", ".", "TestCommunication/roaming", "blocked_calls_are_woken|panic",
		failpoints{failpoint.LodgeWhileCalled}},
	{"losing sight of a file during a poll", ".", "TestCommunication/roaming", "what_is_ready_stays_so",
		failpoints{failpoint.ForgetStrayedFile}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it compiles the kernel again, and runs a test for each bug")
	}
	tests := map[string]rig.Binary{}
	for _, bug := range plantedBugs {
		if _, built := tests[bug.pkg]; built {
			continue
		}
		binary, err := rig.BuildTestsWithFailpoints(t.TempDir(), bug.pkg)
		if err != nil {
			t.Fatal(err)
		}
		tests[bug.pkg] = binary
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			cmd := tests[bug.pkg].WithFailpoints(bug.failpoints...).Command(t.Context(), "-test.timeout=10m", "-test.run="+bug.test)
			if cmd.Dir = bug.pkg; bug.pkg == "." { // whether a bug is found must not depend on the host. The search ends with the first find
				cmd.Args = append(cmd.Args, "-width=32")
			}
			out, err := cmd.CombinedOutput()
			if err == nil || !regexp.MustCompile("(?s)--- FAIL.*("+bug.symptom+")").Match(out) {
				t.Errorf("%s does not report %q:\n%s", bug.test, bug.symptom, out)
			}
		})
	}
}
