package test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// These lose what was not synced by `rookery fault power`. The audit does so beneath a real file system.

// rollbacks counts those that the supervisor has told of.
func (b *book) rollbacks() int {
	return strings.Count(string(must(os.ReadFile(filepath.Join(b.chip.State, "processes", "supervisor.log")))(b.t)), "rolled back")
}

func TestALossOfPowerUnderLoad(t *testing.T) {
	t.Parallel()
	b, old := openBook(t, "power", ""), t.TempDir()
	must(0, rig.CopyDisk(b.disk(2), old))(t)
	thenAlso := []func(){
		func() { // the file system was mounted again, in the same boot
			b.killAll()
			must(0, os.Remove(filepath.Join(b.chip.State, "outages")))(t)
		},
		func() {},
		func() { b.do("down") }, // which must not seal what the power has torn
		b.killAll,
		func() { must(0, os.RemoveAll(b.disk(0)))(t) },
		func() { must(0, rig.CopyDisk(old, b.disk(2)))(t) },
		func() { must(0, rig.CorruptDisk(b.disk(4), rand.New(rand.NewPCG(1, 2))))(t) },
	}
	for i, also := range thenAlso {
		b.do("fault", "power")
		also()
		b.do("up")
		if b.goesOn(); b.rollbacks() != i+1 {
			t.Fatalf("%d losses of power have led to %d rollbacks", i+1, b.rollbacks())
		}
	}
	b.do("down")
	run(t, b.up(t, reboot))
	if b.close(); b.rollbacks() != len(thenAlso) {
		t.Error("a chip that had stopped cleanly was rolled back")
	}
}

func TestARollbackGoesOnWithoutADiskThatCannotBeRead(t *testing.T) {
	t.Parallel()
	b := openBook(t, "power", "")
	b.do("fault", "power")
	onHost(t, b.disk(3), `for f in *.log.*; do rm $f; ln -s $f $f; done`)
	b.do("up")
	b.close()
}

func TestARefusedRollbackWritesNothing(t *testing.T) {
	t.Parallel()
	b, aside := openBook(t, "power", ""), t.TempDir()
	b.do("fault", "power")
	must(0, rig.CopyDisk(b.disk(4), aside))(t)
	for _, id := range []int{1, 3, 4} {
		must(0, os.RemoveAll(b.disk(id)))(t)
	}
	files := func() string { return onHost(t, b.chip.State, "find instances -type f | sort | xargs cksum") }
	before := files()
	begin(t, b.up(t, "")).ends(125, "cannot be recovered", "instance 1's is empty", "instance 3's is empty", "instance 4's is empty")
	expect(t, "the disks", files(), before)
	must(0, rig.CopyDisk(aside, b.disk(4)))(t)
	b.do("up")
	if printed := b.stdout.String(); !strings.HasPrefix(b.do("exec", "cat", "/tmp/book"), printed) {
		t.Errorf("of %d lines that were confirmed, some are lost", b.confirmed())
	}
}

// The kernels must agree, or a page or a name that was on its way between two of them could not be found.
func TestSalvageAfterALossOfPower(t *testing.T) {
	t.Parallel()
	debian(t)
	chip := must(rookery(t).Up(within(t, 1), "--kernels", "9", "--image", imageName, "--durability", "power"))(t)
	t.Cleanup(func() { must(0, chip.Down())(t) })
	s := begin(t, on(t, chip, "exec", "--dir", t.TempDir(), "sh", "-ec", `i=0; while :; do i=$((i + 1)); taskset -c $((i % 9)) sh -c "echo $i >>book"; echo $i; done`))
	s.await(counted(20))
	run(t, on(t, chip, "fault", "power"))
	_ = s.cmd.Process.Kill()
	run(t, on(t, chip, "down"))
	into := t.TempDir()
	begin(t, on(t, chip, "salvage", "--into", into)).ends(0)
	saved := onHost(t, into, `find . -name book -exec cat {} \;`)
	if !strings.HasPrefix(saved, s.stdout.String()) {
		t.Errorf("the client has seen %d lines, and salvage has saved %.200q", strings.Count(s.stdout.String(), "\n"), saved)
	}
}
