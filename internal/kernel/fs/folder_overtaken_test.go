package fs

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/kernel/node"
)

func checking(volumes ...Volume) action {
	round := new(node.Round)
	return func(t *node.Task, _ *node.Ask) (any, error) { return nil, CheckFolders(t, round, volumes) }
}

// The other folder's server tells of the first write while the check that follows the second is under way.
func TestACheckBringsAWriteThoughAnotherFolderTellsOfAnOlderOne(t *testing.T) {
	eachSeed(t, 100, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random, "sub")
		text := "+"
		c.host.write("sub/f", text)
		outer := c.mount(c.serve("."), "/a", false)
		inner := c.mount(c.serve("sub"), "/b", false)
		c.wantText(2, "/a/sub/f", text)
		for range 20 {
			c.wantText(2, "/b/f", text)
			c.host.write("sub/f", text+"-")
			c.Start(outer.Anchor, checking(outer))
			for range random.IntN(16) {
				c.stepAny()
			}
			text += "++"
			c.host.write("sub/f", text)
			servers, steps := c.servers, random.IntN(16)
			c.servers, c.fault = servers[1:], func() { // the outer server is slow
				if steps--; steps < 0 {
					c.servers = servers
				}
			}
			c.must(inner.Anchor, checking(inner))
			c.servers, c.fault = servers, nil
			n := c.Nodes[inner.Anchor]
			file := part.Of(n).shards.Look(node.Name{Home: inner.Anchor, Serial: inner.Top}).entry("f").Inode
			if size := part.Of(n).inodes.Look(file).Size; size != int64(len(text)) {
				t.Fatalf("after the check the size is %d, and on the host %d", size, len(text))
			}
			c.rest()
		}
		c.end()
	})
}
