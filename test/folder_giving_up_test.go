package test

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestACopyFromAFolderThatIsAwaySaysSo(t *testing.T) {
	t.Parallel()
	m, dir, saved := remoteMachine(t), folderWith(t, "echo old >a"), t.TempDir()
	job := m.leave(t, dir, "ls; cat a", "ls")
	job.run()
	onHost(t, dir, "echo new >a")
	id := m.listing(job.shell).ID.String()
	begin(t, m.client(t, false, "cp", id+":.", saved)).ends(0, "out of reach", "newer files")
	expect(t, "the chip's version", onHost(t, saved, "cat a"), "old\n")
	job.resume()
	again := begin(t, m.client(t, false, "cp", id+":.", saved))
	again.ends(0)
	expect(t, "what a copy says once the folder is back", again.stderr.String(), "")
	expect(t, "the host's version", onHost(t, saved, "cat a"), "new\n")
	job.exits(0)
}

func TestCtrlCEndsAVisitorThatWaitsForItsFolder(t *testing.T) {
	t.Parallel()
	m := remoteMachine(t)
	job := m.leave(t, t.TempDir(), ":", "ls")
	job.run()
	visitor := begin(t, m.client(t, false, "exec", "--in", m.listing(job.shell).ID.String(), "ls"))
	isListed := func() bool {
		return slices.ContainsFunc(jobsOf(t, m.chip), func(j listedJob) bool { return slices.Equal(j.Args, []string{"ls"}) })
	}
	waitUntil(t, "the visitor is listed", isListed)
	must(0, visitor.cmd.Process.Signal(os.Interrupt))(t)
	visitor.ends(130, "folder")
	if isListed() {
		t.Error("the visitor is still listed")
	}
	job.collect(0)
}

func TestCtrlCBlamesASilentServerAndNotTheChip(t *testing.T) {
	t.Parallel()
	m := localMachine(t)
	sh := m.shell(t, "--dir", t.TempDir())
	m.pauseServer(sh)
	must(0, sh.cmd.Process.Signal(os.Interrupt))(t)
	sh.ends(130, "waits for a folder")
	if strings.Contains(sh.stderr.String(), "does not answer") {
		t.Errorf("the chip is blamed: %s", &sh.stderr)
	}
}
