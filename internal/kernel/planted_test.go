package kernel_test

import (
	"os/exec"
	"regexp"
	"testing"

	"rookery/internal/harness/rig"
)

// Each of these is compiled into the kernel, and the named test must then fail as described.
var plantedBugs = []struct {
	name, pkg, test, symptom string
	edit                     rig.Edit
}{
	{"closing below the block that open is served from", "./caps", "TestDelegatedDescriptorsAreLinearizable", "no order of",
		rig.Edit{File: "caps/delegate.go", Old: "last = max(last, d.out[0].first)", New: ""}},
	{"giving out a descriptor that is delegated", "./caps", "TestDelegatedDescriptorsAreLinearizable", "no order of|while it was delegated",
		rig.Edit{File: "caps/delegate.go", Old: "return fd, tb.reclaim(t, fd, fd)", New: "return fd, nil"}},
	{"forking without the blocks", ".", "TestDescriptorsInSimulation/fork_inherits_what_a_far", `use\(far_fds`,
		rig.Edit{File: "proc/clone.go", Old: "if !c.pinned {", New: "if false {"}},
	{"sending a delta against what another kernel was sent", "./node", "TestSeriesArriveWhole", "panic|did not arrive",
		rig.Edit{File: "node/series.go", Old: "s.sent = s.sent[:0]\n", New: "\n"}},
	{"leaving the base of a series out of a checkpoint", ".", "TestKillAtEveryStep/series", "two histories|diverged|panic",
		rig.Edit{File: "node/series.go", Old: "[]byte // empty if there is no series", New: "[]byte `codec:\"-\"`"}},
	{"taking a delta against the first of its series", ".", "TestKillAtEveryStep/series", "with no fault",
		rig.Edit{File: "node/series.go", Old: "s.received[from], s.spare = b, last", New: "if s.spare = nil; last == nil {\ns.received[from] = b\n}"}},
	{"bringing a shed page back without its bytes", ".", "TestFiles", "two histories|diverged|shadow of kernel . panicked",
		rig.Edit{File: "vm/shed.go", Old: "\tm.archive.Read(machine.Place{Key: f.key, Into: f.core.Bytes[:]})\n", New: "\tclear(f.core.Bytes[:])\n"}},
	{"changing a mapping that is on offer", ".", "TestKillAtEveryStep/offer", `peek\(small`,
		rig.Edit{File: "vm/offer.go", Old: "\ta.offers.open, a.offers.taken = nil, nil\n", New: "\ta.offers.taken = nil\n"}},
	{"not listing a kernel for the offers that it took", ".", "TestKillAtEveryStep/offer", `peek\(small`,
		rig.Edit{File: "vm/offer.go", Old: "range u.Mappings {", New: "range u.Mappings[:0] {"}},
	{"keeping a hole that is recalled", ".", "TestKillAtEveryStep/vacancy", `peek\(small`,
		rig.Edit{File: "vm/vacancy.go", Old: "\tv.holes = slices.DeleteFunc(v.holes, r.Pages.overlaps)\n", New: ""}},
	{"sparing a caller whose release has crossed a grant", "./vm", "TestEverythingAtOnce", "repeat with|panic",
		rig.Edit{File: "vm/release.go", Old: " && o.granted[caller] == r.Received", New: ""}},
	{"doing a remote atomic on a page that others read", "./vm", "TestCrowdedPageStaysAtHome|TestEverythingAtOnce", ".",
		rig.Edit{File: "vm/remote_atomic.go", Old: "case p.mode != owned:", New: "case p.mode == absent:"}},
	{"doing a remote atomic on a page that may not be written", "./vm", "TestCrowdedPageStaysAtHome|TestEverythingAtOnce", ".",
		rig.Edit{File: "vm/remote_atomic.go", Old: " && m.Prot&riscv.Write != 0", New: ""}},
	{"granting a scan names without listing it", "./fs", "TestAScanAsksOnce", ".",
		rig.Edit{File: "fs/scan.go", Old: "\t\t\tc.line.Add(t.From)\n", New: ""}},
	{"granting a scan names without listing it, under kills", ".", "TestKillAtEveryStep/scan", "b.h",
		rig.Edit{File: "fs/scan.go", Old: "\t\t\tc.line.Add(t.From)\n", New: ""}},
	{"answering the recall of a mode at once, under kills", ".", "TestKillAtEveryStep/reliance", "wait status",
		rig.Edit{File: "fs/ownership.go", Old: "return nil, s.awaitReliant(t, r.Inode)", New: "return nil, nil"}},
	{"granting a page to a storer without listing it", ".", "TestKillAtEveryStep/stores", "st_mtime",
		rig.Edit{File: "vm/dirty.go", Old: "if o.id.isFile() && !o.protected {", New: "if false {"}},
	{"lifting a file's protection without listing the storer", ".", "TestKillAtEveryStep/stores", "st_mtime",
		rig.Edit{File: "vm/dirty.go", Old: "to != o.id.home {", New: "false {"}},
	{"telling only the watcher's kernel of a watch", ".", "TestKillAtEveryStep/watch", "watcher",
		rig.Edit{File: "fs/watch.go", Old: "range t.Node.Everyone() {", New: "range []node.ID{t.Node.ID} {"}},
	{"doing a remote atomic twice", ".", "TestKillAtEveryStep/atomic", "tickets",
		rig.Edit{File: "vm/remote_atomic.go", Old: "other.value = other.Do(page)", New: "other.Do(page)\nother.value = other.Do(page)"}},
	{"taking a loan from an earlier pool", ".", "TestRegrouping", "more than their shares|ran out",
		rig.Edit{File: "borrow.go", Old: "r.Version != t.Node.Pools.Version", New: "false"}},
	{"not counting what is kept beyond a new share", ".", "TestRegrouping", "more than their shares",
		rig.Edit{File: "vm/regroup.go", Old: "a.bytes-share, 0, true", New: "0, 0, true"}},
	{"recalling a name in the step that lends it", "./fs", "TestTheLoanThatMakesADirectoryHotComesBack", "a call never returned",
		rig.Edit{File: "fs/loan.go", Old: "n.Spawn(sendRecall{l.borrower, recallLoan{sh.dir.Inode, l.slots[0].name}})", New: "n.Tell(l.borrower, recallLoan{sh.dir.Inode, l.slots[0].name})"}},
	{"changing a directory's mode with no recall", "./fs", "TestAUserPaysOnce", "granted the old mode",
		rig.Edit{File: "fs/ownership.go", Old: "case SetMode, SetOwner:", New: "case SetOwner:"}},
	{"answering the recall of a mode while a call relies on it", "./fs", "TestNoNameChangesAfterTheChmod", "after the chmod, and then",
		rig.Edit{File: "fs/ownership.go", Old: "return nil, s.awaitReliant(t, r.Inode)", New: "return nil, nil"}},
	{"changing an owner while a call at the home relies on it", "./fs", "TestNoNameGoesAfterTheChown", "Ann took it",
		rig.Edit{File: "fs/ownership.go", Old: "return part.Of(t.Node).awaitReliant(t, r.File.Inode)", New: "return nil"}},
	{"removing another file than was checked", "./fs", "TestTheStickyBitHolds", "taken Bob's file",
		rig.Edit{File: "fs/names.go", Old: "!old.is(r.Only)", New: "false"}},
	{"renaming another file than was checked", "./fs", "TestTheStickyBitHolds", "taken Bob's file",
		rig.Edit{File: "fs/permission.go", Old: "moved.Inode != c.From || old.Inode != c.To", New: "false"}},
	{"writing to a merged frame in place", "./vm", "TestForkedPagesAreShared", "should (see|have)",
		rig.Edit{File: "vm/merge.go", Old: "\t\tlisted.refs++\n", New: ""}},
	{"unmapping a loan whose page has left", "./vm", "TestLoanEndsWhenItsPageLeaves", "still",
		rig.Edit{File: "vm/loan.go", Old: "p.mode != owned || p.ownerEpoch > l.ownerEpoch", New: "false"}},
	{"handing over a page that is with a guest", "./vm", "TestPairsAmongEverything", "repeat with|panic",
		rig.Edit{File: "vm/handover.go", Old: "o.bringBack(t, h.Page.Index, awayAndWanted); err != nil", New: "error(nil); err != nil"}},
	{"answering the recall of a range while a guest has a page", "./vm", "TestPairsAmongEverything", "repeat with|panic",
		rig.Edit{File: "vm/pair.go", Old: "!o.paired || r.Pages == leavePages", New: "true"}},
	{"sleeping on a page that stays paired", "./vm", "TestWakeCannotOvertakeASleepWithinAPair", "wake was missed",
		rig.Edit{File: "vm/futex.go", Old: "p.pairing != (pairing{})", New: "false"}},
	{"granting a page that is lent", "./vm", "TestLoansAmongEverything", "repeat with|panic",
		rig.Edit{File: "vm/acquire.go", Old: "o.space != nil && o.arena().lends(this)", New: "false"}},
	{"forgetting what a borrower has opened", "./vm", "TestReservesAmongEverything", "repeat with",
		rig.Edit{File: "vm/loan.go", Old: ", Opened: l.Opened})", New: "})"}},
	{"sending the mapping of a reserve after a thread", "./vm", "TestWhatWasOpenedFollowsAThread", "kernel 2",
		rig.Edit{File: "vm/consign.go", Old: " && m.Prot != 0", New: ""}},
	{"granting a run to write that others read", "./vm", "TestReservesAmongEverything", "cannot go from",
		rig.Edit{File: "vm/run.go", Old: " || len(line.Holders()) > 0", New: ""}},
	{"keeping the stores of a section that was not elided", ".", "TestALockThatIsTakenToRead", "sections is",
		rig.Edit{File: "../riscv/elide.go", Old: "copy(t.at, t.old)", New: "_ = t"}},
	{"writing behind bytes that are lent", ".", "TestCommunication/turns", "want ..abcde",
		rig.Edit{File: "ipc/socket/send.go", Old: "other.ahead.Settle(t); err != nil", New: "error(nil); err != nil"}},
	{"reading bytes that are lent", ".", "TestCommunication/turns", "is ..abc.., want|panic",
		rig.Edit{File: "ipc/pipe.go", Old: "p.ahead.Settle(t); err != nil {\n\t\treturn false", New: "error(nil); err != nil {\n\t\treturn false"}},
	{"polling a stream whose bytes are lent", ".", "TestCommunication/turns", `readable\(\) is false`,
		rig.Edit{File: "poll/wait.go", Old: "!caps.Lending(t.Node)", New: "true"}},
	{"taking a read that crossed a loan for a new one", ".", "TestCommunication/turns", "quick_turns|nothing came of waiting",
		rig.Edit{File: "caps/readahead.go", Old: "stream.ReadAhead().kernel == t.From", New: "false"}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it compiles the kernel once for each bug")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			overlay, err := rig.Plant(t.TempDir(), ".", []rig.Edit{bug.edit})
			if err != nil {
				t.Fatal(err)
			}
			out, err := exec.Command("go", "test", "-vet=off", "-overlay", overlay, "-run", bug.test, bug.pkg).CombinedOutput()
			if err == nil || !regexp.MustCompile("(?s)--- FAIL.*("+bug.symptom+")").Match(out) {
				t.Errorf("%s does not report %q:\n%s", bug.test, bug.symptom, out)
			}
		})
	}
}
