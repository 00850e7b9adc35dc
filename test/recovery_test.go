package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"rookery/internal/rig"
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
	d.found("8", "instance")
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
