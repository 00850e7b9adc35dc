package folder

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// Such a file system has no times of birth, and gives the second file the inode of the first.
func TestAReplayTellsApartTwoFilesWithOneInode(t *testing.T) {
	for name, script := range map[string]string{
		"ext4":      "mount -o loop image top",
		"overlayfs": "mkdir d; mount -o loop image d; mkdir d/l d/u d/w; trap 'umount -l d' EXIT; mount -t overlay -o lowerdir=d/l,upperdir=d/u,workdir=d/w none top",
	} {
		t.Run(name, func(t *testing.T) {
			g := newGateway(t, ":")
			said, err := exec.Command("sh", "-ec", "cd $0/..; truncate -s 16M image; mkfs.ext4 -q -I 128 image; "+script, g.dir).CombinedOutput()
			if err != nil {
				t.Skipf("mounting: %s", said)
			}
			t.Cleanup(func() { g.check(unix.Unmount(g.dir, unix.MNT_DETACH)) })
			var story []*foldermsg.Change
			put := func(name, text string) {
				create := g.made(g.creating(name, unix.S_IFREG|0o644))
				story = append(story, create, g.made(writing(foldermsg.Append, following(create), 0, text)))
			}
			g.serve()
			put("a", "first\n")
			if story[0].Generation == 0 && name == "overlayfs" {
				t.Skip("this Linux has no handles there")
			}
			story = append(story, g.made(&foldermsg.Change{Op: foldermsg.Remove, File: following(story[0])}))
			story = append(story, g.made(g.creating("a", unix.S_IFREG|0o644)))
			put("b", "last\n")
			heardJustNow(story...)
			expect(t, "the problems", g.replay(story), "")
			expect(t, "the folder", g.host("ls ?; cat ?"), "a\nb\nlast\n")
		})
	}
}
