package folder

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

func TestALookThatFailsIsReported(t *testing.T) {
	g := serving(t, "mkdir -p util/deep lib; echo 1 >util/deep/a")
	g.list(".")
	moved, below := g.list("util").Dir, g.list("util/deep").Dir
	g.host("mv util lib; echo 2 >lib/util/deep/a")
	ask[foldermsg.Checked](g, foldermsg.Check{Question: 1})
	for name, dir := range map[string]foldermsg.FileID{"util": moved, "util/deep": below} {
		reported := slices.ContainsFunc(g.notices, func(l foldermsg.Listing) bool { return l.Dir == dir && l.Errno != 0 })
		expect(t, "whether the chip is to list "+name+" again", reported, true)
	}
}

// Ids have no time of birth there, so the new directory has the old one's if the disk gives it that number.
func TestADirectoryThatIsMadeAgainOnOverlayfsIsWatched(t *testing.T) {
	g := newGateway(t, "true")
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", t.TempDir(), t.TempDir(), t.TempDir())
	if err := unix.Mount("overlay", g.dir, "overlay", 0, options); err != nil {
		t.Skip("mounting: ", err)
	}
	t.Cleanup(func() { g.check(unix.Unmount(g.dir, unix.MNT_DETACH)) })
	g.host("mkdir gen")
	g.serve().list(".")
	for round := range 20 {
		id := g.list("gen").Dir
		g.host("rm -r gen; mkdir gen")
		if g.news(); g.target("gen").Seen.ID == id {
			g.check(os.WriteFile(fmt.Sprint(g.dir, "/gen/", round), nil, 0o644))
			expect(t, "the news", g.news(), fmt.Sprint(round))
		}
	}
}

func TestAWriteThroughANewLinkOutsideTheFolderIsSeen(t *testing.T) {
	for name, script := range map[string]string{"that stays": "ln a ../b; echo 2 >>../b", "that goes again": "ln a ../b; echo 2 >>../b; rm ../b"} {
		t.Run(name, func(t *testing.T) {
			g := serving(t, "echo 1 >a")
			g.list(".")
			g.host(script) // before the file has a watch
			expect(t, "the first news", g.news(), "a")
			g.host("rm -f ../b")
			g.news()
			g.news()
			g.host(script)
			expect(t, "the later news", g.news(), "a")
		})
	}
}

func TestAWriteThroughALinkThatHasGoneIsSeen(t *testing.T) {
	g := serving(t, "echo 1 >a; ln a ../b")
	other, err := os.OpenFile(g.dir+"/../b", os.O_WRONLY|os.O_APPEND, 0)
	g.check(err)
	defer other.Close()
	g.host("rm ../b")
	g.list(".")
	g.news()
	_, err = other.WriteString("2\n")
	g.check(err)
	expect(t, "the news", g.news(), "a")
}
