package folder

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// 0.2.0 gave directories on overlayfs no stand-in for a time of birth, and its archives have such ids.
func TestAFolderOnOverlayfsKeepsTheIDsOfAnOlderRelease(t *testing.T) {
	g := newGateway(t, ":")
	if err := unix.Mount("overlay", g.dir, "overlay", 0, fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", t.TempDir(), t.TempDir(), t.TempDir())); err != nil {
		t.Skip("mounting: ", err)
	}
	defer unix.Unmount(g.dir, unix.MNT_DETACH)
	g.host("mkdir d")
	move := g.naming(foldermsg.Rename, "d", "e")
	move.Awaited, move.File.Dir.Birth, move.To.Dir.Birth, move.File.Seen.ID.Birth = true, 0, 0, 0
	g.known.Top = move.File.Dir
	g.serve().succeed(move)
	expect(t, "the folder", g.host("ls"), "e\n")
}
