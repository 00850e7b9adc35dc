package fs

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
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

func TestAnAttributeThatOnlyTheChipHasOutlastsEviction(t *testing.T) {
	eachSeed(t, 5, func(t *testing.T, random *rand.Rand) {
		dirs := []string{"0", "1", "2", "3", "4", "5", "6", "7"}
		c := newLiveChip(t, random, dirs...)
		for i := range 4 * len(dirs) {
			c.host.write(fmt.Sprint(dirs[i/4], "/", i%4), "text")
		}
		c.mount(c.serve("."), "/a", false)
		path := c.path("/a/0/0")
		c.must(2, path.editing(SetXattr{Xattr: Xattr{"trusted.x", []byte("set")}, By: path.caller.Credentials}))
		for _, dir := range dirs {
			c.rest()
			c.dump(2, "/a/"+dir)
		}
		c.rest()
		path = c.path("/a/0/0")
		list, err := c.try(2, step(func(t *node.Task) ([]Xattr, error) { return path.Xattrs(t, "trusted.x") }))
		if err != nil || len(list.([]Xattr)) != 1 {
			t.Errorf("the file has %v (%v)", list, err)
		}
		c.end()
	})
}
