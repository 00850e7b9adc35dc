package folder

import (
	"fmt"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAStoreThroughAnOlderMappingOnOverlayfsIsSeen(t *testing.T) {
	g := newGateway(t, "true")
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", t.TempDir(), t.TempDir(), t.TempDir())
	if err := unix.Mount("overlay", g.dir, "overlay", 0, options); err != nil {
		t.Skip("mounting: ", err)
	}
	t.Cleanup(func() { g.check(unix.Unmount(g.dir, unix.MNT_DETACH)) })
	g.host(fmt.Sprintf("printf ... >a; for n in $(seq 0 %d); do echo $n >$n; done", 2*recentFiles))
	mapped := g.mapFile("a")
	mapped[0] = 'a'
	g.serve().list(".")
	g.fetched("a")
	for n := range 2 * recentFiles {
		g.fetched(strconv.Itoa(n))
	}
	g.news()
	mapped[0] = 'b'
	expect(t, "the news", g.news(), "a")
}
