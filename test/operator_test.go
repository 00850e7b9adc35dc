package test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

func TestDownInTheFolderOfAHostThatHasLeftFindsLaterMembers(t *testing.T) {
	t.Parallel()
	c := backedUp{cluster: newCluster(t, 3, "[[cores]]\ntype = 'a'\ncount = 5\n")}
	c.replace(0)
	c.replace(1)
	run(t, on(t, c.hosts[0], "down"))
	for _, host := range []int{2, 3, 4} {
		if !isThere(c.hosts[host].State + "/down") {
			t.Fatalf("host %d goes on", host)
		}
		c.running[host].ends(0)
	}
	begin(t, on(t, c.hosts[0], "down")).ends(125, "state of a member")
}

// The others reach one host through a forwarder, which stops listening and keeps the connections that it has.
func TestDownSaysThatAHostRunsBehindAFirewall(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	for host := range 3 {
		c.stop(host)
	}
	inside, file := freeAddress(t), string(must(os.ReadFile(c.root+"/chip.toml"))(t))
	must(0, os.WriteFile(c.root+"/inside.toml", []byte(strings.Replace(file, c.addresses[2], inside, 1)), 0o600))(t)
	firewall := must(net.Listen("tcp", c.addresses[2]))(t)
	defer firewall.Close()
	go func() {
		for far, err := firewall.Accept(); err == nil; far, err = firewall.Accept() {
			near, err := net.Dial("tcp", inside)
			if err != nil {
				far.Close()
				continue
			}
			go func() { _, _ = io.Copy(near, far); near.Close() }()
			go func() { _, _ = io.Copy(far, near); far.Close() }()
		}
	}()
	c.start(2, "--chip", c.root+"/inside.toml", "--key", c.root+"/chip.toml.key")
	c.start(1)
	c.start(0).awaitSaid("ready")
	firewall.Close()
	begin(t, on(t, c.hosts[0], "down")).ends(125, "h2 still runs")
}

// The firewall was there before the others started, so they have never reached that host. It reaches them.
func TestDownSaysThatAHostRunsWhichOnlyCalls(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	c.stop(2)
	file := string(must(os.ReadFile(c.root + "/chip.toml"))(t))
	must(0, os.WriteFile(c.root+"/inside.toml", []byte(strings.Replace(file, c.addresses[2], freeAddress(t), 1)), 0o600))(t)
	c.start(2, "--chip", c.root+"/inside.toml", "--key", c.root+"/chip.toml.key").awaitSaid("runs")
	if !eventually(func() bool { text, _ := os.ReadFile(c.hosts[2].State + "/stocked"); return string(text) == "0" }) {
		t.Fatal("it never hears the others")
	}
	begin(t, on(t, c.hosts[0], "down")).ends(125, "h2 still runs")
}

// The state folder is the root of a file system.
func TestDownPassesOverAFolderThatItMayNotRead(t *testing.T) {
	t.Parallel()
	needTwoUsers(t)
	dir := sharedFolder(t)
	run(t, exec.Command("install", rookery(t).Path, dir+"/rookery"))
	asNobody(t, "mkdir -m 700 "+dir+"/state")
	must(0, os.Mkdir(dir+"/state/lost+found", 0o700))(t)
	asNobody(t, "cd "+dir+` && r() { ROOKERY_HOME=$PWD/store ./rookery "$@" --state state; } && r up --kernels 1 && r down && r down`)
}

func stoppedChip(t *testing.T) *rig.Chip {
	chip := &rig.Chip{Binary: rookery(t).With(store.HomeVariable, t.TempDir()), State: t.TempDir() + "/state"}
	t.Cleanup(func() { _ = chip.Down() })
	run(t, on(t, chip, "up", "--kernels", "3"))
	run(t, on(t, chip, "exec", compile(t, crossCompiler, "testdata/letters.c"), "1"))
	run(t, on(t, chip, "down"))
	return chip
}

func TestDownSyncsACopyThatWasNeverStarted(t *testing.T) {
	t.Parallel()
	disk, file := ownDisk(t)
	chip := stoppedChip(t)
	run(t, exec.Command("cp", "-a", chip.State, disk+"/state"))
	chip.State = disk + "/state"
	run(t, on(t, chip, "down"))

	const shutDown, withoutFlushing = 0x8004587d, 2
	f := must(os.Open(disk))(t)
	must(0, unix.IoctlSetPointerInt(int(f.Fd()), shutDown, withoutFlushing))(t)
	f.Close()
	if !eventually(func() bool { return unix.Unmount(disk, 0) == nil }) { // a child of another test may have f for a moment
		t.Fatal("the disk stays busy")
	}
	// Another test's mount namespace may still hold the dead file system, which mounting the same file would bring back.
	run(t, exec.Command("cp", file, file+".after"))
	run(t, exec.Command("mount", "-o", "loop", file+".after", disk))
	run(t, on(t, chip, "up"))
	expect(t, "the files", run(t, on(t, chip, "exec", compile(t, crossCompiler, "testdata/letters.c"), "2")), "12 12 12 ")
	run(t, on(t, chip, "down"))
}

func TestABackupThatIsCopiedOverALaterStateIsRefused(t *testing.T) {
	t.Parallel()
	chip, backup, letters := stoppedChip(t), filepath.Join(t.TempDir(), "backup"), compile(t, crossCompiler, "testdata/letters.c")
	copyOver := func(from, to string) { run(t, exec.Command("cp", "-af", from+"/.", to)) }
	write := func(all string) {
		run(t, on(t, chip, "up"))
		expect(t, "the files", run(t, on(t, chip, "exec", letters, all[len(all)-1:])), strings.Repeat(all+" ", 3))
		run(t, on(t, chip, "down"))
	}
	copyOver(chip.State, backup)
	write("12")
	copyOver(chip.State, backup) // a later copy over an earlier one is a good backup
	write("12x")
	copyOver(backup, chip.State)
	begin(t, on(t, chip, "up")).ends(125, "empty folder")
	must(0, os.RemoveAll(chip.State))(t)
	copyOver(backup, chip.State)
	write("123")
}

func TestABackupOfKeepersThatWasRefreshedIsRestored(t *testing.T) {
	t.Parallel()
	const kernels = 8
	chip := &rig.Chip{Binary: rookery(t).With(store.HomeVariable, t.TempDir()), State: t.TempDir() + "/state"}
	t.Cleanup(func() { _ = chip.Down() })
	backup, letters := chip.State+".backup", compile(t, crossCompiler, "testdata/letters.c")
	write := func(all string) {
		run(t, on(t, chip, "up", "--kernels", strconv.Itoa(kernels)))
		expect(t, "the files", run(t, on(t, chip, "exec", letters, all[len(all)-1:])), strings.Repeat(all+" ", kernels))
		run(t, on(t, chip, "down"))
	}
	write("1")
	run(t, exec.Command("cp", "-af", chip.State+"/.", backup))
	write("12")
	write("123")
	run(t, exec.Command("cp", "-af", chip.State+"/.", backup))
	must(0, errors.Join(os.RemoveAll(chip.State), os.Rename(backup, chip.State)))(t)
	write("1234")
}

func TestABackupOfARunningChipThatIsCopiedOverItsEndIsRefused(t *testing.T) {
	t.Parallel()
	chip, backup := stoppedChip(t), filepath.Join(t.TempDir(), "backup")
	run(t, on(t, chip, "up"))
	run(t, on(t, chip, "fault", "pause", "0-2"))
	run(t, exec.Command("cp", "-a", chip.State, backup))
	run(t, on(t, chip, "down"))
	run(t, exec.Command("cp", "-af", backup+"/.", chip.State))
	run(t, on(t, chip, "down")) // which must not wipe out the traces
	begin(t, on(t, chip, "up")).ends(125, "empty folder")
}

func TestHostsWaitIfABackupWasCopiedOverAllTheirFolders(t *testing.T) {
	t.Parallel()
	c := newBackedUp(t)
	copyOver := func(host int) {
		run(t, exec.Command("cp", "-af", c.hosts[host].State+".backup/.", c.hosts[host].State))
	}
	c.write(2, "1x")
	c.down(0, 1, 2)
	copyOver(0) // that is one old disk
	c.resume(0, 1, 2)
	c.write(0, "1xy")

	c.down(0, 1, 2)
	for host := range 3 {
		copyOver(host)
		c.start(host)
	}
	for host := range 3 {
		c.running[host].awaitSaid("copied over")
	}
	for host := range 3 {
		c.stop(host)
	}
	c.putBack("backup", 0, 1, 2)
	c.resume(0, 1, 2)
	c.write(2, "12")
}

func TestFoldersThatArePutRightOneByOneGiveTheBackup(t *testing.T) {
	t.Parallel()
	c := newBackedUp(t)
	c.down(0, 1, 2)
	c.keep("second", 0, 1, 2) // which has decrees, as the first has not
	c.resume(0, 1, 2)
	c.write(2, "1x")
	c.down(0, 1, 2)
	for host := range 3 {
		run(t, exec.Command("cp", "-af", c.hosts[host].State+".second/.", c.hosts[host].State))
		c.start(host).awaitSaid("copied over")
	}
	for host := range 2 { // the third is left as it is
		c.stop(host)
		c.putBack("second", host)
		c.start(host).awaitSaid("runs")
	}
	c.running[2].awaitSaid("the chip is ready:") // it has said "until the chip is ready" before
	c.write(2, "12")
}

// The copy brings no sockets, which would cut the host off, and no mark that the chip is down.
func (c backedUp) copyOverRunning(host int) {
	backup := c.hosts[host].State + ".backup"
	must(0, errors.Join(os.RemoveAll(backup+"/sockets"), os.Remove(backup+"/down")))(c.t)
	run(c.t, exec.Command("cp", "-af", backup+"/.", c.hosts[host].State))
}

func TestAHostThatHasMendedAMixtureKeepsItsLogs(t *testing.T) {
	t.Parallel()
	c := newBackedUp(t)
	c.write(2, "1x")
	c.copyOverRunning(0)
	run(t, on(t, c.hosts[2], "up")) // all are up, so the next disk may go bad
	c.down(0, 1, 2)
	must(0, os.RemoveAll(c.hosts[1].State))(t)
	c.resume(0, 1, 2)
	c.write(2, "1xy")
}

func TestAHostIsNotUpWhileItWouldSetItsLogsAside(t *testing.T) {
	t.Parallel()
	c := newBackedUp(t)
	c.running[0].awaitSaid("ready")
	c.stop(1)
	c.stop(2)
	c.copyOverRunning(0)
	c.await(0, "copied over", "status")
}

func TestDownStopsHostsThatWaitWithMixtures(t *testing.T) {
	t.Parallel()
	c := newBackedUp(t)
	c.down(0, 1, 2)
	for host := range 3 {
		run(t, exec.Command("cp", "-af", c.hosts[host].State+".backup/.", c.hosts[host].State))
		c.start(host).awaitSaid("copied over")
	}
	c.down(0, 1, 2)
	c.start(0).awaitSaid("copied over") // the traces are still there
}

func TestAMixtureOfMostOfAKernelsDisksIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, threeKernels)
	run(t, exec.Command("cp", "-a", c.hosts[0].State+"/starts", c.root))
	c.stop(0)
	run(t, exec.Command("cp", "-a", c.root+"/starts", c.hosts[0].State))
	c.start(0).awaitSaid("copied over")
	c.running[0].ends(125, "empty folder")
}

// The backup is of a running chip, which is then neither taken down nor started.
func TestABackupThatIsCopiedOverACrashIsRefused(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{{"up", "--kernels", "3"}, {"up", "--kernels", "9", "--durability", "crash"}} {
		chip := &rig.Chip{Binary: rookery(t).With(store.HomeVariable, t.TempDir()), State: t.TempDir() + "/state"}
		backup, letters := filepath.Join(t.TempDir(), "backup"), compile(t, crossCompiler, "testdata/letters.c")
		t.Cleanup(func() { _ = chip.Down() })
		run(t, on(t, chip, flags[0], flags[1:]...))
		all := fmt.Sprint("0-", len(status(t, chip).All())-1)
		run(t, on(t, chip, "exec", letters, "1"))
		run(t, on(t, chip, "fault", "pause", all))
		run(t, exec.Command("cp", "-a", chip.State, backup))
		run(t, on(t, chip, "fault", "restart", all))
		run(t, on(t, chip, "exec", letters, "x"))
		run(t, on(t, chip, "fault", "kill", all))
		run(t, exec.Command("cp", "-af", backup+"/.", chip.State))
		begin(t, on(t, chip, "up")).ends(125, "empty folder")
		begin(t, on(t, chip, "fault", "restart", all)).ends(125, "empty folder")
		run(t, on(t, chip, "down")) // which must not wipe out the traces
		begin(t, on(t, chip, "up")).ends(125, "empty folder")
		must(0, errors.Join(os.RemoveAll(chip.State), os.Rename(backup, chip.State)))(t)
		run(t, on(t, chip, "up"))
		if got := run(t, on(t, chip, "exec", letters, "2")); !strings.HasPrefix(got, "12 12 12 ") {
			t.Errorf("the files have %q", got)
		}
	}
}

// A pause that waited in vain would hold up `down` too.
func TestAPauseThatCrossesAResumeEnds(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	pid := status(t, chip).Instances[0].PID
	for range 3 {
		pause := begin(t, on(t, chip, "fault", "pause", "0"))
		for end := time.Now().Add(300 * time.Millisecond); time.Now().Before(end); {
			must(0, rig.Signal(pid, unix.SIGCONT))(t)
		}
		if pause.ends(0); t.Failed() {
			return
		}
	}
}

func TestARestartEndsWhenItsKeeperIsDrained(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, "[[cores]]\ntype = 'a'\ncount = 8\n")
	keeper, supervisor := status(t, c.hosts[3]).Keepers[3], processesNaming("_supervisor\x00" + c.hosts[3].State + "\x00")[0]
	defer must(rig.Pause(supervisor))(t)() // so that the drain comes first
	restart := begin(t, on(t, c.hosts[0], "fault", "restart", fmt.Sprint(keeper.ID)))
	if !eventually(func() bool { return status(t, c.hosts[3]).Keepers[3].State == "down" }) {
		t.Fatal("the keeper is not killed")
	}
	begin(t, on(t, c.hosts[0], "hosts", "remove", "h3"))
	restart.ends(125, "is no member")
}

func TestDownSeesThatHostsOfItsOwnMachineHaveStopped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	c.running[2].kill()
	run(t, on(t, c.hosts[0], "down"))
	c.running[0].ends(0)
	c.running[1].ends(0)
	for _, host := range c.hosts {
		run(t, on(t, host, "down"))
	}
}

// The command is not shown this machine's sockets, as if it came through a tunnel from another.
func TestDownFailsForWhatItCannotKnow(t *testing.T) {
	t.Parallel()
	needMounts(t)
	c := newCluster(t, 3, threeKernels)
	c.stop(2)
	down := on(t, c.hosts[0], "down")
	blind := exec.CommandContext(within(t, 1), "unshare", append([]string{"-Urm", "sh", "-ec", `mount --bind "$0" /proc/$$/net; exec "$@"`, t.TempDir()}, down.Args...)...)
	blind.Env = down.Env
	s := begin(t, blind)
	if s.ends(125, "refused by h2", "firewall"); strings.Contains(s.stderr.String(), "h1") {
		t.Errorf("it doubts a host that has answered: %s", &s.stderr)
	}
	c.running[0].ends(0)
	c.running[1].ends(0)
}
