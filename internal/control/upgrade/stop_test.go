package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
	"rookery/internal/storage/hostfile"
)

func TestAJobThatIsEndedReachesItsFolder(t *testing.T) {
	t.Parallel()
	old, dir := newChip(t, fourthVersion(t)), t.TempDir()
	old.guest("write", "/tmp/go", "")
	job := old.detach("--dir", dir, guest(t), "logger")
	await(t, "the log", func() bool { data, _ := os.ReadFile(dir + "/log"); return string(data) == "hello" })
	now := old.with(thisVersion(t))
	// The stand-in looks as the old chip stops, since a copy that ends the job may carry its last words too.
	seen := filepath.Join(t.TempDir(), "jobs")
	program := standIn(t, old.binary, fmt.Sprintf(`%q jobs "$2" "$3" | grep -c running >%q`, old.binary, seen))
	now.start("upgrade", "--end-jobs", "--old", program).ends(0, "job "+job+" was ended, with status")
	same(t, "the jobs that ran as the chip stopped", read(t, seen), "0\n")
	attach := now.start("attach", job).says("--end-jobs")
	if attach.wait() == nil { // or else it was too slow, and has been killed
		same(t, "the log", read(t, dir+"/log"), "hello, goodbye")
	}
}

func TestAHostThatIsDownStopsNoOtherToEndJobs(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	hosts := f.serve(fourthVersion(t), 0, 1, 2)
	check(t, hosts[1].cmd.Process.Signal(syscall.SIGTERM))
	hosts[1].ends(0)
	f.sites[1].start("upgrade", "--end-jobs").says("cannot save their kernels").says("waiting for `rookery upgrade` on h0")
	f.sites[0].with(fourthVersion(t)).do("exec", "true")
}

func TestAFailedListingDoesNotEndTheWaitForJobs(t *testing.T) {
	t.Parallel()
	old := newChip(t, otherVersion(t))
	running, program := old.startHeld(), standInAt(t, old.binary, "jobs", "exit 125")
	upgrade := old.with(thisVersion(t)).start("upgrade", "--old", program).says("waiting for jobs to finish")
	running.finish()
	upgrade.ends(0)
}

func TestNoHostSwitchesIfOneHasLeftMeanwhile(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4)
	f.serve(otherVersion(t), 0, 1, 2, 3)
	old := f.sites[0].with(otherVersion(t))
	running := old.startHeld()
	upgrade := f.sites[0].start("upgrade").says("waiting for jobs to finish")
	old.do("hosts", "remove", "h3")
	running.finish()
	upgrade.ends(125, "host h3 has left the chip", "the old chip stands: it is up")
}

// One that waited for the upgrade would go on with the new chip's folder.
func TestAnOldUpFailsDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	old := newChip(t, fourthVersion(t))
	program := standInAt(t, old.binary, "export", fmt.Sprintf(`%q up --state %q; echo "up gave $?" >&2`, old.binary, old.state))
	now := old.with(thisVersion(t))
	now.start("upgrade", "--old", program).ends(0, "up gave 125")
	now.do("exec", "true")
}

// An old `host` waits for its lock if the folder has the mark, and would then go on with the new chip's folder.
func TestAnOldHostDoesNotWaitForAnUpgrade(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	hosts := f.serve(fourthVersion(t), 0, 1, 2)
	f.sites[1].start("upgrade").says("waiting for `rookery upgrade` on h0")
	allEnd(0, hosts)
	if hostfile.Exists(f.sites[1].state + "/down") {
		t.Error("the folder is marked as down")
	}
	f.host(fourthVersion(t), 1).ends(125, "another `rookery host` is using")
}

func TestInstancesAreNotTakenOffTheirDisks(t *testing.T) {
	t.Parallel()
	need.Root(t, "to mount a disk")
	old := newChip(t, otherVersion(t))
	old.do("down")
	instance := old.state + "/instances/1"
	if err := unix.Mount(instance, instance, "", unix.MS_BIND, ""); err != nil {
		t.Skip("needs a mount: ", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(instance, unix.MNT_DETACH) }) // or else the folder's removal fails
	old.with(thisVersion(t)).start("upgrade").ends(125, instance+" is a mount point", "the old chip stands")
	old.start("give-up", "--yes", "--into", t.TempDir()).ends(125, instance+" is a mount point")
}
