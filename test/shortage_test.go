package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/wait"
)

// Each kernel has 8 MiB in three seats. So each of four hosts has 48 MiB, and each of three 64.
func TestSeatsDoNotMoveToADiskThatIsTooSmall(t *testing.T) {
	t.Parallel()
	needMounts(t)
	c := (&cluster{t: t, flags: []string{"--image", smallImage(t)}}).found(3, equalCores(8))
	for kernel := range 8 {
		job := on(t, c.hosts[0], "exec", "--via", fmt.Sprint(kernel), "sh", "-c", fmt.Sprint("cat >/tmp/", kernel))
		job.Stdin = io.LimitReader(rand.Reader, 8<<20)
		run(t, job)
	}
	c.startAnother().awaitSaid("hosts add")
	c.stop(3)
	c.startAfter(3, `mount -t tmpfs -o size=400m,mode=700 none "$0"`).awaitSaid("hosts add")
	state := fmt.Sprint("/proc/", c.running[3].cmd.Process.Pid, "/root", c.hosts[3].State)
	// Its logs have 32 MiB set aside, so with less it ails.
	leave := func(mib int) {
		onHost(t, c.root, fmt.Sprintf("fallocate -l $(($(stat -f -c '%%a*%%S' %[1]s) - (%[2]d<<20))) %[1]s/filler", state, mib))
	}
	const allUp = `(?s)(\d +up\n.*){4}`

	leave(40)
	begin(t, on(t, c.hosts[0], "hosts", "add", "h3", c.addresses[3])).ends(125, "has not been taken in", "h3's disk has")
	c.await(1, "h3 .* 0 +joining: host h3's disk", "hosts", "list")
	onHost(t, c.root, fmt.Sprintf("fallocate -o $(stat -c %%s %[1]s) -l 20m %[1]s", state+"/filler"))
	c.running[3].awaitSaid("nearly full")
	begin(t, on(t, c.hosts[0], "hosts", "add", "h3", c.addresses[3])).ends(125, "has not been taken in", "nearly full")
	must(0, os.Remove(state+"/filler"))(t)
	run(t, on(t, c.hosts[0], "hosts", "add", "h3", c.addresses[3]))

	release := keepFree(t, state, 40<<20)
	begin(t, on(t, c.hosts[0], "hosts", "remove", "h1")).ends(125, "host h1 stays", "h3's disk has")
	c.await(0, `h1 .* [1-9] +up\n`, "hosts", "list")
	c.await(0, allUp, "hosts", "list")
	run(t, on(t, c.hosts[0], "up"))
	release()
	run(t, on(t, c.hosts[0], "hosts", "remove", "h1"))
}

// keepFree leaves just so much room on a disk, while its host writes and removes checkpoints.
func keepFree(t *testing.T, dir string, bytes int64) (release func()) {
	filler := must(os.OpenFile(dir, os.O_RDWR|unix.O_TMPFILE, 0o600))(t)
	adjust := func() {
		var disk unix.Statfs_t
		if info, err := filler.Stat(); err == nil && unix.Statfs(dir, &disk) == nil {
			size := info.Size() + int64(disk.Bavail)*disk.Bsize - bytes
			if size > info.Size() { // what fails is tried again
				_ = unix.Fallocate(int(filler.Fd()), 0, info.Size(), size-info.Size())
			} else {
				_ = filler.Truncate(size)
			}
		}
	}
	adjust()
	ctx, cancel := context.WithCancel(t.Context())
	var adjusting sync.WaitGroup
	adjusting.Go(func() {
		defer filler.Close()
		for wait.Sleep(ctx, 2*time.Millisecond) {
			adjust()
		}
	})
	return func() { cancel(); adjusting.Wait() }
}
