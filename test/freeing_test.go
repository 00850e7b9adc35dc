package test

import (
	"fmt"
	"os"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/store"
)

// pruneUntilGone returns when none of some stores and spares has a file any more.
func pruneUntilGone(t *testing.T, chip *rig.Chip, content string, folders ...string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%.20q has been freed", content), func() bool {
		run(t, chip.Binary.Command(within(t, 1), "image", "prune"))
		gone := true
		for _, dir := range folders {
			gone = gone && hostfile.IsGone(objectIn(dir, content))
		}
		return gone
	})
}

func TestARunningChipFreesJustWhatItDoesNotNeed(t *testing.T) {
	t.Parallel()
	home, dir, oldDisk, reader := t.TempDir(), t.TempDir(), t.TempDir(), compile(t, crossCompiler, "testdata/rereader.c")
	b := rookery(t).With(store.HomeVariable, home)
	chip, other := upWith(t, b, "--kernels", "3"), upWith(t, b, "--kernels", "1")
	read := func(chip *rig.Chip, content string) *session {
		onHost(t, dir, "echo "+content+" >b; mv b a")
		s := begin(t, on(t, chip, "exec", "--dir", dir, reader, "mapped", "a"))
		s.await(content + "\n")
		return s
	}
	finish := func(s *session, want string) {
		s.enter("\n")
		s.stdin.Close()
		expect(t, "the output", s.ends(0), want+"\n"+want+"\n")
	}
	finish(read(other, "shared"), "shared")
	run(t, on(t, other, "down")) // its log still names the file
	late := read(chip, "mapped")
	finish(read(chip, "shared"), "shared")
	finish(read(chip, "old"), "old")
	run(t, on(t, chip, "fault", "kill", "0"))
	must(0, rig.CopyDisk(chip.State+"/instances/0", oldDisk))(t)
	run(t, on(t, chip, "fault", "restart", "0"))
	finish(read(chip, "new"), "new")

	pruneUntilGone(t, chip, "old\n", home, chip.State+"/files")
	must(os.Stat(objectIn(home, "shared\n")))(t)
	must(os.Stat(objectIn(home, "mapped\n")))(t)

	run(t, on(t, chip, "fault", "kill", "0,1,2"))
	must(0, rig.CopyDisk(oldDisk, chip.State+"/instances/0"))(t)
	run(t, on(t, chip, "up"))
	finish(late, "mapped")
	finish(read(chip, "old"), "old")
}

func TestHostsFreeFilesAndCanStillGoBackToABackup(t *testing.T) {
	t.Parallel()
	root, dir, reader := t.TempDir(), t.TempDir(), compile(t, crossCompiler, "testdata/rereader.c")
	hosts, _ := threeHosts(t, root, 3)
	var folders []string
	for _, host := range hosts {
		folders = append(folders, host.State+"/files", host.State+"/../store")
	}
	whileUp := func(do func()) {
		var running []*session
		for i, host := range hosts {
			running = append(running, begin(t, on(t, host, "host", "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i))))
		}
		for _, s := range running {
			s.awaitSaid("ready")
		}
		do()
		run(t, on(t, hosts[0], "down"))
		for _, s := range running {
			s.ends(0)
		}
	}
	read := func(content string) {
		onHost(t, dir, "echo "+content+" >b; mv b a")
		expect(t, "the output", run(t, on(t, hosts[1], "exec", "--dir", dir, reader, "mapped", "a")), content+"\n")
	}
	onHost(t, root, "cp "+reader+" first; echo >>first")
	whileUp(func() { run(t, on(t, hosts[1], "exec", root+"/first", "read", "/etc/hostname")) })
	onHost(t, root, "for n in 0 1 2; do cp -a $n/state $n/backup; done")
	whileUp(func() {
		read("old")
		read("new")
		pruneUntilGone(t, hosts[0], onHost(t, root, "cat first"), folders...)
		pruneUntilGone(t, hosts[2], "old\n", folders...)
	})
	onHost(t, root, "for n in 0 1 2; do rm -r $n/state; mv $n/backup $n/state; done")
	whileUp(func() { read("again") })
}
