package test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// ownDisk mounts a file system that can be frozen, or lose power.
func ownDisk(t *testing.T) (dir, file string) {
	root := t.TempDir()
	dir, file = root+"/disk", root+"/image"
	script := `mkdir "$0" && truncate -s 1G "$1" && mkfs.ext4 -qF "$1" && mount -o loop "$1" "$0" && chmod 700 "$0"`
	if out, err := exec.Command("sh", "-c", script, dir, file).CombinedOutput(); err != nil {
		t.Skipf("it needs root, and a loop device: %s", out)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return dir, file
}

// withFrozenStore returns a chip whose last host has its store on a disk that hangs.
func withFrozenStore(t *testing.T, hosts int) *cluster {
	disk, _ := ownDisk(t)
	c, last := newCluster(t, hosts, "[[cores]]\ntype = 'a'\ncount = 5\n"), hosts-1
	c.stop(last)
	run(t, exec.Command("mv", c.store(last), disk+"/store"))
	must(0, os.Symlink(disk+"/store", c.store(last)))(t)
	c.start(last).awaitSaid("ready")
	run(t, exec.Command("fsfreeze", "-f", disk))
	t.Cleanup(func() { _ = exec.Command("fsfreeze", "-u", disk).Run() })
	return c
}

func TestAHostWhoseStoreHangsGivesUpItsKernels(t *testing.T) {
	t.Parallel()
	c, dir := withFrozenStore(t, 3), t.TempDir()
	run(t, exec.Command("cp", compile(t, crossCompiler, "testdata/letters.c"), dir))
	job := begin(t, on(t, c.hosts[0], "exec", "--via", "0", "--dir", dir, "./letters", "1"))
	c.await(0, `h2 .* ailing`, "hosts", "list")
	expect(t, "the files", job.ends(0), strings.Repeat("1 ", 5))
}

func TestAHostWhoseStoreHangsIsDrained(t *testing.T) {
	t.Parallel()
	c := withFrozenStore(t, 4)
	begin(t, on(t, c.hosts[0], "hosts", "remove", "h3"))
	c.await(0, `h3 .* removed`, "hosts", "list")
}
