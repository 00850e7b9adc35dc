package upgrade_test

import (
	"fmt"
	"os"
	"testing"
)

func TestACarriedChangeStaysWithTheFileThatWasOpen(t *testing.T) {
	t.Parallel()
	for _, leaves := range []bool{false, true} {
		t.Run(fmt.Sprint("one leaves the folder: ", leaves), func(t *testing.T) {
			t.Parallel()
			const forEach = `cd "$0"; umask 077; for f in appended written cut opened; do `
			old := leaveBehind(t, otherVersion(t), forEach+`printf old >$f; done`, "hold-and-change")
			job, dir := old.job, old.dir
			check(t, old.server.Kill())
			check(t, shell(forEach+`mv $f $f.1; printf new >$f; done`, dir))
			now := old.with(thisVersion(t))
			now.do("upgrade")

			moved := map[string]string{"appended": "600 oldjob", "written": "600 oldjob", "cut": "600 ", "opened": "644 old"}
			if leaves {
				check(t, os.Rename(dir+"/appended.1", t.TempDir()+"/away"))
				attach := now.command("attach", job)
				attach.Env = append(attach.Environ(), "TMPDIR="+t.TempDir()) // where the job's bytes are kept
				start(t, attach).ends(125, "lost that name")
			} else {
				now.do("attach", job)
			}
			describe := func(name string) string {
				info, err := os.Stat(dir + "/" + name)
				check(t, err)
				return fmt.Sprintf("%o %s", info.Mode().Perm(), read(t, dir+"/"+name))
			}
			for name, want := range moved {
				if same(t, name, describe(name), "600 new"); !leaves || name != "appended" {
					same(t, name+".1", describe(name+".1"), want)
				}
			}
		})
	}
}
