package test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

func openFilesOf(pid int) (paths []string) {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, link := range links {
		path, _ := os.Readlink(link) // or else it has been closed
		paths = append(paths, path)
	}
	return paths
}

// fileKeepers are the processes that keep some files beneath a directory for the next server, or some that a server has removed by way of its ledger.
func fileKeepers(dir string, servers ...int) (pids []int) {
	isMeant := func(path string) bool {
		return strings.HasPrefix(path, dir+"/") ||
			strings.Contains(path, ".witness") && slices.ContainsFunc(servers, func(pid int) bool { return slices.Contains(openFilesOf(pid), path) })
	}
	for _, pid := range processesNaming("\x00_files\x00") {
		if slices.ContainsFunc(openFilesOf(pid), isMeant) {
			pids = append(pids, pid)
		}
	}
	return pids
}

// killFileKeeper is for a folder whose server has had a file there open.
func killFileKeeper(t *testing.T, dir string, servers ...int) {
	t.Helper()
	var keepers []int
	waitUntil(t, "the open files have a keeper", func() bool { keepers = fileKeepers(dir, servers...); return keepers != nil })
	for _, pid := range keepers {
		killAndAwait(must(rig.Hold(pid))(t))
	}
}

// killServerAndKeeper leaves the next server none of the files beneath a directory that the last one had open.
func (m *machine) killServerAndKeeper(sh *shell, dir string) {
	m.pauseServer(sh)
	killFileKeeper(sh.t, dir, m.server(sh))
	m.killServer(sh)
}

func TestOpenFilesOutlastTheirServers(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		dir := folderWith(t, "mkdir d; echo 1 | tee log saved removed d/a")
		onHostToo := must(os.Open(dir + "/removed"))(t)
		defer onHostToo.Close()
		sh := m.shell(t, "--dir", dir)
		sh.enter("exec 4>>log 5<>saved 6>>removed 7>made; cd d\n")
		sh.do(":")
		m.pauseServer(sh)
		onHost(t, dir, "mkdir -p far/away; mv log made d far/away; : >log; echo new >new; mv new saved; rm removed")
		for _, line := range []string{"2", "3"} {
			m.killServer(sh)
			sh.do("for fd in 4 6 7; do eval 'echo " + line + " >&'$fd; done; echo " + line + " >>a")
		}
		expect(t, "the file that was saved anew", sh.do("cat <&5"), "1\n")
		sh.exits(0)
		expect(t, "the files", onHost(t, dir, "cat log saved; cd far/away; cat log made d/a"), "new\n1\n2\n3\n2\n3\n1\n2\n3\n")
		expect(t, "the removed file", string(must(io.ReadAll(onHostToo))(t)), "1\n2\n3\n")
		waitUntil(t, "the keeper has let go", func() bool { return fileKeepers(dir) == nil })
	})
}

func TestAKeeperOfFilesIsReplacedAndLetsGoAtDown(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, ": >log")
	sh := m.shell(t, "--dir", dir)
	sh.enter("exec 4>>log\n")
	sh.do(":")
	killFileKeeper(t, dir)
	waitUntil(t, "another has the file", func() bool { return fileKeepers(dir) != nil })
	m.pauseServer(sh)
	onHost(t, dir, "mkdir old; mv log old")
	m.killServer(sh)
	sh.do("echo 1 >&4")
	expect(t, "the log", onHost(t, dir, "cat old/log"), "1\n")
	run(t, on(t, m.chip, "down"))
	if left := fileKeepers(dir); len(left) > 0 {
		t.Errorf("processes %v keep the folder's disk busy", left)
	}
}

func TestACopyOfALostFolderWaitsForNoChangeOfNames(t *testing.T) {
	t.Parallel()
	m, dir, saved := remoteMachine(t), folderWith(t, "echo host >log"), t.TempDir()+"/saved"
	sh := m.shell(t, "--dir", dir)
	sh.do("mkdir a b c e; echo made >made; for i in $(seq 12); do echo $i >>log; done; sync e")
	sh.send(`perl -e 'mkdir "c/d"; for $call ("open F, q(>a/f); unlink q(a/f)", "mkdir q(b/d); rmdir q(b/d)", "rename q(c/d), q(e/d); rename q(e/d), q(c/d)") {
		for (1..2) { fork or do { eval $call while 1 } } } syswrite STDOUT, "ready\n"; wait'`)
	sh.await("ready")
	m.pauseServer(sh)
	m.awaitBlocked(sh)
	sh.kill()
	begin(t, m.client(t, false, "cp", m.listing(sh).ID.String()+":.", saved)).ends(125, "/log")
	expect(t, "what the job has appended", onHost(t, saved, "cat log.rookery-appended"), counted(12))
	expect(t, "its files", onHost(t, saved, "cat made; find c e -name d | wc -l"), "made\n1\n")
	run(t, m.client(t, false, "kill", "--discard", m.listing(sh).ID.String()))
}
