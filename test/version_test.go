package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// otherSource returns a build that differs from the one under test in one byte of the source that it carries, and in its build id.
func otherSource(t *testing.T) rig.Binary {
	other := rookery(t)
	other.Path = filepath.Join(t.TempDir(), "rookery")
	must(0, rig.WriteOtherVersion(rookery(t).Path, other.Path))(t)
	return other
}

func versionOf(t *testing.T, b rig.Binary) string {
	return strings.TrimSuffix(strings.Fields(run(t, b.Command(within(t, 1), "version")))[2], ",")
}

func TestBuildsOfOneSourceShareAChip(t *testing.T) {
	t.Parallel()
	chip, elsewhere := up(t, 3), copySource(t)
	build := exec.Command("go", "install", "-trimpath", "-ldflags=-s", "./cmd/rookery")
	build.Dir, build.Env = elsewhere, append(os.Environ(), "GOBIN="+elsewhere+"/bin")
	run(t, build)
	rebuilt := *chip
	rebuilt.Binary.Path = elsewhere + "/bin/rookery"

	run(t, on(t, &rebuilt, "exec", "--", "sh", "-c", "echo result >/root/kept"))
	run(t, on(t, chip, "down"))
	run(t, on(t, &rebuilt, "salvage", "--into", t.TempDir()))
	run(t, on(t, &rebuilt, "up"))
	if got := run(t, on(t, chip, "exec", "--", "cat", "/root/kept")); got != "result\n" {
		t.Errorf("after a rebuild, the file has %q", got)
	}
}

func TestABuildOfOtherSourceNamesBothVersions(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	other := *chip
	other.Binary = otherSource(t)
	for _, command := range [][]string{{"up"}, {"exec", "true"}, {"jobs"}, {"salvage", "--into", t.TempDir()}} {
		begin(t, on(t, &other, command[0], command[1:]...)).
			ends(125, versionOf(t, chip.Binary), versionOf(t, other.Binary), "`rookery upgrade --state "+chip.State+"`")
	}
	kept := chip.Binary
	kept.Path = filepath.Join(chip.State, "rookery.bin")
	if versionOf(t, kept) != versionOf(t, chip.Binary) {
		t.Error("the state folder has kept another binary")
	}
}
