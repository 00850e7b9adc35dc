package upgrade_test

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
)

// A behind is a chip whose one job has ended, with confirmed changes that its folder lacks.
type behind struct {
	site
	job, dir string
	// server is stopped, and no later one finds the folder.
	server *os.Process
}

// leaveBehind has a command of the guest's make its changes in the second that follows its server's last answer.
// A slow host may take that second from it. Then it waits, and another chip has a try.
func leaveBehind(t *testing.T, binary, setUp, command string) behind {
	for {
		b := behind{site: newChip(t, binary), dir: t.TempDir()}
		check(t, shell(setUp, b.dir))
		b.job = b.detach("--dir", b.dir, guest(t), command)
		cmd := b.command("exec", guest(t), "trigger")
		pull, err := cmd.StdinPipe()
		check(t, err)
		trigger := start(t, cmd).says("armed")
		b.server = b.folderServer()
		check(t, os.RemoveAll(b.state+"/folders"))
		check(t, b.server.Signal(syscall.SIGSTOP))
		check(t, pull.Close())
		trigger.ends(0)
		var jobs string
		hasEnded := func() bool { return strings.Contains(jobs, `"finished"`) || strings.Contains(jobs, `"unsettled"`) }
		await(t, "the job to end or to wait", func() bool { jobs = b.do("jobs", "--json"); return hasEnded() || !strings.Contains(jobs, `"running"`) })
		if hasEnded() {
			return b
		}
		b.do("down")
	}
}

func (s site) folderServer() *os.Process {
	var named []string
	await(s.t, "the folder's server", func() bool {
		named = regexp.MustCompile(`"folder_server": *([1-9]\d*)`).FindStringSubmatch(s.do("status", "--json"))
		return named != nil
	})
	pid, err := strconv.Atoi(named[1])
	check(s.t, err)
	server, err := rig.Hold(pid)
	check(s.t, err)
	return server
}

func TestAnUpgradeCarriesTheChangesThatAFolderLacks(t *testing.T) {
	t.Parallel()
	old := leaveBehind(t, otherVersion(t), `printf first >"$0"/log`, "hold-and-append")
	check(t, old.server.Kill())
	now := old.with(thisVersion(t))
	now.do("upgrade")
	same(t, "the log before attach", read(t, old.dir+"/log"), "first")
	now.do("attach", old.job)
	same(t, "the log", read(t, old.dir+"/log"), "firstPASS")
}

// Another machine's checkout at the same path looks just so to the client.
func TestCarriedChangesGoOnlyToTheJobsOwnFolder(t *testing.T) {
	t.Parallel()
	old := leaveBehind(t, otherVersion(t), `printf first >"$0"/log`, "hold-and-append")
	check(t, old.server.Kill())
	now, moved := old.with(thisVersion(t)), t.TempDir()+"/moved"
	now.do("upgrade")
	check(t, os.Rename(old.dir, moved))
	check(t, shell(`mkdir "$0"; printf first >"$0"/log`, old.dir))
	now.start("attach", old.job).ends(125, "is another directory than the one that the job was given")
	now.do("attach", "--dir", moved, old.job)
	same(t, "the other directory's log", read(t, old.dir+"/log"), "first")
	same(t, "the job's log", read(t, moved+"/log"), "firstPASS")
}

func TestAnUpgradeMergesAChangeOfAPackedFile(t *testing.T) {
	t.Parallel()
	old := leaveBehind(t, otherVersion(t), `for i in $(seq 10 60); do printf ..$i >"$0"/$i; done`, "hold-and-patch")
	check(t, old.server.Kill())
	now := old.with(thisVersion(t))
	now.do("upgrade")
	check(t, os.WriteFile(old.dir+"/60", []byte(".H60"), 0))
	now.do("attach", old.job)
	same(t, "the file", read(t, old.dir+"/60"), "JH60")
}

// If the archive had them, both chips would make them.
func TestAnExportRefusesWhileAFolderLacksChanges(t *testing.T) {
	t.Parallel()
	s, file := leaveBehind(t, thisVersion(t), `printf first >"$0"/log`, "hold-and-append"), t.TempDir()+"/backup"
	check(t, s.server.Kill())
	s.start("export", file).ends(125, s.dir+" is out of reach")
	if _, err := os.Stat(file); err == nil {
		t.Error("there is an archive")
	}
	s.do("exec", "--dir", s.dir, guest(t), "write", "other", "") // which brings the folder back
	s.do("export", file)
	s.do("attach", s.job)
	s.restored(file).do("attach", s.job)
	same(t, "the log", read(t, s.dir+"/log"), "firstPASS")
}
