package test

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/hostfile/disktest"
)

// The third seat has missed the note, and the other two lose their ends while the chip is down.
func TestLogsThatAreCutShortDoNotPassForOld(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		kernels, durability, behind string
		cut                         []int
		stop                        string
	}{
		{"3", "power", "2", []int{0, 1}, "down"}, {"3", "crash", "2", []int{0, 1}, "down"}, {"8", "power", "9", []int{0, 8}, "down"},
		{"3", "power", "2", []int{0, 1}, "kill and down"}, {"8", "power", "9", []int{0, 8}, "kill and down"}, {"3", "power", "2", []int{0, 1}, "crash"},
	} {
		t.Run(c.kernels+" "+c.durability+" "+c.stop, func(t *testing.T) {
			t.Parallel()
			d, old, whole := newDesk(t), []string{t.TempDir(), t.TempDir()}, t.TempDir()
			d.found(c.kernels, c.durability)
			d.write("early")
			d.do("fault", "kill", c.behind)
			d.copyDisks(c.cut, old)
			d.write("confirmed")
			switch c.stop {
			case "down":
				d.do("down")
			case "kill and down":
				d.do("fault", "kill", fmt.Sprint(c.cut[0]), fmt.Sprint(c.cut[1]))
				d.do("down")
				onHost(t, d.State, "rm -r stable") // which a chip of many hosts does not have
			case "crash":
				d.do("fault", "power")
			}
			must(0, rig.CopyDisk(d.disk(0), whole))(t)
			for i, id := range c.cut { // each file keeps what it had before the note
				onHost(t, d.disk(id), `for f in k0.log.* journal.*; do
					at=$(cmp -l $f `+old[i]+`/$f 2>/dev/null | awk 'NR == 1 {print $1 - 1}')
					if test -e `+old[i]+`/$f; then truncate -s ${at:-$(stat -c %s `+old[i]+`/$f)} $f; elif test -e $f; then truncate -s 0 $f; fi
				done`)
			}
			begin(t, on(t, d.Chip, "up")).ends(125, "cannot be recovered", map[bool]string{false: "instance 0's is", true: "must be old or damaged"}[c.stop == "crash"])
			must(0, rig.CopyDisk(whole, d.disk(0)))(t)
			d.do("up")
			d.holds("confirmed")
		})
	}
}

// copyDisks copies those of some running instances.
func (d *desk) copyDisks(ids []int, to []string) {
	for i, id := range ids {
		d.do("fault", "pause", fmt.Sprint(id))
		must(0, rig.CopyDisk(d.disk(id), to[i]))(d.t)
		d.do("fault", "resume", fmt.Sprint(id))
	}
}

// Only kernel 0's log says that the note was confirmed. The others have had its messages, as they might before a loss of power.
func TestARollbackDoesNotHideTwoOldDisks(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.found("8", "power")
	d.refusesTwoOldDisks(func() {})
}

// Linux itself drops what was not synced, which "fault power" does only to the logs.
func TestTheNotesOfWhatWasShownOutliveThePower(t *testing.T) {
	t.Parallel()
	disk := disktest.NewFailing(t)
	d := &desk{upIn(t, disk.Dir+"/chip", 8), t}
	d.refusesTwoOldDisks(func() {
		for _, pid := range processesNaming(d.State + "\x00") {
			_ = rig.Signal(pid, syscall.SIGKILL) // it may have ended
		}
		disk.LosePower()
	})
}

func (d *desk) refusesTwoOldDisks(afterOutage func()) {
	t := d.t
	ids, old, whole := []int{0, 8}, []string{t.TempDir(), t.TempDir()}, t.TempDir()
	d.write("early")
	d.do("fault", "kill", "9")
	d.copyDisks(ids, old)
	d.write("confirmed")
	d.do("fault", "power")
	afterOutage()
	must(0, rig.CopyDisk(d.disk(8), whole))(t)
	for i, id := range ids {
		must(0, rig.CopyDisk(old[i], d.disk(id)))(t)
	}
	for range 2 {
		begin(t, on(t, d.Chip, "up")).ends(125, "kernel 0 cannot be recovered", "must be old")
	}
	must(0, rig.CopyDisk(whole, d.disk(8)))(t)
	d.do("up")
	d.holds("confirmed")
}

func TestARollbackThatCannotFitLeavesTheRoomFree(t *testing.T) {
	t.Parallel()
	needMounts(t)
	script := exec.CommandContext(within(t, 1), "unshare", "-Urm", "sh", "-ec", `
		mount -t tmpfs -o size=400m,mode=700 none "$1"; cd "$1"; export ROOKERY_STATE=state
		trap 'rm -f filler; "$0" down' EXIT
		"$0" up --kernels 8
		for k in 0 1 2 3 4 5 6 7; do head -c 600k /dev/urandom | "$0" exec --via $k cat >/dev/null; done
		"$0" fault power >&2
		cat /dev/zero >filler || truncate -s -512k filler
		size() { cat state/instances/*/journal.* | wc -c; }
		before=$(size)
		"$0" up || test $(size) = $before
		rm filler; "$0" up`, rookery(t).Path, t.TempDir())
	run(t, script)
}

// The first host has missed a volume. The others are killed, so that no end is named, and their logs lose all from that volume on.
func TestLogsOfHostsThatAreCutAfterACrashDoNotPassForOld(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	run(t, on(t, c.hosts[0], "exec", "true"))
	c.kill(0)
	run(t, on(t, c.hosts[1], "volume", "create", "confirmed"))
	c.kill(1)
	c.kill(2)
	for _, host := range c.hosts[1:] {
		onHost(t, host.State, `for f in instances/*/k*.log.*; do
			at=$(grep -abo confirmed $f | awk -F: 'NR == 1 {print $1}')
			if test "$at"; then truncate -s $at $f; fi
		done`)
	}
	for i := range c.hosts {
		c.start(i).awaitSaid("runs")
	}
	begin(t, on(t, c.hosts[0], "up")).ends(125, "cannot be recovered", "corrupt")
}
