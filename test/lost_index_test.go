package test

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

// A job with a folder has a root of its own: the image's index, with the mount points added. These tests lose every copy of that.

// awaitCheckpoints returns when no replay of kernel 0 needs what it has done so far. Something must keep that busy.
func awaitCheckpoints(t *testing.T, chip *rig.Chip) {
	t.Helper()
	logs := func() []string { return must(filepath.Glob(chip.State + "/instances/*/k0.log.*"))(t) }
	for range 2 { // the first may have been begun too soon
		old := logs()
		waitUntil(t, "a checkpoint replaces the logs", func() bool {
			return !slices.ContainsFunc(logs(), func(log string) bool { return slices.Contains(old, log) })
		})
	}
}

// loseIndex removes the indexes that have the name "telltale".
func loseIndex(t *testing.T, home string, chip *rig.Chip) {
	t.Helper()
	onHost(t, home, "rm $(grep -l ^rktree1 $(grep -rl telltale objects "+chip.State+"/files/objects))")
}

func TestALostIndexFailsOnlyItsJob(t *testing.T) { loseIndexUnder(t) }

// The closing of a file there cannot fail, and looks for its name.
func TestALostIndexOfAWatchedDirectoryHaltsNoKernel(t *testing.T) {
	loseIndexUnder(t, compile(t, crossCompiler, "testdata/watching.c"), "/work")
}

func loseIndexUnder(t *testing.T, wrapper ...string) {
	t.Parallel()
	home, root, dir := t.TempDir(), smallImage(t), folderWith(t, "echo shown >a")
	onHost(t, root, "mkdir -p work/d; for f in a b d/c; do echo $f >work/$f; done")
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", root, "--durability", "crash")
	other := detach(t, chip, "--via", "0", "sh", "-c", "echo kept")
	flags := append([]string{"--via", "0", "--save-image", "saved", "--mount", dir + ":/telltale:ro", "--cwd", "/work"}, wrapper...)
	s := begin(t, on(t, chip, "exec", append(flags, "taskset", "-c", "0", "sh", "-c", `
		echo made >made; exec 4<a 5>>b 6<d 7</telltale/a 8>/dev/null; cd d; echo ready
		until [ -e /tmp/rest ]; do :; done; echo resting; read x
		for try in 'read x <c' 'cat /work/b' 'read x </telltale/a' 'read x <&4' 'echo >&5' 'echo >new' 'taskset -c 2 cat c' 'cd /proc/self/fd/6'; do
			(eval "$try") >&8 2>&8 && echo "$try"
		done; echo * /work/* /telltale/*; pwd -P 2>&8; echo tried`)...))
	s.await("ready")
	awaitCheckpoints(t, chip)
	run(t, on(t, chip, "exec", "--via", "1", "sh", "-c", ": >/tmp/rest"))
	s.await("resting")
	run(t, on(t, chip, "fault", "kill", "0,1,2"))
	loseIndex(t, home, chip)
	run(t, on(t, chip, "up"))
	s.enter("\n")
	if out := s.ends(125, "has lost the index"); !regexp.MustCompile(`resting\n\* /work/\* /telltale/\*\n(.*\n)?tried\n$`).MatchString(out) {
		t.Errorf("the job printed:\n%s", out)
	}
	if images := run(t, chip.Binary.Command(within(t, 1), "image", "list")); strings.Contains(images, "saved") {
		t.Errorf("a part of the root was saved:\n%s", images)
	}
	run(t, on(t, chip, "down"))
	run(t, on(t, chip, "up"))
	expect(t, "another job's output", run(t, on(t, chip, "attach", other)), "kept\n")
}

func TestAJobWhoseIndexIsLostOnItsWayIsRefused(t *testing.T) {
	t.Parallel()
	home, dir := t.TempDir(), folderWith(t, "echo shown >a")
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", smallImage(t))
	job := []string{"--via", "0", "--mount", dir + ":/telltale", "cat", "/telltale/a"}
	run(t, on(t, chip, "fault", "pause", "0"))
	s := begin(t, on(t, chip, "exec", job...))
	waitUntil(t, "there is a second copy", func() bool {
		return onHost(t, chip.State, "grep -ls telltale files/objects/* || :") != ""
	})
	loseIndex(t, home, chip)
	run(t, on(t, chip, "fault", "resume", "0"))
	s.ends(125, "run it again")
	expect(t, "the next try", run(t, on(t, chip, "exec", job...)), "shown\n")
}

func TestSalvageGivesNewFilesThoughTheIndexIsLost(t *testing.T) {
	t.Parallel()
	home, into := t.TempDir(), t.TempDir()
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", smallImage(t), "--durability", "crash")
	s := begin(t, on(t, chip, "exec", "--via", "0", "--mount", t.TempDir()+":/telltale", "taskset", "-c", "0", "sh", "-c",
		"echo hours >result; echo days >/telltale/result; echo ready; while :; do :; done"))
	s.await("ready")
	awaitCheckpoints(t, chip)
	_ = s.cmd.Process.Kill()
	run(t, on(t, chip, "down"))
	loseIndex(t, home, chip)
	begin(t, on(t, chip, "salvage", "--into", into)).ends(0)
	expect(t, "the new files", onHost(t, into, "cat */result *.mounts/telltale/result"), "hours\ndays\n")
}
