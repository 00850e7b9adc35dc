package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

func TestUpMendsASecondCopy(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	text := "the bytes of " + dir
	must(0, os.WriteFile(dir+"/file", []byte(text), 0o644))(t)
	job := begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-c", "exec 3<file; cat <&3; read go"))
	job.await(text)
	spare := filepath.Join(chip.State, "files", "objects", image.Sum([]byte(text)).String())
	awaitFile(t, spare, text)
	onHost(t, dir, "chmod u+w "+spare+"; echo damage >"+spare)
	run(t, on(t, chip, "up"))
	expect(t, "the second copy", string(must(os.ReadFile(spare))(t)), text)
	job.enter("go\n")
	job.ends(0)
}

// expectCopies looks for files in a store, or among spares.
func expectCopies(t *testing.T, place string, contents ...string) {
	t.Helper()
	for _, content := range contents {
		if data, err := os.ReadFile(objectIn(place, content)); string(data) != content {
			t.Errorf("%s has %q for %q: %v", place, data, content, err)
		}
	}
}

func damageCopy(t *testing.T, place, content string) {
	t.Helper()
	onHost(t, place, "f="+objectIn(place, content)+"; chmod u+w $f && echo damage >$f")
}

func TestUpMakesMissingCopiesAgain(t *testing.T) {
	t.Parallel()
	home, root, own, dir := t.TempDir(), smallImage(t), smallImage(t), folderWith(t, "printf opened >a")
	onHost(t, root, "printf used >used")
	onHost(t, own, "printf unread >unread")
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", root)
	spares := chip.State + "/files"
	run(t, on(t, chip, "exec", "cat", "/used"))
	job := begin(t, on(t, chip, "exec", "--image", own, "--dir", dir, "sh", "-c", "exec 3<a; echo ready; read go; cat /unread - <&3"))
	job.await("ready")
	awaitFile(t, objectIn(spares, "used"), "used")
	contents := []string{"used", "unread", "opened"}
	for _, place := range []string{spares, home, spares} {
		for _, content := range contents {
			must(0, os.Remove(objectIn(place, content)))(t)
		}
		if place == home { // a store that is emptied also forgets what the chip needs
			onHost(t, home, "mv claims/chip-* "+t.TempDir())
		}
		run(t, on(t, chip, "up"))
		expectCopies(t, place, contents...)
	}
	job.enter("go\n")
	expect(t, "the job's output", job.ends(0), "ready\nunreadopened")
}

func TestUpFailsForACopyThatItCannotMend(t *testing.T) {
	t.Parallel()
	home, root := t.TempDir(), folderWith(t, "printf unused >file")
	b := rookery(t).With(store.HomeVariable, home)
	importImage := func() { run(t, b.Command(within(t, 1), "image", "import", "x", root)) }
	importImage()
	chip := upWith(t, b, "--kernels", "3", "--image", "x")
	damageCopy(t, home, "unused")
	begin(t, on(t, chip, "up")).ends(125, "import the same image again")
	must(0, os.Remove(objectIn(home, "unused")))(t)
	must(0, os.Mkdir(objectIn(home, "unused"), 0o700))(t) // which even root cannot read
	begin(t, on(t, chip, "up")).ends(125, "cannot be read", objectIn(home, "unused"))
	must(0, os.Remove(objectIn(home, "unused")))(t)
	importImage()
	run(t, on(t, chip, "up"))
	expectCopies(t, home, "unused")
}

func TestUpMendsAnUnusedFileOfTheImageOnEveryHost(t *testing.T) {
	t.Parallel()
	root := folderWith(t, "printf unused >file")
	c := (&cluster{t: t, flags: []string{"--image", root}}).found(3, threeKernels)
	awaitWhole(t, c.hosts[0])
	onHost(t, root, "rm file") // or the image could be made again
	for _, hosts := range [][]int{{1}, {0, 2}} {
		for _, host := range hosts {
			damageCopy(t, c.store(host), "unused")
		}
		run(t, on(t, c.hosts[0], "up"))
		for host := range c.hosts {
			expectCopies(t, c.store(host), "unused")
		}
	}
}

func TestUpLeavesAChipUsableWhoseImageItCannotMend(t *testing.T) {
	t.Parallel()
	home, root := t.TempDir(), smallImage(t)
	onHost(t, root, "printf unused >manual")
	b := rookery(t).With(store.HomeVariable, home)
	run(t, b.Command(within(t, 1), "image", "import", "x", root))
	chip := upWith(t, b, "--kernels", "3", "--image", "x")
	run(t, on(t, chip, "exec", "sh", "-c", "echo kept >/tmp/file"))
	damageCopy(t, home, "unused")
	for range 2 {
		begin(t, on(t, chip, "up")).ends(125, "import the same image again")
		expect(t, "the file", run(t, on(t, chip, "exec", "cat", "/tmp/file")), "kept\n")
		run(t, on(t, chip, "down"))
	}
	run(t, on(t, chip, "export", t.TempDir()+"/backup"))
	begin(t, on(t, chip, "up")).ends(125, `manual" of its image`)
}

func TestUpKeepsAFileThatEveryHostHasDamagedUntilItFindsAGoodCopy(t *testing.T) {
	t.Parallel()
	root := folderWith(t, "printf unused >file")
	c := (&cluster{t: t, flags: []string{"--image", root}}).found(3, threeKernels)
	awaitWhole(t, c.hosts[0])
	onHost(t, root, "rm file")
	for host := range c.hosts {
		damageCopy(t, c.store(host), "unused")
	}
	begin(t, on(t, c.hosts[0], "up")).ends(125, "import the same image again")
	for host := range c.hosts {
		must(os.Stat(objectIn(c.store(host), "unused")))(t)
	}
	onHost(t, root, "printf unused >file")
	run(t, on(t, c.hosts[0], "up"))
	for host := range c.hosts {
		expectCopies(t, c.store(host), "unused")
	}
}

// The files that have been read of the image, and those of the job, do not all fit in a quarter of the disk.
func TestUpEvictsNoSecondCopy(t *testing.T) {
	t.Parallel()
	if exec.Command("unshare", "-Urm", "true").Run() != nil {
		t.Skip("this host has no user namespaces")
	}
	const script = `mkdir disk; mount -t tmpfs -o size=80m,mode=700 none disk; export ROOKERY_HOME=$PWD/store ROOKERY_STATE=$PWD/disk/chip
		cp -r "$0" root; cp -r "$0" own
		head -c 16M /dev/urandom | split -db 1M - root/x; head -c 10M /dev/urandom | split -db 1M - own/x
		copies() { ls disk/chip/files/objects >spares; sha256sum $1/x* | grep -cFf spares; }
		trap '"$1" down >&2' EXIT
		"$1" up --kernels 3 --image "$PWD/root" >&2
		"$1" exec --via 0 taskset -c 0 sh -c 'cat /x* >/dev/null'
		until [ $(copies root) -ge 12 ]; do sleep 0.1; done
		flock disk/chip/files true # the instance has finished copying
		"$1" exec --detach --image "$PWD/own" sh -c 'kill -STOP $$' >&2
		copies own; for i in 1 2 3; do "$1" up >&2; copies own; done`
	cmd := startedBy(t, rookery(t).Command(within(t, 1)), "unshare", "-Urm", "sh", "-ec", script, smallImage(t))
	cmd.Dir = t.TempDir()
	expect(t, "the numbers of the job's second copies", run(t, cmd), "10\n10\n10\n10\n")
}
