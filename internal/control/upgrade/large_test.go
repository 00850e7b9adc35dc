package upgrade_test

import (
	"errors"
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

// onSmallDisk starts an old chip with a file. leave has a ballast take all of its disk's room but so much.
func onSmallDisk(t *testing.T, binary string) (old site, leave func(bytes int64)) {
	need.Root(t, "to mount a small disk")
	disk := t.TempDir()
	if err := unix.Mount("none", disk, "tmpfs", 0, "size=500m,mode=700"); err != nil {
		t.Skip("needs a small file system: ", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) }) // or else the folder's removal fails
	old = newSite(t, binary)
	old.state = filepath.Join(disk, "chip")
	t.Cleanup(func() { _ = exec.Command(thisVersion(t), "down", "--state", old.state).Run() }) // it may be down
	old.do("up", "--kernels", "3", "--host-memory", "1GiB")
	old.guest("write", "/root/file", "kept")
	ballast, err := os.Create(filepath.Join(disk, "ballast"))
	check(t, err)
	t.Cleanup(func() { ballast.Close() })
	return old, func(bytes int64) {
		var room unix.Statfs_t
		check(t, errors.Join(ballast.Truncate(0), unix.Statfs(disk, &room)))
		if size := int64(room.Bavail)*room.Bsize - bytes; size > 0 {
			check(t, unix.Fallocate(int(ballast.Fd()), 0, 0, size))
		}
	}
}

func TestAnUpgradeDoesNotWaitOnAFullDisk(t *testing.T) {
	t.Parallel()
	binary := firstVersion(t)
	old, leave := onSmallDisk(t, binary)
	before := old.files()
	old.detach("sleep", "3600") // the copy then stays unfinished, as one does that waits for room
	old.do("down")

	leave(56 << 20)
	now := old.with(thisVersion(t))
	now.start("upgrade", "--old", binary).ends(125, "is full", "the old chip stands")

	leave(500 << 20)
	now.do("upgrade", "--old", binary, "--end-jobs")
	now.do("up")
	same(t, "the files", now.files(), before)
}

func TestAnUpgradeWhoseCopyDoesNotFitLeavesTheChipUp(t *testing.T) {
	t.Parallel()
	binary := fourthVersion(t)
	old, leave := onSmallDisk(t, binary)
	before := old.files()
	leave(16 << 20) // less than the copy of its program
	old.with(thisVersion(t)).start("upgrade", "--old", binary).ends(125, "no space left", "it is up")
	leave(500 << 20)
	same(t, "the files", old.files(), before)
}
