package upgrade_test

import (
	"os"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
)

func TestACarriedAppendFollowsAnEqualOneOfTheHosts(t *testing.T) {
	t.Parallel()
	old, dir := newChip(t, thirdVersion(t)), t.TempDir()
	check(t, shell(`printf first >"$0"/log`, dir))
	job := old.detach("--dir", dir, guest(t), "hold-and-append")
	old.guest("await", "/tmp/fetched")
	var named []string
	await(t, "the folder's server", func() bool {
		named = regexp.MustCompile(`"folder_server": *([1-9]\d*)`).FindStringSubmatch(old.do("status", "--json"))
		return named != nil
	})
	server, err := strconv.Atoi(named[1])
	check(t, err)
	check(t, os.RemoveAll(old.state+"/folders")) // so that the next server does not find it
	check(t, rig.Signal(server, syscall.SIGSTOP))
	old.guest("write", "/tmp/go", "")
	old.contents() // the job ends once the chip has given that server up
	check(t, shell(`printf PASS >>"$0"/log`, dir))
	now := old.with(thisVersion(t))
	now.do("upgrade")
	now.do("attach", job)
	same(t, "the log", read(t, dir+"/log"), "firstPASSPASS")
}
