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
	old.stopFolderServer()
	old.guest("write", "/tmp/go", "")
	old.contents() // the job ends once the chip has given that server up
	check(t, shell(`printf PASS >>"$0"/log`, dir))
	now := old.with(thisVersion(t))
	now.do("upgrade")
	now.do("attach", job)
	same(t, "the log", read(t, dir+"/log"), "firstPASSPASS")
}

// stopFolderServer stops that process, and keeps any later one from finding its folders.
func (s site) stopFolderServer() {
	var named []string
	await(s.t, "the folder's server", func() bool {
		named = regexp.MustCompile(`"folder_server": *([1-9]\d*)`).FindStringSubmatch(s.do("status", "--json"))
		return named != nil
	})
	server, err := strconv.Atoi(named[1])
	check(s.t, err)
	check(s.t, os.RemoveAll(s.state+"/folders"))
	check(s.t, rig.Signal(server, syscall.SIGSTOP))
}
