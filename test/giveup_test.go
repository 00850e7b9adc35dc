package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/replication/replica"
)

// hoard makes files of every kind on several kernels. Those of the loop are under names that their kernel has been lent.
const hoard = `cd /tmp; taskset -c 1 sh -ec 'mkdir -m 750 d; echo one >d/one; ln d/one d-one; ln -s d/one link; mkfifo fifo; chown 7:8 d/one
	truncate -s 1G sparse; echo end >>sparse; seq 200000 >/root/numbers; echo kept >/ws/kept'
	taskset -c 2 sh -c 'for i in $(seq 100); do echo $i >d/many-$i; done'; taskset -c 6 sh -c 'echo six >d/six'`

const lookAtHoard = `cd /tmp; stat -c '%n %F %a %u:%g %h %Y' d d/one d-one link fifo sparse; cat link /ws/kept d/many-* /root/numbers | cksum; tail -c 4 sparse`

func withVolume(t *testing.T, chip *rig.Chip, script string) string {
	t.Helper()
	return run(t, on(t, chip, "exec", "--volume", "ws:/ws", "sh", "-ec", script))
}

func TestGivingUpAKernelKeepsTheOtherFiles(t *testing.T) {
	t.Parallel()
	chip, into := up(t, 9), t.TempDir()
	withVolume(t, chip, hoard)
	before := withVolume(t, chip, lookAtHoard)
	withVolume(t, chip, `taskset -c 2 sh -c 'for i in $(seq 100); do echo $i >/tmp/d/lent-$i; done; : >/tmp/d/lent-last'`)
	begin(t, on(t, chip, "give-up", "--into", into, "--yes")).ends(125, "no kernel is lost")
	run(t, on(t, chip, "down"))
	for _, id := range (replica.Layout{Kernels: 9}).Seats(6) {
		must(0, os.RemoveAll(filepath.Join(chip.State, "instances", fmt.Sprint(id))))(t)
	}
	begin(t, on(t, chip, "give-up", "--into", into)).ends(125, "nothing has been changed")
	report := begin(t, on(t, chip, "give-up", "--into", into, "--yes")).ends(0, "nothing can be read of kernels 6", "the new chip is ready")
	if !strings.Contains(report, "lost: /tmp/d/six: it was on kernel 6") {
		t.Errorf("the report is %q", report)
	}
	// d has the time of its last name. A stat of it then would have ended the loan.
	ofD, rest, _ := strings.Cut(before, "\n")
	before = strings.TrimRight(ofD, "0123456789") + withVolume(t, chip, "stat -c %Y /tmp/d/lent-last") + rest
	expect(t, "the files", withVolume(t, chip, lookAtHoard+"; test ! -e d/six; cat d/lent-* | wc -l"), before+"100\n")
}

// The command is killed as soon as it has made a path: while it salvages, while it fills the new chip, and before it starts that.
func TestKilledGiveUpGoesOn(t *testing.T) {
	t.Parallel()
	chip, into := up(t, 3), t.TempDir()
	before := withVolume(t, chip, "head -c 8M /dev/urandom >/ws/f; cksum /ws/f")
	run(t, on(t, chip, "down"))
	for _, id := range []string{"1", "2"} {
		must(0, os.RemoveAll(filepath.Join(chip.State, "instances", id)))(t)
	}
	has := func(pattern ...string) bool { return len(must(filepath.Glob(filepath.Join(pattern...)))(t)) > 0 }
	giveUp := func() *session { return begin(t, on(t, chip, "give-up", "--into", into, "--yes")) }
	replaced := func() bool { return has(chip.State, "given-up/*/chip.json") && has(chip.State, "chip.json") }
	finished := func() bool { return replaced() && !has(into, "unfinished.json") } // on a busy host a kill may come too late
	for _, reached := range []func() bool{
		func() bool { return has(into, "*") },
		func() bool { return has(chip.State, "upgrade") },
		replaced,
	} {
		if finished() {
			break
		}
		killed := giveUp()
		waitUntil(t, "the command has come so far", func() bool { return reached() || finished() })
		killed.kill()
		if !has(chip.State, "chip*.json") {
			begin(t, on(t, chip, "status")).ends(125, "`rookery give-up` has not finished")
		}
	}
	if !finished() {
		giveUp().ends(0, "the new chip is ready")
	}
	expect(t, "the file", withVolume(t, chip, "cksum /ws/f"), before)
}

// A give-up that is killed while it salvages leaves the instances stopped, and a part of the files.
func TestHostsGoOnGivingUp(t *testing.T) {
	t.Parallel()
	c, into := (&cluster{t: t, flags: []string{"--image", smallImage(t)}}).found(5, equalCores(5)), t.TempDir()
	run(t, on(t, c.hosts[2], "exec", "sh", "-c", "echo kept >/tmp/f"))
	run(t, on(t, c.hosts[2], "fault", "kill", "0-4"))
	c.stop(0)
	c.stop(1)
	onHost(t, into, "mkdir earlier-give-ups; echo part >chip.archive")
	begin(t, on(t, c.hosts[2], "give-up", "--into", into, "--yes")).ends(0, "the new chip is ready")
	expect(t, "the file", run(t, on(t, c.hosts[3], "exec", "cat", "/tmp/f")), "kept\n")
	expect(t, "the earlier part", onHost(t, into, "cat earlier-give-ups/1/chip.archive"), "part\n")
}

func TestNoEmptyChipSucceedsOneGivenUp(t *testing.T) {
	t.Parallel()
	state := t.TempDir()
	must(0, os.Mkdir(filepath.Join(state, "given-up"), 0o700))(t)
	begin(t, rookery(t).Command(within(t, 1), "up", "--state", state)).ends(125, "`rookery give-up` has not finished")
}

func TestHostsGiveUpAChipAndShutItsDisksOut(t *testing.T) {
	t.Parallel()
	c, into := (&cluster{t: t, flags: []string{"--image", smallImage(t)}}).found(5, equalCores(10)), t.TempDir()
	onChip := func(host int, script string) string { return run(t, on(t, c.hosts[host], "exec", "sh", "-c", script)) }
	giveUp := func(status int, said ...string) string {
		return begin(t, on(t, c.hosts[2], "give-up", "--into", into, "--yes")).ends(status, said...)
	}
	onChip(0, "for k in 0 1 2 3 4 5; do taskset -c $k sh -c \"echo $k >/tmp/$k\"; done")
	leaveJob(t, c.hosts[2], "sh", "-c", "echo result >a")
	waiting := begin(t, on(t, c.hosts[3], "exec", "sh", "-c", "echo ready; read x"))
	waiting.await("ready")
	for _, host := range []int{0, 1, 4} {
		c.stop(host)
	}
	giveUp(125, "a majority of the 5 hosts must answer")
	c.start(4).awaitSaid("runs")

	if report := giveUp(0, "hosts h0, h1 do not answer", "the new chip is ready"); strings.Count(report, "job ") != 2 {
		t.Errorf("the report is %q", report)
	}
	waiting.ends(125)
	expect(t, "the job's file", onHost(t, into, "cat */a"), "result\n")
	expect(t, "the chip's files", onChip(4, "cat /tmp/?"), "0\n1\n2\n3\n4\n5\n")

	old := []*session{c.start(0), c.start(1)}
	for _, host := range old {
		host.ends(125, "has been given up")
	}
	must(0, os.RemoveAll(c.hosts[0].State))(t)
	c.start(0).awaitSaid("rookery hosts add")
	run(t, on(t, c.hosts[2], "hosts", "add", "h0", c.addresses[0]))
	c.stop(3)
	c.start(3).awaitSaid("ready")
	expect(t, "the files, from the host that is back", onChip(0, "cat /tmp/5"), "5\n")
}

func TestAGiveUpLeavesOutNoSurvivor(t *testing.T) {
	t.Parallel()
	c, into := (&cluster{t: t, flags: []string{"--image", smallImage(t)}}).found(3, equalCores(3)), t.TempDir()
	run(t, on(t, c.hosts[0], "exec", "sh", "-c", "echo precious >/tmp/f"))
	c.stop(1)
	run(t, on(t, c.hosts[0], "exec", "sh", "-c", "for k in 0 1 2; do taskset -c $k cat /tmp/f; done")) // so that this host has all logs up to here
	c.stop(2)
	for _, host := range []int{1, 2} {
		must(0, os.RemoveAll(c.hosts[host].State))(t)
		c.start(host).awaitSaid("runs")
	}
	// The host that has everything stops while it sends its disks.
	stall := filepath.Join(c.hosts[0].State, "rescue", "stall", "fifo")
	must(0, errors.Join(os.MkdirAll(filepath.Dir(stall), 0o700), syscall.Mkfifo(stall, 0o600)))(t)
	first := begin(t, on(t, c.hosts[1], "give-up", "--into", into, "--yes"))
	var reached *os.File
	waitUntil(t, "the copy", func() bool {
		reached, _ = os.OpenFile(stall, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return reached != nil
	})
	for host, where := range map[int]string{1: "in " + c.hosts[1].State, 2: "on host h1"} { // one at a time
		begin(t, on(t, c.hosts[host], "give-up", "--into", t.TempDir(), "--yes")).ends(125, "another `rookery give-up` is at work "+where)
	}
	c.kill(0)
	must(0, errors.Join(reached.Close(), os.Remove(stall)))(t)
	c.start(0).awaitSaid("runs")
	first.ends(125, "the disks of host h0 could not be copied")

	begin(t, on(t, c.hosts[1], "give-up", "--into", into, "--yes")).ends(0, "the new chip is ready")
	expect(t, "the file", run(t, on(t, c.hosts[0], "exec", "cat", "/tmp/f")), "precious\n")
}
