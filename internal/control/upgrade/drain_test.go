package upgrade_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/control/chip"
	"rookery/internal/control/chip/statedir"
)

// A heldJob runs until it is let go.
type heldJob struct {
	*process
	letGo func() error
}

func (s site) startHeld() heldJob {
	cmd := s.command("exec", "cat")
	stdin, err := cmd.StdinPipe()
	check(s.t, err)
	_, err = fmt.Fprintln(stdin, "held")
	check(s.t, err)
	return heldJob{start(s.t, cmd).says("held"), stdin.Close}
}

func (j heldJob) finish() {
	check(j.t, j.letGo())
	j.ends(0)
}

const waiting = "waiting: the chip is being drained"

func TestNewJobsWaitWhileAChipIsDrained(t *testing.T) {
	t.Parallel()
	s := newChip(t, thisVersion(t))
	running := s.startHeld()
	drain := s.start("drain").says("waiting for jobs to finish")
	late := s.start("exec", "echo", "ran").says(waiting)
	s.start("exec", "--timeout", "1s", "true").ends(124, waiting)
	s.start("status").ends(0, "new jobs wait")
	running.finish()
	drain.says("drained\n")
	same(t, "the jobs", strings.TrimSpace(s.do("jobs", "--json")), "[]")
	s.do("down")
	check(t, drain.cmd.Process.Kill())
	s.do("up")
	late.ends(0, "ran\n")
}

func TestAHostThatRestartsStaysDrained(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	hosts := f.serve(thisVersion(t), 0, 1, 2)
	drain := f.sites[0].start("drain").says("drained\n")
	check(t, drain.cmd.Process.Signal(syscall.SIGSTOP)) // so that it is slow to call the host again
	check(t, hosts[1].cmd.Process.Signal(syscall.SIGTERM))
	hosts[1].ends(0)
	f.serve(thisVersion(t), 1)
	late := f.sites[1].start("exec", "echo", "ran")
	await(t, "the job's first words", func() bool { return late.String() != "" })
	if !strings.Contains(late.String(), waiting) {
		t.Errorf("the job has said %q", late)
	}
	check(t, drain.cmd.Process.Kill())
	late.ends(0, "ran\n")
}

func TestTheUpgradeOfAHostThatIsDownLetsJobsFinish(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	hosts := f.serve(otherVersion(t), 0, 1, 2)
	check(t, hosts[1].cmd.Process.Signal(syscall.SIGTERM))
	hosts[1].ends(0)
	running := f.sites[2].with(otherVersion(t)).startHeld()
	upgrades := []*process{f.sites[1].start("upgrade").says("waiting for `rookery upgrade` on h0")}
	running.finish()
	allEnd(0, append(upgrades, f.sites[0].start("upgrade"), f.sites[2].start("upgrade")))
}

// Any account can open and lock a folder of the usual mode.
func TestALockOfTheStateFolderHoldsNoJobUp(t *testing.T) {
	t.Parallel()
	s := newChip(t, thisVersion(t))
	dir, err := os.Open(s.state)
	check(t, err)
	defer dir.Close()
	check(t, syscall.FcntlFlock(dir.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}))
	same(t, "a job's output", s.start("exec", "--timeout", "1m", "echo", "ran").ends(0), "ran\n")
	locks := filepath.Join(s.state, statedir.LockFile)
	check(t, os.Chmod(locks, 0o644)) // as a backup may bring it back
	s.do("up")
	info, err := os.Stat(locks)
	check(t, err)
	same(t, "the mode of the locks", info.Mode().String(), "-rw-------")
}

func TestJobsWaitThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	old := newChip(t, otherVersion(t))
	running, site := old.startHeld(), old.with(thisVersion(t))
	upgrade := site.start("upgrade").says("waiting for jobs to finish")
	late := []*process{old.start("exec", "echo", "ran").says(waiting), site.start("exec", "echo", "ran").says(waiting)}
	running.finish()
	upgrade.ends(0)
	for _, job := range late {
		job.ends(0, "ran\n")
	}
}

// The new release's command must inherit what the old one's did.
func TestAnEmulatedProgramWaitsThroughAnUpgradeInSilence(t *testing.T) {
	t.Parallel()
	old := newChip(t, otherVersion(t))
	emulate := func() *exec.Cmd {
		cmd := old.with("/bin/sh").bare("-c", `trap '' USR1; ulimit -t 1000; exec "$@" <&-`, "sh", old.binary, "riscv64", guest(t), "inheritance")
		cmd.Env = append(cmd.Env, "ROOKERY_STATE="+old.state)
		return cmd
	}
	want := start(t, emulate()).ends(0)
	running := old.startHeld()
	upgrade := old.with(thisVersion(t)).start("upgrade").says("waiting for jobs to finish")
	late := start(t, emulate())
	old.start("exec", "--timeout", "1s", "true").ends(124) // by when it waits, as a rule
	same(t, "the output during the drain", late.String(), "")
	running.finish()
	upgrade.ends(0)
	same(t, "the output", late.ends(0), want)
}

// One host's upgrade drains them all. A command from outside goes on as the program that has been installed in its place.
func TestJobsWaitThroughAnUpgradeOfManyHosts(t *testing.T) {
	t.Parallel()
	f, binary := newFleet(t, 3), otherVersion(t)
	hosts, running := f.serve(binary, 0, 1, 2), f.sites[2].with(binary).startHeld()
	c, err := chip.Open(f.sites[0].state)
	check(t, err)
	installed := filepath.Join(t.TempDir(), "rookery")
	check(t, shell(`cp "$0" "$1"`, binary, installed))

	upgrades := []*process{f.sites[0].start("upgrade").says("waiting for jobs to finish")}
	var late []*process
	for i, s := range f.sites {
		late = append(late, s.with(binary).start("exec", "echo", fmt.Sprint("ran ", i)).says(waiting))
	}
	outside := newSite(t, installed).bare("exec", "--connect", c.Hosts[1].Address, "--key", f.file+".key", "echo", "ran 3")
	late = append(late, start(t, outside).says(waiting))
	check(t, shell(`cp "$0" "$1.new"; mv "$1.new" "$1"`, thisVersion(t), installed))
	running.finish()
	allEnd(0, hosts)
	allEnd(0, append(upgrades, f.sites[1].start("upgrade"), f.sites[2].start("upgrade")))
	late = append(late, f.sites[1].start("exec", "echo", "ran 4").says(waiting))
	f.serve(thisVersion(t), 0, 1, 2)
	for i, job := range late {
		job.ends(0, fmt.Sprintln("ran", i))
	}
}

// slipping returns a program that stands for an old release, and starts a job just before it first takes a chip down.
func slipping(t *testing.T, binary string) string {
	return standIn(t, binary, fmt.Sprintf(`%q exec "$2" "$3" --detach --name late sleep 8 >/dev/null`, binary))
}

// standIn returns a program that stands for an old release, and runs some commands just before it first takes a chip down.
func standIn(t *testing.T, binary, commands string) string {
	return standInAt(t, binary, "down", commands)
}

// standInAt is standIn for the first use of any command.
func standInAt(t *testing.T, binary, name, commands string) string {
	path := filepath.Join(t.TempDir(), "old")
	script := fmt.Sprintf(`#!/bin/sh
		if [ "$1" = %s ] && mkdir "$0.once" 2>/dev/null; then %s; fi
		exec %q "$@"`, name, commands, binary)
	syscall.ForkLock.RLock() // or a child of another test may have it open for writing as it is run
	defer syscall.ForkLock.RUnlock()
	check(t, os.WriteFile(path, []byte(script), 0o700))
	return path
}

func TestAJobThatSlipsInIsLetFinish(t *testing.T) {
	t.Parallel()
	t.Run("one host", func(t *testing.T) {
		t.Parallel()
		s := newChip(t, thirdVersion(t)).with(thisVersion(t))
		s.start("upgrade", "--old", slipping(t, thirdVersion(t))).ends(0)
		s.do("attach", "late")
	})
	t.Run("many hosts", func(t *testing.T) {
		t.Parallel()
		f := newFleet(t, 3)
		hosts := f.serve(thirdVersion(t), 0, 1, 2)
		upgrades := []*process{f.sites[1].start("upgrade", "--old", slipping(t, thirdVersion(t)))}
		allEnd(0, hosts)
		allEnd(0, append(upgrades, f.sites[0].start("upgrade"), f.sites[2].start("upgrade")))
		f.serve(thisVersion(t), 0, 1, 2)
		f.sites[0].do("attach", "late")
	})
}
