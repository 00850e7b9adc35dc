package fs

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
)

// The host links the file just before the job removes what it takes for the last name.
func TestAFileThatTheHostHasNamedAgainOutlastsItsServer(t *testing.T) {
	eachSeed(t, 20, func(t *testing.T, random *rand.Rand) {
		c := newLiveChip(t, random, "sub")
		c.host.write("f", "text")
		s := c.serve(".")
		c.mount(s, "/a", false)
		c.wantText(2, "/a/f", "text")
		file := c.must(2, c.path("/a/f").opening(abi.O_RDONLY)).(caps.Ticket)
		c.rest()
		onHost := c.host.find("f")
		c.must(2, c.path("/a/f").removing(false))
		c.host.put("g", onHost)
		c.check()
		c.wantText(2, "/a/g", "text")
		c.kill(s)
		c.rest()
		c.host.put("g", nil)
		c.host.write("g", "another")
		c.attach(s)
		c.check()
		c.wantText(2, "/a/g", "another")
		file.Drop(c.Nodes[2])
		c.rest()
		c.end()
	})
}

func TestOpenFilesThatMoveTogetherShareTheirListings(t *testing.T) {
	eachSeed(t, 5, func(t *testing.T, random *rand.Rand) {
		const files = 40
		c := newLiveChip(t, random, "sub")
		for i := range files {
			c.host.write(fmt.Sprint("sub/", i), "text")
		}
		s := c.serve(".")
		c.mount(s, "/a", false)
		var open []caps.Ticket
		for i := range files {
			open = append(open, c.must(2, c.path(fmt.Sprint("/a/sub/", i)).opening(abi.O_RDONLY)).(caps.Ticket))
		}
		c.rest()
		before := s.listings
		c.host.put("new", c.host.newFile(abi.S_IFDIR|0o755))
		for i := range files {
			file := c.host.find(fmt.Sprint("sub/", i))
			c.host.put(fmt.Sprint("new/", i), file)
			c.host.put(fmt.Sprint("sub/", i), nil)
		}
		c.check()
		c.rest()
		if asked := s.listings - before; asked == 0 || asked > 6 {
			t.Errorf("%d files have cost %d listings", files, asked)
		}
		for i, file := range open {
			c.wantText(2, fmt.Sprint("/a/new/", i), "text")
			file.Drop(c.Nodes[2])
		}
		c.rest()
		c.end()
	})
}
