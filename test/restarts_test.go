package test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

func supervisorOf(chip *rig.Chip) []int {
	return processesNaming("_supervisor\x00" + chip.State + "\x00")
}

func TestAHostThatHasBeenReplacedStops(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	old, address := c.running[0], freeAddress(t)
	must(0, old.cmd.Process.Signal(syscall.SIGSTOP))(t)
	file := strings.Replace(string(must(os.ReadFile(c.root+"/chip.toml"))(t)), c.addresses[0], address, 1)
	must(0, os.Rename(c.root+"/chip.toml", c.root+"/old.toml"))(t)
	must(0, os.WriteFile(c.root+"/chip.toml", []byte(file), 0o600))(t)
	oldHost := c.hosts[0]
	c.hosts[0] = &rig.Chip{Binary: c.hosts[0].Binary, State: c.root + "/new"}
	c.start(0)
	run(t, on(t, c.hosts[1], "hosts", "add", "h0", address))
	awaitWhole(t, c.hosts[1])
	must(0, old.cmd.Process.Signal(syscall.SIGCONT))(t)
	old.ends(125, "another process as host h0")
	awaitWhole(t, c.hosts[1])
	again := begin(t, on(t, oldHost, "host", "--chip", c.root+"/old.toml", "--key", c.root+"/chip.toml.key", "--name", "h0"))
	if again.ends(125, "another process as host h0"); strings.Contains(again.stderr.String(), "instances") {
		t.Errorf("when a service started it again, it said: %s", &again.stderr)
	}
}

func TestASmallerReplacementResumes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	c.stop(2)
	must(0, os.RemoveAll(c.hosts[2].State))(t)
	for range 2 {
		c.start(2, "--host-memory", "500MiB").awaitSaid("ready")
		c.stop(2)
	}
}

func TestAHostWaitsForItsOldSupervisor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	old := supervisorOf(c.hosts[2])[0]
	killOld := freeze(t, old)
	defer killOld()
	_ = c.running[2].cmd.Process.Kill()
	_ = c.running[2].cmd.Wait()
	c.start(2).awaitSaid("runs 1 of")
	waitUntil(t, "the host has started a new supervisor", func() bool { return len(supervisorOf(c.hosts[2])) == 2 })
	time.Sleep(time.Second) // for the new one to give up, if it will
	killOld()
	if !eventually(func() bool { now := supervisorOf(c.hosts[2]); return len(now) == 1 && now[0] != old }) {
		t.Fatal("the host has no supervisor")
	}
	awaitWhole(t, c.hosts[0])
}

func TestAKilledSupervisorIsReplaced(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	victim := status(t, chip).Instances[1].PID
	must(0, rig.Signal(supervisorOf(chip)[0], syscall.SIGKILL))(t)
	must(0, rig.Signal(victim, syscall.SIGKILL))(t)
	if !eventually(func() bool { s := status(t, chip); return s.Instances[1].PID != victim && s.Whole() }) {
		t.Error("the instance is never restarted")
	}
}

func TestAChipEndsWhenAnotherTakesItsFolder(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3")
	supervisor := supervisorOf(chip)[0]
	old := processesNaming(chip.State + "\x00")
	resume := must(rig.Pause(supervisor))(t) // so that it does not see the folder empty
	must(0, os.Rename(chip.State, t.TempDir()+"/old"))(t)
	run(t, on(t, chip, "up", "--kernels", "3"))
	resume()
	for _, pid := range old {
		if !eventually(func() bool {
			command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
			return !strings.Contains(string(command), chip.State)
		}) {
			t.Errorf("process %d runs on", pid)
			_ = rig.Signal(pid, syscall.SIGKILL)
		}
	}
}

// Whoever can read a folder can lock it.
func TestALockOnTheFoldersHoldsNothingUp(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3")
	run(t, on(t, chip, "down"))
	for _, dir := range []string{home, chip.State} {
		f := must(os.Open(dir))(t)
		defer f.Close()
		must(0, syscall.Flock(int(f.Fd()), syscall.LOCK_EX))(t)
	}
	run(t, chip.Binary.Command(within(t, 1), "image", "list"))
	run(t, on(t, chip, "up"))
	run(t, on(t, chip, "down"))
}

func TestFourKernelsOnThreeHostsAreRefused(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	hosts, _ := threeHosts(t, root, 4)
	must(0, os.WriteFile(root+"/chip.toml.key", make([]byte, 32), 0o600))(t)
	var running []*session
	for i, host := range hosts {
		running = append(running, begin(t, on(t, host, "host", "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i))))
	}
	running[0].ends(125, "no majority would survive")
}

func TestAHostWithAnEmptyStateFolderServesItsFoldersAgain(t *testing.T) {
	t.Parallel()
	debian(t)
	c := (&cluster{t: t, home: rookery(t), flags: []string{"--image", imageName}}).found(3, threeKernels)
	kept, replaced := t.TempDir(), t.TempDir()
	var jobs []string
	for _, dir := range []string{kept, replaced} {
		jobs = append(jobs, strings.TrimSpace(run(t, on(t, c.hosts[2], "exec", "--detach", "--dir", dir, "sh", "-c", echoWord))))
		awaitFile(t, dir+"/log", "begun\n")
	}
	c.stop(2)
	must(0, errors.Join(os.RemoveAll(c.hosts[2].State), os.Rename(replaced, t.TempDir()+"/moved"), os.Mkdir(replaced, 0o700)))(t)
	onHost(t, replaced, "mkdir d; echo wrong >d/word")
	c.start(2).awaitSaid("ready")
	expectLive(t, kept)
	run(t, on(t, c.hosts[2], "attach", jobs[0]))
	c.await(0, `(?m)^`+jobs[1]+`\s.*blocked`, "jobs")
	expect(t, "another directory at a folder's path", onHost(t, replaced, "ls"), "d\n")
}
