package disktest

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
)

// A Failing is ext4 on a thin device, which can be made to refuse writes. Linux itself then fails the write-back, and reports
// that as it does for a real disk. An injected error would not: it comes as often as it is asked for.
type Failing struct {
	// Dir is where it is mounted.
	Dir  string
	t    *testing.T
	root string
}

// NewFailing mounts one of 160 MiB, until the test ends.
func NewFailing(t *testing.T) *Failing {
	need.Root(t, "for a loop device")
	need.Programs(t, "mkfs.ext4", "fstrim")
	d := &Failing{t: t, root: t.TempDir()}
	d.Dir = d.root + "/disk"
	t.Cleanup(func() { _, _ = d.sh("umount -l disk; umount -l thin") })
	if said, err := d.sh(`mkdir thin disk && mount -t tmpfs -o size=170m none thin && truncate -s 160M thin/device &&
		mkfs.ext4 -q -b 4096 -N 20000 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 thin/device &&
		fallocate -l 160M thin/device && mount -o loop thin/device disk && chmod 700 disk`); err != nil {
		t.Skipf("this host cannot mount a loop device: %s", said)
	}
	return d
}

// Fail has the device refuse every block that is not in use yet. So the bytes of new files fail, and the journal goes on.
func (d *Failing) Fail() {
	d.must("sync -f disk && fstrim disk && ! head -c 200M /dev/zero >thin/filler")
}

// TakeError has another program sync the file system, and be the first to hear of a failure.
func (d *Failing) TakeError() { d.must("sync -f disk || true") }

// Mend gives the device its room back.
func (d *Failing) Mend() { d.must("rm thin/filler") }

// Remount drops the cache, so that only what the device has taken is left.
func (d *Failing) Remount() { d.must("umount disk && mount -o loop thin/device disk") }

// LosePower drops all that has not been synced. It waits for those who use the disk to end.
func (d *Failing) LosePower() {
	const shutdown, noFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	dir, err := os.Open(d.Dir)
	if err == nil {
		err = errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, noFlush), dir.Close())
	}
	if err != nil {
		d.t.Fatal(err)
	}
	d.must("timeout 60 sh -c 'until umount disk; do sleep 0.1; done' && mount -o loop thin/device disk")
}

func (d *Failing) sh(script string) ([]byte, error) {
	cmd := exec.Command("sh", "-c", script)
	cmd.Dir = d.root
	return cmd.CombinedOutput()
}

func (d *Failing) must(script string) {
	d.t.Helper()
	if said, err := d.sh(script); err != nil {
		d.t.Fatalf("%s: %v: %s", script, err, said)
	}
}
