package test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/rig"
)

func status(t *testing.T, chip *rig.Chip) rig.Status {
	t.Helper()
	return must(chip.Status(within(t, 1)))(t)
}

func awaitWhole(t *testing.T, chip *rig.Chip) {
	t.Helper()
	if !eventually(func() bool { return status(t, chip).Whole() }) {
		t.Fatalf("the chip did not become whole:\n%s", run(t, on(t, chip, "status")))
	}
}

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
	must(0, syscall.Kill(old, syscall.SIGKILL))(t)
	if !eventually(func() bool { pid := status(t, chip).Instances[4].PID; return pid != 0 && pid != old }) {
		t.Error("an instance that died by itself was not restarted")
	}
	awaitWhole(t, chip)
	works()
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
			must(0, syscall.Kill(pid, syscall.SIGKILL))(t)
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

func TestInstancesShareNothingWritable(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 8), t.TempDir()
	onHost(t, dir, "echo '#include <stdio.h>' >a.c")
	s := begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-c",
		"for k in 0 1 2 3 4 5 6 7; do taskset -c $k sh -c 'while gcc -O2 -c a.c -o /tmp/$$.o; do echo $0; done' $k & done; wait"))
	for k := range 8 {
		s.await(fmt.Sprintln(k))
	}
	for range 20 {
		holders, writable := map[string]map[int]bool{}, map[string]string{}
		for _, inst := range status(t, chip).Instances {
			for _, u := range uses(t, inst.PID) {
				u.file += u.name // a log that is removed hands its inode number on while this looks
				if holders[u.file] == nil {
					holders[u.file] = map[int]bool{}
				}
				if holders[u.file][inst.ID] = true; u.writes {
					writable[u.file] = u.name
				}
			}
		}
		if len(writable) < 8 {
			t.Fatalf("the instances seem to write only to %v", writable)
		}
		for file, name := range writable {
			if len(holders[file]) > 1 {
				t.Fatalf("instances %v share %s, and one can write it", holders[file], name)
			}
		}
	}
}

// A use is a mapping or a descriptor.
type use struct {
	file, name string // file is a device and an inode
	writes     bool
}

func uses(t *testing.T, pid int) (all []use) {
	maps := must(os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid)))(t)
	for lines := bufio.NewScanner(strings.NewReader(string(maps))); lines.Scan(); {
		var span, perms, offset, device, inode, name string
		_, _ = fmt.Sscan(lines.Text(), &span, &perms, &offset, &device, &inode, &name)
		if inode != "0" { // what is written to a private mapping reaches nobody
			all = append(all, use{device + " " + inode, name, perms[1] == 'w' && perms[3] == 's'})
		}
	}
	fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, fd := range fds {
		var link, file syscall.Stat_t
		name, _ := os.Readlink(fd)
		err := syscall.Lstat(fd, &link)
		if err == nil {
			err = syscall.Stat(fd, &file)
		}
		// All epoll and event descriptors have one inode. A descriptor that is reused meanwhile is missed.
		if again, _ := os.Readlink(fd); err == nil && again == name && !strings.HasPrefix(name, "anon_inode:") {
			device := fmt.Sprintf("%02x:%02x", file.Dev>>8, file.Dev&0xff)
			all = append(all, use{fmt.Sprint(device, " ", file.Ino), name, link.Mode&0o200 != 0})
		}
	}
	return all
}

// Each case has a small file system of its own at $small, and must name the full disk.
func TestFullDisk(t *testing.T) {
	t.Parallel()
	debian(t)
	needMounts(t)
	for name, script := range map[string]string{
		"folder": `echo old >$small/a; $run --dir $small sh -c 'echo new >a; seq 2000000 >big' || s=$?
			test "$(ls -A $small) $(cat $small/a)" = "a old"; exit $s`,
		"store":          `seq 2000000 >big; ROOKERY_HOME=$small $rookery image import x . || s=$?; test -z "$(find $small -type f)"; exit $s`,
		"state":          `seq 20000000 | TMPDIR=$small $run sh -c 'cat >/tmp/big'`,
		"state at start": `cat /dev/zero >$small/filler 2>/dev/null || $rookery up --state $small/chip`,
	} {
		t.Run(name, func(t *testing.T) {
			cmd := exec.CommandContext(within(t, 1), "unshare", "-Urm", "sh", "-ec", "mount -t tmpfs -o size=4m none $small; "+script)
			cmd.Dir = t.TempDir()
			cmd.Env = append(os.Environ(), "small="+t.TempDir(), "rookery="+rookery(t).Path,
				"run="+rookery(t).Path+" run --kernels 3 --image "+imageName)
			begin(t, cmd).ends(125, "no space left")
		})
	}
}

func TestDemo(t *testing.T) {
	out := run(t, rookery(t).Command(within(t, 4), "demo"))
	for _, words := range []string{"kill -9", "now running on it", "linux/riscv64 with 16 CPUs", "byte for byte"} {
		if !strings.Contains(out, words) {
			t.Errorf("the demo does not say %q:\n%s", words, out)
		}
	}
}

// An instance whose table of descriptors has to grow stands still for 25 ms.
func TestInstancesStartWithRoomForTheirSockets(t *testing.T) {
	t.Parallel()
	const kernels = 64
	pid := status(t, upWith(t, rookery(t), "--kernels", fmt.Sprint(kernels))).Instances[kernels-1].PID
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))(t)), "FDSize:")
	var size int
	if must(fmt.Sscan(rest, &size))(t); size < 6*kernels {
		t.Errorf("its table has room for %d descriptors", size)
	}
}
