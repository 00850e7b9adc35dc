package fs

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
)

func TestALargeDirectoryDoesNotEvictItself(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random)
		v := c.mount(c.serve("."), "/a", false)
		c.dump(2, "/a")
		for i := range 2 * mostCached {
			c.host.write(fmt.Sprint(i), "old")
			c.rest()
			c.write(2, fmt.Sprint("/a/", i), abi.O_TRUNC, "new")
			c.rest()
			if gatewayPart.Of(c.Nodes[v.Anchor]).files.Look(v.root().Inode).directory.evicted {
				t.Fatalf("the only directory is evicted, with %d files", i+1)
			}
		}
		c.end()
	})
}
