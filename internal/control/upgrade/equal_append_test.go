package upgrade_test

import "testing"

func TestACarriedAppendFollowsAnEqualOneOfTheHosts(t *testing.T) {
	t.Parallel()
	old := leaveBehind(t, otherVersion(t), `printf first >"$0"/log`, "hold-and-append")
	check(t, shell(`printf PASS >>"$0"/log`, old.dir))
	now := old.with(thisVersion(t))
	now.do("upgrade")
	now.do("attach", old.job)
	same(t, "the log", read(t, old.dir+"/log"), "firstPASSPASS")
}
