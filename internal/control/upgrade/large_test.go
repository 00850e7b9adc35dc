package upgrade_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
)

func TestFilesThatTakeSeveralReadersAreCarried(t *testing.T) {
	t.Parallel()
	old := newChip(t, firstVersion(t))
	old.guest("bulk")
	before := old.files()
	now := old.with(thisVersion(t))
	now.do("upgrade", "--old", old.binary)
	same(t, "the files", now.files(), before)
}

func TestAnUpgradeDoesNotWaitOnAFullDisk(t *testing.T) {
	t.Parallel()
	need.Root(t, "to mount a small disk")
	binary, disk := firstVersion(t), t.TempDir()
	if err := unix.Mount("none", disk, "tmpfs", 0, "size=500m,mode=700"); err != nil {
		t.Skip("needs a small file system: ", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) }) // or else the folder's removal fails
	old := newSite(t, binary)
	old.state = filepath.Join(disk, "chip")
	t.Cleanup(func() { _ = exec.Command(thisVersion(t), "down", "--state", old.state).Run() }) // it may be down
	old.do("up", "--kernels", "3", "--host-memory", "1GiB")
	old.guest("write", "/root/file", "kept")
	before := old.files()
	old.detach("sleep", "3600") // the copy then stays unfinished, as one does that waits for room
	old.do("down")

	ballast, err := os.Create(filepath.Join(disk, "ballast"))
	check(t, err)
	defer ballast.Close()
	var room unix.Statfs_t
	check(t, unix.Statfs(disk, &room))
	check(t, unix.Fallocate(int(ballast.Fd()), 0, 0, int64(room.Bavail)*room.Bsize-56<<20))
	now := old.with(thisVersion(t))
	now.start("upgrade", "--old", binary).ends(125, "is full", "the old chip stands")

	check(t, ballast.Truncate(0))
	now.do("upgrade", "--old", binary, "--end-jobs")
	now.do("up")
	same(t, "the files", now.files(), before)
}
