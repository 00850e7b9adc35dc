package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// fourthVersion is 0.4.0.
var fourthVersion = builtAt("c3ad71be", ".")

func TestEverythingOfTheFourthReleaseOpens(t *testing.T) { testEverythingOpens(t, fourthVersion) }

// aboutToDiverge returns a chip of 0.4.0 whose gateway has been saved with holes in a directory, and has then chosen files by them.
func aboutToDiverge(t *testing.T) site {
	old, _, job := withHoles(t)
	check(t, old.bare("image", "prune").Run())
	job("read-all")
	return old
}

// withHoles also returns that directory, and the way to run a job there.
func withHoles(t *testing.T) (_ site, dir string, _ func(args ...string)) {
	t.Parallel()
	old, dir := newChip(t, fourthVersion(t)), t.TempDir()
	job := func(args ...string) { old.do("exec", append([]string{"--dir", dir, guest(t)}, args...)...) }
	for i := range 600 {
		check(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), []byte("source"), 0o644))
	}
	old.do("volume create", "kept")
	old.do("exec", "--volume", "kept:/kept", guest(t), "write", "/kept/file", "work")
	job("read-all")
	job("remove", "0", "1", "10", "100", "101")
	old.do("exec", "--dir", dir, "--detach", "--name", "build", guest(t), "read-all")
	old.do("logs", "--follow", "build")
	return old, dir, job
}

func (s site) expectKept() {
	same(s.t, "the volume's file", s.do("exec", "--volume", "kept:/kept", "cat", "/kept/file"), "work")
}

func TestAnUpgradeHaltsNoKernelOfTheFourthRelease(t *testing.T) {
	now := aboutToDiverge(t).with(thisVersion(t))
	now.do("upgrade")
	now.expectKept()
}

// The old binary is wrapped, so that a cp follows one of the upgrade's commands.
func TestALateCopyHaltsNoKernelOfTheFourthRelease(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]string{"the save": "image", "the last look": "status"} {
		t.Run(name, func(t *testing.T) {
			old, _, _ := withHoles(t)
			dir := t.TempDir()
			check(t, os.WriteFile(dir+"/old", fmt.Appendf(nil, `#!/bin/sh
case $1 in image | status) ;; *) exec %[1]s "$@" ;; esac
%[1]s "$@"; status=$?
[ $1 != image ] || : >%[2]s/saved
if [ $1 = %[3]s -a -e %[2]s/saved -a ! -e %[2]s/out ]; then ROOKERY_HOME=%[5]s %[1]s cp --state %[4]s build:. %[2]s/out >&2; fi
exit $status
`, old.binary, dir, after, old.state, old.home), 0o755))
			now := old.with(thisVersion(t))
			now.do("upgrade", "--old", dir+"/old")
			now.expectKept()
			check(t, shell(`test -e "$0/out/599"`, dir))
		})
	}
}

func TestAProcessThatWorksOnInAFolderOfTheFourthReleaseIsWaitedFor(t *testing.T) {
	old, dir, job := withHoles(t)
	job("leave-reader")
	await(t, "the process works", func() bool { return shell(`test -e "$0/progress"`, dir) == nil })
	now := old.with(thisVersion(t))
	upgrade := now.start("upgrade").says("still works in a folder")
	check(t, os.WriteFile(dir+"/stop", nil, 0o644))
	upgrade.ends(0)
	now.expectKept()
}

func TestAHaltedChipOfTheFourthReleaseIsGivenUpAndUpgraded(t *testing.T) {
	old := aboutToDiverge(t)
	old.do("down")
	now := old.with(thisVersion(t))
	now.start("upgrade").ends(125, "has halted", " give-up --state "+old.state)
	old.start("give-up", "--yes", "--into", t.TempDir()).ends(0, "kernel 0 was not replayed to the end")
	now.do("upgrade")
	now.expectKept()
}
