package test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
	rules "rookery/internal/replication/commit"
	"rookery/internal/storage/hostfile/disktest"
)

// upIn starts a chip with the default durability in a folder.
func upIn(t *testing.T, state string, kernels int) *rig.Chip {
	debian(t)
	chip := &rig.Chip{Binary: rookery(t), State: state}
	t.Cleanup(func() { must(0, chip.Down())(t) })
	run(t, on(t, chip, "up", "--kernels", fmt.Sprint(kernels), "--image", imageName))
	return chip
}

// rescueOnce has a rescuer of its own do one order.
func rescueOnce(t *testing.T, chip *rig.Chip, order rules.RescueOrder) *rules.RescueReport {
	fds := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))(t)
	conn, far := os.NewFile(uintptr(fds[0]), "near"), os.NewFile(uintptr(fds[1]), "far")
	rescuer := exec.CommandContext(within(t, 1), on(t, chip, "status").Path, "_rescuer", chip.State)
	rescuer.Stdin = far
	must(0, rescuer.Start())(t)
	far.Close()
	must(0, json.NewEncoder(conn).Encode(map[string]any{"Number": 1, "Order": order}))(t)
	var answer struct{ Report *rules.RescueReport }
	for reports := json.NewDecoder(conn); answer.Report == nil; {
		must(0, reports.Decode(&answer))(t)
	}
	conn.Close()
	must(0, rescuer.Wait())(t)
	return answer.Report
}

// Linux has told each instance of the failure, and tells nobody else. Then its cache forgets the bytes too.
func TestWhatADeviceDidNotTakeIsNeitherConfirmedNorLost(t *testing.T) {
	t.Parallel()
	disk := disktest.NewFailing(t)
	chip := upIn(t, disk.Dir+"/chip", 3)
	cmd := on(t, chip, "exec", "sh", "-c", `while read -r line; do echo ${#line}; done`)
	stdin, stdout := must(cmd.StdinPipe())(t), bufio.NewReader(must(cmd.StdoutPipe())(t))
	must(0, cmd.Start())(t)
	must(io.WriteString(stdin, "a\n"))(t)
	expect(t, "the first length", must(stdout.ReadString('\n'))(t), "1\n")

	disk.Fail()
	const long = 300 << 10 // more than the blanks that a log has ahead of it
	go io.WriteString(stdin, strings.Repeat("x", long)+"\n")
	var said []string
	waitUntil(t, "the sync of a log has failed", func() bool {
		out, _ := on(t, chip, "status").Output() // its own status says that the chip is not well
		said = regexp.MustCompile(`sync \S*/instances/(\d)/k\d\.log`).FindStringSubmatch(string(out))
		return said != nil
	})
	failed := must(strconv.Atoi(said[1]))(t)
	if report := rescueOnce(t, chip, rules.RescueOrder{Task: rules.SyncFiles, Instance: failed}); report.Failure == "" {
		t.Errorf("the rescuer says that the logs of instance %d are on the disk", failed)
	}

	for _, log := range must(filepath.Glob(chip.State + "/instances/*/*.log.*"))(t) {
		if f, err := os.Open(log); err == nil { // it may have been replaced
			must(0, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))(t)
			f.Close()
		}
	}
	disk.Mend()
	expect(t, "the second length", must(stdout.ReadString('\n'))(t), fmt.Sprintln(long))
	must(0, stdin.Close())(t)
	must(0, cmd.Wait())(t)
	awaitWhole(t, chip)
}

func TestUpLeavesAChipRunningThatHasOneFullDisk(t *testing.T) {
	t.Parallel()
	need.Root(t, "to mount a disk for one instance")
	chip := upIn(t, must(os.MkdirTemp(scratch, ""))(t), 5)
	run(t, on(t, chip, "exec", "sh", "-c", "echo kept >/tmp/file"))
	run(t, on(t, chip, "down"))
	folder, aside := chip.State+"/instances/4", t.TempDir()
	must(0, rig.CopyDisk(folder, aside))(t)
	if err := unix.Mount("none", folder, "tmpfs", 0, "size=32m,mode=700"); err != nil {
		t.Skipf("this host cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(folder, unix.MNT_DETACH) })
	must(0, rig.CopyDisk(aside, folder))(t)
	onHost(t, folder, "! head -c 33M /dev/zero >filler")

	begin(t, on(t, chip, "up")).ends(125, "instance 4 has failed", "has been resumed")
	expect(t, "the file", run(t, on(t, chip, "exec", "taskset", "-c", "4", "cat", "/tmp/file")), "kept\n")
	must(0, os.Remove(folder+"/filler"))(t)
	awaitWhole(t, chip)
}

// The test holds the lock of one folder, so that the rollback cannot end before the supervisor is killed.
func TestUpReplacesASupervisorThatDiesInTheRollback(t *testing.T) {
	t.Parallel()
	b := &book{session: &session{t: t}, chip: upIn(t, must(os.MkdirTemp(scratch, ""))(t), 3)}
	b.killAll()
	folder := must(os.Open(b.disk(0)))(t)
	defer folder.Close()
	must(0, unix.Flock(int(folder.Fd()), unix.LOCK_EX))(t)
	up := begin(t, on(t, b.chip, "up"))
	waitUntil(t, "a supervisor has been killed as it read the logs", func() bool {
		return slices.ContainsFunc(processesNaming("_supervisor\x00"+b.chip.State+"\x00"), func(pid int) bool {
			fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
			reads := slices.ContainsFunc(fds, func(fd string) bool { target, _ := os.Readlink(fd); return target == b.disk(0) })
			return reads && rig.Signal(pid, syscall.SIGKILL) == nil
		})
	})
	must(0, unix.Flock(int(folder.Fd()), unix.LOCK_UN))(t)
	up.ends(0)
	expect(t, "a job", b.do("exec", "echo", "runs"), "runs\n")
}
