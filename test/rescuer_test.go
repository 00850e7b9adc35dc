package test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/rig"
	rules "rookery/internal/replication/commit"
)

func rescuersOf(chip *rig.Chip) []int { return processesNaming("_rescuer\x00" + chip.State + "\x00") }

// Kernel 7 is blocked, since its own instance and a keeper are paused. The job is on kernel 0.
func TestOutputOutlivesItsRescuer(t *testing.T) {
	t.Parallel()
	chip := upWithPower(t)
	cmd := on(t, chip, "exec", "--via", "0", "taskset", "-c", "0", "cat")
	stdin, stdout := must(cmd.StdinPipe())(t), bufio.NewReader(must(cmd.StdoutPipe())(t))
	must(0, cmd.Start())(t)
	echo := func(line string) {
		t.Helper()
		must(io.WriteString(stdin, line))(t)
		expect(t, "the echo", must(stdout.ReadString('\n'))(t), line)
	}
	echo("first\n")
	run(t, on(t, chip, "fault", "pause", "7,9"))
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		waitUntil(t, "a rescuer has started", func() bool { echo("again\n"); return len(rescuersOf(chip)) > 0 })
		for _, pid := range rescuersOf(chip) {
			_ = rig.Signal(pid, signal) // it may have ended
		}
		echo(fmt.Sprintln("after", signal))
	}
	run(t, on(t, chip, "fault", "resume", "7,9"))
	must(0, stdin.Close())(t)
	must(0, cmd.Wait())(t)
	waitUntil(t, "the rescuers have ended", func() bool { return len(rescuersOf(chip)) == 0 })
}

func TestTheRescuerFindsTheMemosOfPausedAndDeadInstances(t *testing.T) {
	t.Parallel()
	chip := upWithPower(t)
	run(t, on(t, chip, "exec", "true"))
	run(t, on(t, chip, "fault", "pause", "8"))
	run(t, on(t, chip, "fault", "kill", "1"))
	run(t, on(t, chip, "fault", "wipe", "2"))

	fds := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))(t)
	conn, far := os.NewFile(uintptr(fds[0]), "near"), os.NewFile(uintptr(fds[1]), "far")
	rescuer := exec.CommandContext(within(t, 1), on(t, chip, "status").Path, "_rescuer", chip.State)
	rescuer.Stdin = far
	must(0, rescuer.Start())(t)
	far.Close()
	reports := json.NewDecoder(conn)
	for instance, kernel := range map[int]int{8: 0, 1: 1, 2: 2} {
		order := rules.RescueOrder{Task: rules.CopyLogs, Instance: instance, Kernels: []int{kernel}}
		must(0, json.NewEncoder(conn).Encode(map[string]any{"Number": 1, "Order": order}))(t)
		var answer struct{ Report *rules.RescueReport }
		for answer.Report == nil {
			must(0, reports.Decode(&answer))(t)
		}
		if logs := answer.Report.Logs; len(logs) != 1 || logs[0].IsSure != (instance != 2) {
			t.Errorf("of instance %d it reports %+v", instance, answer.Report)
		}
	}
	conn.Close()
	must(0, rescuer.Wait())(t)
}

func upWithPower(t *testing.T) *rig.Chip {
	debian(t)
	chip := must(rookery(t).Up(within(t, 1), "--kernels", "8", "--image", imageName, "--durability", "power"))(t)
	t.Cleanup(func() { must(0, chip.Down())(t) })
	return chip
}
