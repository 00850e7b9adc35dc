package upgrade_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
)

func TestNoChipIsMadeInAFolderThatIsBeingRestored(t *testing.T) {
	t.Parallel()
	for isInTime := false; !isInTime; { // on a busy host the restore may be over before it is held
		s := newSite(t, thisVersion(t))
		restore := s.start("up", "--from", "testdata/format-1.archive", "--host-memory", "1GiB")
		await(t, "the restore", func() bool { return hostfile.Exists(s.state+"/upgrade/new") || hostfile.Exists(s.state+"/chip.json") })
		_ = restore.cmd.Process.Signal(syscall.SIGSTOP)
		if isInTime = !hostfile.Exists(s.state+"/upgrade/decided") && !hostfile.Exists(s.state+"/chip.json"); isInTime {
			const refusal = "another command is restoring one there"
			s.start("up", "--kernels", "3", "--host-memory", "1GiB").ends(125, refusal)
			s.start("exec", "true").ends(125, refusal)
			f := newFleet(t, 1)
			f.sites[0] = s
			f.host(s.binary, 0).ends(125, refusal)
		}
		_ = restore.cmd.Process.Signal(syscall.SIGCONT)
		restore.ends(0)
		s.guest("extents", "/root/plain")
		s.do("down")
	}
}

// The hosts of a chip also keep records of their folders outside their state.
func TestAnUpgradesCopyWritesNoFolder(t *testing.T) {
	t.Parallel()
	f, dir := newFleet(t, 3), t.TempDir()
	hosts, old := f.serve(otherVersion(t), 0, 1, 2), f.sites[0].with(otherVersion(t))
	old.detach("--dir", dir, guest(t), "count")
	await(t, "the job's file", func() bool { return hostfile.Exists(dir + "/counted") })
	old.do("down")
	allEnd(0, hosts)
	check(t, os.Remove(old.state+"/processes/folders.lock")) // which a server makes
	before := read(t, dir+"/counted")
	upgrades := []*process{f.sites[1].start("upgrade"), f.sites[2].start("upgrade"), start(t, f.sites[0].doomed("exporting the old chip#1"))}
	upgrades[2].ends(killed)
	allEnd(125, upgrades[:2])
	same(t, "the file", read(t, dir+"/counted"), before)
	if copied := old.state + "/upgrade/copy/processes/"; !hostfile.Exists(copied+"supervisor.lock") || hostfile.Exists(copied+"folders.lock") {
		t.Error("the copy has not run, or has had a folder server")
	}
}

// The export finds the chip down, as in the middle of a roll.
func TestARollEndsALoan(t *testing.T) {
	t.Parallel()
	s := newChip(t, thisVersion(t))
	start(t, s.doomed("starting this program#1")).ends(killed)
	pipe := t.TempDir() + "/backup"
	check(t, syscall.Mkfifo(pipe, 0o600))
	export := s.start("export", pipe) // which waits for a reader
	await(t, "the export's chip", func() bool { return s.command("jobs").Run() == nil })
	s.start("upgrade").ends(0, "now runs")
	read(t, pipe)
	export.ends(0)
	s.do("exec", "true")
}

func TestAnUpgradeThatIsInterruptedAsItStopsTheChipLeavesItUp(t *testing.T) {
	t.Parallel()
	old := newChip(t, otherVersion(t))
	// A `down` that has been cut short leaves its mark, and processes.
	program := standIn(t, old.binary, `touch "$3/down"; kill $PPID; sleep 1`)
	old.with(thisVersion(t)).start("upgrade", "--old", program).ends(125, "the old chip stands: it is up")
	old.do("exec", "true")
}

func TestAUserWaitsForTheChip(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.serve(thisVersion(t), 0)
	f.sites[0].do("user add", "ann", f.file+".ann")
	c, err := chip.Open(f.sites[0].state)
	check(t, err)
	start(t, f.sites[0].bare("up", "--connect", c.Hosts[0].Address, "--key", f.file+".ann")).ends(0)
}

// fill leaves kernel 0 no room for the result of another job, beside some that it has.
func (s site) fill(has int) {
	s.detach("--via", "0", "--name", "outer", guest(s.t), "sleep")
	for range message.MostFinished - 1 - has { // which have no files of their own, and so are quick to carry
		s.detach("--in", "outer", "true")
	}
	s.do("kill", "outer")
}

func TestAChipFullOfResultsIsExported(t *testing.T) {
	t.Parallel()
	s := newChip(t, thisVersion(t), "--kernels", "1")
	s.fill(0)
	s.do("export", t.TempDir()+"/backup")
	if count := strings.Count(s.do("jobs", "--json"), `"finished"`); count != message.MostFinished {
		t.Errorf("the chip has %d finished jobs", count)
	}
}
