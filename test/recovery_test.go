package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// A desk is a chip with the image, on which a test keeps one note.
type desk struct {
	*rig.Chip
	t *testing.T
}

func newDesk(t *testing.T) *desk {
	debian(t)
	d := &desk{&rig.Chip{Binary: rookery(t), State: must(os.MkdirTemp(scratch, ""))(t)}, t}
	t.Cleanup(func() { must(0, d.Down())(t) })
	return d
}

func (d *desk) do(command string, args ...string) string {
	d.t.Helper()
	return run(d.t, on(d.t, d.Chip, command, args...))
}

func (d *desk) found(kernels, durability string) {
	d.t.Helper()
	d.do("up", "--kernels", kernels, "--image", imageName, "--durability", durability)
}

func (d *desk) disk(id int) string { return filepath.Join(d.State, "instances", fmt.Sprint(id)) }

func (d *desk) write(note string) {
	d.t.Helper()
	d.do("exec", "--via", "0", "sh", "-c", "echo "+note+" >/tmp/note")
}

func (d *desk) holds(note string) {
	d.t.Helper()
	expect(d.t, "the note", d.do("exec", "cat", "/tmp/note"), note+"\n")
}

func TestALastingChipOutlivesThreeKillsAndABadDisk(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.found("8", "crash")
	var said struct{ Durability string }
	must(0, json.Unmarshal([]byte(d.do("status", "--json")), &said))(t)
	expect(t, "its durability", said.Durability, "crash")
	d.write("confirmed")
	d.do("fault", "pause", "8,9") // or they would read their queues as instance 0 ends
	d.do("fault", "kill", "0,8,9")
	must(0, os.RemoveAll(d.disk(0)))(t)
	d.do("up")
	d.holds("confirmed")
}

func TestADiskOfAnEarlierChip(t *testing.T) {
	t.Parallel()
	earlier, d := newDesk(t), newDesk(t)
	earlier.found("3", "crash")
	earlier.write("earlier")
	earlier.do("down")
	earlier.do("up") // in a later epoch
	earlier.do("down")
	d.found("3", "crash")
	d.write("confirmed")
	d.do("fault", "kill", "2")
	must(0, rig.CopyDisk(earlier.disk(2), d.disk(2)))(t)
	d.do("up")
	d.holds("confirmed")
}

// The instances of the first start never get as far as their logs.
func TestAFirstStartThatIsCutShort(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	must(0, os.MkdirAll(filepath.Join(d.State, "processes"), 0o700))(t)
	for _, id := range []int{0, 8, 9} {
		must(0, os.WriteFile(filepath.Join(d.State, "processes", fmt.Sprint(id, ".held")), nil, 0o600))(t)
	}
	first := begin(t, on(t, d.Chip, "up", "--kernels", "8", "--image", imageName))
	if !eventually(func() bool { _, err := os.Stat(d.disk(7)); return err == nil }) {
		t.Fatal("the chip does not begin")
	}
	_ = first.cmd.Process.Kill()
	d.do("down")
	d.do("up")
	d.write("confirmed")

	d.do("down") // from now on an empty disk is a bad one
	must(0, errors.Join(os.RemoveAll(d.disk(0)), os.RemoveAll(d.disk(8))))(t)
	begin(t, on(t, d.Chip, "up")).ends(125, "2 of its 3 disks are bad")
}

func TestDownSealsTheDisksOfDeadInstances(t *testing.T) {
	t.Parallel()
	b := openBook(t, "crash", "")
	b.do("fault", "kill", "1-4")
	b.do("down")
	run(t, b.up(t, reboot))
	b.close()
}

func TestADiskThatIsEmptiedUnderItsInstance(t *testing.T) {
	t.Parallel()
	for name, empty := range map[string]string{
		"its files": "rm 8/*", "its folder": "rm -r 8", "another folder": "mv 8 old; mkdir 8",
		"a few bytes": "for f in 8/journal.*; do printf rot | dd of=$f bs=1 seek=20 conv=notrunc status=none; done",
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.found("8", "crash")
			d.write("confirmed")
			d.do("fault", "pause", "8") // so that it is not writing
			onHost(t, filepath.Dir(d.disk(8)), empty)
			time.Sleep(300 * time.Millisecond) // an instance does not look for its files at every status
			d.do("fault", "resume", "8")
			awaitWhole(t, d.Chip)
			d.do("fault", "kill", "0,8,9")
			must(0, os.RemoveAll(d.disk(0)))(t)
			d.do("up")
			d.holds("confirmed")
		})
	}
}

func TestSalvageGetsPastDeepFoldersAndHoles(t *testing.T) {
	t.Parallel()
	chip, into := up(t, 3), t.TempDir()
	s := begin(t, on(t, chip, "exec", "--dir", t.TempDir(), "bash", "-ec", `echo x | dd of=hole bs=1 seek=64G status=none; echo y | dd of=hole conv=notrunc status=none
		(name=$(printf %0200d 0); for i in {1..25}; do mkdir $name; cd $name; done; echo deep >file); echo ready; read x`))
	s.await("ready")
	_ = s.cmd.Process.Kill()
	run(t, on(t, chip, "down"))
	begin(t, on(t, chip, "salvage", "--into", into)).ends(0)
	const look = `cd *; find . -name file -execdir cat {} +; head -c 2 hole; tail -c 2 hole; test $(stat -c %b hole) -lt 1000`
	expect(t, "the files", onHost(t, into, look), "deep\ny\nx\n")
}

// The disk takes writes, and yet every start fails: nobody can remove this log. Each start leaves another behind.
func TestAnInstanceThatFailsAtEveryStartSlowsDown(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.found("3", "crash")
	d.do("fault", "kill", "2")
	must(0, os.MkdirAll(filepath.Join(d.disk(2), "k0.chain.stuck", "inside"), 0o700))(t)
	began := time.Now()
	d.do("fault", "restart", "2")
	starts := func() int {
		return bytes.Count(must(os.ReadFile(filepath.Join(d.State, "processes", "2.log")))(t), []byte("starting anew"))
	}
	if !eventually(func() bool { return starts() >= 6 }) {
		t.Fatal("it does not try again")
	}
	if took := time.Since(began); took < 10*time.Second {
		t.Errorf("it has started six times more within %v", took)
	}
	must(0, os.RemoveAll(filepath.Join(d.disk(2), "k0.chain.stuck")))(t)
	d.do("fault", "kill", "2")
	d.do("up")
}
