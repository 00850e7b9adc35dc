package test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

// loseEveryCopy kills the three instances of a chip, and removes a file from its store and its spares.
func loseEveryCopy(t *testing.T, chip *rig.Chip, home, content string) {
	run(t, on(t, chip, "fault", "kill", "0,1,2"))
	must(0, errors.Join(os.Remove(objectIn(home, content)), os.Remove(objectIn(chip.State+"/files", content))))(t)
}

func TestAKernelWaitsForALostFileAndThenGoesOn(t *testing.T) {
	t.Parallel()
	home, dir := t.TempDir(), t.TempDir()
	b := rookery(t).With(store.HomeVariable, home)
	chip := upWith(t, b, "--kernels", "3")
	onHost(t, dir, "echo one >a")
	s := begin(t, on(t, chip, "exec", "--via", "0", "--dir", dir, compile(t, crossCompiler, "testdata/rereader.c"), "mapped", "a"))
	s.await("one\n")
	must(0, s.cmd.Process.Signal(syscall.SIGSTOP))(t) // or it would be told of the loss, and leave
	loseEveryCopy(t, chip, home, "one\n")
	begin(t, on(t, chip, "up")).ends(125, "no copy is left", filepath.Base(objectIn(home, "one\n")))
	if said := run(t, on(t, chip, "status")); strings.Contains(said, "halted") || !strings.Contains(said, "no copy is left") {
		t.Errorf("status says:\n%s", said)
	}
	before := status(t, chip)
	run(t, b.Command(within(t, 1), "image", "import", "found", dir))
	awaitWhole(t, chip)
	must(0, s.cmd.Process.Signal(syscall.SIGCONT))(t)
	s.enter("\n")
	s.stdin.Close()
	expect(t, "the output", s.ends(0), "one\none\n")
	unharmed(t, chip, before)
}

func TestAKernelAtRestNeedsNoFileOfAJobThatHasEnded(t *testing.T) {
	t.Parallel()
	home, dir := t.TempDir(), t.TempDir()
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", smallImage(t))
	onHost(t, dir, "echo one >a")
	run(t, on(t, chip, "exec", "--via", "0", "--dir", dir, "taskset", "-c", "0", "sh", "-c", "cat a >/tmp/kept"))
	logs := func() []string { return must(filepath.Glob(chip.State + "/instances/*/k0.log.*"))(t) }
	old := logs()
	if !eventually(func() bool {
		return !slices.ContainsFunc(logs(), func(log string) bool { return slices.Contains(old, log) })
	}) {
		t.Fatalf("no checkpoint has replaced %q", old)
	}
	loseEveryCopy(t, chip, home, "one\n")
	run(t, on(t, chip, "up"))
	expect(t, "what the job left", run(t, on(t, chip, "exec", "cat", "/tmp/kept")), "one\n")
}

func TestAUsedFileOfTheImageOutlivesDamageWhileTheChipIsDown(t *testing.T) {
	t.Parallel()
	home, root := t.TempDir(), smallImage(t)
	onHost(t, root, "printf one >a")
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", root)
	run(t, on(t, chip, "exec", "cat", "/a"))
	run(t, on(t, chip, "down"))
	must(0, errors.Join(os.Remove(root+"/a"), os.Chmod(objectIn(home, "one"), 0o600), os.WriteFile(objectIn(home, "one"), []byte("onf"), 0)))(t)
	run(t, on(t, chip, "up"))
	expect(t, "the file", run(t, on(t, chip, "exec", "cat", "/a")), "one")
}
