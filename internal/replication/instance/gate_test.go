package instance_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/hostnet"
)

// On 48 kernels, kernel 3 has its backups on keepers 48 and 49, and kernel 1 on 49 and 50.
func TestABlockedKernelHoldsUpNoOthersOutput(t *testing.T) {
	t.Parallel()
	c := startChip(t, 48, hostnet.Power)
	c.awaitWhole()
	a, count := c.attach(1, 1), uint64(0)
	work := func(hops int) {
		t.Helper()
		answer, err := call(c.ctx, a, toy.Job{Hops: hops})
		if c.must(err); answer.Count != count+1 {
			t.Fatalf("the kernel counts %d jobs of %d", answer.Count, count+1)
		}
		count++
	}
	signalAll := func(ids []int, sig syscall.Signal) {
		for _, id := range ids {
			c.signal(id, sig)
		}
	}
	for _, lost := range [][]int{{48, 49}, {3, 48}} {
		work(100)
		signalAll(lost, syscall.SIGSTOP)
		work(0)
		work(0)
		signalAll(lost, syscall.SIGCONT)
		work(100)
		c.must(hostnet.SetFaults(c.Chip, hostnet.Faults{Cuts: [][]int{lost}}))
		work(0)
		c.must(hostnet.SetFaults(c.Chip, hostnet.Faults{}))
		c.awaitWhole()
		c.kill(lost[0])
		c.kill(lost[1])
		work(0)
		c.restart(lost[0])
		c.restart(lost[1])
		c.awaitWhole()
	}
	work(100)
}

// mountDisk makes a file system in a file of a folder.
func mountDisk(t *testing.T, in string, size string) string {
	dir := t.TempDir()
	script := `truncate -s $2 "$1" && mkfs.ext4 -qF "$1" && mount -o loop "$1" "$0"`
	if out, err := exec.Command("sh", "-c", script, dir, filepath.Join(in, "image"), size).CombinedOutput(); err != nil {
		t.Skipf("it needs root, and a loop device: %s", out)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return dir
}

// Two keepers are on a disk that is a file on another. While that is frozen their files can be read, and no sync ends.
func TestKeepersWhoseSyncsHangHoldUpNoOthersOutput(t *testing.T) {
	t.Parallel()
	outer := mountDisk(t, t.TempDir(), "400M")
	inner := mountDisk(t, outer, "300M")
	c := newChip(t, 48, hostnet.Power)
	c.must(os.Mkdir(filepath.Dir(c.Dir(0)), 0o700))
	for _, id := range []int{48, 49} {
		dir := filepath.Join(inner, strconv.Itoa(id))
		c.must(errors.Join(os.Mkdir(dir, 0o700), os.Symlink(dir, c.Dir(id))))
	}
	for id := range c.Size() {
		c.spawn(id, true)
	}
	c.awaitWhole()
	hasCopies := func() bool {
		copies, _ := filepath.Glob(filepath.Join(c.State, "rescue/*/*"))
		return len(copies) > 0
	}
	a, other := c.attach(1, 1), c.attach(3, 3)
	_, err := call(c.ctx, a, toy.Job{Hops: 200})
	c.must(err)
	thaw := func() { _ = exec.Command("fsfreeze", "-u", outer).Run() }
	c.must(exec.Command("fsfreeze", "-f", outer).Run())
	t.Cleanup(thaw)
	c.must(other.Send(c.ctx, toy.Job{}.Encode())) // gives both keepers an entry
	for !hasCopies() {
		_, err = call(c.ctx, a, toy.Job{})
		c.must(err)
	}
	thaw()
	_, err = receive(c.ctx, other, 0)
	c.must(err)
	for hasCopies() {
		c.must(c.ctx.Err())
		c.awaitWhole()
	}
	_, err = call(c.ctx, a, toy.Job{Hops: 200})
	c.must(err)
}
