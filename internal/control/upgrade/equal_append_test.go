package upgrade_test

import (
	"fmt"
	"os"
	"testing"
)

func TestACarriedAppendFollowsAnEqualOneOfTheHosts(t *testing.T) {
	t.Parallel()
	old := leaveBehind(t, otherVersion(t), `printf first >"$0"/log`, "hold-and-append")
	check(t, shell(`printf PASS >>"$0"/log`, old.dir))
	now := old.with(thisVersion(t))
	now.do("upgrade")
	now.do("attach", old.job)
	same(t, "the log", read(t, old.dir+"/log"), "firstPASSPASS")
}

// In a copy of the folder no record shows whose the bytes are.
func TestACarriedAppendThatMayBeMissingFailsItsJob(t *testing.T) {
	t.Parallel()
	old := leaveBehind(t, otherVersion(t), `printf first >"$0"/log`, "hold-and-append")
	check(t, old.server.Kill())
	now, copied := old.with(thisVersion(t)), t.TempDir()+"/copy"
	now.do("upgrade")
	check(t, shell(`printf PASS >>"$0"/log; cp -a "$0" "$1"`, old.dir, copied))
	attach := now.start("attach", "--dir", copied, old.job)
	if _ = attach.wait(); read(t, copied+"/log") != "firstPASSPASS" { // as it is if the change had yet to be sent
		same(t, "the status", fmt.Sprint(attach.cmd.ProcessState.ExitCode()), "125")
	}
}

func TestACarriedAppendIsMadeOnceByTwoChips(t *testing.T) {
	t.Parallel()
	old, file := leaveBehind(t, otherVersion(t), `printf first >"$0"/log`, "hold-and-append"), t.TempDir()+"/backup"
	check(t, old.server.Kill())
	now := old.with(thisVersion(t))
	now.do("upgrade")
	now.do("export", file)
	now.do("attach", old.job)
	second := now.restored(file)
	second.do("attach", old.job)
	same(t, "the log", read(t, old.dir+"/log"), "firstPASS")

	check(t, os.Truncate(old.dir+"/log", 5))
	second.restored(file).do("attach", old.job)
	same(t, "a log that had lost it", read(t, old.dir+"/log"), "firstPASS")
}
