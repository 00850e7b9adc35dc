package disktest

import (
	"os/exec"
	"testing"

	"rookery/internal/harness/need"
)

// Coarse mounts a disk whose times are whole seconds, until the test ends.
func Coarse(t *testing.T) string {
	need.Root(t, "for a loop device")
	need.Programs(t, "mkfs.ext4")
	dir := t.TempDir()
	t.Cleanup(func() { _ = exec.Command("umount", "-l", dir+"/disk").Run() })
	const script = `cd "$0" && mkdir disk && truncate -s 32M device && mkfs.ext4 -q -I 128 device && mount -o loop device disk && rmdir disk/lost+found`
	if said, err := exec.Command("sh", "-c", script, dir).CombinedOutput(); err != nil {
		t.Skipf("this host cannot mount a loop device: %s", said)
	}
	return dir + "/disk"
}
