package fs

import (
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
