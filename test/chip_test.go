package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
)

func TestFaultCommands(t *testing.T) {
	t.Parallel()
	chip := up(t, 5)
	fault := func(args ...string) { run(t, on(t, chip, "fault", args...)) }
	states := func() (text string) {
		for _, inst := range status(t, chip).Instances {
			text += inst.State[:1]
		}
		return text
	}
	count := 0
	works := func(flags ...string) {
		t.Helper()
		count++
		args := append(flags, "sh", "-c", fmt.Sprintf("echo %d >>/tmp/log; taskset -c 1 cat /tmp/log", count))
		expect(t, "the log", run(t, on(t, chip, "exec", args...)), counted(count))
	}
	works()

	fault("kill", "0-1")
	works()
	expect(t, "after kill", states(), "dduuu")
	begin(t, on(t, chip, "exec", "--via", "1", "--timeout", "1s", "true")).ends(124)
	fault("restart", "0,1")
	awaitWhole(t, chip)

	fault("pause", "2")
	works()
	expect(t, "after pause", states(), "uupuu")
	fault("resume", "2")
	awaitWhole(t, chip)

	fault("wipe", "3")
	expect(t, "the wiped disk", onHost(t, status(t, chip).Instances[3].Dir, "ls -A"), "")
	works()
	expect(t, "after wipe", states(), "uuudu")
	fault("restart", "3")
	awaitWhole(t, chip)

	fault("cut", "1", "4")
	works("--via", "0")
	begin(t, on(t, chip, "exec", "--via", "4", "--timeout", "1s", "sh", "-c", "echo wrong >>/tmp/log")).ends(124)
	fault("delay", "2ms")
	fault("heal")
	works("--via", "4")
	begin(t, on(t, chip, "fault", "kill", "5")).ends(125, "no instance 5")

	old := status(t, chip).Instances[4].PID
	must(0, rig.Signal(old, syscall.SIGKILL))(t)
	if !eventually(func() bool { pid := status(t, chip).Instances[4].PID; return pid != 0 && pid != old }) {
		t.Error("an instance that died by itself was not restarted")
	}
	awaitWhole(t, chip)
	works()
}

func TestCountersNeverFall(t *testing.T) {
	t.Parallel()
	chip := up(t, 4)
	run(t, on(t, chip, "exec", "--via", "1", "true"))
	before := status(t, chip).Counters
	run(t, on(t, chip, "fault", "pause", "1"))
	for name, count := range status(t, chip).Counters {
		if count < before[name] || before["instructions"] == 0 {
			t.Errorf("%s went from %v to %v", name, before[name], count)
		}
	}
}

// A process and its client carry on, with no gap and no repeat, however the whole chip stops.
func TestResume(t *testing.T) {
	t.Parallel()
	debian(t)
	b := rookery(t)
	chip := must(b.Up(within(t, 1), "--kernels", "4", "--image", imageName))(t)
	defer chip.Down()
	s := begin(t, on(t, chip, "exec", "taskset", "-c", "3", "sh", "-c", "i=0; while read x; do i=$((i+1)); echo $i | tee -a /tmp/log; done"))
	count := 0
	step := func() {
		t.Helper()
		count++
		s.enter("\n")
		s.await(counted(count))
	}
	step()

	run(t, on(t, chip, "down"))
	if left := processesNaming(chip.State + "\x00"); len(left) != 1 { // the client
		t.Errorf("down left the processes %v", left)
	}
	begin(t, on(t, chip, "exec", "true")).ends(125, "is down")
	begin(t, on(t, chip, "up", "--kernels", "5")).ends(125, "has 4 kernels")
	run(t, on(t, chip, "up"))
	step()

	for _, role := range []string{"_supervisor", "_instance"} {
		for _, pid := range processesNaming(role + "\x00" + chip.State + "\x00") {
			must(0, rig.Signal(pid, syscall.SIGKILL))(t)
		}
		if role == "_supervisor" {
			step()
		}
	}
	run(t, on(t, chip, "up"))
	step()

	s.stdin.Close()
	expect(t, "the output", s.ends(0), counted(count))
	expect(t, "the file", run(t, on(t, chip, "exec", "cat", "/tmp/log")), counted(count))
}

// Each case has a small file system of its own at $small, and must name the full disk.
func TestFullDisk(t *testing.T) {
	t.Parallel()
	debian(t)
	needMounts(t)
	for name, script := range map[string]string{
		"folder": `echo old >$small/a; $run --dir $small sh -c 'echo new >a; seq 2000000 >big' || s=$?
			test "$(cat $small/a)" = new; seq 2000000 | cmp - $TMPDIR/rookery-results-*/big; exit $s`,
		"store": `seq 2000000 >big; ROOKERY_HOME=$small $rookery image import x . || s=$?; test -z "$(find $small -type f)"; exit $s`,
		"state": `mkfifo in; TMPDIR=$small $run sh -c 'echo started; cat >/tmp/big' <in >out & exec 3>in
			until test -s out; do sleep 0.05; done; cat /dev/zero >$small/filler 2>/dev/null || seq 20000000 >&3 || true; wait $!`,
		"state at start": `cat /dev/zero >$small/filler 2>/dev/null || $rookery up --state $small/chip`,
	} {
		t.Run(name, func(t *testing.T) {
			cmd := exec.CommandContext(within(t, 1), "unshare", "-Urm", "sh", "-ec", "mount -t tmpfs -o size=4m none $small; "+script)
			cmd.Dir = t.TempDir()
			cmd.Env = append(os.Environ(), "small="+t.TempDir(), "TMPDIR="+t.TempDir(), "rookery="+rookery(t).Path,
				"run="+rookery(t).Path+" run --kernels 3 --image "+imageName)
			begin(t, cmd).ends(125, "no space left")
		})
	}
}

// A flag that resuming would ignore is refused, so that nobody measures or trusts another chip than they asked for.
func TestUpRefusesAnotherChip(t *testing.T) {
	t.Parallel()
	described := func(keys string) string {
		file := filepath.Join(t.TempDir(), "chip.toml")
		must(0, os.WriteFile(file, []byte(keys+"\n[[cores]]\ntype = 'a'\ncount = 3\n"), 0o600))(t)
		return file
	}
	chip := upWith(t, rookery(t), "--chip", described(""))
	begin(t, on(t, chip, "up", "--chip", described("durability = 'power'"))).ends(125, `has durability "crash"`)
	begin(t, on(t, chip, "up", "--chip", described("latency = '5us'"))).ends(125, "is not the one")
	begin(t, on(t, chip, "up", "--chip", described("user_counters = true"))).ends(125, "is not the one")
	begin(t, on(t, chip, "up", "--chip", described("failures = 2"))).ends(125, "failures")
	begin(t, on(t, chip, "up", "--least-moves", "100")).ends(125, "has least_moves = 0")
	begin(t, on(t, chip, "check", "--durability", "power", "--duration", "0")).ends(125, "durability")
	run(t, on(t, chip, "up", "--chip", described("latency = '1us'\nfailures = 1"), "--durability", "crash", "--least-moves", "0"))
}
