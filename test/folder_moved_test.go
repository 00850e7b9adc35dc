package test

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"
)

// The job prints nothing, so only its chdir has told the folder's server where it is. No job has listed the new place.
func TestADirectoryMovesJustAfterAJobHasEnteredIt(t *testing.T) {
	onAllMachines(t, func(t *testing.T, m *machine) {
		for _, c := range []struct{ enter, use, want string }{
			{"cd d", "cat a; echo 2 >b; ls", "1\na\nb\ne\n"},
			{"cd d", "cd -P .; echo ${PWD#$top}", "/far/away/d\n"},
			{"cd d/e", "cd -P .; echo ${PWD#$top}", "/far/away/d/e\n"},
			{"cd d/e", "cat ../a; cd -P ../..; echo *", "1\nd\n"},
			{"cd d; read x <a", "cat a", "1\n"},
			{"exec 4<d", "cat /proc/self/fd/4/a", "1\n"},
		} {
			dir := folderWith(t, "mkdir -p d/e far/away; echo 1 >d/a")
			job := m.job(t, "top=$(pwd -P); "+c.enter+"; : >$top/entered; until [ -e $top/moved ]; do :; done; "+c.use, "--dir", dir)
			for wait := within(t, 1); wait.Err() == nil && !isThere(dir+"/entered"); {
				time.Sleep(100 * time.Microsecond)
			}
			must(0, os.Rename(dir+"/d", dir+"/far/away/d"))(t)
			must(0, os.WriteFile(dir+"/moved", nil, 0o644))(t)
			expect(t, c.enter+"; "+c.use, job.ends(0), c.want)
		}
	})
}

// The new server has never had a descriptor of the directory.
func TestADirectoryMovesWhileItsFolderIsOutOfReach(t *testing.T) {
	t.Parallel()
	m, dir := remoteMachine(t), folderWith(t, "mkdir d; echo 1 >d/a")
	sh := m.shell(t, "--dir", dir)
	sh.enter("cd d\n")
	sh.do(":")
	sh.kill()
	killFileKeeper(t, dir)
	onHost(t, dir, "mkdir new; mv d new")
	m.attach(sh)
	said := sh.do("fails cat a 2>&1; fails ls 2>&1; fails touch b 2>&1")
	expect(t, "the errors in "+said, strconv.Itoa(strings.Count(said, "Stale file handle")), "3")
	expect(t, "the file by its new path", sh.do("cd /job/new/d; echo 2 >b; cat a"), "1\n")
	sh.exits(0)
	expect(t, "the folder", onHost(t, dir, "grep -r . | sort"), "new/d/a:1\nnew/d/b:2\n")
}
