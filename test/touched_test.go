package test

import (
	"crypto/rand"
	"io"
	"testing"
)

// The file is too large to be read back at each status.
func TestALargeFileThatIsDamagedUnderItsInstance(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.found("3", "crash")
	fill := on(t, d.Chip, "exec", "--via", "0", "sh", "-c", "cat >/tmp/noise")
	fill.Stdin = io.LimitReader(rand.Reader, 12<<20)
	run(t, fill)
	d.write("confirmed")
	if !eventually(func() bool { return onHost(t, d.disk(1), "find . -size +2M || true") != "" }) {
		t.Fatal("the noise has not come to a backup")
	}
	d.do("fault", "pause", "1") // so that its files stay
	onHost(t, d.disk(1), "for f in $(find . -size +2M); do printf wrong | dd of=$f bs=1 seek=1500000 conv=notrunc status=none; done")
	d.do("fault", "resume", "1")
	awaitWhole(t, d.Chip)
	d.do("fault", "kill", "0,1,2")
	d.do("fault", "wipe", "0")
	d.do("up")
	d.holds("confirmed")
}
