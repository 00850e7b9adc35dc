package upgrade_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// No server has seen the files move, and none searches. So each change is named and kept, and reaches no other file.
func TestACarriedChangeGoesToNoOtherFileThanWasOpen(t *testing.T) {
	t.Parallel()
	const forEach = `cd "$0"; umask 077; for f in appended written cut opened; do `
	old, refuge := leaveBehind(t, otherVersion(t), forEach+`printf old >$f; done`, "hold-and-change"), t.TempDir()
	check(t, old.server.Kill())
	check(t, shell(forEach+`mv $f $f.1; printf new >$f; done`, old.dir))
	now := old.with(thisVersion(t))
	now.do("upgrade")

	attach := now.command("attach", old.job)
	attach.Env = append(attach.Environ(), "TMPDIR="+refuge)
	start(t, attach).ends(125, "/appended could not", "/written could not", "/cut could not", "/opened could not")
	var want strings.Builder
	for _, name := range []string{"appended", "cut", "opened", "written"} {
		fmt.Fprintf(&want, "%s -rw------- new\n%[1]s.1 -rw------- old\n", name)
	}
	same(t, "the folder", describeFolder(t, old.dir), want.String())
	for name, text := range map[string]string{"appended": "job", "written": "oldjob"} {
		if err := exec.Command("grep", "-rqa", "--include", name+"*", text, refuge).Run(); err != nil {
			kept, _ := os.ReadDir(refuge)
			t.Errorf("no version of %s has %q, among %v", name, text, kept)
		}
	}
}
