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
	check(t, old.bare("image", "prune").Run())
	job("read-all")
	return old
}

func (s site) expectKept() {
	same(s.t, "the volume's file", s.do("exec", "--volume", "kept:/kept", "cat", "/kept/file"), "work")
}

func TestAnUpgradeHaltsNoKernelOfTheFourthRelease(t *testing.T) {
	now := aboutToDiverge(t).with(thisVersion(t))
	now.do("upgrade")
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
