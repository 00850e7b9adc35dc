package test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
)

// One instance stays away, as a broken machine would, and another crashes. Their supervisor's memos show that its disk is good.
func TestTwoInstancesOfThreeRecover(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	run(t, on(t, chip, "fault", "kill", "2"))
	run(t, on(t, chip, "exec", "sh", "-c", "echo kept >/tmp/a"))
	run(t, on(t, chip, "fault", "restart", "1"))
	expect(t, "the file", run(t, on(t, chip, "exec", "cat", "/tmp/a")), "kept\n")
	run(t, on(t, chip, "fault", "restart", "2"))
	awaitWhole(t, chip)
}

// The new supervisor takes the memos of the instances that live, and keeps them when those restart.
func TestMemosOutliveTheSupervisor(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	run(t, on(t, chip, "fault", "kill", "2"))
	run(t, on(t, chip, "exec", "sh", "-c", "echo kept >/tmp/a"))
	old := supervisorOf(chip)[0]
	must(0, rig.Signal(old, syscall.SIGKILL))(t)
	if !eventually(func() bool {
		now := supervisorOf(chip)
		return len(now) == 1 && now[0] != old && strings.Count(onHost(t, "/proc", fmt.Sprintf("readlink %d/fd/* || true", now[0])), "memfd:memo") == 2
	}) {
		t.Fatal("no new supervisor has the memos")
	}
	run(t, on(t, chip, "fault", "restart", "0,1"))
	expect(t, "the file", run(t, on(t, chip, "exec", "cat", "/tmp/a")), "kept\n")
	run(t, on(t, chip, "fault", "restart", "2"))
	awaitWhole(t, chip)
}

// Three hosts are left, so the lost one is never removed.
func TestAHostIsLostJustAfterADrain(t *testing.T) {
	t.Parallel()
	hosts, _, _ := startMembers(t, 4, "[[cores]]\ntype = 'a'\ncount = 8\n")
	run(t, on(t, hosts[0], "exec", "sh", "-c", "echo kept >/tmp/a"))
	victims := processesNaming("\x00host\x00--state\x00" + hosts[2].State + "\x00")
	if len(victims) != 1 {
		t.Fatalf("the host has the processes %v", victims)
	}
	run(t, on(t, hosts[0], "fault", "delay", "20ms")) // so that the seats which move take a while to catch up
	begin(t, on(t, hosts[0], "hosts", "remove", "h3"))
	if !eventually(func() bool {
		decrees, _ := os.ReadFile(hosts[0].State + "/members.json")
		return strings.Contains(string(decrees), `"finish"`)
	}) {
		t.Fatal("the host was not drained")
	}
	must(0, rig.Signal(victims[0], syscall.SIGKILL))(t)
	script := "for core in 0 1 2 3 4 5 6 7; do taskset -c $core cat /tmp/a; done"
	expect(t, "what the kernels read", run(t, on(t, hosts[0], "exec", "sh", "-c", script)), strings.Repeat("kept\n", 8))
}

// An instance that began with the first Layout would take the seats that a drain has given it for new, and so for lacking nothing.
func TestAnEmptiedDiskIsBadThoughTheMembershipWasUnreadable(t *testing.T) {
	t.Parallel()
	hosts, _, _ := startMembers(t, 4, "[[cores]]\ntype = 'a'\ncount = 8\n")
	run(t, on(t, hosts[0], "hosts", "remove", "h3"))
	state := hosts[1].State
	read := func(name string) string {
		text, _ := os.ReadFile(state + "/" + name)
		return string(text)
	}
	if !eventually(func() bool { return strings.Contains(read("members.json"), `"finish"`) }) {
		t.Fatal("the host was not drained")
	}
	awaitWhole(t, hosts[0])
	const seats = 6 // of the keeper, instance 9. The drain has given it two
	run(t, on(t, hosts[1], "fault", "kill", "9"))
	onHost(t, state, "rm -r instances/9 processes/9.log; for f in members.json members.copy.json; do mv $f away.$f; ln -s $f $f; done; rm processes/9.held")
	if !eventually(func() bool { return read("processes/9.log") != "" }) {
		t.Fatal("the keeper was not started")
	}
	onHost(t, state, "for f in members.json members.copy.json; do mv away.$f $f; done")
	awaitWhole(t, hosts[0])
	if log := read("processes/9.log"); strings.Count(log, "the log here is empty") < seats {
		t.Errorf("it has taken an emptied seat for good:\n%s", log)
	}
}

func TestAHostThatHasLostTheMembershipDoesNotStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, "[[cores]]\ntype = 'a'\ncount = 8\n")
	awaitWhole(t, c.hosts[0])
	run(t, on(t, c.hosts[0], "hosts", "remove", "h3"))
	state := c.hosts[1].State
	if !eventually(func() bool {
		text, _ := os.ReadFile(state + "/members.json")
		return strings.Contains(string(text), `"finish"`)
	}) {
		t.Fatal("the host was not drained")
	}
	awaitWhole(t, c.hosts[0])
	c.stop(1)
	onHost(t, state, "mv members.json away.json; rm members.copy.json")
	c.start(1).ends(125, "members.json is missing")
	onHost(t, state, "mv away.json members.json")
	c.start(1).awaitSaid("ready")
}
